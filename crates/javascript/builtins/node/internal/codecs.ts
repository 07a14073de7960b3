// The encodings of `Buffer`.

import { host } from "../../host.ts";
import { createError } from "./errors.ts";

export type Encoding = "ascii" | "base64" | "base64url" | "hex" | "latin1" | "utf16le" | "utf8";

/** `src/host/buffer.rs`. */
export const codecs = host.loadExtension("buffer") as {
  encodeString(text: string, encoding: Encoding): ArrayBuffer;
  decodeBytes(bytes: Uint8Array, encoding: Encoding): string;
  getUtf8Length(text: string): number;
  isUtf8(bytes: Uint8Array): boolean;
  compareBytes(left: Uint8Array, right: Uint8Array): -1 | 0 | 1;
  listNamedKeys(array: object, length: number): PropertyKey[];
  findBytes(haystack: Uint8Array, needle: Uint8Array, findsLast: boolean): number;
};

const ENCODINGS = new Map<unknown, Encoding>([
  ...(["ascii", "base64", "base64url", "hex", "latin1", "utf16le", "utf8"] as const).map(
    (name) => [name, name] as const,
  ),
  ["binary", "latin1"],
  ["ucs-2", "utf16le"],
  ["ucs2", "utf16le"],
  ["utf-16le", "utf16le"],
  ["utf-8", "utf8"],
]);

export function findEncoding(name: unknown): Encoding | undefined {
  return ENCODINGS.get(name) ?? ENCODINGS.get(`${name}`.toLowerCase());
}

export function getEncoding(name: unknown = "utf8"): Encoding {
  const encoding = findEncoding(name);
  if (encoding !== undefined) return encoding;
  throw createError("ERR_UNKNOWN_ENCODING", `Unknown encoding: ${String(name)}`, TypeError);
}
