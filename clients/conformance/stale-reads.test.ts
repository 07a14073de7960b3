// Reads with bounded staleness: their bounds, and the host that gets them.
import assert from "node:assert/strict";

import { waitUntil } from "../../tests/applications/cluster.ts";
import type { Operation } from "./driver.ts";
import {
  answerInOrder,
  BOTH_PROTOCOLS,
  type Call,
  failWith,
  type Handler,
  HTTP2,
  ignoreCall,
  succeed,
  testScenario,
} from "./scripted-node.ts";

const STALE_READ: Operation = { read_only: true, max_staleness_ms: 1500 };

function answerWithSequence(sequence: number): Handler {
  return (call) =>
    call.answer(200, { result: 7, results: [{ columns: [], rows: [], rows_affected: 0 }], sequence });
}

function getBounds({ max_staleness_ms, min_sequence }: Call): unknown[] {
  return [max_staleness_ms, min_sequence];
}

testScenario(
  "a stale read includes the highest sequence that the client has seen of its entity",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode(answerInOrder(...[5, 9, 8, 12, 1].map(answerWithSequence)));
    const driver = startDriver(node);
    for (const operation of [STALE_READ, {}, STALE_READ, { ...STALE_READ, sql: "SELECT 1" }])
      await driver.runOperation(operation);
    // Only a read-only request without a quorum read is stale.
    const write = { max_staleness_ms: 1500 };
    await driver.runOperations([STALE_READ, write, { ...STALE_READ, quorum_read: true }]);
    await driver.runOperation({ ...STALE_READ, name: "b" });
    const linearizable = [undefined, undefined];
    assert.deepEqual(node.calls.map(getBounds), [
      ...[[1500, 0], linearizable, [1500, 9], [1500, 9]],
      ...[[1500, 12], linearizable, linearizable, [1500, 0]],
    ]);
    assert.equal(node.countRequests("POST /v1/batch"), 1);
  },
);

testScenario(
  "a sequence that the cluster lacks is dropped once",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const refuse = failWith(400, { code: "bad_request", message: "min_sequence 9 is past the latest" });
    const node = await startNode(answerInOrder(answerWithSequence(9), refuse, answerWithSequence(4), refuse));
    const driver = startDriver(node);
    await driver.runOperation();
    assert.equal(await driver.runOperation(STALE_READ), 7);
    await assert.rejects(driver.runOperation(STALE_READ), { code: "bad_request" });
    // The caller's own minimum is never dropped.
    await assert.rejects(driver.runOperation({ ...STALE_READ, min_sequence: 6 }), { code: "bad_request" });
    assert.deepEqual(
      node.calls.slice(1).map((call) => call.min_sequence),
      [9, 0, 4, 0, 6],
    );
  },
);

testScenario(
  "a stale read goes to the site's replica, or to an owner in the site",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const forwardCall: Handler = (call) => call.answer(200, { result: 7, sequence: 1 }, nodes[3].url);
    const nodes = await Promise.all([0, 1, 2, 3].map(() => startNode(succeed)));
    // The documented hash of MF101 is in the second partition, and that of the long name in the first.
    nodes[0].routeTable = {
      urls: nodes.map(({ url }) => url),
      partitions: [
        ["0000000000000000", 1, null],
        ["e000000000000000", 3, null],
      ],
      site_hosts: [0, 1, 2],
    };
    const replicaIndex = Number(0xed6d9818fe4e293fn % 3n);
    nodes[replicaIndex].handleCall = forwardCall;
    const driver = startDriver(nodes[0]);
    // A connection whose handshake is slow on a busy machine is bypassed.
    const waitForRoute = (operation: Operation, nodeIndex: number): Promise<unknown> =>
      waitUntil(`node ${nodeIndex} gets ${JSON.stringify(operation)}`, async () => {
        const callCount = nodes[nodeIndex].calls.length;
        await driver.runOperation(operation);
        return nodes[nodeIndex].calls.length > callCount;
      });
    await waitForRoute({ ...STALE_READ, name: "MF101" }, replicaIndex);
    await waitForRoute({ ...STALE_READ, name: "x".repeat(200) }, 1);
    await waitForRoute({ read_only: true, name: "MF101" }, 3);
    // The forwarded reads have not moved the route, and the site's next host replaces one that fails.
    nodes[replicaIndex].handleCall = failWith(503);
    await waitForRoute({ ...STALE_READ, name: "MF101" }, (replicaIndex + 1) % 3);
    assert.ok(nodes[3].calls.every((call) => call.max_staleness_ms === undefined));
  },
);

testScenario(
  "a stale read leaves a host that answers only pings",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const [host, owner] = [await startNode(succeed), await startNode(succeed)];
    const partitions = [["0000000000000000", 1, null]];
    host.routeTable = owner.routeTable = { urls: [host.url, owner.url], partitions, site_hosts: [0] };
    const driver = startDriver(host, { urls: [host.url, owner.url] });
    await waitUntil(
      "the host gets a read",
      async () => (await driver.runOperation(STALE_READ)) && host.calls.length > 0,
    );
    host.handleCall = ignoreCall;
    assert.equal(await driver.runOperation({ ...STALE_READ, timeout_ms: 15_000 }), 7);
  },
);
