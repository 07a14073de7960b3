// The entity that platform.test.ts takes through failovers.

import { drizzle } from "drizzle-orm/durable-sqlite";
import { sqliteTable, text } from "drizzle-orm/sqlite-core";
import { Entity, type EntityNamespace, type SqlValue } from "pindb:runtime";

const notes = sqliteTable("notes", { body: text() });

export class Account extends Entity<{ Account: EntityNamespace<Account>; CURRENCY: string; LIMITS: object }> {
  static migrations = ["CREATE TABLE items (value)", "CREATE TABLE notes (body TEXT)"];

  storeValues(...values: SqlValue[]): void {
    for (const value of values) this.ctx.storage.sql.exec("INSERT INTO items VALUES (?)", value);
    this.ctx.storage.kv.put("values", new Set(values));
    drizzle(this.ctx.storage)
      .insert(notes)
      .values({ body: `${values.length} values` })
      .run();
  }

  readValues(): unknown[] {
    const { storage } = this.ctx;
    return [
      storage.sql.exec("SELECT value FROM items").raw().toArray().flat(),
      storage.kv.get("values"),
      drizzle(storage).select().from(notes).all(),
    ];
  }

  readValuesOf(name: string): Promise<unknown[]> {
    return this.env.Account.getByName(name).readValues();
  }

  deleteAccount(): Promise<void> {
    return this.ctx.storage.deleteAll();
  }

  readVariables(): unknown[] {
    console.log("currency is %s", this.env.CURRENCY, { id: 1n });
    return [this.env.CURRENCY, this.env.LIMITS];
  }

  async recurse(depth: number): Promise<void> {
    await this.env.Account.getByName(`depth-${depth}`).recurse(depth + 1);
  }

  async storeAndPost(url: string, timeoutMs = 60_000): Promise<unknown[]> {
    this.storeValues("before");
    const options = {
      method: "POST",
      body: "é",
      headers: { "X-Name": "ada" },
      signal: AbortSignal.timeout(timeoutMs),
    };
    const response = await fetch(url, options);
    this.storeValues("after");
    return [response.status, response.redirected, response.headers.get("x-reply"), await response.text()];
  }

  postAndThrow(url: string): never {
    void this.storeAndPost(url).catch(() => undefined);
    throw new Error("failure");
  }

  scheduleCallback(url: string, delayMs: number): Promise<void> {
    this.ctx.storage.kv.put("callback", url);
    return this.ctx.storage.setAlarm(Date.now() + delayMs);
  }

  async throwAfterCommit(): Promise<never> {
    this.storeValues("committed");
    await this.ctx.storage.sync();
    const error = new RangeError("no seats", { cause: Object.assign(new Error("full"), { code: 7 }) });
    const omitted = { self: error, callback: () => 0, large: "x".repeat(1 << 20) };
    throw Object.assign(error, { code: "SOLD_OUT", outcome: "not_applied", seats: new Set([1n]) }, omitted);
  }

  inspectFailure(method: "throwAfterCommit" | "discardInstance"): Promise<unknown[]> {
    const stub = this.env.Account.getByName("callee");
    return stub[method]().catch((error) => [error.code, error.outcome, error.retryable, error.cause?.code]);
  }

  discardInstance(): never {
    return this.ctx.abort();
  }

  fetch(request: Request): Response {
    const [client, server] = Object.values(new WebSocketPair());
    server.accept();
    const headers = { "X-Offered": `${request.headers.get("Sec-WebSocket-Protocol")}` };
    return new Response(null, { status: 101, webSocket: client, headers });
  }

  /** Repeats until the callback answers with a success. */
  async alarm(): Promise<void> {
    const url = String(this.ctx.storage.kv.get("callback"));
    if (!(await fetch(url)).ok) await this.scheduleCallback(url, 200);
  }
}
