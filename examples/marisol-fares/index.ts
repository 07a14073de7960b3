import type { EntityNamespace } from "pindb:runtime";

import { FareBucket } from "./fare-bucket.ts";
import { Flight } from "./flight.ts";
import { Itinerary } from "./itinerary.ts";
import { Passenger } from "./passenger.ts";
import { Route } from "./route.ts";

export { FareBucket, Flight, Itinerary, Passenger, Route };

export interface Env {
  FareBucket: EntityNamespace<FareBucket>;
  Flight: EntityNamespace<Flight>;
  Passenger: EntityNamespace<Passenger>;
  Route: EntityNamespace<Route>;
  /** Without it, bookings are not charged. */
  PAYMENT_URL?: string;
}
