# Compiling decorators

**Problem.** Without `useDefineForClassFields`, oxc moved a field into the constructor and dropped its decorator. `@Persist` stored nothing, and the deploy succeeded.

## Standard decorators

| Option | Result |
|---|---|
| oxc's transform | Absent from 0.146, the last version for Rust 1.95, and from 0.158. 0.166 has it, and needs Rust 1.99. Reconsider it when the toolchain moves. |
| swc's transform | Not built or timed. It brings a second parser, syntax tree and code generator, with their own nesting limits and source maps, into a build that is already too slow. |
| esbuild as a program | The binary must be self-contained. |
| A rewrite of the source text | **Chosen.** |

QuickJS has private fields and static blocks, so nothing else has to be lowered. Each decorated member gets an empty static method whose computed key
evaluates its decorators. No expression moves, so evaluation order, scope and line numbers stay. The helpers are a module of the bundle.

The class ends up inside an arrow function, so `await` or `yield` in a decorator, a key or `extends` is refused. Private static members cannot move to a class
that a decorator returns, so that combination fails to load.

## `experimentalDecorators`

oxc's transform is used. I expected it to match TypeScript. Random programs found that it does not:

| oxc 0.146 | Now |
|---|---|
| Decorates members in source order, not instance members first | Sorted |
| Drops the decorators of an `abstract` field and, when it assigns fields, of a static field; passes `null` for a quoted key | The decorators move to a `declare` field |
| Passes `null` for a computed key when it assigns fields | Refused |
| Generates a syntax error for `accessor "a b"`, and for a quoted method after a computed field | The keys become computed |

## Where esbuild is not the oracle

I expected esbuild 0.28 to follow the proposal. It departs in these cases, where pindb follows the proposal:

- Inside a class that a decorator replaces, the class's name refers to the original.
- With only a class decorator, static initializers run before it.
- A class that is evaluated in a loop shares its temporary variables.
- A decorated `accessor` is enumerable, and one that is static throws once the class is replaced.

`tests/applications/bundler.test.ts` takes the first three from the TypeScript compiler. With `PINDB_SEED_COUNT=250`, 1,747 of 1,750 random programs gave
esbuild's results, and esbuild crashed on the other 3.

One esbuild behaviour is kept although TypeScript differs: without `useDefineForClassFields`, a class with standard decorators assigns `undefined` to its
fields that have no initializer.

## The audit of other syntax

Silently wrong before, and now refused with a line: an import attribute that contradicts the file's type, an enum that merges across blocks of a
namespace, and a field's initializer that names a variable which the constructor also declares. `verbatimModuleSyntax` was ignored, which dropped the
effects of unused imports, and is now followed. `using`, other enums and namespaces, import aliases and parameter properties gave esbuild's results.

The random programs also found that QuickJS answered `#name in object` with false for a setter without a getter. Patch 49 fixes that.
Swapping the order of static and instance decorators in the helper makes the test fail.
