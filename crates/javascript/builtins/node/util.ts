// `node:util`.

import { loadModule } from "../host.ts";
import { checkFunction, createError } from "./internal/errors.ts";
import { collectExports } from "./internal/exports.ts";
import { emitWarning, env, nextTick } from "./process.ts";
import * as namespace from "./util.ts";

export { TextDecoder, TextEncoder } from "../encoding.ts";
export { default as types } from "./util/types.ts";

declare module "../host.ts" {
  interface LazyModules {
    "node/internal/deep-equality": typeof import("./internal/deep-equality.ts");
    "node/internal/inspect": typeof import("./internal/inspect.ts");
  }
}

type Callback = (...parameters: unknown[]) => unknown;

function forwardToFormatter(name: string): (...parameters: unknown[]) => string {
  return (...parameters) => loadModule("node/internal/inspect").formatter[name](...parameters);
}

export const format = forwardToFormatter("format");
export const formatWithOptions = forwardToFormatter("formatWithOptions");
export const stripVTControlCharacters = forwardToFormatter("stripVTControlCharacters");
export const inspect = Object.assign(forwardToFormatter("inspect"), {
  custom: Symbol.for("nodejs.util.inspect.custom"),
});
for (const name of ["colors", "defaultOptions", "styles"])
  Object.defineProperty(inspect, name, {
    get: (): unknown => loadModule("node/internal/inspect").formatter.inspect[name],
    set: (value: unknown) => void (loadModule("node/internal/inspect").formatter.inspect[name] = value),
  });

export const { isArray } = Array;
export const toUSVString = (value: unknown): string => `${value}`.toWellFormed();

export function isDeepStrictEqual(left: unknown, right: unknown): boolean {
  return loadModule("node/internal/deep-equality").isDeepEqual(left, right, true);
}

export function inherits(subclass: Callback, superclass: Callback): void {
  Object.setPrototypeOf(subclass.prototype, checkFunction("superCtor", superclass).prototype);
  Object.defineProperty(subclass, "super_", { value: superclass, writable: true, configurable: true });
}

export function promisify(original: Callback): Callback {
  const custom: unknown = Reflect.get(checkFunction("original", original), promisify.custom);
  if (custom !== undefined) return custom as Callback;
  function callWithPromise(this: unknown, ...parameters: unknown[]): Promise<unknown> {
    return new Promise((resolve, reject) => {
      original.call(this, ...parameters, (error: unknown, value: unknown) =>
        error ? reject(error) : resolve(value),
      );
    });
  }
  return Object.defineProperty(callWithPromise, promisify.custom, { value: callWithPromise });
}
promisify.custom = Symbol.for("nodejs.util.promisify.custom");

export function callbackify(original: Callback): Callback {
  checkFunction("original", original);
  return function (this: unknown, ...parameters: unknown[]): void {
    const callback = checkFunction("the last argument", parameters.pop() as Callback).bind(this);
    const wrapReason = (reason: unknown): unknown =>
      reason || Object.assign(createError("ERR_FALSY_VALUE_REJECTION", "the reason is falsy"), { reason });
    (original.apply(this, parameters) as Promise<unknown>).then(
      (value) => nextTick(callback, null, value),
      (reason) => nextTick(callback, wrapReason(reason)),
    );
  };
}

export function deprecate(original: Callback, message: string): Callback {
  let hasWarned = false;
  function callDeprecated(this: unknown, ...parameters: unknown[]): unknown {
    if (!hasWarned) emitWarning(message, "DeprecationWarning");
    hasWarned = true;
    return new.target
      ? Reflect.construct(original, parameters, new.target)
      : original.apply(this, parameters);
  }
  if (original.prototype) callDeprecated.prototype = original.prototype;
  return Object.setPrototypeOf(callDeprecated, original);
}

/** As on Node.js, the variable `NODE_DEBUG` lists the sections that log. */
export function debuglog(section: string): Callback {
  const sections = (env.NODE_DEBUG ?? "").toUpperCase().split(/[, ]+/);
  const enabled = sections.includes(section.toUpperCase()) || sections.includes("*");
  const log: Callback = (...values) =>
    enabled && console.error(`${section.toUpperCase()}: ${format(...values)}`);
  return Object.assign(log, { enabled });
}

export default collectExports(namespace);
