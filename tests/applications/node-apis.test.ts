// WebCrypto and the Node.js modules must give the results of Node.js, and read its keys, signatures and ciphertexts.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { rootCertificates } from "node:tls";
import { isDeepStrictEqual } from "node:util";

import { Cluster } from "./cluster.ts";
import type { Observations } from "./node-programs/apis/observation.ts";
import { runScenario, type ScenarioName } from "./node-programs/apis/scenarios.ts";
import { startWorkerd } from "./workerd.ts";

type Runner = (name: ScenarioName, input?: unknown) => Promise<Observations>;

const PROGRAM_DIRECTORY = join(import.meta.dirname, "node-programs/apis");

const workerd = await startWorkerd(PROGRAM_DIRECTORY, ["Scenario"]);
const pindb = await Cluster.start(PROGRAM_DIRECTORY);
after(() => Promise.all([workerd.stop(), pindb.stop()]));

const runOnNode: Runner = async (name, input) => JSON.parse(JSON.stringify(await runScenario(name, input)));
const [runOnWorkerd, runOnPindb] = [workerd, pindb].map(
  (platform): Runner =>
    (name, input = null) =>
      platform.callMethod(`Scenario/${name}`, "run", name, input),
);

async function compareWith(runReference: Runner, name: ScenarioName, input?: unknown): Promise<Observations> {
  const [expected, actual] = await Promise.all([runReference(name, input), runOnPindb(name, input)]);
  assert.ok(Object.keys(expected).length > 0);
  const mismatches = Object.keys(expected)
    .filter((key) => !isDeepStrictEqual(actual[key], expected[key]))
    .map((key) => `${key}: expected ${JSON.stringify(expected[key])}, got ${JSON.stringify(actual[key])}`);
  assert.deepEqual(mismatches.slice(0, 20), []);
  return actual;
}

function listFailures(observations: Observations): string[] {
  return Object.keys(observations).filter((key) => JSON.stringify(observations[key]).startsWith('"throws'));
}

for (const name of [
  "observeCodecs",
  "observeNumbers",
  "observeRanges",
  "observeConstructors",
  "observeUtil",
  "observeEvents",
  "observeTextModules",
  "observeSymmetric",
  "observeHiddenDifferences",
  "observeStringDecoder",
  "observeZlibOptions",
  "observeZlibStreams",
] as const)
  test(`${name} gives the results of Node.js`, async () => {
    const observations = await compareWith(runOnNode, name);
    assert.ok(listFailures(observations).length < Object.keys(observations).length / 2);
  });

for (const [platform, runReference] of Object.entries({ "Node.js": runOnNode, workerd: runOnWorkerd })) {
  for (const name of ["observeStores", "observeSecretKeys"] as const)
    test(`${name} gives the results of ${platform}`, async () => {
      assert.deepEqual(listFailures(await compareWith(runReference, name)), []);
    });
}

for (const name of ["observeOpaqueObjects", "observeStreamAdapters"] as const)
  test(`${name} gives the results of workerd`, async () => {
    assert.deepEqual(listFailures(await compareWith(runOnWorkerd, name)), []);
  });

test("WebCrypto refuses bad input as workerd does", async () => {
  const observations = await compareWith(runOnWorkerd, "observeRefusals");
  assert.deepEqual(listFailures(observations), Object.keys(observations));
});

for (const [platform, runProducer] of Object.entries({
  "Node.js": runOnNode,
  workerd: runOnWorkerd,
  pindb: runOnPindb,
}))
  for (const [producer, consumer] of [
    ["producePairs", "consumePairs"],
    ["produceSignatures", "consumeSignatures"],
    ["produceArchives", "consumeArchives"],
  ] as const) {
    if (platform === "workerd" && producer !== "producePairs") continue;
    test(`Node.js and pindb agree on the output of ${producer} on ${platform}`, async () => {
      const observations = await compareWith(runOnNode, consumer, await runProducer(producer));
      for (const [key, value] of Object.entries(observations)) {
        const isRefused = value === false || value === "throws OperationError";
        if (/ (valid|damaged|short)$/.test(key)) assert.equal(isRefused, !key.endsWith("valid"), key);
      }
    });
  }

test("DigestStream gives the results of workerd", async () => {
  assert.deepEqual(listFailures(await compareWith(runOnWorkerd, "observeDigestStream")), ["number"]);
});

test("a certificate gives its public key", async () => {
  for (const pem of rootCertificates.slice(0, 20))
    assert.deepEqual(listFailures(await compareWith(runOnNode, "readCertificate", pem)), []);
});
