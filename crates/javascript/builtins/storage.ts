// `ctx.storage`. The async methods take effect before they return, in the caller's transaction.

import { host, loadModule } from "./host.ts";
import type { KeyValueStorage, ListOptions } from "./key-value.ts";
import type { Session } from "./session.ts";
import { SqlStorage } from "./sql.ts";
import { beginSavepoint, endSavepoint, enterTransaction, waitForEmptyJobQueue } from "./transaction.ts";

export class EntityStorage {
  readonly #session: Session;
  #keyValueStorage: KeyValueStorage | undefined;
  readonly sql: SqlStorage;

  constructor(session: Session) {
    this.#session = session;
    this.sql = new SqlStorage(session);
  }

  get kv(): KeyValueStorage {
    return (this.#keyValueStorage ??= new (loadModule("key-value").KeyValueStorage)(this.sql));
  }

  transactionSync<T>(callback: () => T): T {
    let keepsChanges = false;
    beginSavepoint(this.#session);
    try {
      const result = callback();
      if (result instanceof Promise && !this.#session.entityClass.isDurableObject) {
        throw new TypeError("the callback of transactionSync() must not be async");
      }
      keepsChanges = true;
      return result;
    } finally {
      endSavepoint(keepsChanges);
    }
  }

  async transaction<T>(
    callback: (transaction: EntityStorage & { rollback(): void }) => Promise<T>,
  ): Promise<T> {
    await waitForEmptyJobQueue();
    let isRolledBack = false;
    const rollback = (): void => void (isRolledBack = true);
    beginSavepoint(this.#session);
    try {
      return await callback(Object.assign(new EntityStorage(this.#session), { rollback }));
    } catch (error) {
      rollback();
      throw error;
    } finally {
      endSavepoint(!isRolledBack);
    }
  }

  async get(keys: string | string[]): Promise<unknown> {
    return Array.isArray(keys) ? new Map(this.kv.getEntries(keys)) : this.kv.get(keys);
  }

  async put(keyOrEntries: string | Record<string, unknown>, value?: unknown): Promise<void> {
    if (typeof keyOrEntries !== "object") return this.kv.put(keyOrEntries, value);
    const entries = Object.entries(keyOrEntries).filter((entry) => entry[1] !== undefined);
    this.transactionSync(() => entries.forEach((entry) => this.kv.put(...entry)));
  }

  async delete(keys: string | string[]): Promise<boolean | number> {
    return Array.isArray(keys) ? keys.filter((key) => this.kv.delete(key)).length : this.kv.delete(keys);
  }

  async list(options?: ListOptions): Promise<Map<string, unknown>> {
    return new Map(this.kv.list(options));
  }

  async deleteAll(): Promise<void> {
    enterTransaction(this.#session);
    host.deleteAll();
    host.setAlarm(undefined);
  }

  getAlarmSync(): number | null {
    enterTransaction(this.#session);
    return host.getAlarm() ?? null;
  }

  async getAlarm(): Promise<number | null> {
    return this.getAlarmSync();
  }

  /** Not `async`, so that a caller that does not await the result still sees an invalid argument. */
  setAlarm(time: number | Date): Promise<void> {
    const timeMs = Number(time);
    if (!(timeMs > 0 && timeMs <= Number.MAX_SAFE_INTEGER)) {
      throw new TypeError(
        `setAlarm() takes a Date or a positive Unix time in milliseconds, not ${String(time)}`,
      );
    }
    const { entityClass, instance } = this.#session;
    if (!("alarm" in (instance ?? entityClass.construct.prototype))) {
      throw new TypeError(`setAlarm() requires that ${entityClass.name} has an alarm() method`);
    }
    enterTransaction(this.#session);
    host.setAlarm(Math.max(timeMs, Date.now()));
    return Promise.resolve();
  }

  async deleteAlarm(): Promise<void> {
    enterTransaction(this.#session);
    host.setAlarm(undefined);
  }

  async sync(): Promise<void> {
    // Nothing leaves an entity before its writes are durable, so the wait would be unobservable.
  }
}
