// The seat hold in Drizzle, under the benchmark's checks.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { BINARY_PATH, REPOSITORY_ROOT } from "./cluster.ts";

interface Report {
  verification: { verified_write_count: number; violation_count: number };
}

test("the benchmark verifies the holds of the flight in Drizzle", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "pindb-drizzle-"));
  context.after(() => rm(directory, { recursive: true }));
  const options =
    "--local --nodes=5 --entities=20 --max-size-kb=0 --hot-rate=100 --warmup=0 --duration=2 --json";
  const application = `--application=${join(REPOSITORY_ROOT, "examples/drizzle-flight")}`;
  const { stdout } = await promisify(execFile)(BINARY_PATH, ["bench", application, ...options.split(" ")], {
    cwd: directory,
  });
  const { verification } = JSON.parse(stdout) as Report;
  assert.equal(verification.violation_count, 0);
  assert.ok(verification.verified_write_count > 0);
});
