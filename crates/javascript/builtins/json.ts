// The JSON of arguments and results. A blob is `{"$base64": "…"}`, a number that is not finite is `{"$float": "…"}`, and a
// `bigint` is an exact integer literal.

import { host, viewBytes } from "./host.ts";

const createRawJson = Reflect.get(JSON, "rawJSON") as (text: string) => unknown;
const NON_FINITE_NAMES: unknown[] = ["Infinity", "-Infinity", "NaN"];

function reviveValue(_key: string, value: unknown, context?: { source: string }): unknown {
  if (
    typeof value === "number" &&
    context &&
    !Number.isSafeInteger(value) &&
    /^-?\d+$/.test(context.source)
  ) {
    // JavaScript clients write doubles below 1e21 without an exponent.
    const isDouble = Math.abs(value) > 2 ** 64 && String(value) === context.source;
    return isDouble ? value : BigInt(context.source);
  }
  if (typeof value !== "object" || value === null) return value;
  if ("$base64" in value && Object.keys(value).length === 1 && typeof value.$base64 === "string") {
    try {
      return Uint8Array.fromBase64(value.$base64).buffer;
    } catch (error) {
      if (!(error instanceof SyntaxError)) throw error;
    }
  }
  if ("$float" in value && Object.keys(value).length === 1 && NON_FINITE_NAMES.includes(value.$float))
    return Number(value.$float);
  return value;
}

export function replaceValue(this: unknown, key: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) return { $float: String(value) };
  // Without an exponent, clients would read such a double as an exact integer, and its last digits are not exact.
  if (Number.isInteger(value) && !Number.isSafeInteger(value))
    return createRawJson((value as number).toExponential());
  if (typeof value !== "object") return typeof value === "bigint" ? createRawJson(String(value)) : value;
  if (value === null) return value;
  if (value.constructor === Object) {
    // `JSON.stringify` has already called the `toJSON` of a `Buffer`.
    const original = (value as { type?: unknown }).type === "Buffer" && Object(this)[key];
    return original instanceof Uint8Array ? replaceValue.call(this, key, original) : value;
  }
  if (value instanceof ArrayBuffer || ArrayBuffer.isView(value))
    return { $base64: viewBytes(value).toBase64() };
  // `JSON.stringify` would write `{}` for these.
  if (value instanceof Map || value instanceof Set) return [...value];
  if ((value instanceof Iterator || Symbol.asyncIterator in value) && Object.keys(value).length === 0)
    throw new TypeError(
      "an iterator or a stream cannot be serialized; convert it to an array, as with toArray()",
    );
  return value;
}

export function parseExactJson(json: string): unknown {
  return JSON.parse(json, reviveValue);
}

export function formatGeneralValue(value: unknown): string | undefined {
  return JSON.stringify(value, replaceValue);
}

/** Answers a call with the JSON of a value. */
export const queueResult = host.createQueueResult(formatGeneralValue);

/** Adds the JSON of a value to the events of the open transaction. */
export const emitEvent = host.createEmitEvent(formatGeneralValue);
