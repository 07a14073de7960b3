# The seconds after a takeover

## Problem

With [standbys](standbys.md), the first write after a death succeeded at 0.8 s, but the slowest call took 2 to 4 s, and all 30,000 flights were
written after 6 to 9 s. The targets are 1 s (0.6 s after a crash, 2 s after a site's loss) and 2.5 s.

## Method

`scripts/compare-builds` ran `external-failover` at full size on two sets of nine 2-core hosts, A and B, with the fault after 30 s of load. Most runs of the
new builds measured 24 s instead of 60. Each host's threads were sampled every 0.5 s, and some runs were profiled with `perf`. The machines differed by a factor
of two in speed, and a page of fresh memory cost 2.4 to 14.5 µs. A host with both cores busy lost 0.2 to 0.3 cores to the hypervisor. **Each row is one
run.** No run had a failed call or a violation.

The builds also contain the work on JavaScript, storage and batching of the same hours, so the rows do not isolate the changes of this entry. The table of
causes gives what was measured for each by itself.

## Runs

Milliseconds. The slowest call is that of any stream. *Hot normal* is when the hot flight's slowest hold of each 250 ms first fell below 100 ms.

| Build | Set | Fault | Slowest call | All written | Hot normal |
|---|---|---|---|---|---|
| Before | A | Death | 2,736 | 7,295 | 6,250 |
| | A | Pause | 3,162 | 7,135 | |
| | B | Crash | 1,835 | 6,500 | |
| 1: causes a to e | A | Death | 1,139 | 3,693 | 2,250 |
| | B | Death, with the owner overloaded before it | 3,719 | 5,161 | |
| 2: f and g | B | Crash | 1,581 | 3,934 | 3,750 |
| 3: h | B | Death | 1,327 | 2,912 | 2,000 |
| | A | Crash | 995 | 2,478 | 1,250 |
| 4: only other changes | A | Death | 2,556 | 6,070 | 1,250 |
| | A | Crash, with 32 partitions per host and batches up to 24 ms apart | 950 | 2,849 | 1,000 |
| 5: i to l | A | Death | 909 | 3,355 | 2,500 |
| | A | Crash | 4,522 | 6,418 | |
| 6: m | A | Crash | 643 | 2,558 | 750 |
| | A | Death, 16 s after another machine was lost | 913 | 2,716 | 1,250 |
| **7: earlier duplicates of manifest requests** | A | Death | 729 | 2,662 | 1,250 |
| | A | Death | 1,073 | 2,370 | 1,750 |
| | B | Death, after 338 s of load | 840 | 2,589 | 1,500 |
| | A | Pause | 831 | 2,466 | 1,000 |
| | A | Crash | 561 | 2,099 | 1,000 |
| | A | Crash | 643 | 2,101 | 1,000 |

A pause is no slower than a death on the same machines. A pause of 400 ms, with 3,000 small flights, caused no failover.

| Step, in ms after the fault | Death, before | Death, build 7 | Crash, before | Crash, build 7 |
|---|---|---|---|---|
| The port is found closed | | | 982 | 8 to 150 |
| The tail is uploaded | 521 | 339 | 356 | 263 |
| The recovery starts | 569 | 542 | 563 | 104 |
| The log is closed | 628 | 577 | 628 | 330 |
| The last partition is served | 843 | 754 | 858 | 510 |
| Half of the flights are written | 3,900 | 1,750 | | 1,250 |

## Causes

A successor's cores were full, but calls got under a third of them. Fresh memory took about 28%, and the network and the relay about 30%.

| | Cause | Change | Effect |
|---|---|---|---|
| a | A 5 MB flight was restored whole, through three copies in fresh memory. | A database over 512 KiB on the local disk is read by chunks, on the calling thread. | The archive's threads fell from 14% of a successor to 1%. |
| b | Each cached page was touched for the first time. | A standby keeps free frames resident. | Zeroing on the call threads fell from 8% to 3% or less. It costs up to 384 MiB of the cache's budget. |
| c | Each of dozens of directory changes woke every waiting call. | One task checks the waiters' routes. | Not timed apart |
| d | The hot flight's tail was decoded after the log was closed. | It is merged as it arrives, and the result is used only for a recorded run with the same batches. | After a death, its pages are ready 10 to 20 µs after the claim. |
| e | The hot flight's standby also got a cold partition. | It gets none. | Not timed apart |
| f | A killed process kept its port for a second, while the kernel freed its memory and 3 GB of unlinked spill files. A crash was therefore a silent death. | A child process [holds both](short-leases.md#closing-ports-early). | 982 ms became 7 to 150. |
| g | Reads beside a slow claim were serial, and a duplicate's 412 cancelled them. | They overlap, and outlast the 412. | No clear gain: the slowest of 32 claims still took 140 to 220 ms. |
| h | Fairness is by client, but a tenth of the ordinary calls met an entity that the bulk writer had queued. | A second client's call promotes the entity. | Cold calls after the claims fell from 1,580 to 170 ms on set B. |
| i | Waiting calls resumed connection by connection, so one client's first call came behind 2,000 of another. The Rust client also resent in a random order. | Both keep the order of arrival. | The hot flight's slowest read fell from 1,327 to 905 ms. |
| j | A tail of up to 16 MiB took up to 382 ms to upload. | Segments have 8 MiB. | 90 to 260 ms. A busy host sends twice as many segments. |
| k | A large flight whose bulk load was still in segments had to be decoded whole: 70 ms of CPU time for 5 MB. | Bulk writes are checkpointed after 10 s. | The 1 GB flight's first write, once 4.7 s, came after 0.6 to 1.5 s in builds 6 and 7. |
| l | Checkpoints and downloads ran during the first calls. | They wait for 2.5 s, and so does the choice of new standbys, which waited for 5. | See m. |
| m | Half of a host's partitions are empty. They got new standbys at once, which read the directory of every segment of the dead host, up to 55 MB per host. | They are checkpointed first. | With l, background threads fell from up to 0.37 cores to none. |

## The rival feed

The other design feeds standbys from the relays' copy of the log. It would save the standby's download and decoding of the tail, and nothing else: the tail
must still be uploaded before the log is closed (R8). Its gain is therefore at most the time for which a claimed partition waits for the tail, which
`pindb_archive_restore_phase_seconds` measures as `open` and `prepared_pages`.

| Builds 6 and 7 | The hot flight's wait | The slowest partition's |
|---|---|---|
| Five deaths and pauses | Under 0.1 ms | 2 to 5 ms, and once 67 |
| Three crashes | 0, 0.2 and 163 ms | 3 to 27 ms |

It would gain almost nothing after a death. In the worst crash it could have cut the slowest call from 643 ms to the 545 ms of the slowest cold hold, which meets the target. But it allows
only five successors, which would raise each one's share of the first calls by half or more, so it was not built. A relay could instead send the tail straight to the standbys; that was not tried.

## Other cases

| Case | Build | Slowest call | All written |
|---|---|---|---|
| A site of two hosts, with 60,000 flights and one hot one, onto seven survivors | 4 | 1,073 | 8,307 |
| The owner and one standby | 2 | 4,686 | 5,853 |
| | 70c0a7b | 12,583 | 13,214 |
| Death after 25 minutes of peak, with a hot flight of over 900 MB | 5 | 1,442 | 7,029 |
| Death, with all 3,300 hot calls a second forwarded by a host that is also a successor | 4 | 4,391 | 3,975 |

In builds 6 and 7, a script also sent 60 HTTP/1.1 calls a second to the failed host's flights through random survivors, without retries. Every call with an idempotency
key succeeded, the slowest in 758 to 925 ms after a death, 1,008 ms after a pause, and 643 to 731 ms after a crash. Calls without a key succeeded after a crash. Otherwise, those that had been
forwarded got 503 within 1,045 ms, since their outcome is unknown.

**The large hot flight misses its target** of normal latency within 2 s. Its pages were ready 2 ms after the claim, and 12 reads waited for the disk, but its new owner
had no idle CPU time, refused 989 calls, and needed 8 s. That build still had cause m. The kernel had also dropped the idle files of the disk cache, so one successor
restored 863 flights through other threads.

## What failed

- Tail segments of 1 MiB can be read with one request instead of two. But every standby then reads all of each, and the downloads took 90 to 300 ms instead of 50 to 170.
- I first ordered waiting calls by deadline, to recover the order in which a client began them. Clients round their timeouts, and a connection's task resumed all of
  its calls at once anyway.
- Halving the segments made cause m worse, since there were more of them, and those under 1 MiB are read whole. That was the worst run of all.
- Two runs looked excellent because the owner, saturated by creating the flights, had moved most of them away before the fault. They are left out.
- The simulation's timing changed, and showed that a handover was dropped if a route lookup held the successor's lock of that partition. The claim now waits for the lock.

## What remains

All flights are written 1.5 to 1.9 s after the last claim, at 16,000 to 25,000 a second. Restoring is now 3 to 4% of a successor; the rest is the ordinary cost of a call, and packets. The flights
are in 16 partitions, so one of seven successors gets three, and the slowest machine ends last. After a death the generator also starts its writes only at 0.75 s,
since it notices the fault after 0.5 s, and its new clients then wait 0.25 s for the dead owner.
