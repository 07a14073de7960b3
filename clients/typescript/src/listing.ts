// Lists of entities.
import { checkOptionNames } from "./config.ts";
import { CLUSTER_TARGET } from "./request.ts";
import type { Transport } from "./transport.ts";

export interface ListQuery {
  className?: string;
  /** Only the entities whose names start with this text. */
  prefix?: string;
}

/** An entity with its latest commit. */
export interface ListedEntity {
  className: string;
  name: string;
  sequence: number;
  commitTimeMs: number;
  alarmTimeMs: number | null;
}

interface EncodedPage {
  entities: {
    class: string;
    name: string;
    sequence: number;
    commit_time_ms: number;
    alarm_time_ms: number | null;
  }[];
  next_cursor: string | null;
}

export async function* listEntities(transport: Transport, query: ListQuery): AsyncGenerator<ListedEntity> {
  checkOptionNames(query, ["className", "prefix"]);
  const parameters = new URLSearchParams({ limit: "10000" });
  if (query.className !== undefined) parameters.set("class", query.className);
  if (query.prefix !== undefined) parameters.set("prefix", query.prefix);
  for (;;) {
    const page = (await transport.send(CLUSTER_TARGET, `entities?${parameters.toString()}`, undefined, {
      isReadOnly: true,
    })) as EncodedPage;
    for (const { class: className, name, sequence, commit_time_ms, alarm_time_ms } of page.entities)
      yield { className, name, sequence, commitTimeMs: commit_time_ms, alarmTimeMs: alarm_time_ms };
    if (page.next_cursor === null) return;
    parameters.set("cursor", page.next_cursor);
  }
}
