// `crypto`: random values, digests and HMAC, on the `aws-lc-rs` crate.

import { host, viewBytes } from "./host.ts";
import { getSession } from "./session.ts";
import { markPlatformObject } from "./web-idl.ts";

type Algorithm = string | { name: string; hash?: Algorithm; length?: number };

interface CryptoKey {
  type: "secret";
  algorithm: { name: string; hash: { name: string }; length: number };
  extractable: boolean;
  usages: string[];
}

const MAX_RANDOM_BYTES = 65_536;
const HASHES = ["SHA-1", "SHA-256", "SHA-384", "SHA-512"];
const USAGES = ["sign", "verify"];

const keyBytes = new WeakMap<CryptoKey, Uint8Array>();

function selectName(algorithm: Algorithm | undefined, supportedNames: string[]): string {
  const name = String(typeof algorithm === "object" ? algorithm.name : algorithm);
  const match = supportedNames.find((candidate) => candidate.toUpperCase() === name.toUpperCase());
  if (match === undefined)
    throw new DOMException(
      `${name} is not supported; expected ${supportedNames.join(", ")}`,
      "NotSupportedError",
    );
  return match;
}

function getKeyBytes(key: CryptoKey, usage: string): Uint8Array {
  const bytes = keyBytes.get(key);
  if (bytes === undefined) throw new TypeError("expected a key from importKey()");
  if (!(usage === "export" ? key.extractable : key.usages.includes(usage))) {
    throw new DOMException(`the key does not allow "${usage}"`, "InvalidAccessError");
  }
  return bytes;
}

function computeSignature(algorithm: Algorithm, key: CryptoKey, data: unknown, usage: string): ArrayBuffer {
  selectName(algorithm, ["HMAC"]);
  return host.computeHmac(key.algorithm.hash.name, getKeyBytes(key, usage), viewBytes(data));
}

const subtle = {
  async digest(algorithm: Algorithm, data: unknown): Promise<ArrayBuffer> {
    return host.computeDigest(selectName(algorithm, HASHES), viewBytes(data));
  },

  async importKey(
    format: string,
    data: unknown,
    algorithm: Exclude<Algorithm, string>,
    extractable: boolean,
    usages: string[],
  ): Promise<CryptoKey> {
    selectName(format, ["raw"]);
    const name = selectName(algorithm, ["HMAC"]);
    const hash = { name: selectName(algorithm.hash, HASHES) };
    const bytes = viewBytes(data).slice();
    if (bytes.length === 0) throw new DOMException("an HMAC key must not be empty", "DataError");
    if (algorithm.length !== undefined && Number(algorithm.length) !== bytes.length * 8)
      throw new DOMException(`the key has ${bytes.length * 8} bits, not ${algorithm.length}`, "DataError");
    if (usages.length === 0 || usages.some((usage) => !USAGES.includes(usage)))
      throw new DOMException("an HMAC key requires the usages sign, verify or both", "SyntaxError");
    const key: CryptoKey = {
      type: "secret",
      algorithm: { name, hash, length: bytes.length * 8 },
      extractable: Boolean(extractable),
      usages: USAGES.filter((usage) => usages.includes(usage)),
    };
    keyBytes.set(markPlatformObject(key), bytes);
    return Object.freeze(Object.defineProperty(key, Symbol.toStringTag, { value: "CryptoKey" }));
  },

  async exportKey(format: string, key: CryptoKey): Promise<ArrayBuffer> {
    selectName(format, ["raw"]);
    return getKeyBytes(key, "export").slice().buffer;
  },

  async sign(algorithm: Algorithm, key: CryptoKey, data: unknown): Promise<ArrayBuffer> {
    return computeSignature(algorithm, key, data, "sign");
  },

  async verify(algorithm: Algorithm, key: CryptoKey, signature: unknown, data: unknown): Promise<boolean> {
    return host.compareInConstantTime(
      viewBytes(computeSignature(algorithm, key, data, "verify")),
      viewBytes(signature),
    );
  },

  timingSafeEqual(left: unknown, right: unknown): boolean {
    if (viewBytes(left).length !== viewBytes(right).length && getSession().entityClass.isDurableObject)
      throw new TypeError("timingSafeEqual() takes buffers of equal length");
    return host.compareInConstantTime(viewBytes(left), viewBytes(right));
  },
};

export const crypto = {
  subtle,

  randomUUID: (): string => host.generateUuid(),

  getRandomValues<T extends ArrayBufferView>(array: T): T {
    if (!ArrayBuffer.isView(array)) throw new TypeError("getRandomValues() takes a typed array");
    if (!/int/i.test(Reflect.get(array, Symbol.toStringTag) as string))
      throw new DOMException("getRandomValues() takes an array of integers", "TypeMismatchError");
    if (array.byteLength > MAX_RANDOM_BYTES) {
      throw new DOMException(
        `getRandomValues() fills at most ${MAX_RANDOM_BYTES} bytes`,
        "QuotaExceededError",
      );
    }
    viewBytes(array).set(new Uint8Array(host.generateRandomBytes(array.byteLength)));
    return array;
  },
};
