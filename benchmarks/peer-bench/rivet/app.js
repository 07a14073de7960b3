// The example's flight as a Rivet Actor. Rivet's SQL API is asynchronous, so the example's methods cannot run on it.
// Each statement is a round trip to another thread, so a hold is one statement, whose trigger writes the example's tables.
import { actor, setup } from "rivetkit";
import { db } from "rivetkit/db";

import { Flight } from "../../../examples/marisol-fares/flight.ts";

/** @typedef {import("rivetkit/db").RawAccess} Database */
/** @typedef {{db: Database, vars: {instanceId: string}, sleep(): void}} Context */

const HOLD_SCHEMA = `
  CREATE TABLE idempotency_keys (key TEXT PRIMARY KEY, response TEXT NOT NULL) WITHOUT ROWID;
  CREATE VIEW hold_requests (key, seat, hold_id, passenger, expires_at, response) AS SELECT 0, 0, 0, 0, 0, 0 LIMIT 0;
  CREATE TRIGGER hold_seat INSTEAD OF INSERT ON hold_requests
  WHEN NOT EXISTS (SELECT 1 FROM idempotency_keys WHERE key = new.key) BEGIN
    INSERT INTO holds SELECT new.hold_id, new.seat, new.passenger, new.expires_at WHERE new.response != 'null';
    UPDATE seats SET hold_id = new.hold_id WHERE seat = new.seat AND new.response != 'null';
    UPDATE flight SET held_count = held_count + 1 WHERE id = 1 AND new.response != 'null';
    INSERT INTO idempotency_keys VALUES (new.key, new.response);
  END`;

/** The response is the key's stored one, or else the hold's id as JSON, which is null if the hold is declined. */
const HOLD_SEAT = `
  INSERT INTO hold_requests VALUES (?1, ?2, ?3, ?4, ?5, coalesce(
    (SELECT response FROM idempotency_keys WHERE key = ?1),
    json_quote((SELECT ?3 FROM seats
      WHERE seat = ?2 AND hold_id IS NULL AND NOT EXISTS (SELECT 1 FROM holds WHERE hold_id = ?3)))
  )) RETURNING response`;

/** @param {Database} database @returns {Promise<void>} */
async function createTables(database) {
  if ((await database.execute("SELECT 1 FROM sqlite_schema WHERE name = 'flight'")).length > 0) return;
  for (const migration of [...Flight.migrations, HOLD_SCHEMA]) await database.execute(migration);
}

const flight = actor({
  db: db({ onMigrate: createTables }),
  createVars: () => ({ instanceId: crypto.randomUUID() }),
  actions: {
    /** @param {Context} context @returns {string} */
    getInstanceId: (context) => context.vars.instanceId,

    /** @param {Context} context @returns {void} */
    stopInstance: (context) => context.sleep(),

    /**
     * @param {Context} context @param {string} key @param {number} seat @param {string} holdId
     * @param {string} passenger @param {number} ttlMs @returns {Promise<string | null>}
     */
    async holdSeat(context, key, seat, holdId, passenger, ttlMs) {
      const [row] = await context.db.execute(HOLD_SEAT, key, seat, holdId, passenger, Date.now() + ttlMs);
      return JSON.parse(row.response);
    },

    /**
     * Runs `statements` in one transaction, and returns the last one's rows.
     * @param {Context} context @param {[string, ...unknown[]][]} statements @returns {Promise<unknown[][]>}
     */
    async executeSql(context, ...statements) {
      /** @param {Database} database @returns {Promise<unknown[][]>} */
      const executeAll = async (database) => {
        let rows = [];
        for (const statement of statements) rows = await database.execute(...statement);
        return rows.map(Object.values);
      };
      return statements.length === 1 ? executeAll(context.db) : context.db.transaction(executeAll);
    },
  },
});

// A page of holds can exceed the default message size.
setup({ use: { flight }, noWelcome: true, maxOutgoingMessageSize: 8 << 20 }).start();
