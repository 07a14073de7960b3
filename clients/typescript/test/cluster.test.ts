// The client against a local cluster. PINDB_BINARY overrides the path of the pindb binary.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type * as clientModule from "../src/index.ts";

// PINDB_CLIENT_MODULE selects an installed package instead of the source.
const { Client }: typeof clientModule = await import(process.env.PINDB_CLIENT_MODULE ?? "../src/index.ts");

interface Flight {
  addSeats(seatCount: number): unknown;
  holdSeat(seat: number, holdId: string, passenger: string): { held: boolean };
}

const directory = mkdtempSync(join(tmpdir(), "pindb-"));
const binary = process.env.PINDB_BINARY ?? join(import.meta.dirname, "../../../target/debug/pindb");
const child = spawn(binary, ["dev", "--nodes=6", "--sites=6", "--port=0", "--data-directory", directory], {
  stdio: ["ignore", "ignore", "inherit"],
});
const exit = once(child, "exit");
after(async () => {
  child.kill();
  await exit;
  rmSync(directory, { recursive: true });
});

const clusterFilePath = join(directory, "cluster.json");
while (!existsSync(clusterFilePath) && (child.exitCode ?? child.signalCode) === null) await sleep(50);
const { token, nodes } = JSON.parse(readFileSync(clusterFilePath, "utf8")) as {
  token: string;
  nodes: { url: string }[];
};
const client = new Client({ urls: nodes.map((node) => node.url), token, timeoutMs: 60_000 });

test("SQL values are exact, and a failed transaction has no effect", async () => {
  const entity = client.getEntity("Flight", "sql/ü ?");
  const values = [
    null,
    -(2n ** 63n),
    2n ** 53n + 1n,
    2 ** 60,
    7,
    0.1,
    -Infinity,
    "text",
    new Uint8Array([0, 255]),
  ];
  await entity.executeSql(
    "CREATE TABLE items (value)",
    ...values.map((value) => ({ sql: "INSERT INTO items VALUES (?)", params: [value] })),
  );
  await assert.rejects(entity.executeSql("DELETE FROM items", "SELEC"), {
    code: "sql_error",
    outcome: "not_applied",
  });
  const refusal = { code: "forbidden", outcome: "not_applied" };
  await assert.rejects(entity.querySql("DELETE FROM items"), refusal);
  await assert.rejects(entity.read("addSeats", 1), refusal);
  const [{ rows }] = await entity.querySql("SELECT value FROM items ORDER BY rowid");
  assert.deepEqual(rows.flat(), values);
  await assert.rejects(entity.call("missing"), { kind: "not_found", outcome: "not_applied" });
});

test("the change feed reports a flight's commits and events", { timeout: 180_000 }, async () => {
  const flight = client.getEntity<Flight>("Flight", "feed");
  await flight.call("addSeats", 1);
  await flight.call("holdSeat", 1, "a", "Ada");
  const changes: clientModule.Change[] = [];
  for await (const page of client.followChanges({ className: "Flight", prefix: "feed", limit: 1 }))
    if (changes.push(...page.changes) >= 2) break;
  assert.ok(changes.every((change) => change.className === "Flight" && change.commitTimeMs > 0));
  assert.deepEqual(
    changes.map(({ sequence, events }) => [sequence, ...events]),
    [[1], [2, ["held", "a", 1, "Ada"]]],
  );
});

test("the calls of a batch return only the documented fields", async () => {
  const flight = client.getEntity<Flight>("Flight", "batch");
  await flight.call("addSeats", 2);
  const responses = await Promise.all(
    [1, 2].map((seat) => flight.callWithOptions("holdSeat", [seat, `${seat}`, "Ada"], {})),
  );
  assert.deepEqual(responses.map(Object.keys), Array(2).fill(["result", "sequence"]));
  assert.ok(responses.every(({ result }) => result.held));
});
