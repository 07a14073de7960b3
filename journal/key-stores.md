# Key stores

This is the design of 0.4.0. [A later one](key-order.md) orders the commits of an entity and its key store, and makes every deletion write the store.

A keyed call that only read a never-written name kept its result in its owner's memory. After a failover, its retry ran again, and
[could delete an acknowledged row](bugs/failover_forgets_key_of_read.md). Release 0.3.0 promised both that a retry gets the first result after a failover
and that such a read "stores nothing". [The two contradict each other](bugs/move_forgets_key_of_read.md). The first prevents a loss, so it wins. What users can
observe of the second stays: the entity does not exist, its sequence is unchanged, its migrations are not stored, and no listing, export or feed has it.

The options were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Keys in pages of the entity itself, with the checksum of [staged pages](entity-existence.md) | Each read raises the sequence, and the feed has either a false deletion or a gap. |
| One hidden entity per partition | Its size is bounded, but a split leaves one child without the keys, and every first commit waits for that entity. |
| An object in the bucket per read | A put per read, and no keyed read during an outage of the object store. |
| **A second database per name, under a reserved key with the entity's partition hash** | The log, failovers, moves, splits, standbys and backups carry it unchanged. Five readers filter the key. |

- The log orders only the records of one key. So the output gate also waits for the key store's sequence, and an entity runs nothing between a deletion and its
  confirmation. Otherwise a stored result could reflect a deletion that a failover undoes.
- The commit that creates the entity copies a store of up to [256 KiB](bugs/key_store_blocks_first_write.md), and the partition's next scan clears it. Of a larger one, it copies [the unconfirmed keys](bugs/first_commit_overtakes_large_key_store.md). A failover of ordinary entities therefore needs no second restore.
- A deleted entity's keys stay in its history for their lifetime under the default retention, so a deletion normally writes no key store.
- The store replaces the host-wide copy of read results and its transfer in a planned move.

Costs: a commit per keyed read of an absent name, which backpressure can refuse; and three pages and an index entry per such name for 24 hours.

Two runs on six local nodes sent keyed reads, writes and deletions to 150 names for 25 s, with a pin, two kills and a restart, at retentions of 24 hours and 8 s.
All 5,893 calls were then resent. 4,931 got their first response. The other 962 were on deleted entities and got `call_interrupted`.

## Forgetting a name

A cleared store first kept its index entry for ever, as a deleted entity does, because the archive's replay needs consecutive sequences.
These options were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Remove the entry, and restart at sequence 1 | A standby's index, a restore point or a segment may still have the old store, and would hide the new commits as repetitions. |
| A new key for each store of a name | A lookup has only the name. |
| Start a new store at the time of day | A wrong clock reuses sequences. |
| **Start it from the epoch times 2^40, or from the partition's highest clearing commit of that epoch** | Sequences only rise, without any record of the name. |

- Two kinds of commit *reset* a store, and may follow any lower sequence: one that clears it, and one that gives it its first pages. The latter is marked in the
  unused alarm field. Every other gap is still damage.
- A layer that includes a reset has the base sequence 0, so it is valid whether or not a concurrent compaction has removed the store from the earlier layers.
- A full compaction keeps a cleared store while the runs after `replay_start` have any piece of it, since those can repeat commits that need their predecessors.
- An index removes each key store that no run of its view has, whatever its last known state: a standby can miss both the clearing and the compaction.
- The runtime clears only a store whose latest commit is archived. It can therefore read a missing entry as proof that the clearing is archived too.
