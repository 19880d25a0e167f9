// Path builders for uPlot. Slot i covers x from i to i+1, so a single slot between gaps has a width.
// Slots that share a pixel are merged into their lowest and highest value, so no slot disappears in a long run.

/**
 * One or more slots, in canvas pixels.
 * @typedef {object} Column
 * @property {number} left
 * @property {number} right
 * @property {number} top
 * @property {number} bottom
 * @property {number} first The y of the column's first value.
 * @property {number | null} previous The y of the slot before the column.
 */

/**
 * @param {(path: Path2D, column: Column, plot: uPlot) => void} drawColumn
 * @returns {uPlot.Series.PathBuilder}
 */
function createPathBuilder(drawColumn) {
  return (plot, seriesIndex) => {
    const origin = plot.data[0][0];
    const values = plot.data[seriesIndex];
    const { min = 0, max = 0 } = plot.scales.x;
    const end = Math.min(values.length, max - origin);
    const slotsPerColumn = Math.max(1, Math.floor((max - min) / plot.bbox.width));
    /** @param {number} index */
    const getX = (index) => plot.valToPos(origin + index, "x", true);
    /** @param {number} value */
    const getY = (value) => plot.valToPos(value, "y", true);
    const path = new Path2D();
    for (let index = Math.max(0, min - origin); index < end; index += slotsPerColumn) {
      const columnEnd = Math.min(index + slotsPerColumn, end);
      const known = /** @type {number[]} */ (values.slice(index, columnEnd).filter((value) => value !== null));
      const previous = values[index - 1] ?? null;
      if (known.length > 0) {
        drawColumn(path, {
          left: getX(index), right: getX(columnEnd), top: getY(Math.max(...known)), bottom: getY(Math.min(...known)),
          first: getY(known[0]), previous: previous === null ? null : getY(previous),
        }, plot);
      }
    }
    return { fill: path };
  };
}

/**
 * @param {Path2D} path
 * @param {Column} column
 * @param {number} width In CSS pixels.
 */
function drawSegment(path, { left, right, top, bottom }, width) {
  const margin = width * uPlot.pxRatio / 2;
  path.rect(left - margin, top - margin, right - left + 2 * margin, bottom - top + 2 * margin);
}

const pathBuilders = {
  line: createPathBuilder((path, column) => {
    const { left, first, previous } = column;
    drawSegment(path, column, 1.5);
    if (previous !== null) {
      drawSegment(path, { ...column, right: left, top: Math.min(first, previous), bottom: Math.max(first, previous) }, 1.2);
    }
  }),
  segments: createPathBuilder((path, column) => drawSegment(path, column, 4)),
  bars: createPathBuilder((path, column, plot) => drawSegment(path, { ...column, bottom: plot.valToPos(0, "y", true) }, 1.5)),
  dots: createPathBuilder((path, { left, right, top, bottom }) => {
    const x = (left + right) / 2;
    const radius = 3 * uPlot.pxRatio;
    for (const y of new Set([top, bottom])) {
      path.moveTo(x + radius, y);
      path.arc(x, y, radius, 0, 2 * Math.PI);
    }
  }),
};
