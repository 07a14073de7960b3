import { Entity } from "pindb:runtime";

import type { Env } from "./index.ts";

const SAMPLE_DATE = "2030-05-17";
const SAMPLE_FLIGHTS = [
  ["LIS-MAD", "MF901", "07:15", 8_900],
  ["LIS-MAD", "MF903", "18:40", 6_400],
  ["MAD-LIS", "MF902", "10:05", 7_900],
  ["LIS-FNC", "MF911", "09:30", 11_900],
] as const;

/** The little state that the Worker needs. There is one, named `main`. */
export class Storefront extends Entity<Env> {
  static instancePerCall = true;

  /** Returns the key that signs user tokens. The first call generates it, so each cluster has its own. */
  getSigningKey(): Uint8Array<ArrayBuffer> {
    const { kv } = this.ctx.storage;
    const storedKey = kv.get<Uint8Array<ArrayBuffer>>("signingKey");
    if (storedKey !== undefined) return storedKey;
    const key = crypto.getRandomValues(new Uint8Array(32));
    kv.put("signingKey", key);
    return key;
  }

  /** Schedules the sample flights unless that is done, so that later changes to them stay. */
  async scheduleSampleFlights(): Promise<{ date: string; routes: string[] }> {
    if (!this.ctx.storage.kv.get("hasSampleFlights")) {
      await Promise.all(
        SAMPLE_FLIGHTS.map(([route, flight, time, priceCents]) =>
          this.env.Route.getByName(route).scheduleFlight({
            flight,
            departure: `${SAMPLE_DATE}T${time}`,
            seatCount: 72,
            fares: [
              { fareClass: "Saver", priceCents, capacity: 24 },
              { fareClass: "Flex", priceCents: priceCents + 6_000, capacity: 72 },
            ],
          }),
        ),
      );
      this.ctx.storage.kv.put("hasSampleFlights", true);
    }
    return { date: SAMPLE_DATE, routes: [...new Set(SAMPLE_FLIGHTS.map(([route]) => route))] };
  }
}
