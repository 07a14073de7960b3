// Drives the web console in Chromium, and runs `pindb top` on the same cluster. PINDB_CHROMIUM selects the browser.
// Screenshots go to target/screenshots.

import assert from "node:assert/strict";
import { execFile, execSync } from "node:child_process";
import { join } from "node:path";
import { type TestContext, after, test } from "node:test";
import { promisify } from "node:util";

import { type Locator, type Page, chromium } from "playwright-core";

import { BINARY_PATH, Cluster, REPOSITORY_ROOT, waitUntil } from "./cluster.ts";

const MARKUP = `<img src=x onerror="alert(1)">/?#&%20 'ü'`;
const MARKUP_ENTITY = `Flight/${encodeURIComponent(MARKUP)}`;

const browser = await chromium.launch({
  executablePath: process.env.PINDB_CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
});
after(() => browser.close());
const cluster = await Cluster.start("examples/marisol-fares", "--sites=3");
after(() => cluster.stop());
const [consoleNode, otherNode] = cluster.listLiveNodes();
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
  const env = { ...process.env, PINDB_URL: consoleNode.url, PINDB_TOKEN: cluster.getToken() };
  const output = await waitUntil("the owner leads the table of nodes", async () => {
    const { stdout } = await promisify(execFile)(BINARY_PATH, ["top"], { env });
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

  await openView(page, { view: "entity", class: "Flight", name: "." });
  await page.getByText('cannot send the name "."').waitFor();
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

test("an open overview shows a host's death and its failover", async (context) => {
  const page = await createPage(context);
  await openView(page);
  await page.getByText("7 of 7").waitFor();
  await cluster.destroyNode(otherNode);
  await page.getByText(`1 node down: ${otherNode.id}`).waitFor();
  await findPanel(page, "Recent failovers").getByRole("link", { name: otherNode.id }).first().waitFor();
  await saveScreenshot(page, "failover");
});
