// Text helpers. Data reaches the document only through textContent.

const slotMs = 250;
const deadlineMs = 150;

function getElement(id) {
  return document.getElementById(id);
}

function createElement(tag, className, text = "") {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

function formatNumber(value, maximumFractionDigits = 0) {
  return value.toLocaleString("en-US", { maximumFractionDigits });
}

function formatSetpoint(slot) {
  return slot.setpoint_kw === null ? slot.state : `${formatNumber(slot.setpoint_kw)} kW`;
}

function formatLatency(slot) {
  return slot.decision_ms === null ? "not decided" : `${formatNumber(slot.decision_ms, 1)} ms`;
}

function formatCount(count) {
  return count === 0 ? "unknown" : formatNumber(count);
}

// The lab numbers slots from 0. A controller's slot numbers count from the Unix epoch, and read better as times.
function formatSlotNumber(number, isClusterWide) {
  return isClusterWide ? formatNumber(number) : new Date(number * slotMs).toLocaleTimeString("en-GB");
}
