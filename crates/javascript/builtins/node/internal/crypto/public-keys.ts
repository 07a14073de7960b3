// Signatures, RSA encryption, key agreement and the generation of keys.

import { type KeyKind, native, type NativeKey, type SignatureOptions } from "../../../crypto/host.ts";
import { generateSecret } from "../../../crypto/key-material.ts";
import { Buffer, Bytes, convertToBytes } from "../buffer.ts";
import { checkInteger, createError, rejectValue } from "../errors.ts";
import { createKeyObject, type KeyObject, type KeyOptions, readAsymmetricKey, selectCurve } from "./keys.ts";
import { convertToInput, formatOutput, selectHash } from "./values.ts";

/** A key, which may have options beside it. */
interface KeyArgument {
  padding?: number;
  saltLength?: number;
  dsaEncoding?: string;
  oaepHash?: string;
  oaepLabel?: unknown;
}

interface KeyPairOptions {
  modulusLength?: number;
  publicExponent?: number;
  namedCurve?: string;
  publicKeyEncoding?: KeyOptions;
  privateKeyEncoding?: KeyOptions;
}

export const constants = {
  RSA_PKCS1_PADDING: 1,
  RSA_PKCS1_OAEP_PADDING: 4,
  RSA_PKCS1_PSS_PADDING: 6,
  RSA_PSS_SALTLEN_DIGEST: -1,
  RSA_PSS_SALTLEN_MAX_SIGN: -2,
  RSA_PSS_SALTLEN_AUTO: -2,
};

function readSignatureOptions(name: unknown, key: NativeKey, source: KeyArgument): SignatureOptions {
  const {
    padding = constants.RSA_PKCS1_PADDING,
    saltLength = constants.RSA_PSS_SALTLEN_AUTO,
    dsaEncoding = "der",
  } = source;
  const isPss = padding === constants.RSA_PKCS1_PSS_PADDING;
  if (!isPss && padding !== constants.RSA_PKCS1_PADDING)
    rejectValue("padding", "that of PKCS1 or PSS", padding);
  if (dsaEncoding !== "der" && dsaEncoding !== "ieee-p1363")
    rejectValue("dsaEncoding", "der or ieee-p1363", dsaEncoding);
  if (key.kind === "Ed25519" && name)
    throw createError("ERR_CRYPTO_UNSUPPORTED_OPERATION", "Ed25519 takes no hash");
  return {
    hash: selectHash(name ?? "sha256"),
    saltLength: isPss ? checkInteger("saltLength", saltLength, -2) : undefined,
    isDer: dsaEncoding === "der",
  };
}

export function signData(name: unknown, data: unknown, source: KeyArgument): Bytes {
  const key = readAsymmetricKey(source, "private");
  return new Bytes(native.sign(key, readSignatureOptions(name, key, source), convertToInput("data", data)));
}

export function verifyData(name: unknown, data: unknown, source: KeyArgument, signature: unknown): boolean {
  const key = readAsymmetricKey(source, "public");
  const options = readSignatureOptions(name, key, source);
  return native.verify(key, options, convertToInput("data", data), convertToInput("signature", signature));
}

class Message {
  readonly #parts: Uint8Array[] = [];
  protected readonly hash: string;

  constructor(name: unknown) {
    this.hash = selectHash(name);
  }

  update(data: unknown, encoding?: unknown): this {
    const bytes = convertToBytes("data", data, encoding);
    this.#parts.push(typeof data === "string" ? bytes : new Uint8Array(bytes));
    return this;
  }

  write(data: unknown, encoding?: unknown): boolean {
    return Boolean(this.update(data, encoding));
  }

  end(data?: unknown, encoding?: unknown): this {
    return data === undefined ? this : this.update(data, encoding);
  }

  protected joinParts(): Uint8Array {
    return this.#parts.length === 1 ? this.#parts[0] : Buffer.concat(this.#parts);
  }
}

export class Sign extends Message {
  sign(key: KeyArgument, encoding?: unknown): Bytes | string {
    return formatOutput(signData(this.hash, this.joinParts(), key).buffer, encoding);
  }
}

export class Verify extends Message {
  verify(key: KeyArgument, signature: unknown, encoding?: unknown): boolean {
    return verifyData(this.hash, this.joinParts(), key, convertToBytes("signature", signature, encoding));
  }
}

function transformRsa(source: KeyArgument, data: unknown, isEncrypting: boolean): Bytes {
  const key = readAsymmetricKey(source, isEncrypting ? "public" : "private");
  const { padding = constants.RSA_PKCS1_OAEP_PADDING, oaepHash = "sha1", oaepLabel = "" } = source;
  const isOaep = padding === constants.RSA_PKCS1_OAEP_PADDING;
  if (!isOaep && !(isEncrypting && padding === constants.RSA_PKCS1_PADDING))
    rejectValue("padding", "RSA_PKCS1_OAEP_PADDING", padding);
  const inputs = [convertToInput("oaepLabel", oaepLabel), convertToInput("data", data)] as const;
  return new Bytes(
    native.transformRsa(key, isOaep ? selectHash(oaepHash) : undefined, ...inputs, isEncrypting),
  );
}

export const publicEncrypt = (key: KeyArgument, data: unknown): Bytes => transformRsa(key, data, true);
export const privateDecrypt = (key: KeyArgument, data: unknown): Bytes => transformRsa(key, data, false);

export function diffieHellman({ privateKey, publicKey }: Record<string, unknown>): Bytes {
  return new Bytes(
    native.deriveSecret(readAsymmetricKey(privateKey, "private"), readAsymmetricKey(publicKey, "public")),
  );
}

export class ECDH {
  readonly #kind: KeyKind;
  #key: NativeKey | undefined;

  constructor(curve: string) {
    this.#kind = selectCurve(curve);
  }

  #getKey(): NativeKey {
    if (this.#key !== undefined) return this.#key;
    throw createError("ERR_CRYPTO_INVALID_STATE", "generateKeys() or setPrivateKey() must be called first");
  }

  generateKeys(encoding?: unknown, format?: string): Bytes | string {
    this.#key = native.generateKey(this.#kind, 0, 0);
    return this.getPublicKey(encoding, format);
  }

  setPrivateKey(secret: unknown, encoding?: unknown): void {
    this.#key = native.assembleKey(this.#kind, ["", convertToBytes("the key", secret, encoding)]);
  }

  getPrivateKey(encoding?: unknown): Bytes | string {
    return formatOutput(native.listKeyComponents(this.#getKey(), true)[1], encoding);
  }

  getPublicKey(encoding?: unknown, format = "uncompressed"): Bytes | string {
    const point = new Uint8Array(native.listKeyComponents(this.#getKey(), false)[0]);
    if (format === "uncompressed") return formatOutput(point.buffer, encoding);
    if (format !== "compressed") rejectValue("format", "uncompressed or compressed", format);
    // SEC 1: the tag holds the parity of y, which is left out.
    point[0] = 2 + (point[point.length - 1] & 1);
    return formatOutput(point.buffer.slice(0, (point.length + 1) / 2), encoding);
  }

  computeSecret(point: unknown, inputEncoding?: unknown, outputEncoding?: unknown): Bytes | string {
    const peer = native.assembleKey(this.#kind, [convertToBytes("the public key", point, inputEncoding)]);
    return formatOutput(native.deriveSecret(this.#getKey(), peer), outputEncoding);
  }
}

function generateNativeKey(
  type: string,
  { modulusLength, publicExponent = 65_537, namedCurve }: KeyPairOptions,
): NativeKey {
  if (type === "rsa")
    return native.generateKey(
      "RSA",
      checkInteger("modulusLength", modulusLength),
      checkInteger("publicExponent", publicExponent),
    );
  if (type === "ec") return native.generateKey(selectCurve(namedCurve), 0, 0);
  if (type !== "ed25519" && type !== "x25519") rejectValue("type", "rsa, ec, ed25519 or x25519", type);
  return native.generateKey(type === "ed25519" ? "Ed25519" : "X25519", 0, 0);
}

export function generateKeyPairSync(type: string, options: KeyPairOptions = {}): Record<string, unknown> {
  const key = generateNativeKey(type, options);
  const [publicKey, privateKey] = (["public", "private"] as const).map((keyType) => {
    const [keyObject, encoding] = [createKeyObject({ type: keyType, key }), options[`${keyType}KeyEncoding`]];
    return encoding ? keyObject.export(encoding) : keyObject;
  });
  return { publicKey, privateKey };
}

export function generateKeySync(type: string, { length }: { length: number }): KeyObject {
  if (type !== "aes" && type !== "hmac") rejectValue("type", "aes or hmac", type);
  if (type === "aes" && ![128, 192, 256].includes(length)) rejectValue("length", "128, 192 or 256", length);
  return createKeyObject(generateSecret(checkInteger("length", length, 8) >> 3));
}
