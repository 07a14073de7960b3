# When a restarted relay's disk may be trusted

Three relays acknowledge a write. The owner and two of them lose their disks, and the third restarts on a volume snapshot from before the
write. R7 closed the log as long as at most two members reported themselves lost, so the write vanished with a 200 for the next read.
[No node can tell that history](bugs/relay_snapshot_loses_write.md) from a power loss of the third relay. The wrong step in that entry was the
next one: it assumed that the second history must recover without an operator. P1 promises the data, not the time.

| Option | Cost | Result |
|---|---|---|
| Publish each relay's progress more often | At 5 s, 4.8 PUTs per 1,000 writes at 208 writes/s, against a target of 2 | Narrows the window only |
| A write quorum of four | Every write waits for the fourth relay, and two relay losses stop writes | Closes it |
| Wait for an operator at two lost members (chosen) | Time, in a fault of four machines | Closes it for one undetected rollback |

The branch that needs every member's reply is reached only if fewer than members − 2 still run. With exactly two lost, another has therefore
restarted, and the change is one comparison. With at most one lost, two of the three acknowledging members claim intact disks, so one may be wrong.

The confirmation is the existing `accept-loss`. A second command would have stored the same decision. The message differs, since nothing is lost
if the operator knows that no volume was rolled back. Each attempt seals the members again, so a disk that is put back before the confirmation counts.

## The model

Its damaged disks were all undetected, at most two. It now also has detected losses, and an operator who confirms only while no disk is rolled back.
One undetected rollback beside any number of detected losses has no counterexample in five ensemble changes with four restarts, of 6 to 45 million states each. The former rule, as the flaw `CloseWithTwoLostMembers`, has one.
Two undetected rollbacks beside a third loss still lose a write, outside P1.
