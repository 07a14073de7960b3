// The callback forms of synchronous functions.

import { checkFunction } from "./errors.ts";

type Callback = (error: unknown, ...results: unknown[]) => void;

/** Node.js throws these at once, and passes other errors to the callback. */
const ARGUMENT_ERROR_CODES = /^ERR_(CRYPTO_)?INVALID_|^ERR_OUT_OF_RANGE/;

/** Returns the form of `compute` whose last argument is a callback. As with WebCrypto, the work stays in the turn. */
export function withCallback<T extends unknown[]>(
  compute: (...parameters: T) => unknown,
  listResults = (result: unknown): unknown[] => [result],
): (...parameters: unknown[]) => void {
  return (...parameters) => {
    const callback = checkFunction("callback", parameters.pop() as Callback);
    let outcome: Parameters<Callback>;
    try {
      outcome = [null, ...listResults(compute(...(parameters as T)))];
    } catch (error) {
      if (ARGUMENT_ERROR_CODES.test(String((error as { code?: string }).code))) throw error;
      outcome = [error];
    }
    queueMicrotask(() => callback(...outcome));
  };
}

/** Returns a function that has both the form of `compute` and that of `withCallback`. */
export function withOptionalCallback<T extends unknown[]>(
  compute: (...parameters: T) => unknown,
): (...parameters: unknown[]) => unknown {
  const computeWithCallback = withCallback(compute);
  return (...parameters) =>
    typeof parameters.at(-1) === "function"
      ? computeWithCallback(...parameters)
      : compute(...(parameters as T));
}
