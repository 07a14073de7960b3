// The exit code of testing/cases/run.py, on a copy of it whose cases only print a verdict.

import assert from "node:assert/strict";
import { spawnSync, type SpawnSyncReturns } from "node:child_process";
import { copyFileSync, mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { REPOSITORY_ROOT } from "./cluster.ts";

const PASSING_CASE = 'print("PASS: fixed")\n';
const FAILING_CASE = 'print("FAIL: open")\nraise SystemExit(1)\n';
const BROKEN_CASE = "raise SystemExit(2)\n";

function runCases(sources: string[], ...options: string[]): SpawnSyncReturns<string> {
  const directory = mkdtempSync(join(tmpdir(), "pindb-cases-"));
  try {
    for (const name of ["harness.py", "run.py"]) {
      copyFileSync(join(REPOSITORY_ROOT, "testing/cases", name), join(directory, name));
    }
    mkdirSync(join(directory, "group"));
    sources.forEach((source, index) => writeFileSync(join(directory, `group/case_${index}.py`), source));
    return spawnSync("python3", [join(directory, "run.py"), ...options], { encoding: "utf8" });
  } finally {
    rmSync(directory, { recursive: true });
  }
}

test("one unexpected pass fails the run", () => {
  assert.equal(runCases([FAILING_CASE, FAILING_CASE]).status, 0);
  const { status, stdout } = runCases([FAILING_CASE, FAILING_CASE, PASSING_CASE]);
  assert.equal(status, 1);
  assert.match(stdout, /unexpected pass: case_2: fixed/);
});

test("broken cases fail the run only if they are the majority", () => {
  assert.equal(runCases([FAILING_CASE, BROKEN_CASE]).status, 0);
  assert.equal(runCases([FAILING_CASE, BROKEN_CASE, BROKEN_CASE]).status, 1);
});

test("a case that depends on timing is skipped with its reason, and runs with --all", () => {
  const sources = [FAILING_CASE, `# run: timing: it is a race\n${PASSING_CASE}`];
  const { status, stdout } = runCases(sources);
  assert.equal(status, 0);
  assert.match(stdout, /skipped: case_1: needs --all, because it is a race/);
  assert.equal(runCases(sources, "--all").status, 1);
});
