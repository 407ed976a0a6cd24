// The data of one stream in a plot, and its division at gaps.

/** @import {Interval} from "./time.js" */

/**
 * A window, or a point as an interval of 1 ns. The statistics are not finite if no value is.
 * flaggedCount has the points with a bad status word. Unless the view shows those, count and the statistics omit them.
 * missingCount estimates the points of a steady stream that a window lacks, or that are missing after a single point.
 * @typedef {Interval & {count: number, flaggedCount: number, missingCount?: number, minimum: number, mean: number, maximum: number}} Sample
 */

/**
 * @typedef {object} Trace
 * @property {Interval} view The view for which it was loaded. It also has samples on both sides of that.
 * @property {bigint} width The width of a whole window, or 0 if the samples are single points.
 * @property {Sample[]} samples In time order.
 * @property {number} maxDistance Samples whose starts are more nanoseconds apart have a gap between them.
 * @property {string} [lineName] The statistic that the samples have as their mean, if it is another one.
 * @property {number} [omittedCount] The samples that a quantity omits for their status.
 * @property {string[]} [warnings] Those of the queries of the trace.
 * @property {boolean} [showsFlagged] The statistics include the flagged points.
 * @property {bigint} [minimumTime] The time of the minimum in view, which is loaded after the samples.
 */

/** @typedef {(number | string)[]} Values A reply spells NaN and the infinities as strings. */
/** @typedef {{times: string[], values: Values}} PointsReply */
/** @typedef {{width: string, times: string[], count: number[], non_finite: number[], flagged?: number[], min: Values, mean: Values, max: Values}} WindowsReply */

const HOVER_PIXELS = 30;

/** @type {(reply: WindowsReply, width: bigint) => Sample[]} */
export function parseWindows(reply, width) {
  return reply.times.map((time, index) => ({
    start: BigInt(time),
    end: BigInt(time) + width,
    count: reply.count[index] + reply.non_finite[index],
    flaggedCount: reply.flagged?.[index] ?? 0,
    minimum: Number(reply.min[index]),
    mean: Number(reply.mean[index]),
    maximum: Number(reply.max[index]),
  }));
}

/** @type {(reply: WindowsReply, view: Interval) => Trace} */
export function createWindowTrace(reply, view) {
  const width = BigInt(reply.width);
  return { view, width, samples: parseWindows(reply, width), maxDistance: Number(width) };
}

/**
 * @param {PointsReply} reply
 * @param {Interval} view
 * @param {Set<string>} [goodTimes] The points at other times are flagged. Without it, none is.
 * @param {boolean} [showsFlagged]
 * @returns {Trace}
 */
export function createPointTrace(reply, view, goodTimes, showsFlagged) {
  const times = reply.times.map(BigInt);
  const samples = times.map((time, index) => {
    const isFlagged = goodTimes?.has(reply.times[index]) === false;
    const isOmitted = isFlagged && !showsFlagged;
    const value = isOmitted ? NaN : Number(reply.values[index]);
    return { start: time, end: time + 1n, count: Number(!isOmitted), flaggedCount: Number(isFlagged), minimum: value, mean: value, maximum: value };
  });
  return { view, width: 0n, samples, maxDistance: estimateMaxDistance(times) };
}

/**
 * Returns the median distance of times. Fewer than three do not reveal a rate, and have the period 0.
 * @param {bigint[]} times
 */
export function estimatePeriod(times) {
  if (times.length < 3) return { period: 0, isSteady: false };
  const distances = times.slice(1).map((time, index) => Number(time - times[index])).sort((a, b) => a - b);
  const [firstQuartile, period] = [0.25, 0.5].map((fraction) => distances[Math.floor((distances.length - 1) * fraction)]);
  return { period, isSteady: period <= 1.25 * firstQuartile };
}

/**
 * One missing point is a gap in a stream with a steady rate.
 * @param {bigint[]} times
 */
function estimateMaxDistance(times) {
  const { period, isSteady } = estimatePeriod(times);
  return period * (isSteady ? 1.5 : 8);
}

/**
 * Returns the time at which sample is drawn.
 * @param {Sample} sample
 */
export const getCenter = ({ start, end }) => start + (end - start) / 2n;

/** @type {(first: Interval, second: Interval) => boolean} */
export const areOverlapping = (first, second) => first.start < second.end && second.start < first.end;

/** @type {(trace: Trace, interval: Interval) => Sample[]} */
export const selectSamples = (trace, interval) => trace.samples.filter((sample) => areOverlapping(sample, interval));

/**
 * Replaces the samples of trace that overlap interval.
 * @param {Trace} trace
 * @param {Interval} interval
 * @param {Sample[]} replacements
 */
export function replaceSamples(trace, interval, replacements) {
  const earlier = trace.samples.filter((sample) => sample.end <= interval.start);
  const later = trace.samples.filter((sample) => sample.start >= interval.end);
  trace.samples = [...earlier, ...replacements, ...later];
}

/**
 * Returns the sample in view that is nearest to the pointer's time. Among
 * the points within a pixel of that one, the pointer's value decides.
 * @param {Trace} trace
 * @param {Interval} view
 * @param {{time: bigint, value: number}} pointer
 * @param {number} nanosecondsPerPixel
 */
export function findHoveredSample(trace, view, pointer, nanosecondsPerPixel) {
  /** @param {Sample} sample */
  const getDistancePixels = (sample) => Math.abs(Number(getCenter(sample) - pointer.time)) / nanosecondsPerPixel;
  /** @param {Sample} sample */
  const getValueDistance = (sample) => (Number.isNaN(sample.mean) ? Infinity : Math.abs(sample.mean - pointer.value));
  const nearby = selectSamples(trace, view).filter((sample) => getDistancePixels(sample) <= HOVER_PIXELS);
  nearby.sort((a, b) => getDistancePixels(a) - getDistancePixels(b));
  if (trace.width) return nearby.at(0);
  const nearest = nearby.filter((sample) => getDistancePixels(sample) <= getDistancePixels(nearby[0]) + 1);
  nearest.sort((a, b) => getValueDistance(a) - getValueDistance(b));
  return nearest.at(0);
}

/**
 * Returns the statistics of the samples that overlap interval. They are exact for trace.view.
 * @param {Trace} trace
 * @param {Interval} interval
 */
export function summarizeTrace(trace, interval) {
  const summary = { count: 0, flaggedCount: 0, minimum: Infinity, maximum: -Infinity };
  for (const sample of selectSamples(trace, interval)) {
    summary.count += sample.count;
    summary.flaggedCount += sample.flaggedCount;
    if (!Number.isFinite(sample.minimum)) continue;
    summary.minimum = Math.min(summary.minimum, sample.minimum);
    summary.maximum = Math.max(summary.maximum, sample.maximum);
  }
  return summary;
}

/**
 * Returns the number of points in interval, including the flagged ones.
 * @param {Trace} trace
 * @param {Interval} interval
 */
export function countStoredPoints(trace, interval) {
  const { count, flaggedCount } = summarizeTrace(trace, interval);
  return trace.showsFlagged ? count : count + flaggedCount;
}

/**
 * Returns the runs of samples that a line connects. A gap or a sample without a finite value ends a run.
 * @param {Trace} trace
 */
export function splitAtGaps({ samples, maxDistance }) {
  /** @type {Sample[][]} */
  const runs = [];
  samples.forEach((sample, index) => {
    if (!Number.isFinite(sample.minimum)) return;
    const previous = samples[index - 1];
    const isConnected = Number.isFinite(previous?.minimum) && Number(sample.start - previous.start) <= maxDistance;
    if (!isConnected) runs.push([]);
    runs[runs.length - 1].push(sample);
  });
  return runs;
}
