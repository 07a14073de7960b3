// The arguments and results of `node:crypto`.

import type { Input } from "../../../crypto/host.ts";
import { Bytes, convertToBytes } from "../buffer.ts";
import { codecs, findEncoding } from "../codecs.ts";
import { createError, rejectType } from "../errors.ts";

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

export function convertToInput(name: string, value: unknown, encoding?: unknown): Input {
  return typeof value === "string" && encoding === undefined ? value : convertToBytes(name, value, encoding);
}

/** Returns a `Buffer`, unless `encodingName` is that of a text encoding. */
export function formatOutput(output: ArrayBuffer, encodingName?: unknown): Bytes | string {
  const encoding = encodingName === undefined ? undefined : findEncoding(encodingName);
  return encoding === undefined ? new Bytes(output) : codecs.decodeBytes(new Uint8Array(output), encoding);
}
