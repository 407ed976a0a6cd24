// The building blocks of the views of the cluster and the fleet.

import { createElement, getElement, updateChildren } from "./dom.js";
import { formatInteger } from "./format.js";

export const PAGE_ROW_COUNT = 100;

/** @typedef {"ok" | "warning" | "critical" | ""} Tone */

/** @type {(text: string, tone: Tone) => HTMLElement} */
export const createBadge = (text, tone) => createElement("span", { className: `badge ${tone}` }, text);

/** @type {(fraction: number, text: string, tone?: Tone) => HTMLElement} */
export const createMeter = (fraction, text, tone = "") =>
  createElement("span", { className: `meter ${tone}` }, createElement("progress", { value: Number.isFinite(fraction) ? fraction : 0 }), text);

/** @type {(title: string, value: string, detail: string, tone?: Tone) => HTMLElement} */
export const createTile = (title, value, detail, tone = "") => createElement("div", { className: `tile card ${tone}` },
  createElement("span", { className: "muted" }, title), createElement("strong", {}, value), createElement("span", { className: "muted" }, detail));

/** @param {string} text */
export const createPlaceholder = (text) => createElement("p", { className: "empty muted" }, text);

/**
 * @template Row
 * @param {Row[]} rows
 * @param {string} placeholder Replaces a table without rows.
 * @param {Record<string, (row: Row) => Node | string>} columns By title.
 * @param {Record<string, (row: Row) => string>} numericColumns These follow, aligned to the right.
 */
export function createTable(rows, placeholder, columns, numericColumns) {
  if (rows.length === 0) return createPlaceholder(placeholder);
  const entries = Object.entries({ ...columns, ...numericColumns });
  /** @param {string} title */
  const getProperties = (title) => ({ className: title in numericColumns ? "numeric" : "" });
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...entries.map(([title]) => createElement("th", getProperties(title), title)))),
    createElement("tbody", {}, ...rows.map((row) => {
      const cells = entries.map(([title, getCell]) => createElement("td", getProperties(title), getCell(row)));
      const element = createElement("tr", {}, ...cells);
      element.dataset.key = cells[0].textContent ?? "";
      return element;
    })));
}

/**
 * Replaces the content of an element by the first rows of a table, and a button for more. It keeps the number that the user has requested.
 * @template Row
 * @param {string} id
 * @param {Row[]} rows
 * @param {string} placeholder
 * @param {Record<string, (row: Row) => Node | string>} columns
 * @param {Record<string, (row: Row) => string>} numericColumns
 */
export function renderPagedTable(id, rows, placeholder, columns, numericColumns) {
  const container = getElement(id);
  const rowCount = Number(container.dataset.rowCount ?? PAGE_ROW_COUNT);
  const showMore = () => {
    container.dataset.rowCount = String(2 * rowCount);
    renderPagedTable(id, rows, placeholder, columns, numericColumns);
  };
  const button = createElement("button", { className: "show-more", hidden: rows.length <= rowCount, onclick: showMore }, `Show more of ${formatInteger(rows.length)}`);
  updateChildren(container, createTable(rows.slice(0, rowCount), placeholder, columns, numericColumns), button);
}
