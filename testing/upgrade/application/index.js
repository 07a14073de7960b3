// Every release from the first on must be able to deploy this module.
import { Entity } from "pindb:runtime";

function insertEntry(context, value) {
  return context.storage.sql.exec("INSERT INTO entries VALUES (?) RETURNING rowid AS position", value).one()
    .position;
}

function countEntries(context) {
  return context.storage.sql.exec("SELECT count(*) AS count FROM entries").one().count;
}

function scheduleNextAlarm(context) {
  const { dueTimeMs } = context.storage.sql.exec("SELECT min(due_time_ms) AS dueTimeMs FROM timers").one();
  if (dueTimeMs !== null) context.storage.setAlarm(dueTimeMs);
}

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value); CREATE TABLE timers (value, due_time_ms)"];
  static instancePerCall = true;
  static durableMethods = ["appendInSteps", "appendAfterRelease"];

  appendValue(value) {
    return insertEntry(this.ctx, value);
  }

  /** The random number shows whether a retry has run again. */
  readCount() {
    return [countEntries(this.ctx), Math.random()];
  }

  appendAtTime(value, dueTimeMs) {
    this.ctx.storage.sql.exec("INSERT INTO timers VALUES (?, ?)", value, dueTimeMs);
    scheduleNextAlarm(this.ctx);
  }

  alarm() {
    const query = "DELETE FROM timers WHERE due_time_ms <= ? RETURNING value";
    for (const { value } of this.ctx.storage.sql.exec(query, Date.now()).toArray())
      insertEntry(this.ctx, value);
    scheduleNextAlarm(this.ctx);
  }

  async appendInSteps(value, targetName) {
    await this.ctx.step("first", () => insertEntry(this.ctx, `${value}:first`));
    await scheduler.wait(300);
    // The count is not used. The call crosses nodes, which may have different versions.
    await this.ctx.step("read", () => this.env.Ledger.getByName(targetName).readCount(), { maxAttempts: 20 });
    return await this.ctx.step("second", () => insertEntry(this.ctx, value));
  }

  /** Stays unfinished until the entity has the entry "release". */
  async appendAfterRelease(value) {
    await this.ctx.step("first", () => insertEntry(this.ctx, `${value}:first`));
    const query = "SELECT 1 FROM entries WHERE value = 'release'";
    while (this.ctx.storage.sql.exec(query).toArray().length === 0) await scheduler.wait(100);
    return await this.ctx.step("second", () => insertEntry(this.ctx, value));
  }
}
