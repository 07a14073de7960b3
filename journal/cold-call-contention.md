# Locks and wake-ups of many busy entities

## Problem

On 32 idle cores, `cold-saturation` with 5,000 cached flights cost 276, 286 and 293 µs per hold at f6dad109, against 210, 214 and 220 with 0.4.0. The target is 130.
The CPU profile was flat, with the kernel's wake-ups at its top.

All other figures here come from a machine with a load average of 60 to 180, where the host got one to seven cores. It shows system calls well, and contention badly.

## Causes

A profile of the `futex` tracepoint, taken while the host had seven cores, attributed its calls:

| Lock | Share |
|---|---|
| SQLite's process-wide mutex for the page cache's statistics | 77% |
| The isolate pool | 10% |
| The log's writer | 6% |
| The scheduler | 4% |
| The handler's admission queue | 2% |

SQLite had taken a connection's first 20 pages from one allocation. faecac4d ended that to speed up ephemeral tables, and was measured on one flight. Every call to another
entity then allocated and freed each of its pages under that mutex, although `SQLITE_CONFIG_MEMSTATUS` was off.

## Changes

1. SQLite is built with `SQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS`. A test asserts that the statistic stays at zero.
2. A batch is merged and compressed without the writer's lock. The writer gives it its index and size first, so later records are admitted as before. A second lock keeps
   messages and timeouts out until it has its payload. This replaces [the list of deferred records](group-commit.md) of 3cbc8670, which spared only groups.
3. The confirmations of a batch wake each HTTP/2 connection once, after all of its results are ready.

Each row adds a change. The four builds ran at the same time, twice, at 7,000 to 12,000 holds/s:

| | `futex` calls per hold | Context switches per hold | µs per hold, all servers |
|---|---|---|---|
| 2d242bc8 | 0.46; 0.72 | 0.58; 0.75 | 165; 153 |
| Change 1, without deferred records | 0.41; 0.30 | 0.74; 0.63 | 176; 149 |
| Change 2 | 0.20; 0.25 | 0.45; 0.51 | 158; 149 |
| Change 3 | 0.25; 0.16 | 0.50; 0.32 | 144; 155 |

At 16,000 holds/s, one such run of the first, second and last row gave 1.14, 0.36 and 0.27 calls, and 179, 175 and 170 µs. **The gain in CPU time is within this machine's noise,
and the target is not shown.** Change 3 shows no gain of its own here: a woken thread had to wait for a core, which combines wake-ups anyway.

| Simultaneous pairs | 2d242bc8 | All three changes |
|---|---|---|
| One flight, holds/s | 23,017; 21,511; 22,628 | 22,919; 21,722; 22,434 |
| Peak, hot p50 in ms | 15.9; 14.9; 17.7 | 15.9; 14.9; 17.3 |
| Peak, hot p99 in ms | 73; 18.6; 44 | 82; 18.4; 42 |
| 208/s, p50 and p99 in ms | 14.4 and 20.8 | 14.5 and 22.1 |

A seeded test appends records while batches are encoded and messages are lost, and catches a writer that keeps no copy of the payload. Others catch a batch that is sent
after the log's end, and a task that is not woken a second time.

## Tried, and not kept

Each processor adds another after a backlog of 1 ms, so the last workers of a burst may find almost nothing to do. We added one only if the queue would last another 1 or 3 ms at
its recent rate. Against 171 µs, that gave 175 and 160 in consecutive runs, and 185 and 219 against 213 in simultaneous ones. Only idle cores can decide it.

## Wrong guesses

- *The writer's lock is the main cause.* It led a profile of context switches, taken while the host had under two cores. SQLite's mutex is contended only by threads that run at once.
- *Sparse pages are copied too often.* Reading them was 3 to 4% of the host, and all of `memmove` 5%.

## What remains

A cold call still takes four host-wide locks nine times: the isolate pool and the admission queue three times each, the scheduler twice and the writer once. They had 33, 16, 27 and 21% of the
remaining `futex` calls. Of the host's CPU time, JavaScript with its SQL had 35%, the commit 20%, HTTP with admission 12%, the key's lookup 6% and encoding batches 3%.
