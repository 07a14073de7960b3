# How bodies and WebSockets end

Tests of the Worker lost messages and bodies at their ends. The options below were compared by argument; only the chosen ones were built.

## A bridge's directions are independent

A bridge raced its two copies, and started the loser again under a timeout of 5 s. The loser dropped the message that it held. Keeping that future across the race would have closed the gap, but the timeout would still have cut off a slow receiver.
Each direction now runs until its own close frame or failed delivery. The timeout applies to the wait for one frame, and only on the node of the close handler: another node cannot know how many queued messages precede the close frame. A broken link still ends the wait.

## Leases are renewed during a batch

Smaller batches only move the limit, and a socket without a lease would leak when its peer dies after the close frame. A timer for every reader would let a body that JavaScript has forgotten keep its source until a garbage collection. So a socket renews
by a timer, and a body only after it was read. Until the cluster's version is 5, nothing is renewed.

## A known length ends the body

Holding the last chunk back until the source ends would hang a program that never closes its writer, which works on workerd. Draining behind hyper needs a task in each of three receivers. The pump instead ends its pipe with the last byte. A source that
fails afterwards, as by writing too much, no longer fails its receiver.

## An entity's signal is a stream

A second call for the abort would construct a deleted entity again, and version 0.5.0 would run it as a request. A handle is ignored there. Reading it only when the application first uses the signal would make `signal.aborted` false after a long wait, and an operation
for every request would count against the entity's limit. So a native task watches it from 20 ms after an asynchronous handler's start, and an operation starts with the first use. A `stub.fetch` with a signal costs a task on each side.

The Worker stays for a forwarded body only if its signal has a listener, because an invocation counts against `http.public_max_requests`. Asking costs one turn.

## HTTP/2 windows

hyper has no setting for the h2 crate's budget of small frames, which is half of the connection's window. A window for all 128 streams would let one visitor's connection hold 8 to 16 MiB in frames of one byte. Reading ahead to merge frames does not help a burst, which h2
decodes without yielding. The connection has the API's 8 MiB, so 64 unread uploads still block it, and its small frames can hold 4 MiB that the memory budget does not count.
