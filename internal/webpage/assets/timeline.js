// The charts of a Timeline, with one visible range and one selected slot, for mouse, keyboard and touch.
// A position is a slot's x: its index in a recorded run, and its absolute number on a live page.

const minVisibleSlots = 8;
const outcomeLabels = {
  [outcomes.unknown]: "latency unknown", [outcomes.onTime]: "on time", [outcomes.miss]: "miss",
  [outcomes.noProposal]: "not counted", [outcomes.lateWithoutProposal]: "late, without a proposal",
};

class TimelineView {
  /**
   * @param {Timeline} timeline
   * @param {boolean} isRecorded A recorded run can be zoomed, and has a time axis from 0.
   */
  constructor(timeline, isRecorded) {
    this.isRecorded = isRecorded;
    this.firstSlot = 0;
    this.firstPosition = 0;
    /** @type {Slot[]} */
    this.slots = [];
    /** @type {[number, number]} */
    this.range = [0, 1];
    this.selectedPosition = -1;
    this.detail = Object.assign(createElement("p", ""), { id: "slot-detail", role: "status" });
    this.element = Object.assign(createElement("div", ""), { id: "charts", tabIndex: 0, role: "group", ariaLabel: "Charts. The arrow keys select a slot." });
    this.element.onkeydown = (event) => this.handleKey(event);
    getElement("timeline").replaceChildren(createElement("div", "card slot-bar", this.detail, this.createToolbar()), this.element);
    this.charts = listChartDefinitions(timeline).map((definition) => new Chart(definition, this, this.element));
  }

  createToolbar() {
    const zoomButtons = [createButton("Zoom in", () => this.scaleRange(1 / 4)), createButton("Zoom out", () => this.scaleRange(4)), createButton("Whole run", () => this.resetRange())];
    return createElement("div", "button-row",
      Object.assign(createButton("‹", () => this.moveSelection(-1)), { ariaLabel: "Previous slot" }),
      Object.assign(createButton("›", () => this.moveSelection(1)), { ariaLabel: "Next slot" }),
      createButton("Previous miss", () => this.selectAdjacentMiss(-1)), createButton("Next miss", () => this.selectAdjacentMiss(1)),
      ...(this.isRecorded ? zoomButtons : []));
  }

  /** @param {KeyboardEvent} event */
  handleKey(event) {
    /** @type {Record<string, (() => void) | undefined>} */
    const actions = {
      ArrowLeft: () => this.moveSelection(-1), ArrowRight: () => this.moveSelection(1),
      Home: () => this.selectSlot(this.firstPosition), End: () => this.selectSlot(Infinity),
      p: () => this.selectAdjacentMiss(-1), n: () => this.selectAdjacentMiss(1),
      "+": () => this.scaleRange(1 / 4), "-": () => this.scaleRange(4), 0: () => this.resetRange(),
    };
    const action = actions[event.key];
    if (action && !event.ctrlKey && !event.metaKey && !event.altKey) {
      event.preventDefault();
      action();
    }
  }

  /** @param {Timeline} timeline */
  setTimeline(timeline) {
    const { first_slot: firstSlot, slots = [] } = timeline;
    this.firstSlot = firstSlot;
    this.firstPosition = this.isRecorded ? 0 : firstSlot;
    this.slots = slots.map(decodeSlot);
    const positions = slots.map((_slot, index) => this.firstPosition + index);
    for (const [index, definition] of listChartDefinitions(timeline).entries()) {
      this.charts[index].updateDefinition(definition);
      this.charts[index].renderSlots(positions);
    }
    this.resetRange();
    this.renderSelection();
  }

  /** @param {number} position */
  formatTime(position) {
    return this.isRecorded ? `${formatNumber(position * slotMs / 1000, 2)} s` : formatTimeOfDay(position * slotMs);
  }

  /** @returns {Slot | undefined} */
  getSelectedSlot() {
    return this.slots[this.selectedPosition - this.firstPosition];
  }

  /**
   * Shifts and limits the range to fit the slots.
   * @param {number} start
   * @param {number} end
   */
  setRange(start, end) {
    const length = Math.min(this.isRecorded ? Math.max(end - start, minVisibleSlots) : Infinity, this.slots.length || 1);
    const first = Math.max(this.firstPosition, Math.min(start, this.firstPosition + this.slots.length - length));
    this.range = [first, first + length];
    for (const chart of this.charts) {
      chart.renderRange();
    }
  }

  resetRange() {
    this.setRange(-Infinity, Infinity);
  }

  /**
   * @param {number} center
   * @param {number} length
   */
  centerRange(center, length) {
    const start = Math.round(center - length / 2);
    this.setRange(start, start + Math.round(length));
  }

  /** @param {number} factor */
  scaleRange(factor) {
    const [start, end] = this.range;
    this.centerRange(this.getSelectedSlot() ? this.selectedPosition : (start + end) / 2, Math.max((end - start) * factor, minVisibleSlots));
  }

  /** @param {number} position */
  selectSlot(position) {
    const [start, end] = this.range;
    this.selectedPosition = Math.max(this.firstPosition, Math.min(position, this.firstPosition + this.slots.length - 1));
    if (this.selectedPosition < start || this.selectedPosition >= end) {
      this.centerRange(this.selectedPosition, end - start);
    }
    this.renderSelection();
  }

  /** @param {number} step */
  moveSelection(step) {
    const initialPosition = step > 0 ? this.range[0] : this.range[1] - 1;
    this.selectSlot(this.getSelectedSlot() ? this.selectedPosition + step : initialPosition);
  }

  /**
   * Selects the first slot of the adjacent run of misses.
   * @param {number} step
   */
  selectAdjacentMiss(step) {
    /** @param {number} index */
    const isMiss = (index) => [outcomes.miss, outcomes.lateWithoutProposal].includes(this.slots[index]?.outcome);
    const initialIndex = step > 0 ? 0 : this.slots.length - 1;
    for (let index = this.getSelectedSlot() ? this.selectedPosition - this.firstPosition + step : initialIndex; this.slots[index]; index += step) {
      if (isMiss(index) && !isMiss(index - 1)) {
        this.selectSlot(this.firstPosition + index);
        return;
      }
    }
  }

  /** @param {number} index */
  showSlot(index) {
    const visibleSlotCount = 80;
    this.centerRange(this.firstPosition + index, visibleSlotCount);
    this.selectSlot(this.firstPosition + index);
    this.element.focus({ preventScroll: true });
    getElement("timeline").scrollIntoView();
  }

  renderSelection() {
    const slot = this.getSelectedSlot();
    const position = this.selectedPosition;
    let text = `Point at a chart, tap it, or use the arrow keys.${this.isRecorded ? " Drag to zoom." : " Times are UTC."}`;
    if (slot) {
      const name = `Slot ${position}${this.isRecorded ? ` (absolute ${this.firstSlot + position})` : ""} at ${this.formatTime(position)}`;
      text = `${name}: ${outcomeLabels[slot.outcome]}. ${slot.cause}`;
    }
    setText(this.detail, text);
    for (const chart of this.charts) {
      chart.renderSelection();
    }
  }
}
