// Hashes, HMAC and key derivation.

import { native } from "../../../crypto/host.ts";
import { Bytes } from "../buffer.ts";
import { checkInteger, createError } from "../errors.ts";
import { readSecretKey } from "./keys.ts";
import { convertToInput, formatOutput, selectHash } from "./values.ts";

const DEFAULT_SCRYPT_MEMORY_BYTES = 32 << 20;

export class Hash {
  #hasher: object | undefined;
  #result: Bytes | undefined;
  #encoding: unknown;

  constructor(hasher: object) {
    this.#hasher = hasher;
  }

  #getHasher(): object {
    if (this.#hasher !== undefined) return this.#hasher;
    throw createError("ERR_CRYPTO_HASH_FINALIZED", "Digest already called");
  }

  update(data: unknown, encoding?: unknown): this {
    native.updateHasher(this.#getHasher(), convertToInput("data", data, encoding));
    return this;
  }

  digest(encoding?: unknown): Bytes | string {
    const output = native.finishHasher(this.#getHasher());
    this.#hasher = undefined;
    return formatOutput(output, encoding);
  }

  copy(): Hash {
    return new Hash(native.copyHasher(this.#getHasher()));
  }

  // The synchronous part of a stream's interface.

  setEncoding(encoding: unknown): this {
    this.#encoding = encoding;
    return this;
  }

  write(data: unknown, encoding?: unknown): boolean {
    return Boolean(this.update(data, encoding));
  }

  end(data?: unknown, encoding?: unknown): this {
    if (data !== undefined) this.update(data, encoding);
    this.#result = this.digest() as Bytes;
    return this;
  }

  read(): Bytes | string | null {
    const result = this.#result;
    this.#result = undefined;
    return result ? formatOutput(result.buffer, this.#encoding) : null;
  }
}

export class Hmac extends Hash {}

export function createHash(name: unknown): Hash {
  return new Hash(native.createHasher(selectHash(name), undefined));
}

export function createHmac(name: unknown, key: unknown, options?: { encoding?: string }): Hmac {
  return new Hmac(native.createHasher(selectHash(name), readSecretKey(key, options?.encoding)));
}

export function hash(name: unknown, data: unknown, encoding = "hex"): Bytes | string {
  return formatOutput(
    native.computeHash(selectHash(name), undefined, convertToInput("data", data)),
    encoding,
  );
}

export function pbkdf2Sync(
  password: unknown,
  salt: unknown,
  iterations: number,
  length: number,
  name: unknown,
): Bytes {
  const inputs = [convertToInput("password", password), convertToInput("salt", salt)] as const;
  const counts = [checkInteger("iterations", iterations, 1), checkInteger("keylen", length)] as const;
  return new Bytes(native.derivePbkdf2(selectHash(name), ...inputs, ...counts));
}

export function hkdfSync(
  name: unknown,
  key: unknown,
  salt: unknown,
  info: unknown,
  length: number,
): ArrayBuffer {
  const inputs = [readSecretKey(key), convertToInput("salt", salt), convertToInput("info", info)] as const;
  return native.deriveHkdf(selectHash(name), ...inputs, checkInteger("keylen", length));
}

export function scryptSync(
  password: unknown,
  salt: unknown,
  length: number,
  options: Record<string, number> = {},
): Bytes {
  const costs = {
    N: checkInteger("N", (options.N ?? options.cost) || 16_384),
    r: checkInteger("r", (options.r ?? options.blockSize) || 8),
    p: checkInteger("p", (options.p ?? options.parallelization) || 1),
    maxmem: checkInteger("maxmem", options.maxmem || DEFAULT_SCRYPT_MEMORY_BYTES, 0, Number.MAX_SAFE_INTEGER),
  };
  const inputs = [
    convertToInput("password", password),
    convertToInput("salt", salt),
    checkInteger("keylen", length),
  ] as const;
  try {
    return new Bytes(native.deriveScrypt(costs, ...inputs));
  } catch (error) {
    const message = `invalid scrypt parameters: ${(error as Error).message}`;
    throw createError("ERR_CRYPTO_INVALID_SCRYPT_PARAMS", message, RangeError);
  }
}
