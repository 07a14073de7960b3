# The order of calls between entities

Durable Objects deliver the calls on one stub in order, and programs rely on it. Here each call was a task of its own, with
its own retries, so `stub.append(1); stub.append(2)` could arrive either way. The options were compared by reasoning, and only
the last was built.

| Option | Result |
|---|---|
| Send a call when the one before it has returned | `stub.wait(); stub.notify()` deadlocks, and each call costs a full commit's latency. |
| Acknowledge each delivery | It needs a second reply to a forwarded request, and a round trip for each call. |
| Number the calls, and let the receiver wait for gaps | A rolled-back or lost call leaves a gap forever, and a new owner knows no numbers. |
| **Name the latest earlier call that has not ended** | The receiver waits up to 100 ms for it, and the sender then tries again. |

The last option needs no durable state. Its cost is that 100 ms, when an earlier call is lost or the receiver has forgotten
the stream. The test delays each of 100 calls by up to 150 ms at random, with one lost and one rolled-back call among them.

## Deploys

A deploy broke the order in three ways, although the calls arrived in order or were sent in order.

| Cause | Change |
|---|---|
| While old code finishes its calls, new requests are deferred, except a call that the old code may be waiting for. That call overtook the deferred calls of its own stream: the receiver committed `[2, 1]`. | Its deferred predecessors run first, on the old code. Deferring the call too would keep the order, but a callback would then wait for the drain timeout and reset the instance. |
| A job that was resumed just before a deploy was deferred again, at the end of the queue. This was found by reading. | It returns to the front. |
| A stream belonged to the sending instance, so the new code's first call did not wait for an unawaited call of the old code. | Streams belong to the partition, by sender and target. |

## The refusal for a missing predecessor

The sender recognized this refusal by its message. A new error code would be the clean form, but a node of version 0.2.0 cannot decode
one. Repeating every `unavailable` is unsafe, since a call that did arrive may already be followed by later ones. The refusal now has
`retry_after_ms: 0`, which no other `unavailable` has, and the sender tests that field. Nodes of version 0.2.0 send no such field and
expect the old text, so the text stays, and their exact reply is accepted, for as long as an upgrade from that version is supported.
