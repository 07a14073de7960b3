// `ctx.storage.sql`. A statement runs to its end in `exec`, and the cursor iterates over the buffered rows.

import { host, type SqlRows, type SqlValue } from "./host.ts";
import type { Session } from "./session.ts";
import { enterTransaction } from "./transaction.ts";

type Row = Record<string, SqlValue>;

const FIRST_VALUE_INDEX = 2;

class SqlCursor {
  readonly #result: SqlRows | number;
  #valueIndex = FIRST_VALUE_INDEX;

  constructor(result: SqlRows | number) {
    this.#result = result;
  }

  get columnNames(): string[] {
    return typeof this.#result === "number" ? [] : [...this.#result[0]];
  }

  get rowsRead(): number {
    return typeof this.#result === "number"
      ? 0
      : (this.#result.length - FIRST_VALUE_INDEX) / this.#result[0].length;
  }

  get rowsWritten(): number {
    return typeof this.#result === "number" ? this.#result : this.#result[1];
  }

  next(): IteratorResult<Row, undefined> {
    const value = this.#readRow();
    return value === undefined ? { done: true, value } : { done: false, value };
  }

  toArray(): Row[] {
    const rows = [];
    for (let row = this.#readRow(); row !== undefined; row = this.#readRow()) rows.push(row);
    return rows;
  }

  one(): Row {
    const row = this.#readRow();
    if (row === undefined || this.#valueIndex < (this.#result as SqlRows).length) {
      throw new Error(
        `one() expected exactly one result row, but the query returned ${row ? "several" : "none"}`,
      );
    }
    return row;
  }

  *raw(): Generator<SqlValue[], undefined> {
    const result = this.#result;
    while (typeof result !== "number" && this.#valueIndex < result.length) {
      yield result.slice(this.#valueIndex, (this.#valueIndex += result[0].length)) as SqlValue[];
    }
  }

  toJSON(): never {
    throw new TypeError("a SQL cursor cannot be serialized; call its toArray() or one()");
  }

  #readRow(): Row | undefined {
    const result = this.#result;
    const valueIndex = this.#valueIndex;
    if (typeof result === "number" || valueIndex >= result.length) return undefined;
    const columnNames = result[0];
    const row: Row = {};
    for (let index = 0; index < columnNames.length; index++)
      row[columnNames[index]] = result[valueIndex + index] as SqlValue;
    this.#valueIndex = valueIndex + columnNames.length;
    return row;
  }
}

// This gives a cursor the iterator helpers without the cost of a superclass constructor.
Object.setPrototypeOf(SqlCursor.prototype, Iterator.prototype);

/** A cursor without rows has no state, so all statements that write one row can share it. */
const SINGLE_WRITE_CURSOR = new SqlCursor(1);

export class SqlStorage {
  readonly #session: Session;

  constructor(session: Session) {
    this.#session = session;
  }

  exec(sql: string, ...bindings: unknown[]): SqlCursor {
    const session = this.#session;
    enterTransaction(session);
    const result = host.executeSql(sql, bindings, !session.entityClass.isDurableObject);
    return result === 1 ? SINGLE_WRITE_CURSOR : new SqlCursor(result);
  }

  get databaseSize(): number {
    enterTransaction(this.#session);
    return host.getDatabaseSize();
  }
}
