// The grid of controllers. Color shows the state, and a symbol the role. It is one tab stop, and the arrow keys move inside it.

/** @type {Record<string, string>} */
const stateLabels = {
  live: "live", weak: "weak", fenced: "fenced", unlisted: "not in the roster", unknown: "unknown",
  down: "down", paused: "paused", cut_off: "cut off",
};
const roleNames = ["coordinator", "acceptor", "relay"];

/** @param {Controller} controller */
function describeController(controller) {
  return [
    `Controller ${controller.id}`, controller.name, `zone ${controller.zone}`, stateLabels[controller.state], ...(controller.roles ?? []), controller.detail,
  ].filter(Boolean).join(" · ");
}

class Grid {
  constructor() {
    /** @type {Controller[]} */
    this.controllers = [];
    /** @type {Map<number, HTMLElement>} */
    this.cellsByID = new Map();
    /** @type {Set<number>} */
    this.selection = new Set();
    this.describedID = -1;
    /** @type {((ids: number[]) => void) | null} Set by the controls. It takes the IDs that were activated. */
    this.onSelect = null;
    this.container = getElement("zones");
    this.container.onkeydown = (event) => this.handleKey(event);
    this.container.addEventListener("focusin", (event) => this.setTabStop(event.target));
  }

  /** @param {Controller[]} controllers */
  setControllers(controllers) {
    const isSameLayout = controllers.length === this.controllers.length
      && controllers.every(({ id, zone }, index) => id === this.controllers[index].id && zone === this.controllers[index].zone);
    this.controllers = controllers;
    if (!isSameLayout) {
      this.createZones();
    }
    this.renderStates();
  }

  createZones() {
    /** @type {Map<string, number[]>} */
    const idsByZone = new Map(this.controllers.map(({ zone }) => [zone, []]));
    for (const { id, zone } of this.controllers) {
      idsByZone.get(zone)?.push(id);
    }
    this.cellsByID.clear();
    this.container.classList.toggle("few-zones", idsByZone.size < 4);
    this.container.classList.toggle("few-controllers", this.controllers.length <= 300);
    this.container.replaceChildren(...[...idsByZone].map(([zone, ids]) => {
      const name = createButton(/^\d+$/.test(zone) ? `Zone ${zone}` : zone, () => this.onSelect?.(ids), "zone-name");
      return createElement("div", "", name, createElement("div", "cells", ...ids.map((id) => this.createCell(id))));
    }));
    this.setTabStop(this.container.querySelector("button"));
  }

  /** @param {number} id */
  createCell(id) {
    const showDetail = () => {
      this.describedID = id;
      this.renderDetail();
    };
    const cell = Object.assign(createButton("", () => this.onSelect?.([id])), { id: `controller-${id}`, onpointerenter: showDetail, onfocus: showDetail });
    this.cellsByID.set(id, cell);
    return cell;
  }

  /** @param {EventTarget | null} target */
  setTabStop(target) {
    for (const button of this.container.querySelectorAll("button")) {
      button.tabIndex = button === target ? 0 : -1;
    }
  }

  /**
   * Left and right move by one element, and up and down by one zone.
   * @param {KeyboardEvent} event
   */
  handleKey(event) {
    const buttons = [...this.container.querySelectorAll("button")];
    const index = buttons.findIndex((button) => button === event.target);
    /** @param {HTMLElement} button */
    const isZoneName = (button) => button.classList.contains("zone-name");
    /** @type {Record<string, HTMLElement | undefined>} */
    const targets = {
      ArrowLeft: buttons[index - 1], ArrowRight: buttons[index + 1], Home: buttons[0], End: buttons.at(-1),
      ArrowUp: buttons.slice(0, index).findLast(isZoneName), ArrowDown: buttons.slice(index + 1).find(isZoneName),
    };
    if (event.key in targets && !event.altKey) {
      event.preventDefault();
      targets[event.key]?.focus();
    }
  }

  renderDetail() {
    const controller = this.controllers.find(({ id }) => id === this.describedID);
    setText(getElement("controller-detail"), controller ? describeController(controller) : "Point at a controller, tap it, or use the arrow keys.");
  }

  renderStates() {
    /** @type {Record<string, number>} */
    const counts = {};
    for (const controller of this.controllers) {
      const { id, state, roles = [] } = controller;
      Object.assign(this.cellsByID.get(id) ?? {}, {
        className: `cell ${state} ${roleNames.find((role) => roles.includes(role)) ?? ""}`,
        ariaLabel: describeController(controller), ariaPressed: this.onSelect && String(this.selection.has(id)),
      });
      for (const key of [state, ...roles]) {
        counts[key] = (counts[key] ?? 0) + 1;
      }
    }
    /** @type {(keys: string[], getLabel: (key: string) => string) => HTMLElement[]} */
    const listItems = (keys, getLabel) => keys.filter((key) => counts[key])
      .map((key) => createElement("span", "", createElement("span", `cell ${key}`), `${formatNumber(counts[key])} ${getLabel(key)}`));
    getElement("state-legend").replaceChildren(...listItems(Object.keys(stateLabels), (state) => stateLabels[state]));
    getElement("role-legend").replaceChildren(...listItems(roleNames, (role) => (counts[role] === 1 ? role : `${role}s`)));
    this.renderDetail();
  }
}
