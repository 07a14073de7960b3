# Damage in the archive

## Problem

A damaged block failed only its entities' restores, but reading the code showed wider effects.

| Damage | Effect beyond its entities |
|---|---|
| A block in a segment | The partition's checkpoints failed for ever, even after the entity was deleted. Once 64 MiB awaited a checkpoint, every large segment of the **host** waited 5 s. That throttled heavy writers of healthy partitions; it did not stop light ones. |
| A block in a layer | Compactions failed every 10 s. Each attempt left its uploaded parts, which garbage collection must keep while a put could record them. |
| The manifest of an open log | Nothing is archived, so the host eventually refuses all writes. |

## Blocks

The options were compared by reasoning, and only the last was built.

| Option | Objection |
|---|---|
| Checkpoint around the entity, and mark it as lost | A transient bad read would become a permanent loss once the segments are collected. |
| Let a layer refer to the unreadable blocks | A new piece kind, pins for garbage collection, and a second path in every reader, for a rare event. |
| **Keep everything, remove the side effects, and let a deletion end it** | The partition's replay grows until the operator acts, so there is an alert. |

No format changed. A reader drops an entity's pieces up to its last damaged block, not only that block: an older version of a page
passes its own checksum. A replay resumes at a deletion or at a later layer. Only a full compaction may skip a block, because only it
checks the whole database's checksum. A checkpoint takes at most 64 MiB, so it looks beyond its input for the deletion, for the
damaged entities alone.

## Manifests

An older version from a backup is no repair: it can undo a claim or a recorded segment. The owner holds the current body, but writing
it back by itself would recreate a manifest, against R11, and a paused owner's body is stale. So the owner saves a copy beside it, and
the operator, who can see who owns the partition, puts it in place. A damaged segment directory still needs the object itself: blocks
name their entities, but not their partition, epoch or batch.
