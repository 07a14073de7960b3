// RSA, ECDSA, ECDH, Ed25519 and X25519.

import { getKeyState, type KeyState } from "./crypto-key.ts";
import { type KeyKind, native, type NativeKey, type SignatureOptions } from "./host.ts";
import { getRsaExponent } from "./key-material.ts";
import {
  type Algorithm,
  getNativeHash,
  type Parameters,
  readBytes,
  readCount,
  readHash,
  readMember,
  throwException,
} from "./parameters.ts";

interface Pair {
  key: NativeKey;
}

/** With the JWK name of each curve's signatures. */
const CURVES = new Map<unknown, string>([
  ["P-256", "ES256"],
  ["P-384", "ES384"],
  ["P-521", "ES512"],
]);

function getNativeKey(key: KeyState): NativeKey {
  return (key.material as Pair).key;
}

function getKeyHash(key: KeyState): string {
  return getNativeHash(key.algorithm.hash?.name);
}

function defineSignatures(
  getOptions: (parameters: Parameters, key: KeyState) => SignatureOptions,
): Pick<Algorithm, "sign" | "usages" | "verify"> {
  return {
    usages: { public: ["verify"], private: ["sign"] },
    sign: (parameters, key, data) => native.sign(getNativeKey(key), getOptions(parameters, key), data),
    verify: (parameters, key, data, signature) =>
      native.verify(getNativeKey(key), getOptions(parameters, key), data, signature),
  };
}

const AGREEMENT: Pick<Algorithm, "deriveBits" | "usages"> = {
  usages: { public: [], private: ["deriveKey", "deriveBits"] },
  deriveBits(parameters, key, bitCount) {
    const peer = getKeyState(readMember(parameters, "public"));
    const { name, namedCurve } = key.algorithm;
    if (
      peer.material.type !== "public" ||
      peer.algorithm.name !== name ||
      peer.algorithm.namedCurve !== namedCurve
    )
      throwException("InvalidAccessError", `"public" must be a public key for ${name} ${namedCurve ?? ""}`);
    const secret = native.deriveSecret(getNativeKey(key), peer.material.key);
    if (bitCount === undefined) return secret;
    if (bitCount > 8 * secret.byteLength)
      throw new Error(`the shared secret has only ${8 * secret.byteLength} bits`);
    const bytes = new Uint8Array(secret.slice(0, Math.ceil(bitCount / 8)));
    bytes[bytes.length - 1] &= 0xff << (-bitCount & 7);
    return bytes.buffer;
  },
};

const RSA_KEYS: Pick<Algorithm, "describeKey" | "getKind"> = {
  getKind: () => "RSA",
  describeKey: (parameters, { key }: Pair) => ({
    modulusLength: key.bitCount,
    publicExponent: getRsaExponent(key),
    hash: { name: readHash(parameters) },
  }),
};

const EC_KEYS: Pick<Algorithm, "describeKey" | "getKind"> = {
  getKind(parameters) {
    const curve = `${readMember(parameters, "namedCurve")}`;
    if (CURVES.has(curve)) return curve as KeyKind;
    throwException(
      "NotSupportedError",
      `the curve ${curve} is not supported; expected ${[...CURVES.keys()].join(", ")}`,
    );
  },
  describeKey: (_, { key }: Pair) => ({ namedCurve: key.kind }),
};

const ED25519: Algorithm = {
  name: "Ed25519",
  getKind: () => "Ed25519",
  describeKey: () => ({}),
  listJwkNames: () => ["EdDSA", "Ed25519"],
  ...defineSignatures(() => ({ isDer: false })),
};

export const PUBLIC_KEY_ALGORITHMS: Algorithm[] = [
  {
    name: "RSASSA-PKCS1-v1_5",
    ...RSA_KEYS,
    listJwkNames: ({ hash }) => [`RS${hash?.name.slice(4)}`],
    ...defineSignatures((_, key) => ({ hash: getKeyHash(key), isDer: false })),
  },
  {
    name: "RSA-PSS",
    ...RSA_KEYS,
    listJwkNames: ({ hash }) => [`PS${hash?.name.slice(4)}`],
    ...defineSignatures((parameters, key) => ({
      hash: getKeyHash(key),
      saltLength: readCount(parameters, "saltLength"),
      isDer: false,
    })),
  },
  {
    name: "RSA-OAEP",
    ...RSA_KEYS,
    usages: { public: ["encrypt", "wrapKey"], private: ["decrypt", "unwrapKey"] },
    listJwkNames: ({ hash }) => [hash?.name === "SHA-1" ? "RSA-OAEP" : `RSA-OAEP-${hash?.name.slice(4)}`],
    transform: (parameters, key, data, isEncrypting) =>
      native.transformRsa(
        getNativeKey(key),
        getKeyHash(key),
        readBytes(parameters, "label", true),
        data,
        isEncrypting,
      ),
  },
  {
    name: "ECDSA",
    ...EC_KEYS,
    listJwkNames: ({ namedCurve }) => [CURVES.get(namedCurve) as string],
    ...defineSignatures((parameters) => ({ hash: getNativeHash(readHash(parameters)), isDer: false })),
  },
  { name: "ECDH", ...EC_KEYS, ...AGREEMENT },
  ED25519,
  // The name that workerd had before the standard one.
  { ...ED25519, name: "NODE-ED25519", describeKey: () => ({ namedCurve: "NODE-ED25519" }) },
  { name: "X25519", getKind: () => "X25519", describeKey: () => ({}), ...AGREEMENT },
];
