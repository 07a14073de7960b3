// Installs the global names. A Web API's module is loaded when one of its names is first read.

import "./locale-methods.ts";
import "./normalization.ts";
import "./sparse-arrays.ts";

import { formatStackTrace } from "./errors.ts";
import { type LazyModules, loadModule } from "./host.ts";
import { listLazyGlobals } from "./lazy-globals.ts";

export const getMonotonicTimeMs = performance.now;

function defineGlobal(name: string, value: unknown): unknown {
  Object.defineProperty(globalThis, name, { value, configurable: true, enumerable: false, writable: true });
  return value;
}

function loadGlobal(moduleName: string, name: string): unknown {
  return defineGlobal(name, Reflect.get(loadModule(moduleName as keyof LazyModules), name));
}

// A bound function is smaller than a closure.
for (const [moduleName, names] of listLazyGlobals())
  for (const name of names)
    Object.defineProperty(globalThis, name, {
      configurable: true,
      get: loadGlobal.bind(undefined, moduleName, name),
      set: defineGlobal.bind(undefined, name),
    });

// npm packages that are written for bundlers read these.
defineGlobal("self", globalThis);
defineGlobal("global", globalThis);

Object.assign(Error, { stackTraceLimit: 16, prepareStackTrace: formatStackTrace });

// QuickJS does not record the last match, so these would read as `undefined`.
function rejectLegacyProperty(): never {
  throw new TypeError(
    "RegExp.$1 and the other static match properties are not supported; use the result of exec()",
  );
}
for (const name of "input lastMatch lastParen leftContext rightContext $_ $& $+ $` $' $1 $2 $3 $4 $5 $6 $7 $8 $9".split(
  " ",
))
  Object.defineProperty(RegExp, name, { get: rejectLegacyProperty, configurable: true });
