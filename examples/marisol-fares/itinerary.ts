import { Entity } from "pindb:runtime";

import { formatFareBucketName } from "./fare-bucket.ts";
import type { Env } from "./index.ts";
import { checkInteger, checkText } from "./validation.ts";

const MAX_LEG_COUNT = 8;
const MAX_NAME_LENGTH = 64;
const DEFAULT_HOLD_TTL_MS = 60_000;
/** The delays add up to about 50 s, after which the booking is cancelled. */
const PURCHASE_RETRIES = { maxAttempts: 10 };
const CANCELLATION_RETRIES = { maxAttempts: Infinity };
const CANCELLATION_ALARM_DELAY_MS = 10_000;

export type BookingStatus = "booking" | "confirmed" | "cancelling" | "cancelled";

export interface LegRequest {
  flight: string;
  fareClass: string;
  /** Without it, any free seat is taken. */
  seat?: number;
  /** The price that the passenger has accepted. The booking is refused at any other. */
  priceCents?: number;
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

export function checkLegs(legs: LegRequest[]): void {
  if (!Array.isArray(legs)) throw new TypeError("legs must be an array");
  checkInteger("the number of legs", legs.length, 1, MAX_LEG_COUNT);
  for (const leg of legs) {
    checkText("flight", leg?.flight, MAX_NAME_LENGTH);
    if (leg.flight === "." || leg.flight === "..") throw new TypeError(`flight must not be "${leg.flight}"`);
    checkText("fareClass", leg.fareClass, MAX_NAME_LENGTH);
    if (leg.seat != null) checkInteger("seat", leg.seat, 1, Number.MAX_SAFE_INTEGER);
    if (leg.priceCents != null) checkInteger("priceCents", leg.priceCents, 0, Number.MAX_SAFE_INTEGER);
  }
}

/** Whether pindb has refused the name of the called entity, as it does for an unknown site. */
export function isInvalidNameError(error: unknown): boolean {
  return (error as { code?: unknown } | null)?.code === "bad_request";
}

/**
 * A booking of several flights, as a saga: it ends paid, with a seat and a ticket on every leg, or else refunded,
 * with none. Its methods are durable, so the saga goes on after a failover without any client.
 *
 *     booking ──▶ confirmed
 *        └────────────┴──▶ cancelling ──▶ cancelled
 */
export class Itinerary extends Entity<Env> {
  static instancePerCall = true;

  static migrations = [
    `CREATE TABLE booking (status TEXT NOT NULL, reason TEXT, passenger TEXT NOT NULL, hold_ttl_ms INTEGER NOT NULL);
     CREATE TABLE legs (hold_id TEXT NOT NULL, flight TEXT NOT NULL, fare_class TEXT NOT NULL,
                        seat INTEGER, price_cents INTEGER);`,
    "ALTER TABLE legs ADD COLUMN accepted_price_cents INTEGER",
  ];

  static durableMethods = ["book", "cancel"];

  readonly #sql = this.ctx.storage.sql;

  /** Books `legs`. An itinerary is booked once, so a later call only returns the booking's current state. */
  async book(passenger: string, legs: LegRequest[], holdTtlMs = DEFAULT_HOLD_TTL_MS): Promise<Booking> {
    if (await this.ctx.step("create", () => this.#createBooking(passenger, legs, holdTtlMs))) {
      const reason = await this.#buyLegs().catch((error: unknown) => String(error));
      if (reason !== null) await this.#cancelBooking(reason);
      else this.#sql.exec("UPDATE booking SET status = 'confirmed' WHERE status = 'booking'");
    }
    return this.#requireBooking();
  }

  /** Refunds the payment, and releases every seat and ticket. */
  async cancel(): Promise<Booking> {
    if (this.#requireBooking().status !== "cancelled")
      await this.#cancelBooking("cancelled by the passenger");
    return this.#requireBooking();
  }

  /** Repeats an unfinished cancellation without a limit, since a durable call is abandoned after some hours. */
  async alarm(): Promise<void> {
    if (this.getBooking()?.status !== "cancelling") return;
    try {
      await this.#refundPassenger(crypto.randomUUID());
      await this.#releaseLegs(this.#requireBooking());
      this.#finishCancellation();
    } catch (error) {
      console.warn(`the cancellation is not complete: ${String(error)}`);
      this.#scheduleCancellation();
    }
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

  /** Returns false if the booking exists. It checks before it writes, because a step that throws keeps its writes. */
  #createBooking(passenger: string, legs: LegRequest[], holdTtlMs: number): boolean {
    if (this.getBooking() !== null) return false;
    checkText("the itinerary's name", this.ctx.id.name, MAX_NAME_LENGTH);
    checkText("passenger", passenger);
    checkLegs(legs);
    checkInteger("holdTtlMs", holdTtlMs, 1, 3_600_000);
    this.#sql.exec("INSERT INTO booking VALUES ('booking', NULL, ?, ?)", passenger, holdTtlMs);
    for (const [index, { flight, fareClass, seat = null, priceCents = null }] of legs.entries()) {
      const holdId = `${this.ctx.id.name}/${index}`;
      this.#sql.exec(
        "INSERT INTO legs VALUES (?, ?, ?, ?, NULL, ?)",
        holdId,
        flight,
        fareClass,
        seat,
        priceCents,
      );
    }
    return true;
  }

  /** Returns the reason for a refusal, if there is one. */
  async #buyLegs(): Promise<string | null> {
    return (
      (await this.ctx.step("reserve", () => this.#reserveLegs(this.#requireBooking()), PURCHASE_RETRIES)) ??
      (await this.ctx.step("pay", (key) => this.#chargePassenger(key), PURCHASE_RETRIES)) ??
      (await this.ctx.step("confirm", () => this.#confirmLegs(this.#requireBooking()), PURCHASE_RETRIES))
    );
  }

  /** The status updates need no step, because repeating them changes nothing. */
  async #cancelBooking(reason: string): Promise<void> {
    this.#sql.exec("UPDATE booking SET status = 'cancelling', reason = ? WHERE reason IS NULL", reason);
    this.#scheduleCancellation();
    await this.ctx.step("refund", (key) => this.#refundPassenger(key), CANCELLATION_RETRIES);
    await this.ctx.step("release", () => this.#releaseLegs(this.#requireBooking()), CANCELLATION_RETRIES);
    this.#finishCancellation();
  }

  #scheduleCancellation(): void {
    void this.ctx.storage.setAlarm(Date.now() + CANCELLATION_ALARM_DELAY_MS);
  }

  #finishCancellation(): void {
    this.#sql.exec("UPDATE booking SET status = 'cancelled'");
    void this.ctx.storage.deleteAlarm();
  }

  /** Throws if the service declines, so that the booking stays `cancelling` while it is charged. */
  async #refundPassenger(key: string): Promise<void> {
    if (this.#requireBooking().status === "cancelled") return;
    if (!(await this.#postPayment("refunds", key)))
      throw new Error("the payment service declined the refund");
  }

  async #chargePassenger(key: string): Promise<string | null> {
    const amountCents = this.#requireBooking().legs.reduce((sum, leg) => sum + (leg.priceCents ?? 0), 0);
    return (await this.#postPayment("charges", key, amountCents)) ? null : "payment_declined";
  }

  /**
   * Returns false if the service declines with 402. It applies each `key` once. A refund returns whatever the booking
   * is still charged, and makes the service decline a charge that arrives later.
   */
  async #postPayment(path: "charges" | "refunds", key: string, amountCents?: number): Promise<boolean> {
    if (this.env.PAYMENT_URL === undefined) return true;
    const { ok, status } = await fetch(`${this.env.PAYMENT_URL}/${path}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", "Idempotency-Key": key },
      body: JSON.stringify({ booking: this.ctx.id.name, amountCents }),
    });
    if (!ok && status !== 402) throw new Error(`the payment service answered /${path} with ${status}`);
    return ok;
  }

  /** Returns the reason for the first refusal, if there is one. */
  async #reserveLegs({ legs, passenger, holdTtlMs }: Booking): Promise<string | null> {
    for (const { holdId, flight, fareClass, seat } of legs) {
      const bucket = this.env.FareBucket.getByName(formatFareBucketName(flight, fareClass));
      const ticket = await bucket.reserveTicket(holdId).catch((error: unknown) => {
        if (!isInvalidNameError(error)) throw error;
        return null;
      });
      if (!ticket?.reserved) return `${flight}: fare_unavailable`;
      this.#sql.exec("UPDATE legs SET price_cents = ? WHERE hold_id = ?", ticket.priceCents, holdId);
      const query = "SELECT 1 FROM legs WHERE hold_id = ? AND price_cents != accepted_price_cents";
      if (!this.#sql.exec(query, holdId).next().done) return `${flight}: price_changed`;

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
    for (const { holdId, flight, fareClass, priceCents } of legs) {
      try {
        await this.env.Flight.getByName(flight).revokeHold(holdId);
        await this.env.FareBucket.getByName(formatFareBucketName(flight, fareClass)).releaseTicket(holdId);
      } catch (error) {
        // An entity that cannot exist has reserved nothing.
        if (priceCents !== null || !isInvalidNameError(error)) throw error;
      }
    }
  }

  #requireBooking(): Booking {
    const booking = this.getBooking();
    if (booking === null) throw new Error(`the itinerary ${this.ctx.id.name} has not been booked`);
    return booking;
  }
}
