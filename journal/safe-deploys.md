# Safe deploys

## Problem

A unique index failed on one flight. The other flights had migrated, so `pindb rollback` was refused, and with `--force` they answered `schema_too_new`. No command served both.
Nothing could show the failure beforehand, and new code reached every entity at once.

## Compatible migrations

| Option | Verdict |
|---|---|
| Infer compatibility from the SQL | Refused. `UPDATE fares SET price = price * 100` changes no schema, and breaks the old code. |
| Down migrations | Refused. They are a second script that can fail on some entities, and they drop data. |
| Store the flag in each entity | It needs a new `_pindb_schema` format, and an operator could not declare it afterwards. |
| Store it in the deployment manifest, by index | Chosen. The runtime still compares hashes, so a host that has missed a deployment finds an unknown migration, and reloads as before. |

`rollback --force` declares the missing migrations compatible, and `deploy --force` does not. The latter also repairs edited migrations, and a forced deploy from a stale checkout
must not run on a schema that it has never seen.

`deleteAll()` rebuilt the schema from the class, and left the list of applied migrations. Under older code, that list would then have claimed migrations that the new schema lacked, and they would
never have run again. It now rewrites the list. The model in `partial_deployments.rs` covers that.

## Partial deployments

| Option | Verdict |
|---|---|
| A separate field in the manifest | It needs its own ids, its own rule for the collection of bundles, and its own version for a stale host. |
| Each step is an entry of the history, with `percent` | Chosen. Promotion and abort are ordinary deployments. The one new rule is that the history keeps the last full deployment. |
| A hash seeded by the deployment | It spreads the risk over rollouts, but a fixed version would reach other entities than those that have migrated. |
| The partition hash modulo 100 | Chosen. The key has it already. Without a partial deployment, a call pays one branch. |
| A new class runs the new code on all its entities | An abort would strand those entities. So a new class is refused. |

At first each step would have loaded both bundles again, which ends every instance, also the 99% outside the share. Instances are now compared by application, which a step reuses.

## Dry run

The first plan was a request to each entity, as `pindb migrate` sends, with a transaction that is rolled back. That activates dormant entities, and stops a hot flight for as long as its index takes.
The scan of `pindb query` already had private copies, pacing, cursors and failover, so the dry run is a second task of it. It prepares the commit without publishing it, because
deferred foreign keys and the limit on a commit's size fail only there.

Five nodes on one 32-core machine with a load average near 100, a debug build (opt-level 1), flights of 180 rows that were cached, and one unique index:

| Flights | `deploy --dry-run`, three runs |
|---|---|
| 100 | 90, 97, 102 ms |
| 3,000 | 282, 284, 294 ms |
| 30,000 | 1.64, 1.86, 2.03 s |

With one more flight of a million rows, one run took 1.46 s, and the real `pindb migrate` without a rate limit 5.4 s. A partial deployment, a raise and an abort took 65 to 83 ms each.
