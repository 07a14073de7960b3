// Random values.

import { native } from "../../../crypto/host.ts";
import { viewBytes } from "../../../host.ts";
import { Buffer, type Bytes } from "../buffer.ts";
import { checkInteger, rejectRange } from "../errors.ts";

const INTEGER_RANGE = 2 ** 48;

export function generateBytes(size: number): Bytes {
  const bytes = Buffer.alloc(size);
  native.fillRandom(bytes);
  return bytes;
}

/** `offset` and `size` count the elements of a typed array. */
export function randomFillSync<T>(target: T, offset = 0, size?: number): T {
  const bytes = viewBytes(target);
  const elementSize = (target as Uint8Array).BYTES_PER_ELEMENT ?? 1;
  const length = bytes.length / elementSize;
  const start = checkInteger("offset", offset, 0, length);
  const end = start + checkInteger("size", size ?? length - start, 0, length - start);
  native.fillRandom(bytes.subarray(start * elementSize, end * elementSize));
  return target;
}

export function generateInteger(first: number, second?: number): number {
  const [min, max] = second === undefined ? [0, first] : [first, second];
  checkInteger("min", min, Number.MIN_SAFE_INTEGER, Number.MAX_SAFE_INTEGER);
  const range = checkInteger("max", max, min + 1, Number.MAX_SAFE_INTEGER) - min;
  if (range >= INTEGER_RANGE) rejectRange("max - min", "less than 2^48", range);
  // A sample past the last whole multiple of `range` would favour the small results.
  for (;;) {
    const sample = generateBytes(6).reduce((value, byte) => 256 * value + byte, 0);
    if (sample < INTEGER_RANGE - (INTEGER_RANGE % range)) return min + (sample % range);
  }
}
