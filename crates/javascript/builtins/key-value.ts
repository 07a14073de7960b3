// `ctx.storage.kv`: structured clones in a table that the first `put` creates.

import { deserializeValue, serializeValue } from "./clone.ts";
import { recordFailedWrite } from "./fields.ts";
import { host } from "./host.ts";
import { isKeyValueTableMissing, type SqlStorage } from "./sql.ts";
import { convertToOptions } from "./web-idl.ts";

export interface ListOptions {
  start?: string;
  startAfter?: string;
  end?: string;
  prefix?: string;
  reverse?: boolean;
  limit?: number;
}

type Entry = [key: string, value: unknown];

export class KeyValueStorage {
  readonly #sql: SqlStorage;

  constructor(sql: SqlStorage) {
    this.#sql = sql;
  }

  get(key: string): unknown {
    if (arguments.length === 0) throw new TypeError("get() requires a key");
    return this.#selectEntries("key = ?", [`${key}`])[0]?.[1];
  }

  getEntries(keys: string[]): Entry[] {
    return this.#selectEntries("key IN (SELECT atom FROM json_each(?)) ORDER BY key", [
      JSON.stringify(keys.map((key) => `${key}`)),
    ]);
  }

  put(key: string, value: unknown): void {
    const json = serializeEntry(key, value);
    const insertEntry = (): unknown =>
      this.#sql.exec("INSERT OR REPLACE INTO __kv VALUES (?, ?)", `${key}`, json);
    if (runIfTableExists(insertEntry) !== undefined) return;
    this.#sql.exec("CREATE TABLE __kv (key TEXT PRIMARY KEY, value TEXT NOT NULL) WITHOUT ROWID");
    insertEntry();
  }

  delete(key: string): boolean {
    if (arguments.length === 0) throw new TypeError("delete() requires a key");
    const cursor = runIfTableExists(() => this.#sql.exec("DELETE FROM __kv WHERE key = ?", `${key}`));
    if (cursor === undefined) host.recordRequestedWrite();
    return cursor !== undefined && cursor.rowsWritten > 0;
  }

  /** Reads each entry when the iteration reaches it, so a loop sees its own changes of later keys. */
  list(options?: ListOptions): Iterable<Entry> {
    const readEntries = this.#openRange(options);
    return Iterator.from<Entry>({
      next: (): IteratorResult<Entry, undefined> => {
        const [value] = readEntries(1);
        return value === undefined ? { done: true, value } : { done: false, value };
      },
    });
  }

  listEntries(options?: ListOptions): Entry[] {
    return this.#openRange(options)(Infinity);
  }

  #openRange(listOptions?: ListOptions): (maxCount: number) => Entry[] {
    const options = convertToOptions(listOptions);
    const [start, startAfter, end, prefix] = [
      options.start,
      options.startAfter,
      options.end,
      options.prefix,
    ].map((key) => (key === undefined ? undefined : `${key}`));
    const limit = options.limit === undefined ? undefined : Math.trunc(options.limit);
    if (start !== undefined && startAfter !== undefined)
      throw new TypeError("list() takes start or startAfter, not both");
    if (limit !== undefined && !(limit > 0 && limit < 2 ** 31))
      throw new TypeError(`list() takes a limit from 1 to 2^31 - 1, not ${limit}`);
    // SQLite uses one bound on each side for an index range. No UTF-8 text has the byte 0xFF.
    const range = `key >= max(?1, ?2, ifnull(?3, '')) AND key IS NOT ?3 AND key < min(?1 || x'ff', ifnull(?4, x'ff'))`;
    const isReversed = Boolean(options.reverse);
    const clauses = `${range} ORDER BY key ${isReversed ? "DESC" : "ASC"} LIMIT ?5`;
    let remainingCount = limit ?? 2 ** 31;
    let lastKey = isReversed ? end : startAfter;
    return (maxCount) => {
      if (remainingCount === 0) return [];
      const bounds = isReversed ? [startAfter, lastKey] : [lastKey, end];
      const bindings = [prefix ?? "", start ?? "", ...bounds, Math.min(maxCount, remainingCount)];
      const entries = this.#selectEntries(clauses, bindings);
      remainingCount = entries.length === 0 ? 0 : remainingCount - entries.length;
      lastKey = entries.at(-1)?.[0];
      return entries;
    };
  }

  #selectEntries(clauses: string, bindings: unknown[]): Entry[] {
    const rows = runIfTableExists(() =>
      this.#sql.exec(`SELECT key, value FROM __kv WHERE ${clauses}`, ...bindings).toArray(),
    );
    return (rows ?? []).map((row) => [row.key as string, deserializeValue(row.value as string)]);
  }
}

function serializeEntry(key: string, value: unknown): string {
  try {
    if (value === undefined) throw new TypeError(`put() cannot store undefined under the key "${key}"`);
    return serializeValue(value);
  } catch (error) {
    recordFailedWrite();
    throw error;
  }
}

function runIfTableExists<T>(runStatement: () => T): T | undefined {
  try {
    return runStatement();
  } catch (error) {
    if (isKeyValueTableMissing(error)) return undefined;
    throw error;
  }
}
