// Carries an exception's name, own fields and cause to clients and to calling entities.

import { deserializeValue, serializeValue } from "./clone.ts";
import { copyErrorWithoutFields, listErrorFields, parseError } from "./errors.ts";
import { replaceValue } from "./json.ts";
import { getSession } from "./session.ts";

/** Fields beyond this many serialized characters are omitted, so that they cannot displace the error itself. */
const MAX_FIELDS_LENGTH = 256 << 10;

/** What the host knows about a failed operation. */
interface Failure {
  code?: string;
  outcome?: string;
  remote?: boolean;
  overloaded?: boolean;
  retryable?: boolean;
  exceptionJson?: string | null;
}

/** Like the JSON of a result, except that it expands errors and omits circular references. */
function formatFields(exception: object): string {
  const ancestors: { value: unknown; replacement: unknown }[] = [];
  let valueCount = 0;
  return JSON.stringify(exception, function (this: Record<string, unknown>, key, converted: unknown) {
    // Shared references can make the JSON exponentially longer than the clone.
    if (++valueCount > MAX_FIELDS_LENGTH) throw new RangeError("the exception is too large");
    while (ancestors.length > 0 && ancestors.at(-1)?.replacement !== this) ancestors.pop();
    const value = this[key];
    if (ancestors.some((ancestor) => ancestor.value === value)) return undefined;
    const replacement =
      value instanceof Error
        ? { name: value.name, message: value.message, ...Object.fromEntries(listErrorFields(value)) }
        : replaceValue(key, typeof converted === "string" ? converted.toWellFormed() : converted);
    ancestors.push({ value, replacement });
    return replacement;
  });
}

/** What `formatFields` returns for a clone of `exception`, if that is an ordinary error without an object in a field. */
function formatFlatFields(exception: object): string | undefined {
  if (!(exception instanceof Error) || exception instanceof DOMException) return undefined;
  const name = `${exception.name}`;
  // A clone with this name has the field `errors`.
  if (name === "AggregateError") return undefined;
  const entries = [["name", name], ["message", `${exception.message}`], ...listErrorFields(exception)] as [
    string,
    unknown,
  ][];
  for (const entry of entries) {
    const [key, value] = entry;
    if (typeof value === "object" && value !== null) return undefined;
    entry[1] = typeof value === "string" ? value.toWellFormed() : replaceValue(key, value);
  }
  return JSON.stringify(Object.fromEntries(entries));
}

function formatClonedFields(clone: string): string {
  const copy = deserializeValue(clone) as object;
  return formatFields(copy instanceof Error ? copy : { ...copy });
}

/** Returns a copy of `exception` without the fields that cannot be cloned or do not fit into `budget`. */
export function selectFields(
  exception: object,
  budget = { length: MAX_FIELDS_LENGTH },
  ancestors: object[] = [],
): object {
  const isError = exception instanceof Error;
  const copy = isError ? copyErrorWithoutFields(exception) : {};
  for (const [key, field] of isError ? listErrorFields(exception) : Object.entries(exception)) {
    if (field === exception || ancestors.includes(field as object)) continue;
    let value = field;
    if (field instanceof Error) value = selectFields(field, budget, [...ancestors, exception]);
    else {
      const length = trySerialize(field)?.length ?? Infinity;
      if (length > budget.length) continue;
      budget.length -= length;
    }
    Object.defineProperty(copy, key, { value, enumerable: true, configurable: true, writable: true });
  }
  return copy;
}

function trySerialize(value: unknown): string | undefined {
  try {
    const json = serializeValue(value);
    return json.length <= MAX_FIELDS_LENGTH ? json : undefined;
  } catch {
    return undefined;
  }
}

/** Returns the argument of `EntityError::with_exception`. */
export function formatException(thrown: unknown): string {
  try {
    const exception = typeof thrown === "object" && thrown !== null ? thrown : new Error(String(thrown));
    const wholeClone = trySerialize(exception);
    const clone = wholeClone ?? serializeValue(selectFields(exception));
    if (clone.length > 2 * MAX_FIELDS_LENGTH) return "{}";
    const fields = (wholeClone && formatFlatFields(exception)) ?? formatClonedFields(clone);
    return `{"fields":${fields},"clone":${JSON.stringify(clone)}}`;
  } catch {
    // The caller still receives the description.
    return "{}";
  }
}

/** Returns what a failed entity call or `fetch` rejects with. */
export function createOperationError(description: string, failureJson: string): Error {
  const { exceptionJson, remote, outcome, ...defaults } = JSON.parse(failureJson) as Failure;
  const { clone } = JSON.parse(exceptionJson ?? "{}") as { clone?: string };
  const error = clone === undefined ? parseError(description) : (deserializeValue(clone) as Error);
  const followsWorkerd = clone !== undefined && getSession().entityClass.isDurableObject;
  for (const [key, value] of Object.entries({ ...(followsWorkerd ? {} : defaults), outcome })) {
    // In an `Entity`, `outcome` is a guarantee that a field of the same name must not replace.
    if (value === undefined || (key in error && (followsWorkerd || key !== "outcome"))) continue;
    // These describe one call. They are not enumerable, so that they do not travel on with a rethrown error.
    Object.defineProperty(error, key, { value, configurable: true, writable: true, enumerable: false });
  }
  return remote ? Object.assign(error, { remote }) : error;
}
