// Fault injection, on a page whose server offers it.

class Controls {
  /** @param {Grid} grid */
  constructor(grid) {
    this.grid = grid;
    /** @type {NodeListOf<HTMLButtonElement>} */
    this.actionButtons = document.querySelectorAll("button[data-action]");
    getElement("controls").hidden = false;
    getElement("zones").classList.add("selectable");
    for (const name of getElement("zones").querySelectorAll("button")) {
      name.disabled = false;
    }
    grid.onSelect = (ids) => this.toggleControllers(ids);
    getElement("select-none").onclick = () => this.setSelection([]);
    getElement("select-coordinators").onclick = () => this.setSelection(this.listLiveIDs((controller) => controller.roles?.includes("coordinator")));
    getElement("select-random").onclick = () => {
      const candidates = this.listLiveIDs((controller) => !grid.selection.has(controller.id));
      this.toggleControllers(candidates.splice(Math.floor(Math.random() * candidates.length), 1));
    };
    for (const button of this.actionButtons) {
      button.onclick = () => this.sendFault(button.dataset.action, button.textContent);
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

  /** @param {number[]} ids */
  setSelection(ids) {
    this.grid.selection = new Set(ids);
    this.grid.render();
    const count = this.grid.selection.size;
    for (const button of this.actionButtons) {
      button.disabled = count === 0;
    }
    getElement("control-status").textContent = count === 0 ? "Click controllers or a zone's name to select them." : `${count} selected.`;
  }

  /**
   * @param {string | undefined} action
   * @param {string} label
   */
  async sendFault(action, label) {
    const duration = /** @type {HTMLSelectElement} */ (getElement("duration")).selectedOptions[0];
    const controllers = [...this.grid.selection];
    let status = `${label}: ${controllers.length} selected, for ${duration.textContent}.`;
    try {
      await requestJSON("dashboard/faults", {
        method: "POST", headers: { "Content-Type": "application/json" },
        body: JSON.stringify({ action, controllers, duration_ms: Number(duration.value) }),
      });
      this.setSelection([]);
    } catch (error) {
      status = `${label} failed: ${/** @type {Error} */ (error).message}`;
    }
    getElement("control-status").textContent = status;
  }
}
