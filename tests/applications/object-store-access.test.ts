// Temporary credentials and the start-up check, against a proxy for the local object store and a mock of AWS's
// credential services. Every command gets the mock as its metadata endpoint, and inherits no environment variable.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { type IncomingMessage, request as sendRequest } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, beforeEach, test } from "node:test";

import { BINARY_PATH, runCommand, stopProcess, waitUntil } from "./cluster.ts";
import { startHttpServer } from "./http-server.ts";

const directory = mkdtempSync(join(tmpdir(), "pindb-test-"));
process.on("exit", () => rmSync(directory, { recursive: true, maxRetries: 10 }));

/** Returns the first loopback address in the process's log, and a function that stops the process. */
async function startProcess(
  options: string[],
  env: NodeJS.ProcessEnv,
): Promise<[string, () => Promise<void>]> {
  const child = spawn(BINARY_PATH, options, { env, cwd: directory, stdio: ["ignore", "ignore", "pipe"] });
  process.on("exit", () => child.kill("SIGKILL"));
  let log = "";
  child.stderr.on("data", (chunk) => (log += chunk));
  const address = await waitUntil(`pindb ${options[0]} listens`, () => {
    assert.equal(child.exitCode, null, log);
    return /(?:address|url)=\S*?(127\.0\.0\.1:\d+)/.exec(log)?.[1];
  });
  return [address, () => stopProcess(child, "SIGKILL")];
}

writeFileSync(
  join(directory, "store.toml"),
  `data_directory = "store"\nlisten = "127.0.0.1:0"\nbucket = "bookings"\naccess_key_id = "key"\nsecret_access_key = "secret"`,
);
const [storeAddress, stopStore] = await startProcess(["object-store", "--config=store.toml"], {});
after(stopStore);

let injectResponse: (request: IncomingMessage) => [status: number, body: string] | false;
let credentialLifetimeMs: number;
const sessionTokens = new Set<unknown>();
const credentialPaths = new Set<unknown>();
beforeEach(() => {
  injectResponse = () => false;
  credentialLifetimeMs = 3_600_000;
  sessionTokens.clear();
  credentialPaths.clear();
});

const proxyUrl = await startHttpServer((request, response) => {
  const { method, headers } = request;
  sessionTokens.add(headers["x-amz-security-token"]);
  const injected = injectResponse(request);
  if (injected) return void response.writeHead(injected[0]).end(injected[1]);
  const upstream = sendRequest(`http://${storeAddress}${request.url}`, { method, headers }, (reply) =>
    reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers)),
  );
  request.pipe(upstream).on("error", () => response.destroy());
});

const mockUrl = await startHttpServer(({ url, headers }, response) => {
  credentialPaths.add(url);
  if (url === "/latest/api/token") return void response.end("metadata-token");
  if (headers.authorization !== "pod-token" && headers["x-aws-ec2-metadata-token"] !== "metadata-token")
    return void response.writeHead(401).end();
  if (url?.endsWith("/security-credentials/")) return void response.end("role");
  const Expiration = new Date(Date.now() + credentialLifetimeMs);
  response.end(
    JSON.stringify({ AccessKeyId: "key", SecretAccessKey: "secret", Token: randomUUID(), Expiration }),
  );
});
const MOCK_VARIABLES = { AWS_EC2_METADATA_SERVICE_ENDPOINT: mockUrl };
const STATIC_VARIABLES = { AWS_ACCESS_KEY_ID: "key", AWS_SECRET_ACCESS_KEY: "secret" };

/** Returns the path of `node.toml`. */
async function initializeCluster(
  options: string[],
  variables: NodeJS.ProcessEnv,
  bucket = "bookings",
): Promise<string> {
  const prefix = randomUUID();
  const location = [`--endpoint=${proxyUrl}`, `--bucket=${bucket}`, `--prefix=${prefix}`];
  await runCommand(
    ["cluster", "init", ...location, `--output-directory=${join(directory, prefix)}`, ...options],
    {
      ...variables,
      ...MOCK_VARIABLES,
    },
  );
  return join(directory, prefix, "node.toml");
}

test("no source of credentials falls back to another", async () => {
  await initializeCluster([], STATIC_VARIABLES);
  await assert.rejects(initializeCluster([], {}), /set AWS_ACCESS_KEY_ID/);
  await assert.rejects(
    initializeCluster(["--credentials=container"], {}),
    /AWS_CONTAINER_CREDENTIALS_FULL_URI/,
  );
  await assert.rejects(initializeCluster(["--credentials=web-identity"], {}), /AWS_WEB_IDENTITY_TOKEN_FILE/);
  assert.deepEqual([[...credentialPaths], [...sessionTokens]], [[], [undefined]]);
});

test("container credentials come from the container's endpoint", async () => {
  writeFileSync(join(directory, "pod-token"), "pod-token");
  await initializeCluster(["--credentials=container"], {
    AWS_CONTAINER_CREDENTIALS_FULL_URI: `${mockUrl}/pod`,
    AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE: join(directory, "pod-token"),
  });
  assert.deepEqual([...credentialPaths], ["/pod"]);
  assert.ok(sessionTokens.size === 1 && !sessionTokens.has(undefined));
});

test("the start-up check repeats a put that got a 409", async () => {
  let putCount = 0;
  injectResponse = ({ method, url }) =>
    method === "PUT" &&
    url?.includes("/checks/") === true &&
    putCount++ % 2 === 0 && [409, "<Error><Code>ConditionalRequestConflict</Code></Error>"];
  await initializeCluster([], STATIC_VARIABLES);
  assert.ok(putCount >= 8, `each of the 4 puts must be sent twice, but ${putCount} were sent`);
});

test("the start-up check names denied deletes and a missing bucket", async () => {
  let key = "";
  for (const status of [403, 200]) {
    injectResponse = ({ method, url = "" }) => {
      if (method === "PUT") key = url.replace("/bookings/", "");
      const error = `<Error><Key>${key}</Key><Code>AccessDenied</Code><Message>Access Denied</Message></Error>`;
      return (
        url.endsWith("?delete") && [status, status === 200 ? `<DeleteResult>${error}</DeleteResult>` : error]
      );
    };
    await assert.rejects(initializeCluster([], STATIC_VARIABLES), /denies deletes/);
  }
  injectResponse = () => false;
  await assert.rejects(initializeCluster([], STATIC_VARIABLES, "missing"), /the bucket does not exist/);
});

test("a node renews the credentials of its instance", async (context) => {
  // The client renews credentials that expire within 5 minutes.
  credentialLifetimeMs = 301_000;
  const configPath = await initializeCluster(["--credentials=instance"], {});
  const settings = ["listen=127.0.0.1:0", "peer_listen=127.0.0.1:0", "data_directory=node", "id=a"];
  const options = ["node", `--config=${configPath}`, ...settings.map((setting) => `--set=node.${setting}`)];
  const [, stopNode] = await startProcess(options, MOCK_VARIABLES);
  context.after(stopNode);
  const initialCount = sessionTokens.size;
  await waitUntil("the node has renewed its credentials", () => sessionTokens.size >= initialCount + 2);
  assert.ok(!sessionTokens.has(undefined));
});
