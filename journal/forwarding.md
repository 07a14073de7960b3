# What a forwarding node may retry

## Problem

`not_applied` is a promise, and a forwarding node often does not know what the owner did. A paused owner also keeps its
sockets open, so a forwarded call would wait for its whole deadline although a successor serves the entity after a second
or two.

## Decision

The transport distinguishes a request that never reached a socket from one without a reply. A node repeats an attempt if
it had no effect, or if the request has an idempotency key. Once any attempt has had an unknown outcome, every later error
of that request says `unknown`.

The wait for a reply races against a change of the entity's route. Giving up at once would turn each planned move into
unknown outcomes, because the old owner's last replies and the new route travel separately. A call without a key
therefore waits another 300 ms.

## Streams

Exports, imports and WebSockets do not fit in one message. The options were a redirect, streams with flow control in the
peer transport, and an HTTP proxy to the owner's client port. HTTP clients drop `Authorization` on a redirect to another
origin, and browsers do not follow one for a WebSocket. Flow control in the transport would repeat what TCP does. The
proxy is under 100 lines. Its cost is that nodes must reach and trust each other's client URL.

## Hrana batons

libSQL's server keeps a stream's stored SQL in memory and pins the client to itself. Here the baton carries the stream
id, the transaction flag and the stored SQL, so any node can take the next request and none needs an expiry timer. A
baton grows with the stored SQL. None of these options was timed; they were decided on behaviour.
