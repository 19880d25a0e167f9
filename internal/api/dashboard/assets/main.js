// Renders a report once, or polls the server for snapshots.

const pollIntervalMs = 500;
const requestTimeoutMs = 5000;
/** @type {PageData} */
const pageData = JSON.parse(getElement("page-data").textContent);
const isReport = pageData.report !== null;
/** @type {ReturnType<typeof createView> | null} */
let view = null;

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
    throw new Error(body.error);
  }
  return body;
}

/**
 * @param {Snapshot} snapshot
 * @returns {Figure[]}
 */
function listLiveFigures({ slots, controllers, cluster_wide: isClusterWide }) {
  const newest = slots.findLast((slot) => slot.state !== "pending");
  const counted = slots.findLast((slot) => slot.datagrams > 0);
  const liveCount = controllers.filter((controller) => ["live", "weak"].includes(controller.state)).length;
  const onTimeCount = slots.filter((slot) => slot.decision_ms !== null && slot.decision_ms <= deadlineMs).length;
  const scope = isClusterWide ? "" : " here";
  return [
    { label: "Setpoint", value: newest ? formatSetpoint(newest) : "none", alarm: slots.at(-1)?.state === "pending" },
    { label: `Decision latency${scope}`, value: newest ? formatLatency(newest) : "unknown", alarm: (newest?.decision_ms ?? Infinity) > deadlineMs },
    { label: `Slots within ${deadlineMs} ms${scope}`, value: `${onTimeCount} of ${slots.length}` },
    { label: "Datagrams per slot", value: formatCount(counted?.datagrams ?? 0) },
    { label: isClusterWide ? "Live controllers" : "Controllers in the roster", value: `${formatNumber(liveCount)} of ${formatNumber(controllers.length)}` },
  ];
}

/** @param {Figure} figure */
function createFigure({ label, value, alarm }) {
  const figure = createElement("div", alarm ? "card alarm" : "card");
  figure.append(createElement("dt", "note", label), createElement("dd", "", value));
  return figure;
}

/** @param {Snapshot} snapshot */
function createView(snapshot) {
  const grid = new Grid(snapshot.controllers, isReport);
  let gridNote = snapshot.cluster_wide ? "Present state. Roles change every slot." : "As this controller knows them from the roster.";
  if (isReport) {
    gridNote = "State at the end of the run.";
  }
  getElement("grid-note").textContent = gridNote;
  return {
    grid, controls: pageData.has_controls ? new Controls(grid) : null,
    charts: listChartDefinitions(snapshot).map((definition) => new Chart(definition, snapshot.cluster_wide, isReport)),
  };
}

/** @param {ReceivedSnapshot} received */
function renderSnapshot(received) {
  const snapshot = { alerts: [], figures: [], ...received, slots: received.slots ?? [] };
  // The server can come back with another cluster.
  if (view && view.grid.controllers.length !== snapshot.controllers.length) {
    location.reload();
    return;
  }
  view ??= createView(snapshot);
  document.title = `${snapshot.title} · gridpact`;
  getElement("title").textContent = snapshot.title;
  getElement("subtitle").textContent = snapshot.subtitle ?? "";
  const alerts = getElement("alerts");
  alerts.hidden = snapshot.alerts.length === 0;
  // Replacing unchanged alerts would make a screen reader repeat them.
  if (alerts.textContent !== snapshot.alerts.join("")) {
    alerts.replaceChildren(...snapshot.alerts.map((text) => createElement("li", "", text)));
  }
  getElement("figures").replaceChildren(...[...(isReport ? [] : listLiveFigures(snapshot)), ...snapshot.figures].map(createFigure));
  view.grid.render(snapshot.controllers);
  for (const chart of view.charts) {
    chart.setSlots(snapshot.slots);
  }
}

/**
 * @param {string} className
 * @param {string} text
 */
function setConnection(className, text) {
  Object.assign(getElement("connection"), { className, textContent: text });
  document.body.classList.toggle("stale", className === "disconnected");
}

async function pollSnapshot() {
  try {
    if (!document.hidden || !view) {
      renderSnapshot(await requestJSON("dashboard/snapshot"));
      setConnection("connected", "Connected");
    }
  } catch (error) {
    setConnection("disconnected", `Not updating: ${/** @type {Error} */ (error).message}`);
  }
  setTimeout(pollSnapshot, pollIntervalMs);
}

if (pageData.report !== null) {
  renderSnapshot(pageData.report);
  setConnection("", "Recorded run. Drag on a chart to zoom; double-click to reset.");
} else {
  pollSnapshot();
}
