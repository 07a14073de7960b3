# Fewer threads for the same calls

## Problem

A host with four cores had two loops for calls and two workers. A worker woke whenever a loop had been busy for 1 ms and one task waited. It then ran a few tasks with cold caches, and slept again.
At 8,000 cold holds a second, the scheduler, wake-ups and locks had 11% of the owner's samples.

## Method

Equal runs on the loaded machine differed by 10%, which is as much as most options gain. So a test build switched among the options every 500 ms, in random order, ten times each. One owner with two loops for calls and one
with a single loop ran at the same time, on four reserved cores each, and swapped those cores after each round. The load was the batching client's Zipf traffic over 30,000 cached flights, with relays 10 ms away, without link-time optimization.
The cells are medians over the ten windows: the executor threads' µs per hold, and the p50 and p99 in ms. The CPU times are good to about 4%.

| A processor joins after 1 ms if | 8,000/s, two loops | 8,000/s, one loop | 4,000/s, two loops | 4,000/s, one loop |
|---|---|---|---|---|
| Any task waits (before) | 181; 16.9; 25.6 | 181; 18.3; 30.7 | 221; 15.1; 18.9 | 215; 14.9; 18.6 |
| The same, after 6 ms | 168; 16.9; 28.0 | 150; 19.1; 29.6 | 229; 15.2; 19.1 | 204; 15.0; 18.5 |
| 2 ms of work wait for each running processor | 181; 17.0; 25.0 | 156; 17.9; 27.6 | 204; 15.2; 19.1 | 199; 15.5; 20.7 |
| 4 ms of work | 173; 17.2; 24.5 | 144; 18.6; 27.2 | 219; 15.0; 18.9 | 195; 15.0; 18.6 |

| Added to the rule of 2 ms | 8,000/s, two loops | 8,000/s, one loop | 4,000/s, two loops | 4,000/s, one loop |
|---|---|---|---|---|
| The processor joins without the wait of 1 ms | 181; 17.3; 25.7 | 158; 18.2; 28.8 | 214; 15.1; 20.6 | 197; 15.2; 19.6 |
| The loops leave all turns to a worker that is awake, which polls for 500 µs before it sleeps | 170; 17.1; 25.2 | 161; 17.8; 26.1 | 231; 15.0; 19.2 | 204; 15.3; 19.5 |
| A loop runs slices for 1 ms between polls of its sockets, instead of 250 µs | 185; 17.5; 25.4 | 155; 18.1; 27.5 | 201; 15.1; 18.9 | 199; 15.4; 19.8 |
| A loop wakes at most once in 1 ms | 164; 17.7; 25.9 | 154; 18.1; 27.6 | 210; 15.5; 19.1 | 187; 15.9; 21.2 |
| At most once in 2 ms, with slices for 2 ms | 170; 19.7; 28.6 | 131; 21.1; 29.9 | 188; 17.7; 22.8 | 174; 18.0; 24.4 |

## Decision

**Neither change gains much alone: together they save 17% at 8,000 holds a second and 11% at 4,000,** for 1.3 ms and 0.2 ms of median latency. With one loop and the old rule, a worker is woken all the time. With two loops, both have cold caches whatever the rule is.

- Calls got a loop on half of the cores that replication leaves: one of four. That was [undone](#one-loop-or-two), and with it most of the saving.
- A processor joins once the waiting tasks, at the mean duration of recent slices, would take each running one 3 ms. A delay of 6 ms saves as much, but it has the worse p99: it makes a large burst wait, and still wakes a worker for the last task of a small one.
- An entity with a backlog still gets its worker after 1 ms, since its turns cannot run in parallel with the loop's work otherwise.

Waking at most once in 2 ms saves another 12%, and costs 3 ms at every percentile. It was not kept: a saturated loop never sleeps, so it adds nothing to a host's capacity.

## Wrong guess

We expected a pipeline, with the sockets on one thread and the turns on another, to keep both warm. It doubled the context switches at 8,000 holds a second, and saved nothing.

## Rare backlogs

A host with spare cores has no need to save these wake-ups. At peak on 20 loaded cores, the limit of 3 ms raised the hot flight's p99 from 17.3 to 18.2 ms in one series of 40 windows each. So each idle worker may still wake for a small backlog
once in 32 ms. With 17 workers that is nearly the old rule, and with three it is about 100 wake-ups a second. A second series did not confirm the loss at peak, but the change also removes the added latency on four cores, for a quarter of the saving:

| Small backlogs get a worker | Peak, 20 cores, 30 windows: hot p99 | 8,000/s, four cores, one loop, 16 windows |
|---|---|---|
| Always (before) | 16.0 | 177; 16.1; 20.7 |
| Never | 15.8 | 156; 16.9; 21.7 |
| **Once in 32 ms for each idle worker** | 16.1 | 161; 15.9; 20.5 |

## A loop with unread input

Once connections read a bounded amount in each round, a saturated loop clears its few slices itself, its queue never looks large, and the other cores stay idle. So the reader reports its backlog, and the loop then leaves its slices to the workers.
It still runs the few short ones that a dedicated worker leaves to it, and helps once every worker is behind.

A second series tried to make the loop give way earlier. It had a plain HTTP/2 generator with 63 connections and a one-statement hold at 8,000, 16,000 and 36,000 calls a second, in four windows of 1 s each, and the batching client at 8,000 and 14,000.
A limit of 1.5 ms instead of 3, slices for only 250 µs between polls while a worker is idle, and leaving all slices to a running worker were each within the noise, in CPU time and in latency. None was kept.

| Plain generator: µs of the whole owner per call; p50; p99 | 4,000/s | 8,000/s | 16,000/s | 40,000/s offered |
|---|---|---|---|---|
| Before (one run) | 214; 15; 19 | 152; 17; 22 | 109; 18; 33 | 81; 130; 290 |
| The new rule with two loops (two runs) | 186 and 201; 15 and 16; 20 and 21 | 128 and 131; 17 and 16; 21 | 93 and 92; 18 and 19; 31 and 38 | 71 and 68; 62 and 39; 140 and 410 |
| With one loop (two runs) | 159 and 179; 16; 25 and 22 | 119 and 112; 18 and 17; 29 and 28 | 84 and 64; 25 and 17; 43 and 27 | 58 and 51; 200 and 69; 380 and 200 |

These runs followed each other, and the first row lacks other changes of the same day. **The cost of one loop is up to 8 ms of p99 at 8,000 plain calls a second,** although the later series showed 1 ms. `node.io_threads = 3` trades it back for a tenth more CPU time.

One loop also limits the rate of plain requests. With bounded reads, 40,000 offered one-statement holds gave 24,300 a second with one loop and 39,300 with two (one run each). The example's hold, batched, fills all four cores at about 22,000 a second with either, and its HTTP work is then 0.41 cores.
Hosts with 1, 2, 4 and 8 cores showed no step in CPU time or latency from 100 plain calls a second up to their limits.

## Longer slices for a busy entity

[Slices of 450 µs](group-commit.md#the-serial-path-afterwards) had shown no gain in two pairs of runs. Switching every 500 ms within one run of `saturation`, 20 windows each, gave medians of 27,810 holds a second with 250 µs and 29,326 with 430 µs.
Only a busy task on a worker gets the longer slice, so no socket waits for it.

## One loop or two

On virtual hosts the single loop competed with the network's tunnel, and got 60 to 70% of a core. In one run with 11,000 holds/s on each of eight hosts, four with one loop had a p99 of 59, 65 and 102 ms and failed holds.
Four with two loops had 33, 71, 84 and 142 ms. The node took 1.7 to 2.2 cores either way. The machines differ too much for a verdict from that alone, but one loop also lowered the rate of plain requests by over a third.
The fleet's tail ranks above CPU time, so four cores have two loops for calls again. `795a9c1e` has the other design, and `node.io_threads = 2` selects it.
