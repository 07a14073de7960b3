# One flow control and one memory budget

## Problem

The [earlier mechanisms](admission.md) had eight files and 46 constants, tuned against short calls from one generator. They had no goodput for
100 ms calls at 1.2 times capacity, let 600 endless alarms take every thread, closed the connections of clients that backed off, and counted
neither heaps nor unsent responses.

## Design

[Overload](../docs/overload.md) describes the result. These alternatives were rejected by reasoning, and were not built:

| Option | Why not |
|---|---|
| Refusing on arrival, at a concurrency limit from Little's law | When an overload is detected, the backlog is already several times the limit, so cold calls would be refused until it drains. It also needs a cost model for mixed calls. In a fair queue, a request's own delay shows whether it is over its share. The limit is still computed, but only for forwarding nodes. |
| A semaphore in front of the scheduler | It adds a queue and a wake-up to every call, and endless turns hold all permits. The scheduler's queues became fair instead, and count only turns that have become long. |
| Aborting long turns past a limit | An interrupt discards the isolate, which other entities share. Not starting them needs a predictor, and the handler is one. |
| Always only one waiting long turn per handler | Two slow SQL queries would stop all SQL of a class on a small host. The limit is that low only in an overload. |
| One detector per host | A backlog of 100 ms calls grows by two a second, which is lost among 3,000 holds a second. |
| Lowering an HTTP/2 connection's stream limit | `h2` cannot change it after the handshake. Holding a refusal back withholds the same credit, and also works for HTTP/1.1. |
| Not reading from a flooding connection | Its pings go unanswered, so its client takes the host for dead. |
| One pool of memory for heaps and messages | Clients that stop reading would fail JavaScript allocations. The budget has fixed shares instead. |

The rule that only a growing backlog is an overload was kept. The caller's own timer now applies it, so an entity that is blocked
refuses too, and the path of a punctual call has no check. Waiting for a restore is recognized on the entity, and no longer by a
period of 10 s after a failover.
