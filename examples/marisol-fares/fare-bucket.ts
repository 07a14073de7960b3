import { Entity } from "pindb:runtime";

import type { Env } from "./index.ts";
import { checkInteger, checkText, MAX_ENTITY_NAME_LENGTH } from "./validation.ts";

export interface Fare {
  priceCents: number;
  remainingCount: number;
}

export function formatFareBucketName(flight: string, fareClass: string): string {
  return `${flight}:${fareClass}`;
}

/** The tickets that one flight sells at one price. Its name is `<flight>:<fare class>`. */
export class FareBucket extends Entity<Env> {
  static instancePerCall = true;

  static migrations = [
    `CREATE TABLE fare (price_cents INTEGER NOT NULL, capacity INTEGER NOT NULL, reserved_count INTEGER NOT NULL,
                        CHECK (reserved_count BETWEEN 0 AND capacity));
     INSERT INTO fare VALUES (0, 0, 0);
     -- A row without a price is a released reservation.
     CREATE TABLE reservations (reservation_id TEXT PRIMARY KEY, price_cents INTEGER) WITHOUT ROWID;`,
    "CREATE TABLE routes (route TEXT PRIMARY KEY) WITHOUT ROWID",
  ];

  readonly #sql = this.ctx.storage.sql;

  /** Existing reservations keep their price. */
  setFare(priceCents: number, capacity: number): Fare {
    const { reservedCount } = this.#sql
      .exec<{ reservedCount: number }>("SELECT reserved_count AS reservedCount FROM fare")
      .one();
    checkInteger("priceCents", priceCents, 0, 100_000_000);
    checkInteger("capacity", capacity, reservedCount, 100_000_000);
    this.#sql.exec("UPDATE fare SET price_cents = ?, capacity = ?", priceCents, capacity);
    this.#updateRoutes();
    return this.getFare();
  }

  /** From now on, keeps the search of `route` current. */
  addRoute(route: string): Fare {
    checkText("route", route, MAX_ENTITY_NAME_LENGTH);
    this.#sql.exec("INSERT OR IGNORE INTO routes VALUES (?)", route);
    this.#updateRoutes();
    return this.getFare();
  }

  /** Whether a route lists the fare, so that the public can buy it. */
  isScheduled(): boolean {
    return !this.#sql.exec("SELECT 1 FROM routes LIMIT 1").next().done;
  }

  getFare(): Fare {
    return this.#sql
      .exec<Fare>("SELECT price_cents AS priceCents, capacity - reserved_count AS remainingCount FROM fare")
      .one();
  }

  /** Reserves one ticket. Repeating a `reservationId` returns its first price. */
  reserveTicket(reservationId: string): { reserved: true; priceCents: number } | { reserved: false } {
    checkText("reservationId", reservationId);
    const query = "SELECT price_cents AS priceCents FROM reservations WHERE reservation_id = ?";
    const previous = this.#sql.exec<{ priceCents: number | null }>(query, reservationId).next().value;
    if (previous)
      return previous.priceCents === null
        ? { reserved: false }
        : { reserved: true, priceCents: previous.priceCents };

    const { priceCents, remainingCount } = this.getFare();
    if (remainingCount === 0) return { reserved: false };
    this.#sql.exec("INSERT INTO reservations VALUES (?, ?)", reservationId, priceCents);
    this.#sql.exec("UPDATE fare SET reserved_count = reserved_count + 1");
    this.#updateRoutes();
    this.ctx.emit?.({ revenueCents: priceCents });
    return { reserved: true, priceCents };
  }

  /** Releases a ticket for good, so that a delayed `reserveTicket` with the same id cannot leak one. */
  releaseTicket(reservationId: string): void {
    checkText("reservationId", reservationId);
    const deletion = `DELETE FROM reservations WHERE reservation_id = ? AND price_cents IS NOT NULL
                      RETURNING price_cents AS priceCents`;
    for (const { priceCents } of this.#sql.exec<{ priceCents: number }>(deletion, reservationId).toArray()) {
      this.#sql.exec("UPDATE fare SET reserved_count = reserved_count - 1");
      this.#updateRoutes();
      this.ctx.emit?.({ revenueCents: -priceCents });
    }
    this.#sql.exec("INSERT OR IGNORE INTO reservations VALUES (?, NULL)", reservationId);
  }

  #updateRoutes(): void {
    for (const { route } of this.#sql.exec<{ route: string }>("SELECT route FROM routes").toArray()) {
      this.ctx.send(this.env.Route.getByName(route), "updateFare", [this.ctx.id.name, this.getFare()], {
        replacementKey: "fare",
      });
    }
  }
}
