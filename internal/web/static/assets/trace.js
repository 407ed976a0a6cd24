// The data of one stream in a plot, and its division at gaps.

/** @import {Interval} from "./time.js" */

/**
 * @typedef {object} Trace
 * @property {bigint} width The width of a window, or 0 if the samples are single points.
 * @property {bigint[]} times For windows, their starts.
 * @property {number[]} counts The number of points in each sample.
 * @property {number[]} minima
 * @property {number[]} means
 * @property {number[]} maxima
 * @property {number} maxDistance Samples that are more nanoseconds apart have a gap between them.
 */

/** @typedef {(number | string)[]} Values A reply spells NaN and the infinities as strings. */
/** @typedef {{width: string, times: string[], count: number[], non_finite: number[], min: Values, mean: Values, max: Values}} WindowsReply */

// The plotting library cannot label an axis beyond this magnitude.
const MAX_MAGNITUDE = 1e30;

/** @type {(reply: WindowsReply) => Trace} */
export function createWindowTrace(reply) {
  return {
    width: BigInt(reply.width), maxDistance: Number(reply.width), times: reply.times.map(BigInt),
    counts: reply.count.map((count, index) => count + reply.non_finite[index]),
    minima: reply.min.map(Number), means: reply.mean.map(Number), maxima: reply.max.map(Number),
  };
}

/** @type {(reply: {times: string[], values: Values}) => Trace} */
export function createPointTrace(reply) {
  const times = reply.times.map(BigInt);
  const values = reply.values.map(Number);
  return { width: 0n, maxDistance: estimateMaxDistance(times), times, counts: times.map(() => 1), minima: values, means: values, maxima: values };
}

/**
 * One missing point is a gap in a stream with a steady rate. Fewer than three
 * points do not reveal a rate, so they are never connected.
 * @param {bigint[]} times
 */
function estimateMaxDistance(times) {
  if (times.length < 3) return 0;
  const distances = times.slice(1).map((time, index) => Number(time - times[index])).sort((a, b) => a - b);
  const [firstQuartile, median] = [0.25, 0.5].map((fraction) => distances[Math.floor((distances.length - 1) * fraction)]);
  return median * (median <= 1.25 * firstQuartile ? 1.5 : 8);
}

/**
 * Returns the index of the first sample that ends after time.
 * @param {Trace} trace
 * @param {bigint} time
 */
export function findSample({ times, width }, time) {
  let [low, high] = [0, times.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (times[middle] + (width || 1n) > time) high = middle;
    else low = middle + 1;
  }
  return low;
}

/**
 * Returns the statistics of the samples that overlap interval.
 * @param {Trace} trace
 * @param {Interval} interval
 */
export function summarizeTrace(trace, interval) {
  const summary = { count: 0, minimum: Infinity, maximum: -Infinity };
  for (let index = findSample(trace, interval.start); trace.times[index] < interval.end; index++) {
    summary.count += trace.counts[index];
    if (!Number.isFinite(trace.minima[index])) continue;
    summary.minimum = Math.min(summary.minimum, trace.minima[index]);
    summary.maximum = Math.max(summary.maximum, trace.maxima[index]);
  }
  return summary;
}

/**
 * Returns the columns of the samples in interval and of their two neighbors. A
 * row of nulls stands for a gap or a non-finite value.
 * @param {Trace} trace
 * @param {Interval} interval
 * @returns {[offsets: number[], minima: (number | null)[], means: (number | null)[], maxima: (number | null)[]]}
 */
export function createPlotColumns(trace, interval) {
  /** @type {ReturnType<typeof createPlotColumns>} */
  const columns = [[], [], [], []];
  /** @type {(offset: number, values: number[]) => void} */
  const addRow = (offset, values) => {
    const row = columns[0].push(offset) - 1;
    values.forEach((value, index) => (columns[index + 1][row] = Number.isFinite(value) ? Math.max(-MAX_MAGNITUDE, Math.min(value, MAX_MAGNITUDE)) : null));
  };
  const first = Math.max(0, findSample(trace, interval.start) - 1);
  const last = Math.min(trace.times.length - 1, findSample(trace, interval.end) + 1);
  for (let index = first; index <= last; index++) {
    const offset = Number(trace.times[index] - interval.start) + Number(trace.width) / 2;
    const distance = index > first ? Number(trace.times[index] - trace.times[index - 1]) : 0;
    if (distance > trace.maxDistance) addRow(offset - distance / 2, [NaN, NaN, NaN]);
    addRow(offset, [trace.minima[index], trace.means[index], trace.maxima[index]]);
  }
  return columns;
}
