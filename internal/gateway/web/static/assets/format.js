// Text for numbers.

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} count */
export const formatInteger = (count) => Math.round(count).toLocaleString("en");

/** @param {number} count */
export const formatCompact = (count) => compact.format(count);

/**
 * @param {number} count
 * @param {string} noun
 */
export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;

/**
 * Only 0 and 1 are shown as 0% and 100%.
 * @param {number} fraction
 */
export const formatPercent = (fraction) => `${formatValue(100 * fraction, fraction > 0.999 && fraction < 1 ? 9 : 3)}%`;

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/**
 * Returns value with at most digitCount significant digits.
 * @param {number} value
 */
export function formatValue(value, digitCount = 7) {
  const rounded = Number(value.toPrecision(digitCount));
  return Math.abs(rounded) >= 1e9 ? rounded.toExponential() : String(rounded);
}
