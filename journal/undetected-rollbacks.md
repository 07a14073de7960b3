# Two rollbacks that stay undetected

Both were suspected regressions from 0.4.0. Neither got a new mechanism, and a test pins each.

## A manifest before its record is raised

A record is raised after its manifest's change, except for a [claim](claim-reservations.md). If the node dies in between and another program undoes the change, the manifest still reaches its record.

The suspicion was that the manifest replicas of 0.4.0 had detected this. They had not: that version read them only for a manifest that was unreadable, missing or *behind its record*.
I undid a checkpoint and its record after the log was pruned, with all nodes stopped. With 26 replicas in the bucket, `pindb archive verify` of 0.4.0 restored 0 of 1 entities and exited with 0. So did this build.

| Option | Verdict |
|---|---|
| Reserve every change in its record first | One more round trip before each trim, move and failover. |
| Raise the record before anything relies on the change: a prune, a trim, a new ensemble, the end of a log | Four more waits, two of them on the path of a failover or a relay's replacement. |
| Compare the manifest with the log's [pruned records](pruned-records.md) at each claim | It covers only checkpoints, and a failover gets the log's manifest in a message without them. |
| **Keep the assumption** | Chosen. The other options narrow the window, but keep the assumption too. |

The bucket is the only durable store of archived data. A program that restores a manifest can restore its record and every other witness, and the result is a state that the bucket really had. No system
that must start from its bucket alone can refuse that. Records catch the likely accident, which is one restored object. `a_rollback_is_detected_only_once_the_record_has_been_raised` pins both sides.

The second option was [built later](bugs/known_rolled_back_manifest_before_its_record_loses_write.md) for prunes and for a writer's trims, which no failover waits for.

## A relay's data file after a power loss

A power loss within 0.5 s of a write, followed by a copy from those 0.5 s that overwrites the data file in place, [is invisible with one sync](one-sync.md#an-earlier-copy-of-the-data-file). Two syncs detected it, so this one is a real difference from 0.4.0.

One `fdatasync` makes one file durable. If that file is then reverted, the disk equals one that lost power before the write, whose relay must vote. So detection needs a second durable write before the acknowledgement.
The same disk also results from a snapshot of the whole volume before the write, which 0.4.0 [could not detect either](bugs/relay_snapshot_loses_write.md). The fault is thus one more way into a state that the assumptions already name.

P1 counts it as one of two losses. In 0.4.0 one such disk beside two lost relays lost a write. Since R7 asks an operator in that case, it takes two such disks and a third loss.
`overwriting_a_data_file_after_a_power_loss_is_detected_only_once_the_end_is_recorded` pins both sides on the real disk log.
