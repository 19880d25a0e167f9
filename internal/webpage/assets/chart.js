// One chart of a TimelineView, which owns the visible range and the selected slot.

/** Distances between the ticks of a time axis, in slots. */
const timeTickSteps = [0.25, 0.5, 1, 2, 5, 10, 20, 30, 60, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 2e4, 5e4, 1e5, 2e5, 5e5, 1e6].map((seconds) => seconds * 1000 / slotMs);
const integerTickSteps = [1, 10, 100, 1e3, 1e4, 1e5, 1e6].flatMap((scale) => [scale, 2 * scale, 5 * scale]);

/** @param {string} name */
function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/**
 * @param {string} className
 * @param {string} color
 * @param {string} label
 */
function createLegendEntry(className, color, label) {
  const swatch = createElement("span", `swatch ${className}`);
  swatch.style.color = getColor(color);
  return createElement("span", "", swatch, label);
}

/** A series belongs below a limit and above a lower bound, so the two must not look alike. */
const referenceStyles = { limit: { color: "warning", dashes: [6, 4] }, "lower-bound": { color: "muted", dashes: [1.5, 3] } };

/**
 * @param {uPlot} plot
 * @param {ReferenceLine} reference
 * @param {number} firstPosition The x of the first slot.
 */
function drawReferenceLine(plot, { kind, value, earlierSteps = [] }, firstPosition) {
  const { color, dashes } = referenceStyles[kind];
  const { ctx: context, bbox: box } = plot;
  context.save();
  Object.assign(context, { strokeStyle: getColor(color), lineWidth: 1.5 * uPlot.pxRatio });
  context.setLineDash(dashes.map((length) => length * uPlot.pxRatio));
  context.beginPath();
  let x = box.left;
  for (const step of [...earlierSteps, { value, endIndex: Infinity }]) {
    const y = plot.valToPos(step.value, "y", true);
    context.moveTo(x, y);
    x = Math.min(Math.max(plot.valToPos(firstPosition + step.endIndex, "x", true), x), box.left + box.width);
    context.lineTo(x, y);
  }
  context.stroke();
  context.restore();
}

class Chart {
  /**
   * @param {ChartDefinition} definition
   * @param {TimelineView} view
   * @param {HTMLElement} parent
   */
  constructor(definition, view, parent) {
    const { series } = definition;
    this.definition = definition;
    this.view = view;
    this.readout = createElement("span", "readout note");
    this.container = createElement("div", "plot");
    this.highlight = createElement("div", "highlight");
    this.legendEntries = series.map(({ label, shape, color }) => Object.assign(createLegendEntry(shape, color, label ?? ""), { hidden: true }));
    this.referenceEntry = Object.assign(createElement("span", ""), { hidden: true });
    const legend = createElement("p", "note legend", definition.note, ...this.legendEntries, this.referenceEntry);
    const heading = createElement("div", "chart-heading", createElement("h2", "", definition.title), this.readout);
    parent.append(Object.assign(createElement("section", definition.isWide ? "card wide" : "card", heading, legend, this.container), { id: `chart-${definition.id}` }));

    this.plot = new uPlot(this.getOptions(), [[], ...series.map(() => [])], this.container);
    this.plot.over.append(this.highlight);
    /** @param {PointerEvent} event */
    const selectPointedSlot = (event) => view.selectSlot(Math.floor(this.plot.posToVal(event.clientX - this.plot.over.getBoundingClientRect().left, "x")));
    Object.assign(this.plot.over, { onpointerdown: selectPointedSlot, onpointermove: selectPointedSlot });
    new ResizeObserver(() => this.updateSize()).observe(this.container);
  }

  /** @returns {uPlot.Options} */
  getOptions() {
    const { definition, view } = this;
    const axis = { stroke: getColor("muted"), font: "11px system-ui, sans-serif", grid: { stroke: getColor("grid-line"), width: 1 }, ticks: { show: false } };
    const getMinimumTop = ({ reference, minimumTop } = this.definition) => Math.max(reference?.value ?? minimumTop ?? 0, ...(reference?.earlierSteps ?? []).map(({ value }) => value));
    return {
      width: this.container.clientWidth, height: this.container.clientHeight, padding: [8, 24, 0, 0], legend: { show: false },
      cursor: { x: false, y: false, points: { show: false }, drag: { x: view.isRecorded, setScale: false, dist: 4 }, bind: { dblclick: () => () => { view.resetRange(); return null; } } },
      scales: {
        x: { time: false, range: () => view.range },
        y: { range: (_plot, _low, high) => [0, 1.15 * (Math.max(high ?? 0, getMinimumTop()) || 1)] },
      },
      axes: [
        { ...axis, size: 22, space: 70, incrs: timeTickSteps, values: (_plot, ticks) => ticks.map((tick) => view.formatTime(tick)) },
        { ...axis, size: 50, space: 22, incrs: definition.hasIntegerTicks ? integerTickSteps : undefined, values: (_plot, ticks) => ticks.map((tick) => formatNumber(tick, 4)) },
      ],
      series: [{}, ...definition.series.map(({ shape, color }) => ({ fill: getColor(color), width: 0, paths: pathBuilders[shape], points: { show: false } }))],
      hooks: {
        draw: [(plot) => this.definition.reference && drawReferenceLine(plot, this.definition.reference, view.firstPosition), () => this.renderSelection()],
        setSelect: [(plot) => {
          const { left, width } = plot.select;
          if (width > 0) {
            view.setRange(Math.floor(plot.posToVal(left, "x")), Math.ceil(plot.posToVal(left + width, "x")));
            plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
          }
        }],
      },
    };
  }

  /** @param {ChartDefinition} definition It differs from the present one only in the limits of the configuration. */
  updateDefinition(definition) {
    const { reference } = definition;
    this.definition = definition;
    if (reference && reference.label !== this.referenceEntry.textContent) {
      const entry = createLegendEntry(reference.kind, referenceStyles[reference.kind].color, reference.label);
      this.referenceEntry.replaceWith(entry);
      this.referenceEntry = entry;
    }
  }

  updateSize() {
    const { clientWidth: width, clientHeight: height } = this.container;
    if (width !== this.plot.width || height !== this.plot.height) {
      this.plot.setSize({ width, height });
    }
  }

  /** @param {number[]} positions The x of each of the view's slots. */
  renderSlots(positions) {
    const columns = this.definition.series.map(({ label, getValue }, index) => {
      const values = this.view.slots.map(getValue);
      this.legendEntries[index].hidden = !label || values.every((value) => value === null);
      return values;
    });
    this.plot.setData([positions, ...columns], false);
  }

  renderRange() {
    const [min, max] = this.view.range;
    this.plot.setScale("x", { min, max });
  }

  renderSelection() {
    const { selectedPosition: position, range: [min, max] } = this.view;
    const slot = this.view.getSelectedSlot();
    setText(this.readout, slot ? this.definition.formatValue(slot) : "");
    this.highlight.hidden = !slot || position < min || position >= max;
    Object.assign(this.highlight.style, { left: `${100 * (position - min) / (max - min)}%`, width: `${100 / (max - min)}%` });
  }
}
