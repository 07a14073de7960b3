# SQL that means what it means in SQLite

## Problem

All SQL runs inside a transaction that pindb opens, on a pooled connection. SQLite ties pragmas and change counters to a connection, and
ties the meaning of several statements to being outside a transaction. Version 0.2.0 kept a pragma for one internal transaction, so:

- libSQL's `migrate()` sends `PRAGMA foreign_keys=off` before `BEGIN`. The setting was lost, and a table rebuild deleted all 3 child rows.
- `PRAGMA foreign_keys=ON` took effect inside a transaction, so the second of two generated rebuilds cascaded.
- `pindb sql` removed `BEGIN` and `COMMIT` from a script, and so committed a truncated one.
- A baton could be used twice, and a stream read another stream's `last_insert_rowid()`.

## Decisions

The alternatives were rejected by reasoning, and none was built.

| Subject | Chosen | Rejected |
|---|---|---|
| Connection state | A small value per instance, stream, batch or migration. The pooled connection applies the difference before a statement. | A connection per stream holds up to 2 MiB and dies in a failover. Closing each connection whose settings changed, as before, would open one per call for a class that sets a pragma in its constructor. |
| Batons | The baton carries the state, a request number and the entity's sequence. The owner keeps the next number of 65,536 streams. Without a record it accepts a baton only if the sequence is unchanged. | Accepting every unknown stream repeats a write after a failover, which is when clients retry. Refusing every one ends idle streams needlessly. |
| Rolling upgrade | The state travels as a step whose condition is never true, and as stored SQL in the baton. Old nodes pass both through. | A new message needs a fallback path and two baton formats. |
| `DROP TABLE` after an ineffective `foreign_keys=OFF` | Refused inside `BEGIN`. Elsewhere it runs without actions, and the commit counts orphans. | SQLite's cascade deletes the rows that the author asked to keep. Refusing everywhere breaks Drizzle's Durable Objects migrator, which runs everything inside `transactionSync`. |
| Orphans while foreign keys are off | Allowed, except new ones in a migration, which runs unattended. | The old scan at every such commit refused ordinary dumps, and every rebuild of a database with one old orphan. |
| Hiding internal tables | A common table expression named `sqlite_master` is put before a query that names it. | The authorizer can blank a column but not remove a row. Replacing the table's name in the text changes the names of result columns. |
| Dumps | The command builds a local SQLite file and imports it. | On the owner, a dump needs writes to `sqlite_schema` and shadow tables, and would be one commit. |

Python 3.11's `iterdump()` of an FTS5 table inserts into the virtual table before SQLite knows it, and writes infinity as `Inf`. The loader
repairs both. On a four-node local cluster with a development build and a busy machine, one run each, a 31 MB dump took 1.1 s and 50 MiB
in the command, and a 308 MB dump 6.9 s and 85 MiB.

## What the comparisons found

workerd keeps settings for the object's life, and ignores `PRAGMA foreign_keys` after the first write of a turn. So `OFF; rebuild; ON` leaves
foreign keys off there for good. pindb follows a plain connection instead, and turns them on.

The differential test interleaves two streams and two SQLite connections on 150 random statements per seed. It passed 1,500 seeds, and runs 100.
It corrected these guesses:

- `defer_foreign_keys` set outside a transaction lasts into the next one. A failed `ROLLBACK` resets it, and so does an empty transaction.
- `SQLITE_DBSTATUS_DEFERRED_FKS` does not predict `COMMIT` exactly. It tests each of two counters for a positive value, and `COMMIT` tests their
  sum for zero. So pindb refuses a commit whose counters cancel out, and a commit with a negative counter fails but also ends the transaction.
- One seed differed because of the reference. If `SAVEPOINT a; PRAGMA user_version = 3` is a connection's first access, `ROLLBACK TO a` leaves
  plain SQLite 3.55 with an empty database, as a C program without pindb showed. pindb is not affected, because it always opens SQLite's
  transaction with `BEGIN`.

One difference is deliberate: `defer_foreign_keys = OFF` makes SQLite forget and commit its deferred violations, and pindb refuses that commit.
