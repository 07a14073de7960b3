/** Converts `value` to JSON that keeps the types that JSON lacks. */
export function describeValue(value: unknown): unknown {
  if (value === null || ["string", "boolean"].includes(typeof value)) return value;
  if (typeof value !== "object") return `${typeof value} ${Object.is(value, -0) ? "-0" : String(value)}`;
  if (Array.isArray(value)) return value.map(describeValue);
  if (value instanceof ArrayBuffer) return `ArrayBuffer ${new Uint8Array(value)}`;
  if (value instanceof Date) return `Date ${value.getTime()}`;
  if (value instanceof RegExp || value instanceof Error) return String(value);
  if (Symbol.iterator in value)
    return { [value.constructor.name]: describeValue([...(value as Iterable<unknown>)]) };
  return Object.entries(value).map(describeValue);
}

/** Returns the result of `action`, or the name of its error. The platforms word their messages differently. */
export function catchError(action: () => unknown): unknown {
  const describeFailure = (error: unknown): string => `throws ${(error as Error).name}`;
  try {
    const result = action();
    return result instanceof Promise ? result.catch(describeFailure) : result;
  } catch (error) {
    return describeFailure(error);
  }
}

export function createCloneableValues(): unknown[] {
  return [
    [null, undefined, true, -0, NaN, Infinity, 1.5, 2n ** 80n, "é😀\ud800".length, "é😀"],
    { date: new Date(5), pattern: /a/gi, $base64: "text", error: new RangeError("failure") },
    new Map<unknown, unknown>([[[1], new Set([2])]]),
    [new Uint8Array([1, 2]).buffer, new Int16Array([-1, 2, 3]).subarray(1)],
  ];
}
