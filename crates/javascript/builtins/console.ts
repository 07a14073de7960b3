// `console`, which writes to the node's log.

import { describeError } from "./errors.ts";
import { host } from "./host.ts";

const MAX_DEPTH = 4;
const MAX_ITEM_COUNT = 100;

function inspectValue(value: unknown, ancestors: unknown[] = []): string {
  if (typeof value === "string") return ancestors.length === 0 ? value : JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return `[Function ${value.name}]`;
  if (typeof value !== "object" || value === null || value instanceof RegExp) return String(value);
  if (value instanceof Error) return describeError(value);
  if (value instanceof Date) return String(value.toJSON());
  if (value instanceof ArrayBuffer || ArrayBuffer.isView(value))
    return `${value.constructor.name}(${value.byteLength} bytes)`;
  if (ancestors.includes(value)) return "[Circular]";
  if (ancestors.length >= MAX_DEPTH) return "[…]";

  const inspectChild = (child: unknown): string => inspectValue(child, [...ancestors, value]);
  const joinItems = <T>(items: T[], formatItem: (item: T) => string): string =>
    items.slice(0, MAX_ITEM_COUNT).map(formatItem).join(", ") + (items.length > MAX_ITEM_COUNT ? ", …" : "");
  if (Array.isArray(value)) return `[${joinItems(value, inspectChild)}]`;
  if (value instanceof Map || value instanceof Set)
    return `${value.constructor.name} [${joinItems([...value], inspectChild)}]`;
  return `{${joinItems(Object.entries(value), ([key, child]) => `${key}: ${inspectChild(child)}`)}}`;
}

export function formatValues(values: unknown[]): string {
  const [first, ...rest] = values;
  if (typeof first !== "string") return values.map((value) => inspectValue(value)).join(" ");
  const text = first.replace(/%[sdifoO]/g, (specifier) =>
    rest.length > 0 ? inspectValue(rest.shift()) : specifier,
  );
  return [text, ...rest.map((value) => inspectValue(value))].join(" ");
}

function createLogger(level: Parameters<typeof host.log>[0]): (...values: unknown[]) => void {
  return (...values) => host.log(level, formatValues(values).toWellFormed());
}

/** On workerd, these only inform an attached debugger. */
const DEBUGGER_METHODS =
  "clear count countReset dirxml group groupCollapsed groupEnd profile profileEnd time timeEnd timeLog timeStamp";

export const console = {
  ...Object.fromEntries(DEBUGGER_METHODS.split(" ").map((name) => [name, (): void => undefined])),
  debug: createLogger("debug"),
  log: createLogger("info"),
  info: createLogger("info"),
  dir: createLogger("info"),
  table: createLogger("info"),
  warn: createLogger("warn"),
  error: createLogger("error"),
  trace(...values: unknown[]): void {
    console.log(Object.assign(new Error(formatValues(values)), { name: "Trace" }));
  },
  assert(condition: unknown, ...values: unknown[]): void {
    if (!condition) console.error("Assertion failed:", ...values);
  },
};
