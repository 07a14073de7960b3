import { Entity } from "pindb:runtime";

import type { Env } from "./index.ts";
import { formatPassengerName } from "./passenger.ts";
import { checkInteger, checkText, MAX_ENTITY_NAME_LENGTH } from "./validation.ts";

const DEFAULT_HOLD_TTL_MS = 15 * 60_000;
const MAX_HOLD_TTL_MS = 24 * 3_600_000;
const MAX_NEW_SEATS_PER_CALL = 500_000;
const MAX_EXPIRIES_PER_CALL = 1_000;
const MAX_SEAT_MAP_LENGTH = 1_000;
const MAX_WAITLIST_LENGTH = 1_000;

export type SeatStatus = "free" | "held" | "sold";

export interface Availability {
  seatCount: number;
  heldCount: number;
  soldCount: number;
  freeCount: number;
}

export interface Hold {
  holdId: string;
  seat: number;
  passenger: string;
  /** `null` once the hold is confirmed. */
  expiresAt: number | null;
}

export type HoldResult =
  | { held: true; holdId: string; seat: number; expiresAt: number }
  | { held: false; reason: "taken" | "no_such_seat" | "sold_out" | "duplicate_hold_id" };

/** What the change feed reports. Arrays take fewer log bytes than objects. */
export type FlightEvent =
  [type: "held", holdId: string, seat: number, passenger: string] | [type: "sold" | "freed", holdId: string];

const SELECT_HOLDS = "SELECT hold_id AS holdId, seat, passenger, expires_at AS expiresAt FROM holds";
const SEAT_STATUS = "CASE WHEN hold_id IS NULL THEN 'free' WHEN is_sold THEN 'sold' ELSE 'held' END";

/** One departure's seats. A seat is free, held until a hold expires, or sold. */
export class Flight extends Entity<Env> {
  static instancePerCall = true;

  static migrations = [
    `CREATE TABLE flight (
       id INTEGER PRIMARY KEY,
       seat_count INTEGER NOT NULL,
       held_count INTEGER NOT NULL,
       sold_count INTEGER NOT NULL
     );
     INSERT INTO flight VALUES (1, 0, 0, 0);
     CREATE TABLE seats (seat INTEGER PRIMARY KEY, hold_id TEXT, is_sold INTEGER NOT NULL DEFAULT 0);
     CREATE TABLE holds (
       hold_id TEXT PRIMARY KEY,
       seat INTEGER NOT NULL,
       passenger TEXT NOT NULL,
       expires_at INTEGER
     );
     CREATE INDEX holds_by_expiry ON holds (expires_at);
     CREATE TABLE waitlist (position INTEGER PRIMARY KEY, hold_id TEXT NOT NULL, passenger TEXT NOT NULL);`,
    `CREATE TABLE routes (route TEXT PRIMARY KEY) WITHOUT ROWID;
     -- Whether there is a route, so that a hold learns without another statement whether it has views to update.
     ALTER TABLE flight ADD COLUMN has_views INTEGER NOT NULL DEFAULT 0;`,
  ];

  readonly #sql = this.ctx.storage.sql;

  /** Makes the seats 1 to `seatCount` exist. New seats go to the waitlist first. */
  addSeats(seatCount: number): Availability {
    const previousCount = this.getAvailability().seatCount;
    checkInteger("seatCount", seatCount, 1, previousCount + MAX_NEW_SEATS_PER_CALL);
    if (seatCount > previousCount) {
      this.#sql.exec(
        `WITH RECURSIVE numbers (seat) AS (SELECT ? UNION ALL SELECT seat + 1 FROM numbers WHERE seat < ?)
         INSERT INTO seats (seat) SELECT seat FROM numbers`,
        previousCount + 1,
        seatCount,
      );
      this.#sql.exec("UPDATE flight SET seat_count = ? WHERE id = 1", seatCount);
      let seat = previousCount + 1;
      while (seat <= seatCount && this.#offerSeatToWaitlist(seat)) seat++;
      for (const socket of this.ctx.getWebSockets()) this.#sendSeatMap(socket);
      this.#updateRoutes();
    }
    return this.getAvailability();
  }

  /** From now on, keeps the search of `route` and the passengers' lists of seats current. */
  addRoute(route: string): Availability {
    checkText("route", route, MAX_ENTITY_NAME_LENGTH);
    this.#sql.exec("INSERT OR IGNORE INTO routes VALUES (?)", route);
    if (this.#sql.exec("UPDATE flight SET has_views = 1 WHERE NOT has_views").rowsWritten > 0) {
      for (const hold of this.#sql.exec<Hold>(SELECT_HOLDS).toArray())
        this.#updatePassenger(hold, hold.expiresAt === null ? "sold" : "held");
    }
    this.#updateRoutes();
    return this.getAvailability();
  }

  /** Whether a route lists the flight, so that the public can watch its seat map. */
  isScheduled(): boolean {
    return !this.#sql.exec("SELECT 1 FROM routes LIMIT 1").next().done;
  }

  getAvailability(): Availability {
    return this.#sql
      .exec<Availability>(
        `SELECT seat_count AS seatCount, held_count AS heldCount, sold_count AS soldCount,
                seat_count - held_count - sold_count AS freeCount
         FROM flight`,
      )
      .one();
  }

  getSeat(seat: number): { seat: number; status: SeatStatus; holdId: string | null } | null {
    const query = `SELECT seat, ${SEAT_STATUS} AS status, hold_id AS holdId FROM seats WHERE seat = ?`;
    return this.#sql.exec<ReturnType<Flight["getSeat"]>>(query, seat).next().value ?? null;
  }

  /** Returns the status of up to 1,000 seats, from `firstSeat` on. */
  getSeatMap(firstSeat = 1): SeatStatus[] {
    const query = `SELECT ${SEAT_STATUS} AS status FROM seats WHERE seat >= ? ORDER BY seat LIMIT ?`;
    return Array.from(
      this.#sql.exec<{ status: SeatStatus }>(query, firstSeat, MAX_SEAT_MAP_LENGTH),
      (row) => row.status,
    );
  }

  getHold(holdId: string): Hold | null {
    return this.#sql.exec<Hold>(`${SELECT_HOLDS} WHERE hold_id = ?`, holdId).next().value ?? null;
  }

  /** Holds `seat` for `ttlMs`. A declined hold writes nothing. */
  holdSeat(seat: number, holdId: string, passenger: string, ttlMs = DEFAULT_HOLD_TTL_MS): HoldResult {
    checkInteger("seat", seat, 0, Number.MAX_SAFE_INTEGER);
    checkText("holdId", holdId);
    checkText("passenger", passenger);
    checkInteger("ttlMs", ttlMs, 1, MAX_HOLD_TTL_MS);
    const sql = this.#sql;

    const row = sql
      .exec<{ hold_id: string | null }>("SELECT hold_id FROM seats WHERE seat = ?", seat)
      .next().value;
    if (row === undefined) return { held: false, reason: "no_such_seat" };
    if (row.hold_id !== null)
      return { held: false, reason: row.hold_id === holdId ? "duplicate_hold_id" : "taken" };

    const expiresAt = Date.now() + ttlMs;
    const insertion = sql.exec(
      "INSERT OR IGNORE INTO holds VALUES (?, ?, ?, ?)",
      holdId,
      seat,
      passenger,
      expiresAt,
    );
    if (insertion.rowsWritten === 0) return { held: false, reason: "duplicate_hold_id" };
    sql.exec("UPDATE seats SET hold_id = ? WHERE seat = ?", holdId, seat);
    if (
      sql.exec("UPDATE flight SET held_count = held_count + 1 WHERE id = 1 AND NOT has_views").rowsWritten ===
      0
    ) {
      sql.exec("UPDATE flight SET held_count = held_count + 1 WHERE id = 1");
      this.#updateViews({ holdId, seat, passenger, expiresAt }, "held");
    }

    if (expiresAt < (this.ctx.storage.getAlarmSync() ?? Infinity)) void this.ctx.storage.setAlarm(expiresAt);
    this.#emitEvent(["held", holdId, seat, passenger]);
    this.#broadcastSeat(seat, "held");
    return { held: true, holdId, seat, expiresAt };
  }

  /** Holds the free seat with the lowest number. */
  holdAnySeat(holdId: string, passenger: string, ttlMs = DEFAULT_HOLD_TTL_MS): HoldResult {
    if (this.getHold(holdId)) return { held: false, reason: "duplicate_hold_id" };
    const row = this.#sql
      .exec<{ seat: number }>("SELECT seat FROM seats WHERE hold_id IS NULL ORDER BY seat LIMIT 1")
      .next().value;
    return row ? this.holdSeat(row.seat, holdId, passenger, ttlMs) : { held: false, reason: "sold_out" };
  }

  /** Sells a held seat, unless its hold has expired or was revoked. Confirming a sale again changes nothing. */
  confirmHold(holdId: string): { confirmed: true; seat: number } | { confirmed: false } {
    const hold = this.getHold(holdId);
    if (hold === null || (hold.expiresAt ?? Infinity) <= Date.now()) return { confirmed: false };
    if (this.ctx.storage.kv.get(`revoked:${holdId}`)) return { confirmed: false };
    if (hold.expiresAt !== null) {
      this.#sql.exec("UPDATE holds SET expires_at = NULL WHERE hold_id = ?", holdId);
      this.#sql.exec("UPDATE seats SET is_sold = 1 WHERE seat = ?", hold.seat);
      this.#sql.exec(
        "UPDATE flight SET held_count = held_count - 1, sold_count = sold_count + 1 WHERE id = 1",
      );
      this.#updateViews(hold, "sold");
      this.#emitEvent(["sold", holdId]);
      this.#broadcastSeat(hold.seat, "sold");
    }
    return { confirmed: true, seat: hold.seat };
  }

  /** Cancels a hold, a sale or a waitlist entry. */
  releaseHold(holdId: string): { released: boolean } {
    const wasWaiting = this.#sql.exec("DELETE FROM waitlist WHERE hold_id = ?", holdId).rowsWritten > 0;
    const hold = this.getHold(holdId);
    if (hold) this.#freeSeat(hold);
    return { released: wasWaiting || hold !== null };
  }

  /** Releases a hold for good. A delayed `holdSeat` with the same id can then never be confirmed, so it expires. */
  revokeHold(holdId: string): { released: boolean } {
    checkText("holdId", holdId);
    this.ctx.storage.kv.put(`revoked:${holdId}`, true);
    return this.releaseHold(holdId);
  }

  /** Releases up to 1,000 expired holds. */
  expireHolds(): { expiredCount: number } {
    const query = `${SELECT_HOLDS} WHERE expires_at <= ? LIMIT ?`;
    const holds = this.#sql.exec<Hold>(query, Date.now(), MAX_EXPIRIES_PER_CALL).toArray();
    for (const hold of holds) this.#freeSeat(hold);
    return { expiredCount: holds.length };
  }

  /** Holds a free seat or, if there is none, queues for the next one. `getHold(holdId)` shows when it came. */
  joinWaitlist(
    holdId: string,
    passenger: string,
  ): HoldResult | { held: false; reason: "waiting"; position: number } {
    checkText("holdId", holdId);
    checkText("passenger", passenger);
    const result = this.holdAnySeat(holdId, passenger);
    if (result.held || result.reason !== "sold_out") return result;

    const waitingIds = this.#sql
      .exec("SELECT hold_id FROM waitlist ORDER BY position")
      .raw()
      .toArray()
      .flat();
    if (!waitingIds.includes(holdId)) {
      if (waitingIds.push(holdId) > MAX_WAITLIST_LENGTH) return result;
      this.#sql.exec("INSERT INTO waitlist (hold_id, passenger) VALUES (?, ?)", holdId, passenger);
    }
    return { held: false, reason: "waiting", position: waitingIds.indexOf(holdId) + 1 };
  }

  /** It is due when the next hold expires, so a flight without holds never wakes. */
  alarm(): void {
    this.expireHolds();
    const { time } = this.#sql
      .exec<{ time: number | null }>("SELECT min(expires_at) AS time FROM holds")
      .one();
    if (time !== null) void this.ctx.storage.setAlarm(time);
  }

  /** The live seat map: a WebSocket that receives the map, and then each change of a seat. */
  fetch(): Response {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    this.#sendSeatMap(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  #freeSeat(hold: Hold): void {
    const { holdId, seat, expiresAt } = hold;
    const counter = expiresAt === null ? "sold_count" : "held_count";
    this.#sql.exec("DELETE FROM holds WHERE hold_id = ?", holdId);
    this.#sql.exec("UPDATE seats SET hold_id = NULL, is_sold = 0 WHERE seat = ?", seat);
    this.#sql.exec(`UPDATE flight SET ${counter} = ${counter} - 1 WHERE id = 1`);
    this.#updateViews(hold, "free");
    this.#emitEvent(["freed", holdId]);
    if (!this.#offerSeatToWaitlist(seat)) this.#broadcastSeat(seat, "free");
  }

  /** Holds the free `seat` for the first waiting passenger, and returns whether there was one. */
  #offerSeatToWaitlist(seat: number): boolean {
    for (;;) {
      const query = "SELECT position, hold_id AS holdId, passenger FROM waitlist ORDER BY position LIMIT 1";
      const entry = this.#sql
        .exec<{ position: number; holdId: string; passenger: string }>(query)
        .next().value;
      if (entry === undefined) return false;
      this.#sql.exec("DELETE FROM waitlist WHERE position = ?", entry.position);
      if (this.holdSeat(seat, entry.holdId, entry.passenger).held) return true;
    }
  }

  #updateViews(hold: Hold, status: SeatStatus): void {
    if (this.#updateRoutes()) this.#updatePassenger(hold, status);
  }

  /** Returns whether the flight has a route. Only the latest count matters, so it replaces one that has not left. */
  #updateRoutes(): boolean {
    const routes = this.#sql.exec<{ route: string }>("SELECT route FROM routes").toArray();
    for (const { route } of routes) {
      const { freeCount } = this.getAvailability();
      this.ctx.send(this.env.Route.getByName(route), "updateSeats", [this.ctx.id.name, freeCount], {
        replacementKey: "seats",
      });
    }
    return routes.length > 0;
  }

  #updatePassenger({ holdId, seat, passenger }: Hold, status: SeatStatus): void {
    const view = this.env.Passenger.getByName(formatPassengerName(passenger));
    this.ctx.send(view, "updateSeat", [this.ctx.id.name, holdId, seat, status]);
  }

  #emitEvent(event: FlightEvent): void {
    // The benchmarks also run this class on workerd, which has no `emit`.
    this.ctx.emit?.(event);
  }

  #sendSeatMap(socket: WebSocket): void {
    socket.send(JSON.stringify({ type: "map", seats: this.getSeatMap() }));
  }

  #broadcastSeat(seat: number, status: SeatStatus): void {
    const sockets = this.ctx.getWebSockets();
    if (sockets.length === 0) return;
    const message = JSON.stringify({ type: "seat", seat, status });
    for (const socket of sockets) socket.send(message);
  }
}
