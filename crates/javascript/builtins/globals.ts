// Installs the global names. A Web API's module is loaded when one of its names is first read.

import "./sparse-arrays.ts";
import "./date.ts";

import { formatStackTrace } from "./errors.ts";
import { type LazyModules, loadModule } from "./host.ts";

function defineGlobal(name: string, value: unknown): unknown {
  Object.defineProperty(globalThis, name, { value, configurable: true, enumerable: false, writable: true });
  return value;
}

function defineLazyGlobals<Name extends keyof LazyModules>(
  moduleName: Name,
  names: (keyof LazyModules[Name] & string)[],
): void {
  for (const name of names) {
    Object.defineProperty(globalThis, name, {
      configurable: true,
      get: () => defineGlobal(name, loadModule(moduleName)[name]),
      set: (value: unknown) => void defineGlobal(name, value),
    });
  }
}

defineLazyGlobals("clone", ["structuredClone"]);
defineLazyGlobals("console", ["console"]);
defineLazyGlobals("crypto", ["crypto"]);
defineLazyGlobals("encoding", ["TextDecoder", "TextEncoder"]);
defineLazyGlobals("events", ["AbortController", "AbortSignal", "Event", "EventTarget"]);
defineLazyGlobals("fetch", ["fetch"]);
defineLazyGlobals("http", ["Headers", "Request", "Response"]);
defineLazyGlobals("timers", ["clearInterval", "clearTimeout", "scheduler", "setInterval", "setTimeout"]);
defineLazyGlobals("url", ["URL", "URLSearchParams"]);
defineLazyGlobals("web-socket", ["WebSocket", "WebSocketPair", "WebSocketRequestResponsePair"]);

// npm packages that are written for bundlers read these.
defineGlobal("self", globalThis);
defineGlobal("global", globalThis);
defineGlobal("process", { env: { NODE_ENV: "production" } });

Object.assign(Error, { stackTraceLimit: 16, prepareStackTrace: formatStackTrace });
