# The audit of 0.3.0

Version 0.3.0 replaced the transaction rule, the scheduler, flow control and the clients, and added standbys, the change feed and
durable methods. Each was tested by its author. A model that had written none of them extended the
[independent audit](independent-audit.md) from the manual, and ran it. Every judgement here is model-labelled.

## Promises

The 25 earlier checks still run, P1 to P5 among them, and none was relaxed.

| Promise | Check | Not checked |
|---|---|---|
| X1 to X4 | Calls that arrive within 60 ms resume in one turn, and a quarter of them throw. Each reports the turn's id, and no id may be in both a success and an exception. The checks of `not_applied` and of retries cover their rows. | `storage.sync()`; a savepoint that wakes another call; `DurableObject` |
| Change feed | One consumer reads through random nodes. Each entity's sequences are consecutive from 1, and include those of all responses. Events are final rows, in order, and in the commit that the response named. | Shards, filters, `start=latest`, an expired cursor, the type `deletion` |
| Durable methods | A call with four steps has each row once or none at all, and one step key that no other call has. It finishes without a further request, also after its shared turn is rolled back. A keyed call never fails for good. | Abandonment after 20 resumptions; deletion and restore; `fetch` in a step |
| S1, S3 | The owner dies with its standby, or while the standby's cache is wiped, stale or corrupt. Every `Ledger` must then accept a write, and P1 to P4 must hold. | That a standby writes no object |
| S2 | Only through its effect on P1 to P4, after brief pauses and partitions | |
| Python client | Its calls, with all their retries and copies, count as single requests in every `Ledger` check. | `AsyncClient`, the TypeScript and Rust clients |
| C1, C2 | | Everything, including backups and forks of a cluster |

Also unchecked: quarantine, erasure, token expiry and scopes, client TLS, Amazon S3, and every figure of speed or scale.

## Runs

Nine nodes at three sites. Up to five local clusters ran at once, with their data in RAM, on 32 cores with a load average of about 100.

| Run | Build | Calls | Faults | Bursts | Violations |
|---|---|---|---|---|---|
| All scenarios, divided among three clusters | be4de6e, release | 438,985 | 38 | 10 | 1, finding 8 |
| Upgrade from 70c0a7b after a crash, with 289 KB unarchived on the busiest entity's host | the same | 25,120 | 5 | | 0 |
| Rolling upgrade from 70c0a7b | the same | 35,074 | 5 | | 0 |
| 11 virtual machines, two-core nodes, default settings | the same | 1,191,904 | 14 | 22 | 1, finding 8 |
| Standby faults, brief faults and restarts, with 1 s segments and more busy entities | the same | 437,349 | 24 | | 0 |
| The first row's failing cluster again, with its seed | 13ab9a8, debug | 275,224 | 14 | 3 | 1, finding 9 |

The machines had 4 power losses (of a node, a site, the object store, and all of them), 7 kills (of one node to all) and 3 pauses.
Two disks were emptied after three of these faults, and two were replaced by old copies after one. They had no network partition, and the export
from the bucket alone was checked only locally. Of their calls, 659,082 were refused as overload, and 20,142 went through the Python
client. Their feed had 417,776 changes.

No run lost an acknowledged write, gave a stale read, applied a refused call or left a gap in the feed. Metrics show that the new
mechanisms ran. In the first and fourth rows together, at least 511 durable calls were resumed, 110 entities were taken over from
prepared pages, and 95 reads of the disk cache failed and went to the object store.

## Finding 8: an interrupted export answered `internal`

A deletion, import or restore ends the snapshots of the old database. An export that had its snapshot but had not started its response
then failed with 500 `internal`, which no client retries. No fault is needed, only that race. Since 13ab9a8 the error is `unavailable`.
The race occurred twice in 1.6 million calls, so a clean run says little about the fix. The evidence is the test
`an_export_that_an_import_interrupts_fails_with_a_transient_error`, which forces the replacement.

## Finding 9: a durable call outlasted the audit's wait

One entity still had an unfinished durable call at the end of the audit's wait of 45 s. Rollbacks of the shared turn had cancelled that
call's last step. Each cancellation doubles the delay, so the attempts are due 0, 1, 3, 7, 15, 31, 63 and 127 s after the first failure.
The load ended after 69 s, and the wait after 124 s. The call's last row precedes that of the next request, which was sent after 127.6 s.
So the call finished once and without a request, at a time that fits the documented backoff. The attempts are not logged, so their
times are inferred.

The check is unchanged, and can report this again. Its wait should cover the longest documented delay, 256 s. The finding also shows that
other calls' exceptions count against a durable call's 20 resumptions, and can delay it by minutes.

## Controls and errors of the audit

There are now 28 checks and 54 doctored records, and all 54 are detected. On a build without durable methods, their check reported 944 violations.

- The first trial reported 582 false violations of the feed. It looked for the events of a `Document` in a final table, which only a
  `Ledger` has. Those events are now compared with the responses.
- A rehearsal on the machines was stopped unchecked, because its first fault fell into a burst that must have none.
- With 1 s segments, one `kill_owner_with_corrupt_standby` took 70 s, which looked like a slow failover. The audit had spent about a minute
  on corrupting 1,479 files, and every `Ledger` accepted a write 0.3 s after the kill.
