// The build scripts on a machine that has only the given programs.

import assert from "node:assert/strict";
import { execFileSync, spawnSync, type SpawnSyncReturns } from "node:child_process";
import {
  existsSync,
  mkdtempSync,
  readdirSync,
  readFileSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { REPOSITORY_ROOT } from "./cluster.ts";

/** Prints its arguments. It fails on `install`, which ends the script. */
const MOCK_PROGRAM = '#!/bin/sh\necho "$@"\ncase "$*" in *install*) exit 1 ;; esac\n';

function runScript(name: string, programs: string[]): SpawnSyncReturns<string> {
  const directory = mkdtempSync(join(tmpdir(), "pindb-scripts-"));
  try {
    symlinkSync("/bin/bash", join(directory, "bash"));
    symlinkSync("/usr/bin/dirname", join(directory, "dirname"));
    for (const program of programs) writeFileSync(join(directory, program), MOCK_PROGRAM, { mode: 0o755 });
    return spawnSync(join(REPOSITORY_ROOT, "scripts", name), { env: { PATH: directory }, encoding: "utf8" });
  } finally {
    rmSync(directory, { recursive: true });
  }
}

test("install-test-tools installs make", () => {
  const programs = ["cargo", "npm", "python3", "cc", "chromium", "shellcheck", "apt-get", "env", "sudo"];
  assert.match(runScript("install-test-tools", programs).stdout, /apt-get install .* build-essential/);
});

test("build-release names a missing make", () => {
  const { status, stderr } = runScript("build-release", ["cargo", "cc"]);
  assert.equal(status, 1);
  assert.match(stderr, /make is missing/);
});

test("the manual of a release has no dead link", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "pindb-manual-"));
  context.after(() => rmSync(directory, { recursive: true }));
  execFileSync(join(REPOSITORY_ROOT, "scripts/copy-manual"), [directory]);
  const pages = readdirSync(directory, { recursive: true, encoding: "utf8" }).filter((path) =>
    path.endsWith(".md"),
  );
  const targets = pages.flatMap((page) =>
    Array.from(
      readFileSync(join(directory, page), "utf8").matchAll(/\]\(([^):#]+)(?:#[^)]*)?\)/g),
      ([, path]) => join(dirname(page), path),
    ),
  );
  assert.ok(targets.length > 300);
  assert.deepEqual(
    targets.filter((path) => !existsSync(join(directory, path))),
    [],
  );
});
