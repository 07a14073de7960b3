# A review of the fixes above the log

A model that wrote none of the fixes since version 0.2.0 tried them on local clusters with inputs of its own, and read the changes to
existing tests. All verdicts here are model-labelled. The figures are from debug builds on a busy machine.

## What held

| Subject | Input | Result |
|---|---|---|
| X1 to X4 | 6,000 random calls to 200 entities of one host, which shared promises, a lock and a batch through module-level variables. The host was killed after 5,000. | 4,742 successes had their writes, 659 `not_applied` calls had none, and none of 11,191 rows was repeated. |
| Change feed | The same run; seven shards; a restore, a deletion and a re-creation; a 12 s retention under load | Each entity's events equalled its rows, in order. The shards added up to the whole. |
| Table rebuilds | 8 scripts through 11 ways of running them | One fault, below. A pragma that runs only inside a nested transaction is ignored, as in SQLite. |
| Truncated dumps | 40 prefixes through four interfaces | None created an entity. |
| Data of version 0.2.0 | 400 keyed calls with alarms and key-value pairs, then SIGKILL for all processes before any segment was uploaded | All rows, alarms, results and sequences were there, and a new migration ran. |
| Programs of version 0.2.0 | Its tutorial, example, platform and libSQL tests, and its three clients | They pass. |
| Deploys | Changed literals, a statement added to a migration, a prepended migration, a renamed class, two rollbacks, six deploys under ordered calls | Refused, or correct |
| Clocks | Steps of +400 days, −2 hours and +90 s on the owner | Keys, `Date`, `unixepoch()` and forks by time were correct. |
| Bucket copy | A node on the copy with the id, ports and data directory of a stopped original node | It exited, and the original lost nothing. |
| Exports | Deleted keys of a table without rowids, FTS4, FTS5 prefixes, a dropped column, a stored result, a fork | No deleted text |
| Others | 16 programs that exhaust the stack or heap; 6,000 busy instances; writes in read-only requests; a listing from a paused owner | No crash or wrong answer |

`_pindb_schema` gained a column and kept version 2. That is deliberate: version 0.2.0 refuses any other version, and must serve
these entities during a rolling upgrade.

## Faults and their fixes

**A stored callback ran after `not_applied`.** Dropping the instance after every failure would rerun the constructor for each sold-out
error, and make that error `unknown` beside any waiting call. So QuickJS now tracks up to 64 live functions that the call created, and only
a survivor has that effect. A function in cyclic garbage would count too, so a heap under 8 MiB is collected first if the instance lives on.
That took such a failure from 1.9 ms to 2.4 and 2.7 ms. Plain data in a field is not tracked, since it is not the call's code.

**The feed skipped a log's lost first segments.** A record of what garbage collection has deleted would be a new format, which logs of
version 0.2.0 lack. The feed instead compares the checkpoints around the missing batches, and requires the next sequence of each entity that
changed. Only a cursor in such a range pays for that.

**A resend could turn `unknown` into `not_applied`.** The manual said to resolve an unknown outcome by resending with its key, but a 429
for the resend was `not_applied`. Each client was right about its own retries. With the caller's key, they now keep `not_applied` only for
errors that follow the key's lookup.

**A rebuild sent as one batch per statement deleted all child rows.** Its first batch, the pragma, succeeded without effect. It is now refused.

**`DELETE … LIMIT` and `UPDATE … LIMIT` ran only on workerd.** They were the main difference among 54 SQL statements and scripts. The amalgamation's
parser lacks their grammar, so a patch parses them inside `RETURNING`. Its first draft inserted a `NULL` token of length zero, for which SQLite
computed a span of length −1, and nodes crashed. With `*` instead, 14,000 runs of mutated statements passed under AddressSanitizer and `SQLITE_DEBUG`.
Still different: text that is not UTF-8 and a boxed `bigint` throw, and `(1e21).toString(7)` has other trailing digits, as the language allows.

**`deleteAll()` rewrote 75 bytes for each stored result in one commit,** which passes the limit at 1.8 million. It now takes 200,000 per commit.
With 1.1 million results the call took 0.28 s, and the five further commits 0.9 s. A failover between them leaves the older results unerased.

**Smaller ones.** `pindb status` on an isolated node called the others active. The WebSocket event timeout was not enforced. tungstenite
echoes a close frame and accepts no other reply, so the handler's reply is written past it.

## Not fixable

The main file of a WAL database with uncheckpointed commits was byte for byte that of the cleanly closed database before them. An upload
of that file alone cannot be refused without refusing every WAL database.

## Changed tests

| Change | Verdict |
|---|---|
| Expectations for rollbacks, foreign keys, erased results and refused deploys; the audit's race helper; the removed instance limit; the clients' route repair | They follow the changed rules. |
| Two deleted tests of unhandled rejections | Restored, with the results of X2 |
| The overload test only read another entity during the flood | It again writes to 20 others, with large arguments. |
| The random programs repeat refused retries since seed 110 | Right, since that 429 preceded the key's lookup. The loop had no bound, and now has one. |
