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
function showResult(level, text, id = "command-result") {
  Object.assign(getElement(id), { className: level, textContent: text });
}

/** @param {number} kilowatts */
function formatMegawatts(kilowatts) {
  return `${kilowatts / 1000} MW`;
}

/** @param {unknown} error */
function describeCommandFailure(error) {
  const cause = describeFailure(error).replace(/^request refused: /, "");
  // The rest of that message is about the second copy, which the first one has superseded.
  return cause.startsWith("the request was resent") ? "the connection has failed, and the browser has sent the command again; check the figures" : cause;
}

/**
 * States the slot of the confirmation, so that a request which is delayed in the network expires.
 * @param {Command} command
 * @param {string} stepNote why the output can follow the decision late, or ""
 * @returns {Promise<{level: Level, text: string, reply?: CommandReply}>}
 */
async function sendCommand({ method, path, body, isForGroup }, stepNote) {
  const startMs = performance.now();
  let isSent = false;
  try {
    const { slot } = await requestJSON("v1/status?only=slot");
    const headers = {
      "Gridpact-Command-Slot": String(slot - Math.floor((performance.now() - startMs) / slotMs)),
      "Gridpact-Request-Id": crypto.getRandomValues(new Uint32Array(4)).join("-"),
    };
    isSent = true;
    /** @type {CommandReply} */
    const reply = await sendWrite(path, { method, headers, body }, commandTimeoutMs);
    const { groups = [] } = reply, missingKilowatts = groups[0]?.missing_kw;
    const warnings = [
      reply.not_armed_reason && `This controller is not armed, so its output has not followed: ${reply.not_armed_reason}`,
      !isForGroup && groups.length > 0 && `These groups remain ordered: ${groups.map(({ name }) => name).join(", ")}.`,
      isForGroup && missingKilowatts && `${formatMegawatts(missingKilowatts)} of its level is missing.`,
      stepNote,
    ].filter(Boolean);
    return { level: warnings.length > 0 ? "warning" : "good", text: [`decided in slot ${reply.slot}.`, ...warnings].join(" "), reply };
  } catch (error) {
    // A proxy can have sent the reply, or have resent the request to another controller.
    const isRefused = !isSent || error instanceof ReplyError && (error.status === 401 || error.isFromKnownProcess && (error.status < 500 || error.status === 503));
    const outcome = isRefused ? "failed, and nothing has changed" : "the outcome is unknown, and it may still take effect";
    return { level: "alarm", text: `${outcome}. Cause: ${describeCommandFailure(error)}` };
  }
}

class Commands {
  constructor() {
    /** @type {Pick<Snapshot, "max_setpoint_kw" | "order_note" | "output_note" | "replacement_note" | "step_note" | "group_states">} */
    this.snapshot = { max_setpoint_kw: 0, order_note: "", output_note: "", replacement_note: "", step_note: "" };
    /** @type {Command | null} */
    this.unconfirmed = null;
    this.sentCount = 0;
    /** @type {{command: Command, reply: CommandReply, prefix: string} | null} The decided command that command-result shows. */
    this.decided = null;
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
      label: this.getReleaseLabel(), method: "POST", path: "v1/release",
      getEffect: () => "This ends the order, and every hold and standing proposal. A source that proposes again sheds load again."
        + (this.snapshot.group_states ? " It ends no order of a group." : ""),
      isInForce: (snapshot) => snapshot.order_kw === null,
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
    setText(getElement("release"), `${this.getReleaseLabel()}…`);
    getElement("command-problem").hidden = problem === "";
    setText(getElement("command-problem"), `Not available: ${problem}.`);
    this.renderConfirmation();
    const { decided } = this;
    if (decided && snapshot.slot >= decided.reply.slot && decided.command.isInForce?.(snapshot, decided.reply) === false) {
      showResult("", `${decided.prefix} decided in slot ${decided.reply.slot}, but no longer in force.`);
      this.decided = null;
    }
  }

  getReleaseLabel() {
    return this.snapshot.group_states ? "Release all but groups" : "Release all";
  }

  /** @param {string} text why an input is invalid */
  refuseInput(text) {
    this.decided = null;
    showResult("alarm", text);
  }

  /** @param {Command} command */
  getStepNote(command) {
    return command.isForGroup ? "" : this.snapshot.step_note;
  }

  markSnapshotStale() {
    this.snapshot.output_note = "This page is not updating, so the present output and order are unknown.";
    this.snapshot.replacement_note = "It replaces any present order.";
    this.renderConfirmation();
  }

  renderConfirmation() {
    if (this.unconfirmed) {
      setText(getElement("confirmation-title"), `${this.unconfirmed.label}?`);
      setText(getElement("confirmation-text"), `${this.snapshot.output_note} ${this.unconfirmed.getEffect()} ${this.getStepNote(this.unconfirmed)}`);
    }
  }

  prepareOrder() {
    const text = getField("order-megawatts").value.trim(), kilowatts = parseMegawattsAsKilowatts(text);
    const maxKilowatts = this.snapshot.max_setpoint_kw;
    if (kilowatts === null || kilowatts > maxKilowatts) {
      this.refuseInput(`Order of "${text}" MW: expected 0 to ${maxKilowatts / 1000} in digits, with at most 2 decimals, `
        + "and without a sign, an exponent, a thousands separator or another unit.");
      return;
    }
    const duration = /** @type {HTMLSelectElement} */ (getElement("order-duration")).selectedOptions[0];
    this.requestConfirmation({
      label: `Order ${kilowatts / 1000} MW ${duration.text}`, method: "PUT", path: "v1/order",
      body: JSON.stringify({ setpoint_kw: kilowatts, slot_count: Number(duration.value) || undefined }),
      getEffect: () => `${this.snapshot.order_note} ${this.snapshot.replacement_note}`,
      isInForce: (snapshot) => (snapshot.order_kw ?? 0) === kilowatts,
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
    if (!command) {
      return;
    }
    // The controls stay enabled, so that a lost reply delays no release. The cluster orders the commands by their slots.
    const sequence = ++this.sentCount, prefix = `${formatTimeOfDay(Date.now())} UTC: ${command.label}:`;
    this.decided = null;
    showResult("", `${prefix} waiting for the decision.`);
    showResult("", "", "earlier-result");
    const { level, text, reply } = await sendCommand(command, this.getStepNote(command));
    if (sequence === this.sentCount) {
      showResult(level, `${prefix} ${text}`);
      this.decided = reply ? { command, reply, prefix } : null;
    } else {
      showResult(level === "good" ? "" : level, `Earlier, at ${prefix} ${text}`, "earlier-result");
    }
  }
}
