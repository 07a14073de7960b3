# Reusing sessions across entities

**Problem.** JavaScript and its bindings took 48 µs of a cold hold on a 4-core owner at 8,000 holds/s, and the profile of the interpreter
consisted of dependent loads. Half of the calls ran on a cached instance in one of 25 isolates, which their core had not cached. The other half
built a session, a `ctx` and an instance, and freed them again.

| Option for the objects | Result |
|---|---|
| Give the next entity the same `ctx` if the class is stateless | Not built. A stateless class may pass `ctx` to a helper. A `WeakMap` or a property under it would reach another entity, and a kept `ctx.storage.sql` would write to that entity's database instead of throwing. |
| Build the objects in Rust | Not built. It saves the interpreter's part only, and duplicates four constructors. |
| Reuse them if no code can tell them from new ones | **Chosen.** |

A snapshot records each object's shape, values and references from the others. When the session closes, it is reused only if all of these are
the same, no object has a weak reference, and the reference counts show no reference from outside. So the rule needs no analysis of the
application, and also covers the `ctx` of shared instances and `DurableObject`s. A session that has waited for an operation never qualifies.

| Option for the isolate | Result |
|---|---|
| Never keep an idle instance of a per-call class | Not built. Programs with one entity would lose a `ctx` or a counter in a module-level variable between two calls. The manual allows that, but nobody gains from it. |
| Keep one only while its entity has 32 waiting requests | The first prototype. The constant is fitted, and the instances that were cached before the load began stay in their isolates. |
| Keep none while the cache turns over, unless it has grown the heap | **Chosen.** The isolate of a dropped instance with a large module-level cache would be retired. |
