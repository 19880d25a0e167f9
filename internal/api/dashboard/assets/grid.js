// The grid of controllers. Color shows the state, and a symbol the role.

/** @type {Record<string, string>} */
const stateLabels = {
  live: "live", recovered: "live after a fault", weak: "weak link or disk", fenced: "fenced",
  unlisted: "not in the roster", down: "down", paused: "paused", cut_off: "cut off",
};
const roleNames = ["coordinator", "acceptor", "relay"];

/**
 * @param {string} className
 * @param {string} label
 */
function createLegendItem(className, label) {
  const item = createElement("span", "");
  item.append(createElement("span", `cell ${className}`), label);
  return item;
}

/** @param {Controller} controller */
function describeController(controller) {
  return [
    `Controller ${controller.id}`, controller.name, `zone ${controller.zone}`, stateLabels[controller.state], ...(controller.roles ?? []),
    controller.fault_count && `faults: ${controller.fault_count}`, controller.detail,
  ].filter(Boolean).join(" · ");
}

class Grid {
  /**
   * @param {Controller[]} controllers
   * @param {boolean} isReport
   */
  constructor(controllers, isReport) {
    this.controllers = controllers;
    this.isReport = isReport;
    /** @type {HTMLElement[]} */
    this.cells = [];
    /** @type {Set<number>} */
    this.selection = new Set();
    this.hoveredID = -1;
    /** @type {((ids: number[]) => void) | null} Set by the controls. It takes the IDs that were clicked. */
    this.onSelect = null;
    /** @type {Map<string, number[]>} */
    const idsByZone = new Map();
    for (const { id, zone } of controllers) {
      const ids = idsByZone.get(zone) ?? [];
      ids.push(id);
      idsByZone.set(zone, ids);
    }
    const container = getElement("zones");
    container.classList.toggle("few-zones", idsByZone.size < 4);
    container.classList.toggle("few-controllers", controllers.length <= 300);
    container.replaceChildren(...[...idsByZone].map(([zone, ids]) => this.createZone(zone, ids)));
  }

  /**
   * @param {string} zone
   * @param {number[]} ids
   */
  createZone(zone, ids) {
    const name = createElement("button", "zone-name", /^\d+$/.test(zone) ? `Zone ${zone}` : zone);
    name.disabled = true;
    name.onclick = () => this.onSelect?.(ids);
    const cells = createElement("div", "cells");
    for (const id of ids) {
      const cell = createElement("span", "cell");
      cell.id = `controller-${id}`;
      cell.onclick = () => this.onSelect?.([id]);
      cell.onpointerenter = () => {
        this.hoveredID = id;
        this.renderDetail();
      };
      this.cells[id] = cell;
      cells.append(cell);
    }
    const element = createElement("div", "");
    element.append(name, cells);
    return element;
  }

  renderDetail() {
    const controller = this.controllers[this.hoveredID];
    getElement("controller-detail").textContent = controller ? describeController(controller) : "Point at a controller for its details.";
  }

  render(controllers = this.controllers) {
    this.controllers = controllers;
    /** @type {Record<string, number>} */
    const counts = {};
    for (const controller of controllers) {
      const roles = controller.roles ?? [];
      const state = this.isReport && controller.state === "live" && controller.fault_count ? "recovered" : controller.state;
      const symbol = roleNames.find((role) => roles.includes(role)) ?? "";
      this.cells[controller.id].className = `cell ${state} ${symbol} ${this.selection.has(controller.id) ? "selected" : ""}`;
      for (const key of [state, ...roles]) {
        counts[key] = (counts[key] ?? 0) + 1;
      }
    }
    /** @type {(keys: string[], getLabel: (key: string) => string) => HTMLElement[]} */
    const listItems = (keys, getLabel) => keys.filter((key) => counts[key]).map((key) => createLegendItem(key, `${formatNumber(counts[key])} ${getLabel(key)}`));
    getElement("state-legend").replaceChildren(...listItems(Object.keys(stateLabels), (state) => stateLabels[state]));
    getElement("role-legend").replaceChildren(...listItems(roleNames, (role) => (counts[role] === 1 ? role : `${role}s`)));
    this.renderDetail();
  }
}
