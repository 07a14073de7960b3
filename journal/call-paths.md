# Calls around a partial partition

## Problem

A node that could not reach an owner tried a relay only after its request had failed as *not sent*. That took the handshake's timeout of 4 s, and
the next call waited for a new handshake. Requests on an open connection waited until TCP gave up.

## Options

| Option | Result |
|---|---|
| A relay after each failed handshake (0.4.0) | Median 2,440 ms for as long as the fault lasts; slowest call 6,095 ms |
| Remember a failed handshake | Not built. The first calls still wait 4 s, and an open connection is not covered. |
| Send each late call through a relay as well | Not built. A call without a key cannot be sent twice, and the copies race. |
| A queue for each owner, which repeats its calls in order | Not built. It would duplicate the queue of calls that wait for a route. |
| **The path is part of the route**, and one task for each owner probes it | Median 34 ms; slowest call 641 ms |

One run each: nine nodes 10 ms apart on one machine with a load average of 24, and 20 writes a second with keys. The median before the fault was 23 ms.

## Why these steps

- The direct path is probed on two connections, since a large call delays one of them.
- The relay must deliver two answers, half a reply timeout apart. After a pause of the owner, its first answer can overtake the direct ones.
- The path is `Changing` until the attempts on the old one have ended. They then all wait for the route, which resumes them by arrival time.
- The connection is closed instead of abandoned, since only it knows that a call without a key was never sent.

The first guess was that entity calls needed this order too. They do not: their receiver holds each one until its predecessor has arrived.
