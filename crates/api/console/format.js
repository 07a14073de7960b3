// Formats numbers and times for display.

export const NO_VALUE = "–";

const NUMBER_FORMAT = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 2,
  maximumFractionDigits: 0,
  roundingPriority: "morePrecision",
});
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];

/** @type {(value: number) => string} */
export const formatNumber = (value) => NUMBER_FORMAT.format(Math.round(value * 100) / 100);

/** @type {(count: number, noun: string) => string} */
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(seconds: number) => string} */
export const formatSeconds = (seconds) => `${formatNumber(seconds)} s`;

/** @type {(milliseconds: number) => string} */
export const formatMilliseconds = (milliseconds) =>
  milliseconds < 1000 ? `${formatNumber(milliseconds)} ms` : formatSeconds(milliseconds / 1000);

/** @type {(value: number | null | undefined, format: (value: number) => string) => string} */
export const formatOptional = (value, format) => (value == null ? NO_VALUE : format(value));

/**
 * Returns `null` for the zero of a total that lacks a node, since the true value is unknown.
 * @type {(total: ActivityTotal | undefined, field: keyof ActivitySample) => number | null}
 */
export const getKnownValue = (total, field) =>
  total?.isPartial ? total[field] || null : (total?.[field] ?? null);

/**
 * A sum or maximum that lacks a node is a lower bound. A quantile is not.
 * @param {ActivityTotal | undefined} total
 * @param {keyof ActivitySample} field
 * @param {(value: number) => string} format
 * @returns {string}
 */
export function formatTotal(total, field, format) {
  const prefix = !total?.isPartial ? "" : field.startsWith("latency_") ? "≈ " : "≥ ";
  return formatOptional(getKnownValue(total, field), (value) => prefix + format(value));
}

/**
 * @param {number} byteCount
 * @returns {string}
 */
export function formatBytes(byteCount) {
  const unitIndex = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), BYTE_UNITS.length - 1);
  return `${formatNumber(byteCount / 1024 ** unitIndex)} ${BYTE_UNITS[unitIndex]}`;
}

/**
 * Formats a Unix time in UTC, which the nodes' logs use too. An alarm can lie beyond the range of `Date`.
 * @param {number} timeMs
 * @returns {string}
 */
export function formatTime(timeMs) {
  return (
    new Date(timeMs)
      .toJSON()
      ?.replace("T", " ")
      .replace(/\.\d+Z/, " UTC") ?? `${timeMs} ms`
  );
}

/** @type {(timeMs: number) => string} */
export const formatTimeOfDay = (timeMs) => new Date(timeMs).toISOString().slice(11, 19);

/** Orders `node-2` before `node-10`. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
