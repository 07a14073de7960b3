// The functions of `src/host/crypto.rs`, which WebCrypto and `node:crypto` share.

import { host } from "../host.ts";

/** A string stands for its UTF-8. */
export type Input = Uint8Array | string;

export type KeyKind = "RSA" | "P-256" | "P-384" | "P-521" | "secp256k1" | "Ed25519" | "X25519";

export type DerFormat = "spki" | "pkcs8" | "pkcs1-public" | "pkcs1-private" | "sec1" | "certificate";

/** A public key, or a private key with its public key. */
export interface NativeKey {
  readonly kind: KeyKind;
  readonly bitCount: number;
}

export interface SignatureOptions {
  hash?: string;
  /** Selects RSA-PSS. */
  saltLength?: number;
  isDer: boolean;
}

/** A ciphertext ends with a tag of `tagLength` bytes. */
type MessageTransform = (
  cipher: string,
  key: Input,
  iv: Input,
  data: Input,
  tagLength: number,
  associatedData: Input | undefined,
) => ArrayBuffer;

/** Hashes and ciphers have the names of OpenSSL, in lower case. */
export const native = host.loadExtension("crypto") as {
  fillRandom(bytes: Uint8Array): void;
  generateUuid(): string;
  compareInConstantTime(left: Input, right: Input): boolean;

  computeHash(hash: string, hmacKey: Input | undefined, data: Input): ArrayBuffer;
  createHasher(hash: string, hmacKey: Input | undefined): object;
  copyHasher(hasher: object): object;
  updateHasher(hasher: object, data: Input): void;
  finishHasher(hasher: object): ArrayBuffer;
  derivePbkdf2(
    hash: string,
    password: Input,
    salt: Input,
    iterationCount: number,
    length: number,
  ): ArrayBuffer;
  deriveHkdf(hash: string, secret: Input, salt: Input, info: Input, length: number): ArrayBuffer;
  deriveScrypt(
    options: Record<"N" | "r" | "p" | "maxmem", number>,
    password: Input,
    salt: Input,
    length: number,
  ): ArrayBuffer;

  encryptMessage: MessageTransform;
  decryptMessage: MessageTransform;
  createCipher(name: string, key: Input, iv: Input, isEncrypting: boolean): object;
  updateCipher(cipher: object, data: Input, isLast: boolean): ArrayBuffer;
  addAssociatedData(cipher: object, data: Input): void;
  setPadding(cipher: object, hasPadding: boolean): void;
  setTag(cipher: object, tag: Input): void;
  getTag(cipher: object): ArrayBuffer;
  transformWrappedKey(key: Input, data: Input, isWrapping: boolean): ArrayBuffer;

  generateKey(kind: KeyKind, rsaBitCount: number, rsaExponent: number): NativeKey;
  parseKey(format: DerFormat, der: Input): NativeKey;
  formatKey(key: NativeKey, format: DerFormat): ArrayBuffer;
  /** `src/crypto/key_components.rs` lists the components. */
  assembleKey(kind: KeyKind, components: Input[]): NativeKey;
  listKeyComponents(key: NativeKey, includesPrivate: boolean): ArrayBuffer[];
  sign(key: NativeKey, options: SignatureOptions, message: Input): ArrayBuffer;
  verify(key: NativeKey, options: SignatureOptions, message: Input, signature: Input): boolean;
  /** Without `oaepHash`, the padding is that of PKCS #1 v1.5. */
  transformRsa(
    key: NativeKey,
    oaepHash: string | undefined,
    label: Input,
    data: Input,
    isEncrypting: boolean,
  ): ArrayBuffer;
  deriveSecret(key: NativeKey, peer: NativeKey): ArrayBuffer;
};
