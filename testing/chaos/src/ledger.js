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
