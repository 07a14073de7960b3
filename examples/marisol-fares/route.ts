import { Entity } from "pindb:runtime";

import { type Fare, formatFareBucketName } from "./fare-bucket.ts";
import type { Env } from "./index.ts";
import { checkText } from "./validation.ts";

export interface FlightPlan {
  flight: string;
  /** Local time, as `2030-05-17T08:30`. */
  departure: string;
  seatCount: number;
  fares: { fareClass: string; priceCents: number; capacity: number }[];
}

export interface Offer {
  flight: string;
  departure: string;
  fareClass: string;
  priceCents: number;
  remainingCount: number;
}

/**
 * The timetable between two airports, and a view of its flights' free seats and fares, which those send to it. So a
 * search reads only this entity. Its name is `<origin>-<destination>`.
 */
export class Route extends Entity<Env> {
  static instancePerCall = true;

  static migrations = [
    `CREATE TABLE fares (flight TEXT, fare_class TEXT, departure TEXT NOT NULL, PRIMARY KEY (flight, fare_class));
     CREATE INDEX fares_by_date ON fares (substr(departure, 1, 10));`,
    `CREATE TABLE seats (flight TEXT PRIMARY KEY, free_count INTEGER NOT NULL) WITHOUT ROWID;
     CREATE TABLE prices (bucket TEXT PRIMARY KEY, price_cents INTEGER NOT NULL,
                          remaining_count INTEGER NOT NULL) WITHOUT ROWID;`,
  ];

  readonly #sql = this.ctx.storage.sql;

  /** Creates a flight and its fare buckets, and only then lists them. After a failure, call it again. */
  async scheduleFlight({ flight, departure, seatCount, fares }: FlightPlan): Promise<void> {
    checkText("flight", flight);
    for (const { fareClass } of fares) checkText("fareClass", fareClass);
    if (!/^\d{4}-\d\d-\d\dT\d\d:\d\d$/.test(departure))
      throw new TypeError(`departure must look like 2030-05-17T08:30, not ${departure}`);

    // A message that has overtaken a call's result is at least as recent, so the result does not replace it.
    const { name } = this.ctx.id;
    await this.env.Flight.getByName(flight).addSeats(seatCount);
    const { freeCount } = await this.env.Flight.getByName(flight).addRoute(name);
    this.#sql.exec("INSERT OR IGNORE INTO seats VALUES (?, ?)", flight, freeCount);
    for (const { fareClass, priceCents, capacity } of fares) {
      const bucket = formatFareBucketName(flight, fareClass);
      await this.env.FareBucket.getByName(bucket).setFare(priceCents, capacity);
      const fare = await this.env.FareBucket.getByName(bucket).addRoute(name);
      this.#sql.exec(
        "INSERT OR IGNORE INTO prices VALUES (?, ?, ?)",
        bucket,
        fare.priceCents,
        fare.remainingCount,
      );
      this.#sql.exec("INSERT OR REPLACE INTO fares VALUES (?, ?, ?)", flight, fareClass, departure);
    }
  }

  updateSeats(flight: string, freeCount: number): void {
    this.#sql.exec("INSERT OR REPLACE INTO seats VALUES (?, ?)", flight, freeCount);
  }

  updateFare(bucket: string, { priceCents, remainingCount }: Fare): void {
    this.#sql.exec("INSERT OR REPLACE INTO prices VALUES (?, ?, ?)", bucket, priceCents, remainingCount);
  }

  /**
   * Lists what is on sale for `date` (`2030-05-17`), cheapest first. Only a booking reserves anything, so callers can
   * accept a stale answer, which their own site then gives.
   */
  searchFlights(date: string): Offer[] {
    const query = `
      SELECT flight, departure, fare_class AS fareClass, price_cents AS priceCents,
             min(free_count, remaining_count) AS remainingCount
      FROM fares LEFT JOIN seats USING (flight) LEFT JOIN prices ON bucket = flight || ':' || fare_class
      WHERE substr(departure, 1, 10) = ? AND remainingCount IS NOT 0
      ORDER BY price_cents, departure`;
    const offers = this.#sql.exec<Offer>(query, date).toArray();
    // Only a fare that was listed before the view's migration has no price. It sorts first.
    if (offers[0]?.priceCents === null)
      throw new Error(`the search lacks the fares of ${offers[0].flight}; call scheduleFlight for it again`);
    return offers;
  }
}
