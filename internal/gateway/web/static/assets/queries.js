// The queries of the explorer.

/** @import {Parameters, Stream} from "./api.js" */
/** @import {Interval} from "./time.js" */
/** @import {PointsReply, Trace, WindowsReply} from "./trace.js" */
import { fetchJson } from "./api.js";
import { markGaps } from "./gaps.js";
import { BAD_STATUS_PATTERN, fetchQuantityTrace, isQuantity } from "./quantities.js";
import { END_OF_TIME, getSpan, roundDown, selectFraction } from "./time.js";
import { countStoredPoints, createPointTrace, createWindowTrace, parseWindows, replaceSamples, summarizeTrace } from "./trace.js";

// The data on each side of the view, as a fraction of it, lets lines reach the edges.
const MARGIN = 0.25;
const MAX_POINTS_PER_WINDOW = 2;
export const EXPIRY_PATTERN = /(points have|data has|points of stream .* have) expired/;
const EXPIRY_MESSAGE = "Points in or beside this view have expired. The plots of stored streams show their statistics where a retention rule keeps those.";
const CONFLICT_MESSAGE = "Some times in or beside this view have conflicting values. The plots show the preferred ones, and “phasordb query conflicts” lists the others.";
const MEAN_OMITTED_PATTERN = /^\d+ windows of .* have a mean of NaN/;
const FURTHER_WARNINGS_PATTERN = /^and \d+ more warnings$/;

/** @param {Stream[]} streams */
export const listIds = (streams) => streams.map((stream) => stream.id);

/**
 * Returns about one window for each pixel, or the points of a stream that has few.
 * No window extends across a bound of view.
 * @param {Stream[]} streams
 * @param {Interval} view
 * @param {number} widthPixels
 * @param {boolean} showsFlagged It applies only to stored streams.
 * @param {AbortSignal} signal
 * @returns {Promise<{traces: Map<string, Trace>, warning: string, failures: unknown[]}>} The traces by stream ID, and the errors of the quantities without one.
 */
export async function fetchTraces(streams, view, widthPixels, showsFlagged, signal) {
  const maxWindows = Math.ceil(Math.max(widthPixels, 200) * (1 + 2 * MARGIN));
  const limits = { maxWindows, maxPoints: MAX_POINTS_PER_WINDOW * maxWindows };
  const quantities = streams.filter(isQuantity);
  const [traces, outcomes] = await Promise.all([
    fetchStoredTraces(listIds(streams.filter((stream) => !isQuantity(stream))), view, limits, showsFlagged, signal),
    Promise.allSettled(quantities.map((quantity) => fetchQuantityTrace(quantity, view, limits, signal))),
  ]);
  signal.throwIfAborted();
  const failures = [];
  for (const [index, outcome] of outcomes.entries()) {
    if (outcome.status === "fulfilled") traces.set(quantities[index].id, outcome.value);
    else failures.push(outcome.reason);
  }
  await Promise.all(streams.map((stream) => {
    const trace = traces.get(stream.id);
    return trace && markGaps(stream, trace, signal);
  }));
  return { traces, warning: describeWarnings([...traces.values()].flatMap(({ warnings = [] }) => warnings)), failures };
}

/**
 * Returns a sentence for each distinct message, except for the omitted samples and means, which the traces show.
 * @param {string[]} messages
 */
function describeWarnings(messages) {
  const sentences = messages.flatMap((message) => {
    if (message.startsWith("conflicting values")) return CONFLICT_MESSAGE;
    if (EXPIRY_PATTERN.test(message)) return EXPIRY_MESSAGE;
    if ([BAD_STATUS_PATTERN, MEAN_OMITTED_PATTERN, FURTHER_WARNINGS_PATTERN].some((pattern) => pattern.test(message))) return [];
    return `${message.replace(/^the /, "The ")}.`;
  });
  return [...new Set(sentences)].sort((a, b) => Number(b === CONFLICT_MESSAGE) - Number(a === CONFLICT_MESSAGE)).join(" ");
}

/**
 * @param {string[]} ids
 * @param {Interval} view
 * @param {{maxWindows: number, maxPoints: number}} limits
 * @param {boolean} showsFlagged
 * @param {AbortSignal} signal
 */
async function fetchStoredTraces(ids, view, { maxWindows, maxPoints }, showsFlagged, signal) {
  const interval = selectFraction(view, -MARGIN, 1 + MARGIN);
  const flagParameters = createFlagParameters(showsFlagged);
  /** @type {{streams: WindowsReply[], warningMessages: string[]}} */
  const windows = await fetchBatch("windows", ids, { ...interval, ...flagParameters, max_windows: maxWindows }, signal);
  /** @type {Map<string, Trace>} */
  const traces = new Map();
  /** @type {Map<string, Trace>} */
  const windowTraces = new Map();
  /** @type {string[]} */
  const flaggedIds = [];
  ids.forEach((id, index) => {
    const trace = { ...createWindowTrace(windows.streams[index], view), showsFlagged };
    windowTraces.set(id, trace);
    if (countStoredPoints(trace, interval) > maxPoints) traces.set(id, trace);
    else if (summarizeTrace(trace, interval).flaggedCount > 0) flaggedIds.push(id);
  });

  const sparseIds = ids.filter((id) => !traces.has(id));
  /** @type {[{streams: PointsReply[], warningMessages: string[]}, {streams: PointsReply[]}, void, void]} */
  const [points, goodPoints] = await Promise.all([
    fetchBatch("raw", sparseIds, interval, signal),
    fetchBatch("raw", flaggedIds, { ...interval, exclude_status: "bad" }, signal),
    splitWindows(traces, view.start, flagParameters, signal),
    splitWindows(traces, view.end, flagParameters, signal),
  ]);
  const goodTimes = new Map(flaggedIds.map((id, index) => [id, new Set(goodPoints.streams[index].times)]));
  sparseIds.forEach((id, index) => traces.set(id, { ...createPointTrace(points.streams[index], view, goodTimes.get(id), showsFlagged), showsFlagged }));
  const expiryWarnings = points.warningMessages.filter((message) => EXPIRY_PATTERN.test(message));
  for (const [index, id] of sparseIds.entries()) {
    const summarized = windowTraces.get(id);
    if (expiryWarnings.length > 0 && summarized && countStoredPoints(summarized, interval) > points.streams[index].times.length) traces.set(id, summarized);
  }
  for (const trace of traces.values()) trace.warnings = [...windows.warningMessages, ...expiryWarnings];
  return traces;
}

/**
 * Returns the parameters with which the windows of stored streams count their flagged samples.
 * @param {boolean | undefined} showsFlagged
 */
export const createFlagParameters = (showsFlagged) => ({ count_flagged: "true", exclude_status: showsFlagged ? "none" : [] });

/**
 * Replaces the window that extends across bound by its two parts, in each of traces.
 * @param {Map<string, Trace>} traces By stream ID. Their windows have the same width, and start at multiples of it.
 * @param {bigint} bound
 * @param {Parameters} flagParameters
 * @param {AbortSignal} signal
 */
async function splitWindows(traces, bound, flagParameters, signal) {
  if (traces.size === 0) return;
  const [{ width }] = traces.values();
  const start = roundDown(bound, width);
  const end = start + width < END_OF_TIME ? start + width : END_OF_TIME;
  if (bound === start || bound === end) return;
  /** @param {Interval} part */
  const fetchPart = async (part) => {
    const replies = await fetchBatch("windows", [...traces.keys()], { ...part, ...flagParameters, width: getSpan(part) }, signal);
    return replies.streams.map((reply) => parseWindows(reply, getSpan(part)));
  };
  const parts = await Promise.all([fetchPart({ start, end: bound }), fetchPart({ start: bound, end })]).catch((error) => {
    if (!EXPIRY_PATTERN.test(error.message)) throw error; // The statistics of expired points cannot be divided.
  });
  if (!parts) return;
  const [before, after] = parts;
  for (const [index, trace] of [...traces.values()].entries()) {
    replaceSamples(trace, { start, end }, [...before[index], ...after[index]]);
  }
}

/**
 * Returns one element of streams for each of ids.
 * @type {(query: "raw" | "windows", ids: string[], parameters: Parameters, signal: AbortSignal) => Promise<{streams: any[], warningMessages: string[]}>}
 */
async function fetchBatch(query, ids, parameters, signal) {
  return ids.length === 0 ? { streams: [], warningMessages: [] } : fetchJson(`batch/${query}`, { id: ids, ...parameters }, signal);
}

/**
 * Returns the times, in ascending order, of the points that a query finds. A quantity has those of its first input.
 * @param {"earliest" | "latest" | "nearest"} path
 * @param {Stream[]} streams
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 */
export async function fetchTimes(path, streams, parameters, signal) {
  if (streams.length === 0) return [];
  /** @type {{streams: {time: string | null}[]}} */
  const reply = await fetchJson(path, { id: streams.map(({ id, inputId }) => inputId ?? id), exclude_status: "none", ...parameters }, signal);
  return reply.streams.flatMap(({ time }) => (time === null ? [] : BigInt(time))).sort((a, b) => Number(a - b));
}

/**
 * Returns the smallest interval that has all points of streams.
 * @param {Stream[]} streams
 * @param {AbortSignal} [signal]
 * @returns {Promise<Interval>}
 */
export async function fetchExtent(streams, signal) {
  const [[first], latest] = await Promise.all([fetchTimes("earliest", streams, {}, signal), fetchTimes("latest", streams, {}, signal)]);
  const last = latest.at(-1);
  if (first === undefined || last === undefined) throw new Error("There are no points to show.");
  return { start: first, end: last + 1n };
}

/**
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 * @returns {Promise<{match_count: number, streams: Stream[]}>}
 */
export const fetchStreams = (parameters, signal) => fetchJson("streams", parameters, signal);
