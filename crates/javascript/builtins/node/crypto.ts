// `node:crypto`.

import { crypto } from "../crypto.ts";
import { native } from "../crypto/host.ts";
import { viewBytes } from "../host.ts";
import * as namespace from "./crypto.ts";
import { withCallback, withOptionalCallback } from "./internal/callbacks.ts";
import { CIPHERS } from "./internal/crypto/ciphers.ts";
import { hkdfSync, pbkdf2Sync, scryptSync } from "./internal/crypto/hashes.ts";
import { CURVE_NAMES } from "./internal/crypto/keys.ts";
import {
  ECDH,
  generateKeyPairSync,
  generateKeySync,
  Sign,
  signData,
  Verify,
  verifyData,
} from "./internal/crypto/public-keys.ts";
import { generateBytes, generateInteger, randomFillSync } from "./internal/crypto/random.ts";
import { HASHES } from "./internal/crypto/values.ts";
import { createError } from "./internal/errors.ts";
import { collectExports } from "./internal/exports.ts";

export { crypto as webcrypto } from "../crypto.ts";
export { subtle } from "../crypto/subtle.ts";
export { createCipheriv, createDecipheriv } from "./internal/crypto/ciphers.ts";
export * from "./internal/crypto/hashes.ts";
export { createPrivateKey, createPublicKey, createSecretKey, KeyObject } from "./internal/crypto/keys.ts";
export { constants, diffieHellman, privateDecrypt, publicEncrypt } from "./internal/crypto/public-keys.ts";
export { ECDH, generateKeyPairSync, generateKeySync, randomFillSync, Sign, Verify };

export const { getRandomValues, randomUUID } = crypto;
export const randomBytes = withOptionalCallback(generateBytes);
export const pseudoRandomBytes = randomBytes;
export const randomFill = withCallback(randomFillSync);
export const randomInt = withOptionalCallback(generateInteger);

export const hkdf = withCallback(hkdfSync);
export const pbkdf2 = withCallback(pbkdf2Sync);
export const scrypt = withCallback(scryptSync);

export const sign = withOptionalCallback(signData);
export const verify = withOptionalCallback(verifyData);
export const createSign = (hash: string): Sign => new Sign(hash);
export const createVerify = (hash: string): Verify => new Verify(hash);
export const createECDH = (curve: string): ECDH => new ECDH(curve);

export const generateKey = withCallback(generateKeySync);
export const generateKeyPair = Object.assign(
  withCallback(generateKeyPairSync, (pair) => Object.values(pair as object)),
  {
    [Symbol.for("nodejs.util.promisify.custom")]: async (type: string, options?: object) =>
      generateKeyPairSync(type, options),
  },
);

export const getCiphers = (): string[] => [...CIPHERS];
export const getCurves = (): string[] => [...CURVE_NAMES.values()];
export const getFips = (): number => 0;
export const getHashes = (): string[] => [...HASHES];

export function timingSafeEqual(left: unknown, right: unknown): boolean {
  if (viewBytes(left).length !== viewBytes(right).length)
    throw createError(
      "ERR_CRYPTO_TIMING_SAFE_EQUAL_LENGTH",
      "the inputs must have the same length",
      RangeError,
    );
  return native.compareInConstantTime(viewBytes(left), viewBytes(right));
}

export default collectExports(namespace);
