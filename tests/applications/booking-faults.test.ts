// Multi-leg bookings while nodes are destroyed, paused and isolated: no seat or ticket is sold twice or leaks,
// and exactly the confirmed bookings are charged.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { BINARY_PATH, Cluster, waitUntil } from "./cluster.ts";
import { startHttpServer } from "./http-server.ts";

const FLIGHTS = ["MF1", "MF2", "MF3", "MF4", "MF5"];
const SEAT_COUNT = 40;
const TICKET_COUNT = 30;
const HOLD_TTL_MS = 3_000;
const CLIENT_COUNT = 16;
/** A client cancels its oldest booking once it has more, so that seats are contended for the whole run. */
const MAX_BOOKINGS_PER_CLIENT = 3;
const BOOKINGS_BETWEEN_FAULTS = 60;

interface Booking {
  status: string;
  legs: { holdId: string; flight: string; seat: number }[];
}

const cluster = await Cluster.start("examples/marisol-fares", "--site-rtt-ms=4");
after(() => cluster.stop());

/** For each itinerary, the amount of each charge by its idempotency key. */
const charges = new Map<string, Map<unknown, number>>();
const refundedNames = new Set<string>();
let repeatedChargeCount = 0;
/** The service answers charges only once this has resolved. */
let chargeDelay: Promise<void> | undefined;
const delayedNames = new Set<string>();

const paymentUrl = await startHttpServer((request, response) => {
  const handleBody = async (body: unknown): Promise<void> => {
    const { booking, amountCents } = body as { booking: string; amountCents: number };
    if (request.url === "/refunds") refundedNames.add(booking);
    else if (refundedNames.has(booking) || booking.endsWith("7")) response.statusCode = 402;
    else {
      const amounts = charges.get(booking) ?? new Map<unknown, number>();
      repeatedChargeCount += amounts.size;
      charges.set(booking, amounts.set(request.headers["idempotency-key"], amountCents));
      if (chargeDelay) delayedNames.add(booking);
      await chargeDelay;
    }
    response.end();
  };
  json(request).then(handleBody, () => response.destroy());
});
execFileSync(BINARY_PATH, ["secret", "put", "PAYMENT_URL"], {
  input: paymentUrl,
  env: { PINDB_URL: cluster.listLiveNodes()[0].url, PINDB_TOKEN: cluster.getToken() },
});

/** For each itinerary, the status that its client was last told. */
const reportedStatuses = new Map<string, string | undefined>();

async function callItinerary(
  name: string,
  method: string,
  ...parameters: unknown[]
): Promise<string | undefined> {
  reportedStatuses.set(name, undefined);
  reportedStatuses.set(
    name,
    (await cluster.callMethod<Booking>(`Itinerary/${name}`, method, ...parameters)).status,
  );
  return reportedStatuses.get(name);
}

async function runClient(signal: AbortSignal): Promise<void> {
  const confirmedNames: string[] = [];
  while (!signal.aborted) {
    const number = reportedStatuses.size;
    const legs = Array.from({ length: 2 + (number % 2) }, (_, index) => ({
      flight: FLIGHTS[(number + index) % FLIGHTS.length],
      fareClass: "Y",
      seat: number % 3 === 0 ? ((number * 7 + index) % SEAT_COUNT) + 1 : undefined,
    }));
    if ((await callItinerary(`trip-${number}`, "book", "Ada", legs, HOLD_TTL_MS)) === "confirmed")
      confirmedNames.push(`trip-${number}`);
    for (const name of confirmedNames.splice(0, confirmedNames.length - MAX_BOOKINGS_PER_CLIENT))
      await callItinerary(name, "cancel");
  }
}

async function injectFaults(): Promise<void> {
  const waitForTraffic = async (): Promise<void> => {
    const targetCount = reportedStatuses.size + BOOKINGS_BETWEEN_FAULTS;
    await waitUntil("bookings make progress", () => reportedStatuses.size >= targetCount);
  };
  const locateUnderLoad = (entity: string): ReturnType<Cluster["locateEntity"]> =>
    waitForTraffic().then(() => cluster.locateEntity(entity));

  let releaseCharges = (): void => {};
  chargeDelay = new Promise((resolve) => (releaseCharges = resolve));
  await cluster.failOver(
    `Itinerary/${await waitUntil("a payment is in progress", () => [...delayedNames][0])}`,
  );
  releaseCharges();

  const { owner, relays } = await locateUnderLoad("Flight/MF1");
  const destroyedNodes = [owner, ...relays.slice(0, 2)];
  await Promise.all(destroyedNodes.map((node) => cluster.destroyNode(node)));
  await cluster.waitForNewOwner("Flight/MF1", owner);
  await Promise.all(destroyedNodes.map((node) => cluster.restartNode(node)));

  const pausedNode = (await locateUnderLoad("Flight/MF2")).owner;
  process.kill(pausedNode.pid, "SIGSTOP");
  await sleep(HOLD_TTL_MS + 500);
  process.kill(pausedNode.pid, "SIGCONT");

  const isolatedNode = (await locateUnderLoad("FareBucket/MF3:Y")).owner;
  await cluster.setNodeFaults(isolatedNode, { isolated: true });
  await sleep(HOLD_TTL_MS + 500);
  await cluster.setNodeFaults(isolatedNode, {});

  await waitForTraffic();
  await cluster.failOver("Flight/MF4");
  await waitForTraffic();
}

test("no seat or ticket is sold twice or leaks", async (context) => {
  for (const flight of FLIGHTS) {
    const fares = [{ fareClass: "Y", priceCents: 100, capacity: TICKET_COUNT }];
    await cluster.callMethod("Route/LIS-MAD", "scheduleFlight", {
      flight,
      departure: "2030-05-17T08:30",
      seatCount: SEAT_COUNT,
      fares,
    });
  }
  const controller = new AbortController();
  const clients = Array.from({ length: CLIENT_COUNT }, () => runClient(controller.signal));
  await Promise.all([injectFaults().finally(() => controller.abort()), ...clients]);

  const soldLegs: Booking["legs"] = [];
  for (const [name, reportedStatus] of reportedStatuses) {
    const booking = await waitUntil(`the saga of ${name} ends`, async () => {
      const booking = await cluster.callMethod<Booking>(`Itinerary/${name}`, "getBooking");
      return ["confirmed", "cancelled"].includes(booking.status) ? booking : undefined;
    });
    assert.equal(booking.status, reportedStatus ?? booking.status, name);
    assert.deepEqual(
      refundedNames.has(name) ? [] : [...(charges.get(name)?.values() ?? [])],
      booking.status === "confirmed" ? [100 * booking.legs.length] : [],
      `the charges of ${name}`,
    );
    if (booking.status === "confirmed") soldLegs.push(...booking.legs);
  }
  context.diagnostic(
    `${reportedStatuses.size} itineraries, ${repeatedChargeCount} repeated charges, ${soldLegs.length} seats sold`,
  );
  assert.ok(soldLegs.length > 0 && repeatedChargeCount > 0, "the run must sell seats and interrupt payments");

  for (const flight of FLIGHTS) {
    const legs = soldLegs
      .filter((leg) => leg.flight === flight)
      .sort((left, right) => left.seat - right.seat);
    const getAvailability = (): Promise<{ heldCount: number; soldCount: number }> =>
      cluster.callMethod(`Flight/${flight}`, "getAvailability");
    await waitUntil(`${flight} has no holds`, async () => (await getAvailability()).heldCount === 0);
    assert.equal((await getAvailability()).soldCount, legs.length);
    assert.deepEqual(
      await cluster.selectRows(
        `Flight/${flight}`,
        "SELECT seat, hold_id, is_sold FROM seats WHERE hold_id NOTNULL ORDER BY seat",
      ),
      legs.map((leg) => [leg.seat, leg.holdId, 1]),
    );
    assert.deepEqual(
      (
        await cluster.selectRows(
          `FareBucket/${flight}:Y`,
          "SELECT reservation_id FROM reservations WHERE price_cents NOTNULL ORDER BY 1",
        )
      ).flat(),
      legs.map((leg) => leg.holdId).sort(),
    );
    assert.deepEqual(await cluster.callMethod(`FareBucket/${flight}:Y`, "getFare"), {
      priceCents: 100,
      remainingCount: TICKET_COUNT - legs.length,
    });
    const remainingCount = Math.min(SEAT_COUNT, TICKET_COUNT) - legs.length;
    await waitUntil(`the search shows ${remainingCount} tickets of ${flight}`, async () => {
      const offers = await cluster.callMethod<{ flight: string; remainingCount: number }[]>(
        "Route/LIS-MAD",
        "searchFlights",
        "2030-05-17",
      );
      return (offers.find((offer) => offer.flight === flight)?.remainingCount ?? 0) === remainingCount;
    });
  }
});
