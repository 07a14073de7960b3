// The value of a key, without its algorithm and usages, and its JSON Web Key.

import { type KeyKind, native, type NativeKey } from "./host.ts";

export type KeyMaterial =
  | { type: "secret"; bytes: Uint8Array }
  /** A public key can share the native key of its private key. */
  | { type: "public" | "private"; key: NativeKey };

export type Jwk = Record<string, unknown>;

const RSA_MEMBERS = ["n", "e", "d", "p", "q", "dp", "dq", "qi"];
const COORDINATE_SIZES = new Map<unknown, number>([
  ["P-256", 32],
  ["P-384", 48],
  ["P-521", 66],
  ["secp256k1", 32],
]);
const UNCOMPRESSED_POINT_TAG = 4;

export function isEllipticCurve(kind: unknown): boolean {
  return COORDINATE_SIZES.has(kind);
}

export function generateSecret(byteCount: number): KeyMaterial {
  const bytes = new Uint8Array(byteCount);
  native.fillRandom(bytes);
  return { type: "secret", bytes };
}

export function getRsaExponent(key: NativeKey): Uint8Array {
  return new Uint8Array(native.listKeyComponents(key, false)[1]);
}

function decodeMember(jwk: Jwk, name: string): Uint8Array {
  const text = jwk[name];
  if (typeof text !== "string") throw new TypeError(`the JWK has no string "${name}"`);
  // Some providers publish keys in the standard alphabet.
  return Uint8Array.fromBase64(text, { alphabet: /[+/]/.test(text) ? "base64" : "base64url" });
}

function encodeMember(bytes: ArrayBuffer | Uint8Array): string {
  return new Uint8Array(bytes).toBase64({ alphabet: "base64url", omitPadding: true });
}

function decodePoint(jwk: Jwk, size: number): Uint8Array {
  const point = new Uint8Array(1 + 2 * size).fill(UNCOMPRESSED_POINT_TAG, 0, 1);
  for (const [index, name] of ["x", "y"].entries()) {
    const coordinate = decodeMember(jwk, name);
    if (coordinate.length > size) throw new TypeError(`the JWK's "${name}" has more than ${size} bytes`);
    point.set(coordinate, 1 + (index + 1) * size - coordinate.length);
  }
  return point;
}

export function parseJwk(jwk: Jwk): KeyMaterial {
  const { kty, crv } = jwk;
  if (kty === "oct") return { type: "secret", bytes: decodeMember(jwk, "k") };
  const type = jwk.d === undefined ? "public" : "private";
  if (kty === "RSA") {
    const names = type === "private" ? RSA_MEMBERS : RSA_MEMBERS.slice(0, 2);
    return {
      type,
      key: native.assembleKey(
        kty,
        names.map((name) => decodeMember(jwk, name)),
      ),
    };
  }
  const size = COORDINATE_SIZES.get(crv);
  if (kty === "EC" ? size === undefined : kty !== "OKP" || (crv !== "Ed25519" && crv !== "X25519"))
    throw new TypeError(`a JWK with the kty "${String(kty)}" and the crv "${String(crv)}" is not supported`);
  const components = [size === undefined ? decodeMember(jwk, "x") : decodePoint(jwk, size)];
  if (type === "private") components.push(decodeMember(jwk, "d"));
  return { type, key: native.assembleKey(crv as KeyKind, components) };
}

export function formatJwk(material: KeyMaterial): Jwk {
  if (material.type === "secret") return { kty: "oct", k: encodeMember(material.bytes) };
  const { kind } = material.key;
  const components = native.listKeyComponents(material.key, material.type === "private");
  const nameMembers = (names: string[]): Jwk =>
    Object.fromEntries(components.map((bytes, index) => [names[index], encodeMember(bytes)]));
  if (kind === "RSA") return { kty: kind, ...nameMembers(RSA_MEMBERS) };
  const size = COORDINATE_SIZES.get(kind);
  if (size === undefined) return { kty: "OKP", crv: kind, ...nameMembers(["x", "d"]) };
  components.splice(0, 1, components[0].slice(1, 1 + size), components[0].slice(1 + size));
  return { kty: "EC", crv: kind, ...nameMembers(["x", "y", "d"]) };
}
