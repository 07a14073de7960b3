# Memory that HTTP libraries hide

## Unread HTTP/2 frames

An unread DATA frame in h2 takes a slot of about 240 bytes in a table that never shrinks, and keeps its read buffer of 8 KiB or more. The client chooses the frames' sizes and what lies between them,
so a window of 128 KiB held 124 MiB. Only the chosen option was built.

| Option | Assessment |
|---|---|
| Fewer small frames for each connection | A frame of 256 bytes is not small and still keeps a buffer, which is 32 times its size. A low limit also closes the connections of honest clients. |
| Read ahead from hyper's body | Each read reopens the window, so the client refills h2. |
| Charge each frame below hyper | hyper does not tell a body its stream's id, so no charge could be released. |
| **h2 without hyper** | Chosen. Taking a frame and reopening the window are separate calls. It needs its own code for responses and for WebSockets' streams. |

Copying alone leaves the table, which one read of 16 KiB grows to 1,600 slots. So a read ends 1 KiB behind the current frame. Large frames still arrive in one read.

Three alternating runs of one Node.js client on 8 cores, in ms. *Before* is 94a2147a with link-time optimization, and *after* has none.

| Load on the public listener | Before | After |
|---|---|---|
| 10,000 small POSTs, 50 at a time | 1,311; 1,393; 977 | 1,397; 1,529; 1,009 |
| Uploads of 200 MB | 272; 311; 253 | 323; 322; 328 |
| A download of 200 MB | 268; 248; 246 | 237; 302; 234 |
| The same from an entity on another node, now in chunks of 64 KiB | 338; 329; 333 | 374; 365; 368 |

## Idle `fetch` connections

reqwest limits its pool only for each server, and neither exposes its connections nor lets a layer wrap them.

| Option | Assessment, by reasoning |
|---|---|
| Replace the client after it has opened a number of connections | It is exact, but one slow request keeps the old pool, and a server that closes its connections would discard everybody's. |
| hyper's client with a connector that holds a permit | Proxies, redirects and TLS would have to be written again. |
| **Reservations that model the pool, and a second client without one** | Chosen. Servers in regular use keep their connections. It overcounts HTTP/2 servers, and misses a connection that loses the race against a reused one. |
