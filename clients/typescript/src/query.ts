// Queries across the entities of a class. They use `fetch`, whose streams pass backpressure on to the server.
import { checkOptionNames } from "./config.ts";
import { createConnectionError, PindbError } from "./error.ts";
import { getCause, readTextParts } from "./fetch-connection.ts";
import { encodeJson } from "./json.ts";
import { decodeError, decodeResult } from "./request.ts";
import { encodeStatement, type SqlValue } from "./sql.ts";
import type { Transport } from "./transport.ts";

/** A node sends at least four lines a second, and before the first it reads the object store. */
const SILENCE_TIMEOUT_MS = 5000;
const RETRY_DELAY_MS = 100;

export interface EntityQuery {
  className: string;
  /** One statement, which runs on each entity and cannot write. */
  sql: string;
  params?: readonly SqlValue[];
  /** Only the entities whose names start with this text. */
  prefix?: string;
  /** A statement on the table `results`, whose rows replace those of `sql`. */
  reduce?: string;
  /** The limit for each entity, not for the whole query. It overrides the client's. */
  timeoutMs?: number;
}

export interface QueryPage {
  /** The same in all pages, except that those before the first rows can have none. */
  columns: string[];
  rows: SqlValue[][];
  /** The entities that were read so far. */
  entityCount: number;
  /** An estimate from 0 to 1. */
  progress: number;
}

interface Line {
  columns?: string[];
  rows: SqlValue[][];
  entity_count: number;
  progress: number;
  cursor?: string;
  done?: boolean;
  error?: { status: number };
}

/** Yields the lines of one response. Its end is an error, because the caller stops at the last line. */
async function* requestLines(
  transport: Transport,
  url: string,
  body: string | undefined,
  timeoutMs: number,
): AsyncGenerator<string, never> {
  const controller = new AbortController();
  async function limitSilence<Value>(promise: Promise<Value>): Promise<Value> {
    const timer = setTimeout(() => controller.abort(new Error("the node is silent")), SILENCE_TIMEOUT_MS);
    return promise.finally(() => clearTimeout(timer));
  }
  try {
    const { authorization } = transport.requestFactory;
    const headers = { authorization, "content-type": "application/json", "pindb-timeout-ms": `${timeoutMs}` };
    const fetchUrl = transport.fetch ?? fetch;
    const { signal } = controller;
    const response = await limitSilence(
      fetchUrl(`${url}/v1/query`, { method: "POST", headers, body, redirect: "manual", signal }),
    );
    if (!response.ok)
      throw decodeError({ status: response.status, body: await limitSilence(response.text()) });
    const parts = readTextParts(response);
    for (let lineStart = ""; ;) {
      const part = await limitSilence(parts.next());
      if (part.done) throw new Error("the response ended before the query did");
      const lines = part.value.split("\n");
      lines[0] = lineStart + lines[0];
      lineStart = lines.pop() ?? "";
      yield* lines;
    }
  } catch (error) {
    throw error instanceof PindbError ? error : createConnectionError(url, getCause(error), "not_applied");
  } finally {
    controller.abort();
  }
}

export async function* queryEntities(transport: Transport, query: EntityQuery): AsyncGenerator<QueryPage> {
  checkOptionNames(query, ["className", "sql", "params", "prefix", "reduce", "timeoutMs"]);
  const { className, prefix, reduce } = query;
  const timeoutMs = Math.ceil(
    Math.min(query.timeoutMs ?? transport.requestFactory.defaultTimeoutMs, 2 ** 31),
  );
  const fields = { class: className, ...encodeStatement(query), prefix, reduce };
  const urls = transport.routes.listConfiguredUrls();
  let columns: string[] = [];
  let cursor: string | undefined;
  let [maxEntityCount, retryDeadline] = [0, Infinity];
  for (let attemptIndex = 0; ; attemptIndex++) {
    const url = urls[attemptIndex % urls.length];
    // It is false after a statement's timeout, which any node would repeat, and after rows without a cursor.
    let canResume = true;
    try {
      for await (const text of requestLines(transport, url, encodeJson({ ...fields, cursor }), timeoutMs)) {
        const line = decodeResult({}, text) as Line;
        if (line.error) {
          const error = decodeError({ status: line.error.status, body: text });
          canResume &&= error.kind !== "timeout";
          throw error;
        }
        canResume &&= line.rows.length === 0 || line.cursor !== undefined;
        if (line.entity_count > maxEntityCount)
          [maxEntityCount, retryDeadline] = [line.entity_count, Infinity];
        [columns, cursor] = [line.columns ?? columns, line.cursor];
        yield { columns, rows: line.rows, entityCount: line.entity_count, progress: line.progress };
        if (line.done) return;
      }
    } catch (error) {
      if (!(error instanceof PindbError && error.isTransient && canResume)) throw error;
      const delayMs = error.retryAfterMs ?? RETRY_DELAY_MS;
      retryDeadline = Math.min(retryDeadline, performance.now() + timeoutMs);
      if (!(performance.now() + delayMs < retryDeadline)) throw error;
      await new Promise((resolve) => setTimeout(resolve, delayMs));
    }
  }
}
