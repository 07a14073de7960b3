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

/** The names of these zones differ between workerd and Node.js, whose names pindb has. */
const DISPUTED_ZONES =
  /Almaty|Aqtau|Aqtobe|Colombo|Coyhaique|Dublin|Guam|Guernsey|Isle_of_Man|Jersey|London|Macau|Punta_Arenas|Qyzylorda|Saipan/;

test("every zone has V8's names, also under its former rules", async () => {
  const zones = await workerd.callMethod<string[]>("Calendar/a", "listTimeZones");
  const times = [1960, 1975, 1990, 2000, 2012, 2026].flatMap((year) =>
    [0, 6].map((month) => Date.UTC(year, month, 15)),
  );
  await compareLibrary(
    "all zone names",
    [...zones.filter((zone) => !DISPUTED_ZONES.test(zone)), "UTC", "+00:00"],
    times,
  );
});

test("Date.parse reads text that is not in the ISO 8601 format as V8 does", async () => {
  const parts = [
    ["", "Fri, ", "due ", "due", "(a (b)) ", "-"],
    `2027-03-05|2027/3/5|3/5/27|3-5-99|13/5/2027|5.3.2027|March 5|5 Mar|Mar 2027|5-Mar-2027|2027 Mar 5|Sept. 31, 1999|Marble 5|0|5|45|2027|1/2/3/4|March 5th, 2027|0050 Mar 5|012027-03-05`.split(
      "|",
    ),
    ` 10:00| 1:5:7| 10:00:00.5| 10:00:00.123456| 24:00| 24:01| 10:60| 12:30 am| 0:30 PM| 13:00 pm| 10 pm|, 10:00pm| 10::| 10:00:00:5| at 10:00|`.split(
      "|",
    ),
    `Z| GMT| utc+2| GMT-0800| +05:30|-530| +12345| EST| PDT (Pacific)| GMT+1 2027| (open|)| x|`.split("|"),
  ];
  const texts = parts.reduce((prefixes, suffixes) =>
    prefixes.flatMap((prefix) => suffixes.map((suffix) => prefix + suffix)),
  );
  const [expected, actual] = await callBoth<string[]>("parseDates", texts);
  assert.ok(expected.filter((result) => result !== "NaN").length > 5000);
  const mismatches = texts.flatMap((text, index) =>
    actual[index] === expected[index] ? [] : [[text, expected[index], actual[index]]],
  );
  assert.deepEqual(mismatches.slice(0, 20), []);
});
