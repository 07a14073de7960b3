// User tokens: JSON Web Tokens, signed with HS256.

import type { Env } from "../index.ts";
import { HttpError } from "./http.ts";

const TOKEN_TTL_SECONDS = 365 * 86_400;

export interface User {
  id: string;
  name: string;
}

interface Claims {
  sub: string;
  name: string;
  exp: number;
}

const encoder = new TextEncoder();

/** Each isolate reads the key once. */
let cachedKey: CryptoKey | undefined;

async function loadKey(env: Env): Promise<CryptoKey> {
  if (cachedKey !== undefined) return cachedKey;
  const stub = env.Storefront.getByName("main", { idempotencyKey: crypto.randomUUID() });
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  cachedKey = await crypto.subtle.importKey("raw", await stub.getSigningKey(), algorithm, false, [
    "sign",
    "verify",
  ]);
  return cachedKey;
}

const encodeBase64 = (bytes: Uint8Array): string =>
  bytes.toBase64({ alphabet: "base64url", omitPadding: true });
const decodeBase64 = (text: string): Uint8Array<ArrayBuffer> =>
  Uint8Array.fromBase64(text, { alphabet: "base64url" });
const encodeJson = (value: object): string => encodeBase64(encoder.encode(JSON.stringify(value)));

export async function issueToken(env: Env, { id, name }: User): Promise<string> {
  const claims: Claims = { sub: id, name, exp: Math.floor(Date.now() / 1000) + TOKEN_TTL_SECONDS };
  const content = `${encodeJson({ alg: "HS256", typ: "JWT" })}.${encodeJson(claims)}`;
  const signature = await crypto.subtle.sign("HMAC", await loadKey(env), encoder.encode(content));
  return `${content}.${encodeBase64(new Uint8Array(signature))}`;
}

/** Returns the user of the request's token. The algorithm is fixed, so the token's header is never read. */
export async function authenticateUser(env: Env, request: Request): Promise<User> {
  const match = /^Bearer ([\w-]+\.([\w-]+))\.([\w-]{43})$/i.exec(request.headers.get("Authorization") ?? "");
  if (match === null)
    throw new HttpError(401, "the request needs the header Authorization: Bearer <user token>");
  const [, content, payload, signature] = match;
  if (
    !(await crypto.subtle.verify(
      "HMAC",
      await loadKey(env),
      decodeBase64(signature),
      encoder.encode(content),
    ))
  )
    throw new HttpError(401, "the token's signature is invalid");
  const { sub, name, exp } = JSON.parse(new TextDecoder().decode(decodeBase64(payload))) as Claims;
  if (exp * 1000 <= Date.now()) throw new HttpError(401, "the token has expired");
  return { id: sub, name };
}
