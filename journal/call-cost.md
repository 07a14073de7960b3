# The cost of a call on its owner

## Problem

One entity runs one call at a time, so 20,000 writes/s leaves 50 µs for a hold: JavaScript, four statements, the
idempotency key and the commit. Earlier prototypes of these parts added up to 27 µs. At `7b5d03d` a flight saturated at
10,500/s, with 498 µs of CPU per write over all processes.

Figures marked *quiet* are single runs of `scripts/measure-host` on an otherwise idle 32-core virtual machine. Those
marked *loaded* come from a machine with a load average of 40 to 250, so only their CPU times and byte counts mean
anything.

## Several calls in one commit: built, then removed

A hold changes about eight pages, and the next hold changes seven of them again. `98ebb46` let an entity with 64 waiting
calls run them in one transaction for up to 600 µs. It took no savepoints: on any failure the group was rolled back and
its calls ran again one at a time.

| Quiet, at `46175d9` | Writes/s | CPU per write, all processes | The owner alone |
|---|---|---|---|
| One commit per call | 10,230 | 497 µs | 294 µs |
| Groups | 15,702 | 306 µs | 198 µs |

The calls of a group shared one sequence, and a read in it reported a sequence whose writes it had not seen. We had
guessed that the threshold would confine this to benchmarks. It did not: a hot entity has such a backlog after every
failover, and `pindb chaos` reported it in about half of its runs. A record that advances the sequence by *n* would give
distinct numbers, but point-in-time restore could not reach them. `c16b221` removed groups. It is the largest gain that
we gave up.

## What was kept

| Change | Effect |
|---|---|
| Result rows in a rowid table | 891 to 861 log bytes per grouped hold. We had expected 300 bytes. |
| Unsorted buckets for idempotency keys instead of a SQLite index | 861 to 266 log bytes per grouped hold; 22.0 to 23.5 µs (loaded). |
| Buckets of 1 KB instead of 4 KB, read once per call | No clear change: keys are 14 to 15% of the worker before and after. |
| New entities start from their class's migrated database | 455 to 210 µs per creation (loaded). Migrations that read the clock or mention `random` still run for each entity. |
| AVX2 for comparing pages | 7.6 to 6.3% of the worker. |
| AVX2 for checksums | 4.7 to 3.3% of the worker. |
| A commit reuses the frames that it replaces | `memmove` fell from 9.6 to 4.7% of the worker, together with the single bucket read. |
| A thread keeps one isolate while the instance cache thrashes | Cold holds at saturation: 298 to 201 µs (loaded, with the three rows above). |
| Arguments parsed in Rust | Not timed by itself. |

A cold hold runs as many instructions as a hot one, yet took 196 µs on its worker against 56 µs. The difference was
cache misses: with 128 cached instances in rotation, each call got an isolate that another core had used last.

## The hot flight's tail

At peak the hot flight's p99 was 3 to 37 ms above the floor while cold flights stayed within 2 ms. Our first guess was
that it ran with cold caches, because a profile showed the work spread over six threads. `9c349e2` wakes the worker that last
ran a busy entity. Three alternating quiet runs of each:

| | Hot p99 at peak, ms | Saturation, writes/s | Under overload, writes/s | Owner's MiB at peak |
|---|---|---|---|---|
| Any idle worker | 15.0, 16.1, 48.8 | 14,447 to 16,455 | 11,684 to 12,088 | 488 to 534 |
| The same worker | 14.7, 18.4, 28.9 | 13,454 to 16,443 | 12,903 to 16,667 | 534 to 558 |
| The same worker, no huge pages | 14.6, 15.6, 17.6 | | | 354 to 393 |

So the guess was wrong for the tail; the change stays for its goodput under overload. Looking for consecutive samples in
one function then showed two stalls of 9.5 and 10.8 ms in eight seconds, both in page faults, and nothing else above 1.5 ms.
Earlier profiles had put the fault time in huge pages, so a node now disables them. Saturation did not suffer (17,875 and
18,502 writes/s with them, 18,110 and 18,987 without, at a load average of 30), though CPU per write rose by 4 and 13%.

## What is left

The worker's profile is flat: JavaScript 36%, commit 26%, the application's SQL 16%, the idempotency key 14%. Comparing
and checksumming pages on another thread would shorten the serial path by about an eighth, and was not built. The HTTP
threads use as much CPU per write as the worker. At 3,000 writes/s most of the cost, and of a read's latency, appears to
be waking idle cores; running short turns on the HTTP thread would save two wake-ups, but needs a way to move a turn
that turns out long, and was not built either.

## The default cache size

A host with all 30,000 flights (3 GB) should run in 1 GiB. At the end of a peak run without huge pages its owner had 1,013 MiB
resident with a 512 MiB cache, and 816 MiB with 384 MiB (one loaded run each). The default is therefore 384 MiB. The effect on
cold reads, which then come from the spill files more often, was not measured on a quiet machine.
