// `node:buffer`.

import { viewBytes } from "../host.ts";
import * as namespace from "./buffer.ts";
import { Buffer, type Bytes, MAX_LENGTH } from "./internal/buffer.ts";
import { codecs } from "./internal/codecs.ts";
import { collectExports } from "./internal/exports.ts";

export { Buffer, INSPECT_MAX_BYTES, MAX_LENGTH as kMaxLength } from "./internal/buffer.ts";

export const { atob, btoa, Blob, File } = globalThis;
export const kStringMaxLength = 2 ** 30 - 1;
export const constants = { MAX_LENGTH, MAX_STRING_LENGTH: kStringMaxLength };

export function SlowBuffer(size: number): Bytes {
  return Buffer.alloc(size);
}

export function isUtf8(input: unknown): boolean {
  return codecs.isUtf8(viewBytes(input));
}

export function isAscii(input: unknown): boolean {
  return isUtf8(input) && codecs.decodeBytes(viewBytes(input), "utf8").length === viewBytes(input).length;
}

export default collectExports(namespace);
