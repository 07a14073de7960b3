// The clients against a local cluster. PINDB_PREVIOUS_BINARY adds one of the previous release.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { BINARY_PATH, Cluster, type NodeProcess } from "../../tests/applications/cluster.ts";
import { Driver, LANGUAGES, TEST_TIMEOUT_MS } from "./driver.ts";
import { repeatItem } from "./scripted-node.ts";

const ROUND_COUNT = 30;
const CALLS_PER_ROUND = 16;
const FAULTS: Record<string, (owner: NodeProcess, cluster: Cluster) => unknown> = {
  pause: (owner) => process.kill(owner.pid, "SIGSTOP"),
  isolation: (owner, cluster) => cluster.setNodeFaults(owner, { isolated: true }),
  death: (owner) => process.kill(owner.pid, "SIGKILL"),
  shutdown: (owner) => process.kill(owner.pid, "SIGTERM"),
};

/** All clients hold seats of one flight and increment its counter. The fault starts while each is in its tenth round. */
async function checkFault(context: TestContext, binaryPath: string, fault: string): Promise<void> {
  const cluster = await Cluster.startProgram(binaryPath, ["--nodes=6", "--sites=6", "--port=0"]);
  context.after(() => cluster.stop());
  const settings = {
    urls: cluster.listLiveNodes().map(({ url }) => url),
    token: cluster.getToken(),
    attempt_timeout_ms: 3000,
  };
  const drivers = LANGUAGES.map((language) => new Driver(context, language, settings));
  const holdCount = drivers.length * ROUND_COUNT * CALLS_PER_ROUND;
  await drivers[0].runOperation({ method: "addSeats", arguments: [holdCount] });
  await drivers[0].runOperation({ sql: "CREATE TABLE counter AS SELECT 0 AS value" });
  const { owner } = await cluster.locateEntity("Flight/a");
  const [seats, counts] = [new Set<unknown>(), new Set<unknown>()];
  for (let round = 0; round < ROUND_COUNT; round++) {
    const runs = drivers.map(async (driver, driverIndex) => {
      const holds = repeatItem(CALLS_PER_ROUND, (index) => ({
        method: "holdAnySeat",
        arguments: [`${round}-${driverIndex}-${index}`, "Ada"],
      }));
      const [rows, ...results] = await driver.runOperations([
        { sql: "UPDATE counter SET value = value + 1 RETURNING value" },
        ...holds,
      ]);
      counts.add(String(rows));
      for (const result of results) seats.add((result as { seat: number }).seat);
    });
    await Promise.all([...runs, round === 10 && FAULTS[fault](owner, cluster)]);
  }
  const rows = await drivers[0].runOperation({
    sql: "SELECT value, (SELECT count(*) FROM holds) FROM counter",
    read_only: true,
  });
  const incrementCount = drivers.length * ROUND_COUNT;
  assert.deepEqual(
    [counts.size, seats.size, rows],
    [incrementCount, holdCount, [[incrementCount, holdCount]]],
  );
}

for (const fault of Object.keys(FAULTS)) {
  test(`each call is applied once across the owner's ${fault}`, { timeout: TEST_TIMEOUT_MS }, (context) =>
    checkFault(context, BINARY_PATH, fault),
  );
}

test(
  "each client lists, queries, and reads its own writes from any site",
  { timeout: TEST_TIMEOUT_MS },
  async (context) => {
    const cluster = await Cluster.startProgram(BINARY_PATH, ["--nodes=5", "--sites=5", "--port=0"]);
    context.after(() => cluster.stop());
    const runs = LANGUAGES.map(async (language, index) => {
      const driver = new Driver(context, language, {
        urls: [cluster.listLiveNodes()[index].url],
        token: cluster.getToken(),
      });
      // The prefix needs escapes in a URL.
      const prefix = `${language} +&/ü`;
      const names = repeatItem(8, (number) => `${prefix}${number}`);
      for (let seatCount = 1; seatCount <= 3; seatCount++) {
        await driver.runOperations(
          names.map((name) => ({ name, method: "addSeats", arguments: [seatCount] })),
        );
        const staleRead = { read_only: true, max_staleness_ms: 3_600_000 };
        const results = await driver.runOperations([
          ...names.map((name) => ({ ...staleRead, name, method: "getSeatMap" })),
          { ...staleRead, name: names[0], sql: "SELECT seat_count FROM flight" },
        ]);
        assert.deepEqual(results, [...names.map(() => repeatItem(seatCount, () => "free")), [[seatCount]]]);
      }
      assert.deepEqual(
        await driver.runOperation({ list_prefix: prefix }),
        names.map((name) => [name, 3]),
      );
      const query = { sql: "SELECT max(seat) AS seat FROM seats", prefix };
      const { rows, ...totals } = (await driver.runOperation({ query })) as { rows: unknown[] };
      assert.deepEqual(
        [rows.sort(), totals],
        [names.map((name) => [name, 3]), { columns: ["entity_name", "seat"], entity_count: 8 }],
      );
      assert.deepEqual(
        await driver.runOperation({ query: { ...query, reduce: "SELECT sum(seat) AS total FROM results" } }),
        { columns: ["total"], rows: [[24]], entity_count: 8 },
      );
      await assert.rejects(driver.runOperation({ query: { ...query, sql: "SELECT price" } }), {
        code: "sql_error",
      });
    });
    await Promise.all(runs);
  },
);

const previousBinary = process.env.PINDB_PREVIOUS_BINARY ?? "";
test(
  "the same holds for nodes of the previous release",
  { timeout: TEST_TIMEOUT_MS, skip: !previousBinary },
  (context) => checkFault(context, previousBinary, "shutdown"),
);
