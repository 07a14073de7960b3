// Stack traces with source positions, and the text form in which an error leaves an entity.

import { host, loadModule } from "./host.ts";

export interface CallSite {
  getFileName(): string | null;
  getFunctionName(): string | null;
  getLineNumber(): number;
  getColumnNumber(): number;
}

const FRAME_PREFIX = "\n    at ";
const ERROR_CLASSES = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];

export function formatStackTrace(error: Error, callSites: CallSite[]): string {
  // The global stays undefined, so that a package's feature test selects its JavaScript fallback.
  if (error instanceof ReferenceError && error.message === "WebAssembly is not defined")
    error.message += ", because pindb runs only JavaScript; use a package's JavaScript build";
  let stack = Error.prototype.toString.call(error);
  for (const callSite of callSites) {
    const moduleName = callSite.getFileName();
    if (!moduleName || moduleName.startsWith("pindb:")) continue;
    const position = host.mapPosition(moduleName, callSite.getLineNumber(), callSite.getColumnNumber());
    stack += `${FRAME_PREFIX}${callSite.getFunctionName() ?? "<anonymous>"} (${position})`;
  }
  return stack;
}

function findFrames(text: string): string {
  const index = text.indexOf(FRAME_PREFIX);
  return index < 0 ? "" : text.slice(index);
}

/** Returns `Name: message`, followed by one line for each stack frame. */
export function describeError(error: unknown): string {
  const description =
    error instanceof Error
      ? Error.prototype.toString.call(error) + findFrames(String(error.stack))
      : loadModule("console").formatValues([error]);
  return description.toWellFormed();
}

/** Ends the instance, and fails its unanswered calls with `error`. */
export function abortInstance(error: unknown): void {
  host.abort(describeError(error), loadModule("remote-errors").formatException(error));
}

export function createError(name: string, message: string): Error {
  if (name === "AggregateError") return new AggregateError([], message);
  const error = new (ERROR_CLASSES.find((errorClass) => errorClass.name === name) ?? Error)(message);
  if (error.name !== name) error.name = name;
  return error;
}

/** Returns a copy of `error` that has only its name, its message, its stack and its effect on a step's retries. */
export function copyErrorWithoutFields(error: Error): Error {
  const [name, message] = [String(error.name), String(error.message)];
  const copy =
    error instanceof NonRetryableError ? new NonRetryableError(message, name) : createError(name, message);
  return Object.assign(copy, { stack: error.stack });
}

/** Lists the properties that a copy of `error` has besides its name, message and stack. */
export function listErrorFields(error: Error): [string, unknown][] {
  const keys = new Set([
    ...["cause", "errors"].filter((key) => Object.hasOwn(error, key)),
    ...Object.keys(error),
  ]);
  for (const key of ["name", "message", "stack"]) keys.delete(key);
  return [...keys].map((key) => [key, Reflect.get(error, key)]);
}

/** The inverse of `describeError`. */
export function parseError(description: string): Error {
  const frames = findFrames(description);
  const header = description.slice(0, description.length - frames.length);
  const [, name = "Error", message = header] = /^(\w*Error): (.*)$/s.exec(header) ?? [];
  const error = createError(name, message);
  error.stack = `${name}: ${message}${frames}`;
  return error;
}

/** A step that throws it makes no further attempt. */
export class NonRetryableError extends Error {
  constructor(message: string, name = "NonRetryableError") {
    super(message);
    this.name = name;
  }
}
