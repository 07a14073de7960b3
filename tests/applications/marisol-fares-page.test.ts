// The example's public API, and its page in Chromium. Screenshots go to target/screenshots.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { join } from "node:path";
import { type TestContext, after, test } from "node:test";

import type { BrowserContext, Locator, Page } from "playwright-core";

import { launchBrowser } from "./browser.ts";
import { BINARY_PATH, Cluster, connectWebSocket, REPOSITORY_ROOT, waitUntil } from "./cluster.ts";

const MARKUP = `<img src=x onerror="alert(1)">/?#&%20 'ü'`;

const browser = await launchBrowser();
// Without a directory, the binary serves its embedded copy of the example.
const cluster = await Cluster.startProgram(BINARY_PATH, ["--nodes=7", "--port=0"]);
after(() => cluster.stop());

interface User {
  id: string;
  token: string;
}

interface RequestOptions {
  token?: string;
  body?: unknown;
}

/** Sends a request to a random node, and repeats it until the result is final. */
function callApi<T>(
  method: string,
  path: string,
  { token, body }: RequestOptions = {},
): Promise<[number, T]> {
  return waitUntil(`${method} ${path} has a final result`, async () => {
    const nodes = cluster.listLiveNodes();
    const response = await fetch(
      `${nodes[Math.floor(Math.random() * nodes.length)].public_url}/api/${path}`,
      {
        method,
        headers: token ? { Authorization: `Bearer ${token}` } : {},
        body: JSON.stringify(body),
      },
    );
    const result: [number, T] = [response.status, (await response.json()) as T];
    return [202, 503].includes(response.status) ? undefined : result;
  });
}

const createUser = async (name: string): Promise<User> =>
  (await callApi<User>("POST", "users", { body: { name } }))[1];

const createLegs = (flight: string, seat?: number): object => ({
  legs: [{ flight, fareClass: "Flex", seat }],
});

const listSoldSeats = async (flight: string): Promise<number[]> =>
  (await cluster.selectRows<[number]>(`Flight/${flight}`, "SELECT seat FROM seats WHERE is_sold")).flat();

/** Opens the page with its own storage, or in `profile`. An uncaught exception or a policy violation fails the test. */
async function openPage(
  context: TestContext,
  url: string,
  width: number,
  profile?: BrowserContext,
): Promise<Page> {
  const page = await (profile?.newPage() ?? browser.newPage({ viewport: { width, height: 900 } }));
  page.setDefaultTimeout(120_000);
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => message.text().includes("Content Security Policy") && problems.push(message.text()),
  );
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(url);
  await page.getByText("Live", { exact: true }).waitFor();
  return page;
}

const findSeat = (page: Page, seat: number, status: string): Locator =>
  page.getByRole("button", { name: `Seat ${seat}, ${status}`, exact: true });

const findBookings = (page: Page): Locator =>
  page.getByRole("region", { name: "Your seats" }).getByRole("listitem");

async function submitBooking(page: Page, seat: number): Promise<void> {
  await findSeat(page, seat, "free").click();
  await page.getByRole("button", { name: `Book seat ${seat} for €64.00` }).click();
}

test("two browsers book, cancel and watch one seat map through its owner's death", async (context) => {
  const { owner } = await cluster.locateEntity("Flight/MF903");
  const [firstNode, secondNode] = cluster.listLiveNodes().filter((node) => node !== owner);
  const [desktop, phone] = await Promise.all([
    openPage(context, firstNode.public_url, 1440),
    openPage(context, secondNode.public_url, 390),
  ]);
  const frames: string[] = [];
  phone.on("websocket", (socket) =>
    socket.on("framereceived", ({ payload }) => frames.push(String(payload))),
  );

  await desktop.getByLabel("Passenger").fill(MARKUP);
  await submitBooking(desktop, 8);
  await findSeat(phone, 8, "sold").waitFor();
  assert.equal(await findBookings(desktop).locator("span").textContent(), MARKUP);
  assert.equal(await desktop.locator("img").count(), 0);
  assert.equal(await findBookings(phone).count(), 0);

  // The first response is lost after the booking has been made, so the page must repeat the request.
  let putCount = 0;
  await phone.route("**/api/bookings/*", async (route) => {
    if (route.request().method() !== "PUT" || ++putCount > 1) return route.continue();
    await route.fetch({ timeout: 0 });
    return route.abort();
  });
  await phone.getByLabel("Passenger").fill("Grace Hopper");
  await cluster.destroyNode(owner);
  await submitBooking(phone, 23);
  await phone.getByText("Seat 23 on MF903 is yours.").waitFor();
  assert.ok(putCount > 1);
  await findSeat(desktop, 23, "sold").waitFor();
  await findSeat(phone, 23, "sold").waitFor();
  assert.deepEqual(await listSoldSeats("MF903"), [8, 23]);
  assert.deepEqual(await cluster.callMethod("FareBucket/MF903:Saver", "getFare"), {
    priceCents: 6400,
    remainingCount: 22,
  });

  await cluster.callMethod("Flight/MF903", "holdSeat", 40, "agent-hold", "Ada Lovelace");
  for (const [name, page] of Object.entries({ desktop, phone })) {
    await findSeat(page, 40, "held").waitFor();
    await findSeat(page, 15, "free").click();
    await page.screenshot({
      path: join(REPOSITORY_ROOT, `target/screenshots/marisol-${name}.png`),
      fullPage: true,
    });
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), page.viewportSize()?.width);
  }

  await waitUntil("the reloaded page lists the seat", async () => {
    await desktop.reload();
    await desktop.getByText("Live", { exact: true }).waitFor();
    return (await findBookings(desktop).count()) === 1;
  });
  await findBookings(desktop).getByRole("button", { name: "Cancel" }).click();
  await desktop.getByText("The booking is cancelled.").waitFor();
  await findSeat(phone, 8, "free").waitFor();
  assert.deepEqual(await listSoldSeats("MF903"), [23]);

  assert.ok(frames.length > 0);
  for (const frame of frames)
    assert.match(
      frame,
      /^\{"type":"(map","seats":\[("(free|held|sold)",?)+\]|seat","seat":\d+,"status":"(free|held|sold)")\}$/,
    );
  await cluster.restartNode(owner);
});

const getPublicUrl = (): string => cluster.listLiveNodes()[0].public_url ?? "";

async function bookSeat(page: Page, seat: number): Promise<void> {
  await submitBooking(page, seat);
  await page.getByText(`Seat ${seat} on MF903 is yours.`).waitFor();
}

test("a double click cancels one booking, and an offline page says that it waits", async (context) => {
  const page = await openPage(context, getPublicUrl(), 1440);
  await page.getByLabel("Passenger").fill("Ada");
  for (const seat of [31, 32]) await bookSeat(page, seat);
  const box = await findBookings(page).first().getByRole("button").boundingBox();
  assert.ok(box);
  const clickFirstRow = (): Promise<void> => page.mouse.click(box.x + box.width / 2, box.y + box.height / 2);
  await page.context().setOffline(true);
  await clickFirstRow();
  await page.getByRole("alert").waitFor();
  await page.context().setOffline(false);
  await page.getByText("The booking is cancelled.").waitFor();
  await page.getByRole("alert").waitFor({ state: "hidden" });
  await clickFirstRow();
  assert.deepEqual(await findBookings(page).getByRole("button").allTextContents(), ["Cancelled", "Cancel"]);
});

test("two tabs keep both guests and their bookings", async (context) => {
  const profile = await browser.newContext();
  const tabs = await Promise.all([0, 1].map(() => openPage(context, getPublicUrl(), 1440, profile)));
  await Promise.all(tabs.map((tab, index) => tab.getByLabel("Passenger").fill(`Guest ${index}`)));
  await Promise.all(tabs.map((tab, index) => bookSeat(tab, 33 + index)));
  await tabs[0].reload();
  await findBookings(tabs[0]).nth(1).waitFor();
  assert.deepEqual((await findBookings(tabs[0]).allTextContents()).sort(), [
    "MF903, seat 33Guest 0Cancel",
    "MF903, seat 34Guest 1Cancel",
  ]);
});

test("a reloaded page finishes its booking and its cancellation", async (context) => {
  const page = await openPage(context, getPublicUrl(), 1440);
  const reloadDuringRequest = async (startRequest: () => Promise<void>): Promise<void> => {
    await page.route("**/api/bookings/*", (route) => route.abort());
    await Promise.all([page.waitForRequest("**/api/bookings/*"), startRequest()]);
    await page.goto("about:blank");
    await page.unrouteAll();
    await page.goto(getPublicUrl());
    await page.getByText("Live", { exact: true }).waitFor();
  };
  await page.getByLabel("Passenger").fill("Ada");
  await reloadDuringRequest(() => submitBooking(page, 35));
  assert.equal(await findBookings(page).count(), 1);
  await reloadDuringRequest(() => findBookings(page).getByRole("button").click());
  assert.equal(await findBookings(page).count(), 0);
  assert.ok(!(await listSoldSeats("MF903")).includes(35));
});

test("the page announces a taken seat, and refuses a changed price", async (context) => {
  const page = await openPage(context, getPublicUrl(), 1440);
  await findSeat(page, 36, "free").click();
  await cluster.callMethod("Flight/MF903", "holdSeat", 36, "other-hold", "Grace");
  await page.getByText("Another traveller has taken seat 36.").waitFor();
  await page.route("**/offers?*", (route) => route.abort());
  await cluster.callMethod("FareBucket/MF903:Saver", "setFare", 9900, 24);
  await page.getByLabel("Passenger").fill("Ada");
  await submitBooking(page, 37);
  await page.getByText("Failed: the price has changed.").waitFor();
  assert.ok(!(await listSoldSeats("MF903")).includes(37));
  await page.unrouteAll();
  await page.getByText("Saver on MF903 now costs €99.00.").waitFor();
  await cluster.callMethod("FareBucket/MF903:Saver", "setFare", 6400, 24);
});

test("a refresh during a slow search does not bring the earlier route back", async (context) => {
  const page = await openPage(context, getPublicUrl(), 1440);
  await page.route(
    "**/LIS-FNC/offers?*",
    async (route) => {
      await page.waitForRequest("**/offers?*");
      await route.continue();
    },
    { times: 1 },
  );
  await page.getByLabel("To", { exact: true }).fill("fnc");
  await page.keyboard.press("Enter");
  const refresh = page.waitForRequest("**/offers?*");
  await cluster.callMethod("Flight/MF903", "holdSeat", 38, "refresh-hold", "Grace");
  await refresh;
  await page.getByRole("heading", { name: "MF911" }).waitFor();
});

test("the page searches other routes, and says when nothing is on sale", async (context) => {
  const page = await openPage(context, cluster.listLiveNodes()[0].public_url, 1440);
  await page.getByLabel("To", { exact: true }).fill("fnc");
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "MF911 Flex" }).click();
  await page.getByRole("heading", { name: "MF911 · Flex" }).waitFor();
  await page.getByLabel("To", { exact: true }).fill(MARKUP);
  await page.keyboard.press("Enter");
  await page.getByRole("region", { name: "Seat map" }).waitFor({ state: "hidden" });
  assert.equal(
    await page.locator("#offers").getAttribute("data-empty"),
    `No flight of LIS-${MARKUP.toUpperCase()} is on sale for this date.`,
  );
});

test("a user reaches only their own bookings, also under the same name", async () => {
  await callApi("POST", "samples");
  const [{ token }, other] = [await createUser("Ada"), await createUser("Ada")];
  await callApi("PUT", "bookings/trip", { token, body: createLegs("MF901", 1) });
  const expectedSeats = [{ bookingId: "trip", flight: "MF901", seat: 1, status: "sold" }];
  await waitUntil(
    "the view lists the sale",
    async () =>
      JSON.stringify((await callApi("GET", "seats", { token }))[1]) === JSON.stringify(expectedSeats),
  );
  assert.deepEqual(await callApi("GET", "seats", other), [200, []]);
  for (const method of ["GET", "DELETE"])
    assert.equal((await callApi(method, "bookings/trip", other))[0], 404);
  const [, refusal] = await callApi<{ status: string; reason: string }>("PUT", "bookings/trip", {
    ...other,
    body: createLegs("MF901", 1),
  });
  assert.deepEqual([refusal.status, refusal.reason], ["cancelled", "MF901: taken"]);
  assert.deepEqual(await listSoldSeats("MF901"), [1]);
});

test("a search and the list of seats are reads with bounded staleness", async () => {
  const countStaleReads = async (): Promise<number> => {
    const headers = { Authorization: `Bearer ${cluster.getToken()}` };
    const pages = await Promise.all(
      cluster.listLiveNodes().map(async ({ url }) => (await fetch(`${url}/metrics`, { headers })).text()),
    );
    const samples = [...pages.join("\n").matchAll(/^pindb_host_stale_reads_total\S* (\d+)$/gm)];
    return samples.reduce((sum, [, value]) => sum + Number(value), 0);
  };
  const user = await createUser("Ada");
  for (const path of ["routes/LIS-MAD/offers?date=2030-05-17", "seats"]) {
    const previousCount = await countStaleReads();
    assert.equal((await callApi("GET", path, user))[0], 200);
    await waitUntil(`${path} counts as a stale read`, async () => (await countStaleReads()) > previousCount);
  }
});

test("a changed, unsigned or expired token is refused", async () => {
  const { id, token } = await createUser("Ada");
  const [header, payload, signature] = token.split(".");
  const encodeJson = (value: object): string => Buffer.from(JSON.stringify(value)).toString("base64url");
  const { $base64 } = await cluster.callMethod<{ $base64: string }>("Storefront/main", "getSigningKey");
  const signToken = (exp: number): string => {
    const content = `${header}.${encodeJson({ sub: id, name: "Ada", exp })}`;
    return `${content}.${createHmac("sha256", Buffer.from($base64, "base64")).update(content).digest("base64url")}`;
  };
  assert.equal((await callApi("GET", "seats", { token: signToken(2 ** 40) }))[0], 200);
  for (const invalidToken of [
    undefined,
    cluster.getToken(),
    signToken(1),
    `${header}.${encodeJson({ sub: "other", name: "Ada", exp: 2 ** 40 })}.${signature}`,
    `${encodeJson({ alg: "none" })}.${payload}.`,
  ])
    assert.equal((await callApi("GET", "seats", { token: invalidToken }))[0], 401, invalidToken);
});

test("concurrent retries book once, and an id cannot be reused for other legs", async () => {
  await callApi("POST", "samples");
  const { token } = await createUser("Ada");
  const sendBooking = (): Promise<unknown> =>
    callApi("PUT", "bookings/trip", { token, body: createLegs("MF902") });
  const legs = [{ flight: "MF902", fareClass: "Flex", seat: 1, priceCents: 13_900 }];
  for (const result of await Promise.all(Array.from({ length: 8 }, sendBooking)))
    assert.deepEqual(result, [200, { id: "trip", status: "confirmed", reason: null, legs }]);
  assert.equal((await callApi("PUT", "bookings/trip", { token, body: createLegs("MF902", 2) }))[0], 409);
  assert.deepEqual(await listSoldSeats("MF902"), [1]);
});

test("bad input gets an error that names the cause, and books nothing", async () => {
  const { id, token } = await createUser("Ada");
  await cluster.callMethod("Flight/unlisted", "addSeats", 1);
  const requests: [method: string, path: string, body: unknown, status: number, message: RegExp][] = [
    ["POST", "users", { name: 7 }, 400, /name must be a string/],
    ["POST", "users", { name: "\ud800" }, 400, /surrogates/],
    ["POST", "users", null, 400, /JSON object/],
    ["POST", "users", { name: "x".repeat(5000) }, 413, /4096 bytes/],
    ["GET", "users", undefined, 405, /only POST/],
    ["GET", "routes/LIS-MAD/offers?date=soon", undefined, 400, /date must/],
    ["GET", "routes/%FF/offers?date=2030-05-17", undefined, 400, /UTF-8|URI/],
    ["GET", `routes/${"x".repeat(600)}/offers?date=2030-05-17`, undefined, 400, /1 to 128 characters/],
    ["GET", "routes/site:nowhere:x/offers?date=2030-05-17", undefined, 400, /name of the route/],
    ["PUT", "bookings/bad", createLegs("site:nowhere:x"), 400, /name of the route/],
    ["PUT", "bookings/bad", createLegs("\ud800"), 400, /surrogates/],
    ["GET", "flights/unlisted/seat-map", undefined, 404, /not scheduled/],
    ["PUT", "bookings/a.b", createLegs("MF901"), 400, /id must/],
    ["PUT", "bookings/bad", { legs: "MF901" }, 400, /legs must be an array/],
    ["PUT", "bookings/bad", { legs: [null] }, 400, /flight must/],
    ["PUT", "bookings/bad", createLegs("MF901", -1), 400, /seat must/],
    ["PUT", "bookings/bad", createLegs("unlisted"), 404, /no fare Flex/],
  ];
  for (const [method, path, body, expectedStatus, expectedMessage] of requests) {
    const [status, { error }] = await callApi<{ error: string }>(method, path, { token, body });
    assert.equal(status, expectedStatus, `${method} ${path}: ${error}`);
    assert.match(error, expectedMessage);
  }
  const invalidLegs = [{ flight: "MF901", fareClass: "Flex", seat: -1 }];
  await assert.rejects(cluster.callMethod(`Itinerary/${id}.bad`, "book", "Ada", invalidLegs), /seat must/);
  assert.equal(await cluster.callMethod(`Itinerary/${id}.bad`, "getBooking"), null);
});

test("a watcher's messages do not disturb the seat map", async () => {
  await callApi("POST", "samples");
  const watcher = await connectWebSocket(
    `${cluster.listLiveNodes()[0].public_url}/api/flights/MF911/seat-map`,
  );
  await watcher.receiveMessage();
  watcher.socket.send("hello");
  await cluster.callMethod("Flight/MF911", "holdSeat", 3, "hold", "Ada");
  assert.equal(await watcher.receiveMessage(), '{"type":"seat","seat":3,"status":"held"}');
  watcher.socket.close();
});
