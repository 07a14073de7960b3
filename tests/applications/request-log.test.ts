// The log lines of failed and slow calls, and `Server-Timing`. Times have only lower bounds, from injected delays.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Cluster, type NodeProcess, waitUntil } from "./cluster.ts";

const TRACEPARENT = `00-${"1".repeat(32)}-${"2".repeat(16)}-01`;

const cluster = await Cluster.start("tests/applications/programs/request-log", "--site-rtt-ms=20");
after(() => cluster.stop());

interface TimedResponse {
  status: number;
  requestId: string;
  timings: Record<string, number>;
}

async function sendCall(
  node: NodeProcess,
  path: string,
  parameters: unknown[] = [],
  timeoutMs = 60_000,
): Promise<TimedResponse> {
  const response = await fetch(`${node.url}/v1/entities/Timed/${path}`, {
    method: "POST",
    headers: {
      Authorization: `Bearer ${cluster.getToken()}`,
      "Pindb-Timing": "true",
      "Pindb-Timeout-Ms": String(timeoutMs),
      traceparent: TRACEPARENT,
    },
    body: JSON.stringify(parameters),
  });
  await response.text();
  const metrics = [...(response.headers.get("server-timing") ?? "").matchAll(/(\w+);dur=([\d.]+)/g)];
  return {
    status: response.status,
    requestId: response.headers.get("pindb-request-id") ?? assert.fail("no request id"),
    timings: Object.fromEntries(metrics.map(([, name, duration]) => [name, Number(duration)])),
  };
}

function findLogLine({ requestId }: TimedResponse): string | undefined {
  return cluster
    .readLogs()
    .split("\n")
    .find((line) => line.includes(requestId));
}

for (const name of ["local", "forwarded"]) {
  test(`a ${name} call reports its phases, and is logged if it fails or is slow`, async () => {
    const { owner } = await cluster.locateEntity(`Timed/${name}`);
    const node =
      cluster.listLiveNodes().find((node) => (node === owner) === (name === "local")) ?? assert.fail();

    const slowCall = await sendCall(node, `${name}/call/writeAfter`, [1100]);
    const { queue, restore, code, gate, total } = slowCall.timings;
    assert.ok(
      code >= 1000 && gate >= 10 && queue + restore + code + gate <= total + 0.01,
      JSON.stringify(slowCall),
    );
    assert.match(
      await waitUntil("the slow call is logged", () => findLogLine(slowCall)),
      /was slow.*gate_ms/,
    );

    const failedCall = await sendCall(node, `${name}/call/throwError`);
    const line = await waitUntil("the failed call is logged", () => findLogLine(failedCall));
    for (const text of [TRACEPARENT, "RangeError: no seats", "at throwError (index.ts:", "code_ms"])
      assert.ok(line.includes(text), line);

    for (const [method, phase] of [
      ["writeAfter", "code"],
      ["writeValue", "queue"],
    ]) {
      const expiredCall = await sendCall(node, `${name}/call/${method}`, [100_000], 1000);
      assert.ok(expiredCall.status === 504 && expiredCall.timings[phase] >= 100, JSON.stringify(expiredCall));
      assert.equal(expiredCall.timings.gate, 0);
      assert.match(
        await waitUntil("the timeout is logged", () => findLogLine(expiredCall)),
        /deadline_exceeded.*queue_ms/,
      );
    }
  });
}

test("a call without the header gets no timings", async () => {
  const response = await fetch(`${cluster.listLiveNodes()[0].url}/v1/entities/Timed/plain/call/writeValue`, {
    method: "POST",
    headers: { Authorization: `Bearer ${cluster.getToken()}` },
  });
  assert.deepEqual([response.status, response.headers.get("server-timing")], [200, null]);
});

test("the rate of log lines is bounded", async () => {
  const [node] = cluster.listLiveNodes();
  await waitUntil("a line counts omitted ones", async () => {
    await Promise.all(Array.from({ length: 50 }, () => sendCall(node, "failing/call/throwError")));
    return cluster.readLogs().includes("omitted_count");
  });
});
