// Text formatting.

const slotMs = 250;
const deadlineMs = 150;

/** @param {number} value */
function formatNumber(value, maximumFractionDigits = 0) {
  return value.toLocaleString("en-US", { maximumFractionDigits });
}

/**
 * @param {number | null} value
 * @param {string} unit
 * @param {string} placeholder The text for null.
 */
function formatQuantity(value, unit, placeholder) {
  return value === null ? placeholder : `${formatNumber(value, 1)} ${unit}`;
}

/** @param {number} count 0 is unknown. */
function formatCount(count) {
  return count === 0 ? "unknown" : formatNumber(count);
}

/** @param {number} unixMs */
function formatTimeOfDay(unixMs) {
  return new Date(unixMs).toISOString().slice(11, 19);
}
