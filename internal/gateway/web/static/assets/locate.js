// Searches for single points. Each descends through windows, so its cost is logarithmic in the point count.

/** @import {Stream} from "./api.js" */
/** @import {Interval} from "./time.js" */
/** @import {Sample, Trace} from "./trace.js" */
import { fetchJson } from "./api.js";
import { formatCount, formatValue } from "./format.js";
import { UNIT_PATTERNS } from "./power.js";
import { createPointQuery, isQuantity } from "./quantities.js";
import { createFlagParameters, fetchExtent } from "./queries.js";
import { formatTime, getSpan, intersectIntervals } from "./time.js";
import { createPointTrace, parseWindows, selectSamples } from "./trace.js";

const WINDOW_COUNT = 1000;
const MAX_RAW_POINT_COUNT = 2000;
// Points in fewer windows than this, with at least MIN_RECORD_POINT_COUNT in each on average, are separate records.
const MIN_OCCUPIED_WINDOW_COUNT = 250;
const MIN_RECORD_POINT_COUNT = 16;
// Tukey's factor for extreme outliers.
const FENCE_FACTOR = 3;
// A sudden change exceeds the usual change within two windows by this factor.
const SUDDEN_CHANGE_FACTOR = 8;
const MAX_NOMINAL_DEVIATION = 0.1;

/** @typedef {Interval & {count?: number, flaggedCount?: number}} SearchInterval The counts of its points may be unknown. */
/** @typedef {Stream & {showsFlagged?: boolean, signal?: AbortSignal}} SearchedStream The signal cancels its search. */

/** @param {Sample} sample */
const hasValue = (sample) => Number.isFinite(sample.minimum);

/** @param {Sample} sample */
const isPoint = (sample) => getSpan(sample) === 1n;

/** @param {Sample[]} samples */
const countPoints = (samples) => samples.reduce((sum, { count }) => sum + count, 0);

/**
 * Returns the number of samples that a search for excursions omits in interval. It is 0 without a status stream.
 * @param {SearchedStream} stream
 * @param {Interval} interval
 */
async function countFlaggedSamples(stream, interval) {
  // No value exceeds this threshold, so the reply has only warnings.
  /** @type {{warnings?: {code: string, count?: number}[]}} */
  const reply = await fetchJson("excursions", { ...createPointQuery([stream], interval), above: Number.MAX_VALUE }, stream.signal);
  return reply.warnings?.find(({ code }) => code === "bad_status")?.count ?? 0;
}

/**
 * Returns the windows of interval, or its points if it has few. Samples without a finite value are omitted.
 * Without stream.showsFlagged, so are those with a bad status word.
 * @param {SearchedStream} stream
 * @param {SearchInterval} interval
 */
async function fetchSamples(stream, { start, end, count = Infinity, flaggedCount = 0 }) {
  if (start >= end) return [];
  const parameters = createPointQuery([stream], { start, end });
  if (count + flaggedCount <= MAX_RAW_POINT_COUNT) {
    const filter = { exclude_status: flaggedCount > 0 && !stream.showsFlagged ? "bad" : [] };
    return createPointTrace(await fetchJson("raw", { ...parameters, ...filter }, stream.signal), { start, end }).samples.filter(hasValue);
  }
  const width = (end - start) / BigInt(WINDOW_COUNT) + 1n;
  const flagParameters = isQuantity(stream) ? {} : createFlagParameters(stream.showsFlagged);
  const windows = parseWindows(await fetchJson("windows", { ...parameters, ...flagParameters, width, mean: "arithmetic" }, stream.signal), width);
  return windows.filter(hasValue).map((sample) => (sample.end > end ? { ...sample, end } : sample));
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
  const searched = { ...stream, showsFlagged: trace.showsFlagged, signal };
  let lowest = findLowestSample(selectSamples(trace, trace.view).filter(hasValue));
  while (lowest && !isPoint(lowest)) lowest = findLowestSample(await fetchSamples(searched, lowest));
  return lowest?.start;
}

/**
 * Returns the first point in interval that matches.
 * @param {Stream} stream
 * @param {SearchInterval} interval
 * @param {(sample: Sample) => boolean} matches It must also accept each window that has a matching point.
 * @returns {Promise<Sample | undefined>}
 */
async function findFirstPoint(stream, interval, matches) {
  for (const sample of (await fetchSamples(stream, interval)).filter(matches)) {
    const point = isPoint(sample) ? sample : await findFirstPoint(stream, sample, matches);
    if (point) return point;
  }
  return undefined;
}

/** @type {(stream: Stream, interval: Interval, low: number, high: number) => Promise<Sample | undefined>} */
const findPointOutside = (stream, interval, low, high) =>
  findFirstPoint(stream, interval, ({ minimum, maximum }) => minimum < low || maximum > high);

/** @type {(values: number[], fraction: number) => number} */
const computeQuantile = (values, fraction) => values.toSorted((a, b) => a - b)[Math.round((values.length - 1) * fraction)];

/**
 * Returns the limits of the values that are not an event.
 * @param {Stream} stream
 * @param {Sample[]} windows They cover all points of stream.
 */
function estimateNormalRange(stream, windows) {
  /** @type {(statistic: "minimum" | "mean" | "maximum", fraction: number) => number} */
  const getQuantile = (statistic, fraction) => computeQuantile(windows.map((sample) => sample[statistic]), fraction);
  const lowerQuartile = getQuantile("minimum", 0.25);
  const upperQuartile = getQuantile("maximum", 0.75);
  const margin = FENCE_FACTOR * (upperQuartile - lowerQuartile);
  const range = { low: lowerQuartile - margin, high: upperQuartile + margin };

  // A sag is an event even if every window has one, as in the data of a fault recorder.
  const unit = stream.tags?.unit ?? "";
  const isVoltage = (UNIT_PATTERNS.voltage.test(unit) || unit.toLowerCase() === "pu") && lowerQuartile >= 0;
  const nominal = isVoltage ? getQuantile("mean", 0.5) : 0;
  if (nominal > 0) {
    range.low = Math.max(range.low, nominal * (1 - MAX_NOMINAL_DEVIATION));
    range.high = Math.min(range.high, nominal * (1 + MAX_NOMINAL_DEVIATION));
  }
  return range;
}

/**
 * Returns the first point in interval at which stream leaves its normal range. It skips an excursion in progress.
 * @param {Stream} stream
 * @param {{low: number, high: number}} range
 * @param {Interval} interval
 */
async function findExcursion(stream, { low, high }, interval) {
  const normalPoint = await findFirstPoint(stream, interval, ({ minimum, maximum }) => maximum >= low && minimum <= high);
  return normalPoint && findPointOutside(stream, { start: normalPoint.start, end: interval.end }, low, high);
}

/**
 * Returns each pair of consecutive windows. A pair also reveals a step at their boundary.
 * @param {Sample[]} windows
 */
function listPairs(windows) {
  return windows.slice(1).map((second, index) => {
    const first = windows[index];
    const spread = Math.max(first.maximum, second.maximum) - Math.min(first.minimum, second.minimum);
    return { start: first.start, end: second.end, spread };
  });
}

/**
 * Returns the first point in interval at which a sudden change has reached half of the threshold.
 * @param {Stream} stream
 * @param {ReturnType<typeof listPairs>} pairs
 * @param {number} threshold
 * @param {Interval} interval
 */
async function findSuddenChange(stream, pairs, threshold, interval) {
  for (const pair of pairs.filter(({ spread }) => spread > threshold)) {
    const part = intersectIntervals(pair, interval);
    const first = await findFirstPoint(stream, part, hasValue);
    const point = first && await findPointOutside(stream, part, first.mean - threshold / 2, first.mean + threshold / 2);
    if (point) return point;
  }
  return undefined;
}

/**
 * Returns the samples of each record in interval. Continuous data is one record. The short records of
 * a fault recorder would each fill one window, whose extremes are those of its event.
 * @param {Stream} stream
 * @param {SearchInterval} interval
 */
async function fetchRecords(stream, interval) {
  let records = [await fetchSamples(stream, interval)];
  for (let samples = records[0]; samples.length < MIN_OCCUPIED_WINDOW_COUNT; samples = records.flat()) {
    if (countPoints(samples) <= MIN_RECORD_POINT_COUNT * samples.length) break;
    records = await Promise.all(samples.map((sample) => fetchSamples(stream, sample)));
  }
  return records;
}

/**
 * Returns the time of the first excursion or sudden change after start, and a sentence with the threshold that it exceeds.
 * A flagged sample is not an event.
 * @param {Stream} storedStream
 * @param {bigint} start
 * @param {AbortSignal} signal
 */
export async function findNextEvent(storedStream, start, signal) {
  const stream = { ...storedStream, signal };
  const extent = await fetchExtent([stream], signal);
  const flaggedCount = await countFlaggedSamples(stream, extent);
  const omissionNote = flaggedCount > 0 ? ` The search omits ${formatCount(flaggedCount, "flagged sample")}.` : "";
  const records = await fetchRecords(stream, extent);
  const samples = records.flat();
  if (samples.length === 0) throw new Error(`The stream has no finite value.${omissionNote}`);
  const range = estimateNormalRange(stream, samples);
  const pairs = records.flatMap(listPairs);
  const maxChange = pairs.length ? SUDDEN_CHANGE_FACTOR * computeQuantile(pairs.map(({ spread }) => spread), 0.75) : Infinity;
  const excursion = await findExcursion(stream, range, { start, end: extent.end });
  const earlierChange = await findSuddenChange(stream, pairs, maxChange, { start, end: excursion?.start ?? extent.end });

  const rangeRule = `a value outside ${formatValue(range.low)} to ${formatValue(range.high)}`;
  const changeRule = `a sudden change of over ${formatValue(maxChange, 3)}`;
  const point = earlierChange ?? excursion;
  if (!point) throw new Error(`No event after ${formatTime(start)} in ${stream.name}: neither ${rangeRule}, nor ${changeRule}.${omissionNote}`);
  const rule = earlierChange ? changeRule : rangeRule;
  return { time: point.start, description: `${stream.name} has ${rule} at ${formatTime(point.start)}.${omissionNote}` };
}
