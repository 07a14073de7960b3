// `env.<Class>`: ids and stubs for calls to other entities.

import { host, loadModule } from "./host.ts";
import type { Request, RequestOptions, Response } from "./http.ts";
import { getSession, waitForOperation } from "./session.ts";
import { enterTransaction } from "./transaction.ts";

/** A stub's arguments are a structured clone between these two strings, and its result is one too. */
export const CLONED_ARGUMENTS_PREFIX = '[{"$clone":';
export const CLONED_ARGUMENTS_SUFFIX = "}]";

/** The method through which a stub reaches the `fetch` handler. */
export const FETCH_METHOD = "$fetch";

export class EntityId {
  readonly name: string;

  constructor(name: string) {
    if (typeof name !== "string") throw new TypeError(`an entity name must be a string, not ${typeof name}`);
    this.name = name;
  }

  equals(other: EntityId): boolean {
    return this.name === other.name;
  }

  toString(): string {
    return new Uint8Array(host.encodeText(this.name)).toHex();
  }
}

async function callEntity(
  className: string,
  name: string,
  method: string,
  parameters: unknown,
): Promise<unknown> {
  const { deserializeValue, serializeValue } = loadModule("clone");
  const json = CLONED_ARGUMENTS_PREFIX + serializeValue(parameters) + CLONED_ARGUMENTS_SUFFIX;
  enterTransaction(getSession());
  return deserializeValue(await waitForOperation(host.callEntity(className, name, method, json)));
}

export class EntityNamespace {
  readonly #className: string;

  constructor(className: string) {
    this.#className = className;
  }

  idFromName(name: string): EntityId {
    return new EntityId(name);
  }

  idFromString(hex: string): EntityId {
    if (!/^([0-9a-f]{2})+$/i.test(hex))
      throw new TypeError(`"${hex}" is not the result of an id's toString()`);
    return new EntityId(host.createDecoder("utf-8", true, true)(Uint8Array.fromHex(hex), true));
  }

  newUniqueId(): EntityId {
    return new EntityId(new Uint8Array(host.generateRandomBytes(16)).toHex());
  }

  getByName(name: string): object {
    return this.get(new EntityId(name));
  }

  get(id: EntityId): object {
    if (!(id instanceof EntityId)) throw new TypeError("get() takes an id; use getByName() for a name");
    const callMethod = (method: string, parameters: unknown): Promise<unknown> =>
      callEntity(this.#className, id.name, method, parameters);
    const fetch = async (input: Request | string, options?: RequestOptions): Promise<Response> => {
      const http = loadModule("http");
      return http.unpackResponse(
        await callMethod(FETCH_METHOD, http.packRequest(new http.Request(input, options))),
      );
    };
    // `await` and `JSON.stringify` probe for `then` and `toJSON`, which must not become calls.
    return new Proxy(
      { id, name: id.name, fetch, then: undefined, toJSON: undefined },
      {
        get: (target, key): unknown =>
          typeof key === "symbol" || key in target
            ? Reflect.get(target, key)
            : (...parameters: unknown[]) => callMethod(key, parameters),
      },
    );
  }
}
