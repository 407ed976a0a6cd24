// Quantities, which the server computes from streams. The explorer treats each as a stream whose ID is its expression.

/** @import {Stream} from "./api.js" */
/** @import {Interval} from "./time.js" */
import { fetchJson } from "./api.js";
import { getSpan } from "./time.js";
import { createPointTrace, createWindowTrace, summarizeTrace } from "./trace.js";

// Devices round the time of the same frame differently.
const TOLERANCE = "1ms";
export const BAD_STATUS_PATTERN = /^omitted the (\d+) /;

/**
 * @param {string} expression
 * @param {AbortSignal} [signal]
 * @returns {Promise<Stream>}
 */
export async function describeQuantity(expression, signal) {
  const [{ id, name, tags }] = (await fetchJson("streams", { quantity: expression }, signal)).streams;
  return { id: expression, name, tags, inputId: id };
}

/**
 * Returns the text that gives the following expression a label. It omits the characters that a label cannot have.
 * @param {string} label
 */
export const createLabel = (label) => `${label.replace(/[="`]/g, " ")}=`;

/** @param {Stream} stream */
export const isQuantity = (stream) => stream.inputId !== undefined;

/**
 * Returns the parameters that name streams.
 * @param {Stream[]} streams
 */
export function createSelection(streams) {
  return {
    id: streams.filter((stream) => !isQuantity(stream)).map(({ id }) => id),
    quantity: streams.filter(isQuantity).map(({ id }) => id),
  };
}

/**
 * Returns the parameters that read the points of streams.
 * @param {Stream[]} streams
 * @param {Interval} interval
 */
export const createPointQuery = (streams, interval) => ({
  ...createSelection(streams), ...interval, tolerance: streams.some(isQuantity) ? TOLERANCE : [],
});

/**
 * Returns windows of exactly view, or its points if there are few. One query gives the whole trace,
 * because an unwrapped angle depends on the start of its query.
 * @param {Stream} quantity
 * @param {Interval} view
 * @param {{maxWindows: number, maxPoints: number}} limits
 * @param {AbortSignal} signal
 */
export async function fetchQuantityTrace(quantity, view, { maxWindows, maxPoints }, signal) {
  const parameters = createPointQuery([quantity], view);
  const width = getSpan(view) / BigInt(maxWindows) + 1n;
  const windows = await fetchJson("windows", { ...parameters, width }, signal);
  const trace = createWindowTrace({ ...windows, width }, view);
  /** @type {string[]} */
  const warnings = windows.warningMessages;
  const omittedCount = warnings.reduce((sum, message) => sum + Number(BAD_STATUS_PATTERN.exec(message)?.[1] ?? 0), 0);
  if (summarizeTrace(trace, view).count > maxPoints) return { ...trace, omittedCount, warnings };
  return { ...createPointTrace(await fetchJson("raw", parameters, signal), view), omittedCount, warnings };
}
