// Describes the evaluated entity classes to the analysis in `src/statelessness`.

import { classes, DurableObject, Entity } from "./classes.ts";

/** QuickJS gives each compiled function a `fileName`. */
function describeFunction(value: unknown): object {
  const module: unknown = Reflect.get(Function.prototype, "fileName", value);
  const text = Function.prototype.toString.call(value).toWellFormed();
  return { text, module: typeof module === "string" ? module : "" };
}

function describeMembers(prototype: object): object[] {
  const keys = Reflect.ownKeys(prototype).filter((key) => key !== "constructor");
  return keys.map((key) => {
    const descriptor = Reflect.getOwnPropertyDescriptor(prototype, key) ?? {};
    const functions = Object.values(descriptor).filter((value) => typeof value === "function");
    const kind = !("value" in descriptor) ? "accessor" : functions.length > 0 ? "method" : "value";
    return { name: String(key).toWellFormed(), kind, functions: functions.map(describeFunction) };
  });
}

/** Follows the constructors, which `new` runs, and the prototypes, which have the methods, together. */
function describeChain(construct: unknown, prototype: object | null): object[] {
  if (prototype === null || prototype === Object.prototype) return [];
  const isFunction = typeof construct === "function";
  const isBuiltIn = construct === Entity || construct === DurableObject;
  const link = {
    class: isFunction && !isBuiltIn ? describeFunction(construct) : null,
    isRegular: isFunction && construct.prototype === prototype,
    members: describeMembers(prototype),
  };
  const baseClass = isFunction ? Reflect.getPrototypeOf(construct) : null;
  return [...describeChain(baseClass, Reflect.getPrototypeOf(prototype)), link];
}

export function describeClasses(): string {
  const descriptions = Object.values(classes).flatMap((entityClass) => {
    if (entityClass === undefined) return [];
    const { name, construct, isDurableObject } = entityClass;
    const declaredSetting: unknown = Reflect.get(construct, "instancePerCall");
    if (declaredSetting !== undefined && typeof declaredSetting !== "boolean")
      throw new TypeError(
        `${name}.instancePerCall must be a boolean, but its type is ${typeof declaredSetting}`,
      );
    const durableMethods: unknown = Reflect.get(construct, "durableMethods");
    const hasDurableMethods = Array.isArray(durableMethods) && durableMethods.length > 0;
    const chain = describeChain(construct, construct.prototype as object);
    return { name, isDurableObject, declaredSetting, hasDurableMethods, chain };
  });
  return JSON.stringify(descriptions);
}
