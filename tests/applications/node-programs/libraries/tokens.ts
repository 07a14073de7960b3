import * as jose from "jose";
import jsonwebtoken from "jsonwebtoken";
import { customAlphabet, nanoid } from "nanoid";
import Stripe from "stripe";
import * as uuid from "uuid";
import { z } from "zod";

export interface Tokens {
  /** Serves the public keys of `signed`. */
  jwksUrl: string;
  signed: string[];
  encrypted: [privateJwk: jose.JWK, token: string][];
}

const SIGNATURE_ALGORITHMS = ["RS256", "PS384", "ES256", "ES512", "EdDSA"];
const ENCRYPTION_ALGORITHMS = [
  ["RSA-OAEP-256", "A256GCM"],
  ["ECDH-ES+A128KW", "A128CBC-HS256"],
  ["ECDH-ES", "A192GCM", "X25519"],
];
const CLAIMS = { sub: "ada", seat: "12é" };
const SECRET = "a secret of at least thirty-two bytes";

function describeFailure(error: Error & { code?: string; type?: string }): string {
  return `throws ${error.code ?? error.type ?? error.name}`;
}

async function catchFailure(action: () => unknown): Promise<unknown> {
  try {
    return await action();
  } catch (error) {
    return describeFailure(error as Error);
  }
}

function damageToken(token: string): string {
  return token.slice(0, -9) + (token.at(-9) === "A" ? "B" : "A") + token.slice(-8);
}

export async function issueTokens(): Promise<Omit<Tokens, "jwksUrl"> & jose.JSONWebKeySet> {
  const [keys, signed, encrypted] = [[] as jose.JWK[], [] as string[], [] as Tokens["encrypted"]];
  for (const alg of SIGNATURE_ALGORITHMS) {
    const { publicKey, privateKey } = await jose.generateKeyPair(alg, { extractable: true });
    const kid = await jose.calculateJwkThumbprint(publicKey);
    keys.push({
      ...(await jose.exportJWK(await jose.importSPKI(await jose.exportSPKI(publicKey), alg))),
      kid,
      alg,
    });
    const signingKey = await jose.importPKCS8(await jose.exportPKCS8(privateKey), alg);
    signed.push(await new jose.SignJWT(CLAIMS).setProtectedHeader({ alg, kid }).sign(signingKey));
  }
  for (const [alg, enc, crv] of ENCRYPTION_ALGORITHMS) {
    const { publicKey, privateKey } = await jose.generateKeyPair(alg, { extractable: true, crv });
    const token = await new jose.EncryptJWT(CLAIMS).setProtectedHeader({ alg, enc }).encrypt(publicKey);
    encrypted.push([{ ...(await jose.exportJWK(privateKey)), alg }, token]);
  }
  return { keys, signed, encrypted };
}

export async function readTokens({ jwksUrl, signed, encrypted }: Tokens): Promise<unknown[][]> {
  const keySet = jose.createRemoteJWKSet(new URL(jwksUrl));
  const readers = [
    ...signed.map((token) => [token, (text: string) => jose.jwtVerify(text, keySet)] as const),
    ...encrypted.map(
      ([jwk, token]) =>
        [token, async (text: string) => jose.jwtDecrypt(text, await jose.importJWK(jwk))] as const,
    ),
  ];
  const results = [];
  for (const [token, read] of readers)
    results.push([(await read(token)).payload, await read(damageToken(token)).catch(describeFailure)]);
  return results;
}

export async function useSharedSecrets(): Promise<unknown[]> {
  const secret = new TextEncoder().encode(SECRET).subarray(0, 32);
  const token = await new jose.SignJWT(CLAIMS)
    .setProtectedHeader({ alg: "HS256" })
    .setExpirationTime(1)
    .sign(secret);
  const results = [token, await jose.jwtVerify(token, secret).catch(describeFailure)];
  for (const alg of ["dir", "A256KW", "A256GCMKW", "PBES2-HS256+A128KW"]) {
    const ciphertext = await new jose.EncryptJWT(CLAIMS)
      .setProtectedHeader({ alg, enc: "A256GCM" })
      .encrypt(secret);
    results.push(
      JSON.stringify((await jose.jwtDecrypt(ciphertext, secret, { keyManagementAlgorithms: [alg] })).payload),
    );
  }
  return results;
}

export async function useJsonWebToken(
  pems: Record<string, [publicKey: string, privateKey: string]>,
): Promise<unknown[]> {
  const results: unknown[] = [];
  for (const [algorithm, [publicKey, privateKey]] of Object.entries({ ...pems, HS256: [SECRET, SECRET] })) {
    const options = { algorithm: algorithm as "HS256", noTimestamp: true };
    const token = jsonwebtoken.sign(CLAIMS, privateKey, options);
    const laterToken = await new Promise<string | undefined>((resolve) =>
      jsonwebtoken.sign(CLAIMS, privateKey, options, (_, text) => resolve(text)),
    );
    results.push(/^[HR]S/.test(algorithm) ? token : token.length);
    for (const text of [token, laterToken as string, damageToken(token)])
      results.push(await catchFailure(() => jsonwebtoken.verify(text, publicKey)));
  }
  return results;
}

export async function useStripe({
  payload,
  header,
  port,
}: {
  payload: string;
  header: string;
  port: number;
}): Promise<unknown[]> {
  const stripe = new Stripe("sk_test_key", {
    host: "127.0.0.1",
    port,
    protocol: "http",
    maxNetworkRetries: 0,
  });
  const readEvent = (text: string): Promise<unknown> =>
    stripe.webhooks.constructEventAsync(text, header, SECRET).catch(describeFailure);
  return [
    await readEvent(payload),
    await readEvent(`${payload} `),
    { ...(await stripe.paymentIntents.create({ amount: 1200, currency: "eur", metadata: CLAIMS })) },
  ];
}

export function useSmallLibraries(): unknown[] {
  const schema = z.object({
    id: z.uuid(),
    email: z.email(),
    photo: z.base64(),
    url: z.url(),
    seats: z.array(z.int().min(1)),
  });
  const booking = {
    id: uuid.v3("a", uuid.v3.URL),
    email: "ada@seats.test",
    photo: "AP8=",
    url: "https://seats.test",
    seats: [1],
  };
  return [
    [uuid.v1(), uuid.v4(), uuid.v7()].map(uuid.version),
    uuid.v5("seats.test", uuid.v5.DNS),
    [nanoid().length, customAlphabet("x", 5)()],
    schema.parse(booking),
    schema
      .safeParse({ ...booking, email: "ada", photo: "*", seats: [0] })
      .error?.issues.map(({ message }) => message),
  ];
}
