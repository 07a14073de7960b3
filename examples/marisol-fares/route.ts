import { Entity } from "pindb:runtime";

import { formatFareBucketName } from "./fare-bucket.ts";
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

/** The timetable between two airports. Its name is `<origin>-<destination>`. */
export class Route extends Entity<Env> {
  static instancePerCall = true;

  static migrations = [
    `CREATE TABLE fares (flight TEXT, fare_class TEXT, departure TEXT NOT NULL, PRIMARY KEY (flight, fare_class));
     CREATE INDEX fares_by_date ON fares (substr(departure, 1, 10));`,
  ];

  /** Creates a flight and its fare buckets, and only then lists them. After a failure, call it again. */
  async scheduleFlight({ flight, departure, seatCount, fares }: FlightPlan): Promise<void> {
    checkText("flight", flight);
    for (const { fareClass } of fares) checkText("fareClass", fareClass);
    if (!/^\d{4}-\d\d-\d\dT\d\d:\d\d$/.test(departure))
      throw new TypeError(`departure must look like 2030-05-17T08:30, not ${departure}`);

    await this.env.Flight.getByName(flight).addSeats(seatCount);
    for (const { fareClass, priceCents, capacity } of fares) {
      await this.env.FareBucket.getByName(formatFareBucketName(flight, fareClass)).setFare(
        priceCents,
        capacity,
      );
      this.ctx.storage.sql.exec(
        "INSERT OR REPLACE INTO fares VALUES (?, ?, ?)",
        flight,
        fareClass,
        departure,
      );
    }
  }

  /** Lists what is on sale for `date` (`2030-05-17`), cheapest first. Only a booking reserves anything. */
  async searchFlights(date: string): Promise<Offer[]> {
    const query = `SELECT flight, departure, fare_class AS fareClass FROM fares
                   WHERE substr(departure, 1, 10) = ? ORDER BY departure`;
    const rows = this.ctx.storage.sql.exec<Pick<Offer, "flight" | "departure" | "fareClass">>(query, date);
    const offers = await Promise.all(
      rows.map(async (row) => {
        const [{ freeCount }, { priceCents, remainingCount }] = await Promise.all([
          this.env.Flight.getByName(row.flight).getAvailability(),
          this.env.FareBucket.getByName(formatFareBucketName(row.flight, row.fareClass)).getFare(),
        ]);
        return { ...row, priceCents, remainingCount: Math.min(freeCount, remainingCount) };
      }),
    );
    return offers
      .filter((offer) => offer.remainingCount > 0)
      .sort((left, right) => left.priceCents - right.priceCents);
  }
}
