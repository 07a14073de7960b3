// The fixture for applications' tests. PINDB_BINARY overrides the path of the pindb binary.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";

import type * as testingModule from "../src/testing/index.ts";

// PINDB_CLIENT_MODULE selects an installed package instead of the source.
const { TestCluster }: typeof testingModule = await import(
  process.env.PINDB_CLIENT_MODULE?.replace(/index\.js$/, "testing/index.js") ?? "../src/testing/index.ts"
);

interface Recorder {
  listEvents(): { name: string; time_ms: number }[];
  getLabel(): string;
  readClocks(): number[];
  repeatAlarm(log: string, name: string, intervalMs: number, count: number): void;
  runOverlappingTimers(): void;
  recordLater(delayMs: number): void;
  sleepDurably(delayMs: number): string;
  sendMessages(name: string, delayMs: number): void;
  sendEarlyMessage(name: string, timeMs: number): void;
  sleepOnOther(name: string, delayMs: number): string;
}

const HOUR_MS = 3_600_000;
const DAY_MS = 24 * HOUR_MS;
const root = join(import.meta.dirname, "../../..");
const binary = process.env.PINDB_BINARY ?? join(root, "target/debug/pindb");
const directory = join(root, "tests/applications/programs/test-clock");
const cluster = await TestCluster.start({ binary, directory, env: { LABEL: "a=b" }, timeoutMs: 120_000 });
after(() => cluster.stop());

function getRecorder(name: string): ReturnType<typeof cluster.getEntity<Recorder>> {
  return cluster.getEntity<Recorder>("Recorder", name);
}

async function listEventNames(name: string): Promise<string[]> {
  return (await getRecorder(name).read("listEvents")).map((event) => event.name);
}

// It comes first, since the ticks must count from the cluster's start.
test("each cron tick runs", async () => {
  const start = new Date(cluster.getTimeMs() - 3 * HOUR_MS);
  const ticks = [1, 2, 3].map((count) => Date.UTC(start.getUTCFullYear(), start.getUTCMonth() + count, 1, 3));
  await cluster.advanceTime(ticks[2] + DAY_MS - cluster.getTimeMs());
  const expected = ticks.map((timeMs) => new Date(timeMs).toISOString());
  assert.deepEqual((await listEventNames("cron")).slice(-3), expected);
});

test("a public request follows the clock in the Worker and in an entity", async () => {
  const response = cluster.fetch("/public", { method: "POST", body: JSON.stringify({ delayMs: HOUR_MS }) });
  await cluster.advanceTime(1.5 * HOUR_MS);
  assert.deepEqual(await listEventNames("/public"), ["begin"]);
  await cluster.advanceTime(HOUR_MS);
  assert.deepEqual(await listEventNames("/public"), ["begin", "end"]);
  assert.equal(await (await response).text(), "done");
});

test("env replaces a variable", async () => {
  assert.equal(await getRecorder("label").read("getLabel"), "a=b");
});

test("Date and SQL advance, and idempotency keys do not expire", async () => {
  const recorder = getRecorder("clocks");
  const keyedCall = (): Promise<unknown> =>
    recorder.callWithOptions("readClocks", [], { idempotencyKey: "a" });
  const [firstResponse, expectedTimeMs] = [await keyedCall(), cluster.getTimeMs() + 400 * DAY_MS];
  await cluster.advanceTime(400 * DAY_MS);
  for (const timeMs of await recorder.call("readClocks"))
    assert.ok(Math.abs(timeMs - expectedTimeMs) < HOUR_MS, `${timeMs} is not about ${expectedTimeMs}`);
  assert.deepEqual(await keyedCall(), firstResponse);
});

test("the alarms of many entities run in the order of their times, each at its time", async () => {
  const [startTimeMs, expected] = [cluster.getTimeMs(), [] as [number, string][]];
  // The intervals are primes, so no two alarms are due in the same hour.
  for (const hours of [7, 11, 13, 17, 19, 23]) {
    await getRecorder(`alarm-${hours}`).call("repeatAlarm", "log", `every ${hours}`, hours * HOUR_MS, 5);
    for (let count = 1; count <= 5; count++) expected.push([count * hours, `every ${hours}`]);
  }
  expected.sort(([left], [right]) => left - right);
  for (const endHour of [50, 200]) {
    await cluster.advanceTime(startTimeMs + endHour * HOUR_MS - cluster.getTimeMs());
    const events = await getRecorder("log").read("listEvents");
    assert.deepEqual(
      events.map(({ name, time_ms }) => [Math.round((time_ms - startTimeMs) / HOUR_MS), name]),
      expected.filter(([hour]) => hour < endHour),
    );
  }
});

test("timers fire in the order of their times", async () => {
  const call = getRecorder("timers").call("runOverlappingTimers");
  await cluster.advanceTime(HOUR_MS);
  assert.deepEqual(await listEventNames("timers"), ["long", "short"]);
  await call;
});

test("background work ends at its time limit, as in real time", async () => {
  for (const [delayMs, expected] of [
    [20_000, ["timer", "waitUntil"]],
    [HOUR_MS / 4, []],
  ] as const) {
    const name = `background-${delayMs}`;
    await getRecorder(name).call("recordLater", delayMs);
    const body = JSON.stringify({ delayMs, background: name });
    await (await cluster.fetch("/", { method: "POST", body })).text();
    await cluster.advanceTime(HOUR_MS);
    assert.deepEqual((await listEventNames(name)).sort(), expected);
  }
});

test("a call that sleeps on another entity ends only when its time has come", async () => {
  const call = getRecorder("caller").call("sleepOnOther", "sleeper", 2 * HOUR_MS);
  await cluster.advanceTime(HOUR_MS);
  assert.deepEqual(await listEventNames("sleeper"), ["begin"]);
  await cluster.advanceTime(HOUR_MS);
  assert.deepEqual(await listEventNames("sleeper"), ["begin", "end"]);
  assert.equal(await call, "done");
});

test("messages arrive when their delays have passed", async () => {
  await getRecorder("sender").call("sendMessages", "receiver", DAY_MS);
  const expected = ["immediate", "delayed", "begin", "end"];
  for (let dayCount = 0; dayCount < expected.length; dayCount++) {
    await cluster.advanceTime(dayCount === 0 ? 0 : DAY_MS + HOUR_MS);
    assert.deepEqual(await listEventNames("receiver"), expected.slice(0, dayCount + 1));
  }
});

test("a failed message is retried as time advances", async () => {
  await getRecorder("sender").call("sendEarlyMessage", "strict", cluster.getTimeMs() + HOUR_MS);
  await cluster.advanceTime(HOUR_MS / 2);
  assert.deepEqual(await listEventNames("strict"), []);
  await cluster.advanceTime(HOUR_MS);
  assert.deepEqual(await listEventNames("strict"), ["retried"]);
});

test("an alarm and a durable call survive each of several failed owners", async () => {
  const recorder = getRecorder("failures");
  await recorder.call("repeatAlarm", "failures", "alarm", 30 * DAY_MS, 1);
  const call = recorder.call("sleepDurably", HOUR_MS);
  for (let count = 0; count < 3; count++) {
    const { epoch } = await recorder.getLocation();
    await cluster.failOwner(recorder);
    assert.ok((await recorder.getLocation()).epoch > epoch);
  }
  assert.equal(await cluster.runAlarm(recorder), true);
  assert.deepEqual(await listEventNames("failures"), ["begin", "end", "alarm"]);
  assert.equal(await call, "done");
  assert.equal(await cluster.runAlarm(recorder), false);
});

test("bad input is refused with its cause", async () => {
  await assert.rejects(cluster.advanceTime(-1), /durationMs must be/);
  await assert.rejects(cluster.advanceTime(1e15), /at most 100 years/);
  await assert.rejects(cluster.runAlarm({}), /result of this cluster's getEntity/);
  await assert.rejects(TestCluster.start({ binary, directory: root }), /pindb\.toml/);
  await assert.rejects(TestCluster.start({ binary: join(root, "missing"), directory }), /set PINDB_BINARY/);
});

test("a node without a test clock has no route for it", async (context) => {
  const settings = { "simulation.has_test_clock": false };
  const other = await TestCluster.start({ binary, directory, settings });
  context.after(() => other.stop());
  await assert.rejects(other.advanceTime(1), /has no test clock/);
  const options = { method: "PUT", headers: { Authorization: `Bearer ${other.token}` }, body: "1000" };
  assert.equal((await fetch(`${other.urls[0]}/simulation/clock`, options)).status, 404);
});
