import assert from "node:assert/strict";
import { after, test } from "node:test";

import { TestCluster } from "@pindb/client/testing";

import type { Counter } from "../index.ts";

const cluster = await TestCluster.start();
after(() => cluster.stop());

test("a counter keeps its value when its host fails", async () => {
  const counter = cluster.getEntity<Counter>("Counter", "visits");
  assert.equal(await counter.call("increment", 2), 2);
  await cluster.failOwner(counter);
  assert.equal(await counter.call("increment"), 3);
});
