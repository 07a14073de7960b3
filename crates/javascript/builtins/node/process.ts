// `process`. It has no `versions.node`, from which packages would conclude that all of Node.js is available.

import { processEnv } from "../classes.ts";
import { checkFunction } from "./internal/errors.ts";
import { collectExports } from "./internal/exports.ts";
import * as namespace from "./process.ts";

export { getBuiltinModule } from "./internal/require.ts";

export const env = processEnv;
export const argv: string[] = [];
export const execArgv: string[] = [];
export const pid = 1;
export const platform = "linux";
export const title = "pindb";
/** Packages select the features of `node:crypto` by it. */
export const version = "v22.0.0";
export const versions = {};

export const [stdout, stderr] = (["log", "error"] as const).map((method) => ({
  isTTY: false,
  /** Each write is one entry of the log. */
  write(chunk: string | Uint8Array, ...rest: unknown[]): boolean {
    console[method]((typeof chunk === "string" ? chunk : new TextDecoder().decode(chunk)).replace(/\n$/, ""));
    if (typeof rest.at(-1) === "function") queueMicrotask(rest.at(-1) as () => void);
    return true;
  },
}));

export function cwd(): string {
  return "/";
}

export function nextTick(callback: (...parameters: unknown[]) => void, ...parameters: unknown[]): void {
  checkFunction("callback", callback);
  queueMicrotask(() => callback(...parameters));
}

export function emitWarning(warning: Error | string, type: string | { type?: string } = "Warning"): void {
  const name = typeof type === "string" ? type : (type.type ?? "Warning");
  console.warn(typeof warning === "string" ? `${name}: ${warning}` : warning);
}

export function hrtime([startSeconds, startNanoseconds] = [0, 0]): [seconds: number, nanoseconds: number] {
  const elapsed = hrtime.bigint() - BigInt(startSeconds) * 1_000_000_000n - BigInt(startNanoseconds);
  return [Number(elapsed / 1_000_000_000n), Number(elapsed % 1_000_000_000n)];
}
hrtime.bigint = (): bigint => BigInt(Math.round(performance.now() * 1e6));

/** No event of a process ever occurs, so a listener need not be kept. */
function ignoreListener(): object {
  return exports;
}
export {
  ignoreListener as off,
  ignoreListener as on,
  ignoreListener as once,
  ignoreListener as removeListener,
};

const exports = collectExports(namespace);
export default exports;
