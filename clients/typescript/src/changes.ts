// The change feed.
import { checkOptionNames } from "./config.ts";
import { PindbError } from "./error.ts";
import { CLUSTER_TARGET } from "./request.ts";
import type { Transport } from "./transport.ts";

const POLL_INTERVAL_MS = 1000;
const MAX_LIMIT = 100_000;

export interface ChangeQuery {
  /** The `cursor` of the last page that was processed. */
  cursor?: string;
  /** Where to start without a cursor. The default is `earliest`. */
  start?: "earliest" | "latest";
  /** One consumer's part of the entities, such as `0/4`. */
  shard?: string;
  className?: string;
  /** Only the entities whose names start with this text. */
  prefix?: string;
  /** The most changes in one page. */
  limit?: number;
}

/** One commit of one entity. */
export interface Change<Event = unknown> {
  /** The entity does not exist after a `deletion`. */
  type: "commit" | "deletion";
  className: string;
  name: string;
  sequence: number;
  commitTimeMs: number;
  /** The values that the transaction passed to `ctx.emit()`. */
  events: Event[];
}

export interface ChangePage<Event = unknown> {
  changes: Change<Event>[];
  /** The position after `changes`. */
  cursor: string;
  /** False if the page reached the end of the archive. */
  hasMore: boolean;
}

interface EncodedPage<Event> {
  changes: (Omit<Change<Event>, "className" | "commitTimeMs"> & { class: string; commit_time_ms: number })[];
  cursor: string;
  has_more: boolean;
}

export async function readChanges<Event>(
  transport: Transport,
  query: ChangeQuery,
): Promise<ChangePage<Event>> {
  checkOptionNames(query, ["cursor", "start", "shard", "className", "prefix", "limit"]);
  const { className, ...parameters } = query;
  const body = { ...parameters, class: className };
  const page = (await transport.send(CLUSTER_TARGET, "changes", body, {
    isReadOnly: true,
  })) as EncodedPage<Event>;
  const changes = page.changes.map((change) => ({
    type: change.type,
    className: change.class,
    name: change.name,
    sequence: change.sequence,
    commitTimeMs: change.commit_time_ms,
    events: change.events,
  }));
  return { changes, cursor: page.cursor, hasMore: page.has_more };
}

/** After a timeout, the limit is 1 and then doubles with each page. */
export async function* followChanges<Event>(
  transport: Transport,
  query: ChangeQuery,
): AsyncGenerator<ChangePage<Event>, never> {
  for (let { cursor, limit } = query; ;) {
    let page: ChangePage<Event>;
    try {
      page = await readChanges<Event>(transport, { ...query, cursor, limit });
    } catch (error) {
      if (!(error instanceof PindbError) || error.kind !== "timeout" || limit === 1) throw error;
      limit = 1;
      continue;
    }
    limit &&= Math.min(2 * limit, query.limit ?? MAX_LIMIT);
    cursor = page.cursor;
    yield page;
    if (!page.hasMore) await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
