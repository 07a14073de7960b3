# A backup as a consistent cut for messages

Each log is copied at its own instant. A copy could hold a sender's receipt without the receiver's run, which loses the message. In the other order the inbox prevents a repeat, except for a timer,
which gets a new position, or after the inbox's cleanup. An atomic snapshot of the bucket has the same fault, since logs are archived at different times. Version 0.5.0 only printed a warning.

## Options

| Option | Verdict |
|---|---|
| Keep delivered messages for some time, and send them again in a fork | It stores every message for longer than any backup takes, and keeps erased data. |
| Cut all logs at batches that were noted during a short pause | Checkpoints and merged segments pass such a cut. |
| Put the receiver's sequence into the receipt's commit, and roll senders back in the fork | It is exact, but needs a new record format, and each rollback can force another. |
| A hybrid logical clock on deliveries and receipts, and a fork at one time | It would cover other tools' copies, but needs a record format, and a fork that truncates every partition. |
| **Pause the senders until the manifests are copied** | Chosen. It changes no record, and costs nothing between backups. |

The pause had been rejected because it would last for a segment interval of 10 s, and a sender of 12,000 messages a second reaches its limit in 8.3 s. Now the hosts upload at once, and the limit
and its delay are suspended during the pause, and afterwards for as long again plus 2 s.

## The rule

1. Every host stops its dispatchers' steps, which queue timers, start deliveries and record receipts. It also tells a receiver that asks that a message is still queued, which stops the inbox's cleanup and deletions.
2. **Then** every host archives all that it has appended. So each recorded receipt's run is archived, and so is the message of each delivery in flight.
3. The manifests are copied. A delivery in flight may or may not show in its receiver, but its sender has the message at the same position either way.
4. Each host reports its last batch, and whether its pause had a gap.

The pause is a lease of 15 s in each host's memory, which renewals extend to at most five minutes. So a backup that dies holds messages back for 15 s, and no state is stored.

The backup does not trust its list of hosts. It reads the copy's partition manifests: each log range must have ended before the pause, or belong to a log whose host has confirmed step 4, and that log
must end no later than the reported batch. The source's manifests must name no other log either, since the copy can lack a claim whose deliveries it has. A restart, a failover or a new host during the pause fails this check, and the next of the four passes tries again. A stopped cluster passes it without any host.

The result is `is_message_cut` in the copy's identity, which copies of the backup inherit.

## Other copies

In the bucket, a log whose uploads fail looks like an idle one, so no time is known up to which all logs are complete. A fork is therefore refused if the copy's history has any backlog, or a timer that was due
by the copy's last commit. That refuses many intact copies, such as that of a stopped cluster. It misses a delivery that has left the retention window in a copy that took longer than that window.

## Checks

`a_copy_that_is_made_during_a_pause_neither_loses_nor_repeats_a_message` cuts each entity at its own random instant of a pause, and runs the result, in 30 seeds. It catches the mutation `IgnoreDeliveryPause`.
`a_message_that_circles_during_a_backup_goes_on_once_in_a_fork_of_its_copy` does the same with four nodes.
