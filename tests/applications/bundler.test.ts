// Compiles programs with pindb's bundler and with esbuild, and compares their results on pindb and on Node.js.

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join, parse } from "node:path";
import { after, before, test } from "node:test";

import { buildSync } from "esbuild";
import ts from "typescript";

import { Cluster } from "./cluster.ts";
import { generateProgram } from "./decorator-programs.ts";
import {
  EXPERIMENTAL_PROGRAMS,
  PROPOSAL_PROGRAMS,
  STANDARD_PROGRAMS,
  SUPPORT_FILES,
  TYPESCRIPT_PROGRAMS,
} from "./syntax-programs.ts";

const SEED_COUNT = Number(process.env.PINDB_SEED_COUNT ?? 60);

const FIELD_OPTIONS = {
  define: { target: "esnext" },
  assign: { target: "es2022", useDefineForClassFields: false },
  es2021: { target: "es2021", verbatimModuleSyntax: true },
};

const directory = mkdtempSync(join(tmpdir(), "pindb-bundler-"));
/** The source text of each program, by its path. */
const programs = new Map<string, string>();
const groups: string[] = [];
let cluster: Cluster;

function writeFile(path: string, text: string): void {
  mkdirSync(dirname(join(directory, path)), { recursive: true });
  writeFileSync(join(directory, path), text);
}

function addGroup(
  group: string,
  compilerOptions: object,
  extension: string,
  sources: Record<string, string>,
): void {
  groups.push(group);
  writeFile(`${group}/tsconfig.json`, JSON.stringify({ compilerOptions }));
  for (const [name, text] of Object.entries(SUPPORT_FILES)) writeFile(`${group}/${name}`, text);
  for (const [name, source] of Object.entries(sources)) {
    programs.set(`${group}/${name}.${extension}`, source);
    writeFile(`${group}/${name}.${extension}`, source);
  }
}

function generatePrograms(generate: (seed: number) => string): Record<string, string> {
  return Object.fromEntries(
    Array.from({ length: SEED_COUNT }, (_, seed) => [`seed-${seed}`, generate(seed)]),
  );
}

addGroup("javascript", {}, "js", {
  ...STANDARD_PROGRAMS,
  ...PROPOSAL_PROGRAMS,
  ...generatePrograms((seed) => generateProgram(seed, "standard", "javascript")),
});
for (const [name, options] of Object.entries(FIELD_OPTIONS)) {
  const language = name === "define" ? "define" : "assign";
  addGroup(`standard-${name}`, options, "ts", {
    ...STANDARD_PROGRAMS,
    ...PROPOSAL_PROGRAMS,
    ...TYPESCRIPT_PROGRAMS,
    ...generatePrograms((seed) => generateProgram(seed, "standard", language)),
  });
  addGroup(`experimental-${name}`, { ...options, experimentalDecorators: true }, "ts", {
    ...EXPERIMENTAL_PROGRAMS,
    ...generatePrograms((seed) => generateProgram(seed, "experimental", language)),
  });
}

function formatRunner(paths: string[]): string {
  return `const loaders = { ${paths.map((path) => `"${path}": () => import("./${path}")`).join(",\n")} };
    export const runProgram = (path) =>
      loaders[path]().then(async (module) => JSON.stringify(await module.default), (error) => JSON.stringify({ error: String(error) }));`;
}

before(async () => {
  writeFile("runner.js", formatRunner([...programs.keys()]));
  writeFile("pindb.toml", 'main = "index.js"');
  writeFile(
    "index.js",
    `import { Entity } from "pindb:runtime";
     import { runProgram } from "./runner.js";
     export class Runner extends Entity { run(path) { return runProgram(path); } }`,
  );
  cluster = await Cluster.start(directory);
});

after(async () => {
  await cluster.stop();
  rmSync(directory, { recursive: true });
});

function compileProgram(path: string, source: string): string {
  if (parse(path).name in PROPOSAL_PROGRAMS)
    return ts.transpile(source, { module: ts.ModuleKind.ES2022, target: ts.ScriptTarget.ES2022 });
  const { outputFiles } = buildSync({
    entryPoints: [join(directory, path)],
    bundle: true,
    format: "esm",
    logLevel: "silent",
    target: "es2022",
    write: false,
  });
  return outputFiles[0].text;
}

async function runOnNode(path: string, source: string): Promise<unknown> {
  const url = `data:text/javascript;base64,${Buffer.from(`${compileProgram(path, source)}\n// ${path}`).toString("base64")}`;
  return JSON.parse(JSON.stringify(await ((await import(url)) as { default: unknown }).default));
}

for (const group of groups) {
  test(`${group} gives esbuild's results`, async (context) => {
    for (const [path, source] of programs) {
      if (!path.startsWith(`${group}/`)) continue;
      await context.test(path, async (subtest) => {
        const result: unknown = JSON.parse(await cluster.callMethod<string>("Runner/a", "run", path));
        try {
          assert.deepEqual(result, await runOnNode(path, source));
        } catch (error) {
          if (String(error).includes("panic: Internal error")) return subtest.skip("esbuild crashes on it");
          context.diagnostic(source);
          throw error;
        }
      });
    }
  });
}
