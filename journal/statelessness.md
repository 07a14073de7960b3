# Finding stateless classes

**Problem.** A rollback ends the instance. On a shared instance that fails every waiting call, which 0.4.0 did not do. Most classes keep nothing in
memory, so they can have an instance per call without a declaration. A wrong "stateless" would silently drop a lock or a cache.

| Option | Result |
|---|---|
| Analyse modules in the bundler, and store a flag in the bundle | Not built. Existing deployments would have no flag. It must resolve imports, re-exports, CommonJS and mixins statically, and cannot see `Object.assign(A.prototype, …)`. |
| Observe at run time: freeze the instance, or look for fields after each call | Not built. The first write has already happened by then, and a `WeakMap` keyed by `this` is invisible. |
| Analyse the evaluated prototype chain when a node loads the bundle | **Chosen.** |

The first isolate of a load was already compiled from source and thrown away, so `Function.prototype.toString` gives the text of each class and
function there. oxc parses those texts. Inheritance, mixins and decorators have already run, and need no code. The bundle's format stays, so 0.4.0 nodes
load new deployments, and new nodes classify old ones.

The analysis is a list of allowed uses of `this`. Everything else shares. Three cases that a list of forbidden uses would have missed:

- `this.getter()` passes the instance to whatever function the getter returns.
- `super.valueOf()` returns the instance.
- `ctx.storage.sql.databaseSize` is a path from `ctx`, but not a constant.

**What it does not prove.** `ctx` may be passed to helpers, since `drizzle(this.ctx.storage)` is the common case. A helper could attach state to it.
At first only the class's own assignments and map keys were found. Five concurrent increments under `withLock(this.ctx, …)`, whose helper kept a mutex in a
`WeakMap` or in `ctx.mutex`, then all returned 1. Now any weak collection or assignment to a property of `ctx` in the application's own modules makes a class share. Packages are
exempt, since zod and drizzle have weak collections of their own. One `ctx` for all calls would need no analysis, but could neither bind steps nor be revoked. `accept()` and `ctx.step` are found by name in all modules, not by data flow, so a
helper whose parameter has another name than `ctx` escapes the deploy's refusal of `ctx.step`.

**Wrong guess.** I expected no deploy to need a refusal during an upgrade, since the format stays. But an old node ignores `instancePerCall`, and lacks
`getCall` and `storage`. A deploy now names such a use while the cluster's protocol version is below 4.

## `storage` at module level

`storage` could have been the entity's own object, behind a proxy. Then `const sql = storage.sql` inside one callback would keep that entity's
handle. Instead `storage`, `storage.sql` and `storage.kv` are constants that look the entity up on each operation. The async context was not used
either: a job that one entity queued can run in another's turn.

## Mutations that the seeded tests catch

| Mutation | Test |
|---|---|
| A tagged template may call a getter's result | `random_class_shares_exactly_if_its_calls_can_observe_each_other` |
| `withStorage` restores the outer storage in a promise job | `random_programs_write_only_their_own_database` |
