// The example's `Flight`, with the hold and the read of a seat in Drizzle. Its statements are prepared once per isolate.

import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/durable-sqlite";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { storage } from "pindb:runtime";

import { type Availability, type HoldResult, Flight as SqlFlight } from "../marisol-fares/flight.ts";
import { checkInteger, checkText } from "../marisol-fares/validation.ts";

const MAX_HOLD_TTL_MS = 24 * 3_600_000;

const flight = sqliteTable("flight", {
  id: integer().primaryKey(),
  heldCount: integer("held_count").notNull(),
});
const seats = sqliteTable("seats", {
  seat: integer().primaryKey(),
  holdId: text("hold_id"),
  isSold: integer("is_sold", { mode: "boolean" }).notNull(),
});
const holds = sqliteTable("holds", {
  holdId: text("hold_id").primaryKey(),
  seat: integer().notNull(),
  passenger: text().notNull(),
  expiresAt: integer("expires_at"),
});

const database = drizzle(storage);
const isSeat = eq(seats.seat, sql.placeholder("seat"));
const selectSeat = database
  .select({ holdId: seats.holdId, isSold: seats.isSold })
  .from(seats)
  .where(isSeat)
  .prepare();
const insertHold = database
  .insert(holds)
  .values({
    holdId: sql.placeholder("holdId"),
    seat: sql.placeholder("seat"),
    passenger: sql.placeholder("passenger"),
    expiresAt: sql.placeholder("expiresAt"),
  })
  .onConflictDoNothing()
  .returning({ seat: holds.seat })
  .prepare();
const assignSeat = database
  .update(seats)
  .set({ holdId: sql`${sql.placeholder("holdId")}` })
  .where(isSeat)
  .prepare();
const countHold = database
  .update(flight)
  .set({ heldCount: sql`${flight.heldCount} + 1` })
  .where(eq(flight.id, 1))
  .prepare();

export class Flight extends SqlFlight {
  // Clients can call only the methods that the exported class itself declares.
  override addSeats(seatCount: number): Availability {
    return super.addSeats(seatCount);
  }

  override expireHolds(): { expiredCount: number } {
    return super.expireHolds();
  }

  override getSeat(seat: number): ReturnType<SqlFlight["getSeat"]> {
    const row = this.ctx.withStorage(() => selectSeat.get({ seat }));
    if (row === undefined) return null;
    const status = row.holdId === null ? "free" : row.isSold ? "sold" : "held";
    return { seat, status, holdId: row.holdId };
  }

  override holdSeat(seat: number, holdId: string, passenger: string, ttlMs = 15 * 60_000): HoldResult {
    checkInteger("seat", seat, 0, Number.MAX_SAFE_INTEGER);
    checkText("holdId", holdId);
    checkText("passenger", passenger);
    checkInteger("ttlMs", ttlMs, 1, MAX_HOLD_TTL_MS);
    return this.ctx.withStorage(() => {
      const row = selectSeat.get({ seat });
      if (row === undefined) return { held: false, reason: "no_such_seat" };
      if (row.holdId !== null)
        return { held: false, reason: row.holdId === holdId ? "duplicate_hold_id" : "taken" };

      const expiresAt = Date.now() + ttlMs;
      if (insertHold.all({ holdId, seat, passenger, expiresAt }).length === 0)
        return { held: false, reason: "duplicate_hold_id" };
      assignSeat.run({ holdId, seat });
      countHold.run();

      if (expiresAt < (this.ctx.storage.getAlarmSync() ?? Infinity))
        void this.ctx.storage.setAlarm(expiresAt);
      this.ctx.emit?.(["held", holdId, seat, passenger]);
      for (const socket of this.ctx.getWebSockets())
        socket.send(JSON.stringify({ type: "seat", seat, status: "held" }));
      return { held: true, holdId, seat, expiresAt };
    });
  }
}
