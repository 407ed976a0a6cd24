// Download of the points in the view.

/** @import {Parameters} from "./api.js" */
/** @import {State} from "./permalink.js" */
import { describeError, encodeParameters, fetchBlob, fetchResponse, getToken } from "./api.js";
import { createElement, getDialog, getElement } from "./dom.js";
import { formatCount, formatInteger } from "./format.js";
import { createPointQuery } from "./quantities.js";
import { formatTime } from "./time.js";

// The page buffers a file up to this size, and so sees every failure. A larger one needs a link, which cannot carry a token.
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
  try {
    const href = await prepareDownload(parameters, pointCount);
    createElement("a", { href, download: `phasordb.${format === "comtrade" ? "cff" : format}` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    throw new Error(`The export failed. ${describeError(error)}`);
  }
}

/**
 * Returns the URL of the file.
 * @param {Parameters} parameters
 * @param {number} pointCount
 */
async function prepareDownload(parameters, pointCount) {
  const button = getElement("export-button");
  button.textContent = "Exporting…";
  try {
    if (pointCount <= MAX_BUFFERED_POINT_COUNT) return URL.createObjectURL(await fetchBlob("join", parameters));
    // This request detects a refusal. The browser's list of downloads reports a later failure.
    const response = await fetchResponse("join", parameters);
    await response.body?.cancel();
    return `v1/join?${encodeParameters(parameters)}`;
  } finally {
    button.textContent = "Export";
  }
}
