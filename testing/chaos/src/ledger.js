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
