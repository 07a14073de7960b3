// Runs the operations of the conformance suite. `clients/conformance/driver.ts` describes its input and output.
import { createInterface } from "node:readline";

import type { DriverConfig, Operation } from "../../conformance/driver.ts";
import type * as clientModule from "../src/index.ts";

// PINDB_CLIENT_MODULE selects an installed package instead of the source.
const { Client }: typeof clientModule = await import(process.env.PINDB_CLIENT_MODULE ?? "../src/index.ts");

const config = JSON.parse(process.argv[2]) as DriverConfig;
const client = new Client({
  urls: config.urls,
  token: config.token,
  timeoutMs: config.timeout_ms,
  attemptTimeoutMs: config.attempt_timeout_ms,
  urlsNeverRepeat: config.urls_never_repeat,
  useDirectRouting: config.use_direct_routing,
});

async function runOperation(operation: Operation): Promise<unknown> {
  if (operation.page_limits) {
    const [[limit, pageCount], cursors] = [operation.page_limits, [] as string[]];
    for await (const { cursor } of client.followChanges({ limit }))
      if (cursors.push(cursor) === pageCount) return cursors;
  }
  if (operation.query) {
    const { max_page_count: maxPageCount, ...query } = operation.query;
    const pages: clientModule.QueryPage[] = [];
    for await (const page of client.queryEntities({ className: "Flight", ...query }))
      if (pages.push(page) === maxPageCount) break;
    const { columns, entityCount } = pages[pages.length - 1];
    return { columns, rows: pages.flatMap(({ rows }) => rows), entity_count: entityCount };
  }
  if (operation.list_prefix !== undefined) {
    const entities = [];
    for await (const { name, sequence } of client.listEntities({
      className: "Flight",
      prefix: operation.list_prefix,
    }))
      entities.push([name, sequence]);
    return entities;
  }
  const options = {
    idempotencyKey: operation.idempotency_key,
    isReadOnly: operation.read_only,
    traceparent: operation.traceparent,
    isQuorumRead: operation.quorum_read,
    timeoutMs: operation.timeout_ms,
  };
  const entity = client
    .getEntity("Flight", operation.name ?? "")
    .withMaxStaleness(operation.max_staleness_ms ?? 0)
    .withMinSequence(operation.min_sequence ?? 0);
  if (operation.sql) return (await entity.executeSqlWithOptions([operation.sql], options)).results[0].rows;
  return (await entity.callWithOptions(operation.method ?? "", operation.arguments ?? [], options)).result;
}

for await (const line of createInterface(process.stdin)) {
  for (const { id, ...operation } of JSON.parse(line) as (Operation & { id: number })[]) {
    runOperation(operation).then(
      (result) => console.log(JSON.stringify({ id, result })),
      ({ kind, code, outcome, idempotencyKey: key, exception }: clientModule.PindbError) =>
        console.log(JSON.stringify({ id, error: { kind, code, outcome, key, exception } })),
    );
  }
}
process.exit();
