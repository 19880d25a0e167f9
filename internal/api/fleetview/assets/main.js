// Renders the snapshots of the fleet page.

const pollIntervalMs = 1000;
const staleTimeoutMs = 2500;

/** @param {string} id */
function getField(id) {
  return /** @type {HTMLInputElement | HTMLSelectElement} */ (getElement(id));
}

const commands = new Commands();

const poller = new Poller({
  getSnapshotPath() {
    const [sites, zone, name] = ["state-filter", "zone-filter", "name-filter"].map((id) => getField(id).value);
    return `fleet/snapshot?${new URLSearchParams({ zones: "true", sites, zone, name: name.trim() })}`;
  },

  /** @param {Snapshot} snapshot */
  renderSnapshot(snapshot) {
    renderSummary(snapshot);
    renderTables(getElement("zones"), [snapshot.zones]);
    renderTables(getElement("requests"), [snapshot.holds]);
    renderTables(getElement("sites"), [snapshot.sites]);
    renderList(getElement("zone-filter"), ["", ...snapshot.zone_names], String, (name) => new Option(name || "any", name));
    commands.setSnapshot(snapshot);
  },

  renderStaleState() {
    commands.markSnapshotStale();
  },
}, pollIntervalMs, staleTimeoutMs);

getElement("filters").oninput = () => poller.pollSnapshot();
getElement("zones").onclick = (event) => {
  const zone = /** @type {Element} */ (event.target).closest("tr")?.dataset.key;
  if (zone) {
    getField("zone-filter").value = zone;
    poller.pollSnapshot();
  }
};
poller.pollSnapshot();
