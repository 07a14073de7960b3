# Telling an idle partition from an outdated manifest

## Problem

A partition's manifest says where its replay starts. An idle partition writes no checkpoint, so its log is pruned, and its segments expire, past that position. A copy whose partition
manifest is older than its log manifest looks the same, but lacks commits. The fork guessed from two traces, and was wrong in both directions:

| Trace | Fault |
|---|---|
| A layer that is newer than the manifest | A mirror whose last run had not reached `layers/` has none. With the binary of 0.4.0, `pindb cluster fork` verified "0 entities" of a bucket that had one, and exited with 0. |
| Stored segments before a gap | A tool that deletes nothing [leaves such segments](bugs/fork_refuses_complete_synced_copy.md) in a complete copy. A mirror leaves none in an incomplete one. |

Both copies of each pair had the same manifests and the same kind of gap, so no rule over the stored objects could separate them. The pruning had discarded the needed fact.

## Options

All but the last were only analysed.

| Option | Verdict |
|---|---|
| Refuse every copy whose log is pruned past a replay start | It refuses nearly every bucket. |
| Advance the replay start of idle partitions, and prune only behind all of them | An idle partition would cost puts for ever, and one without an owner would stop the pruning. |
| An object that records what garbage collection has deleted | A tool copies it at yet another instant, or omits it. |
| **The put that prunes a log also records each partition's last pruned record** | Chosen. The fact is in the same object as the pruning, and costs no request. |

The rule: a copy is refused if a partition's manifest replays pruned batches that the copy cannot put back, and the log has pruned a record of that partition from its replay start on.
A gap in the history alone is left to the verification, which follows the sequences from the oldest restore point, so `--accept-damaged-history` now applies to it.

## Details

- The log manifest grows by about 100 bytes for each partition that has written to the log.
- Only the last position is kept. So a manifest that was copied before its log, against the documented order, can be refused although the missing segments held none of its commits. Another run of the tool repairs that.
- Log manifests also travel in messages, which 0.4.0 decodes exactly. The field is zero bytes there.
- 0.4.0 ignores the field, and drops it when it changes the manifest. So the field names the first batch that it describes, and an unreadable segment raises that too.
  For earlier batches 0.5.0 kept the two guesses, with their faults. They are [deleted](bugs/fork_of_mirror_pruned_by_0_4_0_lacks_commits.md): such a copy needs `--accept-loss`.
- A fork empties the field, since its history starts from the manifests that it has accepted.

## Checks

`a_random_mirror_loses_nothing_silently_and_a_random_union_is_accepted` builds both kinds of copy from two instants of a workload with idle partitions, moves, splits and failovers. In 300 seeds no mirror lost a commit
silently, and every complete copy was accepted. With the recorded positions removed, 150 of the mirrors lost commits silently.

My first version used the archive's general random workload, and the mutation lost nothing in 12 seeds. Its entities are never idle, so a later commit probably always showed the gap.
On real clusters, the binary of 0.4.0 accepted the mirror and refused the complete copy. This build does the opposite.

Another model upgraded seven nodes from 0.4.0 under load, with one step back, and then copied the bucket twice. The fork refused the mirror, and accepted the second copy alone. It also refused their union, because an
idle partition still replayed batches that 0.4.0 had pruned. So that refusal outlasts the upgrade. The log manifests stayed under 4 KB.
