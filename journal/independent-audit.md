# An independent audit of the promises

`pindb chaos` and the simulation were written together with the code that they test, and they check only plain calls and
reads. A model that had written none of pindb therefore listed the promises of the manual, and wrote its own client,
application and checker without reading the project's: [testing/audit](../testing/audit/README.md).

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
testing/audit/audit.py local BINARY --fault skew_clocks --rounds 12 --set log.segment_interval_ms=300
```

A claim still has no timeout, so any other hang while a healthy host opens a partition would have the same effect.

### Controls

There are now 21 checks and 32 doctored records, and all 32 are detected. Two were missed at first, because they changed only one of
several attempts of a keyed fork; they now choose a fork without a key. On a build from before these changes, 23,114 calls gave 109
violations of rollback, 1,769 of call order and 179 refusals of a key.

## The third audit

A third model that had written none of pindb compared the manual with the checks, and added what was missing.

| Promise | Check |
|---|---|
| Overload | Bursts of 6,000 to 8,000 calls a second for 6 s, to 1 or 80 entities, direct or forwarded. A 429 is `not_applied`, has no effect and has `Retry-After`. Without a fault, no log is sealed, writes still succeed in the last 3 s, every call is answered or its connection closed, and service is back 2.5 s later. |
| Connections that change threads | At over 1,500 calls a second to one host, connections mix small calls and blobs of up to 300 KB, and then become WebSockets. None may break. |
| The wider rollback rule | 8 paths through `Promise.race`, executors, generators and rethrows, and 5 helpers that nothing awaits, leave no write. 6 more handlers keep it. |
| Blobs | Digests of arguments, stored copies, views and replayed results; JSON that only resembles a blob |
| Rotation of the cluster secret | 27 restarts under load. The application's secret stays readable, and a node with the old secret refuses to start. |
| Loss of a site of two or three hosts | Every `Ledger` accepts a write while the site is still dead or cut off. |
| Upgrades from c32c107 | After a crash with unarchived tails (0.8 and 1.0 MB on the busiest entity's host), and one node at a time |

The audit's process is CPU-bound, so a burst runs in two further processes, one with a minimal HTTP/2 client. Its calls run a loop,
which lets one Python process overload a host. They append to `Ledger` entities, so P1 to P4 cover them too.

Still unchecked: a flood over HTTP/1.1, `Retry-After` over HTTP/2, which connections are shed, client TLS during a rotation, and the repair
of damaged objects. No metric shows that a connection changed threads, so the audit only creates the conditions, and only locally,
since polling needs four cores. Rotation and upgrades also ran only locally.

Release builds without LTO. The local runs had their data in RAM, and shared 12 busy cores.

| Run | Commit | Calls | Faults | Bursts | Violations |
|---|---|---|---|---|---|
| Trial | about 11c9415 | 109,284 | 1 | 3 | 0 |
| All scenarios | about 11c9415 | | 15 | 4 | Aborted and unchecked: merging a burst's events took a lock for each, and lasted minutes |
| Upgrade after a crash, site loss, rotation | about 11c9415 | 95,169 | 3 | | 0 |
| Rolling upgrade, site partition | about 11c9415 | 35,139 | 2 | | 0 |
| 11 virtual machines, one-core nodes | about 11c9415 | 774,700 | 10 | 16 | 64 of finding 6, 1 of finding 7, and 3 by an error of the checker |
| Overloads | about 11c9415 | 348,935 | 4 | 7 | 15, finding 6 |
| **All scenarios** | bb9df23 | 784,177 | 34 | 10 | 0 |
| **Upgrade after a crash, loss of sites** | bb9df23 | 72,584 | 5 | | 0 |
| **Rolling upgrade, site loss** | bb9df23 | 95,333 | 2 | | 0 |
| **11 virtual machines, one-core nodes** | bb9df23 | 720,473 | 10 | 16 | 0 |
| **11 virtual machines, two-core nodes** | bb9df23 | 812,211 | 10 | 17 | 0 |

The machines were nine nodes at three sites with default settings, the object store and the client. Each run had 6 power losses (3 of
all nodes, 2 of a site, 1 of the object store; 1 followed by two empty disks, 1 by two old disks), 2 pauses and 2 partitions. No checked
run lost an acknowledged write, gave a stale read or applied a refused call.

There are now 25 checks and 48 doctored records, and all 48 are detected. As a control, 9,461 calls on c32c107 gave 20 violations of
the new rollback rule. The checker's error was to count a WebSocket upgrade that a one-core host answered with 429 as a broken connection.

### Finding 6: a 429 on the libSQL routes had no `Retry-After`

Converting the error's body built a new response, without the headers. 53baf41 keeps them.

### Finding 7: a forwarded overload once had no goodput

This is not fixed, and its cause is not established. Two nodes forwarded 6,000 calls a second to the entities of a one-core owner. Of
36,084 requests, 36,055 timed out with `no_owner` and the outcome `unknown`, and none got 429. There was no failover, and service
returned about 1.5 s after the load ended.

The owner had detected the overload, since it refused direct calls. But calls between it and all eight other nodes timed out, in
both directions. A forwarding node starts its windows only on a 429 that arrives in time, so nothing reduced the load. That explains
why the state lasted, but not how it began. The first guess, that long turns hide an overload from the detector, does not fit those
refusals. The second is that the workers starved the thread that serves other nodes.

It did not recur in 7 further fault-free bursts on one-core machines, 1 on two-core machines and 4 on a pinned local core, some with four
times longer calls or with competing processes. In the samples that were read, the owner's I/O threads used at most 15% of the core, and no receive
queue exceeded 53 KB. With the longer calls, up to 4,000 timed out in the first 3 s. Treating a timeout as a refusal would end such a state, but
would also refuse calls that should wait for a paused owner's successor. It was not tried, because no reproduction could confirm it.

### Other observations

- When an overloaded host was drained, 2,242 calls with a timeout of 2 s failed with `no_owner`, and 19 in a second run. The manual said
  that no call fails in a move, although a move waits up to 5 s for unanswered calls. It now says so.
- After a site's loss, writing to all 48 ledgers took 1.1 to 8.8 s, and mostly 5 to 6 s. In the three cases examined, the slowest ledger
  had an interactive transaction whose last request had failed, which holds an entity until its idle timeout of 5 s.
