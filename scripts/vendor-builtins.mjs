// Builds crates/javascript/builtins/vendor/ from the npm packages that package-lock.json pins. The results are
// committed, so that `cargo build` needs no Node.js. With --check, it fails if they are out of date.

import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { buildSync } from "esbuild";

const ROOT_DIRECTORY = join(import.meta.dirname, "..");
const OUTPUT_DIRECTORY = join(ROOT_DIRECTORY, "crates/javascript/builtins/vendor");

/** The source of each output module, by its name. */
const ENTRY_SOURCES = {
  events: 'export { default as EventEmitter } from "events/events.js";',
  inspect: 'export { default as formatter } from "node-inspect-extracted";',
  path: 'export { default as path } from "path-browserify";',
  querystring: 'export * from "unenv/node/querystring"; export { default } from "unenv/node/querystring";',
  "readable-stream": 'export { default as Stream } from "readable-stream/lib/stream.js";',
  string_decoder: 'export { StringDecoder } from "string_decoder/lib/string_decoder.js";',
  url: 'export * from "unenv/node/url"; export { default } from "unenv/node/url";',
  "urlpattern-polyfill": 'export { URLPattern } from "urlpattern-polyfill/urlpattern";',
  "web-streams-polyfill": 'export * from "web-streams-polyfill";',
};

/**
 * The Node.js modules that an output module gets from `builtins/node/`, and not from a package.
 * @type {Record<string, string[]>}
 */
const REQUIRED_BUILTINS = {
  "readable-stream": ["buffer", "events", "process", "string_decoder"],
  string_decoder: ["buffer"],
};

const BANNER = "// Third-party code, built by scripts/vendor-builtins.mjs. See LICENSES.txt.";
const REQUIRE_IMPORT = 'import { require } from "../node/internal/require.ts";';

/**
 * @param {string} directory
 * @returns {string} The package's name, version and licence.
 */
function describePackage(directory) {
  const path = join(ROOT_DIRECTORY, directory);
  const { name, version } = JSON.parse(readFileSync(join(path, "package.json"), "utf8"));
  const licenseName = readdirSync(path).find((fileName) => /^licen[cs]e/i.test(fileName));
  if (licenseName === undefined) throw new Error(`the package ${name} has no licence file`);
  return `${name} ${version}\n\n${readFileSync(join(path, licenseName), "utf8").replaceAll("\r", "").trim()}\n`;
}

/** @type {Map<string, string>} */
const outputs = new Map();
/** @type {Set<string>} */
const packageDirectories = new Set();
for (const [name, contents] of Object.entries(ENTRY_SOURCES)) {
  const { outputFiles, metafile } = buildSync({
    absWorkingDir: ROOT_DIRECTORY,
    stdin: { contents, resolveDir: ROOT_DIRECTORY },
    banner: { js: name in REQUIRED_BUILTINS ? `${BANNER}\n${REQUIRE_IMPORT}` : BANNER },
    bundle: true,
    external: ["node:*", ...(REQUIRED_BUILTINS[name] ?? [])],
    format: "esm",
    legalComments: "none",
    metafile: true,
    minifyWhitespace: true,
    write: false,
  });
  outputs.set(`${name}.js`, outputFiles[0].text);
  for (const path of Object.keys(metafile.inputs))
    for (const directory of /^.*node_modules\/(?:@[^/]+\/)?[^/]+/.exec(path) ?? [])
      packageDirectories.add(directory);
}
outputs.set("LICENSES.txt", [...packageDirectories].sort().map(describePackage).join("\n---\n\n"));

for (const [fileName, text] of outputs) {
  const path = join(OUTPUT_DIRECTORY, fileName);
  if (!process.argv.includes("--check")) writeFileSync(path, text);
  else if (readFileSync(path, "utf8") !== text)
    throw new Error(`${path} is out of date; run node scripts/vendor-builtins.mjs`);
}
