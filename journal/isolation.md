# Keeping one entity from delaying the others

[Event loops](event-loop.md) and [flow control](flow-control.md) have replaced this entry's thread pool and overload limits.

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

## Overload, second round

From here on, figures are single runs of 4 to 6 s with 2,000 flights, on 10 dedicated cores of a machine whose other cores
were busy. Under overload the generator takes 3 of those cores and threads wait for one, so only large differences count.
None of this was repeated on an idle machine.

A refusal cost about 50 µs, much of it wake-ups and system calls: 25,000 waiting refusals occupy 250 connections, each with
one request per packet. Three changes were measured only together: a connection's refusals end at multiples of 100 ms, an
idle overload thread polls once per millisecond, and a socket leaves the usual thread's event loop with its connection.

| 30,000 holds/s, files in memory | Cold p99 | Floor | Writes/s | HTTP threads' context switches/s |
|---|---|---|---|---|
| Before | 27.5 | 22.9 | 12,420 | 10,084 |
| After (`d6e88fb`) | 27.0 | 18.8 | 17,713 | 4,160 |
| All calls forwarded by one node, before | 529 | 53.5 | 10,069 | |
| After, with that node refusing the excess itself | 49.2 | 22.3 | 14,571 | |

Forwarding adds a round trip of 10 ms. A later run had 14,957 writes/s against 21,037 at saturation, with cold 30.1 and floor
21.4; forwarded, 11,442 with 65.9 and 25.4. So on 10 cores goodput still falls. After an overload's end, hot calls were
below 100 ms again in 0.7 and 1.1 s, and within 5 ms of the floor in 2.0 and 1.6 s. The retries of the delayed refusals
take the first 0.7 s.

**One core.** Reading requests is the bottleneck there, so the entity's queue never filled, nothing was refused and no
connection moved. A connection that calls a busy entity now also moves when its task waits 3 ms to run (`7b9a7ad`).

| One core, 10,000 holds/s | Cold p99 | Floor | Writes/s |
|---|---|---|---|
| Connections move only after a refusal | 423 | 151 | 3,367 |
| Also on lag; calls had become cheaper too | 37.1 | 23.2 | 6,293 |
| The same after 3 s of overload, nice 5 | 80.6 | 31.3 | 2,160 |
| Nice 1 | 41.8 | 24.3 | 6,111 |
| **Normal priority (kept)** | 56.4 | 28.8 | 7,129 |
| The same, refusing a busy entity's calls at 50 ms of lag | 39.3 | 22.9 | 6,616 |
| 20,000 holds/s, as kept | 289 | 122 | 767 |
| 20,000 holds/s, refusing at 50 ms of lag | 59.0 | 33.4 | 1,415 |

The lower priority was a wrong guess: requests aged in socket buffers until their clients had gone. That core commits
15,155 holds/s for closed-loop clients, so goodput still collapses. Refusing on lag is promising, and was not committed
because one stall could then refuse calls on a healthy host, which was not tested. [Admission](admission.md) continues from here.

## Large commits

We expected the fragments to be too fast for the relays' disks. A scheduler trace and a disk probe showed two other causes.

| Five writers, an fdatasync per millisecond each | p99 of the third, ms |
|---|---|
| 64 MB/s each, into pre-written files | 1.0 |
| The same beside 64 MB/s of 16 MB files with one fsync each, as the local object store wrote them | 10.7 |
| The same, with those files written back in steps of 256 KiB | 1.3 |
| 64 MB/s each while further files are pre-written | 2.7 |
| 64 MB/s each without pre-writing | 3.7 |

The other was the `munmap` of the commit's 100 MB buffer: 21 to 25 ms on the replication thread, under the writer's lock.

| Beside 100 MB commits, on disk | Cold p99 | Floor |
|---|---|---|
| Before | 45.0 | 38.8 |
| Stepwise writeback, stepwise release and an adaptive window | 19.2, 19.4 | 13.7, 14.9 |
| Without the writeback | 47.9 | 42.0 |
| Without the release | 26.4 | 18.3 |
| With the window held to its old 768 KiB | 17.4 | 16.3 |
| **All three, and two fragments per batch at most beside small commits (kept)**, five runs | 18.2 to 25.6, and 51.3 | 14.2 to 17.7 |
| The same on one core, files in memory | 38.8 | 27.6 |

So the adaptive window costs a little isolation on this machine. It is there for other paths: a fixed one held 1 MB writes to
37 ms and 62 a second, and would queue on a slow link. They now take 21 ms, against a roofline of about 15 (the floor, and 5 MB
to one disk), and the archive's backlog stops them at about 100 a second. Serializing the store's writeback, skipping the relays'
pre-writing and 16 KiB fragments showed no gain above the noise.

### A window that ignores jitter: built, then removed

A commit of 70 MiB beside small ones was seen to take 3 to 8 s. We guessed that jitter drives the window to its minimum, since it shrinks
whenever a round's mean latency is 1 ms above the base. `a3b1833` applied that limit to the round's fastest batch, and 5 ms to the mean.
These are three alternating runs of `large-commit --local` for 14 s, with six nodes on 8 cores. Both builds space their batches by the round trip.

| Rule | 100 MB commit: p50, s | Slowest, s | Cold p99, ms | Floor, ms |
|---|---|---|---|---|
| **The mean (kept)** | 2.2, 2.5, 2.9 | 5.8, 3.4, 4.0 | 30.9, 22.5, 21.9 | 18.5, 15.8, 16.7 |
| The fastest batch | 2.4, 1.8, 2.4 | 3.8, 3.5, 2.9 | 27.1, 27.0, 30.9 | 18.5, 16.1, 18.8 |

The large commit gains little and the small ones pay for it, so the mean stays.

On six 2-core hosts, beside 800 holds/s, the calls' timings showed where the time goes. Four commits of 100 MB took 6.7 to 7.5 s: 0.9 to 1.6 s in the
turn, and 5.6 to 6.4 s at the output gate. That is 17 MB/s, which equals the smallest window of 256 KiB per confirmation of 15 ms.
Sizing the delta buffer by all of a commit's pages changed the median turn from 0.54 to 0.51 s in five commits each, which is within the noise.

Separate 4-core hosts at peak show the same trade-off. Fragments per batch now grow with the [interval](log-batching.md#the-idle-share-of-the-cpu),
so that fewer batches carry the same bytes. Runs of 12 s; the last two rows also have other changes of that day.

| Build | 100 MB commit: p50, s | Cold p99, ms |
|---|---|---|
| 64 KiB per batch, at most 1,000 batches/s | 6.4 | 36.8 |
| **Larger and fewer batches, 1 ms of queueing allowed (kept)** | 4.2, 4.6 | 31.7, 28.8 |
| The same with 4 ms allowed | 3.3, 3.6 | 38.4, 48.1 |

Five copies through a network of 230 MB/s take 2.2 s at least. A 2-core owner had little idle CPU time in this case, and a cold p99 of
79 to 106 ms with each of the three.

## Other observations

- The hot flight's p99 beside an endless loop was 14.2 ms without any change (floor 11.8), and 27.0 in a noisy run (floor
  15.7). The cause of the earlier 27 to 55 ms is not established. A candidate is the generator, which stalled for 7 to 21 ms
  on the first touch of a huge page, and no longer uses them.
- Commits of entities with few unconfirmed bytes have their own batch interval, so that a saturated entity does not lengthen
  it. Its gain was not measured by itself.
- A 1 MB read went from 5.6 to 4.1 ms, and from 505 to 644 a second, with JSON strings copied in chunks, among other changes.
- At `8069b29`, with files in memory, a native `Wallet` took 35,483 deposits/s at 104 µs and 76,907 reads/s at 37 µs. In
  JavaScript it took 30,710 at 123 µs and 68,716 at 46 µs.
