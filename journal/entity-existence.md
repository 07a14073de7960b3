# Which entities exist

Two fault tests gave wrong answers about existence. The options below were compared by reasoning, and only the chosen ones were built.

## A superseded owner answered a listing

A listing is complete if the partitions that the hosts report cover all keys. A paused owner resumed while its successor was dead,
reported its old partitions, and so completed a listing that lacked an acknowledged entity. Listings did not pass the output gate.

A host now asks a quorum of its relays before it scans. Asking first is enough: the confirmed state that the scan reads was current at
some time after the request began. Asking afterwards would mean removing a lost partition's keys from a list that was already cut to the
limit. The lease would save one round trip per page, but a page also reads the object store, and the quorum round needs no clock.

A review of the other routes found three errors that bypassed the gate (an unknown method or class, a closed or refused WebSocket, and
a refused deletion); they now pass it. A restore or fork proved ownership and then archived the host's log, which could have been replaced
in between. It now proves ownership last.

## A failed import left an entity

A replacement stages its file through ordinary commits of 1 MiB. Under an unused name the metadata then has `page_count > 0`, which
listings, deletions and the archive commands took for existence. Only page 0 showed that there was no database.

| Option | Result |
|---|---|
| Delete the pages after the failure | The name is wrongly listed during the import, and after a failover until the cleanup. |
| Read page 0 when listing | One restore per listed entity. |
| A flag in the metadata | New versions of the batch, block and index formats, which nodes of version 0.2.0 cannot read during an upgrade. |
| A reserved alarm time | A node of version 0.2.0 keeps the alarm when it later creates the entity, which would hide real data. |
| A reserved commit time | Commit times must not decrease, or a restore by time fails. |
| The rolling checksum 0 | The marker page contains the checksum of the other pages, so its own checksum would have to be a fixed point of the hash. |
| **The checksum 0 for all pages but the marker** | The rolling checksum is then a function of `page_count`. No format changes, and any later commit by any version ends the state. |

The rolling checksum is an XOR, so among 65 or so pages that are either zero or a fixed pattern, some choice has any given checksum.
Gaussian elimination finds it. A real database matches by chance with probability 2^-64, and the cleanup still reads page 0 before it
deletes anything. When the metadata next gets a new version, a flag should replace the padding.

Staging commits still advance the sequence of an existing entity. Hiding that needs a second counter in the metadata.
