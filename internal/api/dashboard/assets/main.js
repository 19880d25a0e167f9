// Renders the snapshots of the dashboard.

const pollIntervalMs = 400;
const staleTimeoutMs = 950;

/** @param {Output["flags"]} flags */
function renderOutputFlags(flags) {
  renderList(getElement("output-flags"), flags, (flag) => flag.text + flag.level, (flag) => createElement("li", flag.level, flag.text));
}

class Dashboard {
  /** @param {boolean} hasControls */
  constructor(hasControls) {
    this.grid = new Grid();
    this.controls = hasControls ? new Controls(this.grid) : null;
    /** @type {TimelineView | null} */
    this.timelineView = null;
    this.chartParameters = "";
  }

  /** @param {Snapshot} snapshot */
  renderSnapshot(snapshot) {
    const { output, timeline } = snapshot;
    renderSummary(snapshot);
    getElement("fleet-link").hidden = timeline.cluster_wide;
    setText(getElement("output-label"), output.label);
    setText(getElement("output-value"), output.value);
    renderOutputFlags(output.flags);
    renderTexts(getElement("output-lines"), output.lines, "li");
    const gridNote = timeline.cluster_wide ? "Roles change every slot." : "As this controller knows them from the roster.";
    setText(getElement("grid-note"), snapshot.is_roster_outdated ? "Outdated: no recent decision confirms these states." : gridNote);
    getElement("cluster").classList.toggle("outdated", snapshot.is_roster_outdated);
    this.grid.setControllers(snapshot.controllers);
    this.controls?.deselectRemovedControllers();
    renderTables(getElement("tables"), snapshot.tables ?? []);
    // The charts' limits change with the cluster's configuration.
    const chartParameters = JSON.stringify({ ...timeline, first_slot: 0, slots: [] });
    if (!this.timelineView || chartParameters !== this.chartParameters) {
      this.timelineView?.charts.forEach((chart) => chart.plot.destroy());
      this.timelineView = new TimelineView(timeline, false);
      this.chartParameters = chartParameters;
    }
    this.timelineView.setTimeline(timeline);
  }

  getSnapshotPath() {
    return "dashboard/snapshot";
  }

  renderStaleState() {
    renderOutputFlags([{ text: "present state unknown", level: "" }]);
  }
}

const dashboard = new Dashboard(readPageData().has_controls);
new Poller(dashboard, pollIntervalMs, staleTimeoutMs).pollSnapshot();
