// The example application's features.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Cluster, waitUntil } from "./cluster.ts";

// Every idle instance is dropped at once, so nothing here can depend on an instance's memory.
const cluster = await Cluster.start("examples/marisol-fares", "--set=host.max_cached_instances=0");
after(() => cluster.stop());

type Result = Record<string, unknown>;

function bindEntity(entity: string): <T = Result>(method: string, ...parameters: unknown[]) => Promise<T> {
  return (method, ...parameters) => cluster.callMethod(entity, method, ...parameters);
}

test("a seat is held once, and can be sold and released", async () => {
  const call = bindEntity("Flight/holds");
  await call("addSeats", 2);
  assert.equal((await call("holdSeat", 1, "a", "Ada")).held, true);
  assert.equal((await call("holdSeat", 1, "b", "Grace")).reason, "taken");
  assert.equal((await call("holdSeat", 2, "a", "Ada")).reason, "duplicate_hold_id");
  assert.equal((await call("holdSeat", 3, "c", "Edsger")).reason, "no_such_seat");
  await assert.rejects(call("holdSeat", "1A", "d", "Ada"), {
    message: /seat must be an integer/,
    outcome: "not_applied",
  });
  assert.deepEqual(await call("confirmHold", "a"), { confirmed: true, seat: 1 });
  assert.deepEqual(await call("getSeatMap"), ["sold", "free"]);
  assert.deepEqual(await call("revokeHold", "a"), { released: true });
  assert.deepEqual(await call("getAvailability"), { seatCount: 2, heldCount: 0, soldCount: 0, freeCount: 2 });
  await call("holdSeat", 1, "a", "Ada");
  assert.deepEqual(await call("confirmHold", "a"), { confirmed: false });
});

test("freed and new seats go to the waitlist in order", async () => {
  const call = bindEntity("Flight/waitlist");
  await call("addSeats", 1);
  assert.equal((await call("joinWaitlist", "a", "Ada")).held, true);
  for (const [index, holdId] of ["b", "c", "d"].entries())
    assert.equal((await call("joinWaitlist", holdId, "Grace")).position, index + 1);
  await call("releaseHold", "b");
  await call("releaseHold", "a");
  await call("addSeats", 3);
  assert.deepEqual(await cluster.selectRows("Flight/waitlist", "SELECT hold_id FROM seats ORDER BY seat"), [
    ["c"],
    ["d"],
    [null],
  ]);
});

test("a hold expires by alarm after a failover", async () => {
  const call = bindEntity("Flight/expiry");
  await call("addSeats", 2);
  await call("holdSeat", 1, "long", "Ada");
  await call("holdSeat", 2, "short", "Grace", 1_000);
  await cluster.failOver("Flight/expiry");
  await waitUntil("the hold expires", async () => (await call("getHold", "short")) === null);
  assert.deepEqual(await call("getSeatMap"), ["held", "free"]);
});

test("a search lists what a booking then takes, and a failed leg gives everything back", async () => {
  const callRoute = bindEntity("Route/LIS-MAD");
  for (const [flight, priceCents, capacity] of [
    ["MF1", 9_000, 5],
    ["MF2", 4_000, 1],
  ]) {
    await callRoute("scheduleFlight", {
      flight,
      departure: "2030-05-17T08:30",
      seatCount: 3,
      fares: [{ fareClass: "Y", priceCents, capacity }],
    });
  }
  const searchFlights = async (): Promise<unknown> =>
    (await callRoute<Result[]>("searchFlights", "2030-05-17")).map(
      (offer) => `${offer.flight} ${offer.remainingCount}`,
    );
  const legs = [
    { flight: "MF1", fareClass: "Y", seat: 2 },
    { flight: "MF2", fareClass: "Y" },
  ];
  assert.deepEqual(await searchFlights(), ["MF2 1", "MF1 3"]);

  const booking = await cluster.callMethod<{ status: string; legs: Result[] }>(
    "Itinerary/first",
    "book",
    "Ada",
    legs,
  );
  assert.deepEqual(
    [booking.status, ...booking.legs.map((leg) => [leg.seat, leg.priceCents])],
    ["confirmed", [2, 9_000], [1, 4_000]],
  );
  const refusal = await cluster.callMethod<Result>("Itinerary/second", "book", "Grace", [
    { ...legs[0], seat: 3 },
    legs[1],
  ]);
  assert.deepEqual([refusal.status, refusal.reason], ["cancelled", "MF2: fare_unavailable"]);
  assert.deepEqual(await searchFlights(), ["MF1 2"]);

  await cluster.callMethod("Itinerary/first", "cancel");
  assert.deepEqual(await searchFlights(), ["MF2 1", "MF1 3"]);
});

test("the live seat map follows changes, and a client can reconnect after a failover", async () => {
  const call = bindEntity("Flight/live");
  await call("addSeats", 2);
  const first = await cluster.openWebSocket("Flight/live");
  assert.equal(await first.receiveMessage(), '{"type":"map","seats":["free","free"]}');
  await call("holdSeat", 2, "a", "Ada");
  assert.equal(await first.receiveMessage(), '{"type":"seat","seat":2,"status":"held"}');

  await cluster.failOver("Flight/live");
  await first.closure;
  const second = await cluster.openWebSocket("Flight/live");
  assert.equal(await second.receiveMessage(), '{"type":"map","seats":["free","held"]}');
  second.socket.close();
});
