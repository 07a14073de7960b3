// How calls are put into requests, and that no call waits for another.
import assert from "node:assert/strict";

import { waitUntil } from "../../tests/applications/cluster.ts";
import {
  answerInOrder,
  BOTH_PROTOCOLS,
  echoArguments,
  failWith,
  type Handler,
  HTTP2,
  ignoreCall,
  repeatItem,
  succeed,
  testScenario,
} from "./scripted-node.ts";

const BATCH_LINE = "POST /v1/batch";

testScenario(
  "a call carries its traceparent, alone or in a batch",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode(echoArguments);
    const driver = startDriver(node);
    const [first, second] = ["1", "2"].map((digit) => `00-${digit.repeat(32)}-${digit.repeat(16)}-01`);
    await driver.runOperations([{ traceparent: first }]);
    await driver.runOperations([{ name: "b", traceparent: second }, { name: "c" }]);
    assert.equal(node.countRequests(BATCH_LINE), 1);
    assert.deepEqual(
      node.calls.map((call) => call.traceparent),
      [first, second, undefined],
    );
  },
);

testScenario(
  "one iteration's calls share a request, and keep their own options",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode(echoArguments);
    const driver = startDriver(node);
    await driver.runOperation();
    const operations = [
      { name: 'a/"\\\n✈', method: "hold/ü", arguments: ["line\nbreak ✈"] },
      { name: "b", arguments: [1], read_only: true, quorum_read: true },
      { name: "c", arguments: [2], idempotency_key: 'a "key"', timeout_ms: 600_000 },
    ];
    assert.deepEqual(
      await driver.runOperations(operations),
      operations.map((operation) => operation.arguments),
    );
    assert.equal(node.countRequests(BATCH_LINE), 1);
    const [single, first, read, keyed] = node.calls;
    assert.equal(single.request.url, "/v1/entities/Flight/a/call/hold");
    assert.deepEqual(
      [first.name, first.method, first.read_only, first.quorum_read],
      [operations[0].name, "hold/ü", false, false],
    );
    assert.match(first.idempotency_key ?? "", /^pindb:\d{13}:/);
    assert.deepEqual([read.read_only, read.quorum_read, read.idempotency_key], [true, true, undefined]);
    assert.equal(keyed.idempotency_key, 'a "key"');
    assert.ok(Number(keyed.timeout_ms) < 600_000 && Number(first.timeout_ms) > 3_000_000);
    assert.equal(first.request.headers["pindb-outcome"], "request");
  },
);

testScenario(
  "a line is joined from its parts, and other lines and padding pass it",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode(succeed);
    const driver = startDriver(node);
    await driver.runOperation();
    node.handleCall = ignoreCall;
    const [first, second, small] = driver.startOperations([{}, {}, {}]);
    await waitUntil("the batch arrives", () => node.calls.length === 4);
    const { request, response } = node.calls[1];
    assert.equal(request.headers["pindb-line-parts"], "true");
    response.write(`+0 {"index":0,"result":"a +\n${" ".repeat(16_383)}\n`);
    succeed(node.calls[3]);
    assert.equal(await small, 7);
    response.write('+1 {"index":1,"res\n+0  ü\n=1 ult":2,"sequence":1}\n=0 ","sequence":1}\n');
    assert.deepEqual([await first, await second], ["a + ü", 2]);
  },
);

testScenario(
  "a burst is divided into bounded batches, in each entity's order",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode(echoArguments);
    const driver = startDriver(node);
    await driver.runOperation({ name: "connect" });
    const operations = repeatItem(2000, (index) => ({ name: `${index % 7}`, arguments: [index] }));
    assert.deepEqual(
      await driver.runOperations(operations),
      operations.map((operation) => operation.arguments),
    );
    assert.ok(node.countRequests(BATCH_LINE) < 100, `${node.countRequests(BATCH_LINE)} batches`);
    assert.ok(node.calls.every(({ request }) => Number(request.headers["content-length"]) <= 16_384));
    const listArguments = (calls: { name?: string; arguments: unknown }[]): unknown[] =>
      calls.filter(({ name }) => name === "3").map((call) => call.arguments);
    assert.deepEqual(listArguments(node.calls), listArguments(operations));
  },
);

testScenario(
  "a new client's calls with multibyte text leave in order, in bounded batches",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode(echoArguments);
    const operations = repeatItem(60, (index) => ({ arguments: [index, "席".repeat(300)] }));
    await startDriver(node).runOperations(operations);
    assert.ok(node.calls.every(({ request }) => Number(request.headers["content-length"]) <= 16_384));
    assert.deepEqual(
      node.calls.map((call) => call.arguments),
      operations.map((operation) => operation.arguments),
    );
  },
);

testScenario(
  "each call of a batch has its own answer, at its own time",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const exception = { name: "SoldOutError", code: 5, cause: { message: "full" } };
    const longText = "ü".repeat(200_000);
    const sendLongText: Handler = (call) => call.answer(200, { result: longText, sequence: 1 });
    const node = await startNode(
      answerInOrder(succeed, ignoreCall, failWith(422, { exception }), sendLongText, ignoreCall),
    );
    const driver = startDriver(node);
    await driver.runOperation();
    const [slow, thrown, long, expired] = driver.startOperations([{}, {}, {}, { timeout_ms: 5000 }]);
    await Promise.all([
      assert.rejects(thrown, { kind: "application", outcome: "not_applied", exception }),
      assert.rejects(expired, { kind: "timeout", outcome: "unknown" }),
    ]);
    assert.equal(await long, longText);
    succeed(node.calls[1]);
    assert.equal(await slow, 7);
    await waitUntil("the batch is cancelled", () => node.calls[4].isCancelled);
  },
);

testScenario(
  "a call whose line is missing or cut off is repeated with its key",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const cutLineOff: Handler = ({ response }) => response.end('{"index":2,"result":1,"sequence":1}');
    const node = await startNode(answerInOrder(succeed, succeed, ignoreCall, cutLineOff, failWith(422)));
    const driver = startDriver(node);
    await driver.runOperation();
    const [answered, ...others] = driver.startOperations([{}, {}, {}]);
    await Promise.all(
      others.map((call) => assert.rejects(call, { kind: "application", outcome: "unknown" })),
    );
    assert.equal(await answered, 7);
    const keys = node.calls.map((call) => call.idempotency_key);
    assert.deepEqual(keys.slice(4).sort(), keys.slice(2, 4).sort());
  },
);

testScenario("a refused call waits for its own delay", BOTH_PROTOCOLS, async ({ startNode, startDriver }) => {
  const refuseWithHeader: Handler = ({ response }) => response.writeHead(429, { "retry-after": "1" }).end();
  const refusals = [1500, 0].map((delayMs) => failWith(429, { retry_after_ms: delayMs }));
  const node = await startNode(answerInOrder(refuseWithHeader, succeed, ...refusals, succeed));
  const driver = startDriver(node);
  await driver.runOperation({ name: "header" });
  await driver.runOperations([{ name: "late" }, { name: "early" }]);
  for (const [name, minDelayMs] of [
    ["header", 1000],
    ["late", 1500],
  ] as const) {
    const [first, second] = node.calls.filter((call) => call.name === name);
    assert.ok(second.arrivalTime - first.arrivalTime >= minDelayMs, name);
  }
  assert.equal(node.calls.length, 6);
});

testScenario(
  "a server that refuses batches gets single calls, until it reconnects",
  HTTP2,
  async ({ startNode, startDriver }) => {
    for (const status of [404, 403]) {
      const node = await startNode(failWith(422));
      node.batchStatus = status;
      const driver = startDriver(node);
      const runCalls = (): Promise<unknown> =>
        Promise.all(
          driver.startOperations([{}, {}, {}]).map((call) => assert.rejects(call, { kind: "application" })),
        );
      await assert.rejects(driver.runOperation());
      const calls = driver.startOperations(repeatItem(200, () => ({})));
      await Promise.all(
        calls.map((call) => assert.rejects(call, { kind: "application", outcome: "not_applied" })),
      );
      const batchCount = node.countRequests(BATCH_LINE);
      await runCalls();
      assert.ok(batchCount > 0);
      assert.deepEqual([node.calls.length, node.countRequests(BATCH_LINE)], [204, batchCount]);
      node.batchStatus = undefined;
      node.closeConnections();
      await waitUntil(
        "a batch is sent",
        async () => (await runCalls()) && node.countRequests(BATCH_LINE) > batchCount,
      );
    }
  },
);

testScenario(
  "calls without an owner hold up no other call",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode((call) => call.name === "healthy" && succeed(call), {
      maxConcurrentStreams: 4,
    });
    const driver = startDriver(node, { use_direct_routing: false });
    for (let index = 0; index < 20; index++) {
      driver.startOperations([{ name: `ownerless-${index}` }]);
      await waitUntil("the call arrives", () => node.calls.length === index + 1);
    }
    assert.equal(await driver.runOperation({ name: "healthy" }), 7);
  },
);

testScenario(
  "a backlog of large bodies does not delay another entity",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode(succeed);
    const driver = startDriver(node);
    await driver.runOperation();
    await driver.runOperations([
      ...repeatItem(100, () => ({ arguments: ["x".repeat(100_000)] })),
      { name: "other" },
    ]);
    assert.ok(node.calls.findIndex(({ name }) => name === "other") < 20);
  },
);

testScenario(
  "large bodies and headers pass small windows and a disabled header table",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode(echoArguments, { initialWindowSize: 1000, headerTableSize: 0 });
    const operations = repeatItem(6, (index) => ({
      arguments: ["ü".repeat(100_000 + index)],
    }));
    assert.deepEqual(
      await startDriver(node, { token: "k".repeat(20_000) }).runOperations(operations),
      operations.map((operation) => operation.arguments),
    );
  },
);
