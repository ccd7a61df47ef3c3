// DOM construction. Strings only ever become text nodes or attribute values.

export const getElement = (id) => document.getElementById(id);

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const createCode = (text) => createElement("code", {}, text);
export const createBadge = (text, tone = "") => createElement("span", { class: `badge ${tone}` }, text);
export const createEmptyMessage = (text) => createElement("p", { class: "empty" }, text);

export function createLegendEntry(label, value, tone) {
  return createElement("span", { class: tone }, `${label} `, createElement("strong", {}, value));
}

export function createTable(headings, rows, emptyMessage) {
  if (rows.length === 0) return createEmptyMessage(emptyMessage);
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, ...[cell].flat())));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))));
}

// Replaces the children of container, and keeps the keyboard focus. It does nothing while the user has
// text selected there, so that a refresh does not interrupt copying an ID.
export function replaceContent(container, ...children) {
  const selection = getSelection();
  if (!selection.isCollapsed && container.contains(selection.anchorNode)) return;
  const focusedID = container.contains(document.activeElement) && document.activeElement.id;
  container.replaceChildren(...children);
  if (focusedID) getElement(focusedID)?.focus({ preventScroll: true });
}

// Returns a function that tells whether its arguments contain every word typed into the input.
export function buildFilter(inputID) {
  const words = getElement(inputID).value.toLowerCase().split(/\s+/);
  return (...fields) => {
    const text = fields.join(" ").toLowerCase();
    return words.every((word) => text.includes(word));
  };
}
