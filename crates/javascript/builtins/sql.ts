// `ctx.storage.sql`. A statement runs to its end in `exec`, and the cursor iterates over the buffered rows.

import { host, type SqlRow, type SqlValue } from "./host.ts";
import type { Session } from "./session.ts";
import { enterTransaction } from "./transaction.ts";

/** `src/host/cursor.rs` creates the instances. */
class SqlCursor {
  declare readonly columnNames: string[];
  declare readonly rowsRead: number;
  declare readonly rowsWritten: number;
  declare next: () => IteratorResult<SqlRow, undefined>;
  declare toArray: () => SqlRow[];
  declare one: () => SqlRow;

  *raw(): Generator<SqlValue[], undefined> {
    for (let row; (row = host.readRawRow.call(this));) yield row;
  }

  toJSON(): never {
    throw new TypeError("a SQL cursor cannot be serialized; call its toArray() or one()");
  }
}

function describeMethod(value: unknown): PropertyDescriptor {
  return { value, configurable: true, writable: true };
}

Object.setPrototypeOf(SqlCursor.prototype, Iterator.prototype);
Object.defineProperties(SqlCursor.prototype, {
  columnNames: { get: host.getColumnNames, configurable: true },
  rowsRead: { get: host.getReadRowCount, configurable: true },
  rowsWritten: { get: host.getWrittenRowCount, configurable: true },
  next: describeMethod(host.readNextRow),
  toArray: describeMethod(host.readAllRows),
  one: describeMethod(host.readSingleRow),
});

export class SqlStorage {
  readonly #session: Session;
  declare exec: (sql: string, ...bindings: unknown[]) => SqlCursor;

  static {
    function enterStorage(this: SqlStorage): boolean {
      const session = this.#session;
      enterTransaction(session);
      return !session.entityClass.isDurableObject;
    }
    const singleWriteCursor = host.createSingleWriteCursor(SqlCursor.prototype);
    const exec = host.createExec(enterStorage, SqlCursor.prototype, singleWriteCursor);
    Object.defineProperty(exec, "length", { value: 1 });
    Object.defineProperty(this.prototype, "exec", describeMethod(exec));
  }

  constructor(session: Session) {
    this.#session = session;
  }

  get databaseSize(): number {
    enterTransaction(this.#session);
    return host.getDatabaseSize();
  }
}
