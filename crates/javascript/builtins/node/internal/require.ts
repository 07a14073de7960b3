// Synchronous access to the Node.js modules.

import { host } from "../../host.ts";

export function getBuiltinModule(specifier: string): unknown {
  const name = host.findNodeModule(specifier);
  return name === undefined ? undefined : host.importModule(name).default;
}

/** Vendored packages use it too. They write `process/` for the npm package of that name. */
export function require(specifier: string): unknown {
  const exports = getBuiltinModule(specifier.replace(/\/$/, ""));
  if (exports !== undefined) return exports;
  throw Object.assign(new Error(`cannot find the module "${specifier}"`), { code: "MODULE_NOT_FOUND" });
}
