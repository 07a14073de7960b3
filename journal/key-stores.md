# Key stores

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

Costs: a commit per keyed read of an absent name, which backpressure can refuse; three pages per such name for 24 hours; and one index entry for ever,
as for a deleted entity. Keyed reads of ever new names therefore make the index grow. Dropping those entries would restart a sequence, which the archive's replay does not allow.

Two runs on six local nodes sent keyed reads, writes and deletions to 150 names for 25 s, with a pin, two kills and a restart, at retentions of 24 hours and 8 s.
All 5,893 calls were then resent. 4,931 got their first response. The other 962 were on deleted entities and got `call_interrupted`.
