// `env.<Class>`: ids and stubs for calls to other entities.

import { host, loadModule } from "./host.ts";
import { defineTag } from "./web-idl.ts";
import { getSession } from "./session.ts";

/** A stub's arguments are a structured clone between these two strings, and its result is one too. */
export const CLONED_ARGUMENTS_PREFIX = '[{"$clone":';
export const CLONED_ARGUMENTS_SUFFIX = "}]";

/** Tells a stub's arguments from a client's object whose first key is `$clone`. */
export function isClonedArguments(json: string): boolean {
  return /^\[\{"\$clone":\[\d+,\["(Array|Object)"/.test(json);
}

/** The method through which a stub reaches the `fetch` handler. */
export const FETCH_METHOD = "$fetch";

/** The class under which the default export runs. No entity class has this name. */
export const WORKER_CLASS = "default";

export interface StubOptions {
  idempotencyKey?: string | null;
  maxStalenessMs?: number | null;
  minSequence?: number | null;
}

let getClassName: (id: EntityId) => string;

export class EntityId {
  readonly #className: string;
  readonly name: string;

  static {
    getClassName = (id) => id.#className;
    defineTag(this, "DurableObjectId");
  }

  constructor(className: string, name: string) {
    if (typeof name !== "string") throw new TypeError(`an entity name must be a string, not ${typeof name}`);
    this.#className = className;
    this.name = name;
  }

  equals(other: EntityId): boolean {
    return this.#className === other.#className && this.name === other.name;
  }

  toString(): string {
    return new Uint8Array(host.encodeText(this.name)).toHex();
  }
}

export class EntityNamespace {
  readonly #className: string;
  /** As on workerd, any value can then be a name, except that `undefined` counts as a missing argument. */
  readonly #isDurableObject: boolean;

  constructor(className: string, isDurableObject: boolean) {
    this.#className = className;
    this.#isDurableObject = isDurableObject;
  }

  idFromName(name: string): EntityId {
    return new EntityId(this.#className, this.#isDurableObject && name !== undefined ? `${name}` : name);
  }

  idFromString(hex: string): EntityId {
    if (typeof hex === "object") hex = String(hex);
    if (!/^([0-9a-f]{2})+$/i.test(hex))
      throw new TypeError(`"${hex}" is not the result of an id's toString()`);
    return this.idFromName(host.createDecoder("utf-8", true, true)(Uint8Array.fromHex(hex), true));
  }

  newUniqueId(options?: { jurisdiction?: string }): EntityId {
    if (options?.jurisdiction) throw new Error("jurisdictions are not supported");
    return this.idFromName(loadModule("crypto").crypto.getRandomValues(new Uint8Array(16)).toHex());
  }

  getByName(name: string, options?: StubOptions): object {
    return this.get(this.idFromName(name), options);
  }

  get(id: EntityId, options?: StubOptions): object {
    if (!(id instanceof EntityId)) throw new TypeError("get() takes an id; use getByName() for a name");
    if (getClassName(id) !== this.#className && getSession().entityClass.isDurableObject)
      throw new Error(`the id belongs to ${getClassName(id)}, not to ${this.#className}`);
    return loadModule("stub").createStub(this.#className, id, options);
  }

  static {
    defineTag(this, "DurableObjectNamespace");
  }
}
