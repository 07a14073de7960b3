// `crypto.subtle`. Each operation runs at once, in the caller's turn, so awaiting one commits nothing.

import { currentSession } from "../context.ts";
import { loadModule } from "../host.ts";
import { defineTag } from "../web-idl.ts";
import { type CryptoKey, getKeyState, type KeyState } from "./crypto-key.ts";
import { native } from "./host.ts";
import { createKeyRequest, exportKey, findAlgorithm, generateKey, importKey } from "./key-management.ts";
import {
  type Algorithm,
  convertErrors,
  convertToCount,
  convertToParameters,
  getInputBytes,
  getNativeHash,
  type Parameters,
  selectHash,
  throwException,
} from "./parameters.ts";

export { CryptoKey } from "./crypto-key.ts";

type Operation = "deriveBits" | "sign" | "transform" | "verify";

/** Checks that `key` belongs to the algorithm and has `usage`, and then runs `operation`. */
function runOperation<T>(
  operation: Operation,
  usage: string,
  source: unknown,
  key: unknown,
  ...inputs: unknown[]
): T {
  const state = getKeyState(key);
  const parameters = convertToParameters(source);
  const algorithm: Algorithm = findAlgorithm(parameters.name);
  const run = algorithm[operation] as (parameters: Parameters, key: KeyState, ...inputs: unknown[]) => T;
  if (algorithm.name !== state.algorithm.name)
    throwException("InvalidAccessError", `the key is for ${state.algorithm.name}, not for ${algorithm.name}`);
  // A key has only usages that its algorithm implements.
  if (!state.usages.includes(usage))
    throwException("InvalidAccessError", `the key does not allow "${usage}"`);
  return convertErrors("OperationError", () => run(parameters, state, ...inputs));
}

export class SubtleCrypto {
  constructor() {
    throw new TypeError("Illegal constructor");
  }

  async digest(algorithm: unknown, data: unknown): Promise<ArrayBuffer> {
    const bytes = getInputBytes(data);
    return native.computeHash(getNativeHash(selectHash(algorithm)), undefined, bytes);
  }

  async generateKey(algorithm: unknown, extractable: boolean, usages: string[]): Promise<object> {
    return generateKey(createKeyRequest(algorithm, extractable, usages));
  }

  async importKey(
    format: string,
    data: unknown,
    algorithm: unknown,
    extractable: boolean,
    usages: string[],
  ): Promise<CryptoKey> {
    return importKey(createKeyRequest(algorithm, extractable, usages), format, data);
  }

  async exportKey(format: string, key: CryptoKey): Promise<object> {
    return exportKey(format, getKeyState(key));
  }

  async sign(algorithm: unknown, key: CryptoKey, data: unknown): Promise<ArrayBuffer> {
    return runOperation("sign", "sign", algorithm, key, getInputBytes(data));
  }

  async verify(algorithm: unknown, key: CryptoKey, signature: unknown, data: unknown): Promise<boolean> {
    return runOperation("verify", "verify", algorithm, key, getInputBytes(data), getInputBytes(signature));
  }

  async encrypt(algorithm: unknown, key: CryptoKey, data: unknown): Promise<ArrayBuffer> {
    return runOperation("transform", "encrypt", algorithm, key, getInputBytes(data), true);
  }

  async decrypt(algorithm: unknown, key: CryptoKey, data: unknown): Promise<ArrayBuffer> {
    return runOperation("transform", "decrypt", algorithm, key, getInputBytes(data), false);
  }

  async deriveBits(algorithm: unknown, key: CryptoKey, length?: number | null): Promise<ArrayBuffer> {
    const bitCount = length === undefined || length === null ? undefined : convertToCount("length", length);
    return runOperation("deriveBits", "deriveBits", algorithm, key, bitCount);
  }

  async deriveKey(
    algorithm: unknown,
    key: CryptoKey,
    derivedAlgorithm: unknown,
    extractable: boolean,
    usages: string[],
  ): Promise<CryptoKey> {
    const request = createKeyRequest(derivedAlgorithm, extractable, usages);
    if (request.algorithm.getKind) throwException("NotSupportedError", "only a secret key can be derived");
    const bitCount = request.algorithm.getKeyLength?.(request.parameters);
    return importKey(request, "raw", runOperation("deriveBits", "deriveKey", algorithm, key, bitCount));
  }

  async wrapKey(
    format: string,
    key: CryptoKey,
    wrappingKey: CryptoKey,
    algorithm: unknown,
  ): Promise<ArrayBuffer> {
    let data: unknown = exportKey(format, getKeyState(key));
    if (!(data instanceof ArrayBuffer)) {
      const json = JSON.stringify(data);
      // AES-KW takes only whole blocks of 8 bytes. The JSON is ASCII.
      const padding =
        getKeyState(wrappingKey).algorithm.name === "AES-KW" ? " ".repeat(-json.length & 7) : "";
      data = new (loadModule("encoding").TextEncoder)().encode(json + padding);
    }
    return runOperation("transform", "wrapKey", algorithm, wrappingKey, getInputBytes(data), true);
  }

  async unwrapKey(
    format: string,
    wrappedKey: unknown,
    unwrappingKey: CryptoKey,
    algorithm: unknown,
    unwrappedAlgorithm: unknown,
    extractable: boolean,
    usages: string[],
  ): Promise<CryptoKey> {
    const request = createKeyRequest(unwrappedAlgorithm, extractable, usages);
    const bytes = runOperation<ArrayBuffer>(
      "transform",
      "unwrapKey",
      algorithm,
      unwrappingKey,
      getInputBytes(wrappedKey),
      false,
    );
    const parseJson = (): unknown => JSON.parse(new (loadModule("encoding").TextDecoder)().decode(bytes));
    return importKey(request, format, format === "jwk" ? convertErrors("DataError", parseJson, true) : bytes);
  }

  timingSafeEqual(left: unknown, right: unknown): boolean {
    if (
      getInputBytes(left).length !== getInputBytes(right).length &&
      currentSession?.entityClass.isDurableObject
    )
      throw new TypeError("timingSafeEqual() takes buffers of equal length");
    return native.compareInConstantTime(getInputBytes(left), getInputBytes(right));
  }
}

defineTag(SubtleCrypto);

export const subtle = Object.create(SubtleCrypto.prototype) as SubtleCrypto;
