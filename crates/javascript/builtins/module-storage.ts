// `storage` of "pindb:runtime". Each operation looks up the entity whose `ctx.withStorage` callback is running, so a
// reference to `storage`, to its `sql` or `kv`, or to one of their methods belongs to no entity.

import { EntityStorage } from "./storage.ts";

type Operations = Record<string, (...parameters: unknown[]) => unknown>;

let activeStorage: EntityStorage | undefined;

/** No promise job can run before `callback` returns. */
export function runWithStorage<T>(entityStorage: EntityStorage, callback: () => T): T {
  if (typeof callback !== "function")
    throw new TypeError(`withStorage() takes a function, but the type of its argument is ${typeof callback}`);
  const outerStorage = activeStorage;
  activeStorage = entityStorage;
  try {
    return callback();
  } finally {
    activeStorage = outerStorage;
  }
}

function getActiveStorage(): EntityStorage {
  if (activeStorage === undefined)
    throw new Error(
      'storage from "pindb:runtime" is available only inside the callback of ctx.withStorage(), before its first await',
    );
  return activeStorage;
}

function forwardMethods(names: string[], getTarget: () => object): Operations {
  const operations: Operations = {};
  for (const name of names)
    operations[name] = (...parameters) => (getTarget() as Operations)[name](...parameters);
  return operations;
}

const methodNames = Object.entries(Object.getOwnPropertyDescriptors(EntityStorage.prototype))
  .filter(([name, descriptor]) => name !== "constructor" && "value" in descriptor)
  .map(([name]) => name);

export const storage = Object.freeze({
  ...forwardMethods(methodNames, getActiveStorage),
  kv: Object.freeze(forwardMethods(["delete", "get", "list", "put"], () => getActiveStorage().kv)),
  sql: Object.freeze({
    exec: (query: string, ...bindings: unknown[]) => getActiveStorage().sql.exec(query, ...bindings),
    get databaseSize(): number {
      return getActiveStorage().sql.databaseSize;
    },
  }),
});
