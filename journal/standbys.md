# Standbys

## Problem

A successor fetched a dead host's data after the death. The object store's bandwidth therefore set the failover time, and a hot flight's
time grew with its size: one of 552 MB took 19 s on a small local cluster. The targets are 1 s for the slowest call, 2.5 s until all
30,000 entities are written, 300 ms for a move, and 2 s from SIGTERM to exit.

## Method

`scripts/compare-builds` on nine 2-core virtual machines 10 ms apart, with the Rust client and an object store of 40 ms (p99 200 ms). **Each row is
one run**, and every run verified its holds with no failed call. The lease was still 750 ms in all of them.

The machines were unequal. A loop that took 0.22 s on the first owner took 0.3 to 0.8 s on its successors, which also lost up to 15% of their
time to the hypervisor. A page of fresh memory cost up to 10 µs. Both builds ran on the same machines.

## Design

| Question | Chosen | Rejected, by calculation |
|---|---|---|
| The feed | The owner sends manifests, and the standby reads the objects. | The relays' copy of the log, which allows only five successors. It was not built: the feed costs 1% of a host, and what remains of the failover time is detection and CPU time, which no feed changes. |
| Names in the disk cache | By content, so a section stays cached when a merge copies it | By object path, which downloads each logged byte up to three times |
| Integrity | The blocks' own checksums, with the range in the file name and no sync | An index file, which needs its own recovery |
| A busy entity | A file of pages, with the tail's deltas applied at each read | Pages in the host's page cache, where they compete with its own entities. Writing the tail into the file at the takeover would touch up to 20,000 pages. |
| A busy entity's layers | Not downloaded | Downloading them, which repeats what the segments gave, once for each compaction |
| Who knows the standbys | One fact per host in the directory | A function of the directory, which would move data whenever a host joins or leaves |

## A host's silent death at peak

Milliseconds. The full size is 29,000 flights of 50 KB, 900 of 250 KB, 99 of 5 MB and one of 1 GB.

| Build | Size | Slowest hot hold | Slowest cold hold | First and last entity written | Survivors' p99 |
|---|---|---|---|---|---|
| 70c0a7b | Full | 6,894 | 4,669 | 3,291 and 8,032 | 77 |
| f9d7391 | All 50 KB | 1,224 | 1,196 | 932 and 4,334 | 79 |
| Seeding at a fixed 32 MiB/s | Full, and 540 MB of padding in the hot flight | 1,314 | 6,574 | 880 and 13,418 | 121 |
| **Seeding paced by idle cores** | Full | 1,410 | 2,746 | 989 and 6,136 | 88 |

The p99 of the holds that were scheduled at each time after the death, in milliseconds:

| Seconds | 0 | 1 | 2 | 3 | 4 | 6 | 8 |
|---|---|---|---|---|---|---|---|
| 70c0a7b, hot | 6,815 | 4,390 | 4,718 | 3,883 | 1,736 | 958 | 40 |
| Last row, hot | 1,384 | 888 | 311 | 40 | 97 | 36 | 27 |
| The padded hot flight | 1,294 | 876 | 483 | 69 | 125 | 187 | 54 |
| 70c0a7b, cold | 4,685 | 3,620 | 2,703 | 1,753 | 1,351 | 1,458 | 30 |
| Last row, cold | 2,179 | 2,752 | 1,974 | 1,564 | 1,089 | 28 | 29 |

**The targets are missed.** Data no longer matters: a claim is one put (16 to 221 ms), opening a partition takes a few milliseconds, and the padded hot
flight fetched no page from the object store. What remains is the lease, and CPU time. The hot flight needs about 1.5 s to work off its backlog. A
successor ran 900 to 2,100 first calls a second with 70 to 98% of both cores busy. Its profile is flat, except that the kernel's zeroing of fresh pages
takes 11 to 19%; the restore's own functions take under 1% each. Faulting the page cache's frames in before the failover was not tried. [The next entry](takeover.md) continues from here.

With the object store at 1 s per request and 3,000 small flights, the slowest hold took 5,173 ms and all were written after 5,141 ms, against 8,462 and
6,144 ms for 70c0a7b. Four requests are serial: the log's manifest, the tail, the closing put and the claim.

## Rolling restarts

Peak load on 6,000 small flights, with SIGTERM to the next of the nine hosts every 4 s. Medians over the nine restarts, with the worst in parentheses:

| Version | Slowest hold, ms | SIGTERM to exit, s |
|---|---|---|
| f9d7391 | 387 (692) | 2.02 (2.68) |
| Relays selected every 500 ms instead of 2 s, requests duplicated after the median latency, and the forwarding connection opened early | 376 (528) | 1.33 (2.19) |
| Those duplicates need no hedge credit | 296 (671) | 1.28 (1.75) |

A move is three serial puts, and a restart waits for the slowest of 32 claims.

## Cost

Peak load on 6,000 small flights for 40 s, at f9d7391, with `cluster.standby_hosts` at 8 and at 0:

| | Owner | The hot partition's standby, also a relay | Another standby, not a relay |
|---|---|---|---|
| Cores of the process | 0.490 and 0.477 | 0.232 and 0.216 | 0.025 and 0.022 |
| Resident MB | 428 and 425 | 99 and 51 | 51 and 49 |
| GETs a second | 2.6 and 2.3 | 1.7 and 0.05 | 0.8 and 0.05 |
| MB read a second | 3.2 and 3.1 | 1.1 and 0 | 0.03 and 0 |

The hot holds' p99 was 28.0 and 22.7 ms in that pair. Three alternating pairs of 16 s on 2,000 flights gave 24.9, 25.6 and 29.5 ms with standbys, and
28.2, 27.9 and 30.4 ms without, so the difference is noise. A host that is a loaded standby and an owner at peak at once was not measured.

At full size a standby's disk cache held 80 to 137 MB, and about 1 GB with the 1 GB flight or with the padded hot one. At 208 holds a second, a
local cluster of nine nodes sent 2.3 GETs a second in all, against 1.3 without standbys, and the same number of PUTs. A segment of up to 1 MiB is now
read whole, so that all partitions of one standby share one request.

## What failed

- I assumed that a low thread priority makes seeding harmless. Three seconds after the failover, every survivor began to download 32 MiB/s in bursts of
  4 MiB, and on these machines that traffic costs CPU time in the kernel and in the network's tunnel. The rate now follows the idle cores, bursts are
  1 MiB, and the delay is 5 s. The two runs also differ in the hot flight's size, and the three changes were not timed apart.
- Duplicating the claims' puts sooner gained almost nothing at first, probably because a host's hedge credit covers only four duplicates.
- The first two runs used the earlier load generator, whose attempts timed out after 1 s and went to random hosts, and the earlier scheduler. All claims
  were as fast, but the hot flight stayed overloaded, and the last entity was written after 15 and 21 s.
- A standby is chosen before the failure, so it cannot avoid a host that became saturated in the last 30 s, as the choice at the failover did.
