// `Headers`.

import { PairCollection, type PairsSource } from "./url.ts";
import { convertToText, defineTag, requireArguments } from "./web-idl.ts";

/** Returns headers with a received message's `pairs`, whose names are in lower case. Nothing is validated. */
export let createReceivedHeaders: (pairs: string[][], isImmutable: boolean) => Headers;

/** Like `entries`, without the order. */
export let listHeaderPairs: (headers: Headers) => string[][];

function normalizeName(value: unknown): string {
  const name = `${value}`;
  if (!/^[\w!#$%&'*+.^`|~-]+$/.test(name)) throw new TypeError(`"${name}" is not a valid header name`);
  return name.toLowerCase();
}

function normalizeValue(name: string, value: unknown): string {
  const text = convertToText(value);
  if (!/[\0\r\n]|^[\t ]|[\t ]$/.test(text)) return text;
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
  #isImmutable = false;

  static {
    createReceivedHeaders = (pairs, isImmutable) => {
      const headers = new Headers();
      const values = headers.#values;
      for (let index = 0; index < pairs.length; index++) {
        const pair = pairs[index];
        const list = values.get(pair[0]);
        if (list === undefined) values.set(pair[0], [pair[1]]);
        else list.push(pair[1]);
      }
      headers.#isImmutable = isImmutable;
      return headers;
    };
    listHeaderPairs = (headers) => {
      const pairs: string[][] = [];
      headers.#values.forEach((values, name) => {
        if (name === "set-cookie") for (const value of values) pairs.push([name, value]);
        else pairs.push([name, values.join(", ")]);
      });
      return pairs;
    };
    defineTag(this);
    requireArguments(this, { append: 2, set: 2, delete: 1, get: 1, has: 1 });
  }

  constructor(source?: PairsSource) {
    super();
    if (source === undefined) return;
    // No list of values is changed in place, so a copy can share them.
    if (#values in source) source.#values.forEach((values, name) => this.#values.set(name, values));
    else this.appendAll(source);
  }

  get #mutableValues(): Map<string, string[]> {
    if (this.#isImmutable) throw new TypeError("the headers are immutable; copy them with new Headers()");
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
