# A clock for applications' tests

## Problem

A hold expires after 15 minutes, and no test could see that without changing the application.

| Option | Verdict |
|---|---|
| The existing fault `wall_clock_offset_ms` on every node | It moves cluster time, after a delay. Keys and tokens expire, the clients' timed keys are refused, and timers do not move. |
| One process with an in-memory log | It starts faster, but has no failover, HTTP server or forwarding: a second product to keep equal. |
| A frozen clock, as with fake timers | Exact, but each retry delay and each `setTimeout` of a library hangs its call until the test advances the time. |
| An offset for application code alone | Chosen. |

## When is an instant over?

One jump to the end would run a repeating alarm once, and with the wrong `Date.now()`. So the fixture jumps from one due time to the next, and must know when the work there has ended.
A call that awaits another entity's timer is not running, while one that is in transit is. Each node reports its unanswered calls minus those that its code awaits. A call in transit makes the
sum smaller than the test's own pending requests. Two such reports in a row, with no new call between them, end the instant.

An offset reaches all nodes before any timer reads it. Otherwise an alarm on the first node would call an entity that still had the old time.

A step costs at least three requests to every node. 1,000 alarms took 18.3 s at a load average of 100, and 18.1 s with pooled connections at one of 150. Neither run shows what the pool gains on an idle machine.

## Wrong guesses

- An instance orders its timers by `performance.now()`. With only `Date` advanced, a short timer that was set after a jump would overtake a long one that was due first.
- `failOwner` first returned when one other node knew the new owner. The old owner then still reported itself. It now waits for every node.

## Failing an owner

SIGKILL needs a restart before the next failure, and a process that the fixture must then own. Isolation needs neither, and ends the same way: the relays seal the log. It takes the 550 ms of the
failure detector, 585 ms in one measurement.

## Start

Five nodes, a debug build, a 32-core machine with a load average of about 20, three runs each, until `cluster.json` exists:

| Sites | Partitions per host | Start |
|---|---|---|
| 5 | 16 | 1,119 to 1,211 ms |
| 1 | 1 | 966 to 1,128 ms |
| 5 | 1 | 882 to 925 ms, chosen |

## The package

The client is in no registry, and a fixture must match its binary. So `pindb init` writes the client's sources into the application. A fixture without the client would have needed a second
implementation of JSON values and retries.
