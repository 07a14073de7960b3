// Each member of each class and global of workerd must give the same value on pindb, or throw.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import { Cluster } from "./cluster.ts";
import { startWorkerd } from "./workerd.ts";

type Observations = Record<string, string>;

const PROGRAM_DIRECTORY = join(import.meta.dirname, "programs/compatibility");

const LOCALES = readFileSync(
  join(import.meta.dirname, "../../crates/javascript/intl-data/locales.tsv"),
  "utf8",
)
  .trimEnd()
  .split("\n")
  .map((line) => line.split(/\s/)[0]);

/** Members that are read but not called: they wait, use the network, log, end the instance or are random. */
const UNCALLED_MEMBERS = new RegExp(
  `^(${[
    "globalThis.(fetch|set(Timeout|Interval|Immediate)|queueMicrotask|reportError|Promise|eval|Function|Date)",
    "(console|scheduler|performance|process|Promise|Atomics)\\..*",
    "AbortSignal.timeout|Date.now|Math.random|crypto.(getRandomValues|randomUUID)",
    "ctx.(abort|blockConcurrencyWhile)|storage.(sync|transaction|deleteAll)|namespace.newUniqueId|cloudflare:workers.*",
  ].join("|")})$`,
);

/** Members whose value the language leaves to the engine, or that describe the platform itself. */
const PLATFORM_DEPENDENT_MEMBERS = new RegExp(
  `^(${[
    // The order under an inconsistent comparator, the bits of NaN, the last digit, and formats other than ISO 8601.
    "array.(sort|toSorted)|dataView.setFloat\\d+|Math.(expm1|cosh|hypot)|Date.parse",
    // QuickJS escapes more characters, and the expression matches the same text.
    "RegExp.escape",
    "\\w+.(stack|stackTraceLimit)|(performance|process)\\..*|sql.databaseSize|cursor.rowsRead|id.toString",
  ].join("|")})$`,
);

/** Members that accept a missing, empty or unused argument, for which workerd throws. */
const LENIENT_MEMBERS =
  `ctx.waitUntil storage.getAlarm storage.deleteAlarm sql.exec namespace.getByName Date.UTC
  uint8Array.setFromBase64 globalThis.structuredClone globalThis.btoa URL.canParse URL.parse Response.json`.split(
    /\s+/,
  );

/** Objects that pindb lacks. Packages test for them, so reading one must not throw. */
const ABSENT_MEMBERS = ["ctx.facets", "cloudflare:workers.cache", "cloudflare:workers.tracing"];

const workerd = await startWorkerd(PROGRAM_DIRECTORY, ["Peer", "Probe"]);
const pindb = await Cluster.start(PROGRAM_DIRECTORY);
after(() => Promise.all([workerd.stop(), pindb.stop()]));

/** Returns the results of workerd and of pindb. */
function callBoth<T>(name: string, method: string, ...parameters: unknown[]): Promise<T[]> {
  const entity = `Probe/${encodeURIComponent(name)}`;
  return Promise.all(
    [workerd, pindb].map((platform) => platform.callMethod<T>(entity, method, ...parameters)),
  );
}

const counts = { workerdValues: 0, equalValues: 0 };

function listMismatches(prefix: string, [expected, actual]: Observations[]): string[] {
  for (const [name, value] of Object.entries(expected)) {
    if (value !== "throws") counts.workerdValues++;
    if (value !== "throws" && value === actual[name]) counts.equalValues++;
  }
  return Object.keys(expected)
    .filter((name) => actual[name] !== expected[name] && actual[name] !== "throws")
    .filter((name) => expected[name] !== "throws" || !LENIENT_MEMBERS.includes(prefix))
    .map((name) => `${prefix}${name}: expected ${expected[name]}, got ${actual[name]}`);
}

async function compareMember(subject: string, key: string): Promise<string[]> {
  const path = `${subject}.${key}`;
  if (PLATFORM_DEPENDENT_MEMBERS.test(path)) return [];
  const [expected, actual] = await callBoth<string>(subject, "readMember", subject, key);
  if (ABSENT_MEMBERS.includes(path)) return actual === "undefined" ? [] : [`${path}: got ${actual}`];
  // Using an absent function or global throws, and packages test for both.
  const isAbsent = actual === "undefined" && (expected === "function" || subject === "globalThis");
  if (isAbsent || actual === "throws") return [];
  if (actual !== expected) return listMismatches(path, [{ "": expected }, { "": actual }]);
  const isFunction = expected === "function";
  if (UNCALLED_MEMBERS.test(path)) return [];
  if (
    !isFunction &&
    (subject === "globalThis" || !(await workerd.callMethod("Probe/list", "hasSetter", subject, key)))
  )
    return [];
  return listMismatches(path, await callBoth(subject, "exerciseMember", subject, key, isFunction));
}

/** `minimumFraction` of workerd's values must be equal, so that throwing everywhere does not pass. */
function testForMismatches(
  name: string,
  minimumFraction: number,
  findMismatches: () => Promise<string[]>,
): void {
  test(name, async (context) => {
    counts.workerdValues = counts.equalValues = 0;
    assert.deepEqual((await findMismatches()).slice(0, 50), []);
    context.diagnostic(JSON.stringify(counts));
    assert.ok(counts.equalValues > minimumFraction * counts.workerdValues, JSON.stringify(counts));
  });
}

testForMismatches("members", 0.9, async () => {
  const subjects = await workerd.callMethod<string[]>("Probe/list", "listSubjects");
  const mismatches: string[] = [];
  for (const subject of subjects.filter((name) => name !== "self" && name !== "global"))
    for (const key of await workerd.callMethod<string[]>("Probe/list", "listMembers", subject))
      mismatches.push(...(await compareMember(subject, key)).slice(0, 2));
  return mismatches;
});

testForMismatches("options, formats and limits", 0.9, async () =>
  listMismatches("", await callBoth("expressions", "evaluateExpressions")),
);

testForMismatches("locales", 0.7, async () => {
  const mismatches: string[] = [];
  for (const locale of LOCALES)
    mismatches.push(...listMismatches(`${locale} `, await callBoth(locale, "evaluateExpressions", locale)));
  return mismatches;
});
