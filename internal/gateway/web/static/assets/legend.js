// The text beside a stream's name above its plot.

/** @import {Interval} from "./time.js" */
/** @import {Sample, Trace} from "./trace.js" */
import { formatCount, formatInteger, formatValue } from "./format.js";
import { formatTime } from "./time.js";
import { selectSamples, summarizeTrace } from "./trace.js";

const SEPARATOR = "   ·   ";

/** @type {(minimum: number, maximum: number, minimumTime?: bigint) => string} */
function formatExtremes(minimum, maximum, minimumTime) {
  const suffix = minimumTime === undefined ? "" : ` at ${formatTime(minimumTime)}`;
  return `min ${formatValue(minimum)}${suffix}${SEPARATOR}max ${formatValue(maximum)}`;
}

/** @type {(trace: Trace, count: number, flaggedCount: number) => string} */
function formatPoints(trace, count, flaggedCount) {
  const flags = `, ${trace.showsFlagged ? "including" : "without"} ${formatCount(flaggedCount, "flagged sample")}`;
  return formatCount(count, "point") + (flaggedCount ? flags : "");
}

/**
 * Describes exactly the points in view. A trace that was loaded for another view cannot do that.
 * @param {Trace} trace
 * @param {Interval} view
 */
export function describeView(trace, view) {
  if (trace.view.start !== view.start || trace.view.end !== view.end) return "…";
  const { count, flaggedCount, minimum, maximum } = summarizeTrace(trace, view);
  const incompleteCount = trace.width ? selectSamples(trace, view).filter((sample) => sample.missingCount).length : 0;
  const total = formatPoints(trace, count, trace.omittedCount ?? flaggedCount) + (incompleteCount ? `, with gaps in ${formatCount(incompleteCount, "window")}` : "");
  return minimum <= maximum ? formatExtremes(minimum, maximum, trace.minimumTime) + SEPARATOR + total : total;
}

/**
 * Describes a sample of trace. A point has its exact time and value.
 * @param {Trace} trace
 * @param {Sample | undefined} sample
 */
export function describeSample(trace, sample) {
  if (!sample) return "no point";
  const { start, count, flaggedCount, minimum, mean, maximum } = sample;
  const parts = [];
  if (count > 0 && trace.width) parts.push(`${trace.lineName ?? "mean"} ${Number.isNaN(mean) ? "unknown" : formatValue(mean)}`, formatExtremes(minimum, maximum));
  else if (count > 0) parts.push(Object.is(mean, -0) ? "-0" : String(mean));
  if (trace.width) parts.push(formatPoints(trace, count, flaggedCount));
  else if (flaggedCount > 0) parts.push("flagged");
  if (sample.missingCount) parts.push(`about ${formatInteger(sample.missingCount)} missing${trace.width ? "" : " after it"}`);
  return [...parts, formatTime(start)].join(SEPARATOR);
}
