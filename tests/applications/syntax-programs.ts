// Modules whose default export must be the same with pindb's bundler as with esbuild.

export const SUPPORT_FILES = {
  "values.json": '{ "a": 1 }',
  "text.txt": "text",
  "colors.ts": "export const enum Color { Red = 1, Green = Red << 1 } export type Shape = string;",
  "effect.ts":
    "export const unused = 1; (globalThis as any).effectCount = ((globalThis as any).effectCount ?? 0) + 1;",
  "experimental-default.ts":
    "const tag = (value: any, key?: string) => { (key ? value.constructor : value)[key ?? 'tag'] = 1; }; @tag export default class { @tag x = 1; }",
  "default-class.js": "const tag = (value, { name }) => { value.tag = name; }; export default @tag class {}",
  "named-default-class.js":
    "const tag = (value, { name }) => { value.tag = name; }; @tag export default class A { static self = A; }",
  "decorated.cjs":
    "const double = () => (value) => value * 2; exports.A = class { @double x = 2; accessor y = 3; };",
};

/** They are valid as JavaScript and as TypeScript. */
export const STANDARD_PROGRAMS = {
  exports: `
    import Anonymous from "./default-class.js";
    import Named from "./named-default-class.js";
    import { A } from "./decorated.cjs";
    export default [Named.tag, Named.self === Named, typeof Anonymous.tag, new A().x, new A().y];`,
  persist: `
    const stored = new Map();
    function persist(_, context) {
      context.addInitializer(function () {
        stored.set(context.name, this[context.name]);
        Object.defineProperty(this, context.name, { get: () => stored.get(context.name), set: (value) => stored.set(context.name, value) });
      });
    }
    class Counter { @persist count = 1; next = this.count++ }
    const counter = new Counter();
    counter.count += 5;
    export default [[...stored], counter.next];`,
  metadata: `
    const key = Symbol.metadata ?? Symbol.for("Symbol.metadata");
    const mark = (_, { name, metadata }) => { metadata[name] = true; };
    class A { @mark a() {} }
    class B extends A { @mark b() {} }
    export default [A[key], B[key], B[key].a, Object.getOwnPropertySymbols(A).length];`,
  "accessor-pair": `
    const double = (original) => function (value) { return 2 * original.call(this, 2 * value); };
    class A {
      #stored = 1
      @double get #value() { return this.#stored }
      @double set #value(value) { this.#stored = value }
      @double get value() { return this.#value }
      set value(value) { this.#value = value }
    }
    const a = new A();
    a.value = 3;
    export default a.value;`,
  "invalid-decorators": `
    let addLater;
    const attempts = [
      () => class { @(() => 1) x; }, () => class { @(() => 1) x() {} }, () => class { @(() => 1) accessor x; },
      () => class { @(() => ({ get: 1 })) accessor x; }, () => @(() => 1) class {}, () => class { @(1) x; },
      () => class { @((_, context) => context.addInitializer(1)) x; },
      () => (class { @((_, context) => { addLater = context.addInitializer; }) x; }, addLater(() => {})),
    ];
    export default attempts.map((attempt) => { try { attempt(); } catch (error) { return error.name; } });`,
  "private-setter": `
    class A { set #a(value) {} static set #b(value) {} static check(object) { return [#a in object, #b in object]; } }
    export default [A.check(new A()), A.check(A), A.check({})];`,
  "line-endings":
    "#!/usr/bin/env node\r\nconst double = () => (value) => value * 2;\r\nclass A {\r\n@double // é\r\nx = 1\r\n}\r\nexport default new A() // end",
  "import-attributes": `
    import values from "./values.json" with { type: "json" };
    import text from "./text.txt" with { type: "text" };
    export default [values, text];`,
  using: `
    const log = [];
    const open = (name) => ({ [Symbol.dispose ?? Symbol.for("Symbol.dispose")]: () => log.push(name) });
    async function run() {
      using a = open("a"), empty = null;
      for (using b of [open("b")]) log.push("loop");
      await using c = open("c");
      throw new Error("thrown");
    }
    export default run().catch((error) => [log, error.message]);`,
};

export const TYPESCRIPT_PROGRAMS = {
  "typed-decorators": `
    const add = <T,>(amount: T) => (_: unknown, __: unknown) => (value: any) => value + amount;
    const keep = (_: unknown, __: unknown): void => {};
    interface Named { name: string }
    @keep abstract class Base<T> implements Named {
      abstract name: string;
      abstract accessor size: number;
      declare hidden: T;
      @add<number>(1) protected readonly a?: number = 1;
      @keep private accessor b: number = 2;
      @keep c!: number;
      run(value: string): string;
      @keep run<U>(value: U): U | number { return this.b; }
    }
    namespace Space { @keep export class Inner extends Base<number> { name = "inner"; override accessor size = 1; } }
    export default [new Space.Inner(), new Space.Inner().run(""), new Space.Inner().size];`,
  enums: `
    import { Color, type Shape } from "./colors.ts";
    const outer = 5;
    enum A { X, Y = X + 4, Z, "with space" = outer, Text = \`a\${"b"}\`, Copy = Text, Length = "abc".length, Negative = -1 }
    enum A { Later = Z * 2 }
    const enum B { X = A.Y, Y = 1 / 0, Z = 2 ** 33 | 1 }
    declare const enum C { X = 7 }
    enum Self { Self = 1, Other = Self + 1 }
    function local() { enum A { X = 9 } return A; }
    export default [A, B.X, String(B.Y), B.Z, Color.Green, Self, local()];`,
  "enum-of-text-variable": `
    const text = "a";
    enum A { X = text, Y = \`\${text}b\` }
    export default [A.X, A.Y];`,
  namespaces: `
    namespace A.B { export let count = 1; export const { x, y: [z] } = { x: 1, y: [2] }; export function add() { return ++count; } }
    namespace A { export enum E { X = 1 } export import Alias = A.B; }
    namespace A { export const e = E.X; }
    import Short = A.B;
    function f() { return 1; }
    namespace f { export const extra = 2; }
    class K {}
    namespace K { export const extra = 3; }
    Short.count = 10;
    export default [A.B.add(), A, f.extra, K.extra];`,
  "unused-import": `
    import { unused } from "./effect.ts";
    const count = (globalThis as any).effectCount ?? 0;
    delete (globalThis as any).effectCount;
    export default count;`,
  "initializer-scope": `
    class A { "a b" = 1; 2 = 2; [\`c\${1}\`] = 3; static s = this.name.length; static { this.t = this.s + 1; } static u = this.t; }
    export default [new A(), A.s, A.u];`,
  "computed-field-key": `
    let count = 0;
    const classes = [];
    for (let index = 0; index < 2; index++) classes.push(class { ["k" + count++] = 1; ["u" + count++]: number; static ["s" + count++] = 2; });
    export default [count, classes.map((Class) => [Object.keys(Class)])];`,
  "erased-types": `
    const f = <T,>(value: T) => value, g = f<number>, object = { a: { b: 1 } } as any;
    (object.a.b as number)++;
    (<any>object).c! = 2;
    function h(this: unknown, a?: number, ...rest: number[]): asserts a {}
    declare global { var declared: number }
    declare function missing(): void;
    export default [g(1) satisfies number, object, h.length, object.x?.y!.z, typeof missing];`,
  "parameter-properties": `
    class Base { constructor(public a = 1, protected b?: number) {} }
    class A extends Base { constructor(private c: number, readonly d = c + 1) { const early = c * 2; super(early); } }
    export default Object.entries(new A(1)).sort();`,
};

export const EXPERIMENTAL_PROGRAMS = {
  members: `
    const log: unknown[] = [];
    const record = (target: any, key?: string, descriptor?: unknown): any => void log.push([typeof target, key, typeof descriptor]);
    const replace = (value: any): any => class extends value { static isReplacement = true; };
    @replace export abstract class A {
      @record declare declared: number;
      @record abstract missing: number;
      constructor(@record private readonly value: number) {}
      static create() { return (A as any).isReplacement; }
    }
    function define() { class B { @record x = 1; } return B; }
    define();
    export default [log, A.create(), new (A as any)(1)];`,
  positions: `
    import Anonymous from "./experimental-default.ts";
    const log: unknown[] = [];
    const record = (_: unknown, key?: string): any => void log.push(key ?? "class");
    namespace Space { @record export class A { @record static s = 1; @record x = 2; } export const a = new A(); }
    switch (1) { case 1: class B { @record static s() {} @record x() {} } }
    class C { @record static s = C.name.length > 0; @record x = new (class { y = 1; })(); create() { @record class D { @record z = 3; } return new D(); } }
    export default [Object.keys(Anonymous), Space.a, Space.A.s, C.s, new C().create(), log];`,
  "import-for-decorator": `
    import Named from "./named-default-class.js";
    const log: unknown[] = [];
    class A { @((..._: unknown[]) => void log.push(Named.tag)) x() {} }
    export default log;`,
};

/** esbuild departs from the proposal in these, so the TypeScript compiler gives the expected results. */
export const PROPOSAL_PROGRAMS = {
  "state-per-evaluation": `
    const add = (amount) => () => (value) => value + amount;
    const classes = [];
    for (const amount of [1, 2]) classes.push(class { @add(amount) x = 10; @add(amount) static y = amount; });
    export default classes.map((Class) => [new Class(), Class.y]);`,
  nested: `
    const names = [];
    const record = (_, { name }) => void names.push(name);
    const replace = (value) => class extends value { static isReplacement = true; };
    @replace class Outer {
      @record static inner = @record class Inner { @record static self = this; own = this; };
      static read = () => [this.isReplacement, { self() { return this.isReplacement; } }.self(), new (class { x = this.isReplacement; })().x];
      @record create() { return new (@replace class { @record x = \`\${Outer.isReplacement}\`; })(); }
    }
    const inferred = @record class {};
    export default [new Outer().create(), Outer.read(), Outer.inner.self === Outer.inner, names, typeof inferred];`,
  "class-names": `
    const keep = () => {};
    @keep class A { static self = A; }
    class B { @keep x; }
    const C = class { @keep x; }, object = { D: @keep class {} };
    export default [A.name, B.name, C.name, object.D.name, (@keep class E {}).name];`,
  "class-decorator-order": `
    const log = [];
    const replace = (value) => (log.push("decorator"), class extends value { static isReplacement = true; });
    @replace class A { static { log.push(this.isReplacement); } static create() { return new A(); } }
    export default [log, A.create() instanceof A];`,
};
