// What each chart shows.

/** The values of Outcome in timeline.go. */
const outcomes = { unknown: 0, onTime: 1, miss: 2, noProposal: 3, lateWithoutProposal: 4 };

/** @param {EncodedSlot} encoded */
function decodeSlot([outcome, setpointKilowatts, outputKilowatts, decisionMs, knownDepth, rounds, calls, datagrams, linkDatagrams, linkBudget, cause, faultCounts]) {
  return { outcome, setpointKilowatts, outputKilowatts, decisionMs, knownDepth, rounds, calls, datagrams, linkDatagrams, linkBudget, cause, faultCounts };
}

/** @typedef {ReturnType<typeof decodeSlot>} Slot */

/**
 * @typedef {object} SeriesDefinition
 * @property {string} [label] The text in the legend.
 * @property {keyof typeof pathBuilders} shape
 * @property {string} color The name of a CSS variable.
 * @property {(slot: Slot) => number | null} getValue
 */

/**
 * A horizontal line, which the y axis always includes. Each of earlierSteps replaces value before a slot.
 * @typedef {{ kind: "limit" | "lower-bound", value: number, label: string, earlierSteps?: { value: number, endIndex: number }[] }} ReferenceLine
 */

/**
 * @param {Timeline} timeline
 * @param {keyof Limits} key
 * @param {ReferenceLine["kind"]} kind
 * @param {string} name
 * @returns {ReferenceLine}
 */
function defineReferenceLine(timeline, key, kind, name) {
  const earlierSteps = (timeline.earlier_limits ?? []).map((limits) => ({ value: limits[key], endIndex: limits.end_index }));
  const values = [...earlierSteps.map(({ value }) => value), timeline[key]].filter((value, index, all) => value !== all[index - 1]);
  return { kind, value: timeline[key], earlierSteps, label: `${name}: ${values.map((value) => formatNumber(value)).join(", then ")}` };
}

/**
 * @typedef {object} ChartDefinition
 * @property {string} id
 * @property {string} title
 * @property {string} note
 * @property {SeriesDefinition[]} series
 * @property {(slot: Slot) => string} formatValue
 * @property {boolean} [isWide]
 * @property {boolean} [hasIntegerTicks]
 * @property {ReferenceLine} [reference]
 * @property {number} [minimumTop] The least upper end of the y axis.
 */

/** @param {number | null} kilowatts */
function convertToMegawatts(kilowatts) {
  return kilowatts === null ? null : kilowatts / 1000;
}

/**
 * @param {Timeline} timeline
 * @returns {ChartDefinition[]}
 */
function listServiceCharts({ cluster_wide: isClusterWide }) {
  // One outage would otherwise flatten every other slot against the axis.
  const latencyCapMs = 2 * deadlineMs;
  /** @param {Slot} slot */
  const getCappedLatency = (slot) => Math.min(slot.decisionMs ?? Infinity, latencyCapMs);
  return [
    {
      id: "output", title: "Load to shed, MW", isWide: true,
      note: `${isClusterWide ? "The output of most running controllers" : "This controller's output"}. A slot without a setpoint keeps the output.`,
      series: [
        { label: "setpoint", shape: "segments", color: "setpoint", getValue: (slot) => convertToMegawatts(slot.setpointKilowatts) },
        { label: "output", shape: "line", color: "series", getValue: (slot) => convertToMegawatts(slot.outputKilowatts) },
      ],
      formatValue: (slot) => `output ${formatQuantity(slot.outputKilowatts, "kW", "unknown")}, setpoint ${formatQuantity(slot.setpointKilowatts, "kW", "none")}`,
    },
    {
      id: "latency", title: "Decision latency, ms", isWide: true,
      note: `Until ${isClusterWide ? "the last healthy controller" : "this controller"} has the decision; clipped at ${latencyCapMs}.`,
      series: [
        { shape: "line", color: "series", getValue: (slot) => (slot.decisionMs === null ? null : getCappedLatency(slot)) },
        { label: "late, without a proposal", shape: "dots", color: "muted", getValue: (slot) => (slot.outcome === outcomes.lateWithoutProposal ? getCappedLatency(slot) : null) },
        { label: "miss", shape: "dots", color: "alarm", getValue: (slot) => (slot.outcome === outcomes.miss ? getCappedLatency(slot) : null) },
      ],
      reference: { kind: "limit", value: deadlineMs, label: `limit ${deadlineMs} ms` },
      formatValue: (slot) => formatQuantity(slot.decisionMs, "ms", slot.outcome === outcomes.miss ? "miss" : "unknown"),
    },
  ];
}

/**
 * @param {Timeline} timeline
 * @returns {ChartDefinition}
 */
function getFaultChart(timeline) {
  const { fault_names: names = [] } = timeline;
  return {
    id: "faults", title: "Controllers with a fault", note: "", isWide: true, hasIntegerTicks: true,
    // The bars are stacked: each includes the later kinds, which are drawn over it.
    series: names.map((label, index) => ({
      label, shape: "bars", color: `fault-${index}`,
      getValue: ({ faultCounts }) => (faultCounts?.[index] ? faultCounts.slice(index).reduce((sum, count) => sum + count) : null),
    })),
    reference: defineReferenceLine(timeline, "max_faults", "limit", "tolerated"),
    formatValue: ({ faultCounts = [] }) => faultCounts.flatMap((count, index) => (count > 0 ? [`${formatNumber(count)} ${names[index]}`] : [])).join(", ") || "none",
  };
}

/**
 * @param {(slot: Slot) => number} getCount 0 is unknown.
 * @returns {Pick<ChartDefinition, "series" | "formatValue" | "hasIntegerTicks">}
 */
function defineCountSeries(getCount) {
  return { series: [{ shape: "line", color: "series", getValue: (slot) => getCount(slot) || null }], formatValue: (slot) => formatCount(getCount(slot)), hasIntegerTicks: true };
}

/** @type {ChartDefinition} */
const linkChart = {
  id: "link", title: "Busiest link, %", note: "Datagrams in one direction.", reference: { kind: "limit", value: 100, label: "its budget" },
  ...defineCountSeries((slot) => 100 * slot.linkDatagrams / slot.linkBudget),
  formatValue: (slot) => (slot.linkBudget > 0 ? `${formatNumber(slot.linkDatagrams)} of ${formatNumber(slot.linkBudget)}` : "unknown"),
};

/**
 * @param {Timeline} timeline
 * @returns {ChartDefinition[]}
 */
function listChartDefinitions(timeline) {
  const { cluster_wide: isClusterWide } = timeline;
  return [
    ...listServiceCharts(timeline),
    ...(isClusterWide ? [getFaultChart(timeline)] : []),
    { id: "rounds", title: "Rounds", note: "2 without a crash.", minimumTop: 3, ...defineCountSeries((slot) => slot.rounds) },
    {
      id: "depth", title: "Knowledge depth", note: "1: all have it. 2: all know that.", minimumTop: timeline.depth, hasIntegerTicks: true,
      series: [{ shape: "line", color: "good", getValue: (slot) => slot.knownDepth || (slot.outcome === outcomes.unknown ? null : 0) }], formatValue: (slot) => String(slot.knownDepth),
    },
    {
      id: "calls", title: "Calls", note: "Whole cluster.",
      reference: defineReferenceLine(timeline, "call_bound", "lower-bound", "lower bound for gossip alone"),
      ...defineCountSeries((slot) => slot.calls), formatValue: (slot) => `${formatCount(slot.calls)}; datagrams ${formatCount(slot.datagrams)}`,
    },
    ...(isClusterWide ? [linkChart] : []),
  ];
}
