// Applies decorators. The bundler adds this module to an application that has any, so it imports nothing.
// `src/bundler/decorators.rs` generates the calls of `defineClass`, and oxc those of `decorate` and `decorateParam`.

type Callable = (this: unknown, ...parameters: unknown[]) => unknown;
type ElementKind = "accessor" | "field" | "getter" | "method" | "setter";
type Accessors = Record<"get" | "set", Callable>;
type Access = Record<"get" | "has" | "set", (object: object, value?: unknown) => unknown>;

interface ClassElement {
  kind: ElementKind;
  isStatic: boolean;
  isPrivate: boolean;
  decorators: Callable[];
  name: PropertyKey;
  /** `name`, or for a private element the temporary key of its functions. */
  key: PropertyKey;
  access: Access;
  /** In the order in which they run. */
  valueInitializers: Callable[];
  extraInitializers: Callable[];
  /** The decorated functions of a private element. */
  descriptor?: PropertyDescriptor;
  /** The value of a static `accessor`. */
  storedValue?: unknown;
}

/** The key of the empty static methods whose computed keys evaluate the decorators, in source order. */
const PLACEHOLDER_KEY = Symbol();

const DESCRIPTOR_FIELDS = { getter: "get", method: "value", setter: "set" } as const;

function checkFunction(value: unknown, description: string): Callable {
  if (typeof value !== "function")
    throw new TypeError(`${description} must be a function, but its type is ${typeof value}`);
  return value as Callable;
}

function defineValue(object: object, key: PropertyKey, value: unknown): void {
  Object.defineProperty(object, key, { value, configurable: true, enumerable: true, writable: true });
}

function runInitializers(initializers: Callable[], receiver: unknown): void {
  for (const initializer of initializers) initializer.call(receiver);
}

/** `addInitializer` works only until the decorator returns. */
function callDecorator(
  decorator: Callable,
  value: unknown,
  context: object,
  initializers: Callable[],
): unknown {
  let hasReturned = false;
  const addInitializer = (initializer: unknown): void => {
    if (hasReturned) throw new TypeError("addInitializer() was called after its decorator returned");
    initializers.push(checkFunction(initializer, "the argument of addInitializer()"));
  };
  try {
    return checkFunction(decorator, "a decorator")(value, { ...context, addInitializer });
  } finally {
    hasReturned = true;
  }
}

/** The state of one evaluation of a class. Its elements are numbered in source order. */
class ClassDefinition {
  readonly elements: ClassElement[] = [];
  /** The class, as its decorators have replaced it. */
  result!: object;
  readonly classInitializers: Callable[] = [];
  readonly #staticMethodInitializers: Callable[] = [];
  readonly #instanceMethodInitializers: Callable[] = [];
  readonly #name: string;
  readonly #decorators: Callable[];

  constructor(name: string, decorators: Callable[]) {
    this.#name = name;
    this.#decorators = decorators;
  }

  addElement(
    kind: ElementKind,
    isStatic: boolean,
    decorators: Callable[],
    nameValue: PropertyKey,
    privateAccess?: Access,
  ): symbol {
    const [name] = Reflect.ownKeys({ [nameValue]: undefined });
    const isPrivate = privateAccess !== undefined;
    const access: Access = privateAccess ?? {
      has: (object) => name in object,
      get: (object) => (object as Record<PropertyKey, unknown>)[name],
      set: (object, value) => ((object as Record<PropertyKey, unknown>)[name] = value),
    };
    const key = isPrivate ? Symbol() : name;
    this.elements.push({
      kind,
      isStatic,
      isPrivate,
      decorators,
      name,
      key,
      access,
      valueInitializers: [],
      extraInitializers: [],
    });
    return PLACEHOLDER_KEY;
  }

  /** Runs before the first static initializer, and returns the decorated class. */
  applyDecorators(original: Callable, privateStaticName?: string): object {
    Reflect.deleteProperty(original, PLACEHOLDER_KEY);
    if (typeof Object.getOwnPropertyDescriptor(original, "name")?.value === "string")
      Object.defineProperty(original, "name", { value: this.#name });
    const metadataKey =
      (Reflect.get(Symbol, "metadata") as symbol | undefined) ?? Symbol.for("Symbol.metadata");
    const inheritedMetadata = Reflect.get(Object.getPrototypeOf(original) as object, metadataKey) as
      object | undefined;
    const metadata = Object.create(inheritedMetadata ?? null) as object;

    const getRank = ({ kind, isStatic }: ClassElement): number =>
      (kind === "field" ? 2 : 0) + (isStatic ? 0 : 1);
    const elements = this.elements.filter((element) => element.decorators.length > 0);
    for (const element of elements.sort((left, right) => getRank(left) - getRank(right)))
      this.#decorateElement(element, element.isStatic ? original : (original.prototype as object), metadata);

    this.result = original;
    for (const decorator of this.#decorators.toReversed()) {
      const context = { kind: "class", name: this.#name, metadata };
      const replacement = callDecorator(decorator, this.result, context, this.classInitializers);
      if (replacement !== undefined)
        this.result = checkFunction(replacement, `the result of a decorator of ${this.#name}`);
    }
    if (this.result !== original && privateStaticName !== undefined)
      throw new TypeError(
        `a decorator cannot replace the class ${this.#name}, which has the static private member ${privateStaticName}`,
      );
    if (elements.length + this.#decorators.length > 0) defineValue(this.result, metadataKey, metadata);
    return this.result;
  }

  initializeMethods(receiver: unknown, isStatic: boolean): void {
    runInitializers(isStatic ? this.#staticMethodInitializers : this.#instanceMethodInitializers, receiver);
  }

  initializeValue(index: number, receiver: unknown, value: unknown): unknown {
    const { valueInitializers } = this.elements[index];
    return valueInitializers.reduce((current, initializer) => initializer.call(receiver, current), value);
  }

  finishElement(index: number, receiver: unknown): void {
    runInitializers(this.elements[index].extraInitializers, receiver);
  }

  defineStaticField(index: number, value: unknown): void {
    defineValue(this.result, this.elements[index].key, value);
  }

  #decorateElement(element: ClassElement, home: object, metadata: object): void {
    const { kind, key, name, isStatic, isPrivate } = element;
    const descriptor = (kind === "field" ? undefined : Object.getOwnPropertyDescriptor(home, key)) ?? {};
    const methodInitializers = isStatic ? this.#staticMethodInitializers : this.#instanceMethodInitializers;
    const initializers =
      kind === "field" || kind === "accessor" ? element.extraInitializers : methodInitializers;
    const description = `the result of a decorator of ${String(name)}`;
    if (isPrivate) {
      Reflect.deleteProperty(home, key);
      for (const [field, value] of Object.entries(descriptor))
        if (typeof value === "function")
          Object.defineProperty(value, "name", {
            value: `${field === "value" ? "" : `${field} `}${String(name)}`,
          });
    }

    for (const decorator of element.decorators.toReversed()) {
      const access: Partial<Access> = { ...element.access };
      if (kind === "setter") delete access.get;
      if (kind === "getter" || kind === "method") delete access.set;
      const context = { kind, name, static: isStatic, private: isPrivate, access, metadata };
      if (kind === "field") {
        const initializer = callDecorator(decorator, undefined, context, initializers);
        if (initializer !== undefined)
          element.valueInitializers.unshift(checkFunction(initializer, description));
      } else if (kind === "accessor") {
        const { get, set } = descriptor as Accessors;
        const result = callDecorator(decorator, { get, set }, context, initializers);
        if (result === undefined) continue;
        if (typeof result !== "object" || result === null)
          throw new TypeError(`${description} must be an object`);
        for (const field of ["get", "set", "init"] as const) {
          const value: unknown = Reflect.get(result, field);
          if (value === undefined) continue;
          const replacement = checkFunction(value, `${field} in ${description}`);
          if (field === "init") element.valueInitializers.unshift(replacement);
          else descriptor[field] = replacement;
        }
      } else {
        const field = DESCRIPTOR_FIELDS[kind];
        const replacement = callDecorator(decorator, descriptor[field], context, initializers);
        if (replacement !== undefined) descriptor[field] = checkFunction(replacement, description);
      }
    }
    if (isPrivate) element.descriptor = descriptor;
    else if (kind !== "field") Object.defineProperty(home, key, descriptor);
  }
}

/** Evaluates a class with standard decorators or `accessor` fields. */
export function defineClass(
  name: string,
  decorators: Callable[],
  evaluateClass: (definition: ClassDefinition) => void,
): object {
  const definition = new ClassDefinition(name, decorators);
  evaluateClass(definition);
  runInitializers(definition.classInitializers, definition.result);
  return definition.result;
}

/**
 * Applies `experimentalDecorators` to the class `target` or, with a `key`, to its member. `descriptor` is `null` for a
 * method or an accessor, and `undefined` for a field.
 */
export function decorate(
  decorators: unknown[],
  target: object,
  key?: PropertyKey,
  descriptor?: null,
): unknown {
  let result: unknown = target;
  if (key !== undefined)
    result = descriptor === null ? Object.getOwnPropertyDescriptor(target, key) : undefined;
  for (const decorator of decorators.toReversed() as (Callable | undefined)[])
    if (decorator)
      result = (key === undefined ? decorator(result) : decorator(target, key, result)) || result;
  if (key !== undefined && result) Object.defineProperty(target, key, result);
  return result;
}

export function decorateParam(index: number, decorator: Callable): Callable {
  return (target, key) => decorator(target, key, index);
}
