# Checking a token, and restricting it

## Problem

Every call hashed its token with SHA-256, and changed a reference count that all threads shared. Expiry and method lists were
to be added without making that dearer, and without a node of version 0.2.0 accepting such a token unrestricted.

## The cost of a check

Each thread has 256 slots for the texts that it has verified. The last 8 bytes of a text select the slot, and the whole text is
compared in constant time. A revocation sets a flag on the token, which a hit reads and an open WebSocket awaits. The creation of
other tokens therefore neither empties the slots nor wakes a socket. Only a token that expires reads the clock.

CPU time per check, with the lookup compiled by itself with `rustc -O`. Runs of a million checks per thread alternated, on a
shared 32-core machine with a load average of about 40.

| Traffic | Hash every time (ns) | With slots (ns) |
|---|---|---|
| 1 token, 1 thread | 166, 147, 188 | 59, 43, 63 |
| 1 token, 4 threads | 357, 371, 377 | 55, 55, 57 |
| 10,000 tokens in turn, 1 thread | 222, 253, 180 | 383, 284, 429 |

With four threads the shared reference count cost more than the hash. The last row is the price: every check misses, and a miss
allocates twice. It needs the largest allowed number of tokens, all equally busy, whereas a token normally belongs to a service.
A cache per connection was not built. It would pass state from the HTTP server to every route, and miss behind a proxy that
shares its connections among clients.

## Nodes of version 0.2.0

Such a node refuses a whole manifest with an unknown permission. It would not accept the token, but it would miss every later
revocation. A field beside the permissions would be worse: the node ignores it, and drops it when it next writes the manifest.
So a restricted token can be created only once every node is upgraded, and other tokens are stored exactly as before.
