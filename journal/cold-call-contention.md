# Locks and wake-ups of many busy entities

## Problem

On 32 idle cores, `cold-saturation` with 5,000 cached flights cost 276, 286 and 293 µs per hold at f6dad109, against 210, 214 and 220 with 0.4.0. The target is 130.
The CPU profile was flat, with the kernel's wake-ups at its top.

Except for [one series](#on-idle-cores), all other figures come from a machine with a load average of 60 to 180, where the host got one to seven cores. It shows system calls well, and contention badly.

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

At 16,000 holds/s, one such run of the first, second and last row gave 1.14, 0.36 and 0.27 calls, and 179, 175 and 170 µs. The gain in CPU time is within this machine's noise.

| Simultaneous pairs | 2d242bc8 | All three changes |
|---|---|---|
| One flight, holds/s | 23,017; 21,511; 22,628 | 22,919; 21,722; 22,434 |
| Peak, hot p50 in ms | 15.9; 14.9; 17.7 | 15.9; 14.9; 17.3 |
| Peak, hot p99 in ms | 73; 18.6; 44 | 82; 18.4; 42 |
| 208/s, p50 and p99 in ms | 14.4 and 20.8 | 14.5 and 22.1 |

A seeded test appends records while batches are encoded and messages are lost, and catches a writer that keeps no copy of the payload. Others catch a batch that is sent
after the log's end, and a task that is not woken a second time.

## On idle cores

One run each on 32 idle cores, without LTO. The default is 16 loops for calls and 16 workers.

| Variant | Holds/s | p99, ms | µs per hold |
|---|---|---|---|
| Change 1, without deferred records | 57,143 | 57.6 | 281 |
| Changes 1 and 2 | 72,167 | 59.0 | 283 |
| **All three** | 69,506 | 58.0 | 289 |
| A processor is added only if the queue would last another 1, 3 or 8 ms at its recent rate (not kept) | 69,436; 72,164; 71,002 | 60.9; 58.3; 55.5 | 293; 294; 295 |
| 4 loops for calls, and 28 workers | 69,567 | 59.7 | 291 |
| 4 loops for calls, and 6 workers | 73,142 | 36.4 | 172 |

Change 2 restores the rate of 0.4.0. **No change lowers the CPU time at saturation, so that regression remains, and the target is missed.** Change 3 shows no gain on either machine.

Ten threads serve as many holds as 32, for 40% less. So something other than the number of threads limits the rate, and the scheduler keeps adding processors that only contend.
We did not find out what. A lower default would fit this load and halve the capacity for long turns. The next step is a profile of `futex` and `sched_yield` on idle cores, and then either
a split of the lock that it names, or a scheduler that parks a worker when adding it has not raised the rate of slices.

## Wrong guesses

- *The lock with the most `futex` calls is the cause.* Removing SQLite's mutex left the rate and the cost on idle cores where f6dad109 had them. The writer's lock, with 6% of the calls, limited the rate.
- *The last workers of a burst wake in vain.* A stricter rule for adding them changed nothing.
- *Sparse pages are copied too often.* Reading them was 3 to 4% of the host, and all of `memmove` 5%.

## What remains

A cold call still takes four host-wide locks nine times: the isolate pool and the admission queue three times each, the scheduler twice and the writer once. They had 33, 16, 27 and 21% of the
remaining `futex` calls. Of the host's CPU time, JavaScript with its SQL had 35%, the commit 20%, HTTP with admission 12%, the key's lookup 6% and encoding batches 3%.
