// Libraries that need WebCrypto or Node.js modules must run unchanged, with the results that they have on workerd.

import assert from "node:assert/strict";
import { createHmac, generateKeyPair } from "node:crypto";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { promisify } from "node:util";

import { SignJWT } from "jose";

import { Cluster } from "./cluster.ts";
import { startHttpServer } from "./http-server.ts";
import type { issueTokens } from "./node-programs/libraries/tokens.ts";
import { startWorkerd } from "./workerd.ts";

const PROGRAM_DIRECTORY = join(import.meta.dirname, "node-programs/libraries");
const CLAIMS = { sub: "ada", seat: "12é" };
// Node.js 20 deadlocks if it collects the job of a synchronous key generation during that key's export.
const createKeyPair = promisify(generateKeyPair);

const workerd = await startWorkerd(PROGRAM_DIRECTORY, ["Library"]);
const pindb = await Cluster.start(PROGRAM_DIRECTORY);
after(() => Promise.all([workerd.stop(), pindb.stop()]));

/** Returns the results, after it has checked that both platforms have the same. */
async function runOnBoth<T = unknown>(name: string, input: unknown = null): Promise<T[]> {
  const [expected, actual] = await Promise.all(
    [workerd, pindb].map((platform) => platform.callMethod<T[]>(`Library/${name}`, "run", name, input)),
  );
  assert.deepEqual(actual, expected);
  return actual;
}

for (const [name, issuer] of Object.entries({ workerd, pindb }))
  test(`jose reads the tokens of ${name}, with a remote key set`, async () => {
    const { keys, ...tokens } = await issuer.callMethod<Awaited<ReturnType<typeof issueTokens>>>(
      "Library/issuer",
      "run",
      "issueTokens",
    );
    const jwksUrl = await startHttpServer((_, response) => response.end(JSON.stringify({ keys })));
    assert.deepEqual(await runOnBoth("readTokens", { ...tokens, jwksUrl }), [
      ...Array<unknown>(5).fill([CLAIMS, "throws ERR_JWS_SIGNATURE_VERIFICATION_FAILED"]),
      ...Array<unknown>(3).fill([CLAIMS, "throws ERR_JWE_DECRYPTION_FAILED"]),
    ]);
  });

test("jose with shared secrets", async () => {
  const [, ...results] = await runOnBoth("useSharedSecrets");
  assert.deepEqual(results, ["throws ERR_JWT_EXPIRED", ...Array<string>(4).fill(JSON.stringify(CLAIMS))]);
});

test("jsonwebtoken", async () => {
  const [rsa, ec] = [
    await createKeyPair("rsa", { modulusLength: 2048 }),
    await createKeyPair("ec", { namedCurve: "P-256" }),
  ].map(({ publicKey, privateKey }) => [
    publicKey.export({ format: "pem", type: "spki" }),
    privateKey.export({ format: "pem", type: "pkcs8" }),
  ]);
  const results = [
    ...(await runOnBoth("useJsonWebToken", { RS256: rsa })),
    // workerd refuses the arguments with which the package signs these.
    ...(await pindb.callMethod<unknown[]>("Library/a", "run", "useJsonWebToken", { PS256: rsa, ES256: ec })),
  ];
  for (let index = 0; index < 20; index += 4)
    assert.deepEqual(results.slice(index + 1, index + 4), [CLAIMS, CLAIMS, "throws JsonWebTokenError"]);
});

test("stripe checks a webhook, and calls its API", async () => {
  const [event, timestamp] = [{ id: "evt_1", object: "event" }, Math.floor(Date.now() / 1000)];
  const payload = JSON.stringify(event);
  const signature = createHmac("sha256", "a secret of at least thirty-two bytes")
    .update(`${timestamp}.${payload}`)
    .digest("hex");
  const origin = await startHttpServer(async (request, response) =>
    response.end(JSON.stringify({ id: request.url, body: await text(request) })),
  );
  const input = { payload, header: `t=${timestamp},v1=${signature}`, port: Number(new URL(origin).port) };
  assert.deepEqual(await runOnBoth("useStripe", input), [
    event,
    "throws StripeSignatureVerificationError",
    { id: "/v1/payment_intents", body: "amount=1200&currency=eur&metadata[sub]=ada&metadata[seat]=12%C3%A9" },
  ]);
});

test("uuid, nanoid and zod", async () => {
  assert.deepEqual((await runOnBoth("useSmallLibraries"))[0], [1, 4, 7]);
});

test("drizzle's blob columns", async () => {
  const [rows] = await runOnBoth<unknown[]>("useBlobColumns");
  assert.deepEqual(rows[0], [true, "00ff80", { meal: "crêpe" }, String(2n ** 70n)]);
});

test("better-auth keeps users and sessions in the entity's database", async () => {
  assert.deepEqual(await runOnBoth("useBetterAuth"), [
    ["sign-up/email", 200, "ada@seats.test"],
    ["sign-up/email", 422, "USER_ALREADY_EXISTS_USE_ANOTHER_EMAIL"],
    ["sign-in/email", 401, "INVALID_EMAIL_OR_PASSWORD"],
    ["sign-in/email", 200, "ada@seats.test"],
    ["get-session", 200, "ada@seats.test"],
    ["list-sessions", 200, "0,1"],
    ["token", 200, "token"],
    ["jwks", 200, "keys"],
    ["sign-out", 200, "success"],
    ["get-session", 200, null],
  ]);
});

test("concurrent requests of the Worker each keep the user of their own token", async () => {
  const { publicKey, privateKey } = await createKeyPair("rsa", { modulusLength: 2048 });
  const header = { alg: "RS256", kid: "key" };
  const keys = [{ ...publicKey.export({ format: "jwk" }), ...header }];
  const jwksUrl = await startHttpServer((_, response) => response.end(JSON.stringify({ keys })));
  const url = `${pindb.listLiveNodes()[0].public_url}/?jwksUrl=${jwksUrl}`;
  const readUser = async (sub: string, suffix = ""): Promise<string> => {
    const token = await new SignJWT({ sub }).setProtectedHeader(header).sign(privateKey);
    return (await fetch(url, { headers: { Authorization: `Bearer ${token}${suffix}` } })).text();
  };
  const users = Array.from({ length: 20 }, (_, index) => `user${index}`);
  assert.deepEqual(await Promise.all(users.map((user) => readUser(user))), users);
  assert.equal(await readUser("ada", "AA"), "Unauthorized");
});
