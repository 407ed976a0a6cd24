// Searches for single points. Each descends through windows, so its cost is logarithmic in the point count.

/** @import {Stream} from "./api.js" */
/** @import {Interval} from "./time.js" */
/** @import {Sample, Trace} from "./trace.js" */
import { fetchJson } from "./api.js";
import { formatValue } from "./format.js";
import { createPointQuery } from "./quantities.js";
import { fetchExtent } from "./queries.js";
import { formatTime, getSpan } from "./time.js";
import { createPointTrace, parseWindows, selectSamples } from "./trace.js";

const WINDOW_COUNT = 1000;
const MAX_RAW_POINT_COUNT = 2000;
// Tukey's factor for extreme outliers.
const FENCE_FACTOR = 3;
const MAX_NOMINAL_DEVIATION = 0.1;
const VOLTAGE_UNIT_PATTERN = /^(k?V|pu)$/i;

/** @typedef {Interval & {count?: number}} SearchInterval The count of its points may be unknown. */

/** @param {Sample} sample */
const hasValue = (sample) => Number.isFinite(sample.minimum);

/** @param {Sample} sample */
const isPoint = (sample) => getSpan(sample) === 1n;

/**
 * Returns the windows of interval, or its points if it has few. Samples without a finite value are omitted.
 * @param {Stream} stream
 * @param {SearchInterval} interval
 * @param {AbortSignal} [signal]
 */
async function fetchSamples(stream, { start, end, count = Infinity }, signal) {
  if (start >= end) return [];
  const parameters = createPointQuery([stream], { start, end });
  if (count <= MAX_RAW_POINT_COUNT) {
    return createPointTrace(await fetchJson("raw", parameters, signal), { start, end }).samples.filter(hasValue);
  }
  const width = (end - start) / BigInt(WINDOW_COUNT) + 1n;
  const reply = await fetchJson("windows", { ...parameters, width, mean: "arithmetic" }, signal);
  return parseWindows(reply, width).filter(hasValue).map((sample) => (sample.end > end ? { ...sample, end } : sample));
}

/** @param {Sample[]} samples */
function findLowestSample(samples) {
  const minimum = Math.min(...samples.map((sample) => sample.minimum));
  return samples.find((sample) => sample.minimum === minimum);
}

/**
 * Returns the time of the first point that has the minimum of trace.view.
 * @param {Stream} stream
 * @param {Trace} trace
 * @param {AbortSignal} signal
 */
export async function findMinimumTime(stream, trace, signal) {
  let lowest = findLowestSample(selectSamples(trace, trace.view).filter(hasValue));
  while (lowest && !isPoint(lowest)) lowest = findLowestSample(await fetchSamples(stream, lowest, signal));
  return lowest?.start;
}

/**
 * Returns the time of the first point in interval that matches.
 * @param {Stream} stream
 * @param {SearchInterval} interval
 * @param {(sample: Sample) => boolean} matches It must also accept each window that has a matching point.
 * @returns {Promise<bigint | undefined>}
 */
async function findFirstTime(stream, interval, matches) {
  for (const sample of (await fetchSamples(stream, interval)).filter(matches)) {
    const time = isPoint(sample) ? sample.start : await findFirstTime(stream, sample, matches);
    if (time !== undefined) return time;
  }
  return undefined;
}

/**
 * Returns the limits of the values that are not an event.
 * @param {Stream} stream
 * @param {Sample[]} windows They cover all points of stream.
 */
function estimateNormalRange(stream, windows) {
  /** @type {(statistic: "minimum" | "mean" | "maximum", fraction: number) => number} */
  const getQuantile = (statistic, fraction) =>
    windows.map((sample) => sample[statistic]).sort((a, b) => a - b)[Math.round((windows.length - 1) * fraction)];
  const lowerQuartile = getQuantile("minimum", 0.25);
  const upperQuartile = getQuantile("maximum", 0.75);
  const margin = FENCE_FACTOR * (upperQuartile - lowerQuartile);
  const range = { low: lowerQuartile - margin, high: upperQuartile + margin };

  // A sag is an event even if every window has one, as in the data of a fault recorder.
  const isVoltage = VOLTAGE_UNIT_PATTERN.test(stream.tags?.unit ?? "") && lowerQuartile >= 0;
  const nominal = isVoltage ? getQuantile("mean", 0.5) : 0;
  if (nominal > 0) {
    range.low = Math.max(range.low, nominal * (1 - MAX_NOMINAL_DEVIATION));
    range.high = Math.min(range.high, nominal * (1 + MAX_NOMINAL_DEVIATION));
  }
  return range;
}

/**
 * Returns the first time after start at which stream leaves its normal range.
 * @param {Stream} stream
 * @param {bigint} start
 */
export async function findNextEvent(stream, start) {
  const extent = await fetchExtent([stream]);
  const windows = await fetchSamples(stream, extent);
  if (windows.length === 0) throw new Error("The stream has no finite value.");
  const { low, high } = estimateNormalRange(stream, windows);
  /** @param {Sample} sample */
  const overlapsRange = ({ minimum, maximum }) => maximum >= low && minimum <= high;
  /** @param {Sample} sample */
  const exceedsRange = ({ minimum, maximum }) => minimum < low || maximum > high;

  const { end } = extent;
  const normalTime = await findFirstTime(stream, { start, end }, overlapsRange); // This skips an event in progress.
  const eventTime = await findFirstTime(stream, { start: normalTime ?? end, end }, exceedsRange);
  if (eventTime !== undefined) return eventTime;
  throw new Error(`No event after ${formatTime(start)}: the stream does not leave the range ` +
    `from ${formatValue(low)} to ${formatValue(high)}.`);
}
