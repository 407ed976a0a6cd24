// Finds the gaps that are too short to break the line of a plot, and sets missingCount in their samples.

/** @import {Stream} from "./api.js" */
/** @import {Sample, Trace} from "./trace.js" */
import { fetchJson } from "./api.js";
import { isQuantity } from "./quantities.js";
import { SECOND, getSpan } from "./time.js";
import { areOverlapping, estimatePeriod } from "./trace.js";

const MIN_STEADY_WINDOW_COUNT = 20;
// The interquartile range of the counts of a steady stream is at most this fraction of their median.
const MAX_STEADY_VARIATION = 0.1;
// A window is incomplete if it lacks this multiple of the usual variation.
const OUTLIER_FACTOR = 4;
// A list of gaps can read every point, so it is limited to traces of this size.
const MAX_LISTED_POINT_COUNT = 1_000_000;
// A longer gap between single points is visible as a break of the line.
const MAX_SHADED_VIEW_FRACTION = 0.005;

/** @type {(trace: Trace, sample: Sample) => number} */
const countPoints = ({ showsFlagged }, { count, flaggedCount }) => (showsFlagged ? count : count + flaggedCount);

/**
 * Returns the usual count of a window, and the least number of missing points that is no usual variation.
 * Returns undefined if counts show no steady rate.
 * @param {number[]} counts
 */
function estimateUsualCount(counts) {
  const sorted = counts.toSorted((a, b) => a - b);
  const [lower, usualCount, upper] = [1, 2, 3].map((quarter) => sorted[(quarter * sorted.length) >> 2]);
  const variation = Math.max(0, upper - lower - 1); // The phase of a window accounts for one point.
  if (counts.length < MIN_STEADY_WINDOW_COUNT || variation > MAX_STEADY_VARIATION * usualCount) return undefined;
  return { usualCount, minMissingCount: 2 + OUTLIER_FACTOR * variation };
}

/**
 * Marks the windows that have clearly fewer points than most, or than their neighbors if the rate changes.
 * The first and the last window are exempt, because the stream can start or end in them.
 * @param {Trace} trace
 */
function markIncompleteWindows(trace) {
  const counts = trace.samples.map((sample) => countPoints(trace, sample));
  const overall = estimateUsualCount(counts);
  for (let index = 1; index < counts.length - 1; index++) {
    const sample = trace.samples[index];
    const estimate = overall ?? estimateUsualCount(counts.slice(Math.max(0, index - MIN_STEADY_WINDOW_COUNT), index + MIN_STEADY_WINDOW_COUNT + 1));
    if (!estimate) continue;
    const missingCount = (estimate.usualCount * Number(getSpan(sample))) / Number(trace.width) - counts[index];
    if (missingCount >= estimate.minMissingCount) sample.missingCount = Math.round(missingCount);
  }
}

/**
 * Marks each single point that precedes a short gap.
 * @param {Trace} trace
 */
function markPointsBeforeGaps({ samples, maxDistance, view }) {
  const { period, isSteady } = estimatePeriod(samples.map(({ start }) => start));
  if (!isSteady) return;
  samples.slice(1).forEach(({ start }, index) => {
    const distance = Number(start - samples[index].start);
    if (distance > maxDistance && distance < MAX_SHADED_VIEW_FRACTION * Number(getSpan(view))) samples[index].missingCount = Math.round(distance / period) - 1;
  });
}

/**
 * Marks the windows with the gaps that the server lists. Counts cannot reveal a single lost frame, because they depend on the phase of a window.
 * It needs the tag rate, and ignores one that disagrees with the points.
 * @type {(stream: Stream, trace: Trace, signal: AbortSignal) => Promise<void>}
 */
async function markListedGaps({ id, tags }, trace, signal) {
  const { samples, width } = trace;
  const rate = Number(tags?.rate);
  const counts = samples.map((sample) => countPoints(trace, sample));
  const ratedCount = (rate * Number(width)) / Number(SECOND);
  const isRateRight = Math.abs((estimateUsualCount(counts)?.usualCount ?? NaN) - ratedCount) <= 1 + MAX_STEADY_VARIATION * ratedCount;
  if (!(rate > 0 && isRateRight) || ratedCount * counts.length > MAX_LISTED_POINT_COUNT) return;
  const interval = { start: samples[0].start, end: samples[samples.length - 1].end };
  /** @type {{streams: {gaps?: {start: string, end: string, missing: number}[]}[]}} */
  const { streams: [{ gaps = [] }] } = await fetchJson("completeness", { id, ...interval, rate, exclude_status: "none" }, signal);
  for (const gap of gaps) {
    const [start, end] = [BigInt(gap.start), BigInt(gap.end)];
    if (start === interval.start || end === interval.end || end - start > width) continue; // The stream starts or ends there, or the counts show it.
    const middle = (start + end) / 2n;
    const sample = samples.find((sample) => areOverlapping(sample, { start: middle, end: middle + 1n }));
    if (sample) sample.missingCount = Math.max(sample.missingCount ?? 0, gap.missing);
  }
}

/** @type {(stream: Stream, trace: Trace, signal: AbortSignal) => Promise<void>} */
export async function markGaps(stream, trace, signal) {
  if (!trace.width) return markPointsBeforeGaps(trace);
  markIncompleteWindows(trace);
  if (!isQuantity(stream)) await markListedGaps(stream, trace, signal);
}
