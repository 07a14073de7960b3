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
