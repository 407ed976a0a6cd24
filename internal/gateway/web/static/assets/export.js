// Download of the points in the view.

/** @import {State} from "./permalink.js" */
import { encodeParameters, fetchBlob, getToken } from "./api.js";
import { createElement, getDialog, getElement } from "./dom.js";
import { formatCount, formatInteger } from "./format.js";
import { createPointQuery } from "./quantities.js";
import { formatTime } from "./time.js";

// A link cannot carry a token, so with one the browser buffers the whole file.
const MAX_BUFFERED_POINT_COUNT = 20_000_000;

/**
 * Asks for a format, and downloads the streams joined on time.
 * @param {State} state
 * @param {number} pointCount
 */
export async function exportView({ streams, view }, pointCount) {
  if (getToken() && pointCount > MAX_BUFFERED_POINT_COUNT) {
    throw new Error(`The view has ${formatInteger(pointCount)} points, and the page exports at most ${formatInteger(MAX_BUFFERED_POINT_COUNT)}. Zoom in, or use phasordb export.`);
  }
  getElement("export-summary").textContent = `About ${formatCount(pointCount, "point")} of ${formatCount(streams.length, "stream")}, ` +
    `at full resolution and joined on time, from ${formatTime(view.start)} to ${formatTime(view.end)} UTC.`;
  const dialog = getDialog("export-dialog");
  dialog.returnValue = "";
  dialog.showModal();
  const format = await new Promise((resolve) => (dialog.onclose = () => resolve(dialog.returnValue)));
  if (!format) return;

  const parameters = { ...createPointQuery(streams, view), format };
  const href = getToken() ? URL.createObjectURL(await fetchBlob("join", parameters)) : `v1/join?${encodeParameters(parameters)}`;
  createElement("a", { href, download: `phasordb.${format === "comtrade" ? "cff" : format}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
