// Drives the web console in Chromium, and runs `pindb top` on the same cluster.
// Screenshots go to target/screenshots.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { type TestContext, after, test } from "node:test";

import type { Locator, Page } from "playwright-core";

import { launchBrowser } from "./browser.ts";
import { Cluster, type NodeProcess, REPOSITORY_ROOT, runCommand, waitUntil } from "./cluster.ts";

const MARKUP = `<img src=x onerror="alert(1)">/?#&%20 'ü'`;
const MARKUP_ENTITY = `Flight/${encodeURIComponent(MARKUP)}`;

const browser = await launchBrowser();
const cluster = await Cluster.start("examples/marisol-fares", "--sites=3");
after(() => cluster.stop());
const listing = await fetch(`${cluster.listLiveNodes()[0].url}/v1/nodes`, {
  headers: { Authorization: `Bearer ${cluster.getToken()}` },
});
const { nodes: statuses } = (await listing.json()) as { nodes: { id: string; is_coordinator: boolean }[] };
// Isolation is harder to detect on a node that is not a coordinator.
const [consoleNode, otherNode] = cluster
  .listLiveNodes()
  .filter(({ id }) => statuses.some((status) => status.id === id && !status.is_coordinator));
await cluster.callMethod(MARKUP_ENTITY, "addSeats", 3);

/** Opens a tab. An uncaught exception, a policy violation or a request to another origin fails the test. */
async function createPage(context: TestContext): Promise<Page> {
  const page = await browser.newPage({ baseURL: consoleNode.url, viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(120_000);
  const problems: string[] = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => message.text().includes("Content Security Policy") && problems.push(message.text()),
  );
  page.on("request", (request) => request.url().startsWith(consoleNode.url) || problems.push(request.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  return page;
}

async function openView(page: Page, parameters: Record<string, string> = {}): Promise<void> {
  await page.goto(`/console#${new URLSearchParams({ token: cluster.getToken(), ...parameters })}`);
}

async function saveScreenshot(page: Page, name: string): Promise<void> {
  await page.screenshot({ path: join(REPOSITORY_ROOT, "target/screenshots", `${name}.png`) });
}

const findPanel = (page: Page, name: string): Locator => page.getByRole("region", { name, exact: true });

async function waitForCount(locator: Locator, expectedCount: number): Promise<void> {
  await waitUntil(
    `${locator} has ${expectedCount} matches`,
    async () => (await locator.count()) === expectedCount,
  );
}

const runClientCommand = (...options: string[]): Promise<string> =>
  runCommand(options, { PINDB_URL: consoleNode.url, PINDB_TOKEN: cluster.getToken() });

/** Returns the name of a new flight whose owner `isSuitable` accepts. */
async function createFlight(isSuitable: (owner: NodeProcess) => boolean): Promise<string> {
  const name = await waitUntil("a flight has a suitable owner", async () => {
    const name = `ZZ-${randomUUID().slice(0, 8)}`;
    return isSuitable((await cluster.locateEntity(`Flight/${name}`)).owner) ? name : undefined;
  });
  await cluster.callMethod(`Flight/${name}`, "addSeats", 1);
  return name;
}

let seatCount = 1;

/** Sends one write, and returns its status. */
async function tryWrite(name: string, timeoutMs: number): Promise<number> {
  const headers = { Authorization: `Bearer ${cluster.getToken()}`, "Pindb-Timeout-Ms": String(timeoutMs) };
  const url = `${consoleNode.url}/v1/entities/Flight/${name}/call/addSeats`;
  return (await fetch(url, { method: "POST", headers, body: `[${++seatCount}]` })).status;
}

/** Writes to `MARKUP_ENTITY` until the test ends. */
function startTraffic(context: TestContext): void {
  let isRunning = true;
  const sendCalls = async (): Promise<void> => {
    while (isRunning) await cluster.callMethod(MARKUP_ENTITY, "addSeats", 1);
  };
  const traffic = sendCalls();
  context.after(() => {
    isRunning = false;
    return traffic;
  });
}

test("sign-in refuses a wrong token, survives a reload and ends on sign-out", async (context) => {
  const page = await createPage(context);
  await page.goto("/console/");
  await page.getByLabel("Token").fill("wrong");
  await page.keyboard.press("Enter");
  await page.getByText("the token is unknown or revoked").waitFor();
  await page.getByText("pindb token create").waitFor();
  await saveScreenshot(page, "sign-in");
  await page.getByLabel("Token").fill(` ${cluster.getToken()} `);
  await page.keyboard.press("Enter");
  await page.reload();
  await findPanel(page, "Sites").waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.reload();
  await page.getByLabel("Token").waitFor();
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b>'"), /TrustedHTML/);
});

test("the overview charts the traffic and names the hot entity as text", async (context) => {
  startTraffic(context);
  const page = await createPage(context);
  await openView(page);
  await findPanel(page, "Hot entities").getByRole("link", { name: MARKUP, exact: true }).waitFor();
  await findPanel(page, "Traffic per second")
    .getByText(/Commits [1-9]/)
    .waitFor();
  await findPanel(page, "Latency")
    .getByText(/p99 [\d.]+ m?s/)
    .waitFor();
  await findPanel(page, "Archive lag")
    .getByText(/write [1-9][\d.]* s/)
    .waitFor();
  assert.match(
    (await findPanel(page, "Latency").locator("path.amber").getAttribute("d")) ?? "",
    /^M[\d.,LMh]+$/,
  );
  await findPanel(page, "Latency").locator("svg").hover();
  await findPanel(page, "Latency")
    .locator("time")
    .getByText(/\d\d:\d\d:\d\d/)
    .waitFor();
  assert.equal(await page.locator("main img").count(), 0);
  assert.ok(!page.url().includes(cluster.getToken()));
  await saveScreenshot(page, "overview");
});

test("pindb top shows the same traffic", async (context) => {
  startTraffic(context);
  const { owner } = await cluster.locateEntity(MARKUP_ENTITY);
  const output = await waitUntil("the owner leads the table of nodes", async () => {
    const stdout = await runClientCommand("top");
    const hasOwnerFirst = new RegExp(`^\\(all\\) +[1-9].*\n${owner.id} +active +\\d+ +[1-9]`, "m").test(
      stdout,
    );
    return hasOwnerFirst && stdout.includes(MARKUP) ? stdout : undefined;
  });
  assert.equal(output.match(/^node-\d/gm)?.length, 7);
});

test("a node's page lists its relays", async (context) => {
  const page = await createPage(context);
  await openView(page, { view: "nodes" });
  await waitForCount(page.locator("tbody tr"), 7);
  await saveScreenshot(page, "nodes");
  const { owner } = await cluster.locateEntity(MARKUP_ENTITY);
  await page.getByLabel("Filter").fill(owner.id.toUpperCase());
  await page.getByRole("link", { name: owner.id }).click();
  await waitUntil("the page shows the owner's five relays", async () => {
    const expectedIds = (await cluster.locateEntity(MARKUP_ENTITY)).relays.map(({ id }) => id).sort();
    const ids = await findPanel(page, "Relays of this host").getByRole("link").allTextContents();
    return ids.length === 5 && ids.join() === expectedIds.join();
  });
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot(page, "node");
});

test("the entity browser pages and filters", async (context) => {
  for (let index = 100; index < 160; index++) await cluster.callMethod(`Flight/MF${index}`, "addSeats", 1);
  const page = await createPage(context);
  await openView(page, { view: "entities" });
  await page.getByRole("link", { name: MARKUP, exact: true }).waitFor();
  await saveScreenshot(page, "entities");
  await page.getByLabel("Name prefix").fill("MF");
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: "MF149" }).waitFor();
  await page.getByRole("link", { name: "Next page" }).click();
  await waitForCount(page.locator("tbody tr"), 10);
  assert.equal(await page.locator("tbody a").first().textContent(), "MF150");
});

test("SQL is read-only, keeps 64-bit integers exact and shows data as text", async (context) => {
  const table = `"${MARKUP.replaceAll('"', '""')}"`;
  const sql = `CREATE TABLE ${table} AS SELECT ? AS "<b>", 9223372036854775807 AS maximum,
    -9007199254740993 AS negative, 1.0 AS real, x'00ff' AS blob, NULL AS absent, 9e999 AS infinite`;
  await cluster.sendRequest(
    `${MARKUP_ENTITY}/sql`,
    JSON.stringify({ statements: [{ sql, params: [MARKUP] }] }),
  );
  const page = await createPage(context);
  await openView(page, { view: "entities" });
  await page.getByRole("link", { name: MARKUP, exact: true }).click();

  await page.getByLabel("Statement").fill(`DELETE FROM ${table}`);
  await page.keyboard.press("Control+Enter");
  assert.match(await page.getByRole("alert").innerText(), /read-only/);

  await page.getByRole("button", { name: `Rows of ${MARKUP}` }).click();
  await page.getByText("1 row at sequence").waitFor();
  const expectedCells = [
    MARKUP,
    "9223372036854775807",
    "-9007199254740993",
    "1.0",
    "x'00ff'",
    "NULL",
    "Infinity",
  ];
  assert.deepEqual(await page.locator("td").allTextContents(), expectedCells);
  assert.equal(await page.locator("th").first().textContent(), "<b>");
  assert.equal(await page.locator("h1").textContent(), `Flight / ${MARKUP}`);
  assert.equal(await page.locator("main img, main b").count(), 0);
  await page.locator("summary").first().click();
  await saveScreenshot(page, "entity");

  const prefix = "a".repeat(1999);
  await page.getByLabel("Statement").fill(`SELECT '${prefix}😀 and more'`);
  await page.keyboard.press("Control+Enter");
  assert.match(await page.locator("td", { hasText: prefix }).innerText(), /a … truncated \(2.*B\)$/);

  await cluster.callMethod("Flight~base64url/Lg", "addSeats", 137);
  await openView(page, { view: "entity", class: "Flight", name: "." });
  await page.getByLabel("Statement").fill("SELECT 'seats: ' || count(*) FROM seats");
  await page.keyboard.press("Control+Enter");
  await page.getByText("seats: 137").waitFor();
});

test("a mocked cluster of 600 nodes shows its down node first", async (context) => {
  const nodes = Array.from({ length: 600 }, (_, index) => ({
    id: `host-${index}`,
    site: `site-${index % 40}`,
    roles: ["host", "relay"],
    state: index === 517 ? "down" : "active",
    partition_count: 32,
    relays: [1, 2, 3, 4, 5].map((offset) => `host-${(index + offset) % 600}`),
  }));
  const json = { nodes, partition_count: 19_200, unowned_partition_count: 32, loads: {}, failovers: [] };
  const page = await createPage(context);
  await page.route("/v1/status", (route) => route.fulfill({ json }));
  await openView(page);
  await waitForCount(page.locator(".square"), 600);
  await page.getByText("1 node down: host-517").waitFor();
  await page.getByText("32 partitions without a serving owner").waitFor();
  assert.equal(await findPanel(page, "Sites").getByRole("link").first().textContent(), "site-37");
  await saveScreenshot(page, "large-cluster");
  await page.getByRole("link", { name: "Nodes" }).click();
  await page.getByText("The first 100 of 600 nodes").waitFor();
  assert.equal(await page.locator("td").first().textContent(), "host-517");

  await page.route("/v1/status", (route) => route.abort());
  await page.getByText("Cannot load the cluster's state").waitFor();
  await page.unrouteAll();
  await waitForCount(page.locator("tbody tr"), 7);
});

test("a sql-read token lands on the entities, where a repeated search finds new ones", async (context) => {
  const page = await createPage(context);
  await openView(page, { token: await runClientCommand("token", "create", "caller", "--scope=call") });
  await page.getByText("The token has none of the scopes").waitFor();
  const token = await runClientCommand("token", "create", "support", "--scope=sql-read", "--class=Flight");
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: MARKUP, exact: true }).waitFor();
  assert.deepEqual(await page.locator("nav a, .alert").allTextContents(), ["Entities"]);
  await page.getByLabel("Name prefix").fill("NEW");
  await page.keyboard.press("Enter");
  await page.getByText("No entity matches.").waitFor();
  await cluster.callMethod("Flight/NEW1", "addSeats", 1);
  await page.getByRole("button", { name: "Search" }).click();
  await page.getByRole("link", { name: "NEW1" }).click();
  await page.getByRole("button", { name: "Rows of seats" }).waitFor();
});

test("a slow query ends at a short timeout or on Cancel, on a local or remote owner", async (context) => {
  const page = await createPage(context);
  for (const isLocal of [true, false]) {
    const name = await createFlight((owner) => (owner === consoleNode) === isLocal);
    await openView(page, { view: "entity", class: "Flight", name });
    await page.getByRole("heading", { name }).waitFor();
    await page
      .getByLabel("Statement")
      .fill("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n");
    await page.getByRole("button", { name: "Run" }).click();
    await page.getByText("The query was stopped at its timeout of 1 s.").waitFor();
    await saveScreenshot(page, "slow-query");

    // Only the cancellation can end a query with this timeout before the test's own.
    await page.evaluate("document.querySelector('select').add(new Option('', '3600000', true, true))");
    await page.getByRole("button", { name: "Run" }).click();
    await waitUntil("the query blocks calls", async () => (await tryWrite(name, 300)) !== 200);
    await page.getByText("The query is running…").waitFor();
    await page.getByRole("button", { name: "Cancel" }).click();
    await page.getByText("The query was cancelled.").waitFor();
    await cluster.callMethod(`Flight/${name}`, "addSeats", 1);
  }
});

test("a long name wraps on a narrow screen", async (context) => {
  const name = "W".repeat(400);
  await cluster.callMethod(`Flight/${name}`, "addSeats", 1);
  const page = await createPage(context);
  await openView(page, { view: "entities", prefix: "WW" });
  await page.getByRole("link", { name }).waitFor();
  const measureOverflow = (selector: string): Promise<number> =>
    page.evaluate(
      `(({ scrollWidth, clientWidth }) => scrollWidth - clientWidth)(document.querySelector("${selector}"))`,
    );
  await page.setViewportSize({ width: 700, height: 800 });
  assert.equal(await measureOverflow(".table"), 0);
  await page.setViewportSize({ width: 390, height: 800 });
  await page.getByRole("link", { name }).click();
  await page.getByLabel("Statement").waitFor();
  assert.equal(await measureOverflow("html"), 0);
});

test("a token with a curly quote or an invisible space is refused by name", async (context) => {
  const page = await createPage(context);
  for (const token of [`“${cluster.getToken()}”`, `${cluster.getToken()}\u200b`]) {
    await page.goto("/console/");
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
    await page.getByText("The token is invalid").waitFor();
  }
});

test("the editor shows each statement's result, and keeps its text when the user returns", async (context) => {
  const page = await createPage(context);
  await openView(page, { view: "entity", class: "Flight", name: MARKUP });
  const script = `SELECT 'a;''b' AS [c;d]; -- e;\nSELECT 2 AS "f;" /* ; */; -- end`;
  await page.getByLabel("Statement").fill(script);
  await page.keyboard.press("Control+Enter");
  await waitForCount(page.getByText("1 row at sequence"), 2);
  assert.deepEqual(await page.locator("th, td").allTextContents(), ["c;d", "a;'b", "f;", "2"]);
  await page.getByRole("link", { name: "Nodes" }).click();
  await page.getByLabel("Statement").waitFor({ state: "detached" });
  await page.goBack();
  assert.equal(await page.getByLabel("Statement").inputValue(), script);
});

test("a listing names an object store that does not answer", async (context) => {
  const page = await createPage(context);
  await cluster.setFaults("object-store", { latency_ms: 60_000 });
  await openView(page, { view: "entities" });
  await page.getByText(/object store/).waitFor();
  await cluster.setFaults("object-store", {});
});

test("stalled writes, failing requests and a failed object store each get a banner", async (context) => {
  const name = await createFlight(() => true);
  const page = await createPage(context);
  await openView(page);
  const setAllFaults = (faults: object): Promise<unknown> =>
    Promise.all(cluster.listLiveNodes().map((node) => cluster.setNodeFaults(node, faults)));
  await setAllFaults({ fsync_delay_ms: 6000 });
  const stallBanner = page.getByText("whose writes wait more than 1 s for their relays");
  await waitUntil("both banners are visible", async () => {
    await tryWrite(name, 300);
    return (await stallBanner.isVisible()) && page.getByText("Requests are failing").isVisible();
  });
  await saveScreenshot(page, "stalled-writes");
  await setAllFaults({});
  await stallBanner.waitFor({ state: "hidden" });

  await cluster.setFaults("object-store", { error_fraction: 1 });
  const storeBanner = page.getByText(`${consoleNode.id} cannot read from the object store`);
  await storeBanner.waitFor();
  await saveScreenshot(page, "object-store-outage");
  await cluster.setFaults("object-store", {});
  await storeBanner.waitFor({ state: "hidden" });
});

test("open pages show a host's death, its failover and the gap in the charts", async (context) => {
  const name = await createFlight((owner) => owner === otherNode);
  const [page, entityPage, nodePage] = await Promise.all([0, 1, 2].map(() => createPage(context)));
  await openView(page);
  await openView(entityPage, { view: "entity", class: "Flight", name });
  await openView(nodePage, { view: "node", id: otherNode.id });
  await page.getByText("7 of 7").waitFor();
  const ownerLink = entityPage.locator("dt:text-is('Owner') + dd a");
  await ownerLink.getByText(otherNode.id).waitFor();
  await nodePage.getByText(/Commits \d/).waitFor();

  await cluster.destroyNode(otherNode);
  await page.getByText(`1 node down: ${otherNode.id}`).waitFor();
  await findPanel(page, "Recent failovers").getByRole("link", { name: otherNode.id }).first().waitFor();
  await findPanel(page, "Traffic per second").getByText("Shaded: nodes are missing").waitFor();
  await page.getByText(/≥ [\d.]+ [MG]iB/).waitFor();
  await saveScreenshot(page, "failover");

  await cluster.waitForNewOwner(`Flight/${name}`, otherNode);
  await waitUntil("the page shows the new owner", async () =>
    ownerLink.getByText((await cluster.locateEntity(`Flight/${name}`)).owner.id).isVisible(),
  );
  await nodePage.locator("dd .badge.down").waitFor();
  assert.deepEqual(new Set(await nodePage.locator(".legend b").allTextContents()), new Set(["–"]));
  assert.deepEqual((await nodePage.locator("dd").allTextContents()).slice(4), ["–", "–", "–", "–"]);
  await saveScreenshot(nodePage, "dead-node");
});

test("an isolated or dead serving node is named, with links to other nodes", async (context) => {
  const [page, listPage, entityPage] = await Promise.all([0, 1, 2].map(() => createPage(context)));
  await openView(entityPage, { view: "entity", class: "Flight", name: MARKUP });
  await entityPage.locator("dd .badge").waitFor();
  await openView(page);
  await openView(listPage, { view: "entities" });
  await findPanel(page, "Sites").waitFor();
  const { id, url } = cluster.listLiveNodes().at(-1) ?? assert.fail();
  const waitForAlert = async (text: string): Promise<void> => {
    for (const openPage of [page, listPage]) {
      const alert = openPage
        .getByRole("alert")
        .filter({ hasText: `${consoleNode.id}, which serves this console, ${text}` });
      const expectedUrl = `${url}/console${new URL(openPage.url()).hash}`;
      assert.equal(await alert.getByRole("link", { name: id }).getAttribute("href"), expectedUrl);
    }
  };

  await cluster.setNodeFaults(consoleNode, { isolated: true });
  await waitForAlert("cannot reach");
  await page.getByText("? of 7").waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /nodes? down|without a serving owner/);
  assert.equal(await page.locator(".square.down").count(), 0);
  await saveScreenshot(page, "isolated-node");
  await entityPage.getByText("It may be isolated").waitFor();
  await waitForCount(entityPage.locator("dd .badge"), 0);

  await cluster.destroyNode(consoleNode);
  await waitForAlert("does not answer");
  assert.doesNotMatch(await page.locator("main").innerText(), / of 7|Failed to fetch/);
  await saveScreenshot(page, "dead-serving-node");
});
