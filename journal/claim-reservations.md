# Detecting a claim's rollback without a fourth round trip

0.4.0 raised the epoch record before it served. To [save that round trip](slow-store-failover.md), the record was raised beside the start of serving. If the owner then died, and another
program undid its claim, the next claimant dropped acknowledged writes silently.

## Options

All but the last were only analysed.

| Option | Verdict |
|---|---|
| Wait for the record again | Four round trips. |
| Put the record beside the manifest | Two claimants can each win one put. That state equals a rollback after the record's winner has served, so it needs a rule that replaces a stored claim. |
| Let the recovery of the new owner's log raise the record | After a restart of all nodes, the claim does not wait for that recovery. |
| Name the successors in the closed log's manifest | A successor that refuses would still own the partition, and moves close no log. |
| **Reserve the claim in the record first, beside the put that closes or archives the previous log** | Chosen. The record decides between claimants, and the manifest follows it. |

A claim costs one more put. A claim that nobody announces, such as a sweep's, takes one more round trip. The first claim of a manifest, and every claim beside a node of 0.4.0,
waits for the record as it did in 0.4.0. The simulation's bounds of three round trips for a failover and four for a drain hold unchanged.

## What the simulation found

`--manifest-damage` now undoes claims while the records' raises fail. The first version failed 4 of 230 seeds. The final one passes 500, with 398 rollbacks.

| Failure | Cause | Fix |
|---|---|---|
| A partition stayed unreachable | A reservation whose log had no commit was replaced. Its epoch then had two routes, and nodes kept the first. | The next claimant stores the reserved claim, and takes the following epoch. |
| Acknowledged writes were lost | The rollback of a move made the manifest name the previous owner's open log, and that host served its old epoch again. | Without a reservation of its own, a host serves only if the record has nothing later. |
| A failover took four round trips of 4 s | The reservations' duplicates had used up the retry budget. A claim's duplicate then answered 412 first, and no early read was paid for. | A conflict waits briefly for the other duplicates' responses. |

A put also repeated itself for ever if a rollback and another put had reached its cached version number. It now compares the nonces and the body, and reports damage.
