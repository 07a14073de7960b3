// `node:timers/promises`.

import { scheduler } from "../../timers.ts";
import { createAbortError } from "../internal/errors.ts";
import { collectExports } from "../internal/exports.ts";
import * as namespace from "./promises.ts";

interface TimerOptions {
  signal?: AbortSignal;
}

export { scheduler };

export async function setTimeout<T>(delayMs = 1, value?: T, options?: TimerOptions): Promise<T | undefined> {
  try {
    await scheduler.wait(delayMs, options);
  } catch (error) {
    throw options?.signal?.aborted ? createAbortError(options.signal) : error;
  }
  return value;
}

export function setImmediate<T>(value?: T, options?: TimerOptions): Promise<T | undefined> {
  return setTimeout(0, value, options);
}

export async function* setInterval<T>(
  delayMs = 1,
  value?: T,
  options?: TimerOptions,
): AsyncGenerator<unknown> {
  for (;;) yield await setTimeout(delayMs, value, options);
}

export default collectExports(namespace);
