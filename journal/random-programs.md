# What `random_programs` detects

The test runs five generated calls on each of 600 entities, for each kind of instance: shared, per call by declaration, per call by inference, and
`DurableObject`. The programs use signals, batches, locks, timers, blocks, transactions, steps, keys and read-only calls. Deferred foreign keys and
backpressure refuse their commits. It has no model of the engine, and only compares results with the final rows, so it need not predict an interleaving.

## Mutations

Each mutation was a temporary change of one statement in `builtins/`, run once. The table lists the kinds whose test failed.

| Mutation | Detected as | Shared | Per call | `DurableObject` |
|---|---|---|---|---|
| A shared instance outlives a rollback | a stale field | yes | | yes |
| An exception rolls nothing back | a kept write | yes | yes | |
| A rollback is reported but not done | a kept write, or an effect after `not_applied` | yes | yes | yes |
| A failure after a failed write keeps the instance | a result with a stale field | yes | | |
| A failure on a surviving instance is `not_applied` | an effect after `not_applied` | yes | | yes |
| A call's own instance outlives its rollback | an effect after `not_applied` | | yes | |
| A rollback ends the instances of all calls | `unavailable` for another call | | yes | |
| A transaction ignores the code that it has resumed | a missing write | yes | yes | yes |
| A step does not end its turn | a missing write | yes | yes | yes |
| A resumed call ignores its stored steps | a repeated write | no | no | yes |
| Resumed read-only code can write | an effect of a read-only call | yes | yes | yes |

The second mutation passed at first: the call then gets `unknown`, which permits any rows. Some methods now write a marker right before they throw.

The test has no failover, which the runtime's simulation covers. A read-only call hands no value to a shared batch, since the call that flushes it may write it.
