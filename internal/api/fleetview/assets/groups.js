// The commands for one load group.

/**
 * Returns null unless text is MW, a percentage or "all".
 * @param {string} text
 * @param {GroupState} group
 */
function parseGroupAmount(text, { load_kw: loadKilowatts }) {
  if (text.toLowerCase() === "all") {
    return { terms: { all: true }, label: `all (${formatMegawatts(loadKilowatts)})` };
  }
  const digits = /^(\d{1,3}(?:[.,]\d{1,2})?)\s*%$/.exec(text)?.[1];
  if (digits !== undefined) {
    const percent = Number(digits.replace(",", ".")), kilowatts = Math.ceil(Math.round(100 * percent) * loadKilowatts / 10000);
    return { terms: { percent }, label: `${percent}% (${formatMegawatts(kilowatts)})` };
  }
  const kilowatts = parseMegawattsAsKilowatts(text);
  return kilowatts === null ? null : { terms: { kw: kilowatts }, label: formatMegawatts(kilowatts) };
}

/**
 * Says how far ahead a start is, because an operator can have entered a local time.
 * @param {number} startMs
 */
function describeStart(startMs) {
  const minutes = Math.round((startMs - Date.now()) / 60000);
  return minutes < 0 ? "That start is in the past." : `That starts in ${Math.floor(minutes / 60)} h ${minutes % 60} min.`;
}

class GroupCommands {
  /** @param {Commands} commands */
  constructor(commands) {
    this.commands = commands;
    /** @type {GroupState[]} */
    this.groups = [];
    getElement("group-form").onsubmit = (event) => {
      event.preventDefault();
      this.prepareOrder();
    };
    getElement("lower-group").onclick = () => this.prepareLowering();
    getElement("release-group").onclick = () => this.prepareRelease();
    getElement("groups").onclick = (event) => {
      const name = /** @type {Element} */ (event.target).closest("tr")?.dataset.key;
      if (name) {
        getField("group-name").value = name;
      }
    };
  }

  /** @param {Snapshot} snapshot */
  setSnapshot(snapshot) {
    this.groups = snapshot.group_states ?? [];
    getElement("groups").hidden = this.groups.length === 0;
    getElement("group-form").hidden = this.groups.length === 0 || snapshot.command_problem !== "";
    renderTables(getElement("groups"), [snapshot.groups]);
    renderList(getElement("group-name"), ["", ...this.groups.map(({ name }) => name)], String, (name) => new Option(name || "Select a group", name));
  }

  /** Returns undefined after it has shown a refusal. */
  readGroup() {
    const group = this.groups.find(({ name }) => name === getField("group-name").value);
    if (!group) {
      this.commands.refuseInput("Select a group first.");
    }
    return group;
  }

  /**
   * Returns null after it has shown a refusal.
   * @param {GroupState} group
   */
  readAmount(group) {
    const text = getField("group-amount").value.trim(), amount = parseGroupAmount(text, group);
    if (!amount) {
      this.commands.refuseInput(`Amount "${text}": expected MW or a percentage with at most 2 decimals and no thousands separator, or all.`);
    }
    return amount;
  }

  prepareOrder() {
    const group = this.readGroup(), amount = group && this.readAmount(group);
    if (!group || !amount) {
      return;
    }
    const start = getField("group-start").value, from = start ? new Date(`${start}Z`) : undefined;
    const duration = /** @type {HTMLSelectElement} */ (getElement("group-duration")).selectedOptions[0];
    const force = /** @type {HTMLInputElement} */ (getElement("group-force")).checked;
    this.requestConfirmation(group, "order", { ...amount.terms, from, slot_count: Number(duration.value) || undefined, force },
      `Order ${amount.label} for ${group.name} ${from ? `from ${start.replace("T", " ")} UTC ` : ""}${duration.text}`,
      `${from ? `${describeStart(from.getTime())} ` : ""}The highest order of a group counts, and adds to those of other groups and of the whole fleet.`);
  }

  prepareLowering() {
    const group = this.readGroup(), amount = group && this.readAmount(group);
    if (amount?.terms.all) {
      this.commands.refuseInput('Lowering to "all" would restore nothing. Enter the level that remains, or release the group.');
    } else if (group && amount) {
      this.requestConfirmation(group, "release", { ...amount.terms, keep_schedule: true }, `Lower ${group.name} to ${amount.label}`,
        "The load above that returns at once. The schedule stays.");
    }
  }

  prepareRelease() {
    const group = this.readGroup();
    if (group) {
      this.requestConfirmation(group, "release", {}, `Release ${group.name}`,
        "This ends its started and its scheduled orders, and its load returns at once. The groups nested in it stay as they are.");
    }
  }

  /**
   * @param {GroupState} group
   * @param {"order" | "release"} verb
   * @param {object} terms
   * @param {string} label
   * @param {string} effect
   */
  requestConfirmation({ name }, verb, terms, label, effect) {
    /** @param {GroupState[]} groups */
    const findState = (groups = []) => groups.find((group) => group.name === name);
    this.commands.requestConfirmation({
      label, method: "POST", path: `v1/groups/${encodeURIComponent(name)}/${verb}`, body: JSON.stringify(terms), isForGroup: true,
      getEffect: () => (document.body.classList.contains("stale") ? effect
        : `${name} has a level of ${formatMegawatts(findState(this.groups)?.level_kw ?? 0)}. ${effect}`),
      isInForce: (snapshot, reply) => {
        const { level_kw: level = 0, order_count: orderCount = 0 } = findState(snapshot.group_states) ?? {};
        const decidedLevel = reply.groups?.[0].level_kw ?? 0;
        return verb === "order" ? orderCount > 0 && level >= decidedLevel : level <= decidedLevel;
      },
    });
  }
}
