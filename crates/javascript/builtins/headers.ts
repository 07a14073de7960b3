// `Headers`.

import { PairCollection, type PairsSource } from "./url.ts";
import { convertToText, defineTag, requireArguments } from "./web-idl.ts";

const immutableHeaders = new WeakSet<Headers>();

/** The headers of a received message cannot be changed. */
export function makeImmutable(headers: Headers): void {
  immutableHeaders.add(headers);
}

function normalizeName(value: unknown): string {
  const name = `${value}`;
  if (!/^[\w!#$%&'*+.^`|~-]+$/.test(name)) throw new TypeError(`"${name}" is not a valid header name`);
  return name.toLowerCase();
}

function normalizeValue(name: string, value: unknown): string {
  const text = convertToText(value);
  // `trim` would also remove Unicode spaces.
  let [start, end] = [0, text.length];
  while (start < end && "\t\n\r ".includes(text[start])) start++;
  while (start < end && "\t\n\r ".includes(text[end - 1])) end--;
  const trimmedText = text.slice(start, end);
  if (/[\0\r\n]/.test(trimmedText))
    throw new TypeError(`the value of the header ${name} contains a line break or NUL`);
  return trimmedText;
}

export class Headers extends PairCollection {
  readonly #values = new Map<string, string[]>();

  static {
    defineTag(this);
    requireArguments(this, { append: 2, set: 2, delete: 1, get: 1, has: 1 });
  }

  constructor(source: PairsSource = []) {
    super();
    this.appendAll(source);
  }

  get #mutableValues(): Map<string, string[]> {
    if (immutableHeaders.has(this))
      throw new TypeError("the headers are immutable; copy them with new Headers()");
    return this.#values;
  }

  append(name: string, value: string): void {
    const key = normalizeName(name);
    this.#mutableValues.set(key, [...(this.#values.get(key) ?? []), normalizeValue(key, value)]);
  }

  set(name: string, value: string): void {
    const key = normalizeName(name);
    this.#mutableValues.set(key, [normalizeValue(key, value)]);
  }

  delete(name: string): void {
    this.#mutableValues.delete(normalizeName(name));
  }

  get(name: string): string | null {
    return this.#values.get(normalizeName(name))?.join(", ") ?? null;
  }

  getAll(name: string): string[] {
    if (normalizeName(name) !== "set-cookie") throw new TypeError('getAll() takes only "Set-Cookie"');
    return this.getSetCookie();
  }

  getSetCookie(): string[] {
    return [...(this.#values.get("set-cookie") ?? [])];
  }

  has(name: string): boolean {
    return this.#values.has(normalizeName(name));
  }

  entries(): IteratorObject<[string, string]> {
    const listPairs = (name: string): [string, string][] =>
      (name === "set-cookie" ? this.getSetCookie() : [this.get(name) ?? ""]).map((value) => [name, value]);
    return [...this.#values.keys()].sort().flatMap(listPairs).values();
  }
}
