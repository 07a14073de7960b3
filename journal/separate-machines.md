# Version 0.3.0 against 0.2.0 on separate machines

## Problem

Version 0.2.0 met most of [its targets](release-0.2.0.md) in runs of a few seconds, on 32 idle cores, with a client that only the benchmark had.
Users have none of these. The targets are now judged on nine 2-core hosts, with the shipped client, the full size mix and 60 s per run.
[The release's figures](release-0.3.0-figures.md#method) has the method and the medians. This entry has every run of `70c0a7b` (0.2.0) against two builds of 0.3.0: first `be4de6e`, and [then `d9a299b`](#the-second-comparison).

## Findings

- **The hot flight's p99 depends on the owner's machine more than on the build.** The peak case's owner lost 0.01 to 0.13 cores to the hypervisor, and each build's best run had the least steal time. The
  owners of the fault cases ran the same load for 20 s before the fault, and their p99 was usually several times higher. In the first crash run the owner was 1.56 cores busy, and
  lost another 0.3, for the first 18 s of load. Its slow calls spent 975 of 1,015 ms in the entity's queue. As soon as the steal time fell, so did the latency.
  Work that is left from writing the flights may contribute, as the peak runs with over 5 KB uploaded per hold suggest;
  no run with `--settle` was made to separate the two.
- **Saturation regressed.** A cold hold costs 259 µs over all nodes, against 180. A rehearsal shows most of this before batches were compressed. It was not
  profiled. One lead: the owner sent 25,800 batches in a minute, of 35 commits each, where 0.2.0 sent 5,300 of 231. On 0.3.0 the example also emits a change event of about 45 bytes with each hold.
- **A failover now appears to be bound by CPU time.** The first flight is written in about a second. In the first death and crash runs, the successors were 1.2 to 1.8 cores busy
  in the next three seconds, and lost up to 0.3 more. Slow cold calls spent about 1.3 s in their restore and 0.4 to 1 s in the queue.
- **Overload has a worse mode.** In the second run of 0.3.0, 1.1 million hot holds ended as `timeout` and 0.3 million as `client_overloaded`, against 263 and 1.4 million
  in the first. The owner refused 650,000 requests instead of 24,000, and counted 313,000 as `bad_request`, which no caller saw. The cold p99 tripled. A guess, not tested: the client
  sends queued calls just before their deadline and cancels them, so it never receives the 429 that would slow it down. The third run was like the second, and 113 of its calls ended as `connection_failed`.
- In the first death run the slowest call was a read of the hot flight (4.4 s), not a hold (2.4 s). Its new owner refused 211 requests with 429 while it worked off the backlog.
- Most failed calls of 0.2.0 in the fault cases are `generator_backlog`: so many hot holds were waiting that the generator dropped further ones. In its first pause and
  crash runs, the flight was already overloaded before the fault.

## Deviations from the method

- Time ran out before three rounds of most cases. Unfinished runs were stopped; no finished run is left out.
- The long pair ran 0.2.0 first, with the generator of a commit shortly before `be4de6e`. Its bytes are from one minute, not thirty. The TCP bytes are those
  of the owner's five busiest peer connections, from `ss`, since 0.2.0 has no counter for them.
- The minimal server ran for 30 s, since its hot flight has only 100,000 seats. Three earlier attempts of 60 s ran out of seats.

## Runs

Rows are in the order of the runs, and times are in ms. *Steal* is in cores over the measured minute: on the owner, on the worst other host, and on the generator.
*Normal latency* is the time from the fault to the first second in which each 250 ms has a hot and a cold p99 below 100 ms. The slowest call after a fault
is that of any stream, scheduled from 0.5 s before it. No run had a violation or an unverified entity.

### Peak: `peak`

| Build | Idle floor | Hot p50 | Hot p99 | Cold p99 | Slowest call | CPU per hold, µs | Owner's cores | Batch bytes per hold | Uploaded bytes per hold | Failed calls | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 14.7 | 18.4 | 37.5 | 32.7 | 69 | 461 | 0.70 | 1,590 | 466 | 0 | 0.01, 0.13, 0.49 |
| 0.2.0 | 15.3 | 17.8 | 87.8 | 45.8 | 200 | 388 | 0.70 |  | 5,128 | 0 | 0.04, 0.07, 0.20 |
| 0.3.0 | 11.8 | 21.6 | 69.4 | 48.7 | 120 | 476 | 0.73 | 1,556 | 5,357 | 0 | 0.10, 0.23, 0.16 |
| 0.2.0 | 17.2 | 22.0 | 267.8 | 57.2 | 379 | 419 | 0.79 |  | 5,708 | 0 | 0.10, 0.16, 0.15 |
| 0.3.0 | 14.2 | 28.7 | 249.9 | 69.9 | 325 | 464 | 0.80 | 1,523 | 4,624 | 0 | 0.13, 0.06, 0.26 |
| 0.2.0 | 17.7 | 17.8 | 49.7 | 31.5 | 221 | 433 | 0.74 |  | 861 | 0 | 0.01, 0.26, 0.15 |

### Long peak: `--warmup 600 peak`

| Build | Idle floor | Hot p50 | Hot p99 | Cold p99 | Slowest call | CPU per hold, µs | Owner's cores | Batch bytes per hold | TCP bytes to relays per hold | Uploaded bytes per hold | Failed calls | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 21.8 | 22.5 | 155.1 | 45.2 | 325 | 419 | 0.87 |  | 5,692 | 1,457 | 0 | 0.05, 0.20, 0.03 |
| 0.3.0 | 18.8 | 20.3 | 71.2 | 49.1 | 147 | 477 | 0.79 | 1,733 | 1,802 | 1,433 | 0 | 0.05, 0.09, 0.21 |

### Overload: `overload`

| Build | Hot holds/s | Cold p50 | Cold p99 | CPU per hold, µs | Peak MiB | Failed calls | Steal |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 6,168 | 26.1 | 67.8 | 283 | 904 | 1,427,977 | 0.15, 0.06, 0.14 |
| 0.2.0 | 5,968 | 25.0 | 58.8 | 267 | 926 | 1,439,616 | 0.15, 0.69, 0.05 |
| 0.3.0 | 4,486 | 70.0 | 207.5 | 462 | 896 | 1,527,528 | 0.17, 0.47, 0.30 |
| 0.2.0 | 2,310 | 27.7 | 53.5 | 544 | 921 | 1,659,802 | 0.26, 0.42, 0.44 |
| 0.3.0 | 3,359 | 67.1 | 211.7 | 631 | 896 | 1,599,643 | 0.15, 0.65, 0.01 |

### Death: `--fault death external-failover`

| Build | Hot p99 before the fault | Slowest call after it | First written | All written | Normal latency | Survivors' p99 | Failed calls | Steal |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 1,786 | 4,391 | 860 | 7,832 | 7,750 | 79 | 0 | 0.09, 0.19, 0.27 |
| 0.2.0 | 303 | 12,411 | 4,065 | 13,083 | 13,500 | 64 | 0 | 0.04, 0.20, 0.35 |
| 0.3.0 | 113 | 1,431 | 815 | 4,653 | 4,500 | 57 | 0 | 0.04, 0.26, 0.23 |
| 0.2.0 | 133 | 10,559 | 3,615 | 11,633 | 13,750 | 71 | 0 | 0.00, 0.48, 0.09 |
| 0.3.0 | 303 | 1,970 | 835 | 6,083 | 6,000 | 57 | 0 | 0.06, 0.16, 0.15 |

### Pause: `--fault pause external-failover`

| Build | Hot p99 before the fault | Slowest call after it | First written | All written | Normal latency | Survivors' p99 | Failed calls | Steal |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 180 | 2,173 | 854 | 6,001 | 5,500 | 68 | 0 | 0.10, 0.14, 0.12 |
| 0.2.0 | 27,656 | calls failed | 4,764 | 11,477 | 14,000 | 66 | 23,335 | 0.12, 0.15, 0.31 |
| 0.3.0 | 187 | 4,907 | 860 | 10,674 | 10,500 | 69 | 0 | 0.09, 0.22, 0.68 |
| 0.2.0 | 819 | 8,880 | 3,619 | 10,125 | 10,000 | 56 | 0 | 0.09, 0.15, 0.21 |
| 0.3.0 | 88 | 4,020 | 819 | 9,216 | 9,000 | 62 | 0 | 0.05, 0.19, 0.02 |

### Crash: `--fault crash external-failover`

| Build | Hot p99 before the fault | Slowest call after it | First written | All written | Normal latency | Survivors' p99 | Failed calls | Steal |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 2,998 | 2,638 | 681 | 7,270 | 7,250 | 64 | 0 | 0.06, 0.24, 0.06 |
| 0.2.0 | 31,982 | calls failed | 6,779 | 18,924 | 20,250 | 77 | 37,246 | 0.09, 0.44, 0.03 |
| 0.3.0 | 610 | 4,239 | 804 | 11,149 | 10,500 | 68 | 0 | 0.08, 0.16, 0.01 |
| 0.2.0 | 549 | 27,116 | 5,886 | 28,279 | 28,000 | 128 | 0 | 0.10, 0.19, 0.12 |
| 0.3.0 | 165 | 2,435 | 723 | 6,500 | 6,250 | 61 | 0 | 0.02, 0.23, 0.79 |

### Short pause: `--fault short-pause peak`

| Build | Hot p99 before the fault | Slowest call after it | Failovers | Failed calls | Steal |
|---|---|---|---|---|---|
| 0.3.0 | 279 | 544 | 0 | 0 | 0.13, 0.12, 0.10 |
| 0.2.0 | 733 | 1,632 | 0 | 0 | 0.13, 0.26, 0.00 |
| 0.3.0 | 307 | 652 | 0 | 0 | 0.16, 0.18, 0.01 |
| 0.2.0 | 1,049 | 2,458 | 0 | 0 | 0.21, 0.05, 0.00 |
| 0.3.0 | 255 | 579 | 0 | 0 | 0.19, 0.18, 0.14 |

### Rolling restart: `--fault rolling-restart peak`

| Build | Hot p99 before the fault | Slowest call after it | Median move | Median exit | Slowest exit | Failed calls | Steal |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 582 | 724 | 410 | 2,980 | 4,380 | 0 | 0.05, 0.08, 0.12 |
| 0.2.0 | 453 | 1,161 | 301 | 2,280 | 8,750 | 0 | 0.05, 0.32, 0.05 |
| 0.3.0 | 295 | 1,081 | 336 | 2,710 | 3,940 | 0 | 0.07, 0.22, 0.09 |
| 0.2.0 | 7,274 | 9,372 | 1,139 | 3,120 | 12,410 | 0 | 0.10, 0.17, 0.02 |
| 0.3.0 | 38 | 748 | 416 | 2,440 | 4,550 | 0 | 0.00, 0.21, 0.83 |

### Full restart: `--fault restart-all peak`

| Build | Hot p99 before the fault | Slowest call after it | Normal latency | Failed calls | Steal |
|---|---|---|---|---|---|
| 0.3.0 | 1,180 | 12,902 | 18,750 | 0 | 0.15, 0.22, 0.00 |
| 0.2.0 | 205 | calls failed | never | 66,495 | 0.20, 0.06, 0.02 |
| 0.3.0 | 170 | 26,165 | 25,500 | 0 | 0.19, 0.10, 0.04 |
| 0.2.0 | 741 | 11,411 | 14,500 | 0 | 0.17, 0.29, 0.02 |
| 0.3.0 | 258 | 15,090 | 15,000 | 0 | 0.08, 0.21, 0.01 |

### Saturation: `cold-saturation`

| Build | Holds/s | Cold p50 | Cold p99 | CPU per hold, µs | Failed calls | Steal |
|---|---|---|---|---|---|---|
| 0.3.0 | 13,094 | 160.5 | 230.1 | 278 | 0 | 0.19, 0.34, 0.22 |
| 0.2.0 | 19,945 | 101.6 | 170.9 | 172 | 0 | 0.11, 0.07, 0.24 |
| 0.3.0 | 14,721 | 142.7 | 222.8 | 254 | 0 | 0.09, 0.16, 0.16 |
| 0.2.0 | 18,604 | 108.0 | 177.3 | 181 | 0 | 0.16, 0.20, 0.16 |
| 0.3.0 | 14,502 | 145.9 | 222.6 | 259 | 0 | 0.04, 0.34, 0.10 |
| 0.2.0 | 19,098 | 105.5 | 170.9 | 180 | 0 | 0.13, 0.27, 0.16 |

### A minimal server without page deltas, idempotency keys or archiving

It ran on the machines of the peak case, with one thread, batches of 2 ms, 1,000 small cold flights and its own client.

| Hot p50 | Hot p99 | Cold p99 | Owner's cores | Steal on the owner and the generator |
|---|---|---|---|---|
| 14.4 | 21.1 | 21.7 | 0.39 | 0.05, 0.24 |
| 14.0 | 20.9 | 20.7 | 0.38 | 0.03, 0.23 |
| 14.1 | 20.0 | 20.0 | 0.38 | 0.02, 0.23 |

### Rehearsals

One run each on the same machines, with 2,000 flights of 50 KB for 24 s. The draft is a commit shortly before `be4de6e`, without compressed batches.

| Case | Figure | Draft | 0.2.0 |
|---|---|---|---|
| Death | Slowest hot hold; all written | 1,225; 1,387 | 2,080; 2,065 |
| Pause | The same | 1,085; 1,288 | 2,566; 2,646 |
| Crash | The same | 1,431; 1,263 | 2,112; 2,097 |
| Short pause | Slowest hot hold | 469 | 1,302 |
| Rolling restart | The same | 690 | 1,030 |
| Full restart | The same | 6,259 | 5,513 |
| Overload | Holds/s; cold p99 | 7,669; 93 | 6,961; 62 |
| Saturation | Holds/s; CPU per hold in µs | 18,238; 200 | 22,280; 149 |

## Runs on one 32-core machine

[The release's figures](release-0.3.0-figures.md#on-one-machine) has the method. A time limit of 80 s per case killed the second `peak` of `be4de6e`, and a limit
per run skipped its `relay-death` twice. No run had a violation, and no call failed outside `overload`. In that case the new generator backs off and the old
one does not, so these runs do not show whether the client or the server halves the goodput. Latencies are floor / hot hold / cold hold / cold read.

| Case | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Wait for the hypervisor, s | 70c0a7b | 93 | 157 | 91 |
| | be4de6e | 91 | 232 | 83 |
| peak p99; µs | 70c0a7b | 22.21/27.09/26.61/6.62; 1712 | 26.56/36.22/33.60/8.75; 1559 | 14.81/18.94/18.75/2.32; 1786 |
| | be4de6e | 17.58/27.49/22.78/5.21; 1050 | killed | 22.18/40.48/31.39/8.32; 1155 |
| peak p50 | 70c0a7b | 11.92/13.17/13.09/0.65 | 13.70/16.18/15.78/1.07 | 11.10/11.65/11.72/0.47 |
| | be4de6e | 11.18/13.18/12.70/0.78 | killed | 12.96/17.26/15.89/1.48 |
| saturation, holds/s; µs | 70c0a7b | 14867; 162 | 21956; 107 | 14919; 171 |
| | be4de6e | 14739; 142 | 12554; 173 | 16911; 123 |
| 208/s, µs; PUTs per 1,000 | 70c0a7b | 4106; 1.25 | 2980; 1.28 | 4424; 1.30 |
| | be4de6e | 3270; 1.11 | 3764; 0.96 | 3074; 0.96 |
| endless-loop p99; µs | 70c0a7b | 14.93/16.66/16.54/2.22; 2068 | 15.22/17.61/17.58/2.70; 1959 | 16.41/18.35/18.02/3.49; 1964 |
| | be4de6e | 11.65/13.99/13.07/1.51; 1049 | 11.69/14.13/13.28/1.57; 1048 | 17.14/23.18/20.40/4.29; 1179 |
| overload p99; goodput | 70c0a7b | 14.13/inf/16.88/3.58; 22842 | 17.36/inf/21.10/5.33; 14257 | 13.96/inf/18.16/3.61; 24062 |
| | be4de6e | 12.62/inf/15.32/1.98; 10993 | 15.27/inf/18.51/3.62; 8678 | 13.52/inf/16.67/2.98; 10809 |
| relay-death p99; gap | 70c0a7b | 11.56/12.28/12.78/1.77; 4.09 | 26.85/33.70/30.96/8.08; 26.55 | 20.64/27.30/26.78/5.78; 17.41 |
| | be4de6e | skipped | skipped | 14.26/17.61/15.94/2.50; 5.50 |

## The second comparison

`d9a299b` has the work that followed the findings above: [batch pacing](log-batching.md), [cheaper turns](call-cost.md), [the clients' queue](flow-control.md),
[the owner's disk cache](density.md), [takeovers](takeover.md) and [restarts](return-after-faults.md). Every planned run finished, and none is left out.

- The ten cases ran at once, and beside the [120-host run](dense-fleet.md) for their first 19 minutes. The worst minute of each case's owner had 0.22 to 0.43 cores of steal time, the creation of the flights included.
- 0.2.0 took twice as long to fail over as in the first comparison. Its load came from a newer client, on other machines. We did not find out which of these matters.
- The peak case drew an owner with no steal time. *Before the fault* shows six other owners: it is the median, over intervals of 250 ms, of the hot p99. That is lower than the p99 of the whole period.
- The minimal server ran for 20 s after each pair of peak runs, with a hot p99 of 17.7, 15.9 and 14.9 ms at 0.32 to 0.37 cores. On the machines of the long peak it had 23.3 ms.

| Peak | Idle floor | Hot p50 | Hot p99 | Cold p99 | CPU per hold, µs | Owner's cores | Steal | Failed calls |
|---|---|---|---|---|---|---|---|---|
| d9a299b | 13.3 | 15.3 | 22.9 | 22.3 | 369 | 0.59 | 0.00 | 0 |
| 70c0a7b | 10.7 | 18.8 | 159 | 42.0 | 400 | 0.81 | 0.04 | 0 |
| d9a299b | 10.9 | 16.1 | 26.3 | 25.2 | 368 | 0.64 | 0.00 | 0 |
| 70c0a7b | 14.2 | 16.5 | 73.0 | 35.5 | 391 | 0.75 | 0.04 | 0 |
| d9a299b | 10.7 | 14.9 | 25.0 | 23.3 | 365 | 0.55 | 0.00 | 0 |
| 70c0a7b | 12.0 | 16.4 | 64.8 | 33.2 | 394 | 0.71 | 0.01 | 0 |

| Long peak | Idle floor | Hot p50 | Hot p99 | Cold p99 | CPU per hold, µs | Owner's cores | Steal | Failed calls |
|---|---|---|---|---|---|---|---|---|
| d9a299b | 14.0 | 18.2 | 28.9 | 27.0 | 432 | 0.74 | 0.01 | 0 |
| 70c0a7b | 13.9 | 26.7 | 588 | 61.0 | 444 | 0.91 | 0.12 | 0 |

| Overload | Idle floor | Holds/s | Cold p99 | CPU per hold, µs | Owner's cores | Steal | Failed calls |
|---|---|---|---|---|---|---|---|
| d9a299b | 11.8 | 17,651 | 66.3 | 113 | 1.26 | 0.18 | 758,990 |
| 70c0a7b | 10.6 | 7,276 | 59.0 | 208 | 1.07 | 0.20 | 1,382,500 |
| d9a299b | 11.0 | 14,951 | 73.6 | 128 | 1.26 | 0.14 | 916,360 |
| 70c0a7b | 53.8 | 5,772 | 72.4 | 250 | 0.99 | 0.24 | 1,468,800 |
| d9a299b | 12.9 | 16,143 | 73.0 | 120 | 1.25 | 0.12 | 845,370 |
| 70c0a7b | 10.4 | 7,042 | 58.2 | 220 | 1.06 | 0.19 | 1,394,400 |

| Saturation | Idle floor | Holds/s | Cold p99 | CPU per hold, µs | Owner's cores | Steal | Failed calls |
|---|---|---|---|---|---|---|---|
| d9a299b | 20.5 | 19,060 | 175 | 183 | 2.85 | 0.18 | 0 |
| 70c0a7b | 16.8 | 13,525 | 248 | 240 | 2.83 | 0.18 | 0 |
| d9a299b | 11.9 | 25,894 | 129 | 149 | 3.12 | 0.04 | 0 |
| 70c0a7b | 13.7 | 14,997 | 242 | 218 | 2.78 | 0.17 | 0 |
| d9a299b | 14.5 | 24,960 | 132 | 151 | 2.98 | 0.07 | 0 |
| 70c0a7b | 12.7 | 22,266 | 178 | 154 | 2.87 | 0.10 | 0 |

| Death | Idle floor | Before the fault | Slowest call | All written | Normal latency, s | Survivors' p99 | Failed calls |
|---|---|---|---|---|---|---|---|
| d9a299b | 11.8 | 36 | 958 | 2,880 | 2.75 | 38.1 | 0 |
| 70c0a7b | 17.3 | 103 | 24,510 | 41,845 | 23.0 | 66.7 | 0 |
| d9a299b | 13.0 | 25 | 913 | 1,971 | 2.0 | 31.8 | 0 |
| 70c0a7b | 62.1 | 192 | 18,219 | 18,465 | 18.25 | 62.9 | 0 |
| d9a299b | 12.4 | 25 | 754 | 1,964 | 1.5 | 30.6 | 0 |
| 70c0a7b | 11.7 | 600 | 22,282 | 15,065 | 21.5 | 86.9 | 0 |

| Pause | Idle floor | Before the fault | Slowest call | All written | Normal latency, s | Survivors' p99 | Failed calls |
|---|---|---|---|---|---|---|---|
| d9a299b | 10.9 | 23 | 889 | 2,353 | 2.25 | 26.2 | 0 |
| 70c0a7b | 12.0 | 184 | 26,739 | 29,016 | 26.5 | 72.9 | 0 |
| d9a299b | 17.6 | 28 | 934 | 1,846 | 2.0 | 29.8 | 0 |
| 70c0a7b | 13.7 | 75 | 25,166 | 25,805 | 25.5 | 105 | 0 |
| d9a299b | 14.5 | 28 | 778 | 3,306 | 2.25 | 34.9 | 0 |
| 70c0a7b | 21.6 | 122 | 9,306 | 9,716 | 10.0 | 49.7 | 0 |

| Crash | Idle floor | Before the fault | Slowest call | All written | Normal latency, s | Survivors' p99 | Failed calls |
|---|---|---|---|---|---|---|---|
| d9a299b | 11.9 | 30 | 635 | 1,519 | 1.5 | 28.2 | 0 |
| 70c0a7b | 30.5 | 64 | 20,578 | 28,590 | 21.75 | 87.6 | 0 |
| d9a299b | 11.2 | 30 | 848 | 1,845 | 1.5 | 25.0 | 0 |
| 70c0a7b | 11.1 | 328 | 17,170 | 17,613 | 16.75 | 76.6 | 0 |
| d9a299b | 11.6 | 29 | 467 | 1,604 | 0.75 | 25.5 | 0 |
| 70c0a7b | 23.1 | 2,269 | calls failed | 20,005 | 18.0 | 54.4 | 3,914 |

| Site | Idle floor | Before the fault | Slowest call | All written | Normal latency, s | Survivors' p99 | Failed calls |
|---|---|---|---|---|---|---|---|
| d9a299b | 11.9 | 21 | 905 | 2,294 | 1.5 | 33.0 | 0 |
| 70c0a7b | 15.5 | 20 | 9,568 | 10,732 | 10.5 | 62.2 | 0 |
| d9a299b | 13.7 | 19 | 1,139 | 2,103 | 1.75 | 26.8 | 0 |
| 70c0a7b | 11.9 | 34 | 11,076 | 12,280 | 12.25 | 64.7 | 0 |
| d9a299b | 11.2 | 22 | 836 | 2,028 | 1.25 | 34.4 | 0 |
| 70c0a7b | 11.8 | 40 | 10,158 | 13,451 | 13.25 | 82.7 | 0 |

| Rolling restart | Idle floor | Before the fault | Median move | Slowest hot hold | Slowest cold hold | Failed calls |
|---|---|---|---|---|---|---|
| d9a299b | 11.4 | 19 | 256 | 452 | 505 | 0 |
| 70c0a7b | 11.3 | 17 | 340 | 2,132 | 862 | 0 |
| d9a299b | 10.6 | 20 | 272 | 304 | 450 | 0 |
| 70c0a7b | 11.6 | 20 | 336 | 1,558 | 610 | 0 |
| d9a299b | 11.0 | 17 | 241 | 511 | 421 | 0 |
| 70c0a7b | 10.8 | 17 | 377 | 1,405 | 2,189 | 0 |

| Full restart | Idle floor | Before the fault | Slowest hot hold | Slowest cold hold | Normal latency, s | Failed calls |
|---|---|---|---|---|---|---|
| d9a299b | 10.9 | 24 | 2,535 | 2,496 | 2.75 | 0 |
| 70c0a7b | 33.9 | 64 | 11,436 | 11,534 | 14.5 | 0 |
| d9a299b | 15.4 | 24 | 2,705 | 2,624 | 3.25 | 0 |
| 70c0a7b | 14.5 | 87 | calls failed | 13,304 | never | 7,847 |
| d9a299b | 15.9 | 32 | 2,755 | 2,728 | 3.25 | 0 |
| 70c0a7b | 18.3 | 85 | 8,839 | 13,156 | 18.0 | 0 |

Two more cases ran on six hosts, one of which had eight cores, with 3,000 small flights. Through a pause of 400 ms the slowest hold of `d9a299b` took 493, 479 and 479 ms, with no failover.
With the object store at 1 s per request, the slowest call through a death took 4,719, 4,719 and 4,915 ms, against 6,947, 7,864 and 5,997 for `70c0a7b`.

One death came after 15 minutes of peak, on nine hosts at full size. The hot flight had 2.6 million commits; we estimate 550 MB, but did not read its size. Its p99 was 729, 696, 410 and 42 ms
at 0, 0.5, 1 and 2 s after the death. The slowest cold hold took 1,667 ms, and all flights were written after 4,432 ms. No call failed.

### On one idle machine

| Figure | `70c0a7b` | `d9a299b` |
|---|---|---|
| Wait for the hypervisor, s | 20.3, 3.2, 0.3 | 0.2, 7.7, 0.4 |
| Peak: floor p99 | 13.94, 12.21, 13.05 | 11.62, 12.16, 11.54 |
| Hot p99 | 15.82, 13.28, 14.41 | 14.08, 14.90, 13.93 |
| Cold p99 | 15.88, 13.08, 14.13 | 13.46, 14.43, 13.38 |
| Read p99 | 1.98, 1.10, 1.78 | 1.49, 2.23, 1.41 |
| CPU per hold, µs | 1,866, 1,794, 1,814 | 646, 767, 634 |
| 208 holds/s: CPU per hold, µs | 2,168, 3,423, 2,264 | 2,669, 2,909, 2,870 |
| Saturation: holds/s | 21,706, 18,954, 20,877 | 32,919, 23,942, 29,548 |
| CPU per hold, µs | 108, 123, 116 | 77, 105, 83 |
| Overload: goodput | 14,770, 16,342, 19,565 | 23,853, 20,290, 20,007 |
| Longest gap between hot holds | 11.8, 13.9, 13.2 | 10.4, 60.6, 70.4 |
| Relay death: longest gap | 6.52, 5.40, 6.46 | 3.65, 6.24, 4.47 |

The hot p99 is further above the floor than in 0.2.0. The log waits up to 0.9 ms for a batch, and a busy client up to 0.7 ms for a write; we did not time the two apart.
In one run of the peer comparison, many cold flights reached 72,269 holds/s on 32 cores, where [0.2.0 had reached](release-0.2.0.md) 89,137. That is not diagnosed.
