// Keys, retries, their budget, and outcomes.
import assert from "node:assert/strict";
import { constants } from "node:http2";
import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "../../tests/applications/cluster.ts";
import {
  answerInOrder,
  BOTH_PROTOCOLS,
  failWith,
  type Handler,
  HTTP2,
  ignoreCall,
  repeatItem,
  succeed,
  testScenario,
} from "./scripted-node.ts";

const truncateResponse: Handler = ({ response }) => {
  response.writeHead(200, { "content-length": 1000 });
  if (response.stream) response.end("{");
  else response.write("{", () => response.destroy());
};

testScenario(
  "every attempt of a call has the same key",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode(answerInOrder(truncateResponse, failWith(503), failWith(429), succeed));
    const driver = startDriver(node);
    for (const operation of [{}, {}, { read_only: true }, { idempotency_key: "a" }])
      assert.equal(await driver.runOperation(operation), 7);
    const keys = node.calls.map((call) => call.idempotency_key);
    assert.deepEqual(
      keys.map((key) => keys.indexOf(key)),
      [0, 0, 0, 0, 4, 5, 6],
    );
    assert.deepEqual(keys.slice(5), [undefined, "a"]);
    assert.deepEqual(
      node.calls.slice(4).map(({ request }) => request.headers["pindb-outcome"]),
      ["request", undefined, undefined],
    );
  },
);

testScenario("the outcome covers all attempts", BOTH_PROTOCOLS, async ({ startNode, startDriver }) => {
  const node = await startNode(succeed);
  const driver = startDriver(node);
  const cases: [Handler, string][] = [
    [failWith(503), "not_applied"],
    [failWith(504, { outcome: "unknown" }), "unknown"],
    [({ response }) => response.writeHead(502).end("<html>"), "unknown"],
    [truncateResponse, "unknown"],
    [() => node.closeConnections(), "unknown"],
  ];
  for (const [failCall, outcome] of cases) {
    node.handleCall = answerInOrder(failCall, failWith(422));
    await assert.rejects(driver.runOperation(), (error: Record<string, unknown>) => {
      assert.deepEqual(
        [error.kind, error.outcome, error.key],
        ["application", outcome, node.calls.at(-2)?.idempotency_key],
      );
      return true;
    });
  }
});

testScenario("only a stream past a GOAWAY counts as not sent", HTTP2, async ({ startNode, startDriver }) => {
  const cases: [Handler, string][] = [
    [({ response }) => response.stream?.close(constants.NGHTTP2_REFUSED_STREAM), "unknown"],
    [({ response }) => response.stream?.close(constants.NGHTTP2_INTERNAL_ERROR), "unknown"],
    [({ response }) => response.stream?.session?.goaway(0, 1), "not_applied"],
  ];
  for (const [failCall, outcome] of cases) {
    // The request for the routes is stream 1.
    const node = await startNode(answerInOrder(failCall, failWith(422)));
    await assert.rejects(startDriver(node).runOperation(), { kind: "application", outcome });
  }
});

testScenario("a stream before a GOAWAY is still answered", HTTP2, async ({ startNode, startDriver }) => {
  const node = await startNode(async (call) => {
    call.response.stream?.session?.goaway();
    await new Promise((resolve) => call.response.stream?.session?.ping(resolve));
    succeed(call);
  });
  const driver = startDriver(node);
  assert.deepEqual([await driver.runOperation(), await driver.runOperation(), node.calls.length], [7, 7, 2]);
});

testScenario(
  "no error resolves an earlier request with the caller's key",
  HTTP2,
  async ({ startNode, startDriver }) => {
    for (const status of [401, 422, 429]) {
      const driver = startDriver(await startNode(failWith(status, { retry_after_ms: 1e9 })));
      await assert.rejects(driver.runOperation({ idempotency_key: "a" }), {
        code: "scripted",
        outcome: "unknown",
      });
      await assert.rejects(driver.runOperation(), { code: "scripted", outcome: "not_applied" });
    }
  },
);

testScenario(
  "a refusal is not_applied only if no proxy can have repeated the request",
  HTTP2,
  async ({ startNode, startDriver }) => {
    for (const [isAdvertised, urls_never_repeat, outcome] of [
      [false, false, "unknown"],
      [true, false, "not_applied"],
      [false, true, "not_applied"],
    ] as const) {
      const node = await startNode(answerInOrder(failWith(429), failWith(422)));
      if (isAdvertised) node.setRoute(node, node);
      const driver = startDriver(node, { urls_never_repeat });
      await assert.rejects(driver.runOperation(), { kind: "application", outcome });
      const [write, read] = driver.startOperations([{}, { read_only: true }]);
      await Promise.all([
        assert.rejects(write, { outcome }),
        assert.rejects(read, { outcome: "not_applied" }),
      ]);
    }
  },
);

testScenario(
  "a refused time corrects later keys, and replaces a key that has not run",
  HTTP2,
  async ({ startNode, startDriver }) => {
    for (const outcome of ["not_applied", "unknown"]) {
      const refuseTime = failWith(400, { code: "clock_skew", cluster_time_ms: 1e12 });
      const node = await startNode(answerInOrder(failWith(503, { outcome }), refuseTime, succeed));
      const driver = startDriver(node);
      if (outcome === "not_applied") await driver.runOperation();
      else await assert.rejects(driver.runOperation(), { code: "clock_skew", outcome });
      await driver.runOperation();
      assert.deepEqual(
        node.calls.map((call) => /^pindb:1000000\d{6}:./.test(call.idempotency_key ?? "")),
        outcome === "not_applied" ? [false, false, true, true] : [false, false, true],
      );
    }
  },
);

testScenario("an outage causes few retries and fails no call", HTTP2, async ({ startNode, startDriver }) => {
  const [callCount, startTime] = [3000, performance.now()];
  const node = await startNode(failWith(503));
  const results = startDriver(node).runOperations(repeatItem(callCount, () => ({})));
  await waitUntil(
    "every call has failed once",
    () => new Set(node.calls.map((call) => call.idempotency_key)).size === callCount,
  );
  await sleep(500);
  node.handleCall = succeed;
  const tokenCount = 100 + callCount / 20 + (performance.now() - startTime) / 100;
  assert.ok(node.calls.length <= callCount + tokenCount + 1, `${node.calls.length} attempts`);
  assert.deepEqual(new Set(await results), new Set([7]));
});

testScenario(
  "retries add a tenth to the load while an owner refuses some calls",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const [callCount, startTime] = [4000, performance.now()];
    // In each batch a refusal precedes the successes.
    const node = await startNode((call) =>
      (call.name === "refused" || node.calls.length <= callCount ? failWith(429) : succeed)(call),
    );
    const driver = startDriver(node);
    driver.startOperations(
      repeatItem(callCount, (index) => ({ name: index % 4 === 0 ? "refused" : `${index % 4}` })),
    );
    await waitUntil("retries arrive", () => node.calls.length > callCount + 100);
    await sleep(1000);
    const retryCount = node.calls.length - callCount;
    // A retry that is sent and answered alone sees no refusal, so the bound has a margin.
    const tokenCount = 100 + callCount / 20 + (performance.now() - startTime) / 100;
    assert.ok(retryCount <= 4 * tokenCount, `${retryCount} retries`);
  },
);

testScenario(
  "an overloaded owner gets no tokens from the calls to another",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const [overloadedOwner, healthyOwner] = [await startNode(succeed), await startNode(succeed)];
    // The hash of "MF101" is in the second partition, and that of "site:lhr:Zürich ✈" in the first.
    healthyOwner.routeTable = {
      urls: [healthyOwner.url, overloadedOwner.url],
      partitions: [
        ["0".repeat(16), 0, null],
        ["8".repeat(16), 1, null],
      ],
    };
    const [driver, startTime] = [startDriver(healthyOwner), performance.now()];
    const countAttempts = (): number => overloadedOwner.calls.filter(({ name }) => name === "MF101").length;
    await waitUntil(
      "the route is used",
      async () => (await driver.runOperation({ name: "MF101" })) && countAttempts() > 0,
    );
    overloadedOwner.handleCall = failWith(429);
    driver.startOperations(repeatItem(1000, () => ({ name: "MF101" })));
    await waitUntil("the budget is spent", () => countAttempts() > 1100);
    await sleep(1000);
    for (let round = 0; round < 40; round++)
      await driver.runOperations(repeatItem(1000, () => ({ name: "site:lhr:Zürich ✈" })));
    // The other calls would earn 2,000 tokens. The margin is for the refunds of attempts whose refusal is late.
    const tokenCount = 100 + 1000 / 20 + (performance.now() - startTime) / 100;
    assert.ok(countAttempts() <= 1000 + 4 * tokenCount, `${countAttempts()} attempts`);
  },
);

testScenario(
  "retries that wait for a token follow their partition",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const [owner, successor] = [await startNode(failWith(429)), await startNode(succeed)];
    owner.setRoute(owner, successor);
    const results = startDriver(owner).runOperations(repeatItem(3000, () => ({})));
    await waitUntil("the budget is spent", () => owner.calls.length + successor.calls.length >= 3100);
    successor.setLocation(successor);
    assert.deepEqual(new Set(await results), new Set([7]));
  },
);

testScenario(
  "the retry of a long call does not keep its token",
  HTTP2,
  async ({ startNode, startDriver }) => {
    // Without refunds, these retries need 275 s of tokens.
    const [callCount, seenKeys] = [3000, new Set<unknown>()];
    const node = await startNode((call) => {
      (seenKeys.has(call.idempotency_key) ? ignoreCall : failWith(503))(call);
      seenKeys.add(call.idempotency_key);
    });
    startDriver(node).startOperations(repeatItem(callCount, () => ({})));
    await waitUntil("every call has been retried", () => node.calls.length >= 2 * callCount);
  },
);

testScenario("entities take turns at the retry budget", HTTP2, async ({ startNode, startDriver }) => {
  const answerColdCall = answerInOrder(failWith(429), succeed);
  const node = await startNode((call) => (call.name === "cold" ? answerColdCall : failWith(429))(call));
  const driver = startDriver(node);
  // These retries need 300 s of tokens.
  driver.startOperations(repeatItem(3000, () => ({ name: "hot" })));
  await waitUntil("the budget is spent", () => node.calls.length > 3100);
  assert.equal(await driver.runOperation({ name: "cold" }), 7);
});

testScenario("a call to an unreachable cluster is not applied", HTTP2, async ({ startNode, startDriver }) => {
  const node = await startNode(succeed);
  node.pause();
  await assert.rejects(startDriver(node).runOperation({ timeout_ms: 1000 }), {
    kind: "connection",
    outcome: "not_applied",
  });
});

testScenario("a follower requests small pages after a timeout", HTTP2, async ({ startNode, startDriver }) => {
  const sendPage: Handler = (call) => {
    call.answer(200, {
      changes: [],
      cursor: String((call.arguments as { limit: number }).limit),
      has_more: true,
    });
  };
  const node = await startNode(answerInOrder(failWith(504, { retry_after_ms: 1e9 }), sendPage));
  assert.deepEqual(await startDriver(node).runOperation({ page_limits: [3, 3] }), ["1", "2", "3"]);
});
