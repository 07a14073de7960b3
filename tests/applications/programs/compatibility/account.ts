import { DurableObject } from "cloudflare:workers";

export type Failure = "exception" | "failedWrite" | "transaction" | "refusedCommit" | "block";

/** The calls that `runTogether` can resume in one turn. */
export type Action = keyof Account["actions"];

function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** The callee of the scenarios about the life of an instance and the order of callbacks. */
export class Account extends DurableObject {
  readonly #signal = Promise.withResolvers<undefined>();
  #changeCount = 0;

  readonly actions = {
    append: (): void => this.#append("plain"),
    appendLater: async (): Promise<void> => {
      for (let index = 0; index < 5; index++) await Promise.resolve();
      this.#append("later");
    },
    block: (): Promise<void> =>
      this.ctx.blockConcurrencyWhile(async () => {
        const rowCount = this.#readLog().length;
        await sleep(5);
        this.#append(`block after ${rowCount} rows`);
      }),
    transaction: (): Promise<void> => this.ctx.storage.transaction(async () => this.#append("transaction")),
    timer: (): Promise<void> => sleep(1).then(() => this.#append("timer")),
    race: async (): Promise<void> =>
      this.#append(
        await Promise.race([
          this.ctx.blockConcurrencyWhile(() => sleep(50).then(() => "block won")),
          sleep(1).then(() => "timer won"),
        ]),
      ),
    deposit: (): Promise<void> => this.#deposit(10),
    depositInBlock: (): Promise<void> => this.ctx.blockConcurrencyWhile(() => this.#deposit(100, 5)),
  };

  constructor(ctx: DurableObjectState, env: unknown) {
    super(ctx, env as never);
    ctx.storage.sql.exec(`CREATE TABLE IF NOT EXISTS log (value);
      CREATE TABLE IF NOT EXISTS nodes (id INTEGER PRIMARY KEY, parent_id REFERENCES nodes DEFERRABLE INITIALLY DEFERRED)`);
  }

  getState(): unknown[] {
    return [this.#changeCount, this.#readLog(), this.ctx.storage.kv.get("balance")];
  }

  sendSignal(): void {
    this.#signal.resolve(undefined);
  }

  async runAfterSignal(action: Action): Promise<void> {
    await this.#signal.promise;
    await this.actions[action]();
  }

  /** Changes a field and the database, and then fails. */
  async fail(failure: Failure): Promise<void> {
    const change = (): void => this.#append(`change ${++this.#changeCount}`);
    if (failure === "transaction")
      this.ctx.storage.transactionSync(() => {
        change();
        throw new Error("failure");
      });
    if (failure === "block") {
      this.#changeCount++;
      await this.ctx.blockConcurrencyWhile(() => Promise.reject(new Error("failure")));
    }
    change();
    if (failure === "exception") throw new Error("failure");
    const rows = failure === "failedWrite" ? "(1, NULL), (1, NULL)" : "(1, 2)";
    this.ctx.storage.sql.exec(`INSERT INTO nodes VALUES ${rows}`);
  }

  async #deposit(amount: number, delayMs = 0): Promise<void> {
    const balance = (await this.ctx.storage.get<number>("balance")) ?? 0;
    if (delayMs > 0) await sleep(delayMs);
    await this.ctx.storage.put("balance", balance + amount);
  }

  #append(value: string): void {
    this.ctx.storage.sql.exec("INSERT INTO log VALUES (?)", value);
  }

  #readLog(): unknown[] {
    return [...this.ctx.storage.sql.exec("SELECT value FROM log ORDER BY rowid").raw()].flat();
  }
}
