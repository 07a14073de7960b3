// The arguments and results of `node:crypto`.

import type { Input } from "../../../crypto/host.ts";
import { viewBytes } from "../../../host.ts";
import { Bytes, encodeString } from "../buffer.ts";
import { codecs, findEncoding } from "../codecs.ts";
import { checkFunction, createError, rejectType } from "../errors.ts";

export type Callback = (error: unknown, ...results: unknown[]) => void;

export const HASHES =
  "md5 ripemd160 sha1 sha224 sha256 sha3-224 sha3-256 sha3-384 sha3-512 sha384 sha512 sha512-224 sha512-256".split(
    " ",
  );

/** Accepts OpenSSL's aliases, such as `RSA-SHA256` and `SHA-256`. */
export function selectHash(name: unknown): string {
  if (HASHES.includes(name as string)) return name as string;
  if (typeof name !== "string") rejectType("the name of a hash", "a string", name);
  const alias = name.toLowerCase().replace(/^(rsa-|ecdsa-with-)|withrsaencryption$/g, "");
  const hash = alias
    .replace(/^sha2?-/, "sha")
    .replace("/", "-")
    .replace(/^(rmd160|ripemd)$/, "ripemd160");
  if (HASHES.includes(hash)) return hash;
  throw createError(
    "ERR_CRYPTO_INVALID_DIGEST",
    `the hash ${name} is not supported; expected ${HASHES.join(", ")}`,
  );
}

export function convertToBytes(name: string, value: unknown, encoding?: unknown): Uint8Array {
  if (value instanceof Uint8Array) return value;
  if (typeof value === "string") return encodeString(value, findEncoding(encoding));
  if (ArrayBuffer.isView(value) || value instanceof ArrayBuffer) return viewBytes(value);
  return rejectType(name, "a string, Buffer, typed array or ArrayBuffer", value);
}

export function convertToInput(name: string, value: unknown, encoding?: unknown): Input {
  return typeof value === "string" && encoding === undefined ? value : convertToBytes(name, value, encoding);
}

/** Returns a `Buffer`, unless `encodingName` is that of a text encoding. */
export function formatOutput(output: ArrayBuffer, encodingName?: unknown): Bytes | string {
  const encoding = encodingName === undefined ? undefined : findEncoding(encodingName);
  return encoding === undefined ? new Bytes(output) : codecs.decodeBytes(new Uint8Array(output), encoding);
}

/** Returns the form of `compute` whose last argument is a callback. As with WebCrypto, the work stays in the turn. */
export function withCallback<T extends unknown[]>(
  compute: (...parameters: T) => unknown,
  listResults = (result: unknown): unknown[] => [result],
): (...parameters: unknown[]) => void {
  return (...parameters) => {
    const callback = checkFunction("callback", parameters.pop() as Callback);
    let outcome: Parameters<Callback>;
    try {
      outcome = [null, ...listResults(compute(...(parameters as T)))];
    } catch (error) {
      if (error instanceof TypeError || error instanceof RangeError) throw error;
      outcome = [error];
    }
    queueMicrotask(() => callback(...outcome));
  };
}

/** Returns a function that has both the form of `compute` and that of `withCallback`. */
export function withOptionalCallback<T extends unknown[]>(
  compute: (...parameters: T) => unknown,
): (...parameters: unknown[]) => unknown {
  const computeWithCallback = withCallback(compute);
  return (...parameters) =>
    typeof parameters.at(-1) === "function"
      ? computeWithCallback(...parameters)
      : compute(...(parameters as T));
}
