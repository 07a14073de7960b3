// `URL` and `URLSearchParams`, on the `url` crate.

import { host } from "./host.ts";
import { convertToText, defineTag, requireArguments } from "./web-idl.ts";

/** `src/host/url.rs`. */
const urlHost = host.loadExtension("url") as {
  parseUrl(input: string, base: string | undefined): string | undefined;
  getUrlComponent(href: string, component: string): string;
  setUrlComponent(href: string, component: string, value: string): string;
  parseQuery(query: string): [string, string][];
  encodeQueryComponent(text: string): string;
};

type Pair = [name: string, value: string];

export type PairsSource = Iterable<Iterable<unknown>> | Record<string, unknown>;

const COMPONENTS = [
  "protocol",
  "username",
  "password",
  "host",
  "hostname",
  "port",
  "pathname",
  "search",
  "hash",
];

/** The iteration methods that `URLSearchParams` and `Headers` share. */
export abstract class PairCollection {
  abstract entries(): IteratorObject<Pair>;
  abstract append(name: string, value: string): void;

  protected appendAll(source: PairsSource): void {
    for (const pair of Symbol.iterator in source ? source : Object.entries(source)) {
      const items = typeof pair === "string" ? [pair] : [...pair];
      if (items.length !== 2) throw new TypeError(`expected a name and a value, found ${items.length} items`);
      this.append(`${items[0]}`, `${items[1]}`);
    }
  }

  keys(): Iterator<string> {
    return this.entries().map((pair) => pair[0]);
  }

  values(): Iterator<string> {
    return this.entries().map((pair) => pair[1]);
  }

  forEach(callback: (value: string, name: string, collection: this) => void, thisArgument?: unknown): void {
    if (typeof callback !== "function") throw new TypeError("forEach() takes a function");
    for (const [name, value] of this.entries()) callback.call(thisArgument, value, name, this);
  }

  [Symbol.iterator](): Iterator<Pair> {
    return this.entries();
  }
}

function formatQuery(pairs: Pair[]): string {
  return pairs.map((pair) => pair.map((text) => urlHost.encodeQueryComponent(text)).join("=")).join("&");
}

function createMatcher(name: unknown, value?: unknown): (pair: Pair) => boolean {
  const [nameText, valueText] = [name, value].map(convertToText);
  return (pair) => pair[0] === nameText && (value === undefined || pair[1] === valueText);
}

/** The URL whose query a `URLSearchParams` reads and writes. */
const owners = new WeakMap<URLSearchParams, URL>();

export class URLSearchParams extends PairCollection {
  #ownPairs: Pair[] = [];
  #parsedHref: string | undefined;

  static {
    defineTag(this);
    requireArguments(this, { append: 2, set: 2, delete: 1, get: 1, getAll: 1, has: 1 });
  }

  constructor(source: PairsSource | string = "") {
    super();
    if (Object(source) === source) this.appendAll(source as PairsSource);
    else this.#ownPairs = urlHost.parseQuery(convertToText(source).replace(/^\?/, ""));
  }

  get #pairs(): Pair[] {
    const owner = owners.get(this);
    if (owner && owner.href !== this.#parsedHref) {
      this.#parsedHref = owner.href;
      this.#ownPairs = urlHost.parseQuery(owner.search.slice(1));
    }
    return this.#ownPairs;
  }

  set #pairs(pairs: Pair[]) {
    const owner = owners.get(this);
    if (owner) owner.search = formatQuery(pairs);
    this.#parsedHref = owner?.href;
    this.#ownPairs = pairs;
  }

  get size(): number {
    return this.#pairs.length;
  }

  *entries(): Generator<Pair, undefined> {
    // The iterator sees changes that are made while it runs.
    for (let index = 0; index < this.#pairs.length; index++) yield [...this.#pairs[index]];
  }

  append(name: string, value: string): void {
    const pairs = this.#pairs;
    pairs.push([convertToText(name), convertToText(value)]);
    this.#pairs = pairs;
  }

  delete(name: string, value?: string): void {
    const isMatch = createMatcher(name, value);
    this.#pairs = this.#pairs.filter((pair) => !isMatch(pair));
  }

  get(name: string): string | null {
    return this.getAll(name)[0] ?? null;
  }

  getAll(name: string): string[] {
    return this.#pairs.filter(createMatcher(name)).map((pair) => pair[1]);
  }

  has(name: string, value?: string): boolean {
    return this.#pairs.some(createMatcher(name, value));
  }

  set(name: string, value: string): void {
    const index = this.#pairs.findIndex(createMatcher(name));
    const others = this.#pairs.filter((pair) => pair[0] !== convertToText(name));
    this.#pairs = others.toSpliced(index < 0 ? others.length : index, 0, [
      convertToText(name),
      convertToText(value),
    ]);
  }

  sort(): void {
    this.#pairs = this.#pairs.toSorted(([left], [right]) => Number(left > right) - Number(left < right));
  }

  override toString(): string {
    return formatQuery(this.#pairs);
  }
}

function parseHref(input: unknown, base?: unknown): string | undefined {
  return urlHost.parseUrl(convertToText(input), base === undefined ? undefined : convertToText(base));
}

function rejectUrl(input: unknown): never {
  throw new TypeError(`Invalid URL: ${String(input)}`);
}

export class URL {
  #href: string;
  #searchParams: URLSearchParams | undefined;
  declare search: string;

  static {
    defineTag(this);
    for (const component of COMPONENTS) {
      Object.defineProperty(this.prototype, component, {
        configurable: true,
        get(this: URL): string {
          return urlHost.getUrlComponent(this.#href, component);
        },
        set(this: URL, value: unknown): void {
          this.#href = urlHost.setUrlComponent(this.#href, component, convertToText(value));
        },
      });
    }
  }

  static canParse(input: unknown, base?: unknown): boolean {
    return parseHref(input, base) !== undefined;
  }

  static parse(input: unknown, base?: unknown): URL | null {
    return URL.canParse(input, base) ? new URL(input, base) : null;
  }

  constructor(input: unknown, base?: unknown) {
    this.#href = parseHref(input, base) ?? rejectUrl(input);
  }

  get href(): string {
    return this.#href;
  }

  set href(value: string) {
    this.#href = parseHref(value) ?? rejectUrl(value);
  }

  get origin(): string {
    return urlHost.getUrlComponent(this.#href, "origin");
  }

  get searchParams(): URLSearchParams {
    this.#searchParams ??= new URLSearchParams();
    owners.set(this.#searchParams, this);
    return this.#searchParams;
  }

  toString(): string {
    return this.#href;
  }

  toJSON(): string {
    return this.#href;
  }
}
