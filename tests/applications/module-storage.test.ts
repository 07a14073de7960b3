// Drizzle's prepared statements at module level, on a real cluster.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Cluster } from "./cluster.ts";

const cluster = await Cluster.start("tests/applications/programs/module-storage");
after(() => cluster.stop());

const holdSeat = (name: string, seat: number): Promise<{ isHeld: boolean; neighborCount: number }> =>
  cluster.callMethod(`Flight/${name}`, "holdSeat", seat, name);

test("entities that share an isolate and its statements each write their own database", async () => {
  const names = Array.from({ length: 400 }, (_, index) => `flight-${index}`);
  const results = await Promise.all(
    names.map(async (name) => [await holdSeat(name, 1), await holdSeat(name, 2), await holdSeat(name, 1)]),
  );
  assert.ok(results.flat().some(({ neighborCount }) => neighborCount > 0));
  for (const [index, name] of names.entries()) {
    assert.deepEqual(
      results[index].map(({ isHeld }) => isHeld),
      [true, true, false],
    );
    assert.deepEqual(await cluster.selectRows(`Flight/${name}`, "SELECT * FROM holds"), [
      [1, name],
      [2, name],
    ]);
  }
});

test("a transaction is rolled back, and a query that runs after the callback throws", async () => {
  assert.match(await cluster.callMethod<string>("Flight/failures", "holdSeatTwice", 1), /UNIQUE/);
  await assert.rejects(cluster.callMethod("Flight/failures", "holdSeatInJob", 2), /only inside the callback/);
  assert.deepEqual(await cluster.selectRows("Flight/failures", "SELECT * FROM holds"), []);
});
