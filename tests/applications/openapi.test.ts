// Checks docs/openapi.yaml and docs/http-api.md against a running cluster and the server's source.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import SwaggerParser from "@apidevtools/swagger-parser";
import { Ajv2020 } from "ajv/dist/2020.js";

import { Cluster, REPOSITORY_ROOT, waitUntil } from "./cluster.ts";

interface Message {
  content?: Record<string, { schema?: object }>;
}

interface Operation {
  operationId: string;
  security?: { token: string[] }[];
  requestBody?: Message;
  responses: Record<string, Message>;
}

interface Description {
  paths: Record<string, Record<string, Operation>>;
  components: { schemas: { Error: { properties: { code: { enum: string[] } } } } };
}

interface RequestOptions {
  path?: Record<string, string>;
  query?: Record<string, string>;
  headers?: Record<string, string>;
  body?: unknown;
  token?: string;
}

const readRepositoryFile = (path: string): string => readFileSync(join(REPOSITORY_ROOT, path), "utf8");

const description = (await SwaggerParser.validate(
  join(REPOSITORY_ROOT, "docs/openapi.yaml"),
)) as unknown as Description;
const operations = Object.entries(description.paths).flatMap(([template, item]) =>
  Object.entries(item).flatMap(([method, operation]) =>
    method === "parameters" ? [] : [{ template, method, ...operation }],
  ),
);
const validator = new Ajv2020({ allowUnionTypes: true });
const checkedOperationIds = new Set<string>();

const cluster = await Cluster.start("examples/marisol-fares");
after(() => cluster.stop());
const [firstNode, secondNode, thirdNode] = cluster.listLiveNodes();

/** Unlike a client, it also rejects properties that `schema` does not describe. */
function assertMatchesSchema(schema: object | undefined, value: unknown, operationId: string): void {
  assert.ok(schema, `${operationId} has no schema`);
  const closedSchema = JSON.parse(JSON.stringify(schema), (_, part) =>
    part?.properties ? { ...part, additionalProperties: false } : part,
  );
  assert.ok(validator.validate(closedSchema, value), `${operationId}: ${JSON.stringify(validator.errors)}`);
}

/** Sends a request, and checks both bodies against the description. */
async function sendOperation(
  operationId: string,
  options: RequestOptions,
): Promise<[status: number, body: unknown]> {
  const operation =
    operations.find((candidate) => candidate.operationId === operationId) ?? assert.fail(operationId);
  const parameters: Record<string, string> = { class: "Flight", name: "MF1", ...options.path };
  const path = operation.template.replace(/{(\w+)}/g, (_, name) =>
    encodeURIComponent(parameters[name] ?? "missing"),
  );
  const isJson = options.body !== undefined && !(options.body instanceof Blob);
  if (isJson)
    assertMatchesSchema(
      operation.requestBody?.content?.["application/json"].schema,
      options.body,
      operationId,
    );
  const response = await fetch(`${firstNode.url}${path}?${new URLSearchParams(options.query)}`, {
    method: operation.method,
    headers: { Authorization: `Bearer ${options.token ?? cluster.getToken()}`, ...options.headers },
    body: isJson ? JSON.stringify(options.body) : (options.body as Blob | undefined),
  });
  const { content = {} } = operation.responses[response.status] ?? operation.responses.default;
  const mediaType = response.headers.get("content-type")?.split(";")[0];
  assert.equal(mediaType, Object.keys(content).at(0), operationId);
  if (["callBatch", "queryEntities", "tryMigrations"].includes(operationId) && response.ok) {
    const lines = (await response.text()).trimEnd().split("\n");
    for (const line of lines)
      assertMatchesSchema(content[mediaType ?? ""].schema, JSON.parse(line), operationId);
    return [response.status, lines];
  }
  if (mediaType !== "application/json") return [response.status, await response.blob()];
  const body = await response.json();
  assertMatchesSchema(content[mediaType].schema, body, operationId);
  return [response.status, body];
}

async function checkOperation<T>(
  operationId: string,
  options: RequestOptions = {},
  expectedStatus = 200,
): Promise<T> {
  const [status, body] = await sendOperation(operationId, options);
  assert.equal(status, expectedStatus, `${operationId}: ${JSON.stringify(body)}`);
  checkedOperationIds.add(operationId);
  return body as T;
}

test("the description has exactly the server's API routes", () => {
  const directory = "crates/api/src/routes";
  const fileNames = readdirSync(join(REPOSITORY_ROOT, directory), { recursive: true, encoding: "utf8" });
  const sources = fileNames
    .filter((name) => name.endsWith(".rs"))
    .map((name) => readRepositoryFile(join(directory, name)));
  const routes = [...sources.join("").matchAll(/\.route\(\s*"([^"]+)"/g)].map((match) => match[1]);
  assert.deepEqual(
    Object.keys(description.paths).sort(),
    routes.filter((route) => !/^\/(console|simulation)/.test(route)).sort(),
  );
});

test("the description and the manual have exactly the server's error codes", () => {
  const listCodes = (path: string, pattern: RegExp): Record<string, string> =>
    Object.fromEntries(
      [...readRepositoryFile(path).matchAll(pattern)].map(([, code, status]) => [code, status]),
    );
  const statuses = listCodes("crates/runtime/src/error.rs", / = "(\w+)", (\d{3});/g);
  assert.deepEqual(listCodes("docs/http-api.md", /^\| `(\w+)` \| (\d{3}) \|/gm), statuses);
  assert.deepEqual(
    description.components.schemas.Error.properties.code.enum.toSorted(),
    Object.keys(statuses).sort(),
  );
});

test("each operation needs the scope that it names", async () => {
  for (const scope of ["call", "sql-read", "sql", "deploy"]) {
    const [, body] = await sendOperation("createToken", { path: { name: scope }, body: { scopes: [scope] } });
    const grantedScopes = scope === "sql" ? ["sql", "sql-read"] : [scope];
    for (const { operationId, security = [] } of operations) {
      const isAllowed =
        security.length === 0 || security.some(({ token }) => grantedScopes.includes(token[0]));
      // The Hrana routes parse their body first.
      const hranaBody = /^executeHrana/.test(operationId)
        ? { requests: [], batch: { steps: [] } }
        : undefined;
      const [status] = await sendOperation(operationId, {
        token: (body as { token: string }).token,
        body: hranaBody,
      });
      assert.equal(status !== 403, isAllowed, `${operationId} answered ${status} to the scope ${scope}`);
    }
  }
  for (const { operationId, security } of operations) {
    const [status] = await sendOperation(operationId, { token: "unknown" });
    assert.equal(status, security?.length === 0 ? 200 : 401, operationId);
  }
});

test("entity operations match the description", async () => {
  await checkOperation("callMethod", {
    path: { method: "addSeats" },
    body: [3],
    headers: { "Idempotency-Key": "a" },
  });
  await checkOperation("callMethod", { body: [] }, 404);
  const calls = ["addSeats", "missing"].map((method) => ({
    class: "Flight",
    name: "MF2",
    method,
    arguments: [3],
  }));
  await checkOperation("callBatch", { body: { calls }, headers: { "Pindb-Timing": "true" } });
  const statements = [
    { sql: "SELECT ?, ?, ?, ?, ?", params: [1.5, "a", null, { $base64: "AP8=" }, { $float: "-Infinity" }] },
    { sql: "SELECT :a", params: { ":a": 1 } },
  ];
  await checkOperation("executeSql", { body: { statements } });
  await checkOperation("executeReadOnlySql", { body: { statements }, headers: { "Pindb-Read": "quorum" } });
  await checkOperation("executeReadOnlySql", { body: { statements: [{ sql: "DELETE FROM seats" }] } }, 403);
  for (const operationId of ["inspectEntity", "getLocation", "migrateEntity"])
    await checkOperation(operationId);
  const stmt = { sql: "SELECT 1" };
  for (const suffix of ["", "WithoutForeignKeys"]) {
    for (const version of [2, 3]) {
      await checkOperation(`checkHrana${version}${suffix}`);
      await checkOperation(`executeHrana${version}Pipeline${suffix}`, {
        body: { requests: [{ type: "execute", stmt }] },
      });
    }
    await checkOperation(`executeHrana3Cursor${suffix}`, { body: { batch: { steps: [{ stmt }] } } });
  }
  await checkOperation("openWebSocket", {}, 400);

  const importOptions = {
    path: { name: "a/b ü" },
    query: { if_absent: "true" },
    body: await checkOperation("exportDatabase"),
  };
  await checkOperation("importDatabase", importOptions);
  await checkOperation("importDatabase", importOptions, 409);
  await checkOperation("restoreDatabase", { body: { sequence: 1 } });
  await checkOperation("forkDatabase", { path: { name: "copy" }, body: { from: "MF1" } });
  await checkOperation("listEntities", { query: { class: "Flight", limit: "2" } });
  await checkOperation("queryEntities", { body: { class: "Flight", sql: "SELECT ?", params: [1] } });
  await checkOperation("eraseResults", { path: { name: "copy" } });
  await checkOperation("deleteEntity", { path: { name: "copy" } });
  await checkOperation("readChanges", { query: { class: "Flight", limit: "2" } });
  await checkOperation("queryChanges", { body: { start: "latest", shard: "0/2" } });
});

test("cluster operations match the description", async () => {
  await checkOperation("pinEntity", { body: { node: secondNode.id } });
  await checkOperation("inspectEntity", { headers: { "Pindb-Forward": "false" } }, 421);
  for (const operationId of ["listNodes", "probeRelays", "listRecoveries", "checkHealth", "checkReadiness"])
    await checkOperation(operationId);
  await checkOperation("acceptLoss", {}, 400);
  await checkOperation("checkConnectivity");
  await checkOperation("getRoutes");
  await checkOperation("listQuarantine");
  for (const id of ["listDurableCalls", "listSenders", "listMessages", "retryMessages", "discardMessages"])
    await checkOperation(id);
  await checkOperation("releaseEntity", {}, 404);
  for (const id of ["quarantineEntity", "listQuarantine", "releaseEntity"]) await checkOperation(id);
  await cluster.destroyNode(thirdNode);
  await waitUntil(
    "the status has a failover",
    async () => (await checkOperation<{ failovers: unknown[] }>("getStatus")).failovers.length,
  );
  await waitUntil(
    "the activity has a sample",
    async () => (await checkOperation<{ history: unknown[] }>("getActivity")).history.length,
  );
  await checkOperation("removeNode", { path: { id: thirdNode.id } });
  await checkOperation("unpinEntity");
  await checkOperation("drainNode", { path: { id: secondNode.id } });
  await checkOperation("getDrainProgress", { path: { id: secondNode.id } });
  await checkOperation("undrainNode", { path: { id: secondNode.id } });

  const metrics = await (await checkOperation<Blob>("getMetrics")).text();
  assert.deepEqual(
    metrics.match(/(?<=^# HELP )\w+/gm),
    metrics.match(/(?<=^# TYPE )\w+/gm) ?? assert.fail(metrics),
  );
});

test("application and token operations match the description", async () => {
  const source = `import { Entity } from "pindb:runtime";
    export class Logger extends Entity { writeLog() { console.log("entry"); } }`;
  const body = { format_version: 1, main: "index.js", modules: { "index.js": { source } } };
  await checkOperation("createDeployment", { body }, 400);
  await checkOperation("createDeployment", { body, query: { force: "true" } });
  await checkOperation("createDeployment", { body, query: { percent: "10" } });
  await checkOperation("promoteDeployment", { query: { percent: "20" } });
  await checkOperation("abortDeployment");
  await checkOperation("promoteDeployment", {}, 404);
  const { trials } = await checkOperation<{ trials: Record<string, string> }>("checkDeployment", { body });
  await checkOperation("tryMigrations", { body: { trial: trials.Logger } });
  await checkOperation("tryMigrations", { body: { trial: "invalid" } }, 400);
  await cluster.callMethod("Logger/a", "writeLog");
  assert.equal(
    (await checkOperation<{ entries: unknown[] }>("queryLogs", { body: { class: "Logger" } })).entries.length,
    1,
  );
  await checkOperation("setSecret", { body: { value: "a" } });
  await checkOperation("createToken", { body: { scopes: ["call"], class: "Flight", name_prefix: "MF" } });
  for (const operationId of [
    "rollBack",
    "listDeployments",
    "listSecrets",
    "deleteSecret",
    "describeToken",
    "listTokens",
    "revokeToken",
  ])
    await checkOperation(operationId);
});

test("the tests above sent every operation", () => {
  assert.deepEqual([...checkedOperationIds].sort(), operations.map(({ operationId }) => operationId).sort());
});
