// Follows docs/tutorial.md: saves each `ts` block as index.ts and the `js` block as the test, and runs each command of each `console` block.

import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, test } from "node:test";

import { BINARY_PATH, REPOSITORY_ROOT, stopProcess, waitUntil } from "./cluster.ts";

const directory = mkdtempSync(join(tmpdir(), "pindb-tutorial-"));
after(() => rmSync(directory, { recursive: true }));

test("the tutorial's commands print what it shows", async (context) => {
  const options = {
    cwd: directory,
    env: { ...process.env, PATH: `${dirname(BINARY_PATH)}:${process.env.PATH}` },
  };
  const tutorial = readFileSync(join(REPOSITORY_ROOT, "docs/tutorial.md"), "utf8");
  let clusterLog = "";
  let commandCount = 0;

  for (const [, language, code] of tutorial.matchAll(/^```(\w+)\n(.*?)^```$/gms)) {
    if (language === "ts") {
      clusterLog = "";
      writeFileSync(join(directory, "index.ts"), code);
      execFileSync(join(REPOSITORY_ROOT, "node_modules/.bin/tsc"), { ...options, stdio: "inherit" });
      await waitUntil("the application is reloaded", () => clusterLog.includes("reloaded"));
      continue;
    }
    if (language === "js") {
      rmSync(join(directory, "test/counter.test.mts"));
      writeFileSync(join(directory, "test/flight.test.mts"), code);
      continue;
    }
    for (const step of code.split(/^\$ /m).slice(1)) {
      const [command, ...expectedLines] = step.split("\n");
      if (command.startsWith("pindb dev")) {
        const child = spawn("bash", ["-c", `exec ${command}`], options);
        context.after(() => stopProcess(child, "SIGINT"));
        child.stderr.on("data", (chunk) => (clusterLog += chunk));
        await waitUntil("the cluster starts", () => existsSync(join(directory, ".pindb/cluster.json")));
      } else {
        const { stdout, stderr } = spawnSync("bash", ["-c", command], { ...options, encoding: "utf8" });
        assert.equal((stdout + stderr).trim(), expectedLines.join("\n").trim(), command);
        commandCount++;
      }
    }
  }
  assert.ok(commandCount > 5);

  execFileSync("npm", ["install", "--no-audit", "--no-fund", "--loglevel=error"], options);
  const env = { ...options.env, NODE_TEST_CONTEXT: undefined };
  const { status, stdout } = spawnSync("npm", ["test"], { ...options, env, encoding: "utf8" });
  assert.equal(status, 0, stdout);
  assert.match(stdout, /pass 1/);
});
