// A `WorkerEntrypoint` in front of an `Entity`, whose streams follow its transactions, and the listener's settings.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { on, once } from "node:events";
import { appendFileSync, cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type ClientRequest, type IncomingMessage, request } from "node:http";
import { connect } from "node:http2";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text as readText } from "node:stream/consumers";
import { after, test } from "node:test";
import { promisify } from "node:util";

import { BINARY_PATH, Cluster, waitUntil } from "./cluster.ts";

const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/entrypoint");

const cluster = await Cluster.startProgram(BINARY_PATH, [PROGRAM_DIRECTORY, "--nodes=4", "--port=0"]);
const directory = mkdtempSync(join(tmpdir(), "pindb-entrypoint-"));
const [{ public_url: publicUrl, url: apiUrl }] = cluster.listLiveNodes();
after(() => cluster.stop().then(() => rmSync(directory, { recursive: true })));

/** Deploys the program in `directory`, and returns the command's error output. */
async function deployDirectory(...options: string[]): Promise<string> {
  const env = { PINDB_URL: apiUrl, PINDB_TOKEN: cluster.getToken() };
  return (await promisify(execFile)(BINARY_PATH, ["deploy", directory, ...options], { env })).stderr;
}

/** Sends "first", and returns once that has been answered while the request is still open. */
async function openExchange(path: string): Promise<[ClientRequest, readChunk: () => Promise<string>]> {
  const call = request(publicUrl + path, { method: "POST" }).on("error", () => undefined);
  call.write("first");
  const chunks = on(((await once(call, "response")) as [IncomingMessage])[0], "data", { close: ["end"] });
  const readChunk = async (): Promise<string> => String((await chunks.next()).value);
  assert.equal(await readChunk(), "stored first");
  return [call, readChunk];
}

test("each request has an instance of its own", async () => {
  for (let index = 0; index < 2; index++)
    assert.deepEqual(await (await fetch(publicUrl)).json(), ["http:", 1, "function"]);
});

test("a chunk of a turn that is rolled back is not sent, also through a second entity", async () => {
  for (const [path, name] of [
    ["/store?direct", "direct"],
    ["/relay?front", "relayed"],
  ]) {
    const [call, readChunk] = await openExchange(path);
    call.write("fail");
    await assert.rejects(readChunk(), /aborted/);
    assert.deepEqual(await cluster.callMethod(`Ledger/${name}`, "list"), ["first"]);
  }
});

test("an entity's socket closes with the request that has accepted it", async () => {
  assert.equal(await (await fetch(`${publicUrl}/abandon?sockets`)).text(), "abandoned");
  const listEntries = (): Promise<string[]> => cluster.callMethod("Ledger/sockets", "list");
  assert.equal(await waitUntil("the socket closes", async () => (await listEntries())[0]), "closed 1001");
});

test("an entity cannot pass an idempotency key", () =>
  assert.rejects(cluster.callMethod("Ledger/a", "callWithKey"), /only the default export/));

test("a deploy fails an open stream instead of waiting for it", async () => {
  const [, readChunk] = await openExchange("/store?deployed");
  const failure = assert.rejects(readChunk(), /aborted/);
  cpSync(PROGRAM_DIRECTORY, directory, { recursive: true });
  appendFileSync(join(directory, "index.ts"), "export const version = 2;\n");
  assert.equal(await deployDirectory(), "");
  assert.deepEqual(await cluster.callMethod("Ledger/deployed", "list"), ["first"]);
  await failure;
});

test("a Worker needs no entity class, and cron triggers need a handler and a valid expression", async () => {
  const writeProgram = (handlers: string, crons: string[]): void => {
    writeFileSync(join(directory, "index.ts"), `export default { ${handlers} };`);
    writeFileSync(
      join(directory, "pindb.toml"),
      `main = "index.ts"\ntriggers.crons = ${JSON.stringify(crons)}`,
    );
  };
  for (const [handlers, crons, expectedMessage] of [
    ["", [], /exports no class/],
    ["fetch() {}", ["* * * * *"], /has no scheduled\(\)/],
    ["scheduled() {}", ["61 * * * *"], /invalid expression "61 \* \* \* \*"/],
  ] as const) {
    writeProgram(handlers, [...crons]);
    await assert.rejects(deployDirectory("--force"), expectedMessage);
  }
  writeProgram("scheduled() {}", ["0 0 1 1 *"]);
  await deployDirectory("--force");
  assert.equal((await fetch(publicUrl)).status, 404);
  writeProgram('fetch: () => new Response("alone")', []);
  await deployDirectory();
  assert.equal(await (await fetch(publicUrl)).text(), "alone");
});

test("a deploy warns if no node has the listener", async () => {
  for (const node of cluster.listLiveNodes()) {
    assert.equal(await deployDirectory(), "");
    const configPath = node.command[node.command.indexOf("--config") + 1];
    writeFileSync(configPath, readFileSync(configPath, "utf8").replace(/^public_listen.*$/m, ""));
    await cluster.destroyNode(node);
    await cluster.restartNode(node);
  }
  assert.match(await deployDirectory(), /^warning: .*no node has http.public_listen/);
  await assert.rejects(fetch(publicUrl));
});

test("the listener follows security.client_tls", async (context) => {
  const options = [PROGRAM_DIRECTORY, "--nodes=4", "--port=0", "--set=security.client_tls=always"];
  const secureCluster = await Cluster.startProgram(BINARY_PATH, options);
  context.after(() => secureCluster.stop());
  const session = connect(secureCluster.listLiveNodes()[0].public_url, { rejectUnauthorized: false });
  assert.equal(await readText(session.request({ ":path": "/" })), '["https:",1,"function"]');
  assert.equal(session.alpnProtocol, "h2");
  session.destroy();
});
