# An independent audit of the promises

`pindb chaos` and the simulation were written together with the code that they test, and they check only plain calls and
reads. A model that had written none of pindb therefore listed the promises of the manual, and wrote its own client,
application and checker without reading the project's: [tests/audit](../tests/audit/README.md).

## Design

A search for a linearization is exponential in the requests of unknown outcome, and a run has about 10,000. So the
application appends rows, and its final table is the order against which everything else is checked. This was chosen by
reasoning; no search was built. Each row has a nonce from `random()`, because a retry would otherwise hide a lost write by
creating the same row again. Deletion, import and restore break the append-only order, so a second class is checked by
replaying its responses in the order of their sequences.

## Promises

| Source | Checked | Not checked |
|---|---|---|
| guarantees, protocol, relays | P1 to P5; the bound on unarchived bytes; service after the faults | The bound in time; who is refused first; blocked recoveries and `accept-loss`; a monotonic clock that stops |
| http-api, runtime | `not_applied`; idempotent retries of calls and SQL; atomic batches; rising sequences; quorum reads; alarms that fire untouched and not after deletion | Expiry of keys; retry intervals of alarms; scheduling |
| applications | Rollback before and after an await, in a helper and of a savepoint, with its calls and messages; the output gate for entity calls and WebSockets | The gate for `fetch`; close codes; `blockConcurrencyWhile`; `DurableObject`; Rust entities |
| data-tools | Listing, export, import, deletion, restore and fork by sequence, Hrana transactions | Restore by time; alarms and keys in a restored database |
| security, deployment | Token creation and revocation; a deploy switches every host; each migration runs once | Scopes, client TLS, secrets, `pindb rollback` |
| archive | The bucket alone holds every write; `archive verify` | Damaged objects; the end of the retention window; Amazon S3 |
| placement | Correct answers through drains, moves, splits and graceful restarts | That no call fails in a move; relay choice; adding and removing nodes |
| limits, clients, performance | | Everything |

## Runs

Nine nodes and the dev profile throughout. The local runs shared a busy 32-core machine.

| Run | Calls | Faults | Violations |
|---|---|---|---|
| First trial | 10,073 | 2 | Finding 1 |
| All 22 faults | 102,125 | 22 | Findings 2 and 3 |
| The same, with 16 MiB of spill files and a 4 s bound on archive lag (191 backlog refusals) | 117,057 | 22 | 0 |
| Moves, drains, pauses and graceful restarts | 141,379 | 24 | 0 |
| Restarts of every process, on 0960cd8 | 53,779 | 15 | 41, finding 4 |
| The same, with the fix | 43,686 | 15 | 0 |
| All faults, on 3ac9f0c | 182,541 | 22 | 0 |
| All faults, on 6361c3d | 167,070 | 22 | 0 |
| All faults, on 06d1d16 | 166,147 | 22 | 0 |
| 11 virtual machines, 3 sites, default settings, on 6361c3d | 278,654 | 18 | 0 |

The machines had 8 power losses (3 of all nodes, 1 of the object store; 2 followed by empty disks), 3 pauses, 4 partitions
(2 one way), three full disks at once, a clock 5 minutes behind, and 20% packet loss. The export from the bucket and the
refusal without a quorum were checked only locally. No run in the table lost an acknowledged write or gave a stale read.

## Findings

| | What happened | Cause | Fix |
|---|---|---|---|
| 1 | All 176 exceptions after an await committed their writes. | The audit built its bundle from the OpenAPI schema. Rollback depends on a wrapper that only the command line's bundler added. | The node adds it when it loads a bundle. |
| 2 | 25 calls between entities ran on old code, up to 2 s after a deploy returned. | Old code that awaits another entity accepts calls from entities, to avoid a deadlock. The manual said that new calls wait. | The manual states the exception, and the checker allows exactly that. |
| 3 | A host that had been cut off during a deploy answered the permanent `schema_too_new` for an entity that another host had migrated. | It took its own deployment to be current. | 0960cd8: it reads the deployment first, and answers 503 if it was behind. |
| 4 | A revocation or deploy reported no pending node, while other nodes accepted the token or ran the old code. | A node that had just started asked only the nodes that it had heard of. | 3ac9f0c: it compares its directory with the registrations in the bucket. |

Three earlier runs with 68 faults missed finding 4, which needs a change just after all nodes restart. It showed up in the
control run below, as 13 violations that lost disks could not explain.

Two relatives of it were seen in the code, but neither reproduced nor fixed. A listing takes the sites that it must cover from
the node's directory, so it could omit a site that the node has not heard of and whose hosts own no default partition. And a node at
its very first start loads the tokens before it registers, so it can miss a concurrent change until its next read, which follows at once.
The listing now reads the placement groups from the object store.

## The checker can fail

Every run doctors its own record in 26 ways, at least one for each of the 19 checks, and all 26 are detected. As a control with
real loss, all nine disks were put back by a second, four times, which is beyond what P1 promises. The checker reported 888
acknowledgements of lost writes, 1,361 violations for WebSocket messages, 106 for entity calls, 71 for alarms and 306 for data tools.

The checker was also wrong once: it reported WebSocket writes through an isolated node as acknowledged without a quorum. That
node was only a proxy to the owner's client port, which the simulated isolation leaves open. The runtime's author, also a model,
checked that correction and the one for finding 2.

## The second audit

Another model that had written none of pindb read the audit, and extended it to the changes since 0.1.0.

| Change | Check |
|---|---|
| Rollback before `finally` | Exceptions through `finally`, `.then` and `Promise.all` leave no write. Three kinds of handler keep the write. |
| Ordered entity calls, batch linger | Up to 64 unawaited writes and reads queue at one entity, and must arrive once and in order. |
| Keyed import, restore and fork | Sent twice at once, and again after appends that a second application would discard. |
| Throttling, 413, streaming checkpoints | Commits of 1 to 32 MB, and an object store that takes one put a second. |
| Compact idle entities, omitted header page | 480 tables with overwrites, deletions and schema changes are compared with a model, also from the bucket alone. |
| The tail's upload during the lease | Pauses and partitions of 300 to 900 ms, alone and followed by the owner's death. |

No metric shows that a batch lingered, that an entity was compact or that a prepared tail was used, so the audit only creates
their conditions. It does not check the throttle's delay, the rotation of the cluster secret, the rebuilding of an index, or an
upgrade. Its client sends about 1,000 calls a second, so it does not test overload.

Release builds throughout. The local runs had their data in RAM, and shared a busy 32-core machine.

| Run | Commit | Calls | Faults | Violations |
|---|---|---|---|---|
| Trial of the brief faults | about 0bff226 | 20,809 | 3 | 0 |
| All faults but backpressure | about 0bff226 | 179,638 | 25 | 0 |
| Brief faults and backpressure, 2 s segments (at least 396 throttled commits) | about 0bff226 | 196,664 | 20 | 0 |
| All faults, 4 MiB cache, 48 MiB of spill files and of relay disk, 2 s segments (at least 929 throttled commits, 34 answers of 413) | cebbd8d | 276,439 | 26 | 0 |
| Moves, drains, pauses, partitions and graceful restarts | 9efdb9a | 258,096 | 24 | 0 |
| 11 virtual machines | 9efdb9a | 324,722 | 19 | 99, finding 5 |
| Only clock skew, 300 ms segments | 9efdb9a | 72,776 | 12 | 26, finding 5 |
| The same | 4ede3c2 | 67,450 | 12 | 0 |
| With three kills among the skews | 9efdb9a | 34,989 | 12 | 15, finding 5 |
| The same | 4ede3c2 | 42,421 | 12 | 0 |
| With three kills after the skews | 9efdb9a | 79,439 | 15 | 27, finding 5 |
| The same | 4ede3c2 | 91,930 | 15 | 0 |
| 11 virtual machines, a shorter plan with the same last faults | 4ede3c2 | 158,113 | 8 | 0 |
| **11 virtual machines, the first plan** | 62dddb5 | 249,278 | 19 | 0 |
| **All faults** | 62dddb5 | 202,715 | 26 | 0 |

The machines were nine nodes at three sites, the object store and the client. Settings were the defaults, but for a 16 MiB cache
on five nodes. The plan had 10 power losses (4 of all nodes, 3 of a site, 1 of the object store; 2 followed by two empty disks, 1 by
two old disks), 4 pauses (2 of them brief), 3 partitions, three slow disks and 10% packet loss.

### Finding 5: a deadlock of restores stopped a failover

After the machines' last power loss, 12 partitions had no owner for four minutes, until every node was restarted. So 95 entities were
not served and 4 alarms did not fire in time. One `Ledger` could not be exported, which the checker reports as lost writes. Its export after the
restart held every write, and the count in the table uses that export.

A restore to an earlier state could hold all of a node's decoder permits for ever. The trial as a new user had just found this, and
ebd96b8 fixes it. The first guess was a second bug, in failover. But opening a partition needs a permit too, so such a node records
its claim and never serves. No stack was captured on the machines; the evidence is this:

- Over 100 restores and forks timed out in that run, and 13 of 2,350 under the same plan after the fix.
- Locally, without the fix, 4 to 8 partitions of each of three killed hosts stayed unserved for 5 to 10 s, while a failover otherwise took 0.5 s.

The audit had accepted every restore that timed out as a request of unknown outcome, and its frequent restarts cleared the deadlock.
Now 48 forks of earlier states must succeed after the faults. This fails without the fix:

```sh
tests/audit/audit.py local BINARY --fault skew_clocks --rounds 12 --set log.segment_interval_ms=300
```

A claim still has no timeout, so any other hang while a healthy host opens a partition would have the same effect.

### Controls

There are now 21 checks and 32 doctored records, and all 32 are detected. Two were missed at first, because they changed only one of
several attempts of a keyed fork; they now choose a fork without a key. On a build from before these changes, 23,114 calls gave 109
violations of rollback, 1,769 of call order and 179 refusals of a key.
