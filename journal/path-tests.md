# Testing the path to an owner

**The problem.** A client must leave an owner that it cannot reach, and stay with one that is [only slow](slow-owners.md). The test was one of the application's calls through
another node. Five bugs followed, since that call may be long, or end before the test is due, and since a proxy answers the pings that started the test. The fixes had added
a test for each method, and a separate liveness check that only allowed late copies.

**The rule now:** a path has failed if the owner has not responded for 1 s, but answers another node. [The algorithm](../docs/internals/client-algorithm.md#choosing-a-node) has the steps.

| Option | Result |
|---|---|
| The newest call is the test, or one call for each entity | Not built. Any choice among calls can pick only long ones, and more tests add load to a slow owner. |
| A failed liveness check makes the owner unusable | Not built. An overloaded owner fails it too, and its calls would all be forwarded. |
| A read that the owner refuses, such as of an unknown method | Not built. It works with 0.5.0, but can wait in the entity's queue, and a token may forbid it. |
| **The other node sends the probe that it uses for its own paths** | It deletes the tests for each method, the liveness check and the borrowed token. No call is a test. |

Details that the rule needs:

- A probe's timeout is 5 s. With 1 s, an owner that answers in 2 s would never end a failure, because all other calls go around it.
- The end of a silence counts as a response. A saturated event loop answers a ping rounds before it answers a request, and a proxy is never silent.
- The answer must name the same owner. After a move, the new owner's answer says nothing about the former one.

| Case, Python client | Before | After |
|---|---|---|
| A short call beside 300 long polls of its method, on a stalled path | Fails | 0.3 s |
| Writes with a timeout of 2.5 s, behind a proxy that answers only pings | All fail | 1.0 s for the first, then no delay |
| Forwarded requests of 1,000 calls, beside an overload on 600 connections of a host with 2 cores | 0 | 0 |
| The same on 3,000 connections and 1 core, alternating runs | 197; 235; 187; 268; 206 | 201; 297; 195; 175; 240 |

With the same servers, the slowest hold of `scripts/measure-faults silent-death` took 822, 812 and 891 ms with the former Rust client, and 829, 847 and 909 ms with this one.

**The cost.** A node of 0.5.0 ignores `probe_owner` and answers at once. A client of such a cluster therefore goes around an owner that has not responded for 1 s, until it does.
