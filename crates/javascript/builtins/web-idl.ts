// The conversions and class attributes that all Web APIs share.

/** Converts to Web IDL's `USVString`. Unlike `String(value)`, it refuses a symbol. */
export function convertToText(value: unknown): string {
  return `${value}`.toWellFormed();
}

/** Converts an optional dictionary argument. */
export function convertToOptions<T extends object>(options: T | null | undefined): Partial<T> {
  if (options === undefined || options === null) return {};
  if (Object(options) !== options) throw new TypeError(`options must be an object, not a ${typeof options}`);
  return options;
}

/** Throws if `options` has a key outside `names`. Unlike a Web API, pindb's own do not ignore a misspelled option. */
export function checkOptionNames(subject: string, options: object | undefined, names: string[]): void {
  for (const key in options)
    if (!names.includes(key))
      throw new TypeError(
        `${subject} has the options ${names.slice(0, -1).join(", ")} and ${names.at(-1)}, but not ${key}`,
      );
}

export function rejectFeature(name: string): never {
  throw new TypeError(`${name} is not supported`);
}

const platformObjects = new WeakSet<object>();

/** Keeps `object`, and the objects that inherit from it, from being cloned without their private state. */
export function markPlatformObject<T extends object>(object: T): T {
  platformObjects.add(object);
  return object;
}

export function isPlatformObject(value: object | null): boolean {
  while (value !== null && !platformObjects.has(value)) value = Object.getPrototypeOf(value) as object | null;
  return value !== null;
}

/** Sets `Symbol.toStringTag`, and marks the instances as platform objects. */
export function defineTag(target: { prototype: object; name: string }, tag = target.name): void {
  Object.defineProperty(target.prototype, Symbol.toStringTag, { value: tag, configurable: true });
  markPlatformObject(target.prototype);
}

/** Defines each name as its index, on the class and on its instances. */
export function defineConstants(target: { prototype: object }, names: string[]): void {
  for (const [value, name] of names.entries())
    for (const owner of [target, target.prototype])
      Object.defineProperty(owner, name, { value, enumerable: true });
}

/** Makes each method throw if it receives fewer arguments than its count. */
export function requireArguments(target: { prototype: object }, counts: Record<string, number>): void {
  for (const [name, count] of Object.entries(counts)) {
    const method = Reflect.get(target.prototype, name) as (...parameters: unknown[]) => unknown;
    Reflect.set(target.prototype, name, function (this: unknown, ...parameters: unknown[]): unknown {
      if (parameters.length < count)
        throw new TypeError(`${name}() requires ${count} arguments, but received ${parameters.length}`);
      return method.apply(this, parameters);
    });
  }
}
