# Prefetching an isolate's heap

**Problem.** The interpreter's samples were on dependent loads: a function's bytecode, a closure variable and its value, a shape, its hash
table, the property, and the value's reference count. A hold took 2 µs in the interpreter on a hot flight, and 5 µs on cold flights even with one
isolate for each core. A method that waits for a timer took over 70 µs there, because busy instances are spread over up to 32 isolates.

| Option | Result |
|---|---|
| Inline caches | Not built. They would save two of the five lines of a property lookup, and none of a closure variable or a call. QuickJS changes unshared shapes in place, so each cache would need invalidation. |
| Fewer isolates for busy instances | Not built. One interrupted turn would fail more entities. |
| Record the lines that a handler uses, and prefetch them before its later turns | **Chosen.** A wrong address cannot change a result. |

Recording replaces the interpreter's dispatch table, so other turns pay one load from the stack for each instruction. On a hot flight the
interpreter took 2.06 µs before and 2.03 µs after. The lines that native code uses are not recorded, and a waiting call's own objects have new addresses.

| JavaScript and bindings relative to storage ([method](session-reuse.md#measurements)) | Without | With |
|---|---|---|
| Cold holds | 0.39 | 0.37 |
| With Drizzle | 1.02 | 0.95 |
| On shared instances | 0.78 | 0.60 |
| With a timer | 3.00 | 2.09 |
| One flight at saturation, where nothing is prefetched | 0.41 | 0.43 |

The prefetches themselves take 0.6 µs of a cold hold. The addresses take at most 128 KiB for each isolate, outside the budget of the heaps.
