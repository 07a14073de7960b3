// AES, HMAC, HKDF and PBKDF2.

import type { KeyState } from "./crypto-key.ts";
import { native } from "./host.ts";
import {
  type Algorithm,
  getBlockBits,
  getNativeHash,
  type Parameters,
  readBytes,
  readCount,
  readHash,
  throwException,
} from "./parameters.ts";

interface Secret {
  bytes: Uint8Array;
}

const AES_LENGTHS = [128, 192, 256];
const AES_BLOCK_BYTES = 16;
const TAG_LENGTHS = [32, 64, 96, 104, 112, 120, 128];

function getBytes(key: KeyState): Uint8Array {
  return (key.material as Secret).bytes;
}

function transformMessage(
  mode: string,
  key: KeyState,
  iv: Uint8Array,
  data: Uint8Array,
  isEncrypting: boolean,
  tagLength = 0,
  associatedData?: Uint8Array,
): ArrayBuffer {
  const transform = isEncrypting ? native.encryptMessage : native.decryptMessage;
  return transform(`aes-${key.algorithm.length}-${mode}`, getBytes(key), iv, data, tagLength, associatedData);
}

function transformGcm(
  parameters: Parameters,
  key: KeyState,
  data: Uint8Array,
  isEncrypting: boolean,
): ArrayBuffer {
  const tagBits = readCount(parameters, "tagLength", 128);
  if (!TAG_LENGTHS.includes(tagBits)) throw new Error(`tagLength must be one of ${TAG_LENGTHS.join(", ")}`);
  const associatedData =
    parameters.additionalData === undefined ? undefined : readBytes(parameters, "additionalData");
  return transformMessage(
    "gcm",
    key,
    readBytes(parameters, "iv"),
    data,
    isEncrypting,
    tagBits / 8,
    associatedData,
  );
}

/** The native cipher counts with all 128 bits. Here only the last `length` bits count, and they wrap around. */
function transformCtr(parameters: Parameters, key: KeyState, data: Uint8Array): ArrayBuffer {
  const [counter, bitCount] = [readBytes(parameters, "counter"), readCount(parameters, "length")];
  if (counter.length !== AES_BLOCK_BYTES) throw new Error(`counter must have ${AES_BLOCK_BYTES} bytes`);
  if (bitCount < 1 || bitCount > 128) throw new Error(`length must be from 1 to 128, but it is ${bitCount}`);
  if (data.length > 2 ** bitCount * AES_BLOCK_BYTES) throw new Error("the counter would repeat");
  const transform = (start: Uint8Array, part: Uint8Array): ArrayBuffer =>
    transformMessage("ctr", key, start, part, true);
  const [value, period] = [BigInt(`0x${counter.toHex()}`), 1n << BigInt(bitCount)];
  const wrapOffset = Number(period - (value % period)) * AES_BLOCK_BYTES;
  if (data.length <= wrapOffset) return transform(counter, data);
  const wrappedCounter = Uint8Array.fromHex((value - (value % period)).toString(16).padStart(32, "0"));
  const output = new Uint8Array(
    transform(counter, data.subarray(0, wrapOffset)).transferToFixedLength(data.length),
  );
  output.set(new Uint8Array(transform(wrappedCounter, data.subarray(wrapOffset))), wrapOffset);
  return output.buffer;
}

function checkAesLength(errorName: string, length: number): number {
  if (AES_LENGTHS.includes(length)) return length;
  throwException(errorName, `an AES key must have 128, 192 or 256 bits, but it has ${length}`);
}

function defineAes(mode: string, transform: Algorithm["transform"]): Algorithm {
  return {
    name: `AES-${mode}`,
    usages: { secret: [...(mode === "KW" ? [] : ["encrypt", "decrypt"]), "wrapKey", "unwrapKey"] },
    describeKey: (_, { bytes }: Secret) => ({ length: checkAesLength("DataError", 8 * bytes.length) }),
    getKeyLength: (parameters) => checkAesLength("OperationError", readCount(parameters, "length")),
    listJwkNames: ({ length }) => [`A${length}${mode}`],
    transform,
  };
}

function computeHmac(_parameters: Parameters, key: KeyState, data: Uint8Array): ArrayBuffer {
  return native.computeHash(getNativeHash(key.algorithm.hash?.name), getBytes(key), data);
}

const HMAC: Algorithm = {
  name: "HMAC",
  usages: { secret: ["sign", "verify"] },
  describeKey(parameters, { bytes }: Secret) {
    const [hash, length] = [
      { name: readHash(parameters) },
      readCount(parameters, "length", 8 * bytes.length),
    ];
    if (bytes.length === 0) throwException("DataError", "an HMAC key must not be empty");
    if (Math.ceil(length / 8) !== bytes.length)
      throwException("DataError", `the key has ${bytes.length * 8} bits, not ${length}`);
    return { hash, length };
  },
  getKeyLength: (parameters) =>
    readCount(parameters, "length", getBlockBits(readHash(parameters))) ||
    throwException("OperationError", "the length of an HMAC key must not be 0"),
  listJwkNames: ({ hash }) => [`HS${hash?.name.slice(4)}`],
  sign: computeHmac,
  verify: (parameters, key, data, signature) =>
    native.compareInConstantTime(new Uint8Array(computeHmac(parameters, key, data)), signature),
};

function defineDerivation(
  name: string,
  derive: (parameters: Parameters, hash: string, secret: Uint8Array, length: number) => ArrayBuffer,
): Algorithm {
  return {
    name,
    usages: { secret: ["deriveKey", "deriveBits"] },
    describeKey: () => ({}),
    deriveBits(parameters, key, bitCount) {
      const hash = getNativeHash(readHash(parameters));
      if (bitCount === undefined || bitCount % 8 !== 0)
        throw new Error(`${name} derives a multiple of 8 bits`);
      return derive(parameters, hash, getBytes(key), bitCount / 8);
    },
  };
}

export const SECRET_ALGORITHMS: Algorithm[] = [
  defineAes("CBC", (parameters, key, data, isEncrypting) =>
    transformMessage("cbc", key, readBytes(parameters, "iv"), data, isEncrypting),
  ),
  defineAes("CTR", transformCtr),
  defineAes("GCM", transformGcm),
  defineAes("KW", (_, key, data, isWrapping) => native.transformWrappedKey(getBytes(key), data, isWrapping)),
  HMAC,
  defineDerivation("HKDF", (parameters, hash, secret, length) =>
    native.deriveHkdf(hash, secret, readBytes(parameters, "salt"), readBytes(parameters, "info"), length),
  ),
  defineDerivation("PBKDF2", (parameters, hash, password, length) => {
    const [salt, iterationCount] = [readBytes(parameters, "salt"), readCount(parameters, "iterations")];
    if (iterationCount === 0) throw new Error("iterations must be at least 1");
    return native.derivePbkdf2(hash, password, salt, iterationCount, length);
  }),
];
