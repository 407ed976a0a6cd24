// The text beside a stream's name above its plot.

/** @import {Interval} from "./time.js" */
/** @import {Trace} from "./trace.js" */
import { formatCount, formatValue } from "./format.js";
import { formatTime } from "./time.js";
import { findSample, summarizeTrace } from "./trace.js";

const SEPARATOR = "   ·   ";

/** @type {(minimum: number, maximum: number) => string} */
const formatExtremes = (minimum, maximum) => `min ${formatValue(minimum)}${SEPARATOR}max ${formatValue(maximum)}`;

/**
 * @param {Trace} trace
 * @param {Interval} view
 */
export function describeView(trace, view) {
  const { count, minimum, maximum } = summarizeTrace(trace, view);
  // The first and the last window can extend beyond the view.
  const total = (trace.width && count ? "≈ " : "") + formatCount(count, "point");
  return minimum <= maximum ? formatExtremes(minimum, maximum) + SEPARATOR + total : total;
}

/**
 * Describes the sample that is nearest to time. A point has its exact time and value.
 * @param {Trace} trace
 * @param {bigint} time
 * @param {number} maxDistance In nanoseconds.
 */
export function describeSample(trace, time, maxDistance) {
  /** @param {number} index */
  const getDistance = (index) => (index in trace.times ? Math.abs(Number(trace.times[index] + trace.width / 2n - time)) : Infinity);
  const next = findSample(trace, time);
  const index = getDistance(next - 1) < getDistance(next) ? next - 1 : next;
  if (getDistance(index) > maxDistance) return "no point";
  const mean = trace.means[index];
  const parts = trace.width
    ? [`mean ${formatValue(mean)}`, formatExtremes(trace.minima[index], trace.maxima[index]), formatCount(trace.counts[index], "point")]
    : [Object.is(mean, -0) ? "-0" : String(mean)];
  return [...parts, formatTime(trace.times[index])].join(SEPARATOR);
}
