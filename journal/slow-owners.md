# Clients and a slow owner

**The problem.** A client took an owner for dead once a ping had waited 250 ms, and sent its calls to the standby. The ping of a saturated host waits longer than that, and the standby
forwards to the same host. On 120 hosts at a million holds/s, 58,000 calls/s took that way. [The algorithm](../docs/internals/client-algorithm.md) has the rules that replace it.

## Slow, dead or cut off

A client cannot tell these apart by itself. The cluster decides whether an owner is dead, and only another path shows whether the client's own has failed.

| Option | Result |
|---|---|
| Each copy takes a token | Not built. A client with 10 calls/s earns 10 tokens/s, so it would still copy every call. New calls through the standby are no copies, and cost the most. |
| A longer ping timeout | Not built. A saturated event loop's round takes up to 3 s, and a failover must end in 1 s. |
| A TCP handshake as the test | Not built. A proxy completes it for a node that is cut off. |
| The standby holds a copy without forwarding it | Not built. The standby pays for each call, and a batched copy cannot be cancelled. |
| Lookups every 200 ms find the successor | Not built. That adds up to 200 ms to a failover. |
| **Calls wait, one lookup waits on the standby, and one call a second tests another path** | Beside an overload on 600 connections, 1,000 calls caused 0 forwarded requests instead of about 1,000. |

A path test counts only if the owner has not been heard since it started. A saturated owner is heard once in each round, and is silent again when the test's answer arrives.

[A probe](path-tests.md) has since replaced the call as the test.

The timeout of a handshake is not a failed path, once TCP has connected: a new connection needs several rounds of the same event loop.

In an overloaded fleet some node is always becoming silent, and each such change woke every waiting request of the Rust client. A request that waits only for its owner now
listens to that owner alone. The other clients still visit all requests.

A copy to a new owner takes no token. It is that host's first attempt, and 1,800 waiting calls would need five round trips of doubling.

`scripts/measure-faults` ran on 8 cores of a busy machine, with the same servers for both clients. Cells are the slowest hold in ms, and none failed.
Earlier runs that shared their cores with builds took up to 1,340 ms with either client, and showed no difference either.

| Fault | Before | After |
|---|---|---|
| silent-death | 913; 1,006 | 886; 952 |
| crash | 692; 632 | 650; 655 |
| site-loss | 635; 577 | 776; 597 |
| A handover at 12,000 holds/s, from `pindb bench handoff` | 626 | 628 |

**The cost** is more work for each waiting call. With 6,000 ownerless calls, a Python client took 7.0 and 10.4 s of CPU time instead of 6.1 and 6.2 s.

## The retry budget

The former budget had three faults:

- A successful retry earned two more. That is stable only once half of all attempts are refused, so a small excess doubled the load.
- It belonged to the client. With 120 hosts, a tenth of all calls is twelve times the load of one overloaded host.
- The Rust client dropped tokens past 100 while retries waited for them, and a group commit answers thousands of calls at once.

Now a retry earns two tokens only while its owner refuses nothing, and otherwise a half. Charging first attempts for their refusals was rejected: it needs a debt, and one
overloaded entity would then stop the retries of its neighbours. Halving after any failure, not only a 429, was rejected too: a load balancer with one dead node fails a share
of all attempts although the cluster has the capacity.

One flight on nine local nodes, with the same servers for both clients, one run each. No hold failed.

| Holds/s | Owner stopped for | p99 in ms, before | After | Refusals, before | After |
|---|---|---|---|---|---|
| 10,000 | 300 ms | 322 | 308 | 0 | 0 |
| 15,000 | 100 ms | 121 | 114 | 0 | 0 |
| 15,000 | 300 ms | 342 | 379 | 0 | 0 |
| 40,000, above its capacity | | 8,179 | 7,036 | 206,000 | 123,000 |

A short overload causes no refusal, so its tail is the server's queue. Above capacity the tail is the excess divided by the capacity, whatever the client does.
