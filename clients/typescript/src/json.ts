// The API's JSON, in which integers are exact and a blob is {"$base64": "..."}.
import { base64 } from "@scure/base";
import { isInteger, parse, stringify } from "lossless-json";

import { createInvalidRequestError } from "./error.ts";

function encodeValue(_key: string, value: unknown): unknown {
  if (value instanceof ArrayBuffer) return { $base64: base64.encode(new Uint8Array(value)) };
  if (ArrayBuffer.isView(value)) {
    return { $base64: base64.encode(new Uint8Array(value.buffer, value.byteOffset, value.byteLength)) };
  }
  if (
    (typeof value === "number" && !Number.isFinite(value)) ||
    value instanceof Map ||
    value instanceof Set
  ) {
    throw new TypeError(`JSON cannot represent ${String(value)}`);
  }
  return value;
}

/** An entity receives a long integer literal as a bigint, so a number of that size gets an exponent. */
const NUMBER_STRINGIFIERS = [
  {
    test: (value: unknown) => typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER,
    stringify: (value: unknown) => (value as number).toExponential(),
  },
];

export function encodeJson(value: object): string | undefined {
  try {
    return stringify(value, encodeValue, undefined, NUMBER_STRINGIFIERS);
  } catch (error) {
    throw createInvalidRequestError(`cannot encode the request: ${String(error)}`);
  }
}

function decodeValue(_key: string, value: unknown): unknown {
  const isBlob =
    typeof value === "object" && value !== null && "$base64" in value && Object.keys(value).length === 1;
  return isBlob && typeof value.$base64 === "string" ? base64.decode(value.$base64) : value;
}

function decodeNumber(text: string): number | bigint {
  return isInteger(text) && !Number.isSafeInteger(Number(text)) ? BigInt(text) : Number(text);
}

export function decodeJson(text: string): unknown {
  // The built-in parser is several times faster, and exact for text without long integers and blobs.
  if (!/\d{16}|base64/.test(text)) return JSON.parse(text);
  return parse(text, decodeValue, decodeNumber);
}
