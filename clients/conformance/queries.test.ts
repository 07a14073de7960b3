// Queries across entities: their lines, their continuation after a failure, and their cancellation.
import assert from "node:assert/strict";

import { waitUntil } from "../../tests/applications/cluster.ts";
import { answerInOrder, failWith, type Handler, HTTP1, testScenario } from "./scripted-node.ts";

const QUERY = { sql: "SELECT seat FROM holds" };
const COLUMNS = ["entity_name", "seat"];

/** Ends the response with `tail`, which is no whole line. Without one, the response stays open. */
function sendLines(lines: object[], tail?: string): Handler {
  return ({ response }) => {
    for (const line of lines)
      response.write(`${JSON.stringify({ rows: [], entity_count: 1, progress: 0.5, ...line })}\n`);
    if (tail !== undefined) response.end(tail);
  };
}

function createErrorLine(status: number, code: string): object {
  return { error: { status, code, message: "", outcome: "not_applied" } };
}

testScenario(
  "a query continues from the cursor of its last whole line",
  HTTP1,
  async ({ startNode, startDriver }) => {
    // The first text has line separators other than LF, and spans many chunks.
    const rows = [
      ["a\u2028\r\u0085é".repeat(50_000), 1],
      ["b", 2.5],
      ["c", null],
    ];
    const node = await startNode(
      answerInOrder(
        failWith(429, { retry_after_ms: 1 }),
        sendLines([{ cursor: "0" }, { columns: COLUMNS, rows: [rows[0]], cursor: "1" }], '{"rows":[["x",9]]'),
        // This node falls silent.
        sendLines([{ rows: [rows[1]], cursor: "2" }]),
        sendLines(
          [
            { rows: [rows[2]], cursor: "3" },
            { entity_count: 3, done: true },
          ],
          "",
        ),
      ),
    );
    assert.deepEqual(await startDriver(node).runOperation({ query: QUERY }), {
      columns: COLUMNS,
      rows,
      entity_count: 3,
    });
    const cursors = node.calls.map((call) => (call.arguments as { cursor?: string }).cursor ?? null);
    assert.deepEqual(cursors, [null, null, "1", "2"]);
  },
);

testScenario(
  "a reduced query starts again, but not after its first rows",
  HTTP1,
  async ({ startNode, startDriver }) => {
    const node = await startNode(
      answerInOrder(sendLines([{}], ""), sendLines([{ columns: ["n"], rows: [[1]] }], "")),
    );
    const query = { ...QUERY, reduce: "SELECT seat AS n FROM results" };
    await assert.rejects(startDriver(node).runOperation({ query }), { kind: "connection" });
    assert.equal(node.calls.length, 2);
  },
);

testScenario("a statement's error or timeout ends a query", HTTP1, async ({ startNode, startDriver }) => {
  for (const [status, code] of [
    [400, "sql_error"],
    [504, "deadline_exceeded"],
  ] as const) {
    const node = await startNode(sendLines([{ cursor: "0" }, createErrorLine(status, code)], ""));
    await assert.rejects(startDriver(node).runOperation({ query: QUERY }), { code });
    assert.equal(node.calls.length, 1);
  }
});

testScenario("a query leaves a node that reaches no owner", HTTP1, async ({ startNode, startDriver }) => {
  const handleCall = answerInOrder(
    sendLines([{ columns: COLUMNS, rows: [["a", 1]], cursor: "0" }, createErrorLine(503, "no_owner")], ""),
    sendLines([{ rows: [["b", 2]], cursor: "1" }, createErrorLine(503, "no_owner")], ""),
    sendLines([{ entity_count: 2, done: true }], ""),
  );
  const nodes = [await startNode(handleCall), await startNode(handleCall)];
  const driver = startDriver(nodes[0], { urls: nodes.map(({ url }) => url) });
  const rows = [
    ["a", 1],
    ["b", 2],
  ];
  assert.deepEqual(await driver.runOperation({ query: QUERY }), { columns: COLUMNS, rows, entity_count: 2 });
  const cursors = nodes.map(({ calls }) =>
    calls.map((call) => (call.arguments as { cursor?: string }).cursor ?? "").join(),
  );
  assert.deepEqual(cursors.sort(), [",1", "0"]);
});

testScenario(
  "a query fails if no node reaches an owner within its timeout",
  HTTP1,
  async ({ startNode, startDriver }) => {
    const node = await startNode(sendLines([{ cursor: "0" }, createErrorLine(503, "no_owner")], ""));
    await assert.rejects(startDriver(node, { timeout_ms: 1000 }).runOperation({ query: QUERY }), {
      kind: "unavailable",
      code: "no_owner",
    });
  },
);

testScenario("a query that is no longer read is cancelled", HTTP1, async ({ startNode, startDriver }) => {
  const node = await startNode(sendLines([{ cursor: "0" }]));
  await startDriver(node).runOperation({ query: { ...QUERY, max_page_count: 1 } });
  await waitUntil("the response closes", () => node.calls[0].isCancelled);
});
