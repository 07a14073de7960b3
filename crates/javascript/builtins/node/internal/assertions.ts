// The functions of `node:assert`.

import { inspect } from "../util.ts";
import { isDeepEqual } from "./deep-equality.ts";

type Message = Error | string | undefined;
type Comparison = (actual: unknown, expected: unknown, message?: Message) => void;

interface Failure {
  actual?: unknown;
  expected?: unknown;
  message?: string;
  operator?: string;
}

export class AssertionError extends Error {
  constructor({ actual, expected, message, operator }: Failure) {
    super(message ?? `${inspect(actual)} ${operator} ${inspect(expected)}`);
    Object.assign(this, { generatedMessage: !message, code: "ERR_ASSERTION", actual, expected, operator });
  }

  override get name(): string {
    return "AssertionError";
  }
}

function throwFailure(operator: string, actual: unknown, expected: unknown, message: Message): never {
  throw message instanceof Error ? message : new AssertionError({ actual, expected, message, operator });
}

function createComparisons(
  operators: string[],
  isEqual: (actual: never, expected: never) => boolean,
): Comparison[] {
  return operators.map((operator, index) => (actual, expected, message) => {
    if (isEqual(actual as never, expected as never) === index > 0)
      throwFailure(operator, actual, expected, message);
  });
}

export const [equal, notEqual] = createComparisons(
  ["==", "!="],
  // eslint-disable-next-line eqeqeq
  (actual, expected) => actual == expected || Object.is(actual, expected),
);
export const [strictEqual, notStrictEqual] = createComparisons(["strictEqual", "notStrictEqual"], Object.is);
export const [deepEqual, notDeepEqual] = createComparisons(
  ["deepEqual", "notDeepEqual"],
  (actual, expected) => isDeepEqual(actual, expected, false),
);
export const [deepStrictEqual, notDeepStrictEqual] = createComparisons(
  ["deepStrictEqual", "notDeepStrictEqual"],
  (actual, expected) => isDeepEqual(actual, expected, true),
);
export const [match, doesNotMatch] = createComparisons(
  ["match", "doesNotMatch"],
  (text: string, pattern: RegExp) => typeof text === "string" && pattern.test(text),
);

export function ok(value: unknown, message?: Message): void {
  if (!value) throwFailure("==", value, true, message);
}

export function fail(message: Message = "Failed"): never {
  throwFailure("fail", undefined, undefined, message);
}

export function ifError(value: unknown): void {
  if (value !== undefined && value !== null) throwFailure("ifError", value, null, undefined);
}

function matchesError(error: unknown, expected: unknown): boolean {
  if (expected instanceof RegExp) return expected.test(String(error));
  if (typeof expected === "function") {
    if (expected.prototype !== undefined && error instanceof expected) return true;
    return expected !== Error && !(expected.prototype instanceof Error) && expected(error) === true;
  }
  const keys = [...Object.keys(expected ?? {}), ...(expected instanceof Error ? ["name", "message"] : [])];
  return keys.every((key) => {
    const [value, pattern] = [error, expected].map((object): unknown => Object(object)[key]);
    return (pattern instanceof RegExp && pattern.test(String(value))) || isDeepEqual(value, pattern, true);
  });
}

/** `errors` has the exception of the code under test, or is empty. */
function checkErrors(operator: string, errors: unknown[], expected: unknown, message: Message): void {
  if (typeof expected === "string") [expected, message] = [undefined, expected];
  const isMatch = errors.length > 0 && matchesError(errors[0], expected);
  if (!operator.startsWith("doesNot")) {
    if (!isMatch) throwFailure(operator, errors[0], expected, message);
  } else if (isMatch) throwFailure(operator, errors[0], expected, message);
  else if (errors.length > 0) throw errors[0];
}

export const [throws, doesNotThrow] = ["throws", "doesNotThrow"].map(
  (operator) => (block: () => unknown, expected?: unknown, message?: Message) => {
    const errors = [];
    try {
      block();
    } catch (error) {
      errors.push(error);
    }
    checkErrors(operator, errors, expected, message);
  },
);

export const [rejects, doesNotReject] = ["rejects", "doesNotReject"].map(
  (operator) =>
    async (block: Promise<unknown> | (() => Promise<unknown>), expected?: unknown, message?: Message) => {
      const [outcome] = await Promise.allSettled([typeof block === "function" ? block() : block]);
      checkErrors(operator, outcome.status === "rejected" ? [outcome.reason] : [], expected, message);
    },
);
