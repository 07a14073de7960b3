// `KeyObject`, and the formats of keys.

import { createCryptoKey, CryptoKey, getKeyState } from "../../../crypto/crypto-key.ts";
import { type DerFormat, type KeyKind, native, type NativeKey } from "../../../crypto/host.ts";
import {
  formatJwk,
  getRsaExponent,
  isEllipticCurve,
  type Jwk,
  type KeyMaterial,
  parseJwk,
} from "../../../crypto/key-material.ts";
import { loadModule } from "../../../host.ts";
import { defineTag } from "../../../web-idl.ts";
import { Bytes, convertToBytes, encodeString } from "../buffer.ts";
import { codecs } from "../codecs.ts";
import { createError, rejectType, rejectValue } from "../errors.ts";

declare module "../../../host.ts" {
  interface LazyModules {
    "crypto/key-management": typeof import("../../../crypto/key-management.ts");
  }
}

export interface KeyOptions {
  key?: unknown;
  format?: string;
  type?: string;
  encoding?: string;
  cipher?: string;
}

type PairMaterial = Exclude<KeyMaterial, { type: "secret" }>;

/** OpenSSL's name of each curve. */
export const CURVE_NAMES = new Map<KeyKind, string>([
  ["P-256", "prime256v1"],
  ["P-384", "secp384r1"],
  ["P-521", "secp521r1"],
  ["secp256k1", "secp256k1"],
]);

const ENCODINGS: { type: string; keyType: "public" | "private"; format: DerFormat; label: string }[] = [
  { type: "spki", keyType: "public", format: "spki", label: "PUBLIC KEY" },
  { type: "pkcs1", keyType: "public", format: "pkcs1-public", label: "RSA PUBLIC KEY" },
  { type: "x509", keyType: "public", format: "certificate", label: "CERTIFICATE" },
  { type: "pkcs8", keyType: "private", format: "pkcs8", label: "PRIVATE KEY" },
  { type: "pkcs1", keyType: "private", format: "pkcs1-private", label: "RSA PRIVATE KEY" },
  { type: "sec1", keyType: "private", format: "sec1", label: "EC PRIVATE KEY" },
];

export function selectCurve(name: unknown): KeyKind {
  for (const [kind, alias] of CURVE_NAMES) if (name === kind || name === alias) return kind;
  throw createError("ERR_CRYPTO_INVALID_CURVE", `the curve ${String(name)} is not supported`, TypeError);
}

function rejectEncryption(): never {
  throw createError("ERR_CRYPTO_UNSUPPORTED_OPERATION", "keys with a passphrase are not supported");
}

function rejectKeyType(type: string, expectedType: string): never {
  const message = `the key must be ${expectedType}, but it is ${type}`;
  throw createError("ERR_CRYPTO_INVALID_KEY_OBJECT_TYPE", message, TypeError);
}

const materials = new WeakMap<object, KeyMaterial>();

function findMaterial(value: unknown): KeyMaterial | undefined {
  return value instanceof CryptoKey ? getKeyState(value).material : materials.get(value as object);
}

function getMaterial(key: unknown): KeyMaterial {
  return materials.get(key as object) ?? rejectType("the key", "a KeyObject", key);
}

export function createKeyObject(material: KeyMaterial): KeyObject {
  const key = Object.create(KeyObject.prototype) as KeyObject;
  materials.set(key, material);
  return key;
}

export class KeyObject {
  constructor() {
    throw new TypeError("Illegal constructor");
  }

  static from(key: unknown): KeyObject {
    return createKeyObject(getKeyState(key).material);
  }

  get type(): string {
    return getMaterial(this).type;
  }

  get symmetricKeySize(): number | undefined {
    const material = getMaterial(this);
    return material.type === "secret" ? material.bytes.length : undefined;
  }

  get asymmetricKeyType(): string | undefined {
    const material = getMaterial(this);
    if (material.type === "secret") return undefined;
    return isEllipticCurve(material.key.kind) ? "ec" : material.key.kind.toLowerCase();
  }

  get asymmetricKeyDetails(): object | undefined {
    const material = getMaterial(this);
    if (material.type === "secret") return undefined;
    const { key } = material;
    if (key.kind !== "RSA") return isEllipticCurve(key.kind) ? { namedCurve: CURVE_NAMES.get(key.kind) } : {};
    return { modulusLength: key.bitCount, publicExponent: BigInt(`0x${getRsaExponent(key).toHex()}`) };
  }

  export({ format, type, cipher }: KeyOptions = {}): Bytes | Jwk | string {
    const material = getMaterial(this);
    if (cipher !== undefined) rejectEncryption();
    if (format === "jwk") return formatJwk(material);
    if (material.type === "secret")
      return (format ?? "buffer") === "buffer"
        ? new Bytes(material.bytes)
        : rejectValue("format", "buffer or jwk", format);
    const encoding = ENCODINGS.find((entry) => entry.type === type && entry.keyType === material.type);
    if (encoding === undefined) rejectValue("type", `an encoding of a ${material.type} key`, type);
    const der = new Bytes(native.formatKey(material.key, encoding.format));
    if (format !== "pem") return format === "der" ? der : rejectValue("format", "pem, der or jwk", format);
    const lines = der.toString("base64").replace(/.{1,64}/g, "$&\n");
    return `-----BEGIN ${encoding.label}-----\n${lines}-----END ${encoding.label}-----\n`;
  }

  equals(other: KeyObject): boolean {
    const [left, right] = [this, other].map((key) => JSON.stringify(formatJwk(getMaterial(key))));
    return native.compareInConstantTime(left, right);
  }

  toCryptoKey(algorithm: unknown, extractable: boolean, usages: string[]): CryptoKey {
    const { createKeyRequest, importMaterial } = loadModule("crypto/key-management");
    return createCryptoKey(
      importMaterial(createKeyRequest(algorithm, extractable, usages), getMaterial(this)),
    );
  }
}

defineTag(KeyObject);

/** Returns the first key of `text`, skipping other blocks such as `EC PARAMETERS`. */
function parsePem(text: string, needsPrivate: boolean): PairMaterial {
  for (const [, label, body] of text.matchAll(
    /-----BEGIN ([A-Z ]+)-----((?:[^-]|-(?!-))*)-----END \1-----/g,
  )) {
    if (label === "ENCRYPTED PRIVATE KEY" || body.includes("Proc-Type:")) rejectEncryption();
    const encoding = ENCODINGS.find((entry) => entry.label === label);
    if (encoding === undefined || (needsPrivate && encoding.keyType === "public")) continue;
    return { type: encoding.keyType, key: native.parseKey(encoding.format, encodeString(body, "base64")) };
  }
  throw createError("ERR_OSSL_UNSUPPORTED", `the text has no ${needsPrivate ? "private " : ""}key in PEM`);
}

function parseMaterial(source: unknown, needsPrivate: boolean): KeyMaterial {
  const hasOptions = typeof source === "object" && source !== null && "key" in source;
  const { key, format = "pem", type, encoding }: KeyOptions = hasOptions ? source : { key: source };
  const material = findMaterial(key);
  if (material !== undefined) return material;
  if (format === "jwk") return parseJwk(key as Jwk);
  const bytes = convertToBytes("the key", key, encoding);
  if (format === "pem") return parsePem(codecs.decodeBytes(bytes, "latin1"), needsPrivate);
  if (format !== "der") rejectValue("format", "pem, der or jwk", format);
  const candidates = ENCODINGS.filter((entry) => entry.type === type);
  const entry =
    candidates.at(needsPrivate ? -1 : 0) ?? rejectValue("type", "spki, pkcs8, pkcs1 or sec1", type);
  return { type: entry.keyType, key: native.parseKey(entry.format, bytes) };
}

/** A private key also serves as its public key. */
export function readAsymmetricKey(source: unknown, type: "public" | "private"): NativeKey {
  const material = parseMaterial(source, type === "private");
  if (material.type === "secret" || (type === "private" && material.type === "public"))
    rejectKeyType(material.type, type);
  return material.key;
}

export function readSecretKey(source: unknown, encoding?: unknown): Uint8Array | string {
  if (typeof source === "string" && encoding === undefined) return source;
  const material = findMaterial(source);
  if (material === undefined) return convertToBytes("the key", source, encoding);
  return material.type === "secret" ? material.bytes : rejectKeyType(material.type, "secret");
}

export function createSecretKey(key: unknown, encoding?: unknown): KeyObject {
  return createKeyObject({ type: "secret", bytes: new Uint8Array(convertToBytes("the key", key, encoding)) });
}

export function createPublicKey(source: unknown): KeyObject {
  return createKeyObject({ type: "public", key: readAsymmetricKey(source, "public") });
}

export function createPrivateKey(source: unknown): KeyObject {
  return createKeyObject({ type: "private", key: readAsymmetricKey(source, "private") });
}
