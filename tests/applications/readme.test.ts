// Runs the README's quick start, and checks the manual's links. BINARY_PATH replaces `cargo run --release --`.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, test } from "node:test";

import { BINARY_PATH, REPOSITORY_ROOT, stopProcess, waitUntil } from "./cluster.ts";

const readme = readFileSync(join(REPOSITORY_ROOT, "README.md"), "utf8");
const listPages = (pageDirectory: string) =>
  readdirSync(join(REPOSITORY_ROOT, pageDirectory)).filter((name) => name.endsWith(".md"));
const pagePaths = listPages("docs").map((name) => `docs/${name}`);
const internalPageNames = listPages("docs/internals");

const directory = mkdtempSync(join(tmpdir(), "pindb-readme-"));
after(() => rmSync(directory, { recursive: true }));

test("the README's commands print what it shows", async (context) => {
  mkdirSync(join(directory, "target/release"), { recursive: true });
  symlinkSync(BINARY_PATH, join(directory, "target/release/pindb"));
  const [, startArguments] =
    readme.match(/^cargo run --release -- (.*)$/m) ?? assert.fail("found no start command");
  const child = spawn("bash", ["-c", `exec target/release/pindb ${startArguments}`], { cwd: directory });
  context.after(() => stopProcess(child, "SIGINT"));
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (chunk) => (output += chunk));
  const [consoleUrl] = await waitUntil("the console's link is printed", () => {
    assert.equal(child.exitCode, null, output);
    return output.match(/http:\S+\/console#token=\S+/);
  });
  assert.match(await (await fetch(consoleUrl)).text(), /<title>pindb console/);

  const [, session] = readme.match(/^```console\n(.*?)^```$/ms) ?? assert.fail("found no console block");
  for (const step of session.split(/^\$ /m).slice(1)) {
    const [command, ...expectedLines] = step.split("\n");
    assert.equal(
      execFileSync("bash", ["-c", command], { cwd: directory, encoding: "utf8" }),
      expectedLines.join("\n"),
    );
  }
});

test("the README links to every page under docs/", () => {
  assert.deepEqual(
    pagePaths.filter((path) => !readme.includes(`](${path})`)),
    [],
  );
});

test("the index of the internals links to each of their pages", () => {
  const index = readFileSync(join(REPOSITORY_ROOT, "docs/internals/README.md"), "utf8");
  assert.deepEqual(
    internalPageNames.filter((name) => name !== "README.md" && !index.includes(`](${name})`)),
    [],
  );
});

/** Returns the anchors that GitHub generates for the headings of the page at `path`. */
function listAnchors(path: string): string[] {
  const headings = readFileSync(path, "utf8").match(/(?<=^#+ ).*$/gm) ?? [];
  return headings.map((heading) =>
    heading
      .toLowerCase()
      .replace(/[^\w -]/g, "")
      .replaceAll(" ", "-"),
  );
}

test("every relative link names a file and a heading that exist", () => {
  const internalPagePaths = internalPageNames.map((name) => `docs/internals/${name}`);
  const brokenLinks = ["README.md", "CHANGELOG.md", ...pagePaths, ...internalPagePaths].flatMap((path) => {
    const links = readFileSync(join(REPOSITORY_ROOT, path), "utf8").match(/(?<=\]\()[\w./#-]+(?=\))/g) ?? [];
    return links
      .filter((link) => {
        const [file, anchor] = link.split("#");
        const targetPath = join(REPOSITORY_ROOT, file ? join(dirname(path), file) : path);
        if (!existsSync(targetPath)) return true;
        return (
          anchor !== undefined && targetPath.endsWith(".md") && !listAnchors(targetPath).includes(anchor)
        );
      })
      .map((link) => `${path}: ${link}`);
  });
  assert.deepEqual(brokenLinks, []);
});
