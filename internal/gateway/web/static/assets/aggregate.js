// The windows of the median over a selection of streams, whose rates and delays can differ.
// Invariant: a window has a median only if it has samples of most streams, so no single sensor can decide it.

/** @import {Parameters} from "./api.js" */
/** @import {Interval} from "./time.js" */
/** @import {Sample, Values} from "./trace.js" */
import { fetchJson } from "./api.js";
import { EXPIRY_PATTERN } from "./queries.js";
import { MAX_FRAME_DELAY, SECOND, getNow, getSpan, intersectIntervals, roundDown } from "./time.js";

const MAX_WINDOW_COUNT = 600;
// The limit for the windows of all streams together. The server holds a mean for each.
const MAX_TOTAL_WINDOW_COUNT = 4_000_000;
// Windows are widened to include slower streams, up to this width of 4.3 s.
const MAX_WIDENED_WIDTH = 1n << 32n;
// A window with this fraction of the streams counts as having all. In a large fleet, some always lack a frame.
const COMPLETE_FRACTION = 0.95;

/** @typedef {Sample & {streamCount: number}} FleetWindow Its mean is the median of the streams' means, or NaN. */
/** @typedef {{windows: FleetWindow[], width: bigint, warnings: string[]}} WindowSeries */
/** @typedef {{selection: Parameters, signal: AbortSignal}} Source */
/** @typedef {Source & {activeCount: number, maxWindowCount: number}} Fleet activeCount streams have a valid sample in the view. */

/**
 * Returns the smallest power of two above duration.
 * @param {bigint} duration
 */
const chooseWidth = (duration) => 1n << BigInt(duration.toString(2).length);

/** @param {FleetWindow[]} windows */
const findMaxStreamCount = (windows) => Math.max(0, ...windows.map(({ streamCount }) => streamCount));

/** @param {FleetWindow} window */
const hasMedian = ({ mean }) => !Number.isNaN(mean);

/** @type {(source: Source, interval: Interval, width: bigint) => Promise<WindowSeries>} */
async function fetchWindows({ selection, signal }, interval, width) {
  if (interval.start >= interval.end) return { windows: [], width, warnings: [] };
  /** @type {{times: string[], count: number[], stream_count: number[], min: Values, median: Values, max: Values, warningMessages: string[]}} */
  const reply = await fetchJson("aggregate", { ...selection, ...interval, width, count_streams: "true" }, signal);
  const windows = reply.times.map((time, index) => ({
    ...intersectIntervals({ start: BigInt(time), end: BigInt(time) + width }, interval),
    count: reply.count[index], streamCount: reply.stream_count[index], flaggedCount: 0,
    minimum: Number(reply.min[index]), mean: Number(reply.median[index]), maximum: Number(reply.max[index]),
  }));
  return { windows, width, warnings: reply.warningMessages };
}

/**
 * Returns the number of streams with a valid sample in interval.
 * @type {(source: Source, interval: Interval) => Promise<number>}
 */
const countActiveStreams = async (source, interval) => findMaxStreamCount((await fetchWindows(source, interval, getSpan(interval))).windows);

/**
 * Returns undefined if a bound of query divides the statistics of expired points.
 * @template T
 * @param {Promise<T>} query
 */
const skipIfExpired = (query) => query.catch((error) => {
  if (!EXPIRY_PATTERN.test(error.message)) throw error;
  return undefined;
});

/**
 * Returns the windows at the multiples of width, which the server answers from summaries. The first and the last are cut at the bounds of interval.
 * @type {(source: Source, interval: Interval, width: bigint) => Promise<WindowSeries>}
 */
async function fetchAlignedWindows(source, interval, width) {
  const rest = intersectIntervals({ start: -roundDown(-interval.start, width), end: interval.end }, interval);
  const [first, others] = await Promise.all([
    skipIfExpired(fetchWindows(source, { start: interval.start, end: rest.start }, width)),
    skipIfExpired(fetchWindows(source, rest, width)),
  ]);
  const { windows, warnings } = others ?? await fetchWindows(source, { start: rest.start, end: roundDown(rest.end, width) }, width);
  const expiryWarnings = first && others ? [] : ["The plot omits a partial window at its edge, because the points of that have expired."];
  /** @param {string} message */
  const removeCounts = (message) => message.replace(/(?<= |^)\d+(?= )/g, "");
  const edgeWarnings = (first?.warnings ?? []).filter((message) => !warnings.map(removeCounts).includes(removeCounts(message)));
  return { windows: [...first?.windows ?? [], ...windows], width, warnings: [...warnings, ...edgeWarnings, ...expiryWarnings] };
}

/**
 * Reports whether windows are narrower than the period of some streams, so that their sets of streams alternate.
 * @type {(windows: FleetWindow[], activeCount: number) => boolean}
 */
function areTooNarrow(windows, activeCount) {
  // Streams with different timestamps are in different windows.
  const partialFrames = windows.filter(({ count, streamCount }) => streamCount < COMPLETE_FRACTION * activeCount && count < 2 * streamCount);
  if (2 * partialFrames.length > windows.length) return true;
  // A slower stream causes a rise or a drop of a single window. An outage lasts for several.
  const isolatedChanges = windows.slice(1, -1).filter(({ streamCount }, index) => {
    const neighborCounts = [windows[index].streamCount, windows[index + 2].streamCount];
    return Math.max(streamCount - Math.max(...neighborCounts), Math.min(...neighborCounts) - streamCount) > (1 - COMPLETE_FRACTION) * activeCount;
  });
  return isolatedChanges.length > 1;
}

/**
 * Doubles the width of initial until the slower streams are in each window. Returns initial if no width achieves that.
 * @type {(fleet: Fleet, interval: Interval, initial: WindowSeries) => Promise<WindowSeries>}
 */
async function widenWindows(fleet, interval, initial) {
  let series = initial;
  while (areTooNarrow(series.windows, fleet.activeCount)) {
    if (series.width >= MAX_WIDENED_WIDTH) return initial;
    series = await fetchAlignedWindows(fleet, interval, 2n * series.width);
  }
  return series;
}

/**
 * Omits the newest windows while frames of them are on their way. Removes the median of a window with at most half of the streams,
 * and of a cut one that lacks the slower streams.
 * @type {(series: WindowSeries, activeCount: number) => FleetWindow[]}
 */
function selectMedians({ windows, width }, activeCount) {
  /** @type {(window: FleetWindow, distance: bigint) => boolean} */
  const lacksNearbyStreams = ({ start, end, streamCount }, distance) =>
    streamCount < COMPLETE_FRACTION * findMaxStreamCount(windows.filter((other) => other.end >= start - distance && other.start <= end + distance));
  const settledEnd = getNow() - MAX_FRAME_DELAY;
  const lastIndex = windows.findLastIndex((window) => window.end <= settledEnd || !lacksNearbyStreams(window, MAX_FRAME_DELAY));
  return windows.slice(0, lastIndex + 1).map((window) => {
    if (getSpan(window) < width && lacksNearbyStreams(window, 0n)) return { ...window, mean: NaN };
    if (2 * window.streamCount > activeCount) return window;
    return { ...window, mean: NaN, missingCount: Math.round(window.count * (activeCount / window.streamCount - 1)) };
  });
}

/**
 * Returns the last window with a median, narrowed to about one frame. The spread of a wider one would include the change within it.
 * @type {(fleet: Fleet, view: Interval, windows: FleetWindow[], width: bigint) => Promise<FleetWindow | undefined>}
 */
async function findLatestFrame(fleet, view, windows, width) {
  const last = windows.findLast(hasMedian);
  if (!last) return undefined;
  const interval = intersectIntervals({ start: last.start - SECOND, end: last.end }, view);
  const meanPeriod = (getSpan(last) * BigInt(last.streamCount)) / BigInt(last.count);
  const minWidth = getSpan(interval) / BigInt(Math.max(fleet.maxWindowCount, 8));
  const narrowWidth = chooseWidth(meanPeriod > minWidth ? meanPeriod : minWidth);
  if (narrowWidth >= width) return last;
  const narrow = await skipIfExpired(fetchAlignedWindows(fleet, interval, narrowWidth).then((series) => widenWindows(fleet, interval, series)));
  if (!narrow || narrow.width >= width) return last;
  const narrowWindows = selectMedians(narrow, fleet.activeCount);
  return await findLatestFrame(fleet, view, narrowWindows, narrow.width) ?? last;
}

/**
 * Returns the windows of exactly view.
 * @param {Source} source
 * @param {number} streamCount That of the selection.
 * @param {Interval} view
 */
export async function fetchMedians(source, streamCount, view) {
  const maxWindowCount = Math.min(MAX_WINDOW_COUNT, Math.ceil(MAX_TOTAL_WINDOW_COUNT / streamCount));
  const initial = await fetchAlignedWindows(source, view, chooseWidth(getSpan(view) / BigInt(maxWindowCount)));
  let activeCount = findMaxStreamCount(initial.windows);
  if (activeCount > 0 && activeCount < streamCount) activeCount = await skipIfExpired(countActiveStreams(source, view)) ?? activeCount;
  const fleet = { ...source, activeCount, maxWindowCount };
  const series = await widenWindows(fleet, view, initial);
  const windows = selectMedians(series, activeCount);
  return { ...series, windows, activeCount, latest: await findLatestFrame(fleet, view, windows, series.width) };
}
