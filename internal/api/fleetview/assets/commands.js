// An operator's commands. Each is sent once, and only after a confirmation.

/** It exceeds the time for which a controller waits for a command's outcome. */
const commandTimeoutMs = 60000;

/**
 * Returns null unless text is unambiguous: 1,500 and 1.500 mean 1.5 MW or 1,500 MW, depending on the locale.
 * @param {string} text
 */
function parseMegawattsAsKilowatts(text) {
  const number = /^(\d+[.,]?|\d*[.,]\d{1,2})\s*(MW)?$/i.exec(text)?.[1];
  return number === undefined ? null : Math.round(Number(number.replace(",", ".")) * 1000);
}

/**
 * @param {Level} level
 * @param {string} text
 */
function showResult(level, text) {
  Object.assign(getElement("command-result"), { className: level, textContent: text });
}

/**
 * States the slot of the confirmation, so that a request which is delayed in the network expires.
 * @param {Command} command
 * @param {string} stepNote why the output can follow the decision late, or ""
 */
async function sendCommand({ label, method, path, body }, stepNote) {
  const startMs = performance.now(), prefix = `${formatTimeOfDay(Date.now())} UTC: ${label}:`;
  let isSent = false;
  showResult("", `${prefix} waiting for the decision.`);
  try {
    const { slot } = await requestJSON("v1/status?only=slot");
    const headers = {
      "Gridpact-Command-Slot": String(slot - Math.floor((performance.now() - startMs) / slotMs)),
      "Gridpact-Request-Id": crypto.getRandomValues(new Uint32Array(4)).join("-"),
    };
    isSent = true;
    const reply = await sendWrite(path, { method, headers, body }, commandTimeoutMs);
    const delay = reply.not_armed_reason ? ` This controller is not armed, so its output has not followed: ${reply.not_armed_reason}` : "";
    showResult(delay || stepNote ? "warning" : "good", `${prefix} decided in slot ${reply.slot}.${delay} ${stepNote}`.trim());
  } catch (error) {
    // A proxy can have sent the reply, or have resent the request to another controller.
    const isRefused = !isSent || error instanceof ReplyError && (error.status === 401 || error.isFromKnownProcess && (error.status < 500 || error.status === 503));
    const outcome = isRefused ? "failed, and nothing has changed" : "the outcome is unknown, and it may still take effect";
    showResult("alarm", `${prefix} ${outcome}. Cause: ${/** @type {Error} */ (error).message}`);
  }
}

class Commands {
  constructor() {
    /** @type {Pick<Snapshot, "max_setpoint_kw" | "order_note" | "output_note" | "replacement_note" | "step_note">} */
    this.snapshot = { max_setpoint_kw: 0, order_note: "", output_note: "", replacement_note: "", step_note: "" };
    /** @type {Command | null} */
    this.unconfirmed = null;
    this.dialog = /** @type {HTMLDialogElement} */ (getElement("confirmation"));
    this.controls = /** @type {HTMLFieldSetElement} */ (getElement("command-controls"));
    getElement("cancel").onclick = () => this.dialog.close();
    // The second click of a double click can land on the dialog that the first one has opened.
    getElement("confirm").onclick = (event) => event.detail <= 1 && this.confirmCommand();
    getElement("order-form").onsubmit = (event) => {
      event.preventDefault();
      this.prepareOrder();
    };
    getElement("release").onclick = () => this.requestConfirmation({
      label: "Release all", method: "POST", path: "v1/release",
      getEffect: () => "This ends the order, and every hold and standing proposal. A source that proposes again sheds load again.",
    });
    getElement("release-absent").onclick = () => this.requestConfirmation({
      label: "Release absent sites", method: "POST", path: "v1/release/absent",
      getEffect: () => "This ends the holds of absent sites, and those that restarted sites have inherited. "
        + "The order stays. It does not restore stranded load.",
    });
  }

  /** @param {Snapshot} snapshot */
  setSnapshot(snapshot) {
    const problem = snapshot.command_problem;
    this.snapshot = snapshot;
    this.controls.hidden = problem !== "";
    getElement("command-problem").hidden = problem === "";
    setText(getElement("command-problem"), `Not available: ${problem}.`);
    this.renderConfirmation();
  }

  markSnapshotStale() {
    this.snapshot.output_note = "This page is not updating, so the present output and order are unknown.";
    this.snapshot.replacement_note = "It replaces any present order.";
    this.renderConfirmation();
  }

  renderConfirmation() {
    if (this.unconfirmed) {
      setText(getElement("confirmation-title"), `${this.unconfirmed.label}?`);
      setText(getElement("confirmation-text"), `${this.snapshot.output_note} ${this.unconfirmed.getEffect()} ${this.snapshot.step_note}`);
    }
  }

  prepareOrder() {
    const text = getField("order-megawatts").value.trim(), kilowatts = parseMegawattsAsKilowatts(text);
    const maxKilowatts = this.snapshot.max_setpoint_kw;
    if (kilowatts === null || kilowatts > maxKilowatts) {
      showResult("alarm", `Order of "${text}" MW: expected 0 to ${maxKilowatts / 1000} in digits, with at most 2 decimals, `
        + "and without a sign, an exponent, a thousands separator or another unit.");
      return;
    }
    const duration = /** @type {HTMLSelectElement} */ (getElement("order-duration")).selectedOptions[0];
    this.requestConfirmation({
      label: `Order ${kilowatts / 1000} MW ${duration.text}`, method: "PUT", path: "v1/order",
      body: JSON.stringify({ setpoint_kw: kilowatts, slot_count: Number(duration.value) || undefined }),
      getEffect: () => `${this.snapshot.order_note} ${this.snapshot.replacement_note}`,
    });
  }

  /** @param {Command} command */
  requestConfirmation(command) {
    this.unconfirmed = command;
    this.renderConfirmation();
    this.dialog.showModal();
  }

  async confirmCommand() {
    const command = this.unconfirmed;
    this.unconfirmed = null;
    this.dialog.close();
    if (command) {
      this.controls.disabled = true;
      await sendCommand(command, this.snapshot.step_note);
      this.controls.disabled = false;
    }
  }
}
