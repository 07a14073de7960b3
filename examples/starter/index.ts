import { Entity } from "pindb:runtime";

/** Each name, such as `Counter/visits`, is one entity with its own SQLite database. */
export class Counter extends Entity {
  /** Each call gets its own instance, so a rollback ends no other call. Keep state in the database. */
  static instancePerCall = true;

  static migrations = [
    "CREATE TABLE counter (value INTEGER NOT NULL) STRICT; INSERT INTO counter VALUES (0)",
  ];

  increment(amount = 1): number {
    this.ctx.storage.sql.exec("UPDATE counter SET value = value + ?", amount);
    return this.getValue();
  }

  getValue(): number {
    return this.ctx.storage.sql.exec<{ value: number }>("SELECT value FROM counter").one().value;
  }
}
