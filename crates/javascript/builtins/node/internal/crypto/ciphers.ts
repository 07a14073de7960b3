// Symmetric ciphers.

import { native } from "../../../crypto/host.ts";
import { host } from "../../../host.ts";
import { Bytes, convertToBytes } from "../buffer.ts";
import { getEncoding } from "../codecs.ts";
import { createError, rejectValue } from "../errors.ts";
import { readSecretKey } from "./keys.ts";
import { convertToInput } from "./values.ts";

interface Decoder {
  write(bytes: Bytes): string;
  end(bytes: Bytes): string;
}

interface CipherOptions {
  authTagLength?: number;
}

export const CIPHERS = [128, 192, 256]
  .flatMap((bitCount) => ["cbc", "cfb", "ctr", "ecb", "gcm", "ofb"].map((mode) => `aes-${bitCount}-${mode}`))
  .concat("chacha20-poly1305", "des-ede3-cbc");

const TAG_LENGTHS = [4, 8, 12, 13, 14, 15, 16];

/** A character can span two results, so a cipher keeps one decoder. */
function createDecoder(encoding: string): Decoder {
  const { StringDecoder } = host.importModule("pindb:builtins/node/string_decoder.ts");
  const decoder = new (StringDecoder as new (encoding: string) => Decoder)(encoding.replace("url", ""));
  if (encoding !== "base64url") return decoder;
  const convert = (text: string): string =>
    text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  return { write: (bytes) => convert(decoder.write(bytes)), end: (bytes) => convert(decoder.end(bytes)) };
}

class Cipher {
  readonly #cipher: object;
  readonly #isEncrypting: boolean;
  readonly #isAuthenticated: boolean;
  readonly #tagLength: number;
  #decoder: Decoder | undefined;
  #hasTag = false;
  #isFinished = false;

  constructor(isEncrypting: boolean, algorithm: string, key: unknown, iv: unknown, options?: CipherOptions) {
    const name = String(algorithm)
      .toLowerCase()
      .replace(/^aes-?(\d+)$/, "aes-$1-cbc");
    if (!CIPHERS.includes(name))
      throw createError("ERR_CRYPTO_UNKNOWN_CIPHER", `the cipher ${name} is not supported`);
    this.#isEncrypting = isEncrypting;
    this.#isAuthenticated = /gcm|poly1305/.test(name);
    this.#tagLength = options?.authTagLength ?? 16;
    if (!TAG_LENGTHS.includes(this.#tagLength))
      rejectValue("authTagLength", `one of ${TAG_LENGTHS.join(", ")}`, this.#tagLength);
    const inputs = [readSecretKey(key), iv === null ? "" : convertToInput("iv", iv)] as const;
    try {
      this.#cipher = native.createCipher(name, ...inputs, isEncrypting);
    } catch (error) {
      const { message } = error as Error;
      throw message.startsWith("the key")
        ? createError("ERR_CRYPTO_INVALID_KEYLEN", message, RangeError)
        : createError("ERR_CRYPTO_INVALID_IV", message, TypeError);
    }
  }

  #checkState(method: string, isValid = !this.#isFinished): object {
    if (isValid) return this.#cipher;
    throw createError("ERR_CRYPTO_INVALID_STATE", `${method}() is not valid in this state of the cipher`);
  }

  #formatOutput(output: ArrayBuffer, encoding: unknown): Bytes | string {
    if (!encoding || encoding === "buffer") return new Bytes(output);
    this.#decoder ??= createDecoder(getEncoding(encoding));
    return this.#decoder[this.#isFinished ? "end" : "write"](new Bytes(output));
  }

  update(data: unknown, inputEncoding?: unknown, outputEncoding?: unknown): Bytes | string {
    const input = convertToInput("data", data, inputEncoding);
    return this.#formatOutput(native.updateCipher(this.#checkState("update"), input, false), outputEncoding);
  }

  final(outputEncoding?: unknown): Bytes | string {
    const cipher = this.#checkState("final");
    this.#isFinished = true;
    if (this.#isAuthenticated && !this.#isEncrypting && !this.#hasTag)
      throw new Error("unable to authenticate data: setAuthTag() must precede final()");
    return this.#formatOutput(native.updateCipher(cipher, "", true), outputEncoding);
  }

  setAutoPadding(hasPadding = true): this {
    native.setPadding(this.#checkState("setAutoPadding"), Boolean(hasPadding));
    return this;
  }

  setAAD(data: unknown, options?: { encoding?: string }): this {
    native.addAssociatedData(this.#checkState("setAAD"), convertToInput("data", data, options?.encoding));
    return this;
  }

  getAuthTag(): Bytes {
    const cipher = this.#checkState("getAuthTag", this.#isFinished && this.#isEncrypting);
    return new Bytes(native.getTag(cipher).slice(0, this.#tagLength));
  }

  /** A short tag is easier to forge, so it needs the option `authTagLength`. */
  setAuthTag(tag: unknown, encoding?: unknown): this {
    const cipher = this.#checkState("setAuthTag", !this.#isFinished && !this.#isEncrypting && !this.#hasTag);
    const bytes = convertToBytes("the tag", tag, encoding);
    if (bytes.length !== this.#tagLength) {
      const message = `the tag has ${bytes.length} bytes, but authTagLength is ${this.#tagLength}`;
      throw createError("ERR_CRYPTO_INVALID_AUTH_TAG", message, TypeError);
    }
    native.setTag(cipher, bytes);
    this.#hasTag = true;
    return this;
  }
}

export function createCipheriv(
  algorithm: string,
  key: unknown,
  iv: unknown,
  options?: CipherOptions,
): object {
  return new Cipher(true, algorithm, key, iv, options);
}

export function createDecipheriv(
  algorithm: string,
  key: unknown,
  iv: unknown,
  options?: CipherOptions,
): object {
  return new Cipher(false, algorithm, key, iv, options);
}
