import type { EntityNamespace } from "pindb:runtime";

import { FareBucket } from "./fare-bucket.ts";
import { Flight } from "./flight.ts";
import { Itinerary } from "./itinerary.ts";
import { Passenger } from "./passenger.ts";
import { Route } from "./route.ts";
import { Storefront } from "./storefront.ts";

export { FareBucket, Flight, Itinerary, Passenger, Route, Storefront };

export default {
  // The import is dynamic, so that the entities' isolates never load the API and the page.
  fetch: async (request, env) => (await import("./worker/router.ts")).routeRequest(request, env),
} satisfies ExportedHandler<Env>;

export interface Env {
  FareBucket: EntityNamespace<FareBucket>;
  Flight: EntityNamespace<Flight>;
  Itinerary: EntityNamespace<Itinerary>;
  Passenger: EntityNamespace<Passenger>;
  Route: EntityNamespace<Route>;
  Storefront: EntityNamespace<Storefront>;
  SAMPLE_FLIGHTS?: boolean;
  /** Without it, bookings are not charged. */
  PAYMENT_URL?: string;
}
