// `ctx.step()`. The runtime stores the results, and runs the method again after an interruption.

import { deserializeValue, serializeValue } from "./clone.ts";
import { getContext } from "./context.ts";
import { describeError, parseError } from "./errors.ts";
import { host } from "./host.ts";
import { waitForOperation } from "./session.ts";

const MAX_RETRY_DELAY_MS = 30_000;

/** A failed entity call has these properties, which a clone omits because they are not enumerable. */
const CALL_ERROR_PROPERTIES = ["code", "outcome", "retryable", "overloaded"];

export interface StepOptions {
  maxAttempts?: number;
  retryDelayMs?: number;
}

export type StepCallback = (key: string) => unknown;

/** The stored form of a step's result. */
type StepResult = { value: unknown } | { error: unknown; properties?: PropertyDescriptorMap };

function serializeFailure(error: unknown): string {
  try {
    const descriptors = Object.entries(error instanceof Error ? Object.getOwnPropertyDescriptors(error) : {});
    const properties = Object.fromEntries(descriptors.filter(([key]) => CALL_ERROR_PROPERTIES.includes(key)));
    return serializeValue({ error, properties });
  } catch {
    return serializeValue({ error: parseError(describeError(error)) });
  }
}

function unwrapResult(json: string): unknown {
  const result = deserializeValue(json) as StepResult;
  if (!("error" in result)) return result.value;
  if (result.error instanceof Error) Object.defineProperties(result.error, result.properties ?? {});
  throw result.error;
}

/** Returns the serialized result. */
async function runAttempts(
  callback: StepCallback,
  key: string,
  options: Required<StepOptions>,
): Promise<string> {
  let delayMs = options.retryDelayMs;
  for (let attemptCount = 1; ; attemptCount++) {
    let hasReturned = false;
    try {
      const value = await callback(key);
      hasReturned = true;
      return serializeValue({ value });
    } catch (error) {
      if (hasReturned || attemptCount >= options.maxAttempts) return serializeFailure(error);
    }
    await waitForOperation(host.startTimer(delayMs));
    delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS);
  }
}

export async function runStep(
  name: string,
  callback: StepCallback,
  { maxAttempts = 1, retryDelayMs = 100 }: StepOptions = {},
): Promise<unknown> {
  if (typeof name !== "string" || typeof callback !== "function")
    throw new TypeError("step() takes a name and a function");
  if (!(maxAttempts >= 1)) throw new RangeError(`maxAttempts must be at least 1, but it is ${maxAttempts}`);
  if (!(retryDelayMs >= 1 && retryDelayMs <= MAX_RETRY_DELAY_MS))
    throw new RangeError(`retryDelayMs must be 1 to ${MAX_RETRY_DELAY_MS}, but it is ${retryDelayMs}`);
  const { callId } = getContext().handler;
  if (callId === undefined) throw new Error("step() is not available in a constructor");

  const [isFinished, resultOrKey] = host.beginStep(callId, name);
  if (isFinished) return unwrapResult(resultOrKey);
  const result = await runAttempts(callback, resultOrKey, { maxAttempts, retryDelayMs });
  host.finishStep(callId, name, result);
  // The first run also receives a copy, so that it cannot differ from a resumed run.
  return unwrapResult(result);
}
