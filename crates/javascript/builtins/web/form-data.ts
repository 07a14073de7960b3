// `FormData`.

import { convertToText, defineTag, requireArguments } from "../web-idl.ts";
import { Blob, File } from "./blob.ts";

type Value = File | string;
type Entry = [name: string, value: Value];

function createEntry(name: unknown, value: unknown, fileName: unknown): Entry {
  const key = convertToText(name);
  if (!(value instanceof Blob)) return [key, convertToText(value)];
  if (value instanceof File && fileName === undefined) return [key, value];
  const options = { type: value.type, lastModified: value instanceof File ? value.lastModified : undefined };
  // workerd names a blob after its field.
  return [key, new File([value], fileName === undefined ? key : fileName, options)];
}

export class FormData {
  #entries: Entry[] = [];

  static {
    defineTag(this);
    requireArguments(this, { append: 2, set: 2, delete: 1, get: 1, getAll: 1, has: 1 });
  }

  append(name: string, value: unknown, fileName?: string): void {
    this.#entries.push(createEntry(name, value, fileName));
  }

  set(name: string, value: unknown, fileName?: string): void {
    const entry = createEntry(name, value, fileName);
    const index = this.#entries.findIndex(([key]) => key === entry[0]);
    this.#entries = this.#entries.filter(([key]) => key !== entry[0]);
    this.#entries.splice(index < 0 ? this.#entries.length : index, 0, entry);
  }

  delete(name: string): void {
    const deletedKey = convertToText(name);
    this.#entries = this.#entries.filter(([key]) => key !== deletedKey);
  }

  get(name: string): Value | null {
    const expectedKey = convertToText(name);
    return this.#entries.find(([key]) => key === expectedKey)?.[1] ?? null;
  }

  getAll(name: string): Value[] {
    const expectedKey = convertToText(name);
    return this.#entries.filter(([key]) => key === expectedKey).map(([, value]) => value);
  }

  has(name: string): boolean {
    const expectedKey = convertToText(name);
    return this.#entries.some(([key]) => key === expectedKey);
  }

  *entries(): Generator<Entry> {
    for (let index = 0; index < this.#entries.length; index++) yield [...this.#entries[index]];
  }

  keys(): Iterator<string> {
    return this.entries().map(([key]) => key);
  }

  values(): Iterator<Value> {
    return this.entries().map(([, value]) => value);
  }

  forEach(callback: (value: Value, name: string, form: this) => void, thisArgument?: unknown): void {
    if (typeof callback !== "function") throw new TypeError("forEach() takes a function");
    for (const [name, value] of this.entries()) callback.call(thisArgument, value, name, this);
  }

  [Symbol.iterator](): Iterator<Entry> {
    return this.entries();
  }
}
