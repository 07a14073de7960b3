// What the algorithms of WebCrypto have in common, and the conversion of their parameters.

import { viewBytes } from "../host.ts";
import type { KeyAlgorithm, KeyState } from "./crypto-key.ts";
import type { KeyKind } from "./host.ts";
import type { KeyMaterial } from "./key-material.ts";

export type Parameters = Record<string, unknown>;

export interface Algorithm {
  name: string;
  /** By the type of key. */
  usages: Partial<Record<KeyMaterial["type"], string[]>>;
  /** Returns the members of a key's `algorithm` besides `name`. It throws unless `material` suits `parameters`. */
  describeKey(parameters: Parameters, material: never): Omit<KeyAlgorithm, "name">;
  /** The kind of an asymmetric key. */
  getKind?(parameters: Parameters): KeyKind;
  /** The bits of a secret key that is generated or derived. */
  getKeyLength?(parameters: Parameters): number;
  /** The values that a JWK's `alg` may have. An export has the first. */
  listJwkNames?(algorithm: KeyAlgorithm): string[];
  sign?(parameters: Parameters, key: KeyState, data: Uint8Array): ArrayBuffer;
  verify?(parameters: Parameters, key: KeyState, data: Uint8Array, signature: Uint8Array): boolean;
  transform?(parameters: Parameters, key: KeyState, data: Uint8Array, isEncrypting: boolean): ArrayBuffer;
  deriveBits?(parameters: Parameters, key: KeyState, bitCount: number | undefined): ArrayBuffer;
}

/** The native name and the block size in bits of each hash. workerd has MD5 too. */
const HASHES = new Map<string, [nativeName: string, blockBits: number]>([
  ["SHA-1", ["sha1", 512]],
  ["SHA-256", ["sha256", 512]],
  ["SHA-384", ["sha384", 1024]],
  ["SHA-512", ["sha512", 1024]],
  ["MD5", ["md5", 512]],
]);

/** Like `viewBytes`, without a new view of a `Uint8Array`. */
export function getInputBytes(source: unknown): Uint8Array {
  return source instanceof Uint8Array ? source : viewBytes(source);
}

export function throwException(name: string, message: string): never {
  throw new DOMException(message, name);
}

/** Gives the plain errors of `operation`, which come from the native functions, the name of a `DOMException`. */
export function convertErrors<T>(name: string, operation: () => T, convertsAll = false): T {
  try {
    return operation();
  } catch (error) {
    if (!(error instanceof Error) || (error.name !== "Error" && !convertsAll)) throw error;
    throwException(name, error.message);
  }
}

export function convertToParameters(algorithm: unknown): Parameters {
  if (typeof algorithm !== "object" || algorithm === null) return { name: `${algorithm}` };
  if (!("name" in algorithm) || algorithm.name === undefined)
    throw new TypeError("the algorithm has no name");
  return algorithm;
}

/** Returns the name in the specification's spelling. */
export function selectHash(algorithm: unknown): string {
  const name = `${convertToParameters(algorithm).name}`.toUpperCase();
  if (HASHES.has(name)) return name;
  throwException(
    "NotSupportedError",
    `the hash ${name} is not supported; expected ${[...HASHES.keys()].join(", ")}`,
  );
}

export function getNativeHash(name: string | undefined): string {
  return HASHES.get(name as string)?.[0] as string;
}

export function getBlockBits(name: string): number {
  return HASHES.get(name)?.[1] as number;
}

export function readMember(parameters: Parameters, name: string): unknown {
  const value = parameters[name];
  if (value === undefined) throw new TypeError(`the algorithm ${String(parameters.name)} requires "${name}"`);
  return value;
}

export function readHash(parameters: Parameters): string {
  return selectHash(readMember(parameters, "hash"));
}

export function readBytes(parameters: Parameters, name: string, isOptional = false): Uint8Array {
  return isOptional && parameters[name] === undefined
    ? new Uint8Array()
    : getInputBytes(readMember(parameters, name));
}

export function convertToCount(name: string, value: unknown): number {
  const count = Math.trunc(Number(value));
  if (count >= 0 && count < 2 ** 31) return count;
  throw new TypeError(`${name} must be from 0 to ${2 ** 31 - 1}, but it is ${String(value)}`);
}

export function readCount(parameters: Parameters, name: string, defaultCount?: number): number {
  return convertToCount(name, parameters[name] ?? defaultCount ?? readMember(parameters, name));
}
