# Waits on the ownership path

## Problem

A [deadlock in restores](first-use.md) once left 12 partitions without an owner for minutes. Their manifests named a live log, so no
sweep could claim them. That deadlock was fixed, but any other stall between a claim and serving would have done the same. We read
the waits of claims, releases, recoveries and restores. Each single request to a peer or the object store already had a timeout.

| Wait | Before | Now |
|---|---|---|
| Opening a claimed partition | Retried for ever | Handed over after 30 s |
| A claim's put with an unknown outcome | Retried for ever; only a stalled *upload* told the relays, so an idle host kept the partition | It tells the relays too |
| A restore or a page fault | Its queues had no bound, and the entity starts no second restore | It fails after 5 minutes |
| A move's or a split's last upload | The relays are told | Unchanged |
| A recovery's uploads | Retried for ever, but any other node can recover the log meanwhile | Unchanged |
| A shutdown | `cluster.shutdown_timeout_ms` | Unchanged |

## Options for the open

| Option | Objection |
|---|---|
| Time out and try again | It does not help a host that is deadlocked or cut off. |
| End the host's log | It fails over the host's healthy partitions too, in every host at once if the object store is slow. |
| Release the partition | The release needs the object store, and the sweep may choose the same host. |
| **Hand it to a chosen successor**, as in a planned move | An open that always takes over 30 s would circulate, so the timeout doubles. |

Only the last was built. Damage is exempt, since it would only add an epoch on each host. `stalled_claims.rs` in the simulation has
the scenarios.
