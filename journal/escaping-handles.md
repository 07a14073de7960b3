# Handles that escape a stateless class

Each call's own instance has its own `ctx`, so a lock under it excludes nothing. The analysis searched for code that attaches data to `ctx` by variable name, and missed packages, renamed parameters and `ctx.id`.

| Option | Result |
|---|---|
| Search more names and packages | Still a guess. Most bundles have some `WeakMap`. |
| Freeze `ctx` | It misses a map under `ctx`. |
| One `ctx` for all calls | Its caches would survive rollbacks, and an ended call's `ctx` could not be revoked. |
| Allow only uses that hand the object to no other code | Chosen. It needs only the class's own text. `drizzle(this.ctx.storage)` in a method now shares, unless the class declares otherwise. |

Only the last option was built. A class with durable methods is refused instead, because sharing would expose its steps to other calls' code.

## Which deployments get the rule

Changing a running deployment's instances at an upgrade would do the same, and hosts of two releases would disagree. The bundle therefore records its rules.

| Option | Result |
|---|---|
| The bundler writes a new field | A node of 0.5.0 would store it and ignore it, while upgraded nodes would obey it. |
| The bundler writes format 3 | No deploy would work during a rolling upgrade, and an older command would keep the bug. |
| A field of the deployment | A change of the peers' messages, and a bundle's hash would no longer identify its behaviour. |
| The receiving node writes format 3 once the cluster has protocol 5 | Chosen. A rollback restores the stored bundle, and so its rules. |
