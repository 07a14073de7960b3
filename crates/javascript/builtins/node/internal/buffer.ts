// `Buffer`.

import { viewBytes } from "../../host.ts";
import { defineNumberMethods } from "./buffer-numbers.ts";
import { codecs, findEncoding, getEncoding } from "./codecs.ts";
import { checkInteger, createError, rejectRange, rejectType, rejectValue } from "./errors.ts";

export const MAX_LENGTH = 2 ** 31 - 1;
export const INSPECT_MAX_BYTES = 50;

/** Past this length, `toJSON` builds its array only if it is read. The JSON of a call's result does not read it. */
const MAX_EAGER_JSON_BYTES = 4096;

type Pattern = Uint8Array | number | string;

function checkBytes(name: string, value: unknown): Uint8Array {
  return value instanceof Uint8Array ? value : rejectType(name, "a Buffer or Uint8Array", value);
}

function isAnyArrayBuffer(value: unknown): value is ArrayBuffer {
  return value instanceof ArrayBuffer || value instanceof SharedArrayBuffer;
}

function convertIndex(value: unknown, fallback: number): number {
  return value === undefined ? fallback : Math.trunc(Number(value)) || 0;
}

export function encodeString(text: string, encoding?: unknown): Bytes {
  return new Bytes(codecs.encodeString(text, encoding ? getEncoding(encoding) : "utf8"));
}

export function convertToBytes(name: string, value: unknown, encoding?: unknown): Uint8Array {
  if (value instanceof Uint8Array) return value;
  if (typeof value === "string") return encodeString(value, findEncoding(encoding));
  if (ArrayBuffer.isView(value) || value instanceof ArrayBuffer) return viewBytes(value);
  return rejectType(name, "a string, Buffer, typed array or ArrayBuffer", value);
}

function findPattern(
  bytes: Bytes,
  findsLast: boolean,
  value: Pattern,
  start?: unknown,
  encoding?: unknown,
): number {
  if (typeof start === "string") [start, encoding] = [undefined, start];
  const needle =
    typeof value === "string"
      ? encodeString(value, encoding)
      : typeof value === "number"
        ? Uint8Array.of(value)
        : checkBytes("value", value);
  let offset = Math.trunc(Number(start));
  if (Number.isNaN(offset)) offset = findsLast ? bytes.length : 0;
  if (offset < 0) offset += bytes.length;
  if (offset < 0 && findsLast && needle.length > 0) return -1;
  offset = Math.min(Math.max(offset, 0), bytes.length);
  if (findsLast) return codecs.findBytes(bytes.subarray(0, offset + needle.length), needle, true);
  const index = codecs.findBytes(bytes.subarray(offset), needle, false);
  return index < 0 ? -1 : offset + index;
}

function swapBytes(bytes: Bytes, size: number): Bytes {
  if (bytes.length % size !== 0)
    throw createError("ERR_INVALID_BUFFER_SIZE", `the length must be a multiple of ${size}`, RangeError);
  for (let start = 0; start < bytes.length; start += size)
    for (let low = start, high = start + size - 1; low < high; low++, high--) {
      const byte = bytes[low];
      bytes[low] = bytes[high];
      bytes[high] = byte;
    }
  return bytes;
}

/** The class of all buffers. `Buffer` itself is a function with other parameters, which shares its prototype. */
export class Bytes extends Uint8Array {
  override toString(encoding?: unknown, start?: number, end?: number): string {
    if (start === undefined && end === undefined) return codecs.decodeBytes(this, getEncoding(encoding));
    const range = this.subarray(
      Math.max(convertIndex(start, 0), 0),
      Math.max(convertIndex(end, this.length), 0),
    );
    return codecs.decodeBytes(range, getEncoding(encoding));
  }

  write(text: string, offset?: unknown, length?: unknown, encodingName?: unknown): number {
    if (typeof text !== "string") rejectType("string", "a string", text);
    if (typeof offset === "string" && length === undefined) [offset, encodingName] = [0, offset];
    else if (typeof length === "string") [length, encodingName] = [undefined, length];
    const start = checkInteger("offset", offset ?? 0, 0, this.length);
    const encoding = getEncoding(encodingName || undefined);
    const source = encodeString(text, encoding);
    const maxCount = checkInteger("length", length ?? this.length, 0, this.length);
    let count = Math.min(source.length, this.length - start, maxCount);
    // No character is written in part.
    if (encoding === "utf8") while (count > 0 && (source[count] & 0xc0) === 0x80) count--;
    else if (encoding === "utf16le") count &= ~1;
    this.set(source.subarray(0, count), start);
    return count;
  }

  override fill(value: Pattern, offset?: unknown, end?: unknown, encoding?: unknown): this {
    if (typeof offset === "string") [offset, end, encoding] = [undefined, undefined, offset];
    else if (typeof end === "string") [end, encoding] = [undefined, end];
    const start = checkInteger("offset", offset ?? 0);
    const stop = checkInteger("end", end ?? this.length, 0, this.length);
    if (value === "" || (typeof value !== "string" && !ArrayBuffer.isView(value)))
      return super.fill(+value, start, stop);
    const pattern = typeof value === "string" ? encodeString(value, encoding) : value;
    if (start >= stop) return this;
    if (pattern.length === 0) rejectValue("value", "at least one byte long", value);
    this.set(pattern.subarray(0, stop - start), start);
    for (let count = pattern.length; start + count < stop; count *= 2)
      this.copyWithin(start + count, start, Math.min(start + count, stop - count));
    return this;
  }

  copy(target: Uint8Array, targetStart?: number, sourceStart?: number, sourceEnd?: number): number {
    const offset = checkInteger("targetStart", convertIndex(targetStart, 0));
    const start = checkInteger("sourceStart", convertIndex(sourceStart, 0), 0, this.length);
    const end = convertIndex(sourceEnd, this.length);
    if (end < 0) rejectRange("sourceEnd", "at least 0", end);
    const count = Math.min(Math.min(end, this.length) - start, checkBytes("target", target).length - offset);
    if (count <= 0) return 0;
    target.set(count === this.length ? this : this.subarray(start, start + count), offset);
    return count;
  }

  override slice(start?: number, end?: number): Bytes {
    return this.subarray(start, end) as Bytes;
  }

  equals(other: Uint8Array): boolean {
    return codecs.compareBytes(this, checkBytes("otherBuffer", other)) === 0;
  }

  compare(
    target: Uint8Array,
    targetStart = 0,
    targetEnd?: number,
    sourceStart = 0,
    sourceEnd?: number,
  ): number {
    const select = (name: string, bytes: Uint8Array, start: number, end = bytes.length): Uint8Array =>
      bytes.subarray(checkInteger(`${name}Start`, start), checkInteger(`${name}End`, end, 0, bytes.length));
    const targetRange = select("target", checkBytes("target", target), targetStart, targetEnd);
    return codecs.compareBytes(select("source", this, sourceStart, sourceEnd), targetRange);
  }

  override indexOf(value: Pattern, start?: unknown, encoding?: unknown): number {
    return findPattern(this, false, value, start, encoding);
  }

  override lastIndexOf(value: Pattern, start?: unknown, encoding?: unknown): number {
    return findPattern(this, true, value, start, encoding);
  }

  override includes(value: Pattern, start?: unknown, encoding?: unknown): boolean {
    return findPattern(this, false, value, start, encoding) >= 0;
  }

  swap16(): Bytes {
    return swapBytes(this, 2);
  }

  swap32(): Bytes {
    return swapBytes(this, 4);
  }

  swap64(): Bytes {
    return swapBytes(this, 8);
  }

  toJSON(): { type: "Buffer"; data: number[] } {
    if (this.length <= MAX_EAGER_JSON_BYTES) return { type: "Buffer", data: [...this] };
    const copy = new Uint8Array(this);
    let data: number[] | undefined;
    return {
      type: "Buffer",
      get data(): number[] {
        return (data ??= [...copy]);
      },
    };
  }

  inspect(): string {
    const hex = this.toString("hex", 0, INSPECT_MAX_BYTES).replace(/..(?!$)/g, "$& ");
    const omittedCount = this.length - INSPECT_MAX_BYTES;
    const suffix = omittedCount > 0 ? ` ... ${omittedCount} more byte${omittedCount > 1 ? "s" : ""}` : "";
    return `<Buffer ${hex}${suffix}>`;
  }
}

function allocate(size: number): Bytes {
  if (typeof size !== "number") rejectType("size", "a number", size);
  if (!(size >= 0 && size <= MAX_LENGTH)) rejectRange("size", `from 0 to ${MAX_LENGTH}`, size);
  return new Bytes(size);
}

function viewArrayBuffer(buffer: ArrayBuffer, byteOffset: unknown, length: unknown): Bytes {
  const offset = convertIndex(byteOffset, 0);
  const count = Math.max(convertIndex(length, buffer.byteLength - offset), 0);
  if (offset + count > buffer.byteLength)
    throw createError("ERR_BUFFER_OUT_OF_BOUNDS", "offset or length is outside the buffer", RangeError);
  return new Bytes(buffer, offset, count);
}

function from(value: unknown, encodingOrOffset?: unknown, length?: unknown): Bytes {
  if (typeof value === "string")
    return encodeString(value, typeof encodingOrOffset === "string" ? encodingOrOffset : undefined);
  if (value instanceof Uint8Array) return new Bytes(value);
  if (isAnyArrayBuffer(value)) return viewArrayBuffer(value, encodingOrOffset, length);
  if (typeof value === "object" && value !== null && !(value instanceof Date)) {
    const primitive: unknown = value.valueOf?.();
    if (primitive !== value && (typeof primitive === "string" || Object(primitive) === primitive))
      return from(primitive, encodingOrOffset, length);
    if ("length" in value) return new Bytes(typeof value.length === "number" ? (value as number[]) : []);
    if (value instanceof DataView) return new Bytes(0);
    if ("data" in value && Reflect.get(value, "type") === "Buffer" && Array.isArray(value.data))
      return new Bytes(value.data);
    const text = Symbol.toPrimitive in value && (value as Date)[Symbol.toPrimitive]("string");
    if (typeof text === "string") return from(text, encodingOrOffset);
  }
  return rejectType("the first argument", "a string, Buffer, ArrayBuffer or array", value);
}

export function Buffer(value: unknown, encodingOrOffset?: unknown, length?: unknown): Bytes {
  if (typeof value !== "number") return from(value, encodingOrOffset, length);
  return typeof encodingOrOffset === "string" ? rejectType("string", "a string", value) : allocate(value);
}

Buffer.poolSize = 0;
Buffer.from = from;
Buffer.allocUnsafe = Buffer.allocUnsafeSlow = allocate;
Buffer.of = (...items: number[]): Bytes => new Bytes(items);
Buffer.isBuffer = (value: unknown): value is Bytes => value instanceof Bytes;
Buffer.isEncoding = (name: unknown): boolean => typeof name === "string" && findEncoding(name) !== undefined;

Buffer.alloc = (size: number, fill?: Pattern, encoding?: unknown): Bytes =>
  fill === undefined ? allocate(size) : allocate(size).fill(fill, 0, undefined, encoding);

Buffer.compare = (left: Uint8Array, right: Uint8Array): number =>
  codecs.compareBytes(checkBytes("buf1", left), checkBytes("buf2", right));

Buffer.copyBytesFrom = (view: Uint8Array, offset = 0, length = MAX_LENGTH): Bytes => {
  const range = view.subarray(checkInteger("offset", offset), offset + checkInteger("length", length));
  return new Bytes(new Uint8Array(range.buffer, range.byteOffset, range.byteLength));
};

Buffer.byteLength = (value: unknown, encodingName?: unknown): number => {
  if (ArrayBuffer.isView(value) || isAnyArrayBuffer(value)) return value.byteLength;
  if (typeof value !== "string") rejectType("string", "a string, Buffer or ArrayBuffer", value);
  const encoding = findEncoding(encodingName ?? "utf8") ?? "utf8";
  if (encoding === "utf8") return codecs.getUtf8Length(value);
  if (encoding === "hex") return value.length >>> 1;
  if (!encoding.startsWith("base64")) return encoding === "utf16le" ? 2 * value.length : value.length;
  return Math.floor(((value.length - (value.endsWith("==") ? 2 : value.endsWith("=") ? 1 : 0)) * 3) / 4);
};

Buffer.concat = (list: Uint8Array[], totalLength?: number): Bytes => {
  if (!Array.isArray(list)) rejectType("list", "an array", list);
  let length = 0;
  for (const part of list) length += checkBytes("each item of list", part).length;
  if (totalLength !== undefined && list.length > 0) length = checkInteger("length", totalLength);
  const result = new Bytes(length);
  for (let index = 0, offset = 0; index < list.length && offset < length; offset += list[index++].length)
    result.set(
      list[index].length > length - offset ? list[index].subarray(0, length - offset) : list[index],
      offset,
    );
  return result;
};

const { prototype } = Bytes;
Buffer.prototype = Object.assign(prototype, {
  toLocaleString: prototype.toString,
  [Symbol.for("nodejs.util.inspect.custom")]: prototype.inspect,
});
Object.defineProperty(prototype, "constructor", { value: Buffer });
Object.defineProperty(Object.setPrototypeOf(Buffer, Uint8Array), Symbol.species, { value: Bytes });
defineNumberMethods(prototype);
// Node.js does not document these, but packages call them.
for (const encoding of ["ascii", "base64", "base64url", "hex", "latin1", "ucs2", "utf8"])
  Object.assign(prototype, {
    [`${encoding}Slice`](this: Uint8Array, start?: number, end?: number): string {
      return prototype.toString.call(this, encoding, start, end);
    },
    [`${encoding}Write`](this: Uint8Array, text: string, offset = 0, length = this.length): number {
      return prototype.write.call(this, text, offset, Math.min(length, this.length), encoding);
    },
  });
