// Renders the snapshots of the fleet page.

const pollIntervalMs = 1000;
const staleTimeoutMs = 2500;
const feederTimeoutMs = 10000;

/** @param {string} id */
function getField(id) {
  return /** @type {HTMLInputElement | HTMLSelectElement} */ (getElement(id));
}

function encodeFilters() {
  const [sites, zone, name] = ["state-filter", "zone-filter", "name-filter"].map((id) => getField(id).value);
  return String(new URLSearchParams({ sites, zone, name: name.trim() }));
}

/** Runs only on a click, because it causes traffic on the control links. */
async function fetchFeeders() {
  const button = getElement("fetch-feeders"), result = getElement("feeder-result"), time = formatTimeOfDay(Date.now());
  button.toggleAttribute("disabled", true);
  setText(result, "Waiting for the sites.");
  renderTables(getElement("feeders"), []);
  try {
    renderTables(getElement("feeders"), await requestJSON(`fleet/feeders?${encodeFilters()}`, {}, feederTimeoutMs));
    setText(result, `Asked at ${time} UTC. These two tables do not update.`);
  } catch (error) {
    setText(result, `The request failed: ${describeFailure(error)}`);
  }
  button.toggleAttribute("disabled", false);
}

const commands = new Commands();
const groupCommands = new GroupCommands(commands);

const poller = new Poller({
  getSnapshotPath() {
    return `fleet/snapshot?zones=true&${encodeFilters()}`;
  },

  /** @param {Snapshot} snapshot */
  renderSnapshot(snapshot) {
    renderSummary(snapshot);
    renderTables(getElement("zones"), [snapshot.zones]);
    renderTables(getElement("requests"), [snapshot.holds]);
    renderTables(getElement("sites"), [snapshot.sites]);
    renderList(getElement("zone-filter"), ["", ...snapshot.zone_names], String, (name) => new Option(name || "any", name));
    getElement("fetch-feeders").hidden = !snapshot.has_feeders;
    if (!snapshot.has_feeders) {
      renderTables(getElement("feeders"), []);
      setText(getElement("feeder-result"), "");
    }
    groupCommands.setSnapshot(snapshot);
    commands.setSnapshot(snapshot);
  },

  renderStaleState() {
    commands.markSnapshotStale();
  },
}, pollIntervalMs, staleTimeoutMs);

getElement("fetch-feeders").onclick = fetchFeeders;
getElement("filters").oninput = () => poller.pollSnapshot();
getElement("zones").onclick = (event) => {
  const zone = /** @type {Element} */ (event.target).closest("tr")?.dataset.key;
  if (zone) {
    getField("zone-filter").value = zone;
    poller.pollSnapshot();
  }
};
poller.pollSnapshot();
