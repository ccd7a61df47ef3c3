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

// Returns a button that main.js dispatches by its action. The handler receives value.
export function createAction(action, value, ...children) {
  return createElement("button", { class: "link", "data-action": action, value }, ...children);
}

// Returns a column heading that dispatches action with value, and has an arrow while isActive.
export function createSortHeading(label, action, value, isActive, isDescending) {
  const heading = createAction(action, value, label);
  if (isActive) heading.dataset.arrow = isDescending ? "↓" : "↑";
  return heading;
}

// Each row is {key, cells}. A row keeps its element, and any selection in it, for as long as its key is listed.
export function createTable(headings, rows, emptyMessage) {
  if (rows.length === 0) return createEmptyMessage(emptyMessage);
  const createCell = (cell, index) => createElement("td", { "data-label": headings[index].textContent ?? headings[index] }, ...[cell].flat());
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows.map(({ key, cells }) => createElement("tr", { "data-key": key }, ...cells.map(createCell)))));
}

const getIdentity = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

function updateNode(node, model) {
  if (node.isEqualNode(model)) return;
  if (node instanceof Text) {
    node.data = model.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    // The content security policy allows styles only through the object model.
    if (name === "style") node.style.cssText = value;
    else if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  updateContent(node, ...model.childNodes);
}

// Makes the children of container equal to children, and changes only the nodes that differ. So a refresh
// keeps the focus, the scroll position and the selection, unless the selected text itself is outdated.
export function updateContent(container, ...children) {
  const reusableNodes = Map.groupBy(container.childNodes, getIdentity);
  const nodes = children.map((child) => {
    const model = child instanceof Node ? child : new Text(child);
    const node = reusableNodes.get(getIdentity(model))?.shift();
    if (node) updateNode(node, model);
    return node ?? model;
  });
  for (const node of [...reusableNodes.values()].flat()) node.remove();
  let nextNode = container.firstChild;
  for (const node of nodes) {
    if (node === nextNode) nextNode = node.nextSibling;
    else container.insertBefore(node, nextNode);
  }
}
