// `node:timers`. A timer is a number, as in a browser.

import { clearTimeout, setTimeout } from "../timers.ts";
import { collectExports } from "./internal/exports.ts";
import * as namespace from "./timers.ts";

export { clearInterval, clearTimeout, setInterval, setTimeout } from "../timers.ts";

export function setImmediate(
  callback: (...parameters: unknown[]) => unknown,
  ...parameters: unknown[]
): number {
  return setTimeout(callback, 0, ...parameters);
}

export function clearImmediate(...timerIds: [number?]): void {
  if (timerIds.length === 0) throw new TypeError("clearImmediate() requires an argument");
  clearTimeout(timerIds[0] as number);
}

export default collectExports(namespace);
