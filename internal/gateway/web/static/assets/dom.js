// Construction of elements. Strings always become text nodes, never markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id=${id}`);
  return element;
}

/** @param {string} id */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/** @param {string} id */
export const getDialog = (id) => /** @type {HTMLDialogElement} */ (getElement(id));

/**
 * Returns the value of the button that closes dialog, or "" if the user cancels it.
 * @param {HTMLDialogElement} dialog
 * @returns {Promise<string>}
 */
export function showDialog(dialog) {
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue)));
}

/**
 * Shows message in an element, or hides the element if message is empty.
 * @param {string} id
 * @param {string} message
 */
export function setMessage(id, message) {
  updateChildren(getElement(id), message);
  getElement(id).hidden = !message;
}

/** @param {Node} node */
const getKey = (node) => `${node.nodeName} ${node instanceof HTMLElement ? node.dataset.key : ""}`;

/** @param {Node} node */
const hasFocusOrSelection = (node) => node.contains(document.activeElement) || node.contains(getSelection()?.anchorNode ?? null);

/** @type {(node: Node, template: Node) => void} */
function updateNode(node, template) {
  if (node instanceof HTMLElement && template instanceof HTMLElement) {
    for (const name of node.getAttributeNames()) if (!template.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of template.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    node.onclick = template.onclick;
    updateChildren(node, ...template.childNodes);
  } else if (node.nodeValue !== template.nodeValue) {
    node.nodeValue = template.nodeValue;
  }
}

/**
 * Has the effect of replaceChildren, but modifies the existing nodes, so that the focus and the selected text remain.
 * Nodes correspond by their tag and the attribute data-key. It copies attributes and onclick.
 * @param {Node} parent
 * @param {...(Node | string)} children
 */
export function updateChildren(parent, ...children) {
  const unused = Map.groupBy(parent.childNodes, getKey);
  const nodes = children.map((child) => {
    const template = typeof child === "string" ? new Text(child) : child;
    const existing = unused.get(getKey(template))?.shift();
    if (existing) updateNode(existing, template);
    return existing ?? template;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  /** @type {Node | null} */
  let next = parent.firstChild;
  for (const node of nodes) {
    // A node that moves loses its focus and its selection, so the others move around it.
    const staysInPlace = node === next || (next && hasFocusOrSelection(node) && next.compareDocumentPosition(node) & Node.DOCUMENT_POSITION_FOLLOWING);
    if (staysInPlace) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/** @param {string} name A CSS variable. */
export const getThemeColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(name);
