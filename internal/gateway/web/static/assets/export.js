// Download of the points in the view.

/** @import {Parameters} from "./api.js" */
/** @import {State} from "./permalink.js" */
import { describeError, encodeParameters, fetchBlob, fetchWarnings, getToken } from "./api.js";
import { createElement, getDialog, getElement, setMessage, showDialog } from "./dom.js";
import { formatCount, formatInteger } from "./format.js";
import { createPointQuery, isQuantity } from "./quantities.js";
import { formatTime } from "./time.js";

// The page buffers a file up to this size, and so sees every failure. A larger one needs a link, which cannot carry a token.
const MAX_BUFFERED_POINT_COUNT = 20_000_000;

/** @type {AbortController | undefined} That of the export in progress. */
let pendingExport;

/**
 * Asks for a format, and downloads the streams joined on time. If an export is in progress, it cancels that instead.
 * @param {State} state
 * @param {number | undefined} loadedCount The number of points in the view, unless that is still loading.
 */
export async function exportView({ streams, view }, loadedCount) {
  if (pendingExport) return pendingExport.abort();
  const pointCount = loadedCount ?? 0;
  if (getToken() && pointCount > MAX_BUFFERED_POINT_COUNT) {
    throw new Error(`The view has ${formatInteger(pointCount)} points, and the page exports at most ${formatInteger(MAX_BUFFERED_POINT_COUNT)}. Zoom in, or use phasordb export.`);
  }
  const subject = loadedCount === undefined ? "The points" : `About ${formatCount(pointCount, "point")}`;
  getElement("export-summary").textContent = `${subject} of ${formatCount(streams.length, "stream")}, ` +
    `at full resolution and joined on time, from ${formatTime(view.start)} to ${formatTime(view.end)} UTC.`;
  const format = await showDialog(getDialog("export-dialog"));
  if (!format) return;

  const parameters = { ...createPointQuery(streams, view), apply_to: streams.some(isQuantity) ? "quantities" : [], format };
  const { signal } = (pendingExport = new AbortController());
  getElement("export-button").textContent = "Cancel export";
  try {
    const { href, warnings } = await prepareDownload(parameters, pointCount, signal);
    setMessage("export-warning", warnings.length ? `Warnings about the export: ${warnings.join("; ")}` : "");
    createElement("a", { href, download: `phasordb.${format === "comtrade" ? "cff" : format}` }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    if (!signal.aborted) throw new Error(`The export failed. ${describeError(error)}`);
  } finally {
    pendingExport = undefined;
    getElement("export-button").textContent = "Export";
  }
}

/**
 * Returns the URL of the file, and the warnings of its query.
 * @param {Parameters} parameters
 * @param {number} pointCount
 * @param {AbortSignal} signal
 */
async function prepareDownload(parameters, pointCount, signal) {
  if (pointCount <= MAX_BUFFERED_POINT_COUNT) {
    const { blob, warnings } = await fetchBlob("join", parameters, signal);
    return { href: URL.createObjectURL(blob), warnings };
  }
  // This request detects a refusal. The browser's list of downloads reports a later failure.
  return { href: `v1/join?${encodeParameters(parameters)}`, warnings: await fetchWarnings("join", parameters, signal) };
}
