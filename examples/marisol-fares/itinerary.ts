import { Entity } from "pindb:runtime";

import { formatFareBucketName } from "./fare-bucket.ts";
import type { Env } from "./index.ts";
import { checkInteger, checkText } from "./validation.ts";

const MAX_LEG_COUNT = 8;
const MAX_NAME_LENGTH = 64;
const DEFAULT_HOLD_TTL_MS = 60_000;
const RETRY_DELAY_MS = 2_000;

export type BookingStatus = "reserving" | "confirming" | "confirmed" | "cancelling" | "cancelled";

export interface LegRequest {
  flight: string;
  fareClass: string;
  /** Without it, any free seat is taken. */
  seat?: number;
}

export interface Leg {
  /** Identifies the leg's hold and its ticket. */
  holdId: string;
  flight: string;
  fareClass: string;
  seat: number | null;
  priceCents: number | null;
}

export interface Booking {
  status: BookingStatus;
  /** Why the booking was cancelled. */
  reason: string | null;
  passenger: string;
  holdTtlMs: number;
  legs: Leg[];
}

/**
 * A booking of several flights, as a saga: it ends with a seat and a ticket on every leg, or on none.
 *
 *     reserving ──▶ confirming ──▶ confirmed
 *         └─────────────┴──────────────┴──▶ cancelling ──▶ cancelled
 *
 * Each status is durable before the calls of that phase leave, and every call can be repeated. An alarm stays
 * set until the last phase ends, so the saga goes on after a failover or a failed call without any client.
 */
export class Itinerary extends Entity<Env> {
  static migrations = [
    `CREATE TABLE booking (status TEXT NOT NULL, reason TEXT, passenger TEXT NOT NULL, hold_ttl_ms INTEGER NOT NULL);
     CREATE TABLE legs (hold_id TEXT NOT NULL, flight TEXT NOT NULL, fare_class TEXT NOT NULL,
                        seat INTEGER, price_cents INTEGER);`,
  ];

  readonly #sql = this.ctx.storage.sql;
  #runningSaga: Promise<Booking> | undefined;

  /** Books `legs`. An itinerary is booked once, so a later call returns the first one's result. */
  async book(passenger: string, legs: LegRequest[], holdTtlMs = DEFAULT_HOLD_TTL_MS): Promise<Booking> {
    if (this.getBooking() === null) {
      checkText("the itinerary's name", this.ctx.id.name, MAX_NAME_LENGTH);
      checkText("passenger", passenger);
      checkInteger("the number of legs", legs?.length, 1, MAX_LEG_COUNT);
      checkInteger("holdTtlMs", holdTtlMs, 1, 3_600_000);
      this.#sql.exec("INSERT INTO booking VALUES ('reserving', NULL, ?, ?)", passenger, holdTtlMs);
      for (const [index, { flight, fareClass, seat = null }] of legs.entries()) {
        checkText("flight", flight, MAX_NAME_LENGTH);
        checkText("fareClass", fareClass, MAX_NAME_LENGTH);
        if (seat !== null) checkInteger("seat", seat, 1, Number.MAX_SAFE_INTEGER);
        this.#sql.exec(
          "INSERT INTO legs VALUES (?, ?, ?, ?, NULL)",
          `${this.ctx.id.name}/${index}`,
          flight,
          fareClass,
          seat,
        );
      }
      this.#scheduleRetry();
    }
    return this.#resumeSaga();
  }

  /** Gives back every seat and ticket. */
  async cancel(): Promise<Booking> {
    const { status } = this.#requireBooking();
    if (status !== "cancelling" && status !== "cancelled") {
      this.#changeStatus(status, "cancelling", "cancelled by the passenger");
      this.#scheduleRetry();
    }
    return this.#resumeSaga();
  }

  getBooking(): Booking | null {
    const booking = this.#sql
      .exec<Omit<Booking, "legs">>("SELECT status, reason, passenger, hold_ttl_ms AS holdTtlMs FROM booking")
      .next().value;
    const legs = this.#sql.exec<Leg>(
      `SELECT hold_id AS holdId, flight, fare_class AS fareClass, seat, price_cents AS priceCents
       FROM legs ORDER BY rowid`,
    );
    return booking ? { ...booking, legs: legs.toArray() } : null;
  }

  async alarm(): Promise<void> {
    this.#scheduleRetry();
    await this.#resumeSaga().catch((error: unknown) => console.warn("the saga will be retried:", error));
  }

  #resumeSaga(): Promise<Booking> {
    return (this.#runningSaga ??= this.#runSaga().finally(() => (this.#runningSaga = undefined)));
  }

  async #runSaga(): Promise<Booking> {
    for (;;) {
      const booking = this.#requireBooking();
      if (booking.status === "reserving") {
        const reason = await this.#reserveLegs(booking);
        this.#changeStatus("reserving", reason ? "cancelling" : "confirming", reason);
      } else if (booking.status === "confirming") {
        const reason = await this.#confirmLegs(booking);
        this.#changeStatus("confirming", reason ? "cancelling" : "confirmed", reason);
      } else if (booking.status === "cancelling") {
        await this.#releaseLegs(booking);
        this.#changeStatus("cancelling", "cancelled", booking.reason);
      } else {
        void this.ctx.storage.deleteAlarm();
        return booking;
      }
    }
  }

  /** Returns the reason for the first refusal, if there is one. */
  async #reserveLegs({ legs, passenger, holdTtlMs }: Booking): Promise<string | null> {
    for (const { holdId, flight, fareClass, seat } of legs) {
      const ticket = await this.env.FareBucket.getByName(
        formatFareBucketName(flight, fareClass),
      ).reserveTicket(holdId);
      if (!ticket.reserved) return `${flight}: fare_unavailable`;
      this.#sql.exec("UPDATE legs SET price_cents = ? WHERE hold_id = ?", ticket.priceCents, holdId);

      const stub = this.env.Flight.getByName(flight);
      const hold = await (seat === null
        ? stub.holdAnySeat(holdId, passenger, holdTtlMs)
        : stub.holdSeat(seat, holdId, passenger, holdTtlMs));
      // A duplicate is this saga's own earlier attempt.
      if (!hold.held && hold.reason !== "duplicate_hold_id") return `${flight}: ${hold.reason}`;
    }
    return null;
  }

  async #confirmLegs({ legs }: Booking): Promise<string | null> {
    for (const { holdId, flight } of legs) {
      const sale = await this.env.Flight.getByName(flight).confirmHold(holdId);
      if (!sale.confirmed) return `${flight}: hold_expired`;
      this.#sql.exec("UPDATE legs SET seat = ? WHERE hold_id = ?", sale.seat, holdId);
    }
    return null;
  }

  /** Covers every leg, because a call whose outcome is unknown may have reserved something, or may still. */
  async #releaseLegs({ legs }: Booking): Promise<void> {
    for (const { holdId, flight, fareClass } of legs) {
      await this.env.Flight.getByName(flight).revokeHold(holdId);
      await this.env.FareBucket.getByName(formatFareBucketName(flight, fareClass)).releaseTicket(holdId);
    }
  }

  /** Does nothing if another call changed the status during an `await`. */
  #changeStatus(expectedStatus: BookingStatus, status: BookingStatus, reason: string | null): void {
    this.#sql.exec(
      "UPDATE booking SET status = ?, reason = ? WHERE status = ?",
      status,
      reason,
      expectedStatus,
    );
  }

  #scheduleRetry(): void {
    void this.ctx.storage.setAlarm(Date.now() + RETRY_DELAY_MS);
  }

  #requireBooking(): Booking {
    const booking = this.getBooking();
    if (booking === null) throw new Error(`the itinerary ${this.ctx.id.name} has not been booked`);
    return booking;
  }
}
