// Installs the global names. A Web API's module is loaded when one of its names is first read.

import "./promises.ts";
import "./sparse-arrays.ts";

import { formatStackTrace } from "./errors.ts";
import { trackRejection } from "./handler.ts";
import { host, type LazyModules, loadModule } from "./host.ts";
import { getResumedGenerator } from "./promises.ts";
import { forwardException, forwardIteration, guardPromise, linkWaiter } from "./propagation.ts";
import {
  continueJob,
  finishAwait,
  getCurrentJob,
  recordCatch,
  recordPropagation,
  recordThrow,
} from "./transaction.ts";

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

defineGlobal("__pindbLatestPromise", undefined);
defineGlobal("__pindbGetJob", getCurrentJob);
defineGlobal("__pindbContinueJob", continueJob);
defineGlobal("__pindbLink", linkWaiter);
defineGlobal("__pindbGuard", guardPromise);
defineGlobal("__pindbForward", forwardException);
defineGlobal("__pindbForwardIteration", forwardIteration);
defineGlobal("__pindbGetGenerator", getResumedGenerator);
defineGlobal("__pindbRestorePromise", (promise: unknown, value: unknown) => {
  Reflect.set(globalThis, "__pindbLatestPromise", promise);
  return value;
});
defineGlobal("__pindbRecordCatch", recordCatch);
defineGlobal("__pindbFinishAwait", finishAwait);
defineGlobal("__pindbRecordPropagation", recordPropagation);
defineGlobal("__pindbRecordThrow", recordThrow);
defineGlobal("__pindbTrackRejection", trackRejection);

// Alarms follow the node's clock, which a fault test can shift.
const getSystemTime = Date.now;
Date.now = (): number => host.getTime() ?? getSystemTime();

Object.assign(Error, { stackTraceLimit: 16, prepareStackTrace: formatStackTrace });
