import { Buffer, isAscii, isUtf8 } from "node:buffer";

import { createBytes, type Observations, observe, observeAll } from "./observation.ts";

const ENCODINGS = "utf8 UTF-8 utf16le ucs2 latin1 binary ascii hex base64 base64url other".split(" ");
const TEXTS = [
  "",
  "a",
  "abc",
  "é€😀",
  "\ud800x",
  "0aFf",
  "0aF",
  "0azz11",
  "QUJD",
  "QUI=",
  "QUI",
  "QQ==QQ==",
  "Q U\nJ*D",
  "-_+/",
  "QR",
];
const BYTES = [
  [],
  [0xff],
  [0xe2, 0x82],
  [0xef, 0xbb, 0xbf, 65],
  [0xed, 0xa0, 0x80],
  [0, 0xd8, 65],
  [...createBytes(300)],
];
const OFFSETS = [undefined, 0, 1, 3, 9, 10, 11, -1, -20, 1.5];

function call(target: unknown, method: string, ...parameters: unknown[]): unknown {
  return Reflect.apply(Reflect.get(target as object, method), target, parameters);
}

/** Also records the buffer after the call. */
async function observeMethod(results: Observations, method: string, ...parameters: unknown[]): Promise<void> {
  const buffer = Buffer.from("..ab\xffcab\x80\x00ab..", "latin1").subarray(2, 12);
  const name = `${method}(${parameters.map(String).join(", ")})`;
  results[name] = [await observe(() => call(buffer, method, ...parameters)), buffer.join()];
}

export async function observeCodecs(): Promise<Observations> {
  const results: Observations = {};
  for (const encoding of ENCODINGS) {
    for (const [index, text] of TEXTS.entries()) {
      // Node.js reads only the low byte of a character as a digit.
      if (/hex|base64/.test(encoding) && !isAscii(Buffer.from(text))) continue;
      results[`from ${index} ${encoding}`] = await observe(
        () => text && call(Buffer, "from", text, encoding),
      );
      results[`byteLength ${index} ${encoding}`] = await observe(() =>
        call(Buffer, "byteLength", text, encoding),
      );
    }
    for (const [index, bytes] of BYTES.slice(1).entries())
      results[`toString ${index} ${encoding}`] = await observe(() =>
        call(Buffer.from(bytes), "toString", encoding),
      );
  }
  results.validity = BYTES.map((bytes) => [isAscii(Buffer.from(bytes)), isUtf8(Buffer.from(bytes))]);
  return results;
}

export async function observeNumbers(): Promise<Observations> {
  const results: Observations = {};
  const types = ["Int8", "UInt8", "Uint8"].concat(
    "Int UInt Int16 UInt16 Int32 Uint32 Float Double BigInt64 BigUInt64"
      .split(" ")
      .flatMap((type) => [`${type}BE`, `${type}LE`]),
  );
  for (const type of types)
    for (const size of /Int.E/.test(type) ? [1, 3, 6, 7] : [undefined]) {
      for (const offset of OFFSETS.slice(size ? 1 : 0))
        await observeMethod(results, `read${type}`, offset, size);
      const numbers = [0, -1, 127, 128, -129, 256, 65_536, -(2 ** 31), 2 ** 32 - 1, 2 ** 47, -(2 ** 47), 1.5];
      for (const value of type.startsWith("Big") ? [1n, -1n, 2n ** 63n, 2n ** 64n, 1] : numbers)
        for (const offset of [1, 9]) await observeMethod(results, `write${type}`, value, offset, size);
    }
  return results;
}

export async function observeRanges(): Promise<Observations> {
  const results: Observations = {};
  for (const start of OFFSETS) {
    for (const method of ["indexOf", "lastIndexOf", "includes"])
      for (const value of ["ab", "", "x", 255, 353, Uint8Array.of(128, 0)])
        await observeMethod(results, method, value, start);
    for (const end of OFFSETS) {
      await observeMethod(results, "slice", start, end);
      await observeMethod(results, "toString", "hex", start, end);
      await observeMethod(results, "compare", Buffer.from("ab\xffcabab", "latin1"), 0, 4, start, end);
      if (start === undefined) continue;
      await observeMethod(results, "write", "€é😀", start, end);
      for (const value of ["xyz", 258, Uint8Array.of(1, 2)])
        await observeMethod(results, "fill", value, start, end);
      const target = Buffer.alloc(5);
      await observeMethod(results, "copy", target, 1, start, end);
      results[`target ${start} ${end}`] = target.join();
    }
  }
  for (const method of ["swap16", "swap32", "toJSON", "toLocaleString", "reverse"])
    await observeMethod(results, method);
  return results;
}

export function observeConstructors(): Promise<Observations> {
  const { buffer } = createBytes(8) as Uint8Array<ArrayBuffer>;
  const sources = [
    [1, 257, -1],
    new Uint16Array([1, 258]),
    buffer,
    { type: "Buffer", data: [7] },
    { length: 2 },
    Object("ab"),
    {},
    5,
    null,
  ];
  return observeAll({
    from: () => Promise.all(sources.map((source) => observe(() => call(Buffer, "from", source)))),
    views: () =>
      Promise.all(
        [[2], [2, 3], [8], [9], [2, 7]].map((range) => observe(() => Buffer.from(buffer, ...range))),
      ),
    sharing: () => [
      Buffer.from(buffer).buffer === buffer,
      Buffer.from(new Uint8Array(buffer)).buffer === buffer,
    ],
    alloc: () =>
      Promise.all(
        [[2], [5, "ab"], [3, "ff00", "hex"], [2, 7], [-1], ["2"], [2, "zz", "hex"]].map((list) =>
          observe(() => call(Buffer, "alloc", ...list)),
        ),
      ),
    concat: () =>
      [undefined, 0, 3, 6].map((length) => Buffer.concat([Buffer.from("ab"), Uint8Array.of(1, 2)], length)),
    concatText: () => call(Buffer, "concat", ["ab"]),
    legacy: () => [
      Reflect.construct(Buffer, ["ab"]),
      Reflect.apply(Buffer, undefined, [[1]]),
      Buffer.of(1, 2),
    ],
    types: () =>
      [Buffer.from("a"), Buffer.from("ab").subarray(1), Buffer.from("a").map(() => 1), new Uint8Array(1)].map(
        (value) => [
          Buffer.isBuffer(value),
          value instanceof Buffer,
          value instanceof Uint8Array,
          value.constructor.name,
        ],
      ),
    global: () => globalThis.Buffer === Buffer,
    order: () => ["b", "ab", "", "a"].map((text) => Buffer.from(text)).sort(Buffer.compare),
    encodings: () => [...ENCODINGS, ""].map(Buffer.isEncoding),
    text: () => [
      `${Buffer.from("é")}`,
      JSON.stringify(Buffer.from("é")),
      Buffer.from("a").equals(Uint8Array.of(97)),
    ],
    copyBytesFrom: () => Buffer.copyBytesFrom(new Uint16Array([1, 2, 3]), 1, 1),
    clone: () => structuredClone(Buffer.from("ab")),
  });
}
