// These methods visit every index of an array, and neither poll for interrupts nor allocate for a hole. On a
// sparse array, no limit would stop them.

const METHOD_NAMES =
  "concat copyWithin flat flatMap join reverse shift slice sort splice toLocaleString unshift";

/** A dense array of this length takes 1 GiB. */
const MAX_LENGTH = 2 ** 26;

for (const name of METHOD_NAMES.split(" ")) {
  const nativeMethod = Reflect.get(Array.prototype, name) as (...parameters: unknown[]) => unknown;
  const guardedMethod = function (this: unknown[], ...parameters: unknown[]): unknown {
    let length = this?.length;
    if (name === "concat") for (const value of parameters) if (Array.isArray(value)) length += value.length;
    if (length > MAX_LENGTH)
      throw new RangeError(`${name}() accepts at most ${MAX_LENGTH} elements, but the length is ${length}`);
    return nativeMethod.apply(this, parameters);
  };
  Object.defineProperties(guardedMethod, { name: { value: name }, length: { value: nativeMethod.length } });
  Reflect.set(Array.prototype, name, guardedMethod);
}
