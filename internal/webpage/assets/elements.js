// Notices, figures and tables. Data reaches the document only through textContent.
// An update keeps the elements that have not changed, and with them the user's focus and text selection.

/** A table cell up to this length, such as a number with its unit, stays on one line. */
const maxUnwrappedLength = 13;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

function readPageData() {
  return JSON.parse(getElement("page-data").textContent);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/**
 * @param {string} label
 * @param {() => void} handleClick
 */
function createButton(label, handleClick, className = "") {
  return Object.assign(createElement("button", className, label), { onclick: handleClick });
}

/**
 * @param {Element} element
 * @param {string} text
 */
function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/**
 * Makes parent's children correspond to items.
 * @template Item
 * @param {Element} parent
 * @param {Item[]} items
 * @param {(item: Item) => string} getKey
 * @param {(item: Item) => HTMLElement} createChild
 * @param {(child: HTMLElement, item: Item) => void} updateChild
 */
function renderList(parent, items, getKey, createChild, updateChild = () => {}) {
  const keys = new Set(items.map(getKey));
  /** @type {Map<string, HTMLElement>} */
  const childrenByKey = new Map();
  for (const child of /** @type {HTMLElement[]} */ ([...parent.children])) {
    const key = child.dataset.key ?? "";
    if (keys.has(key) && !childrenByKey.has(key)) {
      childrenByKey.set(key, child);
    } else {
      child.remove();
    }
  }
  for (const [index, item] of items.entries()) {
    const key = getKey(item);
    const child = childrenByKey.get(key) ?? createChild(item);
    childrenByKey.delete(key);
    child.dataset.key = key;
    updateChild(child, item);
    if (parent.children[index] !== child) {
      parent.insertBefore(child, parent.children[index] ?? null);
    }
  }
}

/**
 * @param {Element} parent
 * @param {string[]} texts
 * @param {keyof HTMLElementTagNameMap} tag
 */
function renderTexts(parent, texts, tag) {
  renderList(parent, [...texts.keys()], String, () => createElement(tag, ""), (child, index) => setText(child, texts[index]));
}

/** @param {Omit<Content, "timeline">} content */
function renderSummary({ title, subtitle, notices = [], figures = [] }) {
  document.title = `${title} · gridpact`;
  setText(getElement("title"), title);
  setText(getElement("subtitle"), subtitle);
  // Only the title is announced, because the text of a notice can change with every update.
  renderList(getElement("notices"), notices, (notice) => notice.title,
    (notice) => createElement("li", "", Object.assign(createElement("strong", "", notice.title), { role: "alert" }), " ", createElement("span", "")),
    (item, notice) => {
      item.className = notice.level;
      setText(item.children[1], notice.text);
    });
  renderList(getElement("figures"), figures, (figure) => figure.label,
    (figure) => createElement("div", "", createElement("dt", "note", figure.label), createElement("dd", "value"), createElement("dd", "note")),
    (card, figure) => {
      card.className = `card ${figure.level}`;
      setText(card.children[1], figure.value);
      setText(card.children[2], figure.note);
    });
}

/** @param {Table} table */
function createTableCard({ id, title, columns }) {
  const head = createElement("thead", "", createElement("tr", "", ...columns.map((name) => createElement("th", "", name))));
  const rows = createElement("div", "rows", createElement("table", "", head, createElement("tbody", "")));
  return Object.assign(createElement("section", "card", createElement("h2", "", title), createElement("p", "note"), rows), { id });
}

/**
 * @param {HTMLElement} parent
 * @param {Table[]} tables
 * @param {(slotIndex: number) => void} showSlot
 */
function renderTables(parent, tables, showSlot = () => {}) {
  /** @param {Table} table */
  const getKey = ({ id, title, columns }) => JSON.stringify([id, title, columns]);
  renderList(parent, tables, getKey, createTableCard, (card, { note, columns, rows = [] }) => {
    setText(card.children[1], note);
    card.children[2].toggleAttribute("hidden", rows.length === 0);
    /** @param {Row} row */
    const createRow = ({ cells, slot_index: slotIndex }) => {
      const label = slotIndex === undefined ? cells[0] : createButton(cells[0], () => showSlot(slotIndex), "link");
      const elements = [createElement("th", "", label), ...cells.slice(1).map(() => createElement("td", ""))];
      elements.forEach((element, index) => { element.dataset.column = columns[index]; });
      return createElement("tr", "", ...elements);
    };
    renderList(card.getElementsByTagName("tbody")[0], rows, (row) => row.cells[0], createRow, (element, row) => {
      element.className = row.level;
      row.cells.forEach((text, index) => {
        setText(element.children[index], text);
        element.children[index].className = text.length <= maxUnwrappedLength ? "unwrapped" : "";
      });
    });
  });
}
