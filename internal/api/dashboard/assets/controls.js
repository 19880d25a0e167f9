// Fault injection, on a page whose server offers it.

class Controls {
  /** @param {Grid} grid */
  constructor(grid) {
    this.grid = grid;
    /** @type {NodeListOf<HTMLButtonElement>} */
    this.actionButtons = document.querySelectorAll("button[data-action]");
    getElement("controls").hidden = false;
    grid.onSelect = (ids) => this.toggleControllers(ids);
    getElement("select-none").onclick = () => this.setSelection([]);
    getElement("select-coordinators").onclick = () => this.setSelection(this.listLiveIDs((controller) => controller.roles?.includes("coordinator")));
    getElement("select-random").onclick = () => {
      const candidates = this.listLiveIDs((controller) => !grid.selection.has(controller.id));
      this.toggleControllers(candidates.splice(Math.floor(Math.random() * candidates.length), 1));
    };
    for (const button of this.actionButtons) {
      button.onclick = () => this.sendFault(button.dataset.action);
    }
    this.setSelection([]);
  }

  /** @param {(controller: Controller) => boolean | undefined} isIncluded */
  listLiveIDs(isIncluded) {
    return this.grid.controllers.filter((controller) => controller.state === "live" && isIncluded(controller)).map((controller) => controller.id);
  }

  /** @param {number[]} ids */
  toggleControllers(ids) {
    const selected = [...this.grid.selection];
    this.setSelection(ids.every((id) => this.grid.selection.has(id)) ? selected.filter((id) => !ids.includes(id)) : [...selected, ...ids]);
  }

  deselectRemovedControllers() {
    const remaining = [...this.grid.selection].filter((id) => this.grid.cellsByID.has(id));
    if (remaining.length < this.grid.selection.size) {
      this.setSelection(remaining);
    }
  }

  /** @param {number[]} ids */
  setSelection(ids) {
    this.grid.selection = new Set(ids);
    this.grid.renderStates();
    const count = this.grid.selection.size;
    for (const button of this.actionButtons) {
      // The disabled attribute would take the keyboard focus away.
      button.ariaDisabled = String(count === 0);
    }
    getElement("selection-status").textContent = count === 0 ? "Select controllers or a zone's name first." : `${count} selected`;
  }

  /**
   * The selection is cleared before the request, so the second click of a double click sends nothing.
   * @param {string | undefined} action
   */
  async sendFault(action) {
    const controllers = [...this.grid.selection];
    if (controllers.length === 0) {
      return;
    }
    this.setSelection([]);
    const result = Object.assign(getElement("fault-result"), { className: "note", textContent: "Sending the request." });
    const durationMs = Number(/** @type {HTMLSelectElement} */ (getElement("duration")).value);
    try {
      /** @type {FaultResult} */
      const reply = await requestJSON("dashboard/faults", {
        method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ action, controllers, duration_ms: durationMs }),
      });
      result.textContent = reply.message;
    } catch (error) {
      const text = error instanceof ReplyError ? `Nothing was injected: ${error.message}.` : "No answer from the server. The fault may have been injected.";
      Object.assign(result, { className: "note alarm", textContent: text });
    }
  }
}
