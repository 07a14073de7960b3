// Errors with the `code` that Node.js gives them.

export function createError(code: string, message: string, errorClass: ErrorConstructor = Error): Error {
  return Object.assign(new errorClass(message), { code });
}

export function rejectType(name: string, expected: string, value: unknown): never {
  const actual = value === null ? "null" : typeof value;
  throw createError("ERR_INVALID_ARG_TYPE", `${name} must be ${expected}, but it is ${actual}`, TypeError);
}

export function rejectValue(name: string, expected: string, value: unknown): never {
  const message = `${name} must be ${expected}, but it is ${String(value)}`;
  throw createError("ERR_INVALID_ARG_VALUE", message, TypeError);
}

export function rejectRange(name: string, expected: string, value: unknown): never {
  throw createError(
    "ERR_OUT_OF_RANGE",
    `${name} must be ${expected}, but it is ${String(value)}`,
    RangeError,
  );
}

export function checkInteger(name: string, value: unknown, minimum = 0, maximum = 2 ** 31 - 1): number {
  if (typeof value !== "number") rejectType(name, "a number", value);
  if (!(value >= minimum && value <= maximum && value % 1 === 0))
    rejectRange(name, `an integer from ${minimum} to ${maximum}`, value);
  return value;
}

export function checkFunction<T>(name: string, value: T): NonNullable<T> {
  return typeof value === "function" ? value : rejectType(name, "a function", value);
}

export function createAbortError(signal: AbortSignal): Error {
  const error = new Error("The operation was aborted", { cause: signal.reason });
  return Object.assign(error, { name: "AbortError", code: "ABORT_ERR" });
}
