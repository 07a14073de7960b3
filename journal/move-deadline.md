# One deadline for a move

A move had three postponement rounds, then a drain of up to four timeouts, and a former owner answered reads if the move stalled. Each part had
caused a bug: a disconnected long poll held a drain for ten minutes, slow methods waited 15 s for calls that were ended all the same, and the
reads needed a second argument for linearizability that excluded JavaScript.

## The rule

A required move waits for `host.partition_drain_timeout_ms`, and then ends what is running. An optional one skips a partition whose work does not end within 1 s.

| Option | Result |
|---|---|
| Judge a call by its age, without waiting | Rejected. A client that repeats a long poll has a young one for a thirtieth of the time, and a move that is retried finds that moment. A wait for the running work starts the drain just as the poll ends. |
| Cancel an optional drain that reaches its deadline | [Built later](#a-cancellable-drain), since a long call that started during the wait of up to 1 s was still ended. |
| Admit no short request during a drain | Rejected. One long call would stop the partition's other entities for 5 s. |
| Admit short requests until a second before the one deadline | Built, and replaced. A method with a short mean and a long tail was started and then ended. |
| Admit them until the deadline, and give each the whole timeout | Chosen. A drain can take twice the timeout, and in its second half new requests wait for the next owner. |

The first version did not wait at all for a call whose client had disconnected, because that call's drain token belonged to its request. Such a call
can be between a debit and a credit, so it now gets the deadline too.

The costs: a drain or a pin ends a call or a large import that 0.4.0 awaited, a partition that always has a long call is not rebalanced, and SQL reads wait
for a move that the object store has stalled. A node still tells a former owner of protocol version 3 to stop its reads before it claims a split's child.

## A cancellable drain

An optional move must not end a call, and no check before the drain can ensure that: a keyed call may have its first effect later, and a short method can take long.

| Option | Result |
|---|---|
| Repeat the wait until nothing runs, and then drain | Rejected. Overlapping short calls would prevent every move, and the two cases above remain. |
| Pause the partition, and close it as soon as nothing runs | Rejected. Alarms, transactions and background work would lose their 5 s, or prevent the move. |
| Refuse as before, and reopen | Rejected. A client's next call would overtake its refused one, and a refused alarm or socket message has no sender that repeats it. |
| Hold the jobs that a required drain refuses | Chosen. Admission and deadlines are the same for both. A close drops the held jobs, which refuses them, and a cancellation puts them back in order. |

Calls from other entities are still refused, since they carry their order and their router repeats them. The last check holds the lock that excludes commits.

A partition that always has a long call stays, by design. Its calls overlap, so a move must either end one or hold new ones back until the oldest has ended, which can take their whole
timeout. Either fails calls to improve a placement. The host offers its other partitions instead, and a drain or a pin still moves that one. A model that had not written this failed to refute it: a move already ignores the calls that the next owner can repeat, and a running instance cannot be transferred.

## Moves that cannot end

| Fault | Before | Now |
|---|---|---|
| A drain with the object store at 3 s, in the simulation | 27 s without writes on a local cluster | 10.1 to 10.3 s, by the [shorter claim](slow-store-failover.md) |
| An idle owner loses the store before its split or release is recorded | No owner until its store returns | The put is monitored like a claim, so its relays recover the log. |
| A slow host cannot hand over | It kept its partitions. | After `cluster.shutdown_timeout_ms` it ends its log, if the store and its relays answer. |
| The last node of a sequential shutdown has no relays | Its log stayed open. | It closes the log after its last confirmed batch, if that is archived. |

The first check for a slow host required another available host. At a delay of 2.6 s the host took all others for down, and stayed. It now asks only that
another host has declared itself active, and that a quorum round succeeds. A host that becomes that slow at once is never on probation, since its peers' reports time out.

A slow host also made seven requests in a row for a move, each after one of its pauses, which took 3.0 s at pauses of 450 ms. It now archives nothing in advance, and probes
the store beside its request to the successors, which leaves four.

An isolated host could close its own log at once, but its relays would then find a closed log and start no failover. So only a shutdown does it.
