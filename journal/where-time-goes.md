# Where the time goes

## Questions

Version 0.5.0 has run on at most eight separate hosts, and no run has divided a hold's latency or a machine's time into its parts. One machine cannot answer these questions:

1. At the full size of 120 hosts, 72 million flights and 500,000 holds/s, how far is each phase from the hardware's limit, and what do the machines wait for?
2. Does that fleet serve a million holds/s, and the loss of a site at that rate?

Seven small hosts first rehearse the instrumentation.

The first run found confirmed holds that waited for up to 36 s on saturated hosts. One machine did not reproduce that, so a second run asks:

3. Does the fix of 58c0fb3d end those waits and the failed calls, and what is the tail then?

## The runs

All had the full size: 120 hosts with 4 cores in 8 sites, 28 store machines, 60 generators, and 72 million flights. [Capacity](../docs/capacity.md#method) has the commands, which then ran for 420 and 120 s.
Runs 2 and 3 shared their machines, and run 1 had others. Together they took 540 core-hours. None lost a hold or gave a wrong answer. In run 1, one host was failed over without an injected fault.

| Run | Build | Offered; committed holds/s | Failed holds | Cold p50, p99 | Stolen cores of the hosts | Longest logged wait after a commit |
|---|---|---|---|---|---|---|
| 1 | 78fba376 | 501,600; 500,728 | 393,291 | 30 ms, 3.5 s | 16% | 36 s, and 20 and 14 s on the next two hosts |
| 2 | dcde5bf2 | 501,600; 501,525 | 1,333 | 26 ms, 193 ms | 14% | 5 s, on the paused host; 1.05 s on the others |
| 3 | dcde5bf2 | 1,008,000; 962,959 | 3.8% | 51 ms, failed | 10% | 10 s on one host |

## The table

It is of run 2. The times of a phase count from its start on all hosts, and have a resolution of about 1 s. The shares are of the hosts' cores, up to the 90%, from `/proc/stat`.

| Phase | Limit, and how it is counted | Half | 90% | Last | Computing | Sending | Disk | Stolen | Idle, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 0.2 s: an estimate of five round trips to the store | 5.1 s | 5.3 s | 5.5 s | 2% | 4% | 0% | 5% | 90%: for the other hosts, and for a deploy that is retried each second | No tail |
| Creating the flights | 61 s: 480 cores at the measured 405 µs for each flight | 110 s | 146 s | 183 s | 39% | 9% | 1% | 11% | 40%: for the next calls of a closed loop, and for slower hosts | Slower machines: the last three lost 1.0 to 1.9 cores |
| The same, until the standbys have them | The same, since they download meanwhile | 144 s | 166 s | 189 s | 35% | 9% | 1% | 11% | 45%: the same. The store machines were 43% busy | The same: 0.8 to 1.0 cores |
| Load: a host's cold p99 in its median second | 10.7 ms: the round trip, a sync of 0.3 ms, and 0.4 ms to the client | 47 ms | 100 ms | 617 ms | 39% | 12% | 5% | 14% | 29%: for calls, since the load is open-loop | Slower machines: 10 of the last 12 lost 0.8 to 2.3 cores, and another's generator 1.2 |
| Reading 32 million flights back | 19 s: 480 cores at the nodes' measured CPU time | 41 s | 56 s | 71 s | 35% | 13% | 0% | 11% | 40%: for a closed loop | Not steal time (0.04 to 0.7 cores). The guess is more work after moves |

In the load's row, stack samples of 12 hosts over 10 s divide the busy time: 58% in user mode, 9% in wake-ups, 6% in the rest of the kernel, 22% in the network and 5% in the file system and disk.
Three fifths of the network's share are the virtual network's tunnel. In the other rows, *computing* is the node's process, *sending* is all other busy time, and *disk* is I/O wait.

| A hold, in ms | Total | Network and client | Queue | Restore | Code | Waiting for the relays and the response's turn |
|---|---|---|---|---|---|---|
| The limit | 10.7 | 0.4 | 0 | 0 | 0.02 | 10.3 |
| Typical | 25.4 | 5.8 | 0.7 | 0 | 0.2 | 18.7 |
| Mean of the slowest 1% | 194 | 91 | 28 | 0 | 1.9 | 73 |
| Typical, in run 3 | 40.9 | 13.7 | 3.1 | 0 | 0.3 | 23.8 |
| Mean of the slowest 1%, in run 3 | 5,692 | 2,841 | 46 | 0.6 | 0.9 | 2,804 |

These are the first holds on idle flights, from a Python probe over HTTP/1.1: 86,000 in all of run 2, of which those before the first fault count. Its p99 was 129 ms against the load's 221 ms, since it has no retries or batches, and
spreads evenly over the partitions. With Zipf's law few calls need a restore: the median host made about three a second from the store. Those from its disk were not counted, and were hundreds in later runs.

| CPU time for each hold | µs |
|---|---|
| The limit: SQL and JavaScript with hot caches 21, key and page diff 6, HTTP/2 13, a thirtieth of a batch's 360 | 52 |
| The nodes in run 2; in run 3 | 364; 267 |
| The hosts in all in run 2; in run 3 | 519; 364 |

## What that says

- **The typical hold waits.** It is at 2.4 times the limit, and its code is 1% of that. The relays' 18.7 ms are the round trip, half of a batch interval of 7 ms, and about 5 ms of wake-ups and tunnels.
  A hold on the idle fleet already took 18 ms.
- **The tail is slow machines.** Among periods of 10 s whose generator had little steal time, the median p99 was 35 ms with under 0.1 stolen cores, 39 ms up to 0.5, 49 ms up to 1, 74 ms up to 1.5, and 110 ms above that.
  In run 1 the same groups had 37, 47, 70, 105 and 216 ms.
- **At a million holds a second the machines are busy.** They were 16% idle, and 20 hosts' flights had 96% of the failures.

## The bug that run 1 found

Saturated hosts went on committing 4,400 holds a second and finished under 300 requests. Confirmed holds got their responses after up to 36 s, while the log's confirmation lag was zero.

An HTTP/2 connection polls its requests in a `FuturesUnordered`, and reads more once that returns `Pending`. The set also returns `Pending` after two members have woken themselves, and a batch does so at its first poll,
since it has a set of its own. Each read of 4 KiB therefore added more requests than were polled. The backlog was in the set's ready queue, where no overload control sees it, and the finished calls waited behind it.
The fix gives the set a waker with a flag, so the connection knows when nothing is ready.

The first guesses were the relays and the scheduler, because the log line counts that time as `gate_ms`. The second was that too few partitions moved. One machine never showed the bug: with one event loop and 16,000 holds/s, both
builds had a p99 of about 30 ms. In three alternating runs the fix left one flight's rate at 36,687/s against 33,625, and the cold flights' at 84,928/s against 90,328, with three times the steal time.
Runs 1 and 2 are single runs on different machines, and the second had a sixth less steal time, so not all of their difference is the fix.

## What stands in the way

| Obstacle | Measurement | Next step, not tried |
|---|---|---|
| A host that loses half of its CPU time gives partitions away too slowly. | One had 2 stolen cores from 40 s, and took until 140 s to go from 36 partitions to 25. It caused every failure of run 2, while 24 hosts were below 60%. | Size a round of moves by the refused calls, and skip its delay while calls are refused. |
| An overloaded host's event loop stalls for seconds. | In run 3 the slowest probes waited 2.8 s to be read, and as long again to be answered, while their queue time was 46 ms. The cause is not known. | Profile one loop's iteration under overload from hundreds of connections. |
| Forwarding adds load under overload. | Hosts forwarded 580 calls/s in run 2, and 58,000 in run 3. | Find out why clients leave an owner that is only slow. |
| A hold costs 7 times its limit in the node. | The profile is flat. The largest entries are `memmove` and the interpreter, with 4% of the busy time each. | |
| Batches are paced. | 139 a second on each host, which adds about 3.6 ms. | Faster pacing costs the CPU time that this fleet lacks. |
