// `ctx.send()`.

import { host, loadModule } from "./host.ts";
import { CLONED_ARGUMENTS_PREFIX, CLONED_ARGUMENTS_SUFFIX } from "./namespace.ts";
import { findStubKey } from "./stub.ts";

export interface SendOptions {
  delayMs?: number;
  replacementKey?: string;
}

/** `src/host/messages.rs`. */
const messageHost = host.loadExtension("messages") as {
  sendMessage(
    className: string,
    name: string,
    method: string,
    json: string,
    delayMs: number,
    replacementKey: string | undefined,
  ): void;
};

const MAX_PLAIN_DEPTH = 4;

/** Whether the JSON of `value` is as exact as its structured clone, which costs several times as much. */
function isPlain(value: unknown, visited: object[], depth: number): boolean {
  if (typeof value === "string") return value.isWellFormed();
  if (typeof value === "number") return Math.abs(value) <= Number.MAX_SAFE_INTEGER && !Object.is(value, -0);
  if (typeof value !== "object" || value === null) return value === null || typeof value === "boolean";
  // A clone keeps the identity of an object that occurs twice. The limit bounds that search.
  if (depth > MAX_PLAIN_DEPTH || visited.includes(value) || visited.push(value) > 64) return false;
  const prototype: unknown = Object.getPrototypeOf(value);
  if (prototype === Array.prototype) {
    const elements = value as unknown[];
    for (let index = 0; index < elements.length; index++)
      if (!isPlain(elements[index], visited, depth + 1)) return false;
    return depth === 0 || Object.keys(elements).length === elements.length;
  }
  if (prototype !== Object.prototype) return false;
  for (const key in value)
    if (key[0] === "$" || !isPlain((value as Record<string, unknown>)[key], visited, depth + 1)) return false;
  return true;
}

function checkOptions(options: SendOptions): void {
  if (typeof options !== "object" || options === null)
    throw new TypeError("the options of send() must be an object");
  for (const key in options)
    if (key !== "delayMs" && key !== "replacementKey")
      throw new TypeError(`send() has the options delayMs and replacementKey, but not ${key}`);
  const { delayMs = 0, replacementKey = "" } = options;
  if (typeof delayMs !== "number" || !Number.isFinite(delayMs))
    throw new TypeError(`delayMs must be a finite number, but it is ${String(delayMs)}`);
  if (typeof replacementKey !== "string")
    throw new TypeError(`replacementKey must be a string, but its type is ${typeof replacementKey}`);
}

export function sendMessage(
  stub: unknown,
  method: string,
  parameters: unknown[] = [],
  options?: SendOptions,
): void {
  const [className, name] = findStubKey(stub) ?? [];
  if (
    className === undefined ||
    name === undefined ||
    typeof method !== "string" ||
    !Array.isArray(parameters)
  )
    throw new TypeError("send() takes a stub, the name of a method and an array of arguments");
  if (options !== undefined) checkOptions(options);
  const json = isPlain(parameters, [], 0)
    ? JSON.stringify(parameters)
    : CLONED_ARGUMENTS_PREFIX + loadModule("clone").serializeValue(parameters) + CLONED_ARGUMENTS_SUFFIX;
  // A time that has passed makes a timer that is due at once.
  const delayMs = options?.delayMs ? Math.max(options.delayMs, 1) : 0;
  messageHost.sendMessage(className, name, method, json, delayMs, options?.replacementKey);
}
