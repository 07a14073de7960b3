# The audit of the optimizations in 0.3.0

After the [fourth audit](fourth-audit.md), about 90 commits changed the product for speed. They added direct JavaScript calls, patches
to QuickJS and SQLite, in-place commits, the dropping of idle entities, moves off saturated hosts, and faster takeovers and restarts.
A model that had written none of them read their diff from a2ad7a8, extended the audit and ran it. Every judgement here is model-labelled.

## What the audit lacked

| Promise | New scenario or check | Still unchecked |
|---|---|---|
| C1, C2 | Five nodes with the ids of running ones serve a copy of the bucket. No original may lose its log, exit or get a write from them. A relay that starts on the copy must exit, with its files unchanged. | Backups and forks of a cluster |
| Dropped entities | 1,800 more tables stay below the size at which a host drops them. | |
| S1 for an owner's disk cache | All nine caches are damaged or deleted under load, or are damaged, old or another node's at a restart. | A file that has another file's valid content |
| Moves off a saturated host | The owner is confined to one busy core. | |
| Erasure | No export has the padding of an overwritten or deleted row. | The bucket and the disk caches after the retention window |
| Token expiry | Every node accepts a token until 0.5 s before its expiry, and none accepts it 0.5 s after it, also with wrong clocks. | The closing of its WebSockets |

There are now 51 scenarios, 32 checks and 61 doctored records, all of which are detected. Quarantine, token scopes, client TLS, Amazon S3,
and the TypeScript and Rust clients remain outside the audit.

## Runs

Each cluster had nine nodes at three sites. Up to four local clusters shared 32 cores. "Small caches" means `host.cache_mib=2` and
`host.max_cached_instances=4`.

| Run | Build | Calls | Faults | Violations |
|---|---|---|---|---|
| 11 virtual machines, small caches | earlier | 1,051,627 | 7 | 0, and one error of the audit |
| 11 virtual machines, 1 s segments, five restarts of all hosts | 4f929c1 | 1,349,101 | 10 | 0 |
| All scenarios, small caches | f36d9d2 | 589,389 | 46 | 1, finding 11 |
| All scenarios | d9a299b | 608,118 | 46 | 0 |
| Upgrade from 70c0a7b after a crash | d9a299b | 76,572 | 6 | 0 |
| Rolling upgrade from 70c0a7b | d9a299b | 89,842 | 6 | 0 |
| 11 virtual machines, default settings | d9a299b | 1,300,620 | 8 | 0 |
| All scenarios, small caches | 825da01 | 900,411 | 46 | 0 |

The last run on machines had these faults: a saturated host; a site cut off; a one-way partition; a pause; a power loss of two hosts, which
returned with empty disks; a kill of two, which returned with old disks; a kill of all hosts; and a power loss of all hosts and the
object store, one after another within 10 s. Of its calls, 614,113 were refused as overload. It moved at least 34 partitions off saturated hosts.
In the table's last run, at least 22,505 databases were dropped, and 6,405 reads of a disk cache failed.

The simulation passed 8,000 seeds, and 6,000 more with the runtime, on 825da01 and on a build without 127e5c9. They had 427,000 faults.
A random program that adds, deletes, redefines and freezes properties returned the same JSON as on Node.js for 3,000 seeds, which
exercises the cache of shapes and the encoder for small objects.

## Finding 10: other clients' load failed a durable call for good

Since df111ec, a SQL statement's memory beyond 2 MiB counts against the budget of all requests. When that budget was full, SQLite
reported `out of memory`. That is a SQL error, so application code could catch it, no client retried it, and it ended a durable call
between two steps. Reading the diff raised the suspicion, and 70 waiting calls of 1 MB each confirmed it on a node with
`node.memory_mib=768`. Since 4f929c1 the shortage fails the whole transaction as an overload, and a durable call is resumed. A statement
that can never fit still gets the SQL error.

## Finding 11: a refusal with an unknown outcome

The manual says that `overloaded` has the outcome `not_applied`. A node forwarded a keyed call to an owner that was then lost, and
the successor refused the second attempt. The outcome was rightly `unknown`, but the code stayed. The same held for a call that had
committed before the host refused it memory. Since 825da01 both get `unavailable`. The race occurred once in six million calls, so a
clean run says little. The test `memory_that_other_requests_hold_causes_only_transient_errors` forces the second case, and both share one function.

## Finding 12: the simulation did not know that a durable call can be abandoned

Two of 2,300 seeds with the runtime reported a durable call that never finished. In both, the hosts had abandoned calls after 20 resumptions
without a new step. The simulated application resets its instance in about one step of a hundred, and a reset counts against every durable call
that is running. That limit is documented, so the checker was wrong. It now exempts a call only if it has itself counted 20 runs since the
call's last committed step, and no more calls than the hosts have abandoned. Both seeds then pass. The limit remains a weakness: other calls that keep resetting an
instance can use up a durable call's resumptions.

## Wrong guesses and errors of the audit

- The review expected faults in the attribution of writes before a direct call is tracked, in the eviction of a page during an in-place commit, in a
  prefetched copy that arrives after its entity was written and dropped, and in alarms that load beside first calls. The code handles each.
- The clones first exited at start-up, because that check reached the original nodes through a simulated partition. The check for C1 reported that it had checked
  nothing. The originals are now paused during the clones' first start.
- Twice, a fault delayed the creation of a token beyond its lifetime of 3 s, and the audit took the correct `bad_request` for a violation.
- File operations in the audit's own process took over a minute for 15,000 files, because each waited for the interpreter's lock.

## After the last fix

Another model repeated all 51 local scenarios and both upgrades at `20a313f`: 811,289 calls, 58 faults and no violation. It also read `540aa14`, and agreed that the old check
contradicted the manual. The new one is slightly less strict than the manual, because it counts runs that another call's rollback cancelled, and abandonments of the whole cluster.
