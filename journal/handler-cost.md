# The cost of a call outside its turn

## Problem

Between the parsed HTTP/2 request and its turn, and from its commit to its response, a call took 14% of the owner with the
batching client and cold flights, and 16 to 29% with a plain client and one flight. The goal was to halve that. **It was missed:**
an accepted call's share fell by 6 to 15%, and a refusal's by a quarter.

## Method

The owner had 4 cores of a machine that also ran builds, with five other nodes 10 ms away and no link-time optimization. Equal runs
differed by up to three times in throughput, so the figures are shares of the owner's samples below `Exchanges::advance` and
`FuturesUnordered::push`. They include handing the response to `h2`. *Plain* is an open-loop generator with 64 connections, an
idempotency key for each hold, and no Huffman coding. *Refusals* is that generator at 20,000/s on a method that takes 1 ms.

## What was kept

`7a03e18b` made these changes, which were not timed apart:

- The token is verified once, and one pass over the headers replaces 14 lookups by name.
- The layers down to the entity's inbox borrow one `Request`. Each had kept its own copy, and the runtime got a clone before it
  could refuse. An exchange's future shrank from 3,896 to 2,384 bytes.
- Each thread keeps the encoding of its latest `overloaded` error, and a call's error is logged without a response extension.
- A call that has succeeded on this node needs no second lookup of its route.

| Share of the owner | `29820c86` | `7a03e18b` |
|---|---|---|
| Cold flights, batched, 6,000/s; one pair at the same time | 14.0% | 13.1% |
| Plain, 10,000/s; single runs | 16.1% | 13.7% |
| Plain, 20,000/s and 2,000 reads/s | 20.6% | 18.2% |
| Plain, 60,000/s offered | 29.3% | 26.3% |
| Refusals; three alternating runs | 14.7, 13.6, 16.0% | 10.6, 10.5, 12.2% |

That is about 12 and 9 µs of a refusal. With `h2` and the socket, it fell only from about 32 to 29 µs.

`68eb47c4` lets an arrival skip the front of the admission queue, which was 0.4% of the owner on one flight and is written by the
worker's core. It also looks a finished request up once instead of twice, hashes JSON by bytes, moves the request histogram (0.2%)
into the shards of the method metrics, and puts the name `pindb-request-id` into HTTP/2's header table. **Their sum is below the noise:**
17.5% against 18.2%, in a build that also had a new scheduler.

## What gained too little

| Attempt | Result |
|---|---|
| Prefetch a woken call's whole future, since each nested state is another cache miss | Plain at 20,000/s: 17.2, 16.8 and 16.8% against 18.8, 17.6 and 18.6%. At 36,000/s: 22.1 against 21.1% on average. Cold and batched: 13.9 and 15.1% against 13.9 and 14.7%. It needs `unsafe`, and was dropped. |

## One flight on four cores

These are three alternating runs of 3 s each. `80fd88a5` has other changes too, among them a single call loop instead of two.

| Plain client | `29820c86` | `80fd88a5` |
|---|---|---|
| 20,000 holds/s and 2,000 reads/s: refusals | None | None |
| The holds' p99, ms | 45, 49, 23 | 86, 34, 34 |
| The owner's cores | 2.07, 2.13, 2.15 | 1.62, 1.86, 1.94 |
| 60,000/s offered: holds/s | 35,827; 28,544; 33,483 | 32,105; 29,048; 36,365 |
| Holds and refusals a second | 68,000 to 73,000 | 46,000 to 50,000 |

In two earlier runs, with the machine's load average above 100, `29820c86` reached only 6,500 to 13,000 holds/s.

## What stands in the way

We had expected the copies of the future and the header lookups to be half of the cost. They were about a tenth.

- **Cold calls miss the instruction cache.** The handler's 1,954 samples were in 467 functions, 27% of them in a function's first 16
  bytes, and no instruction had more than 1.5%. That calls for inlining and an up-to-date `src/hot-functions.txt`, and not for less arithmetic.
- **A busy flight's calls miss the data cache.** The hottest instructions are the first accesses to a future, its channel, its
  result and its stream after the wait for the commit.
- **Two thirds of a refusal are `h2` and the socket.** [HTTP/2](http2.md) has the attempt to replace `h2`.

Not built: a flat first attempt that skips six layers of futures, estimated at 1% of the owner, which would need a second path through
the rules for call order; and a slab in place of the admission queue's B-tree, estimated at 2% of a hot flight's worker.
