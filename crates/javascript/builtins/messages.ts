// `ctx.send()`.

import { host, loadModule } from "./host.ts";
import { CLONED_ARGUMENTS_PREFIX, CLONED_ARGUMENTS_SUFFIX } from "./namespace.ts";
import { findStubClass, type Stub } from "./stub.ts";
import { checkOptionNames } from "./web-idl.ts";

const OPTION_NAMES = ["delayMs", "replacementKey"];

export interface SendOptions {
  delayMs?: number;
  replacementKey?: string;
}

/** `src/host/messages.rs`. */
const messageHost = host.loadExtension("messages") as {
  /** `parameters` is the arguments, or the JSON of their clone. Returns false if they need to be cloned. */
  sendMessage(
    className: string,
    name: string,
    method: string,
    parameters: unknown[] | string,
    delayMs: number,
    replacementKey: string | undefined,
  ): boolean;
};

export function sendMessage(
  stub: unknown,
  method: string,
  parameters: unknown[] = [],
  options?: SendOptions,
): void {
  const className = findStubClass(stub);
  if (className === undefined || typeof method !== "string" || !Array.isArray(parameters))
    throw new TypeError("send() takes a stub, the name of a method and an array of arguments");
  let delayMs = 0;
  let replacementKey: string | undefined;
  if (options !== undefined) {
    if (typeof options !== "object" || options === null)
      throw new TypeError("the options of send() must be an object");
    checkOptionNames("send()", options, OPTION_NAMES);
    ({ delayMs = 0, replacementKey } = options);
    if (!Number.isFinite(delayMs))
      throw new TypeError(`delayMs must be a finite number, but it is ${String(delayMs)}`);
    if (replacementKey !== undefined && typeof replacementKey !== "string")
      throw new TypeError(`replacementKey must be a string, but its type is ${typeof replacementKey}`);
    // A time that has passed makes a timer that is due at once.
    if (delayMs < 0) delayMs = 1;
  }
  const { name } = (stub as Stub).id;
  if (messageHost.sendMessage(className, name, method, parameters, delayMs, replacementKey)) return;
  const json =
    CLONED_ARGUMENTS_PREFIX + loadModule("clone").serializeValue(parameters) + CLONED_ARGUMENTS_SUFFIX;
  messageHost.sendMessage(className, name, method, json, delayMs, replacementKey);
}
