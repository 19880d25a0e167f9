// The grid of controllers. Color shows the state, and a symbol the role.

const stateLabels = {
  live: "live", recovered: "live after a fault", weak: "weak link or disk", fenced: "fenced",
  unlisted: "not in the roster", down: "down", paused: "paused", cut_off: "cut off",
};
const roleNames = ["coordinator", "acceptor", "relay"];

function createLegendItem(className, label) {
  const item = createElement("span", "");
  item.append(createElement("span", `cell ${className}`), label);
  return item;
}

function describeController(controller) {
  return [
    `Controller ${controller.id}`, controller.name, `zone ${controller.zone}`, stateLabels[controller.state], ...(controller.roles ?? []),
    controller.fault_count && `faults: ${controller.fault_count}`, controller.detail,
  ].filter(Boolean).join(" · ");
}

class Grid {
  constructor(controllers, isReport) {
    // The controls set onSelect, which takes the IDs that were clicked.
    Object.assign(this, { controllers, isReport, cells: [], selection: new Set(), hoveredID: null, onSelect: null });
    const idsByZone = new Map();
    for (const { id, zone } of controllers) {
      idsByZone.set(zone, idsByZone.get(zone) ?? []).get(zone).push(id);
    }
    const container = getElement("zones");
    container.classList.toggle("few-zones", idsByZone.size < 4);
    container.classList.toggle("few-controllers", controllers.length <= 300);
    container.replaceChildren(...[...idsByZone].map(([zone, ids]) => this.createZone(zone, ids)));
  }

  createZone(zone, ids) {
    const name = createElement("button", "zone-name", /^\d+$/.test(zone) ? `Zone ${zone}` : zone);
    name.disabled = true;
    name.onclick = () => this.onSelect(ids);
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
    const listItems = (keys, getLabel) => keys.filter((key) => counts[key]).map((key) => createLegendItem(key, `${formatNumber(counts[key])} ${getLabel(key)}`));
    getElement("state-legend").replaceChildren(...listItems(Object.keys(stateLabels), (state) => stateLabels[state]));
    getElement("role-legend").replaceChildren(...listItems(roleNames, (role) => (counts[role] === 1 ? role : `${role}s`)));
    this.renderDetail();
  }
}
