// Times are Unix nanoseconds as bigint, because they exceed 2^53. All text is UTC.

/** @typedef {{start: bigint, end: bigint}} Interval The half-open interval [start, end). */

import { getClusterTimeMs } from "./clock.js";

export const MILLISECOND = 1_000_000n;
export const SECOND = 1000n * MILLISECOND;
export const MINUTE = 60n * SECOND;
export const HOUR = 60n * MINUTE;
export const DAY = 24n * HOUR;
export const YEAR = 365n * DAY;

/** A frame that is younger than this can still be on its way to the cluster. */
export const MAX_FRAME_DELAY = 5n * SECOND;

const MIN_TIME = -(2n ** 63n);
export const END_OF_TIME = 2n ** 63n - 1n;
const MIN_SPAN = 10n;
// A number is between this time in 1973 and END_OF_TIME in at most one unit.
const MIN_UNIX_TIME = 100_000_000n * SECOND;

/** @type {Record<string, bigint>} */
const UNITS = { y: YEAR, d: DAY, h: HOUR, m: MINUTE, s: SECOND, ms: MILLISECOND, us: 1000n, ns: 1n };
/** @type {Record<string, bigint>} Those of the HTTP API. */
const PARSED_UNITS = { ...UNITS, w: 7n * DAY, µs: UNITS.us };

export const getNow = () => BigInt(getClusterTimeMs()) * MILLISECOND;

/** @type {(value: bigint, minimum: bigint, maximum: bigint) => bigint} */
const clamp = (value, minimum, maximum) => (value < minimum ? minimum : value > maximum ? maximum : value);

/** @type {(time: bigint, step: bigint) => bigint} */
export const roundDown = (time, step) => time - (((time % step) + step) % step);

/** @param {bigint} time */
const toDate = (time) => new Date(Number(roundDown(time, MILLISECOND) / MILLISECOND));

/** @param {Interval} interval */
export const getSpan = ({ start, end }) => end - start;

/** @type {(first: Interval, second: Interval) => Interval} */
export const intersectIntervals = (first, { start, end }) => ({ start: clamp(first.start, start, end), end: clamp(first.end, start, end) });

/**
 * Returns the nearest interval that a query accepts and a plot can show.
 * @param {bigint} start
 * @param {bigint} end
 * @returns {Interval}
 */
export function createInterval(start, end) {
  start = clamp(start, MIN_TIME, END_OF_TIME - MIN_SPAN);
  return { start, end: clamp(end, start + MIN_SPAN, END_OF_TIME) };
}

/**
 * Returns the part of interval between two fractions, which may be outside [0, 1].
 * The bounds lose the digits that are far below a pixel.
 * @param {Interval} interval
 * @param {number} from
 * @param {number} to
 */
export function selectFraction(interval, from, to) {
  const span = Number(getSpan(interval));
  const step = 10n ** BigInt(Math.max(0, Math.floor(Math.log10(span * (to - from) + 1)) - 5));
  /** @param {number} fraction */
  const getTime = (fraction) => roundDown(interval.start + BigInt(Math.round(span * fraction)) + step / 2n, step);
  return createInterval(getTime(from), getTime(to));
}

/**
 * Returns "YYYY-MM-DD HH:MM:SS.FFFFFFFFF", less the trailing zeros of the fraction in groups of three.
 * @param {bigint} time
 */
export function formatTime(time) {
  const fraction = String(time - roundDown(time, SECOND)).padStart(9, "0").replace(/(000)+$/, "");
  return toDate(time).toISOString().slice(0, 19).replace("T", " ") + (fraction && `.${fraction}`);
}

/** @param {bigint} duration */
export function formatDuration(duration) {
  const [name, size] = Object.entries(UNITS).find(([, size]) => duration >= size) ?? ["ns", 1n];
  return `${Number((Number(duration) / Number(size)).toPrecision(3))} ${{ m: "min", us: "µs" }[name] ?? name}`;
}

/**
 * Returns the nanoseconds in a decimal number of units.
 * @param {string} decimal
 * @param {bigint} unit
 */
function scaleDecimal(decimal, unit) {
  const [whole, fraction = ""] = decimal.split(".");
  return (BigInt(whole + fraction) * unit) / 10n ** BigInt(fraction.length);
}

/**
 * Parses nanoseconds, or a sequence of numbers with units.
 * @param {string} text
 */
export function parseDuration(text) {
  if (/^\d+$/.test(text)) return BigInt(text);
  const terms = [...text.matchAll(/(\d+\.?\d*|\.\d+)\s*(ms|us|µs|ns|y|w|d|h|m|s)\s*/g)];
  if (terms.map(([term]) => term).join("") !== text) {
    throw new Error(`Invalid duration "${text}": expected numbers with units, such as 90s or 1h30m.`);
  }
  return terms.reduce((sum, [, decimal, unit]) => sum + scaleDecimal(decimal, PARSED_UNITS[unit]), 0n);
}

/**
 * Parses a year, or a Unix time from MIN_UNIX_TIME on in s, ms, µs or ns. Returns undefined for any other text.
 * @param {string} text
 */
export function parseNumericTime(text) {
  if (!/^\d+(\.\d+)?$/.test(text)) return undefined;
  if (/^[12]\d{3}$/.test(text)) return BigInt(Date.UTC(Number(text))) * MILLISECOND;
  const candidates = [UNITS.s, UNITS.ms, UNITS.us, UNITS.ns].map((unit) => scaleDecimal(text, unit));
  return candidates.find((time) => time >= MIN_UNIX_TIME && time <= END_OF_TIME);
}

/**
 * Parses what parseNumericTime does, "now", "now-1h30m", a month, or a date with an optional time and offset.
 * @param {string} text
 */
export function parseTime(text) {
  text = text.trim().replace(/^(now|.*:\d\d(?:\.\d+)?) (\d)/i, "$1+$2"); // In a link, an unescaped plus sign decodes to a space.
  const numericTime = parseNumericTime(text);
  if (numericTime !== undefined) return numericTime;
  const relative = /^now(?:\s*([+-])\s*(.+))?$/i.exec(text);
  if (relative) return getNow() + (relative[1] === "+" ? 1n : -1n) * parseDuration(relative[2] ?? "0");
  const dateTime = /^\d{4}-\d\d$/.test(text) ? `${text}-01` : text;
  const match = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)?)?\s*(?:Z|UTC|([+-]\d\d:\d\d))?$/i.exec(dateTime);
  const [, date, clock = "00:00", seconds = "00", fraction = "", offset = "Z"] = match ?? [];
  const milliseconds = Date.parse(`${date}T${clock}:${seconds}${offset}`);
  // Date.parse turns February 30 into a day in March.
  if (Number.isNaN(milliseconds) || !new Date(date).toISOString().startsWith(date)) {
    throw new Error(`Invalid time "${text}": expected a time such as 2024-01-31 12:00:00.25, 2024, now-1h30m, or a Unix time.`);
  }
  return BigInt(milliseconds) * MILLISECOND + BigInt(fraction.padEnd(9, "0"));
}

const MONTH = YEAR / 12n;
const TICK_STEPS = [
  ...Array.from({ length: 9 }, (_, exponent) => [1n, 2n, 5n].map((factor) => factor * 10n ** BigInt(exponent))),
  [1n, 2n, 5n, 10n, 15n, 30n].flatMap((factor) => [factor * SECOND, factor * MINUTE]),
  [1n, 2n, 3n, 6n, 12n, 24n, 48n, 168n, 336n].map((factor) => factor * HOUR),
  [1n, 2n, 3n, 6n, 12n, 24n, 60n, 120n, 240n, 600n, 1200n].map((factor) => factor * MONTH),
].flat().sort((a, b) => Number(a - b));

/**
 * Returns round times in interval whose labels fit on an axis of widthPixels.
 * @param {Interval} interval
 * @param {number} widthPixels
 * @returns {{time: bigint, label: string}[]}
 */
export function listTicks(interval, widthPixels) {
  /** @type {(step: bigint) => [number, number]} The part of formatTime's text that labels a tick. */
  const getLabelBounds = (step) => {
    if (step < SECOND) return [11, 30 - String(step).length];
    return step < DAY ? [11, step < MINUTE ? 19 : 16] : [0, step < MONTH ? 10 : step < YEAR ? 7 : 4];
  };
  const step = TICK_STEPS.find((step) => {
    const [from, to] = getLabelBounds(step);
    return (Number(step) / Number(getSpan(interval))) * widthPixels >= Math.max(80, 7 * (to - from) + 24);
  }) ?? 100n * YEAR;

  const times = [];
  if (step < MONTH) {
    for (let time = -roundDown(-interval.start, step); time < interval.end; time += step) times.push(time);
  } else {
    const monthCount = Number(step / MONTH);
    for (let month = Math.floor((toDate(interval.start).getUTCFullYear() * 12) / monthCount) * monthCount; ; month += monthCount) {
      const time = BigInt(Date.UTC(Math.floor(month / 12), month % 12)) * MILLISECOND;
      if (time >= interval.end) break;
      if (time >= interval.start) times.push(time);
    }
  }
  return times.map((time) => {
    const text = formatTime(time).padEnd(20, ".").padEnd(29, "0");
    return { time, label: time % DAY === 0n && step < DAY ? text.slice(0, 10) : text.slice(...getLabelBounds(step)) };
  });
}
