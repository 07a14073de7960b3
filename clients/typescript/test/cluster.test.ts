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
  getAvailability(): { heldCount: number };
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
const { token, nodes, fault_url } = JSON.parse(readFileSync(clusterFilePath, "utf8")) as {
  token: string;
  fault_url: string;
  nodes: { id: string; url: string; pid: number }[];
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

for (const fault of ["pause", "isolation"]) {
  test(`each increment is applied once across the owner's ${fault}`, async (context) => {
    const counter = client.getEntity("Flight", fault);
    await counter.executeSql("CREATE TABLE counter AS SELECT 0 AS value");
    const { owner } = await counter.getLocation();
    const [{ pid }] = nodes.filter((node) => node.id === owner);
    const setFault = async (isActive: boolean): Promise<void> => {
      if (fault === "pause") return void process.kill(pid, isActive ? "SIGSTOP" : "SIGCONT");
      const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
      const body = JSON.stringify({ isolated: isActive });
      assert.ok((await fetch(`${fault_url}/nodes/${owner}`, { method: "PUT", headers, body })).ok);
    };
    context.after(() => setFault(false));
    const values = new Set<number>();
    let callCount = 0;
    const incrementCounter = async (): Promise<void> => {
      while (callCount++ < 400) {
        if (callCount === 100) await setFault(true);
        const [{ rows }] = await counter.executeSql("UPDATE counter SET value = value + 1 RETURNING value");
        values.add(Number(rows[0][0]));
      }
    };
    await Promise.all(Array.from({ length: 16 }, incrementCounter));
    const [{ rows }] = await counter.querySql("SELECT value FROM counter");
    assert.deepEqual([values.size, rows], [400, [[400]]]);
  });
}

test("each call is applied once across the owner's death", async () => {
  const flight = client.getEntity<Flight>("Flight", "failover");
  await flight.call("addSeats", 400);
  const { owner } = await flight.getLocation();
  const ownerNode = nodes.find((node) => node.id === owner);
  assert.ok(ownerNode);
  let nextSeat = 1;
  const holdSeats = async (): Promise<void> => {
    for (let seat = nextSeat++; seat <= 400; seat = nextSeat++) {
      if (seat === 200) process.kill(ownerNode.pid, "SIGKILL");
      assert.equal((await flight.call("holdSeat", seat, `hold-${seat}`, "Ada")).held, true);
    }
  };
  await Promise.all(Array.from({ length: 16 }, holdSeats));
  assert.equal((await flight.read("getAvailability")).heldCount, 400);
  assert.notEqual((await flight.getLocation()).owner, owner);

  const deadNodeClient = new Client({ urls: ownerNode.url, token, timeoutMs: 3_000 });
  await assert.rejects(deadNodeClient.getEntity("Flight", "failover").call("addSeats", 401), {
    kind: "connection",
    outcome: "not_applied",
  });
});
