// The example application's features.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { isDeepStrictEqual } from "node:util";

import { BINARY_PATH, Cluster, waitUntil } from "./cluster.ts";
import { startHttpServer } from "./http-server.ts";

// Every idle instance is dropped at once, so nothing here can depend on an instance's memory.
const cluster = await Cluster.start("examples/marisol-fares", "--set=host.max_cached_instances=0");
after(() => cluster.stop());

type Result = Record<string, unknown>;

function bindEntity(entity: string): <T = Result>(method: string, ...parameters: unknown[]) => Promise<T> {
  return (method, ...parameters) => cluster.callMethod(entity, method, ...parameters);
}

function waitForView(readView: () => Promise<unknown>, expected: unknown): Promise<unknown> {
  return waitUntil(`the view is ${JSON.stringify(expected)}`, async () =>
    isDeepStrictEqual(await readView(), expected),
  );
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

test("a booking of a flight that cannot exist is refused or cancelled", async () => {
  const bookFlight = (flight: string): Promise<Result> =>
    cluster.callMethod(`Itinerary/invalid-${flight}`, "book", "Ada", [{ flight, fareClass: "Y" }]);
  await assert.rejects(bookFlight(".."), { message: /flight must not be/ });
  // In the second name, only the fare bucket has a site.
  for (const flight of ["site:unknown:MF1", "site:unknown"])
    assert.equal((await bookFlight(flight)).status, "cancelled");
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
  await waitForView(searchFlights, ["MF1 2"]);

  await cluster.callMethod("Itinerary/first", "cancel");
  await waitForView(searchFlights, ["MF2 1", "MF1 3"]);
});

test("the views follow holds, sales, expiry, the waitlist and prices through a failover", async () => {
  const [callFlight, callRoute] = [bindEntity("Flight/viewed"), bindEntity("Route/LIS-GRU")];
  // This name must not select a home site.
  const passenger = "site:nowhere:Ada";
  const readViews = async (): Promise<unknown> => [
    (await callRoute<Result[]>("searchFlights", "2030-05-17")).map((offer) => [
      offer.priceCents,
      offer.remainingCount,
    ]),
    (await cluster.callMethod<Result[]>(`Passenger/name:${passenger}`, "listSeats")).map(
      ({ flight, holdId, seat, status }) => [flight, holdId, seat, status].join(" "),
    ),
  ];
  await callFlight("addSeats", 2);
  await callFlight("holdSeat", 1, "early", passenger);
  const fares = [{ fareClass: "Y", priceCents: 500, capacity: 9 }];
  await callRoute("scheduleFlight", { flight: "viewed", departure: "2030-05-17T08:30", seatCount: 2, fares });
  await waitForView(readViews, [[[500, 1]], ["viewed early 1 held"]]);

  await callFlight("confirmHold", "early");
  await callFlight("holdSeat", 2, "long", passenger);
  await callFlight("joinWaitlist", "waiting", passenger);
  await cluster.failOver("Flight/viewed");
  await waitForView(readViews, [[], ["viewed early 1 sold", "viewed long 2 held"]]);

  await callFlight("releaseHold", "long");
  await callFlight("addSeats", 4);
  await callFlight("holdSeat", 4, "short", passenger, 1);
  await cluster.callMethod("FareBucket/viewed:Y", "setFare", 700, 9);
  await waitUntil("the hold expires", async () => (await callFlight("getHold", "short")) === null);
  await waitForView(readViews, [[[700, 2]], ["viewed early 1 sold", "viewed waiting 2 held"]]);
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

test("a cancellation outlasts declined refunds and the end of its durable call", async (context) => {
  let [isCharged, isDeclining, declineCount] = [false, true, 0];
  const paymentUrl = await startHttpServer((request, response) => {
    if (request.url === "/refunds" && isDeclining) {
      response.statusCode = 402;
      declineCount++;
    } else isCharged = request.url === "/charges";
    response.end();
  });
  const env = { PINDB_URL: cluster.listLiveNodes()[0].url, PINDB_TOKEN: cluster.getToken() };
  execFileSync(BINARY_PATH, ["secret", "put", "PAYMENT_URL"], { input: paymentUrl, env });
  const directory = mkdtempSync(join(tmpdir(), "pindb-itinerary-"));
  context.after(() => rmSync(directory, { recursive: true }));
  await cluster.callMethod("Flight/refund", "addSeats", 1);
  await cluster.callMethod("FareBucket/refund:Y", "setFare", 8_900, 1);
  const call = bindEntity("Itinerary/refund");
  await call("book", "Ada", [{ flight: "refund", fareClass: "Y" }]);
  assert.ok(isCharged);

  const cancellation = call("cancel").catch(() => undefined);
  await Promise.race([cancellation, waitUntil("the refund is repeated", () => declineCount >= 2)]);
  assert.equal((await call("getBooking")).status, "cancelling");
  // An import ends the durable call, as its abandonment after a long outage does.
  const entity = ["Itinerary", "refund", join(directory, "itinerary.sqlite")];
  execFileSync(BINARY_PATH, ["entity", "export", ...entity], { env });
  execFileSync(BINARY_PATH, ["entity", "import", ...entity, "--replace"], { env });
  await cancellation;
  isDeclining = false;
  await waitUntil("the booking is cancelled", async () => (await call("getBooking")).status === "cancelled");
  assert.equal(isCharged, false);
  assert.deepEqual(await cluster.callMethod("Flight/refund", "getSeatMap"), ["free"]);
});
