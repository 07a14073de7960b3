# Group commit

## Problem

One flight saturated at 26,500 holds/s. Each hold compared and checksummed about eight pages, which the next hold mostly changed again, and
took the log's lock for a record of its own. [An earlier group commit](call-cost.md#several-calls-in-one-commit-built-then-removed) was
removed because its calls shared one sequence.

Unless they are marked *quiet*, the figures are from a machine with a load average of 40 to 120, without link-time optimization. *Paired*
variants ran at the same time, from one binary with a switch. Rates then moved by a factor of three between runs, so only ratios mean anything.

## A record with a range of sequences

A record's metadata counts the earlier commits that it holds, and its events are separated by zero bytes. A single commit has the same
bytes as before. The change feed expands a record, and its cursor counts commits, so a page can end inside one. A restore to a sequence inside a
record is refused with the two nearest ones. Only the commits of application code share a record, so the state before an operator's SQL, import or deletion stays restorable.

A record that the end of its log cuts short can now have a *higher* last sequence than the commits that replace it. So replay and the
indexes of runs identify a record by its first sequence.

## How a call is undone

| Option | Gain on one flight | What ends the whole group |
|---|---|---|
| One SQLite transaction, no savepoints | 1.46× in a prototype with slices of 800 µs | Any rollback, and JavaScript cannot be run again invisibly |
| One SQLite transaction, a savepoint for each call | 1.26× in that prototype | `OR ROLLBACK`, an interrupt, a failed page fault, a database that is too large at the commit |
| **A SQLite transaction for each call, whose pages are only copied** | 1.13 to 1.18× with slices of 250 µs | Only the end of the log |

The prototype ran before [batches merged records](merged-records.md), which now yields the saving in bytes without groups. So the rows are not
comparable, and the first two were not built again.

A savepoint copies each page that a call changes, and so does a commit that hands its pages to the VFS. We chose the commit, because SQLite then checks deferred
foreign keys, flushes full-text indexes and handles every failure for each call, as before. Later transactions read the group's pages before the published
ones. At the end of the slice, each distinct page is compared and checksummed once.

The group is not part of any open transaction, so it can also be appended in the middle of a turn. That happens at the first interrupt check of a
long slice, and before a page is fetched from the archive. With one transaction, a call that ran for 30 s would have delayed the answers of those before it.

The log reserves 512 KiB when a group begins, and a commit joins only if whole pages would fit. So backpressure never refuses a group whose calls have
run. Without a reservation, or with a schema change or more than 64 pages, a commit gets its own record and its own refusal. A read or an exception inside a group needs no quorum round, since
the group's record is sent after it.

| Paired, one flight, three runs | Holds/s | CPU per hold, all servers | Bytes to the relays |
|---|---|---|---|
| Without groups | 19,093; 18,155; 13,560 | 96; 94; 99 µs | 729; 733; 717 |
| With groups | 22,532; 21,324; 15,303 | 84; 82; 89 µs | 712; 722; 733 |

## Other schemas

One entity got batches of keyed calls on 16 streams. The cells are the CPU time of all nodes in µs per call, without and with groups. The
last column also has the early check of arguments (below), and is one pair.

| Method | First version, two pairs | With the size target |
|---|---|---|
| Increments one counter | 54.5, 45.5; 51.5, 42.8 | 46.0, 35.5 |
| A transfer between 2 of 100,000 accounts, with an indexed entry | 104.5, 99.8; 109.3, 107.0 | 86.3, 83.3 |
| The same, half of them declined by a result | 76.8, 73.3; 81.8, 80.5 | 63.5, 55.5 |
| The same, half of them throw after their writes | 181.3, 192.0; 218.5, 212.8 | 148.0, 151.8 |
| Replaces a row of 4 KB | 170.0, 175.5; 162.0, 169.5 | 149.0, 155.0 |
| Replaces a row of 16 KB | 533.8, 605.0; 512.5, 647.5 | 433.8, 471.3 |

**Groups gain only where calls share pages.** With random pages or large rows they gain little or nothing. At first they cut the rate with rows of 16 KB by 35%,
because a record above `log.fragment_kib` is paced as bulk data. A group now ends before it is expected to pass 28 KiB. Our first estimate, in bytes per page,
failed its test: a small group has mostly pages with few changes. Bytes per commit work. The last column's loss at 16 KB came with groups of one commit, which no longer begin. That was not timed again.

## The serial path afterwards

| Part of a saturated flight's slices | Share |
|---|---|
| JavaScript and its bindings | 35% |
| SQLite's execution of the four statements | 14% |
| The idempotency key's lookup and row | 11% |
| SQLite's commit with the copies, and joining the group | 11% |
| The group's comparison, checksums and record | 10% |
| Queues, turn bookkeeping, arguments and the output gate | 19% |

No function has a tenth of it, and the entity's thread is busy for 97% of the time. The goal of 50,000 holds/s is **missed**: a quiet run of `f6dad109`, with
all other changes of this release, reached 29,990 holds/s at 72 µs, against 27,460 at 89 µs for 0.4.0.

Slices of 450 µs for an open group lowered the share of the slice's end from 8% to 4 or 5%, but the rate was 1.07 and 0.97 times as high in two pairs. They would
delay other entities, and were not kept.

| Change | Gain by itself |
|---|---|
| A record that finds the log's writer locked waits in a list, and the next group inherits the rest of its reservation | The entity's thread slept on that lock for 228 ms of 4 s, and now for 69 ms. The writer held it while it merged and compressed a batch. [It no longer does](cold-call-contention.md), and the list is gone. |
| Arguments of up to 64 KiB are validated and hashed before the call is queued | It moves 2.5% of the serial time to other threads, or 15% with arguments of 16 KB (profile). |
| An ordinary exception's fields are formatted without deserializing its clone | Describing exceptions fell from 33 to 26% of the serial time with half of the calls throwing (profile). It remains their largest cost. |
| SQLite no longer allocates 20 pages for each ephemeral table, as of `RETURNING` | That step fell from 3.2 to 0.9% of a transfer's serial time (profile). It also [exposed a global mutex](cold-call-contention.md). |

Five variants side by side at a load average of 100 could not rank the first two changes by rate: each varied by more than their expected gain.

## Wrong guesses

- We expected most of the prototype's gain. But the benchmark's hold ids and keys are random, so each call of a group still has pages of its own.
- We looked for the missing rate in CPU profiles, which do not show a sleeping thread. A profile of context switches found the lock at once.

## Tests

Random calls run with and without groups, and must give the same responses, sequences, events and final database. They have rollbacks of each kind, deferred foreign
keys, full-text tables, schema changes, large rows and events, refusals and failovers. 300 seeds passed, and the test catches reads that skip the group and groups that pass their
reservation. The simulation catches an output that leaves before its group is confirmed.
