# Returning to normal after a restart, a full disk or an outage

## A restart of all nodes under load

A starting node knows no placement group, and each waiting call read its group's manifest. The node's own registration queued behind
those reads. A node now reads one group's manifest at a time, and the other calls wait for the directory.

Nine local nodes on a busy machine were killed and restarted at peak, with 3,000 flights of 50 KB and an object store of 40 ms.

| Build | Slowest hot hold | Time until the hot p99 is below 100 ms |
|---|---|---|
| Version 0.2, one run | 10.5 s | 12 s |
| With this and the other changes of version 0.3, two runs | 5.5 and 4.0 s | 6 and 5 s |

### On separate machines

The method is that of [The release's figures](release-0.3.0-figures.md#method), at full size. The target is normal latency after 5 s, and `be4de6e` took 18.8 s.
All runs here used the same nine machines, one build after the other, and verified their holds. Only the first column had failed calls (3,640).
Times are seconds from the kill, in the owner's log.

| Step | `a2ad7a8`, two restarts | `9d28a5d`, three runs | Cause of the wait, and the change |
|---|---|---|---|
| The old process is gone | 0.4 and 1.0 | 0.01 in earlier runs | The kernel freed memory and spill files first. [A child process](short-leases.md) now does that. |
| The node has started | 1.5 and 1.9 | 0.6 to 0.8 | Twelve requests checked the bucket and read its clock, and then came the relay's disk and the application. With a known bucket these overlap. |
| The new log is open | 2.6 and 2.9 | 2.2 to 2.6 | Registration and election each need one request less, and the log is registered while the host waits for relays. |
| The flights' partitions are claimed | 6.2 and 6.9 | 2.8 to 2.9 | A sweep asked the relays whether the old log was silent. By the code, relays that have just started say no, and the sweep then waits 2 s. A host now claims its previous partitions as soon as its own log is closed. |
| Slowest call | 11 and 26 | 3.6, 4.0 and 4.1 | The owner downloaded 1.6 GB, which also delayed its claims by up to 3 s. Its disk cache now has its own objects. |
| Normal latency | 14 and 26 | 4.75, 6.75 and 10.0 | |

**The target is missed at the median.** In the two slower runs the backlog was gone after 5.5 and 6 s, and single intervals stayed above 100 ms. The
owner then took 1.0 to 1.7 s to join the other coordinators, against 0.7 s in an earlier series. Its event loop and network also carry thousands of
waiting calls, but that was not shown to be the cause. The hot flight's backlog takes another 1.5 to 2.5 s of CPU time.

The steps in between were timed with several restarts in one run, at a resolution of a second, so they are not exactly comparable with the table.
Each row includes those above it, and other work on the cost of a call.

| Change | Slowest hold | First second with no hold over 200 ms |
|---|---|---|
| Hosts reclaim their partitions in small clusters too, and the bucket's check overlaps | 11.7 and 8.3 | 16 and 16 |
| The owner's disk cache, the child process, and the other overlaps | 4.5 and 3.4 | 5 and 4 |
| While its log is recovered, the host follows its partitions as their standby, which prepares the hot flight's pages. It also notices when a relay has closed the log first. | 3.9, 3.1, 3.0, 3.6, 2.8 and 3.6 | 6, 4, 4, 5, 3 and 4 |

Restoring the hot flight from the disk cache took 0.9 to 1.0 s, and finishing its prepared pages takes 0.1 to 0.4 s. The registration names the hot entities for that.

What failed or is open:

- With reclaiming alone, route lookups gave some partitions to random hosts, since a relay had closed the log 0.8 s before the owner's own recovery
  had copied a tail of 4.5 MB. Such a claim now goes to the node that the manifest names.
- The sweep waits while partitions gain owners, and calls cause claims too. Without registered partitions, as after a crash of 0.2.0, eight clients kept six nodes
  from becoming ready for 51 s. A host without any now sweeps at once, as a new host does, and they were ready within 3 s.
- The first row's runs were eased by accident. Creating the flights [saturated](saturated-hosts.md) the owner, which moved ten partitions away.
  `scripts/compare-builds` now turns that off.
- One host of a fresh cluster had once not become ready in 120 s. That did not recur in about 35 fresh clusters, and reading the code found no cause.

## Rolling restarts

At full size, with SIGTERM to the next of nine hosts every 4 s. No call failed. Medians over the nine restarts, with the worst in parentheses:

| Build | Slowest hold, ms | SIGTERM to exit, s |
|---|---|---|
| `a2ad7a8`, one run, after two restarts of all nodes | 481 (942) | 2.57 (4.73) |
| `9d28a5d`, three runs | 365 (1,622), 266 (659) and 381 (553) | 1.30 (3.78), 1.27 (3.13) and 1.39 (2.49) |

**The exit meets its target of 2 s, and the slowest hold misses 300 ms.** A partition that had just arrived had no standby yet, so the next shutdown waited for
a download. It now goes back to its previous owner, whose disk cache has it. The child process saves up to 0.7 s more. They were not timed apart.

The owner's moves took 310 to 350 ms: about 160 ms for the last calls, the segment and the log's manifest, and the rest for the slowest of 32 claims.
Duplicating those puts after a third of the median latency gave medians of 242 and 268 ms, against 268 and 299 ms, in alternating runs on 6,000 small
flights. The slower restarts also include the successor's first calls. Sending the claim beside the other two puts would save about 100 ms. It was rejected,
since a claimed range could then end beyond the archive, against R10.

## A disk that has space again

While the spill files fail, the cache asks the runtime to drop databases. That state ended only if the eviction thread woke with nothing
to evict, which does not happen on a busy host. It now also ends after a second without a failed write.

## A reserve on relays

Relays filled 99.6% of their limit in an outage of the object store. An eighth of the capacity now gives no credit, but still takes
batches. The first version refused a light writer when other data filled the disk. We first blamed the size of the reserve. The cause
was that the free space was updated at each sync and the capacity only at each heartbeat, so the old reserve exceeded the new free space.

## A site that returns

Holds of 15 s had been reported when a cut-off site returned. Isolating three of nine local nodes for 15 s, at 1,300 holds a second, did
not reproduce that with either version: no hold took more than 1 s. Plain HTTP calls that are sent to an isolated node do wait until the
isolation ends or their deadline passes, which may be what was seen.

On the nine machines, all packets of the owner's site were dropped for 30 s at peak, with 6,000 flights whose home was that site. In two runs the slowest
hold took 1.0 and 1.1 s at the cut, and 197 and 322 ms after the return, when partitions moved home 11 s later. No call failed.
