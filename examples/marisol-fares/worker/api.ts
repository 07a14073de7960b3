// The handlers of the public API.

import type { StubOptions } from "pindb:runtime";

import { formatFareBucketName } from "../fare-bucket.ts";
import type { Env } from "../index.ts";
import { type Booking, checkLegs, type LegRequest } from "../itinerary.ts";
import { formatPassengerName } from "../passenger.ts";
import { checkText } from "../validation.ts";
import { HttpError, parseInput, readJsonObject } from "./http.ts";
import { authenticateUser, issueToken, type User } from "./tokens.ts";

const MAX_USER_NAME_LENGTH = 80;
const STALE_READ: StubOptions = { maxStalenessMs: 1_000 };

/** With a key, pindb repeats a call through a failover. */
const createRetryOptions = (): StubOptions => ({ idempotencyKey: crypto.randomUUID() });

/** Users can share a name, so the passenger includes the id. */
const formatPassenger = ({ id, name }: User): string => `${name} #${id}`;

/** The name starts with the id from the token, so no request can name another user's itinerary. */
function formatItineraryName(user: User, bookingId: string): string {
  if (!/^[\w-]{1,36}$/.test(bookingId))
    throw new HttpError(400, "a booking's id must have 1 to 36 letters, digits, hyphens or underscores");
  return `${user.id}.${bookingId}`;
}

function createBookingResponse(id: string, { status, reason, legs }: Booking): Response {
  const publicLegs = legs.map(({ flight, fareClass, seat, priceCents }) => ({
    flight,
    fareClass,
    seat,
    priceCents,
  }));
  // A saga that failed with an exception has that as its reason, which can name internal addresses.
  const publicReason = reason !== null && /^\w*Error\b/.test(reason) ? "internal_error" : reason;
  const isFinal = status === "confirmed" || status === "cancelled";
  return Response.json(
    { id, status, reason: publicReason, legs: publicLegs },
    { status: isFinal ? 200 : 202 },
  );
}

async function requireBooking(env: Env, itineraryName: string): Promise<Booking> {
  const booking = await env.Itinerary.getByName(itineraryName).getBooking();
  if (booking === null) throw new HttpError(404, "you have no booking with this id");
  return booking;
}

/** Creates a guest, who exists only in the token. */
export async function createUser(env: Env, request: Request): Promise<Response> {
  const { name = "" } = await readJsonObject<User>(request);
  parseInput(() => checkText("name", name, MAX_USER_NAME_LENGTH));
  const user = { id: crypto.getRandomValues(new Uint8Array(12)).toHex(), name };
  return Response.json({ ...user, token: await issueToken(env, user) }, { status: 201 });
}

export async function scheduleSampleFlights(env: Env): Promise<Response> {
  if (env.SAMPLE_FLIGHTS !== true) return Response.json({ date: null, routes: [] });
  return Response.json(await env.Storefront.getByName("main").scheduleSampleFlights());
}

export async function searchFlights(env: Env, request: Request, route: string): Promise<Response> {
  const date = new URL(request.url).searchParams.get("date") ?? "";
  if (!/^\d{4}-\d\d-\d\d$/.test(date)) throw new HttpError(400, "date must look like 2030-05-17");
  return Response.json(await env.Route.getByName(route, STALE_READ).searchFlights(date));
}

/** The flight sends only seat numbers and statuses, so this needs no token. */
export async function watchSeatMap(env: Env, request: Request, flight: string): Promise<Response> {
  if (!(await env.Flight.getByName(flight).isScheduled()))
    throw new HttpError(404, `${flight} is not scheduled`);
  if (request.headers.get("Upgrade")?.toLowerCase() !== "websocket")
    throw new HttpError(426, "the seat map is a WebSocket");
  return env.Flight.getByName(flight).fetch(request);
}

export async function listSeats(env: Env, request: Request): Promise<Response> {
  const user = await authenticateUser(env, request);
  const seats = await env.Passenger.getByName(
    formatPassengerName(formatPassenger(user)),
    STALE_READ,
  ).listSeats();
  return Response.json(
    seats.map(({ holdId, flight, seat, status }) => {
      const bookingId = holdId.slice(holdId.indexOf(".") + 1, holdId.lastIndexOf("/"));
      return { bookingId, flight, seat, status };
    }),
  );
}

export async function getBooking(env: Env, request: Request, id: string): Promise<Response> {
  const name = formatItineraryName(await authenticateUser(env, request), id);
  return createBookingResponse(id, await requireBooking(env, name));
}

/** An itinerary is booked once, so the client retries with the same `id` until it gets 200. */
export async function putBooking(env: Env, request: Request, id: string): Promise<Response> {
  const user = await authenticateUser(env, request);
  const name = formatItineraryName(user, id);
  const { legs = [] } = await readJsonObject<{ legs: LegRequest[] }>(request);
  parseInput(() => checkLegs(legs));
  // A cancellation writes to each leg's entities, so an unchecked name would let any user create them.
  for (const { flight, fareClass } of legs) {
    if (!(await env.FareBucket.getByName(formatFareBucketName(flight, fareClass)).isScheduled()))
      throw new HttpError(404, `${flight} has no fare ${fareClass}`);
  }

  const booking = await env.Itinerary.getByName(name, createRetryOptions()).book(formatPassenger(user), legs);
  const isSameLeg = ({ flight, fareClass, seat }: LegRequest, index: number): boolean => {
    const leg = booking.legs[index];
    return leg.flight === flight && leg.fareClass === fareClass && leg.seat === (seat ?? leg.seat);
  };
  if (legs.length !== booking.legs.length || !legs.every(isSameLeg))
    throw new HttpError(409, `the booking ${id} exists with other legs`);
  return createBookingResponse(id, booking);
}

export async function cancelBooking(env: Env, request: Request, id: string): Promise<Response> {
  const name = formatItineraryName(await authenticateUser(env, request), id);
  await requireBooking(env, name);
  return createBookingResponse(id, await env.Itinerary.getByName(name, createRetryOptions()).cancel());
}
