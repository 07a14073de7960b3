// A web page on another origin uses a restricted token. The audit log records what administrators did.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import type { Page } from "playwright-core";

import { launchBrowser } from "./browser.ts";
import { Cluster, runCommand, waitUntil } from "./cluster.ts";
import { startHttpServer } from "./http-server.ts";

const [allowedOrigin, otherOrigin] = await Promise.all(
  [0, 1].map(() => startHttpServer((_, response) => void response.end("seat map"))),
);
const browser = await launchBrowser();
const cluster = await Cluster.start(
  "examples/marisol-fares",
  `--set=http.cors_origins=["${allowedOrigin}/"]`,
);
after(() => cluster.stop());
await cluster.callMethod("Flight/MF1", "addSeats", 2);
const { owner } = await cluster.locateEntity("Flight/MF1");
const { url: nodeUrl } = cluster.listLiveNodes().find((node) => node !== owner) ?? assert.fail();
const entityUrl = `${nodeUrl}/v1/entities/Flight/MF1`;

const runTokenCommand = (...options: string[]): Promise<string> =>
  runCommand(["token", ...options], { PINDB_URL: nodeUrl, PINDB_TOKEN: cluster.getToken() });

async function openPage(origin: string): Promise<Page> {
  const page = await browser.newPage();
  await page.goto(origin);
  return page;
}

/** Returns the status and the body. */
function callMethod(page: Page, token: string, method: string): Promise<string> {
  return page.evaluate(
    async ([url, token]) => {
      const headers = {
        Authorization: `Bearer ${token}`,
        "Content-Type": "application/json",
        "Pindb-Request-Id": "a",
      };
      const response = await fetch(url, { method: "POST", headers, body: "[]" });
      if (response.headers.get("Pindb-Request-Id") !== "a")
        throw new Error("the response's headers are hidden");
      return `${response.status} ${await response.text()}`;
    },
    [`${entityUrl}/call/${method}`, token],
  );
}

/** Opens a WebSocket that appends its messages and its closure to the page's text. */
async function openWebSocket(page: Page, token: string): Promise<void> {
  await page.evaluate(`{
    const socket = new WebSocket("${entityUrl.replace("http", "ws")}/websocket", ["pindb", "bearer.${token}"]);
    socket.onmessage = (event) => document.body.append(event.data);
    socket.onclose = (event) => document.body.append("closed " + event.code + " " + event.reason);
  }`);
}

test("a page has the seat map but no other method, until its token is revoked", async () => {
  const token = await runTokenCommand("create", "seat-map", "--scope=call", "--method=getSeatMap,fetch");
  assert.match(await runTokenCommand("list"), /seat-map +call +- +- +getSeatMap, fetch +-/);
  const page = await openPage(allowedOrigin);
  assert.match(await callMethod(page, token, "getSeatMap"), /^200 {"result":\["free","free"\]/);
  for (const method of ["releaseHold", "release%48old", "getseatmap"])
    assert.match(await callMethod(page, token, method), /^403 .*does not allow the method/);
  await assert.rejects(callMethod(await openPage(otherOrigin), token, "getSeatMap"), /Failed to fetch/);
  await assert.rejects(page.evaluate(`fetch("${nodeUrl}/metrics")`), /Failed to fetch/);

  await openWebSocket(page, token);
  await page.getByText('"type":"map"').waitFor();
  await openWebSocket(page, await runTokenCommand("create", "calls", "--scope=call", "--method=getSeatMap"));
  await page.getByText("closed 1006").waitFor();
  await cluster.callMethod("Flight/MF1", "holdSeat", 2, "hold-1", "Ada");
  await page.getByText('"seat":2,"status":"held"').waitFor();

  await runTokenCommand("revoke", "seat-map");
  await page.getByText("closed 1008 the token was revoked").waitFor();
  assert.match(await callMethod(page, token, "getSeatMap"), /^401 /);
});

test("an expired token fails calls, closes its WebSocket and frees its name", async () => {
  const page = await openPage(allowedOrigin);
  const token = await runTokenCommand("create", "visitor", "--scope=call", "--expires-in=6s");
  await openWebSocket(page, token);
  assert.match(await callMethod(page, token, "getSeatMap"), /^200 /);
  await page.getByText("closed 1008 the token has expired").waitFor();
  await waitUntil("calls fail", async () =>
    /^401 .*has expired/.test(await callMethod(page, token, "getSeatMap")),
  );
  await runTokenCommand("create", "visitor", "--scope=call", "--expires-in=90d");
  assert.match(await callMethod(page, token, "getSeatMap"), /^401 /);
});

test("the audit log names the token, the request and its result, and no secret", async () => {
  const token = await runTokenCommand("create", "release", "--scope=deploy");
  const headers = { Authorization: `Bearer ${token}` };
  await fetch(`${nodeUrl}/v1/secrets/KEY`, { method: "PUT", headers, body: '{"value": "secret-value"}' });
  await fetch(entityUrl, { method: "DELETE", headers });
  for (const line of [
    'token="security.admin_token" method="POST" path="/v1/tokens/release" status=200 outcome="applied"',
    'token="release" method="PUT" path="/v1/secrets/KEY" status=200 outcome="applied"',
    'token="release" method="DELETE" path="/v1/entities/Flight/MF1" status=403 code="forbidden" outcome="not_applied"',
  ])
    await waitUntil(`the log has ${line}`, () => cluster.readLogs().includes(line));
  assert.doesNotMatch(cluster.readLogs(), new RegExp(`${token}|secret-value|administrative request.*/call/`));
});

test("a restriction that cannot hold is refused", async () => {
  await assert.rejects(
    runTokenCommand("create", "a", "--scope=call,sql", "--method=getSeatMap"),
    /no other but/,
  );
  await assert.rejects(runTokenCommand("create", "a", "--scope=call", "--method="), /no empty name/);
  await assert.rejects(runTokenCommand("create", "a", "--scope=call", "--expires-in=-1h"), /in the future/);
});
