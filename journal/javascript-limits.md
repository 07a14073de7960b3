# Making QuickJS's limits hold

We assumed that an interrupt handler, a limited allocator and `set_max_stack_size` were enough. They were not. Each case
below is in `crates/javascript/tests/javascript/limits.rs`.

| Program | What happened | Fix |
|---|---|---|
| An async method that allocates without end | The out-of-memory error became a rejection with the value `null`, and the turn ended normally. | One refused allocation fails the turn. |
| `for (;;) try { sql.exec(endless) } catch {}` | Still running after 30 s with a limit of 100 ms. The first guess, that each statement used its own time slice, was wrong: a debugger showed the loop in the interpreter. QuickJS discards an interrupt that lands in the stack trace hook. | The handler removes the hook. |
| `for (;;) new Promise(() => { for (;;); })` | The constructor turns the "uncatchable" interrupt into a rejection. | The handler sets the stack limit to one byte, so that every further call fails. |
| The same, after that fix | Still endless. We guessed that the poll always hit the same instruction, and randomized its phase, which did not cure it. The cause was `rquickjs`'s `parallel` feature: it moves the stack limit at each call from Rust, here the rejection tracker's. A recursion that rejects promises could have overflowed the thread's stack the same way. | The feature is off. An isolate moves between threads as a whole, and sets its stack limit once per turn. |

Three more guards come from reading the engine, not from a failure: the random phase stays, the allocator polls for
interrupts on large blocks, and the handler grants memory for its own error.

QuickJS polls every 10,000 calls or loop iterations, so a loop over a slow built-in could still pass the CPU limit by that
many iterations. [The independent review](independent-review.md) fixed that.

## Built-ins that never poll

We believed that `Array(2 ** 32 - 1).includes(1)` could not be interrupted. QuickJS's source polls there, and a test confirms it.
Twelve other array methods do not poll. Patching the engine would mean carrying a copy of it, and a signal cannot safely leave C
code, so those methods refuse a length above 2^26, which within the default heap only a sparse array can have. Sparse arrays nested
in `flat`, and a quadratic `indexOf` on strings, remain.

We believed that only such a call's own entity waits, because the scheduler replaces its worker. But a turn that was already long
kept its background permit, of which a host with one or two workers has one, so every other turn of over a millisecond waited too.
A holder now loses its permit after 50 ms without a check.

## Nesting

oxc's parser has no depth limit, and a stack overflow aborts the process.

| Option | Result |
|---|---|
| Count brackets first | It misses `!!!…` and `a=>a=>…`. It is what the bundler does, since nothing else can read TypeScript. |
| Size the stack by the length of the source | A 16 MiB bundle would need gigabytes. Not built. |
| **Compile with QuickJS first** | Its parser checks its stack. It costs a second compilation of each module with async code. |

Both parsers build `a+a+…` in a loop, so the tree's depth is checked too. A node refused 14 patterns at 2 million levels each.
Since modules are [no longer rewritten](javascript-transactions.md), a node parses them only with QuickJS, and compiles a second time only to explain a failure.

## Crashes

Three inputs were known to end the process. About 170 further inputs with deep nesting or an exhausted heap found the last two rows.
Each row is in `crates/javascript/tests/javascript/crashes.rs`.

| Input | Cause | Fix |
|---|---|---|
| Chains of iterator helpers, and `instanceof` on a chain of bound functions | The recursion bypasses QuickJS's stack check. | A patch adds two checks. |
| `bind` at the heap limit | QuickJS dereferences the null pointer of a failed allocation. | A patch, and a soft limit: the allocator requests an interrupt and grants 16 MiB more, so few failure paths ever run. |
| Symbols that are chained through a `WeakMap` or a `FinalizationRegistry` | Freeing recurses, and cannot throw. | A patch frees them in a loop. |
| 400 common table expressions that each nest 900 operators | SQLite's separate limits on nesting multiply. | SQLite's allocator fails once half of the thread's stack is used. |

The first plan was to grant every block under 64 KiB. But `JSON.parse` never polls, and could then allocate gigabytes, so the
excess is a budget for blocks of any size. For SQLite, lower nesting limits would refuse ordinary statements, and would have
to be chosen for each pair of constructs. A chain of 900 triggers and a sum of 990 terms still run.
