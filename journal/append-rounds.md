# Appends as heartbeats

## Problem

Since reads wait for a quorum round, a host at peak sent a heartbeat to five relays for most of its 600 reads a second, beside a batch to the same relays every
millisecond. Those rounds took about 15% of a hold's CPU time.

## Options

| Option | Outcome |
|---|---|
| Count any acknowledgement as a round | Wrong: it may have left the relay before the read. This is the mutation `R6IgnoreEchoedRound`. |
| Derive the round from the acknowledged index | No bytes, but that index also advances when a relay reads the manifest, which grants no lease. Not built. |
| The relay answers the round at once, and the batch after its sync | It saves only the requests. Not built. |
| **The append has a round's number, and its acknowledgement returns it** | Chosen. About 3 bytes each way; the writer remembers the send times. R6 and the model are unchanged, since the relay records the lease as for a heartbeat. |

## Why heartbeats remain

The plan was to send none while appends flow. Four things need them:

- **A stalled disk** blocks the thread that reads appends, so the relay would suspect a healthy writer. A heartbeat is therefore due one interval after the last append that
  every member has answered. Deciding only once an interval would have doubled the longest silence, and a pause of 400 ms could then cause a failover.
- **A slow disk** would delay reads, and would look like a slow host to the [detector](slow-nodes.md). So appends count only while they take about as long as heartbeats.
  With 1 ms for each sync and a round trip of 10 ms, reads use heartbeats again.
- **A crash** is noticed by the end of the heartbeats' connection, which is closed when idle.
- **The relays' load and capacity** travel with their answers. They were sent with every 5th and 20th round, so reads multiplied them. They now follow the clock.

## What it costs

A read that shares a batch waits for a sync, which is at most a twelfth of the round trip on idle machines. When three disks stall at once, the reads that have just joined a batch wait
up to 100 ms for the next heartbeat.
