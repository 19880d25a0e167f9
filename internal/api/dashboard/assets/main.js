// Polls the server for snapshots.

const pollIntervalMs = 400;
/** Data counts as stale this long after the start of the request that returned it. */
const staleTimeoutMs = 950;
const requestTimeoutMs = 5000;

/** An error that the server reported. After any other error, the request's effect is unknown. */
class ReplyError extends Error {}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function requestJSON(path, options = {}) {
  // A relative URL would inherit any credentials in the page's address, which fetch rejects.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(requestTimeoutMs) });
  const body = await response.json();
  if (!response.ok) {
    throw new ReplyError(body.error);
  }
  return body;
}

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
    this.updatedAtMs = 0;
    this.staleTimer = 0;
  }

  /** @param {Snapshot} snapshot */
  renderSnapshot(snapshot) {
    const { output, timeline } = snapshot;
    renderSummary(snapshot);
    setText(getElement("output-label"), output.label);
    setText(getElement("output-value"), output.value);
    renderOutputFlags(output.flags);
    renderTexts(getElement("output-lines"), output.lines, "li");
    const gridNote = timeline.cluster_wide ? "Roles change every slot." : "As this controller knows them from the roster.";
    setText(getElement("grid-note"), snapshot.is_roster_outdated ? "Outdated: no recent decision confirms these states." : gridNote);
    getElement("cluster").classList.toggle("outdated", snapshot.is_roster_outdated);
    this.grid.setControllers(snapshot.controllers);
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

  /** @param {string} reason Why the data is stale, or "" if it is current. */
  setStaleReason(reason) {
    const isStale = reason !== "";
    document.body.classList.toggle("stale", isStale);
    getElement("stale-notice").hidden = !isStale;
    Object.assign(getElement("connection"), { className: isStale ? "alarm" : "good", textContent: isStale ? "Not updating" : "Connected" });
    if (isStale) {
      const age = this.updatedAtMs === 0 ? "" : `This page shows the state of ${formatTimeOfDay(this.updatedAtMs)} UTC. `;
      setText(getElement("stale-reason"), `${age}Cause: ${reason}.`);
      renderOutputFlags([{ text: "present state unknown", level: "" }]);
    }
  }

  async pollSnapshot() {
    const startMs = performance.now();
    /** @param {number} durationMs */
    const getRemainingMs = (durationMs) => startMs + durationMs - performance.now();
    try {
      if (!document.hidden || !this.timelineView) {
        const snapshot = await requestJSON("dashboard/snapshot");
        this.updatedAtMs = Date.now() + getRemainingMs(0);
        this.renderSnapshot(snapshot);
        this.setStaleReason(getRemainingMs(staleTimeoutMs) > 0 ? "" : "the server answers slowly");
        clearTimeout(this.staleTimer);
        this.staleTimer = setTimeout(() => this.setStaleReason("no timely answer from the server"), getRemainingMs(staleTimeoutMs));
      }
    } catch (error) {
      clearTimeout(this.staleTimer);
      this.setStaleReason(error instanceof ReplyError ? error.message : `no answer from the server (${/** @type {Error} */ (error).message})`);
    }
    setTimeout(() => this.pollSnapshot(), getRemainingMs(pollIntervalMs));
  }
}

const dashboard = new Dashboard(readPageData().has_controls);
dashboard.pollSnapshot();
