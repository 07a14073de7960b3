// The methods of `Buffer` that read and write numbers.

import { checkInteger, createError, rejectRange, rejectType } from "./errors.ts";

type Method = (this: Uint8Array, ...parameters: never[]) => unknown;

/** The number of values of an integer, by its size in bytes. */
const RANGES = Array.from({ length: 7 }, (_, size) => 256 ** size);

const scratchView = new DataView(new ArrayBuffer(8));
const scratchBytes = new Uint8Array(scratchView.buffer);

function checkOffset({ length }: Uint8Array, offset: number, size: number): void {
  if (offset >>> 0 === offset && offset + size <= length) return;
  if (length < size && Number.isInteger(offset))
    throw createError("ERR_BUFFER_OUT_OF_BOUNDS", `the buffer has fewer than ${size} bytes`, RangeError);
  checkInteger("offset", offset, 0, length - size);
}

function createIntegerMethods(isSigned: boolean, isLittleEndian: boolean, fixedSize?: number): Method[] {
  function read(this: Uint8Array, offset = 0, byteLength?: number): number {
    const size = fixedSize ?? checkInteger("byteLength", byteLength, 1, 6);
    checkOffset(this, offset, size);
    let value = 0;
    for (let index = 0; index < size; index++)
      value = value * 256 + this[offset + (isLittleEndian ? size - 1 - index : index)];
    return isSigned && value >= RANGES[size] / 2 ? value - RANGES[size] : value;
  }
  function write(this: Uint8Array, input: number, offset = 0, byteLength?: number): number {
    const size = fixedSize ?? checkInteger("byteLength", byteLength, 1, 6);
    const minimum = isSigned ? -RANGES[size] / 2 : 0;
    const maximum = minimum + RANGES[size] - 1;
    if (input < minimum || input > maximum) rejectRange("value", `from ${minimum} to ${maximum}`, input);
    checkOffset(this, offset, size);
    for (let index = 0, value = Math.trunc(input); index < size; index++, value = Math.floor(value / 256))
      this[offset + (isLittleEndian ? index : size - 1 - index)] = value;
    return offset + size;
  }
  return [read, write];
}

function createViewMethods(type: string, size: number, isLittleEndian: boolean): Method[] {
  const [get, set] = ["get", "set"].map((verb) => Reflect.get(scratchView, verb + type) as Method);
  const wrap = { BigInt64: BigInt.asIntN, BigUint64: BigInt.asUintN }[type];
  function read(this: Uint8Array, offset = 0): unknown {
    checkOffset(this, offset, size);
    for (let index = 0; index < size; index++) scratchBytes[index] = this[offset + index];
    return Reflect.apply(get, scratchView, [0, isLittleEndian]);
  }
  function write(this: Uint8Array, value: unknown, offset = 0): number {
    checkOffset(this, offset, size);
    if (wrap !== undefined) {
      if (typeof value !== "bigint") rejectType("value", "a bigint", value);
      if (wrap(64, value) !== value) rejectRange("value", `in the range of a ${type}`, value);
    }
    Reflect.apply(set, scratchView, [0, value, isLittleEndian]);
    for (let index = 0; index < size; index++) this[offset + index] = scratchBytes[index];
    return offset + size;
  }
  return [read, write];
}

export function defineNumberMethods(prototype: object): void {
  const define = (name: string, [read, write]: Method[]): void => {
    for (const spelling of [name, name.replace("UInt", "Uint")])
      Object.assign(prototype, { [`read${spelling}`]: read, [`write${spelling}`]: write });
  };
  for (const [order, isLittleEndian] of Object.entries({ BE: false, LE: true })) {
    for (const [type, isSigned] of Object.entries({ Int: true, UInt: false })) {
      define(`${type}8`, createIntegerMethods(isSigned, false, 1));
      for (const size of [undefined, 2, 4])
        define(type + (size ? 8 * size : "") + order, createIntegerMethods(isSigned, isLittleEndian, size));
    }
    define(`Float${order}`, createViewMethods("Float32", 4, isLittleEndian));
    define(`Double${order}`, createViewMethods("Float64", 8, isLittleEndian));
    define(`BigInt64${order}`, createViewMethods("BigInt64", 8, isLittleEndian));
    define(`BigUInt64${order}`, createViewMethods("BigUint64", 8, isLittleEndian));
  }
}
