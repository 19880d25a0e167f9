// The five charts. They share the cursor and, in a report, the zoom.

/** @typedef {(slot: Slot) => number | null} ValueGetter */
/** @typedef {{ value: number, label: string, isLabelAbove?: boolean }} Limit */

/**
 * @typedef {object} ChartDefinition
 * @property {string} title
 * @property {string} note
 * @property {{ getValue: ValueGetter, style: uPlot.Series }[]} series
 * @property {(slot: Slot) => string} formatValue
 * @property {boolean} [isWide]
 * @property {Limit} [limit] A horizontal line, which the y axis always includes.
 * @property {number} [minimumTop] The least upper end of the y axis.
 * @property {number[]} [steps] The allowed distances between ticks of the y axis.
 */

/** @param {string} name */
function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/**
 * @param {ValueGetter} getValue
 * @param {uPlot.Series} style
 */
function createLine(getValue, style = {}) {
  return { getValue, style: { stroke: getColor("series"), width: 1.5, points: { show: false }, ...style } };
}

/**
 * @param {ValueGetter} getValue
 * @param {string} color
 */
function createSteps(getValue, color) {
  return createLine(getValue, { stroke: getColor(color), fill: `${getColor(color)}18`, paths: uPlot.paths.stepped?.({ align: 1 }) });
}

/**
 * @param {ValueGetter} getValue
 * @param {string} color
 */
function createMarkers(getValue, color) {
  return createLine(getValue, { stroke: getColor(color), paths: () => null, points: { show: true, size: 6, fill: getColor(color) } });
}

/**
 * @param {Snapshot} snapshot
 * @returns {ChartDefinition[]}
 */
function listChartDefinitions(snapshot) {
  const scope = snapshot.cluster_wide ? "the last healthy controller" : "this controller";
  const callBound = snapshot.gossip_call_bound;
  // One outage would otherwise flatten every other slot against the axis.
  const latencyCapMs = 2 * deadlineMs;
  /** @param {Slot} slot */
  const getCappedLatency = (slot) => Math.min(slot.decision_ms ?? Infinity, latencyCapMs);
  const integerSteps = [1, 2, 5, 10, 20, 50, 100];
  return [
    {
      title: "Load-shedding setpoint, MW", note: "The highest proposal of each 250 ms slot. Grey dots: refused, for lack of a proposal.", isWide: true,
      series: [
        createSteps((slot) => (slot.setpoint_kw === null ? null : slot.setpoint_kw / 1000), "series"),
        createMarkers((slot) => (slot.state === "refused" ? 0 : null), "muted"),
      ],
      formatValue: formatSetpoint,
    },
    {
      title: "Decision latency, ms", note: `From the slot's start until ${scope} has the decision. Red dots: late; clipped at ${latencyCapMs}.`, isWide: true,
      series: [
        createLine((slot) => (slot.decision_ms === null ? null : getCappedLatency(slot))),
        createMarkers((slot) => (getCappedLatency(slot) > deadlineMs ? getCappedLatency(slot) : null), "alarm"),
      ],
      limit: { value: deadlineMs, label: `limit ${deadlineMs} ms`, isLabelAbove: true }, formatValue: formatLatency,
    },
    {
      title: "Rounds", note: "2 without a crash.", series: [createSteps((slot) => slot.rounds || null, "series")],
      minimumTop: 3, steps: integerSteps, formatValue: (slot) => formatCount(slot.rounds),
    },
    {
      title: "Datagrams", note: "Whole cluster, per slot.", series: [createLine((slot) => slot.datagrams || null)],
      limit: { value: callBound, label: `lower bound ${formatNumber(callBound)}` }, formatValue: (slot) => formatCount(slot.datagrams),
    },
    {
      title: "Knowledge depth", note: "1: all have it. 2: all know that.", series: [createSteps((slot) => slot.known_depth, "good")],
      minimumTop: snapshot.depth, steps: integerSteps, formatValue: (slot) => String(slot.known_depth),
    },
  ];
}

/**
 * @param {uPlot} plot
 * @param {Limit} limit
 */
function drawLimit(plot, limit) {
  const { ctx: context, bbox: box } = plot;
  const y = plot.valToPos(limit.value, "y", true);
  const ratio = uPlot.pxRatio;
  context.save();
  Object.assign(context, {
    strokeStyle: getColor("limit"), fillStyle: getColor("limit"), lineWidth: 1.5 * ratio,
    font: `600 ${11 * ratio}px system-ui, sans-serif`, textAlign: "left", textBaseline: limit.isLabelAbove ? "bottom" : "top",
  });
  context.setLineDash([6 * ratio, 4 * ratio]);
  context.beginPath();
  context.moveTo(box.left, y);
  context.lineTo(box.left + box.width, y);
  context.stroke();
  context.fillText(limit.label, box.left + 4 * ratio, y + (limit.isLabelAbove ? -2 : 4) * ratio);
  context.restore();
}

class Chart {
  /**
   * @param {ChartDefinition} definition
   * @param {boolean} isClusterWide
   * @param {boolean} canZoom
   */
  constructor(definition, isClusterWide, canZoom) {
    this.definition = definition;
    this.isClusterWide = isClusterWide;
    /** @type {Slot[]} */
    this.slots = [];
    this.readout = createElement("output", "");
    const card = createElement("section", definition.isWide ? "card wide" : "card");
    const heading = createElement("div", "chart-heading");
    const container = createElement("div", "");
    heading.append(createElement("h2", "", definition.title), this.readout);
    card.append(heading, createElement("p", "note", definition.note), container);
    getElement("charts").append(card);

    const getSize = () => ({ width: container.clientWidth, height: definition.isWide ? 175 : 150 });
    const axis = { stroke: getColor("muted"), font: "11px system-ui, sans-serif", grid: { stroke: getColor("grid-line"), width: 1 }, ticks: { show: false } };
    const minimumTop = definition.limit?.value ?? definition.minimumTop ?? 0;
    this.plot = new uPlot({
      ...getSize(),
      padding: [10, 22, 0, 0],
      legend: { show: false },
      cursor: { y: false, points: { show: false }, drag: { x: canZoom }, sync: { key: "slots" } },
      scales: { x: { time: false }, y: { range: (_plot, _low, high) => [0, 1.15 * (Math.max(high ?? 0, minimumTop) || 1)] } },
      axes: [
        {
          ...axis, size: 24, space: 70, filter: (_plot, ticks) => ticks.map((tick) => (Number.isInteger(tick) ? tick : null)),
          values: (_plot, ticks) => ticks.map((tick) => (tick === null ? "" : formatSlotNumber(tick, isClusterWide))),
        },
        { ...axis, size: definition.steps ? 26 : 52, incrs: definition.steps, values: (_plot, ticks) => ticks.map((tick) => formatNumber(tick, 3)) },
      ],
      series: [{}, ...definition.series.map((series) => series.style)],
      hooks: {
        draw: [(plot) => definition.limit && this.slots.length > 0 && drawLimit(plot, definition.limit)],
        setCursor: [(plot) => this.updateReadout(plot.cursor.idx)],
      },
    }, [[], ...definition.series.map(() => [])], container);
    new ResizeObserver(() => this.plot.setSize(getSize())).observe(container);
  }

  /** @param {number | null | undefined} index */
  updateReadout(index) {
    const slot = this.slots[index ?? -1];
    const prefix = slot && this.definition.isWide ? `slot ${formatSlotNumber(slot.slot, this.isClusterWide)}: ` : "";
    this.readout.textContent = slot ? prefix + this.definition.formatValue(slot) : "";
  }

  /** @param {Slot[]} slots */
  setSlots(slots) {
    this.slots = slots;
    this.plot.setData([slots.map((slot) => slot.slot), ...this.definition.series.map((series) => slots.map(series.getValue))]);
  }
}
