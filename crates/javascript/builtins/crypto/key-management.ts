// The generation, import and export of WebCrypto's keys.

import { viewBytes } from "../host.ts";
import { createCryptoKey, type CryptoKey, type KeyState } from "./crypto-key.ts";
import { native } from "./host.ts";
import { formatJwk, generateSecret, type Jwk, type KeyMaterial, parseJwk } from "./key-material.ts";
import {
  type Algorithm,
  convertErrors,
  convertToParameters,
  type Parameters,
  readBytes,
  readCount,
  readHash,
  throwException,
} from "./parameters.ts";
import { PUBLIC_KEY_ALGORITHMS } from "./public-key-algorithms.ts";
import { SECRET_ALGORITHMS } from "./secret-algorithms.ts";

/** What a caller asks of a new key. */
export interface KeyRequest {
  algorithm: Algorithm;
  parameters: Parameters;
  isExtractable: boolean;
  usages: string[];
}

const ALGORITHMS = new Map(
  [...SECRET_ALGORITHMS, ...PUBLIC_KEY_ALGORITHMS].map((algorithm) => [
    algorithm.name.toUpperCase(),
    algorithm,
  ]),
);
/** In the order in which a key lists them. */
const USAGES = ["encrypt", "decrypt", "sign", "verify", "deriveKey", "deriveBits", "wrapKey", "unwrapKey"];
const FORMATS = ["raw", "jwk", "spki", "pkcs8"];

export function findAlgorithm(name: unknown): Algorithm {
  return (
    ALGORITHMS.get(`${name}`.toUpperCase()) ??
    throwException("NotSupportedError", `the algorithm ${String(name)} is not supported`)
  );
}

export function createKeyRequest(
  source: unknown,
  extractable: unknown,
  usages: Iterable<string>,
): KeyRequest {
  if (typeof usages !== "object") throw new TypeError("keyUsages must be an array");
  const parameters = convertToParameters(source);
  const algorithm = findAlgorithm(parameters.name);
  return { algorithm, parameters, isExtractable: Boolean(extractable), usages: [...usages] };
}

function selectFormat(format: unknown): string {
  const name = `${format}`.toLowerCase();
  if (FORMATS.includes(name)) return name;
  throwException("NotSupportedError", `the format ${name} is not supported; expected ${FORMATS.join(", ")}`);
}

function checkUsages({ algorithm, usages }: KeyRequest, types: KeyMaterial["type"][]): void {
  const allowedUsages = types.flatMap((type) => algorithm.usages[type] ?? []);
  const subject = `a ${types[0]} key for ${algorithm.name}`;
  for (const usage of usages)
    if (!allowedUsages.includes(usage))
      throwException("SyntaxError", `${subject} cannot have the usage "${usage}"`);
  if (types[0] !== "public" && !algorithm.usages[types[0]]?.some((usage) => usages.includes(usage)))
    throwException(
      "SyntaxError",
      `${subject} needs one of the usages ${algorithm.usages[types[0]]?.join(", ")}`,
    );
}

function createKeyState(
  { algorithm, parameters, isExtractable, usages }: KeyRequest,
  material: KeyMaterial,
): KeyState {
  return {
    material,
    algorithm: { name: algorithm.name, ...algorithm.describeKey(parameters, material as never) },
    isExtractable,
    usages: USAGES.filter(
      (usage) => usages.includes(usage) && algorithm.usages[material.type]?.includes(usage),
    ),
  };
}

export function generateKey(request: KeyRequest): CryptoKey | Record<"privateKey" | "publicKey", CryptoKey> {
  const { algorithm, parameters } = request;
  if (algorithm.getKeyLength) {
    checkUsages(request, ["secret"]);
    const material = generateSecret(Math.ceil(algorithm.getKeyLength(parameters) / 8));
    return createCryptoKey(createKeyState(request, material));
  }
  const kind =
    algorithm.getKind?.(parameters) ??
    throwException("NotSupportedError", `${algorithm.name} generates no keys`);
  checkUsages(request, ["private", "public"]);
  let [bitCount, exponent] = [0, 0];
  if (kind === "RSA") {
    readHash(parameters);
    bitCount = readCount(parameters, "modulusLength");
    exponent = readBytes(parameters, "publicExponent").reduce((value, byte) => 256 * value + byte, 0);
    if (exponent >= 2 ** 32) throwException("OperationError", "publicExponent must be less than 2^32");
  }
  const key = convertErrors("OperationError", () => native.generateKey(kind, bitCount, exponent));
  return {
    publicKey: createCryptoKey(createKeyState({ ...request, isExtractable: true }, { type: "public", key })),
    privateKey: createCryptoKey(createKeyState(request, { type: "private", key })),
  };
}

/** Also converts the keys of `node:crypto`. */
export function importMaterial(request: KeyRequest, material: KeyMaterial): KeyState {
  const { algorithm, parameters } = request;
  const [expectedKind, kind] = [
    algorithm.getKind?.(parameters),
    "key" in material ? material.key.kind : undefined,
  ];
  if (kind !== expectedKind)
    throwException("DataError", `the key must be ${expectedKind ?? "secret"}, but it is ${kind ?? "secret"}`);
  checkUsages(request, [material.type]);
  if (request.isExtractable && material.type === "secret" && !algorithm.getKeyLength)
    throwException("SyntaxError", `a key for ${algorithm.name} cannot be extractable`);
  return createKeyState(request, material);
}

function importJwk(request: KeyRequest, jwk: Jwk): KeyState {
  if (Object(jwk) !== jwk || ArrayBuffer.isView(jwk) || jwk instanceof ArrayBuffer)
    throwException("DataError", "a JWK must be an object");
  const state = importMaterial(
    request,
    convertErrors("DataError", () => parseJwk(jwk), true),
  );
  const { algorithm, isExtractable, usages } = request;
  const { alg, ext, key_ops: operations, use } = jwk;
  const rejectMember = (name: string): never =>
    throwException("DataError", `the JWK's "${name}" does not allow this use of ${algorithm.name}`);
  if (use !== undefined && usages.length > 0 && use !== (algorithm.sign ? "sig" : "enc")) rejectMember("use");
  if (operations !== undefined) {
    const isSet = Array.isArray(operations) && new Set(operations).size === operations.length;
    if (!isSet || !usages.every((usage) => operations.includes(usage))) rejectMember("key_ops");
  }
  if (ext === false && isExtractable) rejectMember("ext");
  if (alg !== undefined && algorithm.listJwkNames?.(state.algorithm).includes(alg as string) === false)
    rejectMember("alg");
  return state;
}

export function importKey(request: KeyRequest, formatName: unknown, data: unknown): CryptoKey {
  const { algorithm, parameters } = request;
  const [format, kind] = [selectFormat(formatName), algorithm.getKind?.(parameters)];
  const isSupported = kind
    ? format !== "raw" || kind !== "RSA"
    : format === "raw" || (format === "jwk" && algorithm.getKeyLength);
  if (!isSupported)
    throwException("NotSupportedError", `${algorithm.name} has no keys in the format ${format}`);
  if (format === "jwk") return createCryptoKey(importJwk(request, data as Jwk));
  const bytes = viewBytes(data);
  const material = convertErrors("DataError", (): KeyMaterial => {
    if (kind === undefined) return { type: "secret", bytes: new Uint8Array(bytes) };
    if (format === "pkcs8") return { type: "private", key: native.parseKey(format, bytes) };
    return {
      type: "public",
      key: format === "raw" ? native.assembleKey(kind, [bytes]) : native.parseKey("spki", bytes),
    };
  });
  return createCryptoKey(importMaterial(request, material));
}

export function exportKey(formatName: unknown, state: KeyState): ArrayBuffer | Jwk {
  const { material, algorithm } = state;
  const format = selectFormat(formatName);
  if (!state.isExtractable) throwException("InvalidAccessError", "the key is not extractable");
  if (format === "jwk") {
    const alg =
      algorithm.name === "ECDSA" ? undefined : findAlgorithm(algorithm.name).listJwkNames?.(algorithm)[0];
    return { ...formatJwk(material), key_ops: [...state.usages], ext: true, ...(alg && { alg }) };
  }
  if (material.type === "secret") {
    if (format === "raw") return material.bytes.slice().buffer;
    throwException("NotSupportedError", `${algorithm.name} has no keys in the format ${format}`);
  }
  if (
    (format === "pkcs8") !== (material.type === "private") ||
    (format === "raw" && material.key.kind === "RSA")
  )
    throwException(
      "InvalidAccessError",
      `a ${material.type} key for ${algorithm.name} has no format ${format}`,
    );
  if (format === "raw") return native.listKeyComponents(material.key, false)[0];
  return native.formatKey(material.key, format as "pkcs8" | "spki");
}
