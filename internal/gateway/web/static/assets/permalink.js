// The explorer's state in the fragment of the URL, which the browser never sends.

/** @import {Stream} from "./api.js" */
/** @import {Interval} from "./time.js" */
import { ApiError, encodeParameters } from "./api.js";
import { createSelection, describeQuantity } from "./quantities.js";
import { fetchStreams } from "./queries.js";
import { MINUTE, createInterval, formatTime, getNow, getSpan, parseDuration, parseNumericTime, parseTime } from "./time.js";

export const MAX_STREAM_COUNT = 16;

/** @typedef {{streams: Stream[], view: Interval, isLive: boolean, isSeparated: boolean}} State */

/** Returns the state that follows the last span nanoseconds. */
export function createLiveView(span = 5n * MINUTE) {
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

/** @param {State} state */
export function encodeState({ streams, view, isLive, isSeparated }) {
  return `#explorer?${encodeParameters({
    ...createSelection(streams),
    separate: isSeparated ? "true" : [],
    ...(isLive ? { live: getSpan(view) } : { start: encodeTime(view.start), end: encodeTime(view.end) }),
  })}`;
}

/**
 * @param {string} fragment
 * @param {Stream[]} knownStreams These need no query.
 * @returns {Promise<State & {hasView: boolean, unknownNames: string[]}>}
 */
export async function decodeState(fragment, knownStreams) {
  const parameters = new URLSearchParams(fragment.replace(/^[^?]*/, ""));
  const [start, end, live] = ["start", "end", "live"].map((name) => parameters.get(name));
  const selectors = [...parameters].filter(([name]) => ["id", "stream", "quantity"].includes(name));
  if (selectors.length > MAX_STREAM_COUNT) throw new Error(`The link has ${selectors.length} streams, and the limit is ${MAX_STREAM_COUNT}.`);
  /** @type {string[]} */
  const unknownNames = [];
  const found = await Promise.all(selectors.map(async ([name, value]) => {
    try {
      const known = knownStreams.find((stream) => stream.id === value);
      if (known) return known;
      return name === "quantity" ? await describeQuantity(value) : (await fetchStreams({ [name]: value })).streams;
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "not_found")) throw error;
      unknownNames.push(value);
      return [];
    }
  }));
  const streams = [...new Map(found.flat().map((stream) => [stream.id, stream])).values()];
  // The replies above have synchronized the clock.
  const view = start
    ? { view: createInterval(decodeTime(start), decodeTime(end ?? "now")), isLive: false }
    : createLiveView(live ? parseDuration(live) : undefined);
  const isSeparated = parameters.get("separate") === "true";
  return { streams, ...view, isSeparated, hasView: Boolean(start || live), unknownNames };
}
