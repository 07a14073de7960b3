# Sparse pages, and the cost of a cold call

## Problem

A call to a flight that was not cached cost three times as much as one to a cached flight. A flight of 180 seats has ten pages, so 3 GiB of cache held about 50,000 of
a dense host's 600,000. Only about 4 of its 40 KiB are not zero.

All times come from a machine with a load average of 30 to 90. They are CPU times for each hold.

## What the profile showed

With 100,000 flights, a cache of 128 MiB and 8,400 holds/s, the host spent 455 µs on a hold. The columns are separate runs:

| Part | Before, µs | After the first three changes, µs |
|---|---|---|
| Reading and decompressing blocks | 50 | 54 |
| Parsing their pieces | 23 | 8 |
| Finding the blocks, and building and installing the pages | 38 | 35 |
| The migration check, with the schema's key | 22 | 20 |
| The eviction clock | 31 | 12 |
| Spilling databases that were not yet archived | 22 | 0 |

**Even 5,000 flights were not cached,** although they fit. The eviction clock estimated the small databases' size, and counted a slot whose call was still queued as 128 KiB.
A queue of a thousand calls thus made it drop databases, whose restores lengthened the queue. That run spent 70 of 283 µs on restores.

## Options

| Option | Result |
|---|---|
| **Keep a page without its all-zero lines of 64 bytes** | Kept, for the first 32 pages of a database, if at most 48 lines remain. It needs no format, no eviction pass and no archive. |
| Idle databases as deltas from a common image, in memory | Not built. A new flight would take 0.2 KB instead of 6, but each hold adds 0.3 KB to either, so the gain ends after a few dozen holds. |
| Dropped databases in a ring file on the local disk | Not built. It would replace about 85 µs of a restore. But a dense host would write about 19 MB/s more to its relay's disk, and above about 8 KB for each database the writes cost more than they save. |
| Blocks of 4 KiB instead of 16 in the archive | Not built. Two fifths of a block's decompression builds its entropy tables, whatever its size, and uploads would grow. |
| A larger cache of instances | Measured earlier: 9 to 21% more CPU time. |

The changes are:

1. Sparse pages. The cache's budget counts their bytes, and the frame pool returns memory to the kernel when they need its part.
2. The cache counts the small databases' bytes exactly, with 1.5 KiB for each entity's state. The clock keeps only the part that the disk cache cannot restore.
3. A restore parses a block only up to its own entity, and builds no other key. The migration check is one query.
4. A commit changes a sparse page in place.
5. The eviction thread scans its queue for dropped tables only once an eighth of them are. It had visited every table each second.

## Measurements

| 8,400 holds/s; µs over all servers, and on the host | 1f10e8e6 | Changes 1 to 3 and 5 |
|---|---|---|
| 5,000 flights, 256 MiB | 312; 277 | 237; 201 |
| 100,000 flights, 128 MiB | 475; 441 | 414; 380 |

Each row is one pair of simultaneous runs, and the changes were not timed apart, except by the profile above.

**The target of 1.5 times a cached call is missed.** At 29763e4e, `cold-saturation` ran with 5,000 and with 200,000 flights at the same time, with 256 MiB and four workers.
Two pairs gave 155 against 323 µs over all servers, and 169 against 370, which is 2.1 and 2.2 times. Of the host's further 190 µs in the second pair:

| Part | µs |
|---|---|
| Finding, reading and decompressing blocks, and building the pages | 87 |
| Installing them; the migration check; the eviction clock | 12; 14; 10 |
| The same turn and HTTP code as for a cached flight, but slower, probably from colder CPU caches and smaller batches | 56 |

So even a free decompression would leave about 1.9 times. The larger gain is that fewer calls miss: 3 GiB held over half of 600,000 flights.

## Wrong guesses

- *The migration check's queries are its cost.* One query instead of three saved 2 of 22 µs. The rest is the first use of the database: the schema's key, and pages that the call would read anyway.
- *Expanding a sparse page is free.* Publishing a commit went from 1.7 to 6.2 µs while it expanded and packed each page. Change 4 brought it to 3.7, in another run.
- *A cold turn is slow because of its pages.* With a tenth of the bytes to load, it still took 112 µs against 113, in separate runs. JavaScript and SQLite run the same code at half of the hot flight's speed, and a new instance adds about 12 µs.

## Costs

A page table's entry has 32 bytes instead of 24. Reading a sparse page fills 4 KiB on the stack first. A sparse page that is spilled takes a whole page of the disk.
