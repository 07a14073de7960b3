# Quarantining an entity that crashes its node

An alarm handler overflowed the native stack inside QuickJS. Each successor ran the alarm again, and six of nine nodes died
in 7 s. [The known crashes](javascript-limits.md#crashes) are closed, but C code and native entities can have others.

## Finding the entity

Only the last option was built. The others were rejected by reasoning.

| Option | Problem |
|---|---|
| Keep the running entities in a memory-mapped file, and read it at the next start | A crashed node may never restart. After SIGKILL the file names whichever entity is hot. |
| Commit a marker before each attempt | It adds a quorum write to each alarm and read, and it also blames a hot entity for a power loss. |
| Send a datagram from the signal handler | It needs a second, authenticated protocol, and can be lost or overtaken by the failover. |
| `exec` a reporter from the signal handler | It loses the core dump. The failover starts at once, so each claim would need another read, and could still be first. |
| **Block the crashed thread while a task of the same node records the crash** | A damaged process runs a little longer, and the crashed thread may hold a lock that the task needs. |

A thread-local pointer names the job of each thread, and only the thread that received the signal counts. SIGKILL, a pause
and a power loss run no handler. A signal from kill(2) is not attributed, since any thread may receive it.

The node keeps sending heartbeats while it updates the `quarantine` manifest and tells the other nodes to load it. So the
failover follows the quarantine, and claims read nothing more. The node discards its partitions meanwhile, so that damaged
memory reaches no further commit, and a timeout of 10 s ends a report that is blocked.

A client can also retry SQL that crashes SQLite, but an operator needs SQL to repair data. So each record says whether a SQL
request was running, and only then is SQL refused. Records do not expire, which keeps wall clocks out of the decision.

## Measurements

Nine local nodes of a debug build, one run of 20 s each. An alarm overflowed the stack with the chain of symbols that is now
fixed, while one client wrote to 30 other entities.

| Object store latency | Nodes that exited | From the signal to the exit, first and second crash | Acknowledged writes lost |
|---|---|---|---|
| 0 ms | 2 | 0.06 s, 0.04 s | 0 of 247 |
| 30 ms | 2 | 0.13 s, 0.14 s | 0 of 244 |
| 300 ms | 2 | 0.64 s, 1.19 s | 0 of 214 |

## Kills for lack of memory

A node whose budget exceeds the free memory was killed by a heap within its limit, and so was each successor. The last two options were built.

| Option | Problem |
|---|---|
| Name the entity where `pindb-exit` finds it | The kernel kills every process that shares the victim's memory, and so that one too. |
| Record the entity in the bucket before its heap passes 64 MiB, and delete the record afterwards | The allocator would wait for the store. Two unrelated kills during a long job, or two failed deletions, would quarantine a healthy entity. |
| **Refuse the growth of a large heap that the free memory cannot hold** | It misses a limit that the node cannot read, and memory that another program takes later. |
| **Record large heaps only for 10 minutes after a takeover, and let the next successor refuse the recorded entity's** | Two nodes are still killed, and one more each minute until an operator acts. A kill more than 2 s after the growth is missed. Two unrelated failures, the second during a growth, keep a healthy entity below 64 MiB for a minute. |

The last option removes both objections to the second. A healthy cluster never waits for the store, and a record only refuses a large heap for a while, so a wrong one needs no operator.
It does not lead to a quarantine, because the evidence is a coincidence in time, and killed nodes may cost only time. With the kills of a supervisor at 200 MiB, two of seven nodes ended instead of four.
A model that had not written this refuted it as a limit. That run lasted 40 s, and in a longer one further nodes were killed at 65 s and 128 s, after which another entity got 503.
A refusal that doubles with each further kill beside the same entity, or a quarantine at the third, would end the kills.

The first version blamed any growth within 30 s of the failure, and refused for 10 minutes. A model that tested it showed that an entity with a large cache always rebuilds it after a takeover, so two ordinary kills stopped it for that long.
A record is now deleted 2 s after the growth ends.
