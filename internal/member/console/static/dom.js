// DOM construction. Every string becomes a text node, never markup.

/** @template {HTMLElement} T @param {string} id @param {new () => T} type */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element #${id} is missing or is not a ${type.name}`);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string} className @param {(Node | string)[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Replaces the children of #id only if they differ, which preserves the text selection
 * and keeps screen readers from repeating a live region.
 * @param {string} id @param {(Node | string)[]} children
 */
export function setContent(id, ...children) {
  const element = getElement(id);
  const replacement = createElement("div", "", ...children);
  if (replacement.innerHTML !== element.innerHTML) element.replaceChildren(...replacement.childNodes);
}

/**
 * Makes `list` show `items`. The row of an unchanged key stays in the document, so it
 * keeps its focus and scroll position. Such rows must not change their relative order.
 * @template T
 * @param {HTMLElement} list @param {T[]} items
 * @param {(item: T) => string} getKey @param {(item: T) => HTMLElement} createRow
 */
export function updateRows(list, items, getKey, createRow) {
  const keys = items.map(getKey);
  for (const row of [...list.children]) {
    if (!keys.includes(row.getAttribute("data-key") ?? "")) row.remove();
  }
  items.forEach((item, index) => {
    const current = list.children.item(index);
    if (current?.getAttribute("data-key") !== keys[index]) list.insertBefore(createRow(item), current).dataset.key = keys[index];
  });
}

/**
 * Uses aria-disabled, because a disabled button loses the keyboard focus.
 * @param {string} id @param {boolean} isEnabled
 */
export function setEnabled(id, isEnabled) {
  getElement(id).ariaDisabled = String(!isEnabled);
}

/** @param {string} id @param {() => void} handler called unless the button is disabled */
export function handleClicks(id, handler) {
  const button = getElement(id);
  button.addEventListener("click", () => {
    if (button.ariaDisabled !== "true") handler();
  });
}

/** @param {string} id @param {() => void} handler */
export function handleSubmissions(id, handler) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handler();
  });
}

/** @param {"neutral" | "good" | "warning" | "bad"} severity @param {string} text */
export function createBadge(severity, text) {
  return createElement("span", `badge ${severity}`, text);
}

/**
 * @param {"good" | "warning" | "bad"} severity @param {string} title @param {string} explanation
 * @param {string} detail the technical cause, for the node's administrator
 */
export function createNotice(severity, title, explanation, detail = "") {
  return createElement("p", `alert ${severity}`, createElement("strong", "", title), ` ${explanation}`, createElement("small", "", detail));
}
