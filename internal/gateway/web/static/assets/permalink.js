// The explorer's state in the fragment of the URL, which the browser never sends.

/** @import {Stream} from "./api.js" */
/** @import {Interval} from "./time.js" */
import { ApiError, describeError, encodeParameters } from "./api.js";
import { describeQuantity, isQuantity } from "./quantities.js";
import { fetchStreams } from "./queries.js";
import { MINUTE, createInterval, formatTime, getNow, getSpan, parseDuration, parseNumericTime, parseTime } from "./time.js";

export const MAX_STREAM_COUNT = 16;
const DEFAULT_SPAN = 5n * MINUTE;

/**
 * colorIndexes is by stream ID. Each is below MAX_STREAM_COUNT.
 * @typedef {{streams: Stream[], colorIndexes: Map<string, number>, view: Interval, isLive: boolean, isSeparated: boolean, showsFlagged: boolean}} State
 */

/**
 * Gives each of streams its preferred color, or else the first unused one.
 * @param {Stream[]} streams
 * @param {Map<string, number>} preferred By stream ID.
 */
export function assignColors(streams, preferred) {
  const unused = new Set(Array(MAX_STREAM_COUNT).keys());
  const colorIndexes = new Map(streams.map(({ id }) => [id, preferred.get(id) ?? NaN]));
  const unassignedIds = streams.map(({ id }) => id).filter((id) => !unused.delete(colorIndexes.get(id) ?? NaN));
  [...unused].slice(0, unassignedIds.length).forEach((colorIndex, index) => colorIndexes.set(unassignedIds[index], colorIndex));
  return colorIndexes;
}

/** Returns the state that follows the last span nanoseconds. */
export function createLiveView(span = DEFAULT_SPAN) {
  const now = getNow();
  return { view: createInterval(now - span, now), isLive: true };
}

/**
 * In a link, an integer that is neither a year nor a recent Unix time is nanoseconds.
 * @param {string} text
 */
const decodeTime = (text) => (/^-?\d+$/.test(text) ? parseNumericTime(text) ?? BigInt(text) : parseTime(text));

/** @param {bigint} time */
const encodeTime = (time) => (decodeTime(String(time)) === time ? time : formatTime(time));

/**
 * Returns the fragment that shows the streams or quantities of selection in view.
 * @param {import("./api.js").Parameters} selection
 * @param {Interval} view
 */
export const createExplorerLink = (selection, view) => `#explorer?${encodeParameters({ ...selection, start: encodeTime(view.start), end: encodeTime(view.end) })}`;

/** @param {State} state */
export function encodeState({ streams, colorIndexes, view, isLive, isSeparated, showsFlagged }) {
  // The order of the streams decides that of the plots.
  const selection = streams.map((stream) => encodeParameters({ [isQuantity(stream) ? "quantity" : "id"]: stream.id }));
  const colors = streams.map(({ id }) => colorIndexes.get(id));
  return `#explorer?${[...selection, encodeParameters({
    colors: colors.every((colorIndex, index) => colorIndex === index) ? [] : colors.join("-"),
    separate: isSeparated ? "true" : [],
    flagged: showsFlagged ? "show" : [],
    ...(isLive ? { live: getSpan(view) } : { start: encodeTime(view.start), end: encodeTime(view.end) }),
  })].join("&")}`;
}

/**
 * Returns the view of a link. It swaps reversed bounds, and adds a sentence about those to problems.
 * @param {URLSearchParams} parameters
 * @param {string[]} problems
 */
function decodeView(parameters, problems) {
  const [startText, endText, live] = ["start", "end", "live"].map((name) => parameters.get(name));
  const span = live ? parseDuration(live) : DEFAULT_SPAN;
  if (!startText && !endText) return createLiveView(span);
  const end = decodeTime(endText || "now");
  const start = startText ? decodeTime(startText) : end - span;
  if (start < end) return { view: createInterval(start, end), isLive: false };
  problems.push(`The link's start, ${formatTime(start)}, is not before its end, ${formatTime(end)}. The view starts at the latter.`);
  return { view: createInterval(end, start), isLive: false };
}

/**
 * A stream or a quantity that the cluster refuses is omitted, and has a sentence in problems.
 * @param {string} fragment
 * @param {Stream[]} knownStreams These need no query.
 * @param {AbortSignal} signal
 * @returns {Promise<State & {hasView: boolean, problems: string[]}>}
 */
export async function decodeState(fragment, knownStreams, signal) {
  const parameters = new URLSearchParams(fragment.replace(/^[^?]*/, ""));
  const selectors = [...parameters].filter(([name]) => ["id", "stream", "quantity"].includes(name));
  if (selectors.length > MAX_STREAM_COUNT) throw new Error(`The link has ${selectors.length} streams, and the limit is ${MAX_STREAM_COUNT}.`);
  /** @type {string[]} */
  const unknownNames = [];
  /** @type {string[]} */
  const problems = [];
  /** @type {(Stream | undefined)[]} */
  const found = await Promise.all(selectors.map(async ([name, value]) => {
    try {
      const known = knownStreams.find((stream) => stream.id === value);
      if (known) return known;
      return name === "quantity" ? await describeQuantity(value, signal) : (await fetchStreams({ [name]: value }, signal)).streams[0];
    } catch (error) {
      if (!(error instanceof ApiError && ["not_found", "invalid", "too_large", "forbidden"].includes(error.code))) throw error;
      if (error.code === "not_found") unknownNames.push(value);
      else problems.push(`${describeError(error)}.`);
      return undefined;
    }
  }));
  if (unknownNames.length) problems.push(`These streams do not exist: ${unknownNames.join(", ")}`);
  const colors = parameters.get("colors")?.split("-").map(Number);
  return {
    streams: [...new Map(found.flatMap((stream) => (stream ? [[stream.id, stream]] : []))).values()],
    colorIndexes: new Map(found.flatMap((stream, index) => (stream ? [[stream.id, colors?.[index] ?? NaN]] : []))),
    ...decodeView(parameters, problems), // The replies above have synchronized the clock.
    isSeparated: parameters.get("separate") === "true",
    showsFlagged: parameters.get("flagged") === "show",
    hasView: ["start", "end", "live"].some((name) => parameters.get(name)),
    problems,
  };
}
