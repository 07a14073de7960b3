// Builds elements. Strings always become text nodes or attribute values, never markup.

/**
 * @template {Element} E
 * @param {E} element
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 * @returns {E}
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} [attributes]
 * @param {...Content} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Content} children
 * @returns {SVGElement}
 */
export function createSvgElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * Replaces only the descendants that differ, so that a refresh keeps the focus, selection and scroll position.
 * `children` must have no event listeners.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  if (parent.childNodes.length !== children.length) return parent.replaceChildren(...children);
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current.cloneNode().isEqualNode(child.cloneNode())) current.replaceWith(child);
    else if (current instanceof Element) updateChildren(current, [...child.childNodes]);
  }
}

/** @type {(parameters: Record<string, string>) => string} */
export const formatViewUrl = (parameters) => `#${new URLSearchParams(parameters)}`;

/** @type {(id: string) => HTMLElement} */
export const createNodeLink = (id) => createElement("a", { href: formatViewUrl({ view: "node", id }) }, id);

/** @type {(ids: string[]) => HTMLElement} */
export const createNodeLinks = (ids) => createElement("span", { class: "links" }, ...ids.map(createNodeLink));

/** @type {(node: NodeStatus) => HTMLElement} */
export const createStateBadge = (node) => createElement("span", { class: `badge ${node.state}` }, node.state);

/** @type {(key: EntityKey) => HTMLElement} */
export const createEntityLink = (key) =>
  createElement(
    "a",
    { class: "user-text", href: formatViewUrl({ view: "entity", class: key.class, name: key.name }) },
    key.name,
  );

/** @type {(title: string, ...children: Content[]) => HTMLElement} */
export const createPanel = (title, ...children) =>
  createElement(
    "section",
    { class: "panel", "aria-label": title },
    createElement("h2", {}, title),
    ...children,
  );

/** @type {(text: string) => HTMLElement} */
export const createNote = (text) => createElement("p", { class: "note" }, text);

/** @type {(error: unknown) => HTMLElement} */
export const createAlert = (error) =>
  createElement(
    "p",
    { class: "alert", role: "alert" },
    error instanceof Error ? error.message : String(error),
  );

/** @type {(properties: Record<string, Content>) => HTMLElement} */
export const createPropertyList = (properties) =>
  createElement(
    "dl",
    {},
    ...Object.entries(properties).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} emptyText
 * @returns {HTMLElement}
 */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  /** @type {(tag: "th" | "td", getContent: (column: Column<Row>) => Content) => HTMLElement} */
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) =>
        createElement(tag, column.isNumeric ? { class: "numeric" } : {}, getContent(column)),
      ),
    );
  const head = createElement(
    "thead",
    {},
    createRow("th", (column) => column.title),
  );
  const body = createElement(
    "tbody",
    {},
    ...rows.map((row) => createRow("td", (column) => column.renderCell(row))),
  );
  return createElement("div", { class: "table" }, createElement("table", {}, head, body));
}

/**
 * @param {() => void} handleSubmit
 * @param {...Content} children
 * @returns {HTMLFormElement}
 */
export function createForm(handleSubmit, ...children) {
  const form = createElement("form", {}, ...children);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleSubmit();
  });
  return form;
}

/**
 * Returns an element that shows `content` once it resolves, or its error.
 * @param {Promise<Content[]>} content
 * @param {string} [pendingText]
 * @returns {HTMLElement}
 */
export function createAsyncElement(content, pendingText = "Loading…") {
  const element = createElement("div", { class: "stack" }, createNote(pendingText));
  content.then(
    (children) => element.replaceChildren(...children),
    (error) => element.replaceChildren(createAlert(error)),
  );
  return element;
}
