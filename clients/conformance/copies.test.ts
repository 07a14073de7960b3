// A request is copied when its path fails, a lookup names another owner, or its timeout expires. A slow owner gets no copy.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "../../tests/applications/cluster.ts";
import type { Driver, DriverConfig } from "./driver.ts";
import {
  answerInOrder,
  BOTH_PROTOCOLS,
  type Call,
  failWith,
  type Fixture,
  type Handler,
  HTTP1,
  HTTP2,
  ignoreCall,
  repeatItem,
  type ScriptedNode,
  succeed,
  testScenario,
} from "./scripted-node.ts";

/** Its timeout for a copy is 2 s longer than a small call's. */
const LARGE_CALL = { arguments: ["x".repeat(2 * 2 ** 20)] };
const PROBE_LINE = "GET /v1/entities/Flight/a/location?probe_owner=true";

/** Returns an owner and a standby without calls, and a client that is connected to the owner. */
async function startRoute(
  { startNode, startDriver }: Fixture,
  settings?: Partial<DriverConfig>,
): Promise<[ScriptedNode, ScriptedNode, Driver]> {
  const [owner, standby] = [await startNode(succeed), await startNode(succeed)];
  owner.setRoute(owner, standby);
  standby.probedOwner = owner;
  const driver = startDriver(owner, settings);
  await waitUntil(
    "the owner gets a call",
    async () => (await driver.runOperation()) && owner.calls.length > 0,
  );
  owner.calls.length = standby.calls.length = 0;
  return [owner, standby, driver];
}

testScenario(
  "the calls of a silent owner that answers the standby are copied there, whose refusal leaves the outcome unknown",
  HTTP2,
  async (fixture) => {
    const [owner, standby, driver] = await startRoute(fixture);
    standby.handleCall = failWith(422);
    owner.handleCall = () => owner.pause();
    const calls = driver.startOperations([{}, {}]);
    await Promise.all(calls.map((call) => assert.rejects(call, { kind: "application", outcome: "unknown" })));
    const listKeys = (node: ScriptedNode): unknown[] => node.calls.map((call) => call.idempotency_key).sort();
    assert.deepEqual(listKeys(standby), listKeys(owner));
    await assert.rejects(driver.runOperation(), { kind: "application", outcome: "not_applied" });
    owner.handleCall = succeed;
    owner.resume();
    await waitUntil("the owner gets calls again", () => driver.runOperation().catch(() => false));
  },
);

testScenario("a silent owner's calls wait for it while no other node reaches it", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture, { attempt_timeout_ms: 500 });
  standby.probedOwner = undefined;
  standby.setLocation(owner);
  owner.pause();
  const startTime = performance.now();
  const calls = driver.startOperations(repeatItem(100, () => ({})));
  await waitUntil("the standby gets a probe", () => standby.countRequests(PROBE_LINE) > 0);
  calls.push(...driver.startOperations(repeatItem(100, () => ({}))));
  // The answer of another owner says nothing about this one.
  standby.probedOwner = standby;
  // By then the client has abandoned its connection, and the handshake of the next one has timed out.
  await sleep(6000);
  assert.equal(standby.calls.length, 0);
  owner.resume();
  const probeCount = standby.countRequests(PROBE_LINE);
  assert.ok(probeCount <= 1 + (performance.now() - startTime) / 1000, `${probeCount} probes`);
  await Promise.all(calls);
});

testScenario(
  "a silent owner's calls follow a lookup that waits for its successor",
  HTTP2,
  async (fixture) => {
    const [owner, standby, driver] = await startRoute(fixture);
    const successor = await fixture.startNode(succeed);
    standby.handleCall = ignoreCall;
    standby.probedOwner = undefined;
    standby.setLocation(owner);
    owner.pause();
    const results = driver.runOperations(repeatItem(1000, () => ({})));
    const lookupLine = `GET /v1/entities/Flight/a/location?former_owner=${owner.url}`;
    await waitUntil("the lookup arrives", () =>
      standby.requestLines.map(decodeURIComponent).includes(lookupLine),
    );
    standby.setLocation(successor);
    await results;
    assert.equal(successor.calls.length, 1000);
  },
);

testScenario(
  "short calls find the successor of a silent owner whose standby is isolated",
  HTTP2,
  async (fixture) => {
    const [owner, standby, successor] = [
      await fixture.startNode(succeed),
      await fixture.startNode(ignoreCall),
      await fixture.startNode(succeed),
    ];
    for (const node of [owner, successor]) node.setRoute(owner, standby);
    const driver = fixture.startDriver(owner, { urls: [owner.url, successor.url] });
    await waitUntil(
      "the owner gets a call",
      async () => (await driver.runOperation()) && owner.calls.length > 0,
    );
    successor.calls.length = 0;
    standby.setLocation(owner);
    successor.setLocation(successor);
    owner.pause();
    // The table's reload names the former owner too.
    await waitUntil("the successor gets a call", async () => {
      await driver.runOperation({ timeout_ms: 400 }).catch(() => {});
      return successor.calls.length > 0;
    });
  },
);

testScenario("an owner that answers pings gets no copy of a slow call", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture, { attempt_timeout_ms: 100 });
  standby.handleCall = ignoreCall;
  owner.handleCall = async (call) => succeed(await sleep(700, call));
  const startTime = performance.now();
  await driver.runOperations(repeatItem(20, () => ({})));
  // A busy machine can make the owner silent, and so cause path tests.
  assert.ok(standby.calls.length <= (performance.now() - startTime) / 1000, `${standby.calls.length} copies`);
  assert.equal(owner.calls.length, 20);
});

testScenario("a call leaves an owner whose proxy answers only pings", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture, { attempt_timeout_ms: 500 });
  owner.handleCall = ignoreCall;
  owner.ignoresGetRequests = true;
  assert.equal(await driver.runOperation(), 7);
  assert.ok(standby.calls.length > 0);
});

testScenario(
  "calls with a short timeout leave an owner whose proxy cannot reach it, and return to it",
  BOTH_PROTOCOLS,
  async (fixture) => {
    const [owner, standby, driver] = await startRoute(fixture);
    owner.handleCall = ignoreCall;
    owner.ignoresGetRequests = true;
    const runShortCall = (): Promise<unknown> => driver.runOperation({ timeout_ms: 400 }).catch(() => {});
    await waitUntil("the standby gets a call", async () => (await runShortCall(), standby.calls.length > 0));
    owner.handleCall = (call) => call.answer(200, { result: "owner", sequence: 1 });
    owner.ignoresGetRequests = false;
    await waitUntil("the owner gets calls again", async () => (await driver.runOperation()) === "owner");
  },
);

testScenario("a call leaves an owner whose proxy answers probes with 503", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture);
  owner.handleCall = ignoreCall;
  owner.getRequestStatus = 503;
  assert.equal(await driver.runOperation({ timeout_ms: 60_000 }), 7);
  assert.ok(standby.calls.length > 0);
});

testScenario("long calls do not delay the test of a failed path", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture);
  standby.handleCall = (call) => call.name === "a" && succeed(call);
  owner.pause();
  for (let index = 0; index < 100; index++) {
    driver.startOperations(repeatItem(10, () => ({ name: "poll" })));
    await sleep(10);
  }
  await waitUntil("the calls leave the owner", () => standby.calls.length >= 1000);
  assert.equal(await driver.runOperation(), 7);
});

testScenario("a call with a short timeout starts a path test", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture);
  owner.pause();
  // The test ends during the third call. The timeout of a handshake would move the eleventh.
  for (let index = 0; index < 9; index++) await driver.runOperation({ timeout_ms: 500 }).catch(() => {});
  await waitUntil("the standby gets a call", () => standby.calls.length > 0);
});

testScenario("an owner keeps its calls if it responds during a path test", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture);
  owner.ignoresGetRequests = true;
  owner.handleCall = ignoreCall;
  const heldProbes: (() => void)[] = [];
  standby.scheduleProbeAnswer = (answer) => heldProbes.push(answer);
  const [first, second] = driver.startOperations([{}, {}]);
  await waitUntil("the standby gets a probe", () => heldProbes.length > 0);
  succeed(owner.calls[0]);
  await first;
  heldProbes[0]();
  await sleep(200);
  succeed(owner.calls[1]);
  await second;
  assert.equal(standby.calls.length, 0);
});

testScenario("copies take no token while a retry waits", HTTP2, async ({ startNode, startDriver }) => {
  const failOnce = answerInOrder(failWith(503), succeed);
  const node = await startNode((call) => call.method === "hold" && failOnce(call));
  const driver = startDriver(node, { attempt_timeout_ms: 200, use_direct_routing: false });
  for (let index = 0; index < 100; index++) {
    driver.startOperations(repeatItem(10, () => ({ method: "poll" })));
    await sleep(3);
  }
  await waitUntil("copies have used up the tokens", () => node.calls.length > 1160);
  assert.equal(await driver.runOperation(), 7);
  const methods = node.calls.map(({ method }) => method);
  // The margin is for the copies that leave before the client has read the refusal.
  const copyCount = methods.lastIndexOf("hold") - methods.indexOf("hold") - 1;
  assert.ok(copyCount < 30, `${copyCount} copies passed the retry`);
});

testScenario(
  "each copy around a silent forwarder takes a token",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const nodes = [await startNode(ignoreCall), await startNode(failWith(429, { retry_after_ms: 60_000 }))];
    const [firstNode, secondNode] = nodes;
    secondNode.pause();
    const startTime = performance.now();
    const driver = startDriver(firstNode, { urls: nodes.map(({ url }) => url), use_direct_routing: false });
    driver.startOperations(repeatItem(1000, () => ({})));
    await waitUntil("every call has arrived", () => firstNode.calls.length >= 1000);
    secondNode.resume();
    firstNode.pause();
    await waitUntil("copies arrive", () => secondNode.calls.length >= 100);
    await sleep(500);
    // The margin is for the refunds of copies whose refusal is late.
    const tokenCount = 150 + (performance.now() - startTime) / 100;
    assert.ok(secondNode.calls.length <= 4 * tokenCount, `${secondNode.calls.length} copies`);
  },
);

testScenario(
  "a copy is cancelled although its batch has an open call",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode(succeed);
    const driver = startDriver(node, { attempt_timeout_ms: 500 });
    await driver.runOperation({ name: "connect" });
    node.handleCall = ignoreCall;
    const [report] = driver.startOperations([{ name: "report" }, { name: "poll" }]);
    const listReports = (): Call[] => node.calls.filter(({ name }) => name === "report");
    await waitUntil("the copy arrives", () => listReports().length > 1);
    succeed(listReports()[0]);
    await report;
    await waitUntil("the copy is cancelled", () => listReports()[1].isCancelled);
  },
);

testScenario("a paused owner still answers a call that was copied", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture);
  standby.handleCall = () => owner.resume();
  owner.pause();
  assert.equal(await driver.runOperation(), 7);
  await waitUntil("the copy is cancelled", () => standby.calls[0].isCancelled);
});

testScenario("silence causes no copy of a large body, but a lookup does", HTTP2, async (fixture) => {
  const [owner, standby, driver] = await startRoute(fixture);
  owner.handleCall = () => owner.pause();
  const largeCall = driver.runOperation(LARGE_CALL);
  await waitUntil("the body has arrived", () => owner.calls.length > 0);
  await driver.runOperation({ name: "small" });
  await sleep(500);
  assert.deepEqual(
    standby.calls.map(({ name }) => name),
    ["small"],
  );
  standby.setLocation(standby);
  assert.equal(await largeCall, 7);
});

testScenario(
  "a call follows the successor of an owner that answers only pings",
  BOTH_PROTOCOLS,
  async (fixture) => {
    const [owner, standby, driver] = await startRoute(fixture);
    owner.handleCall = ignoreCall;
    standby.setLocation(standby);
    assert.deepEqual(await driver.runOperations([{}, {}]), [7, 7]);
    assert.deepEqual([owner.calls.length, standby.calls.length], [2, 2]);
  },
);

testScenario(
  "behind an HTTP proxy, a large body is copied after a timeout that grows with it",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode(answerInOrder(succeed, ignoreCall, succeed));
    const driver = startDriver(node, { attempt_timeout_ms: 1000 });
    await driver.runOperation({ name: "connect" });
    node.handleCall = answerInOrder(ignoreCall, succeed);
    const startTime = performance.now();
    assert.equal(await driver.runOperation(LARGE_CALL), 7);
    const { arrivalTime, timeout_ms } = node.calls.at(-1) ?? assert.fail();
    assert.ok(arrivalTime - startTime >= 3000 && Number(timeout_ms) > 3_400_000);
  },
);

testScenario(
  "behind an HTTP proxy, each call of a burst is copied",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const seenKeys = new Set<unknown>();
    const node = await startNode((call) =>
      seenKeys.has(call.idempotency_key) ? succeed(call) : seenKeys.add(call.idempotency_key),
    );
    // At 32 KiB/s, these bodies would need longer than the test's timeout.
    const operations = repeatItem(40, (index) => ({ name: `${index}`, arguments: ["x".repeat(200_000)] }));
    assert.deepEqual(
      new Set(await startDriver(node, { attempt_timeout_ms: 1000 }).runOperations(operations)),
      new Set([7]),
    );
  },
);

testScenario(
  "behind a TCP load balancer, a large body is copied from a node that pauses before or after the upload",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode(succeed);
    const driver = startDriver(node, { attempt_timeout_ms: 1000 });
    await driver.runOperation();
    node.pauseOpenConnections();
    assert.equal(await driver.runOperation(LARGE_CALL), 7);
    node.handleCall = answerInOrder(() => node.pauseOpenConnections(), succeed);
    assert.equal(await driver.runOperation(LARGE_CALL), 7);
  },
);

testScenario("a call is copied while downloads fill its link", HTTP2, async ({ startNode, startDriver }) => {
  const answerLostCall = answerInOrder(ignoreCall, succeed);
  // The download would need longer than the test's timeout.
  const sendDownload: Handler = (call) => call.answer(200, { result: "x".repeat(20_000_000), sequence: 1 });
  const node = await startNode((call) => (call.name === "lost" ? answerLostCall(call) : sendDownload(call)));
  node.bytesPerSecond = 100_000;
  const driver = startDriver(node, { attempt_timeout_ms: 1000 });
  driver.startOperations([{ name: "lost" }]);
  await waitUntil("the call has arrived", () => node.calls.length > 0);
  driver.startOperations([{ name: "download" }]);
  await waitUntil("the copy has arrived", () => node.calls.filter(({ name }) => name === "lost").length > 1);
});

testScenario(
  "calls on a slow link succeed despite their copies",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode((call) => call.answer(200, { result: "x".repeat(40_000), sequence: 1 }));
    node.bytesPerSecond = 100_000;
    const driver = startDriver(node, { attempt_timeout_ms: 3000 });
    const results = await driver.runOperations([
      { arguments: ["x".repeat(400_000)] },
      ...repeatItem(10, () => ({ name: "b" })),
    ]);
    assert.deepEqual(new Set(results), new Set(["x".repeat(40_000)]));
  },
);

testScenario(
  "no copy is sent while a response arrives",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode(async ({ response }) => {
      for (const byte of Buffer.from(JSON.stringify({ result: "ü".repeat(100), sequence: 1 }))) {
        response.write(Buffer.of(byte));
        await sleep(20);
      }
      response.end();
    });
    assert.equal(await startDriver(node, { attempt_timeout_ms: 3000 }).runOperation(), "ü".repeat(100));
    assert.equal(node.calls.length, 1);
  },
);

testScenario("further copies cancel no running one", BOTH_PROTOCOLS, async ({ startNode, startDriver }) => {
  const node: ScriptedNode = await startNode(
    answerInOrder(ignoreCall, ignoreCall, () => succeed(node.calls[1])),
  );
  assert.equal(await startDriver(node, { attempt_timeout_ms: 500 }).runOperation({ read_only: true }), 7);
});

testScenario("no probe precedes a copy to the only URL", HTTP1, async ({ startNode, startDriver }) => {
  const node = await startNode(answerInOrder(ignoreCall, succeed));
  assert.equal(await startDriver(node, { attempt_timeout_ms: 1000 }).runOperation(), 7);
  assert.equal(node.countRequests("GET /healthz") + node.countRequests("GET /v1/"), 1);
});

testScenario(
  "a copy of a feed request replaces the previous copy",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode(ignoreCall);
    const pages = startDriver(node, { attempt_timeout_ms: 100 }).runOperation({ page_limits: [1, 1] });
    await waitUntil("the first copy is cancelled", () => node.calls[1]?.isCancelled);
    node.calls[0].answer(200, { changes: [], cursor: "a", has_more: true });
    assert.deepEqual(await pages, ["a"]);
  },
);

testScenario(
  "a call leaves the connection to an isolated node",
  HTTP2,
  async ({ startNode, startDriver }) => {
    for (const failCall of [ignoreCall, failWith(503)]) {
      const node: ScriptedNode = await startNode((call) =>
        (call.remotePort === node.calls[0].remotePort ? failCall : succeed)(call),
      );
      assert.equal(await startDriver(node, { attempt_timeout_ms: 500 }).runOperation(), 7);
    }
  },
);
