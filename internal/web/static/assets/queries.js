// The queries of the explorer.

/** @import {Parameters, Stream} from "./api.js" */
/** @import {Interval} from "./time.js" */
/** @import {Trace} from "./trace.js" */
import { fetchJson } from "./api.js";
import { selectFraction } from "./time.js";
import { createPointTrace, createWindowTrace } from "./trace.js";

// The data on each side of the view, as a fraction of it, lets lines reach the edges.
const MARGIN = 0.25;
const MAX_POINTS_PER_WINDOW = 2;

/** @param {Stream[]} streams */
export const listIds = (streams) => streams.map((stream) => stream.id);

/**
 * Returns about one window for each pixel, or the points of a stream that has few.
 * @param {Stream[]} streams
 * @param {Interval} view
 * @param {number} widthPixels
 * @param {AbortSignal} signal
 * @returns {Promise<Map<string, Trace>>} The traces by stream ID.
 */
export async function fetchTraces(streams, view, widthPixels, signal) {
  /** @type {Map<string, Trace>} */
  const traces = new Map();
  const interval = selectFraction(view, -MARGIN, 1 + MARGIN);
  const maxWindows = Math.ceil(Math.max(widthPixels, 200) * (1 + 2 * MARGIN));
  /** @type {(path: string, ids: string[], parameters: Parameters, convert: (reply: any) => Trace) => Promise<void>} */
  const load = async (path, ids, parameters, convert) => {
    if (ids.length === 0) return;
    const reply = await fetchJson(path, { id: ids, ...interval, ...parameters }, signal);
    ids.forEach((id, index) => traces.set(id, convert(reply.streams[index])));
  };
  await load("batch/windows", listIds(streams), { max_windows: maxWindows }, createWindowTrace);
  const sparse = [...traces].filter(([, trace]) => trace.counts.reduce((sum, count) => sum + count, 0) <= MAX_POINTS_PER_WINDOW * maxWindows);
  await load("batch/raw", sparse.map(([id]) => id), {}, createPointTrace);
  return traces;
}

/**
 * Returns the times, in ascending order, of the points that a query finds.
 * @param {"earliest" | "latest" | "nearest"} path
 * @param {Stream[]} streams
 * @param {Parameters} parameters
 */
export async function fetchTimes(path, streams, parameters = {}) {
  if (streams.length === 0) return [];
  /** @type {{streams: {time: string | null}[]}} */
  const reply = await fetchJson(path, { id: listIds(streams), ...parameters });
  return reply.streams.flatMap(({ time }) => (time === null ? [] : BigInt(time))).sort((a, b) => Number(a - b));
}

/**
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 * @returns {Promise<{match_count: number, streams: Stream[]}>}
 */
export const fetchStreams = (parameters, signal) => fetchJson("streams", parameters, signal);
