// The entity classes of `pindb chaos`. The driver appends the assignment of `ChaosLedger.migrations`.
import { Entity } from "pindb:runtime";

export class ChaosLedger extends Entity {
  /** @param {number} entryId @param {number} blockCount @returns {unknown} */
  appendEntry(entryId, blockCount) {
    this.ctx.storage.sql.exec("INSERT INTO entries (id, block_count) VALUES (?, ?)", entryId, blockCount);
    return this.readState();
  }

  /** @param {number} entryId @param {number} blockCount @returns {never} */
  appendAndThrow(entryId, blockCount) {
    this.appendEntry(entryId, blockCount);
    throw new Error("intentional rollback");
  }

  /** @returns {unknown} */
  readState() {
    return this.ctx.storage.sql.exec("SELECT * FROM state").one();
  }
}

export class ChaosProxy extends Entity {
  /** @param {string} name @param {string} method @param {unknown[]} parameters @returns {Promise<unknown>} */
  callLedger(name, method, parameters) {
    return this.env.ChaosLedger.getByName(name)[method](...parameters);
  }
}

/** @typedef {{ receiver: number, delay_ms: number, is_replaceable: boolean }} Message */

/** A sender or a receiver of messages. Each logs them. */
export class ChaosMailbox extends Entity {
  static migrations = ["CREATE TABLE log (message TEXT)"];

  /** @param {Message} message @param {boolean} isRolledBack @returns {void} */
  post(message, isRolledBack) {
    const options = { delayMs: message.delay_ms, replacementKey: message.is_replaceable ? "key" : undefined };
    this.#append(message);
    this.ctx.send(this.env.ChaosMailbox.getByName(String(message.receiver)), "receive", [message], options);
    if (isRolledBack) throw new Error("intentional rollback");
  }

  /** @param {Message} message @returns {void} */
  receive(message) {
    this.#append(message);
    if (Math.random() < 0.02) throw new Error("intentional rollback");
  }

  /** @returns {Message[]} */
  readLog() {
    const rows = this.ctx.storage.sql.exec("SELECT message FROM log ORDER BY rowid").toArray();
    return rows.map((row) => JSON.parse(row.message));
  }

  /** @param {Message} message @returns {void} */
  #append(message) {
    this.ctx.storage.sql.exec("INSERT INTO log VALUES (?)", JSON.stringify(message));
  }
}

/** A booking, or with the suffix `-seat` in its name, that booking's seat. */
export class ChaosBooking extends Entity {
  static migrations = ["CREATE TABLE steps (name TEXT)"];
  static durableMethods = ["book"];

  /** @param {string} paymentUrl @returns {Promise<unknown[]>} */
  async book(paymentUrl) {
    const { id, storage } = this.ctx;
    await this.ctx.step("hold", () => void storage.sql.exec("INSERT INTO steps VALUES ('hold')"));
    await this.#runStep("pay", (key) => fetch(`${paymentUrl}/${id.name}/${key}`, { method: "POST" }));
    await this.#runStep("confirm", () => this.env.ChaosBooking.getByName(`${id.name}-seat`).confirmSeat());
    return storage.sql.exec("SELECT name FROM steps ORDER BY rowid").raw().toArray().flat();
  }

  /** @returns {void} */
  confirmSeat() {
    this.ctx.storage.kv.put("isConfirmed", true);
  }

  /** @returns {boolean} */
  isConfirmed() {
    return this.ctx.storage.kv.get("isConfirmed") === true;
  }

  /** @param {string} name @param {(key: string) => Promise<unknown>} sendRequest @returns {Promise<void>} */
  #runStep(name, sendRequest) {
    return this.ctx.step(
      name,
      async (key) => {
        await sendRequest(key);
        this.ctx.storage.sql.exec("INSERT INTO steps VALUES (?)", name);
      },
      { maxAttempts: Infinity },
    );
  }
}
