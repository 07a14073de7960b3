# Store keys before deleting

## The problem

In 0.4.0 an idempotency key could be in five locations: the entity's database, its [key store](key-stores.md), two maps in the owner's memory, and
the archived history of a deleted database. A deletion appended its commit first, and then tried to save the keys. The log did not order an entity's
commits with its key store's, because the writer's fair queue had an account for each. Five booleans, two background tasks and two kinds of blocked
job tracked what that left undone. Three bugs were reproduced in the release:

- After 95,000 keyed calls and a deletion under backpressure, the key store's commit was refused with a warning, and retries of the older keys ran again.
- Deleting a name without a database kept its stored results.
- With `log.max_unarchived_mib = 1`, the first commit after a deletion copied 65,536 keys, and got 413.

Three more were listed as known: two with a retention below the keys' lifetime, and a failover between a deletion and the erasure that followed it.

## The options

They were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Repeat the refused commit in the background | A sixth mechanism. Until it succeeds, the history is the only copy, and that can expire. |
| Keep the keys in the deleted entity's pages | A deletion would need a new stored format, and every reader of `exists` a new case. |
| Wait for the key store's confirmation, and then delete | No change to the writer, but a round trip for each step, also inside `deleteAll()`, whose transaction cannot wait. |
| **One queue account for both keys, and the key store's commits first** | A recovery yields a prefix of the name's appends. No format changes. |

## The rule

A key is written to one database before it leaves the other, and results are erased before the commit that promises it. A refusal of any step fails the operation.

- A deletion copies the keys in commits of 512, adds a marker, erases the key store's results in commits of 256 KiB, and appends its own commit.
- A replacement and `deleteAll()` erase the key store's results just before their last commit.
- A first commit copies a key store of up to 256 KiB, as before. It no longer needs the unconfirmed rows of a larger one.

Copies that a failed deletion leaves are harmless: a lookup reads the entity's database first, and a repetition skips them without changing a page.
A refused operation can have erased some results in the key store. Their retries get `result_erased`, which is true.

## Wrong guesses

- *A deletion needs no exclusive state.* Failing at the first refusal is simpler, but at `log.max_unarchived_mib = 1` a large entity would need dozens of
  requests, each scanning from the start, while its own writes compete for the same account. So a deletion holds the entity and waits for the archive, as a replacement does, for up to 5 s without progress.
- *The scan that clears redundant key stores is unaffected.* It could clear a half-written copy, and it judged by the confirmed commit, for which an entity that is
  being deleted still exists. It now skips an entity with exclusive work, and uses the latest commit, which the clearing follows in the log.
- *The results of calls that a reset has failed need a queue in memory.* Such a call has had an effect, so its key is already committed as started. If the one attempt to store its error
  is refused, a retry gets `call_interrupted`, as after a failover at that moment.

## Costs

Every deletion now restores the entity and writes a key store of at least three pages, which lasts for the keys' lifetime. A damaged entity needs `--force`.
The reader of the history stays, for deletions by 0.4.0 and for a forced one of an entity that cannot be restored.

## Measurements

`seat_hold_cost` ran alternately before and after the change, in the optimized development profile on a busy 32-core machine, with opaque keys.

| µs of CPU per call | Before | After |
|---|---|---|
| Hot flight | 49.2, 47.1, 41.4 | 45.4, 45.6, 37.2 |
| First call | 201.8, 173.8, 187.3 | 199.8, 190.9, 191.4 |

The differences are within the spread of the runs, and the log bytes per call are equal. The estimate of 500 fewer lines was not met: `idempotency/` went from 1,947 to 1,932,
since the same change added timed keys and erasure on request, and took over the restore of keys.

`pindb-simulation --deletions --seed 100 --count 150` found no violation in 14,449 acknowledged erasures, with 22 deletions that the backlog refused. At first no seed had such a refusal, because
the random outages were shorter than a deletion's wait, so each seed now starts with one of up to 9 s. The mutations `ForgetDeletedKeys` and `KeepKeyStoreResults` are caught.
Separate queue accounts fail `an_entity_and_its_key_store_are_confirmed_in_the_order_of_their_appends`.
