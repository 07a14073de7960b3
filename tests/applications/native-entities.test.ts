// The example of Rust entities in their own binary.

import assert from "node:assert/strict";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { BINARY_PATH, Cluster } from "./cluster.ts";

test("a native entity rolls back on an error and survives a failover", async (context) => {
  const cluster = await Cluster.startProgram(join(dirname(BINARY_PATH), "examples/native-entities"), []);
  context.after(() => cluster.stop());
  assert.equal(await cluster.callMethod("Wallet/ada", "deposit", 500), 500);
  await assert.rejects(cluster.callMethod("Wallet/ada", "withdraw", 600), {
    message: /100 cents too low/,
    outcome: "not_applied",
  });
  await cluster.failOver("Wallet/ada");
  assert.equal(await cluster.callMethod("Wallet/ada", "withdraw", 200), 300);
});
