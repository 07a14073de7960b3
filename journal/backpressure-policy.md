# Whom the log refuses when its backlog grows

## Problem

While the object store is down, a log's space runs out. The heaviest writers must be refused first, and light writers
must go on, at a constant cost per append among 30,000 entities.

## Options

Only the last one was built.

- **Rank the entities by bytes, and refuse the top ones.** It needs a heap update per append, and a rule for how many.
- **A fixed quota per entity.** A quota that admits a 100 MB commit lets three entities take everything.
- **A fixed reserve for entities below some size.** Two constants that depend on the workload, and a cliff between them.
- **A share of the free space**, as switches divide a shared packet buffer: an entity may hold twice what is still free.
  With n heavy writers, 1/(2n + 1) of the space stays free, whatever n is. It costs one hash lookup.

## Result

The relays' credit and the time bound enter as further limits on the free space, so all three bounds refuse in the same
order. In the virtual-time tests, three heavy writers and 300 light ones share 4 MiB during an outage, bounded once by
the log and once by the relays' disks. More than 500 of 900 heavy writes are refused and no light write is. One second
after the outage, nothing is refused.

## Throttling

With refusals alone, a bulk loader ran at full speed into the bound, lost the work of each refused commit and waited a
second. There were three places to slow it down; only the last was built.

- **Hold its records in the log's queue.** The output gate would then delay every read of that entity too.
- **Pause the entity between turns.** The runtime learns that a call writes only by running it, so reads would wait again.
- **Delay only the response to the write.** The commit is confirmed and readable as usual. A client that waits for its
  answers slows down, and one that does not is refused as before.

## Commits that can never fit

Credit alone cannot tell a small disk from one that other logs have filled for a moment, so a commit larger than the
relays' disks got 429 forever. Relays now also report their capacity per log, in a message of its own, which an older
host drops without losing its lease.

## What went wrong first

- Taking the lowest credit of the five relays lets one full disk stop the log. Taking the third highest lets a heavy log
  fill two disks that other logs need. The writer uses the lowest, but at least an eighth of the third highest.
- A relay was replaced only when it fell behind. With three full relays every write is refused, so none ever falls
  behind, and the log would have stayed unwritable beside idle candidates. A member without credit now counts as stalled.

## On full disks

Six real nodes each had a 160 MiB file system that another program then filled. Over 31 s, 20 of them without the object store,
three heavy writers got 606 acknowledgements and 141 refusals with status 429. None of 1,482 light writes and 2,229 reads failed,
and every row count was right afterwards.

## Small writes after a bulk load

One run on a busy machine had a p99 of 153 ms for 100-byte writes right after loading 1 GB. On 10 dedicated cores with data in RAM
it was 14.6 ms, because the archive kept up. The throttle explains the difference: it delayed every write of an entity that still
held much of the backlog, although delaying a small write frees nothing. Small commits are now throttled only for the entity's small
commits. Refusals still count all bytes.

`pindb bench matrix --local --cases large-database --duration 1 --max-size-kb 200000`, with the archive slowed by
`--set log.segment_kib=1024 --set log.max_concurrent_uploads=1`, one run each:

| | p50, ms | p99, ms |
|---|---|---|
| Before | 188.2 | 248.1 |
| After | 11.8 | 13.0 |
