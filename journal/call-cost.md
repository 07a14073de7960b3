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
| Buckets of 1 KB instead of 4 KB, read once per call | No clear change: keys are 14 to 15% of the worker before and after. Buckets later grew to 4 KB again. |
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

## The second round: from 180 µs

Figures marked *10 cores* are single runs of `pindb bench saturation --local`, of 5 or 8 s, on 10 dedicated cores of a busy
machine, with data in RAM and without link-time optimization. Repeated runs differ by up to 15%. So small changes were judged
by instructions, which Callgrind counted on the worker in `call_cost 4000 "hot hold"`.

| µs per write | Worker | HTTP | Log and relays | Archive and store | Total | Writes/s |
|---|---|---|---|---|---|---|
| `7eb0119`, 10 cores | 50 | 47 | 62 | 19 | 180 | 18,959 |
| With the C API and lingering, 10 cores | 40 | 36 | 33 | 19 | 130 | 23,782 |
| All changes, 10 cores, three runs | 35–38 | 32–38 | 29–33 | 19–20 | 117, 114, 131 | 27,275, 27,308, 24,697 |
| All but the last two changes below, quiet, release build, three runs | 47–53 | 26–27 | 26–28 | 15 | 112, 114, 122 | 20,350, 20,010, 18,430 |

A hold ran 203,000 instructions and, in Callgrind's model, missed a 32 KiB instruction cache 7,000 times. Half of that was
QuickJS and the glue around it. The worker is limited by fetching code and cold data, and not by arithmetic.

| Change | Gain by itself |
|---|---|
| `sql.exec`, cursors, arguments, results and the response queue on QuickJS's C API (`e98ffc3`) | 196,000 to 156,000 instructions, and 6,800 to 5,300 misses. |
| A commit lingers for an eighth of its call's queue time (`9d3b44a`) | Log and relays from 62 to 33 µs, of which 12 are due to the higher rate. HTTP from 47 to 36 µs, with a third of the wake-ups. |
| The simulated network's thread sleeps on a timerfd (`4fe958b`) | 1,740 to 1,180 wake-ups a second on the relays. The CPU time is within the noise. |
| Deltas are encoded and merged by runs of bits (`458fb80`) | 1,800 instructions. Merging was a fifth of the archive's time, and was not timed again. |
| Request ids stay out of HTTP/2's header table (`e9a8a19`) | Not timed by itself. The table was 3% of the HTTP threads. |
| Key buckets of 4 KB | Splits were 87 of 795 log bytes per hold. PUT bytes per write fell from 900 to 850, together with other changes. |
| A commit omits the header page if only SQLite's change counter differs | 8.4 to 7.4 pages and 2,400 instructions per hold, and the page's 20 log bytes. |
| A key enters its bucket by an incremental blob write | 700 instructions less than the UPDATE of a 1 KB bucket, and no copy of the 4 KB one. |

The linger is tied to the queue time, and not to the host's load, because only a call that has already waited can afford it.
A call that did not wait sends the batch at once, so the latency at peak and that of cold entities stay as they were.

### What gained nothing

| Attempt | Result |
|---|---|
| C flags (`-fno-semantic-interposition -fno-plt`; SQLite without API armor, shared cache and test hooks), and no `trace` spans in h2 | 3.4% fewer instructions, but 113, 127 and 129 µs against 112, 114 and 122 (quiet). |
| The same with one codegen unit, and C at `-O2` | 108, 114 and 119 µs (quiet). The build took 594 s instead of 406, with four builds running at once. |
| The same with one codegen unit and fat LTO | 104, 105 and 115 µs, at 18,555 to 21,620 writes/s (quiet). That may be 7%, but the build took 859 s, and every new user waits for it. |
| A stack of free blocks for each thread, in front of mimalloc | Allocation was 5% of the worker and 9% of HTTP, nearly all cache misses. Yet 115 and 123 µs against 108 and 120 (10 cores). |
| A linger of up to 16 ms instead of 8, with batches of 512 KiB | 118, 116 and 118 µs against 117, 114 and 131 (10 cores). What remains of the log appears to be bytes and heartbeats. |
| Transparent huge pages | 117 and 119 µs against 115 and 123 (10 cores). |
| One or two HTTP threads instead of four | HTTP 31 instead of 35 µs (10 cores). We had guessed that cold wake-ups were a third of its cost. Too little for moving connections between threads. |

## The third round: cold calls

Other tenants moved single runs of one binary between 90 and 160 µs, so sequential runs could not show a gain of 5%. *Paired* figures
come from two clusters that ran at the same time on the same 10 cores, with data in RAM; a change without effect then differs by about
2%. *20 cores* are single runs in sequence, with the real disk. Builds had no link-time optimization (LTO) unless stated.

### Many flights at saturation

A cold hold took 103 µs on its worker and a hot one 44. We expected page copies to explain that, but they were a tenth. With
`host.worker_threads=2` a cold hold took 46 µs. Each confirmed batch releases a burst of calls, which woke every worker. Each ran about
four calls with cold caches, and slept on the log's lock while a batch was encoded.

| `cold-saturation`, 5,000 flights, 20 cores | Holds/s | Total, µs | Workers, µs |
|---|---|---|---|
| `c32c107` | 69,642 | 191 | 108 |
| All changes | 82,724 | 148 | 74 |
| Without adding workers gradually (`aa8d99d`) | 74,690 | 172 | 97 |
| Without [encoding records on arrival](log-batching.md#encoding-on-arrival) (`c17af89`) | 72,074 | 172 | 88 |

- On 10 cores, which the generator also filled, adding workers gradually gained nothing: 140 µs against 133. A first version with a
  constant 750 µs between workers still reached all of them, so the interval now grows with each.
- The pool gave a cold call its least recently used connection. The most recent one saves the worker 2.7 of 65 µs (paired, two workers).
- An instance and its session formed a reference cycle, so each call used new memory until the next collection. The collector was 1% of
  the workers and left the profile; the change was not timed by itself.
- With two workers and two HTTP threads, all changes together gain only 5%: 105 µs against 110 (paired).

### First calls after a failover

JavaScript took four times as long as SQL in these calls. The instance cache measured its turnover once a second, and a failover is
over by then, so every successor created 128 isolates and rotated through them. The cache now counts the present second too, and keeps at
most eight first calls a second during a restore (`d121220`).

| `host-death`, 12,000 flights, no polling, 10 cores | Workers' µs per flight, in the 2 s after the fault | Last write, ms |
|---|---|---|
| All changes, two runs | 113, 108 | 1,270, 1,327 |
| Without that change | 172 | 1,409 |
| Without populating 16 frames with one `madvise` (`f7b191d`) | 122 | 1,297 |

Page faults on new frames were 5.5% of all CPU time before the second change, whose gain is near the noise.

### One flight at saturation

All changes together gain 2%: 123 µs against 126 (paired), mostly because relays no longer copy a batch out of its message (`117c373`).

| Attempt, paired | With, µs | Without, µs |
|---|---|---|
| The program's code on huge pages | 97 | 94 |
| Thread caches of 1,024 blocks in jemalloc | 112 | 114 |
| HTTP/2 streams inside their connection's task, instead of a task each | 98, 117 | 100, 118 |
| Batches of 512 KiB and a linger of 16 ms | 99 | 99 |
| Smaller request futures, a scan for headers and copied small bodies (HTTP threads only) | 34, 40, 38 | 36, 39, 39 |
| One HTTP thread instead of four (HTTP threads only); it served 17% fewer holds | 31 | 38 |

None was kept. The third would also have changed how the server measures a request's wait.

A hold logs 969 bytes of deltas. The `seats` table has 447 of them, because a row that grows makes SQLite defragment or split its page.
The hold and its two indexes have 281, and the idempotency key 221. Merging the deltas of 16 consecutive holds leaves 645 bytes each, and
of 200 leaves 409, for 1.6 µs. If the costs of relays and archive fell in proportion, merging a batch's records would save about 14 µs. It
was not built: point-in-time restore could not reach the commits inside a batch, which is where a runaway client's first bad write is.

### Profile-guided optimization: built, then removed

A flat profile suggested 15% or more. `baf2197` has a script that instruments the Rust code, SQLite and QuickJS, trains on `matrix` and
`host-death`, and builds again, in 70 minutes of CPU time. With thin LTO, rustc 1.95 crashed in LLVM's instruction selection, also without
profile-guided size optimization. So the profiled build below has no LTO, and the default build has thin LTO.

| Three paired runs at `717aed7` | Profiled, µs | Default, µs |
|---|---|---|
| One flight | 113, 107, 101 | 113, 109, 109 |
| Its worker | 31, 31, 28 | 33, 35, 34 |
| 5,000 flights | 120, 110, 131 | 129, 110, 132 |

One flight commits 4 to 20% more holds a second, but the total falls by only 3%: the HTTP threads, the relays and the archive
gain nothing over LTO. That does not pay for a second way to build.

### Large values

The first timing of blobs showed 14.5 ms of CPU time for a 1 MB result, against 2 to 3.5 ms for text: it went through `toBase64` and
`JSON.stringify`. Converting buffers in Rust (`d3b84ce`) left 5.2 ms (both loaded). A 1 MB write fell from 37 to 33 ms (paired, with a
profiler) through larger batches of fragments, one copy less on each relay and AVX2 for the relays' checksums. Its profile is flat. Half is
the transfer to five relays and their writes, a quarter the archive, which compresses, signs and uploads each byte twice, and a tenth the
call itself.

## What was left after the third round

The goal of 59 µs, a seventh of workerd's, is missed. A hot hold takes 94 µs in the best paired run: worker 30, HTTP 27, log and
relays 20, archive 12.

- The worker's profile is flat: the interpreter 14%, copying pages 6%, comparing them 6%, SQLite's virtual machine 5%, checksums 4%, and
  no other function above 3%.
- The worker needs 48 µs on the quiet 32-core machine and 37 µs on the busy one, where all other threads are slower. The cause
  is not known. On 20 cores it changes cores only 2 to 4 times a second. Pinned to one it reached 27,781 and 28,512 writes/s
  against 27,068 and 23,787, which is too few runs to show a gain.
- About half of the HTTP threads' time is inside h2 and a quarter in our handler, where no function has over 1% of the total. The hottest
  instructions there are the first accesses to a request's state after its 80 ms of waiting.
- Each log byte is compressed, signed, uploaded, read back, merged and compressed again.
- By our estimate, 59 µs needs both merged records and an HTTP/2 server written for this one request.

At peak a hold costs 1,630 µs (10 cores): workers 577, most of it polling; HTTP 327; log and relays 408; and 258 in the threads that
simulate the network's delay and send its packets. The log's part is about 2,000 batches a second, each of which wakes about 16 threads.
That is the price of the 250 µs interval, and the profile showed no other work to remove.

## The fourth round: cold CPU caches

The goal was to halve a turn at real rates. **It was missed:** this round only won back, for the hot hold, what the work since `70c0a7b`
had cost. `EVICTION_MIB=3 taskset -c 1 call_cost 20000` evicts the core's caches between calls, and includes a thread's wake-up. The times are
the median and the worst of 24 alternating runs on eight virtual machines. The later two builds also emit an event with each hold.

| Build | Hot hold, µs | Cold hold, µs | Hot read, µs |
|---|---|---|---|
| `70c0a7b` | 63 (88) | 78 (103) | 19 (27) |
| `9937275`, before this round | 72 (104) | 85 (112) | 23 (34) |
| After it | 66 (85) | 83 (119) | 22 (29) |

Single runs differ by 30%, so steps were judged by Callgrind with a last-level cache of 128 KiB, whose misses approximate the lines touched.
These hot holds emit no event. Each row includes the rows above it.

| Step | Instructions | Lines of code | Lines of data |
|---|---|---|---|
| `70c0a7b` | 151,600 | 3,570 | 4,120 |
| Async contexts, shared isolates, event loops, `secure_delete` and cluster time | 171,300 | 4,130 | 4,410 |
| [Leaf splits](leaf-splits.md); no change counter or journal checksums; C without semantic interposition or shared cache | 157,400 | 3,850 | 3,880 |
| Fast paths for properties in QuickJS | 153,600 | 3,850 | 3,940 |

The parts of the third row were not timed separately, and neither was scanning a key bucket without copying it. A turn runs through
240 KiB of code, mostly once, and no function has more than 6% of it. After evicting 24 MiB instead of 3, a hold took 160 to 460 µs. So
the time is memory latency, and removing instructions that run from cached lines gains little.

On a 2-core owner at peak, with 3,000 small flights and three alternating runs of 12 s, the hot p99 fell from 169, 93 and 84 ms to 67, 76 and
70 ms. The process used 0.88, 0.81 and 0.82 cores before, and 0.80, 0.81 and 0.80 after. In one profile of such a machine we put
the turn at about a fifth of the busy time.

| Attempt | Result |
|---|---|
| Code, heap or both on huge pages, now with cold caches | 77.1, 73.9 and 75.8 µs against 78.3, and then 78.2, 78.2 and 75.9 against 76.7. We had guessed that TLB misses were a third of the time. |
| Patching the committed page in place instead of copying the new one | Not built. All copying is under 5% of the worker's time, and the page would have to be pinned against eviction. |

### An append-only idempotency store

We timed its upper bound, a build that neither reads nor writes the key index: 59 µs against 66 (means of 24 runs of 60,000 holds), 6.2 pages
against 7.2, and 46 to 57 bytes less. A real store gains less, because it still logs each hash and probes a table in memory. It would need a
new format and a memory budget, and a successor would have to read all hashes before its first keyed call. That is too much for about 2%
of a host, so it was not built until [the next round](#an-append-only-key-index-built-then-removed).

## Direct calls: everything outside storage

The earlier rounds had looked at functions, and found a flat profile. This one assigned every instruction of a turn to a layer, and gave
shared code such as `malloc` to its callers. **More than half of a hold was outside storage**, and most of that was not the application's
method. The built-ins built a handler and a context for each call, and QuickJS freed each object's shape and often its arena with the
object, and built both again in the next call. We had guessed 42,000 instructions for JavaScript and its bindings; there were 81,000.

The counts are per call, from Callgrind on `Slot::run_slice` in `EVICTION_MIB=1 call_cost` with a last-level cache of 1 MiB and no LTO.
Each cell has instructions / cache lines.

| Hot hold | QuickJS | Bindings and pool | Runtime | Sum | Storage |
|---|---|---|---|---|---|
| `a2ad7a8` | 63,300 / 1,430 | 17,700 / 830 | 8,700 / 740 | 89,800 / 2,990 | 83,100 / 3,630 |
| Direct calls, the two caches below, a native `SqlStorage`, JSON read from shapes | 25,800 / 790 | 11,400 / 630 | 7,900 / 690 | 45,100 / 2,110 | |
| Borrowed strings, events not parsed again, `Date` without a proxy, interpreter fast paths | 21,300 / 730 | 9,600 / 600 | 7,800 / 700 | 38,700 / 2,020 | |

The sum fell from 138,900 / 3,910 to 61,500 / 2,810 for a cold hold, and from 48,600 / 2,350 to 16,200 / 1,380 for a hot read.

**Direct calls.** Rust calls the constructor and the method itself, and writes the result. The rules X2 to X4 concern code that fails or runs
later, so the built-ins begin to track a turn only if it throws, returns an unsettled promise, uses its session or context, or leaves a job,
a reaction or a rejection. The async context exists beforehand and receives its handler only then. Its reference count shows whether a
reaction has captured it. We chose this over a second implementation of X2 to X4 in Rust, which was not built.

| Change | Instructions that it saves by itself: hot hold, cold hold, hot read |
|---|---|
| A cache of shape transitions in QuickJS | 1,800, 5,000, 1,800 |
| A cache of freed blocks in QuickJS | 1,800, 4,600, 600 |

Each was switched off in the final build. The other changes were not counted one by one.

| Five alternating runs of `EVICTION_MIB=3 taskset -c 1 call_cost 8000`: median (worst), µs | Hot hold | Cold hold | Hot read |
|---|---|---|---|
| `a2ad7a8` | 81 (85) | 108 (118) | 29 (33) |
| `ff51688` | 64 (64) | 78 (81) | 20 (20) |

These times include storage. The instructions outside storage fell by 57%, but the cache lines by only a third, so with cold caches
**that part's time was not halved**. The runtime's 700 lines are spread over dozens of functions that each run once. Marking the constructors of errors
as cold changed nothing there. Of what is left in QuickJS, most is the method itself.

**Which isolate a cold call gets.** Each cold call searched all 32 isolates under the pool's lock. Reusing the thread's last choice removed
most searches. But in a local `cold-saturation` with four workers, twelve threads each had 5 to 9% of the samples, so a thread says little
about a core's caches. The choice is now kept per CPU, and only an instance with events less than 10 ms apart drives new ones away. In three
alternating profiles QuickJS went from 1.09, 1.19 and 1.21 times SQLite's samples to 1.00, 1.04 and 1.01. The later build also had changes
to the log, so the rates cannot be compared.

## The storage layers

The goal was to halve the time that a hold spends in SQLite, the commit and the idempotency store. **It was missed:** these layers now touch
23% fewer cache lines. Callgrind counted them per hot hold, with a last-level cache of 128 KiB.

| Layer | Instructions | Lines of code | Lines of data |
|---|---|---|---|
| SQLite's virtual machine and b-trees | 28,800 to 24,800 | 984 to 711 | 437 to 380 |
| Its pager | 5,300 to 5,300 | 156 to 144 | 124 to 131 |
| Sessions, the VFS, `rusqlite` and keys | 16,900 to 12,800 | 629 to 519 | 253 to 272 |
| `memcpy`, `memset` and `memcmp`, for all layers | 10,000 to 7,400 | 60 to 51 | 859 to 280 |
| Comparing pages | 10,100 to 10,400 | 49 to 56 | 475 to 468 |
| Checksums | 9,500 to 9,500 | 18 to 18 | 456 to 453 |

We had believed that the rollback journal copied each page. It never did. A changed page is now read twice and copied never: once as SQLite
wrote it, and once as it was committed. Less would need SQLite to report each byte that it writes, where one missed write corrupts the
log. An incremental XXH3 would need 256 bytes of state per page, and the comparison reads the same lines anyway.

*Alternating* figures are means over nine virtual machines of the median of three `call_cost` runs with `EVICTION_MIB=3`. They differ by
about 2 µs without any change. *Paired* runs share one core at the same time and agree within 1%, but they evict each other so thoroughly that
a hold takes 100 to 400 µs.

| Change | Alternating: hot, cold hold, µs | Paired: hot hold |
|---|---|---|
| Before | 54.9, 72.3 | |
| Key buckets through b-tree cursors instead of a `SELECT` and `sqlite3_blob_open`; no statement for `BEGIN`; no checks for hot journals or other writers; one journal write per page instead of three; move-to-front hash chains | 50.7, 69.5 | With the next row, −7% |
| And small commits apply their deltas to the cached pages in place | 46.6, 68.6 | −2% by itself |
| And each transaction prefetches the statements and pages of the previous one (`3463c02`, then removed) | 47.7 to 52.2, 68.5 to 75.0 | −1.5 to −2.6% |
| SQLite at `-O2` or `-Os`, without API armor and test hooks (not kept) | | −1%, +1% |

We had expected most from prefetching, since dependent loads in SQLite's page lookups were an eighth of the profile.

### The order of functions

Paired processes that shared one binary ran a quarter faster than one with a copy of its own, which pointed at fetching code. Huge pages
for the code had gained nothing, but that does not rule out the TLB: a guest's huge page helps only if the host backs it with one. So
`build.rs` links the functions that a profile has sampled next to each other, in 3 MB of the binary's 45.

| Paired | Scattered | Together |
|---|---|---|
| Hot hold on six machines, µs | 187, 247, 135, 246, 135, 146 | 173, 201, 128, 220, 126, 135 |
| The owner's whole process: CPU seconds in 21 s of 700 holds/s, with two clusters on the same six 2-core hosts | 7.50, 7.72, 7.88, 7.69, 7.55, 7.58 | 7.16, 7.26, 7.63, 7.38, 7.20, 7.24 |

That is 9% of a turn and 4.5% of the owner, without LTO; with LTO it was not timed. Alternating runs, whose code stays in the third-level
cache, showed no gain. The list has patterns without symbol hashes, so it survives other compiler versions. Patterns of generic
functions with more than eight instances are left out, because they matched 8 MB of cold code.

### The hot flight's connection

A thread that runs one turn at a time never had two connections for one schema. Each cold call therefore took the hot flight's, and
dropped its cached pages. The pool now opens another. Our first rule reserved a connection after two transactions on one database, which
every first call makes: an owner at peak then opened 1,039 connections in a minute instead of 28. The rule is now six. Its gain was not timed.

Under the first rule, a 4-core host with Zipf-distributed keys opened 150 to 750 connections a second. Reservations never expire, so they filled each shard,
and every connection that changed shards closed another. A shard now reuses its oldest reserved connection once it is half full.

### An append-only key index: built, then removed

`3dd16f4` appends each key's 32-bit hash to a chunk of 992, and keeps a hash table of the full chunks in memory. Results were
already append-only. It has no migration and no memory budget. These are one flight's 450,000 holds:

| | Hash buckets (kept) | Append-only |
|---|---|---|
| Log bytes per hold | 666 | 635 |
| Pages that 3,000 holds change, and their merged deltas | 1,339; 1.06 MB | 255; 0.92 MB |
| The same for 90,000 holds | 8,332; 29.2 MB | 7,217; 27.6 MB |
| The database | 150 MB | 147 MB |
| CPU time per hold, two runs with warm caches | 32, 31 µs | 39, 40 µs |
| The same with 15,000 holds, paired; cold flights | | −2%; −0.5% |
| A successor's first keyed call, with all pages in memory | 0.8 ms | 80 ms |

A checkpoint shrinks by only 6%, because the results, and not their index, are the store's bytes: the index is 4% of the flight. A flight at peak has
four times as many keys, so its successor would wait about 0.3 s, and far longer while 1,800 scattered pages are fetched on demand.
An entity whose table a memory budget had dropped would pay that on a later call too. The buckets stay.

## The default cache size

A host with all 30,000 flights (3 GB) should run in 1 GiB. At the end of a peak run without huge pages its owner had 1,013 MiB
resident with a 512 MiB cache, and 816 MiB with 384 MiB (one loaded run each). The default is therefore 384 MiB. The effect on
cold reads, which then come from the spill files more often, was not measured on a quiet machine.
