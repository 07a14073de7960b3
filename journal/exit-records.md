# Exit records in a recovery

[The earlier rule](restarted-relays.md) was wrong in both directions. It blocked after a process crash, which leaves an intact disk, and it closed a log on the word of two disks that could both be
snapshots. It knew only whether a relay had restarted. But `pindb-exit` already wrote a record after a crash, and a disk that has it was copied, if at all, after the run's last write.

| Rule without members − 2 running members | Crash beside two lost relays | Two snapshots beside a lost relay | One lost disk after a cluster's crash |
|---|---|---|---|
| At most one lost (before) | Operator | Silent loss | Automatic |
| None lost | Operator | Operator | Operator |
| None lost, and an exit record counts as running (chosen) | Automatic | Operator | Automatic; after a power loss, operator |

No message changed, so nodes of 0.5.0 use the new answers too. They still close a log beside one lost member.

| Fault, beside the owner's loss | Before | Now |
|---|---|---|
| Two relays are gone, and a third crashes or is restarted | Operator | Automatic |
| One relay is unreachable, and two crash | Waits for that relay | Automatic |
| Every node loses power | Automatic once all five answer | The same |
| One relay is lost, and two lose power or their containers are killed | Automatic | Operator |

## What the record must prove

The first plan was to sync `catalog-a` before the record. That misses one operator's mistake: old files are copied over those of a running node, which is then restarted. The exit process would certify the old
files, and one such relay beside two lagging ones would lose a write that the earlier rule kept. So the record has 15-bit fingerprints of the last catalog and the last acknowledged end, from the
process's memory, in a field that was 0. That also replaces the sync, which a quick restart could have overtaken. A record of 0.5.0 has no fingerprints, and counts as none.

A start copies the record into a list of 32 runs, since the next exit overwrites it while an ensemble may still name the earlier run.

## Snapshots of every relay

They equal a cluster's power loss, unless the archive is ahead of them. Three tails that end before the archived index would prove a rollback, if a tail were exact. It was not: archived batches are deleted file by
file, in any order. I took the false block for rare, and a tester provoked it with plain writes. So a relay now records the archived indexes of its last 31 logs before it recycles a file, and reports the higher of that and
its tail. A former member can still have an old tail, so the recovery blocks only if no tail reaches the index, and three are not empty. The evidence lasts until those relays restart again.

## The model

A restart can now have an exit record. Two undetected rollbacks beside any number of detected losses have no counterexample in one ensemble change with three restarts, and the former rule, as the flaw `CloseWithLostMember`, has one.
The ignored check of five changes with four restarts was stopped after 15 minutes on a busy machine, without a result.
The simulation writes exit records at kills and before half of its power losses, and catches the mutation `R7TrustAnyExitRecord`.
