# Keeping one entity from delaying the others

Figures are cold holds in ms, from single runs of `scripts/measure-host` on an otherwise idle 32-core virtual machine,
with 2,000 to 3,000 flights and a floor of about 11.7 ms. "One core" confines the owner alone, at 1,000 hot holds/s.

## Long turns

A turn cannot be suspended, because SQLite and QuickJS are on its stack. So a thread whose turn runs long leaves the
pool's foreground and another takes its position. That is enough on many cores. On one core the kernel lets the long
turn finish its time slice at each of a call's wake-ups. `3be05d2` had three options; `4228f8e` removed two.

| Beside an endless loop, on one core | p50 | p99 |
|---|---|---|
| No loop | 12.9 | 19.7 |
| Left to the kernel | 16.3 | 30.1 |
| **`sched_yield` every 200 µs** | 13.0 | 21.4 |
| `SCHED_IDLE` | 12.7 | 19.3 |

`SCHED_IDLE` is a little better, but an unprivileged thread cannot return from it, and on a busy machine it would starve
a migration that holds a lock. Yielding is bounded: a turn stops yielding when it has had less than an eighth of the
time.

**A mistake.** The first version judged a turn by wall time. When cores were short, preempted workers looked long, and
each replacement caused more preemption, with only the limit of 512 threads to stop it. A turn now leaves the foreground
by CPU time, and the monitor's limit grows with each thread that it has replaced.

## Overload

The clients offer 30,000 holds/s to one flight and retry at once for a second.

| | p50 | p99 | Writes/s |
|---|---|---|---|
| An immediate 429 from a bounded queue | 349 | 976 | 8,333 |
| Each refusal waits 0.5 ms per other waiting refusal; HTTP and heartbeats on separate threads | 24 to 36 | 61 to 116 | 7,952 to 8,478 |

We had assumed that a refusal is cheap because the runtime does almost nothing for it. Nearly all its cost is HTTP, and
a fast refusal only brings the next attempt sooner. With the first row the owner on one core also missed its heartbeats
and lost its log. With the second it did not.

Delay bounds the retries but not the new requests, which still filled the four HTTP threads. A connection that gets an
overload refusal therefore moves to a second set of threads with a lower priority, and returns after two seconds without
one. Not reading from it at all would also stall other entities' calls on a proxy's connection. Those calls do share the
slower threads.

| With the second set of threads, three runs | p50 | p99 | The floor's p99 | Writes/s |
|---|---|---|---|---|
| 32 cores, at `9c349e2` | 13.1 to 13.3 | 16.9, 17.6, 18.9 | 13.7 to 14.1 | 12,903 to 16,667 |
| One core, 10,000 holds/s offered, at `0960cd8` | 16.8 to 19.8 | 39.9, 40.4, 44.0 | 23.6 to 27.0 | 1,656 to 2,326 |
| The same on one core before the change, one run | 316 | 628 | 226 | 2,041 |

Calls that another node forwards do not pass these threads, and overload through forwarding was not measured.

## Not solved: large commits

Beside 100 MB commits, cold reads keep their p99 of about 2 ms, so the scheduler does its part. Cold holds had a p99 of 19.4,
32.0 and 35.0 ms, and the floor itself rose to between 18.1 and 21.6 ms, which points at the path to the relays' disks.
