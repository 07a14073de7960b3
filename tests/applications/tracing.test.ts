// OTLP traces, and the metrics by class and method. Times have only lower bounds, from injected delays.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, test } from "node:test";

import { Cluster, type NodeProcess, waitUntil } from "./cluster.ts";
import { startHttpServer } from "./http-server.ts";
import { type Span, startCollector } from "./otlp-collector.ts";

const PARENT_SPAN_ID = "00000000000000a7";

const collector = await startCollector();
const echoOrigin = await startHttpServer((request, response) => response.end(request.headers.traceparent));
const ECHO_URL = `${echoOrigin}/private-path?private-query`;

Object.assign(process.env, {
  OTEL_EXPORTER_OTLP_ENDPOINT: collector.url,
  OTEL_EXPORTER_OTLP_HEADERS: "x-api-key=a%20key",
  OTEL_SERVICE_NAME: "bookings",
});
const cluster = await Cluster.start("tests/applications/programs/tracing", "--site-rtt-ms=20");
after(() => cluster.stop());
const [firstNode] = cluster.listLiveNodes();

function createTrace(flags = "01"): { traceId: string; traceparent: string } {
  const traceId = randomBytes(16).toString("hex");
  return { traceId, traceparent: `00-${traceId}-${PARENT_SPAN_ID}-${flags}` };
}

async function sendRequest(
  node: NodeProcess,
  path: string,
  body: unknown,
  traceparent?: string,
): Promise<string> {
  const headers = { Authorization: `Bearer ${cluster.getToken()}`, ...(traceparent && { traceparent }) };
  return (
    await fetch(`${node.url}/v1/${path}`, { method: "POST", headers, body: JSON.stringify(body) })
  ).text();
}

async function callMethod(
  node: NodeProcess,
  path: string,
  parameters: unknown[],
  traceparent?: string,
): Promise<unknown> {
  const text = await sendRequest(node, `entities/${path}`, parameters, traceparent);
  const { result, error } = JSON.parse(text) as { result?: unknown; error?: { code: string } };
  return error?.code ?? result;
}

/** Returns the owner of `entity`, and another node. */
async function selectNodes(entity: string): Promise<[NodeProcess, NodeProcess]> {
  const { owner } = await cluster.locateEntity(entity);
  return [owner, cluster.listLiveNodes().find((node) => node !== owner) ?? assert.fail()];
}

function waitForSpan(isMatch: (span: Span) => boolean): Promise<Span> {
  return waitUntil(`a span matches ${String(isMatch)}`, () => collector.spans.find(isMatch));
}

/** Follows the child spans with `names`, from the caller's span. */
async function waitForPath(traceId: string, ...names: string[]): Promise<Span[]> {
  const path: Span[] = [];
  for (const name of names) {
    const parentSpanId = path.at(-1)?.spanId ?? PARENT_SPAN_ID;
    path.push(
      await waitForSpan(
        (span) => span.traceId === traceId && span.parentSpanId === parentSpanId && span.name === name,
      ),
    );
  }
  return path;
}

function summarizeSpan({ kind, attributes }: Span): unknown[] {
  return [kind, ...["class", "method", "outcome", "node"].map((name) => attributes[`pindb.${name}`])];
}

async function readMetrics(node: NodeProcess): Promise<string> {
  return (await fetch(`${node.url}/metrics`)).text();
}

async function readMetric(node: NodeProcess, series: string): Promise<number> {
  const line = (await readMetrics(node)).split("\n").find((line) => line.startsWith(`${series} `));
  return Number(line?.slice(series.length) ?? 0);
}

test("a trace follows a call across nodes, steps, entities and fetch", async () => {
  const [owner, otherNode] = await selectNodes("Order/private-order");
  let [calleeName, calleeOwner] = ["", owner];
  for (let index = 0; calleeOwner === owner; index++)
    [calleeOwner] = await selectNodes(`Order/${(calleeName = `private-${index}`)}`);
  const { traceId, traceparent } = createTrace();
  const sentHeader = await callMethod(
    otherNode,
    "Order/private-order/call/checkOut",
    [ECHO_URL, calleeName],
    traceparent,
  );

  const calls = ["Order.checkOut", "Order.checkOut"];
  const [received, forwarded, step, request] = await waitForPath(traceId, ...calls, "step pay", "fetch");
  const [, , sent, callee, wait] = await waitForPath(
    traceId,
    ...calls,
    "Order.writeValue",
    "Order.writeValue",
    "quorum wait",
  );
  assert.deepEqual([received, forwarded, step, request, sent, callee, wait].map(summarizeSpan), [
    ["server", "Order", "checkOut", "ok", otherNode.id],
    ["server", "Order", "checkOut", "ok", owner.id],
    ["internal", "Order", undefined, "ok", owner.id],
    ["client", "Order", undefined, "ok", owner.id],
    ["client", "Order", "writeValue", "ok", owner.id],
    ["server", "Order", "writeValue", "ok", calleeOwner.id],
    ["internal", "Order", "writeValue", "ok", calleeOwner.id],
  ]);
  assert.equal(sentHeader, `00-${traceId}-${request.spanId}-01`);
  assert.equal(step.attributes["pindb.failed_attempt_count"], 1);
  assert.equal(request.attributes["server.address"], "127.0.0.1");
  assert.equal(request.attributes["http.response.status_code"], 200);
  assert.ok(wait.durationMs >= 10, JSON.stringify(wait));
  await waitForPath(traceId, ...calls, "step pay", "quorum wait");

  const [{ path, headers }] = collector.requests;
  assert.deepEqual(
    [path, headers["content-type"], headers["x-api-key"], received.attributes["service.name"]],
    ["/v1/traces", "application/x-protobuf", "a key", "bookings"],
  );
});

test("each call of a batch has its own parent and outcome", async () => {
  const [batchTrace, callTrace] = [createTrace(), createTrace()];
  const target = { class: "Order", name: "private-batch" };
  const calls = [
    { ...target, method: "throwError" },
    { ...target, method: "privateMethod", traceparent: callTrace.traceparent },
  ];
  await sendRequest(firstNode, "batch", { calls }, batchTrace.traceparent);
  const [thrown] = await waitForPath(batchTrace.traceId, "Order.throwError");
  const [unknown] = await waitForPath(callTrace.traceId, "Order.(unknown)");
  assert.deepEqual(
    [thrown, unknown].map((span) => [span.isError, span.attributes["pindb.outcome"]]),
    [
      [true, "application_error"],
      [true, "unknown_method"],
    ],
  );
});

test("a request of the Worker is the parent of its calls", async () => {
  const { traceId, traceparent } = createTrace();
  await (
    await fetch(`${firstNode.public_url}/private-path?private-query`, { headers: { traceparent } })
  ).text();
  const [request] = await waitForPath(traceId, "default.fetch", "Order.writeValue");
  assert.deepEqual(summarizeSpan(request), ["server", "default", "fetch", "ok", firstNode.id]);
  assert.equal(request.attributes["http.response.status_code"], 201);
});

test("code keeps its trace in the turn of another call", async () => {
  const [owner] = await selectNodes("Gate/private-gate");
  const { traceId, traceparent } = createTrace();
  const sentHeader = callMethod(owner, "Gate/private-gate/call/fetchAfterRelease", [ECHO_URL], traceparent);
  await waitUntil(
    "the call waits",
    async () => (await callMethod(owner, "Gate/private-gate/call/releaseCall", [])) === true,
  );
  const [, request] = await waitForPath(traceId, "Gate.fetchAfterRelease", "fetch");
  assert.equal(await sentHeader, `00-${traceId}-${request.spanId}-01`);
});

test("an unsampled parent ends the trace, and an invalid one begins a new trace", async () => {
  const fetchHeader = (traceparent: string): Promise<unknown> =>
    callMethod(firstNode, "Order/private-order/call/fetchText", [ECHO_URL], traceparent);
  const unsampledTrace = createTrace("00");
  assert.equal(await fetchHeader(unsampledTrace.traceparent), "");
  const [, traceId] = String(await fetchHeader("00-0-0-01")).split("-");
  await waitForSpan((span) => span.traceId === traceId && span.parentSpanId === "");
  assert.ok(collector.spans.every((span) => span.traceId !== unsampledTrace.traceId));
});

test("an alarm and a delivery of messages each begin a trace", async () => {
  await cluster.callMethod("Order/private-sender", "startBackgroundWork");
  for (const name of ["Order.alarm", "Order./deliver"]) {
    const span = await waitForSpan((span) => span.name === name && span.parentSpanId === "");
    assert.equal(span.attributes["pindb.outcome"], "ok");
  }
});

test("metrics count calls and errors only under deployed names", async () => {
  const labels = 'class="Order",method="throwError"';
  const seriesNames = [
    `pindb_method_duration_seconds_count{${labels}}`,
    `pindb_method_errors_total{${labels},code="application_error"}`,
    'pindb_method_errors_total{class="Order",method="(unknown)",code="unknown_method"}',
    'pindb_method_errors_total{class="(unknown)",method="(unknown)",code="unknown_class"}',
  ];
  const [, node] = await selectNodes("Order/private-order");
  const readCounts = (): Promise<number[]> =>
    Promise.all(seriesNames.map((series) => readMetric(node, series)));
  const initialCounts = await readCounts();
  for (let index = 0; index < 3; index++) {
    await callMethod(node, "Order/private-order/call/throwError", []);
    await callMethod(node, `Order/private-order/call/private${index}`, []);
    await callMethod(node, `private${index}/a/call/throwError`, []);
  }
  assert.deepEqual(
    await readCounts(),
    initialCounts.map((count) => count + 3),
  );
  for (const node of cluster.listLiveNodes()) assert.doesNotMatch(await readMetrics(node), /private/);
});

test("spans have no names of entities, arguments, results, messages, paths or tokens", () => {
  const text = Buffer.concat(collector.requests.map((request) => request.body)).toString("latin1");
  assert.ok(text.includes("step pay") && !text.includes("private") && !text.includes(cluster.getToken()));
});

test("a collector that fails or hangs costs spans, and no call", async () => {
  const [owner] = await selectNodes("Order/outage");
  const countDroppedSpans = (): Promise<number> => readMetric(owner, "pindb_trace_dropped_spans_total");
  const calls = Array(100).fill({ class: "Order", name: "outage", method: "writeValue", arguments: ["a"] });
  for (const status of [503, undefined]) {
    const initialCount = await countDroppedSpans();
    collector.status = status;
    do assert.doesNotMatch(await sendRequest(owner, "batch", { calls }), /"error"/);
    while ((await countDroppedSpans()) === initialCount);
  }
  collector.status = 200;
});

test("the public can force at most 100 traces a second", async () => {
  const [, node] = await selectNodes("Order/outage");
  await cluster.destroyNode(node);
  node.command.push("--set=tracing.sample_fraction=0");
  await cluster.restartNode(node);
  const { traceparent } = createTrace();
  const sendRequests = (): Promise<string[]> =>
    Promise.all(
      Array.from({ length: 150 }, async () => {
        const url = `${node.public_url}/echo?url=${encodeURIComponent(ECHO_URL)}`;
        return (await fetch(url, { headers: { traceparent } })).text();
      }),
    );
  assert.ok((await sendRequests()).some((header) => header !== ""));
  await waitUntil("a request is not traced", async () => (await sendRequests()).includes(""));
});

test("a node with a sample fraction of 0 follows only sampled parents, and exports them before it stops", async () => {
  const [, node] = await selectNodes("Order/outage");
  await cluster.destroyNode(node);
  node.command.push("--set=tracing.sample_fraction=0");
  await cluster.restartNode(node);
  const path = "Order/outage/call/fetchText";
  assert.equal(await callMethod(node, path, [ECHO_URL]), "");
  const { traceId, traceparent } = createTrace();
  assert.match(String(await callMethod(node, path, [ECHO_URL], traceparent)), new RegExp(traceId));
  process.kill(node.pid, "SIGTERM");
  await waitForPath(traceId, "Order.fetchText");
});
