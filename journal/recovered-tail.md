# Upload a dead host's tail first, or serve it from the relays

## Problem

When a host dies, up to 10 s or 16 MiB of its log is only on relays. Successors need it before they can serve, and the
whole failover should take less than 2 s, of which the lease takes 750 ms.

## Options

- **Upload after the seal.** One relay seals the log, reads the tail, uploads it as segments and closes the manifest. Successors
  restore from the object store alone.
- **Serve from the relay.** That relay encodes the segments, closes the manifest at once, answers the successors' ranged reads from
  memory, and uploads afterwards. It is commit d9a4c47, removed by 5aa78ed. Raw batches would be worse: they are in log order, so
  each successor would fetch all of them.
- **Upload before the seal.** As the first, but the relay uploads up to 32 MiB after 355 ms of silence, and the successors read it.
  The recovery records those segments if they end within the sealed tail, so R7 and R8 are unchanged.

`pindb bench host-death --local` on 10 dedicated cores, with data in RAM and an object store of 40 ms (p99 200 ms). Three runs each,
in alternation. Milliseconds from the kill:

| Tail | Option | Log closed | Last claim | Every entity written |
|---|---|---|---|---|
| About 13 MB, at peak load; 500 entities | After the seal | 1,016 / 1,080 / 1,051 | 1,235 / 1,274 / 1,250 | 1,496 / 1,511 / 1,485 |
| | Serve | 988 / 926 / 963 | 1,167 / 1,095 / 1,202 | 1,385 / 1,383 / 1,393 |
| | **Before the seal** | 791 / 831 / 813 | 996 / 1,051 / 1,089 | 1,191 / 1,274 / 1,254 |
| 261 MB, of at most 268; 8,700 entities | After the seal | 1,979 / 1,822 / 2,072 | 3,132 / 2,536 / 2,404 | 3,531 / 3,377 / 3,584 |
| | Serve | 1,772 / 1,690 / 1,723 | 1,990 / 1,870 / 1,999 | 2,761 / 2,662 / 2,804 |
| | **Before the seal** | 1,728 / 1,813 / 1,958 | 1,960 / 2,189 / 2,240 | 3,117 / 3,234 / 3,516 |

For the large tail, the object store failed every request until the kill, and `log.max_unarchived_mib` was raised so that the load
was not throttled.

## Choice

Upload before the seal. It beats serving by 130 ms with a usual tail, because reading and encoding the tail cost as much as the
upload, and serving still has them on its path. It loses by about 470 ms with the largest, which exists only after an outage.
Serving also breaks R8: a closed log depends on one relay, while successors acknowledge writes on top of it.

The first version uploaded only the relay's own batches. A writer that dies between its five sends leaves another member a batch
ahead, which costs a whole further upload, so the relay now asks the others too. A false suspicion costs unrecorded segments,
which garbage collection removes.

## The whole tail

With a large tail, the recovery still copied all but 32 MiB after the seal, 8 MiB at a time and through the network, which took
0.7 s. The limit was there to bound the cost of a false suspicion. Checking the writer's silence before each 4 MiB does that better.
The relay now keeps 24 uploads in flight to the end of its tail. It keeps only their references, where it kept the payloads for 10 s.

`pindb bench host-death --local --entities 2000 --max-size-kb 50` on 10 dedicated cores, with data in RAM. For the large tail a
script made the object store fail until the kill, and filled the log with 100 KB commits to about 170 other entities. That is a
lighter replay than the 261 MB of holds above, which was not run again. Milliseconds from the kill:

| Tail | Version | Log closed | Every cold flight written |
|---|---|---|---|
| About 230 MB | 32 MiB early | 1,660 / 1,630 / 1,740 | 2,562 / 2,517 / 2,800 |
| | The whole tail, until a read is empty (alternating with the above) | 970 / 950 / 1,020 | 1,822 / 1,952 / 2,120 |
| | **The whole tail, until a read is short** (a later build, not alternating) | 820 / 820 / 920 | 1,719 / 1,749 / 1,888 |
| About 12 MB | 32 MiB early | 780 / 800 / 810 | 1,082 / 1,071 / 1,128 |
| | **The whole tail** | 790 / 790 / 790 | 1,091 / 1,078 / 1,065 |

Reading until nothing is left would upload one segment per batch of a writer that has asked for a recovery and goes on appending.
The first test for a short read forgot that the disk counts entry headers. It stopped after 4 MiB and made the usual failover 190 ms
slower, which only the measurement showed.
