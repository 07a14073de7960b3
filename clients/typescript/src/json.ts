// The API's JSON, in which integers are exact, a blob is {"$base64": "..."} and a non-finite number is {"$float": "..."}.
import { base64 } from "@scure/base";
import { stringify } from "lossless-json";
import { v4 as generateUuid } from "uuid";

import { createInvalidRequestError } from "./error.ts";

const BASE64_CHUNK_LENGTH = 2 ** 16;

function hasToJsonMethod(value: unknown): value is { toJSON(): unknown } {
  return typeof value === "object" && typeof (value as { toJSON?: unknown } | null)?.toJSON === "function";
}

/** Classes whose contents are not in fields, so that an instance would become `{}`. */
const OPAQUE_CLASSES = new Set([
  "Map",
  "Set",
  "WeakMap",
  "WeakSet",
  "Blob",
  "File",
  "FormData",
  "Headers",
  "Promise",
  "ReadableStream",
  "URLSearchParams",
]);

function tagValue(value: unknown): unknown {
  // Unlike `instanceof`, the tag also identifies an object of another realm.
  const className =
    (value as { [Symbol.toStringTag]?: string } | null | undefined)?.[Symbol.toStringTag] ?? "";
  if (className === "ArrayBuffer" || className === "SharedArrayBuffer")
    return { $base64: base64.encode(new Uint8Array(value as ArrayBuffer)) };
  if (ArrayBuffer.isView(value)) {
    return { $base64: base64.encode(new Uint8Array(value.buffer, value.byteOffset, value.byteLength)) };
  }
  if (typeof value === "number" && !Number.isFinite(value)) return { $float: String(value) };
  if (OPAQUE_CLASSES.has(className) || value instanceof Map || value instanceof Set)
    throw new TypeError(`JSON cannot represent [object ${className}]`);
  return value;
}

function encodeValue(_key: string, value: unknown): unknown {
  const tagged = tagValue(value);
  // lossless-json does not pass the result of `toJSON` to this function.
  return hasToJsonMethod(tagged) ? tagValue(tagged.toJSON()) : tagged;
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

/** An object that only resembles a blob or a number stays an object. */
function decodeTaggedValue(tag: string, text: string): unknown {
  if (tag === "$float") return /^(-?Infinity|NaN)$/.test(text) ? Number(text) : undefined;
  try {
    return tag === "$base64" ? decodeBase64(text) : undefined;
  } catch {
    return undefined;
  }
}

/** Decodes in chunks, because the library's intermediate arrays take many bytes per character. */
function decodeBase64(text: string): Uint8Array {
  if (text.length <= BASE64_CHUNK_LENGTH) return base64.decode(text);
  const paddingIndex = text.indexOf("=");
  const bytes = new Uint8Array(Math.floor(((paddingIndex < 0 ? text.length : paddingIndex) * 3) / 4));
  for (let offset = 0; offset < text.length; offset += BASE64_CHUNK_LENGTH)
    bytes.set(base64.decode(text.slice(offset, offset + BASE64_CHUNK_LENGTH)), (offset / 4) * 3);
  return bytes;
}

/** Replaces each integer in `text` that a `number` would round by `{"<tag>": "<digits>"}`. */
function tagLongIntegers(text: string, tag: string): string {
  let [output, copiedLength, isInString] = ["", 0, false];
  for (const { 0: token, index } of text.matchAll(/\\.|"|[-+.\deE]{16}[-+.\deE]*/g)) {
    if (token === '"') isInString = !isInString;
    else if (!isInString && /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token))) {
      output += `${text.slice(copiedLength, index)}{"${tag}":"${token}"}`;
      copiedLength = index + token.length;
    }
  }
  return output + text.slice(copiedLength);
}

export function decodeJson(text: string): unknown {
  // Digits that follow a quote, a letter or a point are no integer, and are common in ids.
  if (!/(?:^|[\s[,:-])\d{16}|\$base64|\$float/.test(text)) return JSON.parse(text);
  // The tag is random, so that no key in `text` equals it.
  const integerTag = generateUuid();
  return JSON.parse(tagLongIntegers(text, integerTag), (_key, value: unknown) => {
    if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
    const entries = Object.entries(value);
    if (entries.length !== 1 || typeof entries[0][1] !== "string") return value;
    const [tag, content] = entries[0] as [string, string];
    return tag === integerTag ? BigInt(content) : (decodeTaggedValue(tag, content) ?? value);
  });
}
