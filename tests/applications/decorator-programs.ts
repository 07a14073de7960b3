// Generates random decorated classes, whose decorators log everything that they can observe.

export type DecoratorStyle = "experimental" | "standard";

/** "assign" and "define" are TypeScript without and with `useDefineForClassFields`. */
export type Language = "assign" | "define" | "javascript";

const STANDARD_PRELUDE = `
const log = [];
const describe = (value) => typeof value === "function" ? "function" : value && typeof value === "object" ? Object.keys(value).sort().join() : String(value);
const evaluate = (label, value) => (log.push("evaluate " + label), value);
const accesses = [];
const createDecorator = (label, replaces) => evaluate(label, (value, context) => {
  const { kind, name, access } = context;
  log.push(["apply", label, kind, String(name), context.static, context.private, describe(value), describe(access)].join(" "));
  context.metadata[label] = kind;
  if (access) accesses.push([label, context]);
  context.addInitializer(function () { log.push("initializer " + label + " " + typeof this + " " + this.isReplacement); });
  if (!replaces) return;
  const wrap = (original) => function (...values) { return label + "(" + describe(original.apply(this, values)) + ")"; };
  const init = function (initial) { log.push("init " + label + " " + typeof this); return label + "[" + initial + "]"; };
  if (kind === "class") return class extends value { static get isReplacement() { return true; } };
  if (kind === "field") return init;
  return kind === "accessor" ? { get: wrap(value.get), set: wrap(value.set), init } : wrap(value);
});`;

const EXPERIMENTAL_PRELUDE = `
const log = [];
const describe = (value) => typeof value === "function" ? "function" : value && typeof value === "object" ? Object.keys(value).sort().join() : String(value);
const evaluate = (label, value) => (log.push("evaluate " + label), value);
const accesses = [];
const createDecorator = (label, replaces) => evaluate(label, (target, key, descriptor) => {
  log.push(["apply", label, typeof target, String(key), describe(descriptor)].join(" "));
  if (!replaces || typeof descriptor === "number") return;
  if (key === undefined) return class extends target { static get isReplacement() { return true; } };
  if (descriptor === undefined) return { configurable: true, get: () => label, set(value) { log.push("set " + label + " " + value); } };
  for (const field of ["value", "get"]) {
    const original = descriptor[field];
    if (original) descriptor[field] = function (...values) { return label + "(" + describe(original.apply(this, values)) + ")"; };
  }
});`;

const EPILOGUE = `
const instance = new Subject("argument");
for (const [label, { kind, access, static: isStatic }] of accesses) {
  const object = isStatic ? Subject : instance;
  const value = access.get?.(object);
  log.push(["access", label, access.has(object), kind === "method" ? describe(value.call(object)) : value].join(" "));
  access.set?.(object, "assigned " + label);
}
const staticFields = Object.keys(Subject).filter((key) => "value" in Object.getOwnPropertyDescriptor(Subject, key));
log.push(Subject.isReplacement, instance.readMembers(), Object.keys(instance), staticFields.sort());
log.push({ ...Subject[Symbol.metadata ?? Symbol.for("Symbol.metadata")] });
export default log;`;

/** Returns a module whose default export is its log. The same arguments give the same module. */
export function generateProgram(seed: number, style: DecoratorStyle, language: Language): string {
  let state = Math.imul(seed + 1, 0x9e3779b1) >>> 0;
  const pick = <T>(...values: T[]): T => {
    state = (Math.imul(state, 1103515245) + 12345) >>> 0;
    return values[(state >>> 16) % values.length];
  };
  const isStandard = style === "standard";
  const hasComputedKeys = isStandard || language === "define";
  let decoratorCount = 0;
  const formatDecorators = (mayReplace = true): string =>
    Array.from(
      { length: pick(0, 1, 1, 2) },
      () => `@createDecorator("d${decoratorCount++}", ${mayReplace && pick(true, false)})${pick(" ", "\n")}`,
    ).join("");
  const formatParameter = (name: string): string => `${isStandard ? "" : formatDecorators()}${name}`;
  const typeAnnotation = language === "javascript" ? "" : ": unknown";

  const classDecorators = formatDecorators();
  const isReplaced = classDecorators.includes("true");
  // Without a decorated member, esbuild runs static initializers before the class's standard decorators.
  const members = classDecorators === "" ? [] : ['@createDecorator("first", false) first() {}'];
  const reads = [];
  for (let index = 0, memberCount = pick(1, 3, 6, 10); index < memberCount; index++) {
    const modifier = pick("", "", "static ");
    const canBePrivate = modifier === "" || !isReplaced;
    const [key, access] = pick(
      [`m${index}`, `.m${index}`],
      [`"m ${index}"`, `["m ${index}"]`],
      [hasComputedKeys ? `[evaluate("key ${index}", "m${index}")]` : `["m${index}"]`, `.m${index}`],
      canBePrivate ? [`#m${index}`, `.#m${index}`] : [`${index}`, `[${index}]`],
    );
    const prefix = (isStandard || !key.startsWith("#") ? formatDecorators() : "") + modifier;
    const value = `evaluate("value ${index}", "v${index} " + typeof this + " " + this.isReplacement)`;
    const read = `${modifier ? "getSubject()" : "this"}${access}`;
    const [member, expression] = pick(
      [`${prefix}${key}${typeAnnotation} = ${value};`, read],
      [`${prefix}${key}${typeAnnotation};`, read],
      [`${prefix}${canBePrivate ? "accessor " : ""}${key}${typeAnnotation} = ${value};`, read],
      [
        `${prefix}${key}(${key.startsWith("#") ? "" : formatParameter("value")}) { return super.inherited + ${value}; }`,
        `${read}()`,
      ],
      [`${prefix}async *${key}() {}`, `typeof ${read}()`],
      [`${prefix}get ${key}() { return ${value}; }`, read],
      [`${prefix}set ${key}(value) { log.push("set " + value); }`, `(${read} = "new")`],
      [`static { ${value}; }`, "0"],
    );
    members.push(member);
    reads.push(expression);
  }
  const constructor = pick("", `constructor(${formatParameter("value")}) { super(); log.push(value); }`);
  const body = `extends evaluate("base", Base) {
    ${constructor}
    ${members.join("\n")}
    readMembers() { return [${reads.join(", ")}].map(describe); }
  }`;
  const declarations = [
    `${classDecorators}class Subject ${body}`,
    `${classDecorators}export class Subject ${body}`,
  ];
  if (isStandard)
    declarations.push(
      `export ${classDecorators}class Subject ${body}`,
      `const Subject = ${classDecorators}class Subject ${body};`,
    );
  return `${isStandard ? STANDARD_PRELUDE : EXPERIMENTAL_PRELUDE}
    class Base { static get inherited() { return "static base "; } get inherited() { return "base "; } }
    const getSubject = () => Subject;
    ${pick(...declarations)}
    ${EPILOGUE}`;
}
