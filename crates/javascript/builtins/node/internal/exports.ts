// The default export of a Node.js module, which is also what `require` returns.

/** Copies the named exports of `namespace` to `target`. A module calls it with its own namespace, in its last statement. */
export function collectExports(namespace: object, target: object = {}): object {
  for (const name of Object.getOwnPropertyNames(namespace))
    if (name !== "default") Reflect.set(target, name, Reflect.get(namespace, name));
  return target;
}
