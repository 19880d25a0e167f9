// Element access and text formatting. Data reaches the document only through textContent.

const slotMs = 250;
const deadlineMs = 150;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 */
function createElement(tag, className, text = "") {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

/** @param {number} value */
function formatNumber(value, maximumFractionDigits = 0) {
  return value.toLocaleString("en-US", { maximumFractionDigits });
}

/** @param {Slot} slot */
function formatSetpoint(slot) {
  return slot.setpoint_kw === null ? slot.state : `${formatNumber(slot.setpoint_kw)} kW`;
}

/** @param {Slot} slot */
function formatLatency(slot) {
  return slot.decision_ms === null ? "not decided" : `${formatNumber(slot.decision_ms, 1)} ms`;
}

/** @param {number} count */
function formatCount(count) {
  return count === 0 ? "unknown" : formatNumber(count);
}

/**
 * The lab numbers slots from 0. A controller's slot numbers count from the Unix epoch, and read better as times.
 * @param {number} number
 * @param {boolean} isClusterWide
 */
function formatSlotNumber(number, isClusterWide) {
  return isClusterWide ? formatNumber(number) : new Date(number * slotMs).toLocaleTimeString("en-GB");
}
