// Paths, and the loading and repair of routes.
import assert from "node:assert/strict";

import { waitUntil } from "../../tests/applications/cluster.ts";
import {
  answerInOrder,
  BOTH_PROTOCOLS,
  failWith,
  type Handler,
  HTTP2,
  ignoreCall,
  succeed,
  testScenario,
} from "./scripted-node.ts";

testScenario(
  "a path has the URL's prefix, and a name that a proxy could change is in base64url",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    const node = await startNode(succeed);
    const driver = startDriver({ url: `${node.url}/pindb/` });
    const sendCall = async (name: string, method: string): Promise<unknown[]> => {
      await driver.runOperation({ name, method });
      const { url, headers } = node.calls.at(-1)?.request ?? assert.fail();
      return [url, headers["pindb-encoded-slash"]];
    };
    for (const name of [".", "..", "x/../y", "\\", "%2F", "/??>", "/>>>"]) {
      const path = `/pindb/v1/entities/Flight~base64url/${Buffer.from(name).toString("base64url")}/call/a%2Fb`;
      assert.deepEqual(await sendCall(name, "a/b"), [path, "true"]);
    }
    assert.deepEqual(await sendCall("... ü?", "a%2Fb"), [
      "/pindb/v1/entities/Flight/...%20%C3%BC%3F/call/a%252Fb",
      undefined,
    ]);
    await driver.runOperations([{}, {}]);
    assert.equal(node.countRequests("POST /pindb/v1/batch"), 1);
  },
);

testScenario(
  "a first call goes to the owner of the documented hash",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const [seed, owner] = [await startNode(succeed), await startNode(succeed)];
    const firstHashes = ["0000000000000000", "119f1e2eac058770", "119f1e2eac058771"];
    seed.routeTable = {
      urls: [seed.url, owner.url],
      partitions: firstHashes.map((hash, index) => [hash, index % 2, null]),
    };
    const driver = startDriver(seed);
    // A connection whose handshake is slow on a busy machine is bypassed.
    await waitUntil(
      "the owner gets a call",
      async () => (await driver.runOperation({ name: "site:lhr:Zürich ✈" })) && owner.calls.length > 0,
    );
    await driver.runOperations([{ name: "site:lhr:a" }, { name: "site:lhr:b" }]);
    assert.deepEqual(
      owner.calls.map(({ name }) => name),
      ["site:lhr:Zürich ✈"],
    );
  },
);

testScenario(
  "a forwarded call or line repairs its whole partition",
  BOTH_PROTOCOLS,
  async ({ startNode, startDriver }) => {
    for (const callCount of [1, 3]) {
      const [oldOwner, owner] = [await startNode(succeed), await startNode(succeed)];
      const forwardCall: Handler = (call) => call.answer(200, { result: 7, sequence: 1 }, owner.url);
      oldOwner.setRoute(oldOwner, oldOwner);
      const driver = startDriver(oldOwner);
      await driver.runOperation();
      oldOwner.handleCall = forwardCall;
      oldOwner.setLocation(owner);
      let round = 0;
      await waitUntil("a new entity's call goes to the owner", async () => {
        await driver.runOperations(Array(callCount).fill({ name: `entity-${round++}` }));
        return owner.calls.length > 0;
      });
    }
  },
);

testScenario("a call leaves an owner that fails", BOTH_PROTOCOLS, async ({ startNode, startDriver }) => {
  const [seed, owner] = [await startNode(succeed), await startNode(answerInOrder(succeed, failWith(503)))];
  seed.setRoute(owner, seed);
  const driver = startDriver(seed);
  await waitUntil(
    "the owner gets a call",
    async () => (await driver.runOperation()) && owner.calls.length > 0,
  );
  assert.equal(await driver.runOperation(), 7);
  assert.equal(seed.calls.at(-1)?.idempotency_key, owner.calls[1].idempotency_key);
});

testScenario(
  "calls use the load balancer if the nodes ignore connections",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const [proxy, node] = [await startNode(succeed), await startNode(succeed)];
    node.pause();
    proxy.setRoute(node, node);
    const driver = startDriver(proxy);
    for (let index = 0; index < 3; index++) await driver.runOperation();
    assert.deepEqual([proxy.calls.length, node.calls.length], [3, 0]);
  },
);

testScenario(
  "a lookup leaves an isolated site that has every configured URL",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const nodes = await Promise.all([ignoreCall, ignoreCall, succeed].map((handler) => startNode(handler)));
    const [owner, standby, successor] = nodes;
    const urls = nodes.map(({ url }) => url);
    owner.routeTable = standby.routeTable = {
      urls,
      partitions: [
        ["0".repeat(16), 0, 1],
        ["f".repeat(16), 2, null],
      ],
    };
    successor.setLocation(successor);
    assert.equal(await startDriver(owner, { urls: urls.slice(0, 2) }).runOperation(), 7);
  },
);

testScenario(
  "a name or a key that no proxy would pass is refused at once",
  HTTP2,
  async ({ startNode, startDriver }) => {
    const node = await startNode(succeed);
    const driver = startDriver(node);
    for (const field of ["name", "method", "idempotency_key", "traceparent"])
      await assert.rejects(driver.runOperation({ [field]: "x".repeat(20_000) }), {
        code: "bad_request",
        outcome: "not_applied",
      });
    assert.equal(await driver.runOperation({ name: "席".repeat(170) }), 7);
  },
);
