// The deep comparison of `node:assert` and `util.isDeepStrictEqual`.

import { loadModule, viewBytes } from "../../host.ts";
import {
  isAnyArrayBuffer,
  isBoxedPrimitive,
  isCryptoKey,
  isKeyObject,
  isPromise,
  isTypedArray,
  isWeakMap,
  isWeakSet,
} from "../util/types.ts";
import { codecs } from "./codecs.ts";

declare module "../../host.ts" {
  interface LazyModules {
    "node/internal/crypto/keys": typeof import("./crypto/keys.ts");
  }
}

function isEnumerable(object: object, key: PropertyKey): boolean {
  return Object.prototype.propertyIsEnumerable.call(object, key);
}

/** Each argument is a `KeyObject` or a `CryptoKey`. */
function compareKeys(...keys: object[]): boolean {
  const { KeyObject } = loadModule("node/internal/crypto/keys");
  const [left, right] = keys.map((key) => (key instanceof KeyObject ? key : KeyObject.from(key)));
  return left.equals(right);
}

function isObject(value: unknown): value is object {
  return typeof value === "object" && value !== null;
}

export function isDeepEqual(actual: unknown, expected: unknown, isStrict: boolean): boolean {
  /** The pairs that are being compared. Meeting one again means a cycle. */
  const openPairs: [object, object][] = [];

  function listKeys(object: object): PropertyKey[] {
    const keys = isTypedArray(object)
      ? codecs.listNamedKeys(object, (object as Uint8Array).length)
      : Reflect.ownKeys(object);
    return keys.filter((key) => (isStrict || typeof key === "string") && isEnumerable(object, key));
  }

  function compareEntries(left: Map<unknown, unknown>, right: Map<unknown, unknown>): boolean {
    const unmatchedEntries = new Map(right.entries());
    return [...left.entries()].every(([key, value]) => {
      if (unmatchedEntries.has(key) && compare(value, unmatchedEntries.get(key)))
        return unmatchedEntries.delete(key);
      const match = unmatchedEntries
        .entries()
        .find((entry) => compare(key, entry[0]) && compare(value, entry[1]));
      return match !== undefined && unmatchedEntries.delete(match[0]);
    });
  }

  /** Compares what is not in enumerable properties. Both objects have the same class. */
  function compareInternals(left: object, right: never): boolean {
    const compareProperties = (...keys: string[]): boolean =>
      keys.every((key) => compare(Reflect.get(left, key), right[key]));
    if (Array.isArray(left)) return compareProperties("length");
    if (left instanceof Error) return compareProperties("name", "message", "cause", "errors");
    if (left instanceof RegExp) return compareProperties("source", "flags", "lastIndex");
    if (left instanceof Date || isBoxedPrimitive(left))
      return Object.is(left.valueOf(), (right as object).valueOf());
    if (ArrayBuffer.isView(left) || isAnyArrayBuffer(left))
      return codecs.compareBytes(viewBytes(left), viewBytes(right)) === 0;
    if (left instanceof Map || left instanceof Set)
      return compareProperties("size") && compareEntries(left as Map<unknown, unknown>, right);
    if (isKeyObject(left) || isCryptoKey(left)) return compareKeys(left, right);
    // Their content cannot be read, so each equals only itself.
    if (isPromise(left) || isWeakMap(left) || isWeakSet(left)) return false;
    return Object.prototype.toString.call(left) !== "[object URL]" || compareProperties("href");
  }

  function compare(left: unknown, right: unknown): boolean {
    if (Object.is(left, right)) return true;
    if (!isObject(left) || !isObject(right))
      // eslint-disable-next-line eqeqeq
      return !isStrict && !isObject(left) && !isObject(right) && left == right;
    if (Object.prototype.toString.call(left) !== Object.prototype.toString.call(right)) return false;
    if (isStrict && Object.getPrototypeOf(left) !== Object.getPrototypeOf(right)) return false;
    if (openPairs.some((pair) => pair[0] === left && pair[1] === right)) return true;
    openPairs.push([left, right]);
    const keys = listKeys(left);
    const isEqual =
      keys.length === listKeys(right).length &&
      compareInternals(left, right as never) &&
      keys.every(
        (key) => isEnumerable(right, key) && compare(Reflect.get(left, key), Reflect.get(right, key)),
      );
    openPairs.pop();
    return isEqual;
  }

  return compare(actual, expected);
}
