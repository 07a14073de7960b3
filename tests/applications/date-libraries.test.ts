// Date libraries must compute the same times on pindb as on workerd. Several catch the errors of `Intl`, and go on
// with a wrong offset.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";

import { Cluster } from "./cluster.ts";
import { startWorkerd } from "./workerd.ts";

const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/date-libraries");

const TIME_ZONES =
  `UTC Europe/Berlin Europe/London America/New_York us/pacific America/St_Johns America/Sao_Paulo
  Asia/Calcutta Asia/Kolkata Asia/Kathmandu Australia/Lord_Howe Pacific/Apia Etc/GMT+10 +05:45`.split(/\s+/);
/** Most precede a transition in one of `TIME_ZONES` by less than a day. */
const RECENT_TIMES =
  `2027-01-09T12:00Z 2027-03-13T12:00Z 2027-03-28T00:59:59.999Z 2027-03-28T01:00Z 2027-10-02T12:00Z
  2027-10-31T00:30Z 2027-11-07T05:30Z`
    .split(/\s+/)
    .map(Date.parse);
const DISTANT_TIMES =
  `2018-11-03T12:00Z 2011-12-29T12:00Z 1969-10-26T05:59:59.999Z 1850-01-01T00:00Z 0001-01-01T00:00Z
  -000043-03-15T12:00Z +012027-07-01T00:00Z`
    .split(/\s+/)
    .map(Date.parse);

const workerd = await startWorkerd(PROGRAM_DIRECTORY, ["Calendar"]);
const pindb = await Cluster.start(PROGRAM_DIRECTORY);
after(() => Promise.all([workerd.stop(), pindb.stop()]));

function callBoth<T>(method: string, ...parameters: unknown[]): Promise<T[]> {
  return Promise.all(
    [workerd, pindb].map((platform) => platform.callMethod<T>("Calendar/a", method, ...parameters)),
  );
}

/** Most of workerd's results must be values, so that equal errors do not pass. */
async function compareLibrary(library: string, timeZones: string[], times: number[]): Promise<void> {
  const mismatches: string[] = [];
  let errorCount = 0;
  for (const timeZone of timeZones) {
    const [expected, actual] = await callBoth<object[]>("observeLibrary", library, timeZone, times);
    errorCount += expected.filter((result) => "error" in result).length;
    for (const [index, timeMs] of times.entries()) {
      const [expectedText, actualText] = [expected, actual].map((results) => JSON.stringify(results[index]));
      if (actualText !== expectedText)
        mismatches.push(`${timeZone} at ${timeMs}: expected ${expectedText}, got ${actualText}`);
    }
  }
  assert.deepEqual(mismatches, []);
  assert.ok(errorCount < 0.2 * timeZones.length * times.length, `workerd threw ${errorCount} times`);
}

for (const library of ["luxon", "date-fns", "cron-parser", "@js-temporal/polyfill", "temporal-polyfill"])
  test(library, () => compareLibrary(library, TIME_ZONES, [...RECENT_TIMES, ...DISTANT_TIMES]));

// workerd has no name for London in winter, unlike Chromium and Node.js.
const NAMED_ZONES = TIME_ZONES.filter((name) => name !== "Europe/London");

test("zone names", () => compareLibrary("zone names", NAMED_ZONES, RECENT_TIMES));

test("zone names before 1970", () =>
  compareLibrary(
    "zone names",
    [...NAMED_ZONES, "Africa/Casablanca"],
    ["1900-01-15", "1960-01-15", "1960-07-15", "1969-12-31T23:59:59.999Z"].map(Date.parse),
  ));

test("a tag that no locale has selects the next tag or the default locale", () =>
  compareLibrary("unassigned languages", ["UTC"], RECENT_TIMES));

test("every zone has V8's canonical name and offsets", async () => {
  const [expected, actual] = await callBoth<string[]>("listTimeZones");
  assert.deepEqual(actual, expected);
  const aliases =
    "Europe/Kyiv asia/kolkata Etc/Zulu GMT0 Greenwich EST5EDT CET PST Etc/GMT-14 -0330 -00 +23:59 +24 Mars/A";
  const times = ["1985-01-15", "2005-07-15", "2025-01-15", "2025-07-15"].map(Date.parse);
  await compareLibrary("Intl", [...expected, ...aliases.split(" ")], times);
});

test("the first and the last time value have offsets", () =>
  compareLibrary("Intl", TIME_ZONES, [-8.64e15, 8.64e15]));
