# Telling a cluster from a copy of its bucket

## Problem

A copy of the bucket has the cluster's id, the fingerprint of its secret and its coordinators' addresses. Four nodes that
started on a copy of a five-node cluster joined the original. With the original ids, original nodes exited as superseded.
With new ids, a write to the copy appeared in the original.

## Options for the identity

| Option | Result |
|---|---|
| Store the bucket's URL in the bucket | Not built. One bucket has several URLs, and a cloned environment has the same one. |
| Accept the boot id in a node's registration | Kept only for nodes of version 0.2.0. It has no history, which an old copy of a data directory needs, and such a node drops unknown fields when it rewrites a registration. |
| One immutable object per boot id | Chosen. It costs one put per start. |
| Count each node record that a peer passes on as a voucher | Not built. A node of version 0.2.0 passes on the record of anyone. |
| Explicit vouchers in the replies that carry node records | Chosen. They add no message, and arrive before the node can be chosen for anything. |

The handshake's `Hello` cannot grow, because version 0.2.0 decodes it exactly. TLS ALPN, which that version ignores, announces
the server's extra message instead.

`pindb-fleet-simulation --hosts 32 --sites 8`, as the median and range of seeds 1 to 8, in virtual time:

| Phase | Before | With acceptance |
|---|---|---|
| Cold start | 1.10 s (0.98 to 1.20) | 1.10 s (1.00 to 1.24) |
| Host loss | 1.00 s (0.88 to 1.20) | 0.97 s (0.92 to 1.04) |
| Coordinator loss | 0.93 s (0.84 to 0.96) | 0.94 s (0.86 to 1.00) |
| Site loss | 1.04 s (0.98 to 1.12) | 1.01 s (0.96 to 1.10) |

One run of 240 hosts in 40 sites had the same steady state before and after: 0.5 object store requests and 4.3 messages a second on the
median node. The cold start rose from 4.3 s to 4.6 s, and the restart of all nodes from 5.3 s to 6.0 s, presumably because
coordinators read their members' and each other's boot ids. A host's loss took
0.86 s and 1.00 s, which is within the spread of the seeds above. The scenario `failover_reads_no_boot_id` checks that a failover adds no read.

## What failed

- **A restarted coordinator was never accepted by sites without the object store.** All of a site's vouchers come through its
  coordinator, so none came for the coordinator itself. A named scenario found this. A node whose lookup fails now asks other nodes.
- **The scenario for R4 stopped showing a lost write under its mutation,** and reported a blocked recovery instead. The first guess
  was that C1 kept the old owner from its restarted relays, but giving it vouchers changed nothing. Empty relays cannot store the next batch
  of a log with an unarchived tail, so the result had depended on timing. The scenario now also runs with an archived log.
- **C1 cannot protect nodes of version 0.2.0,** and a rehearsal of the upgrade is the likeliest use of a copy. A starting node
  therefore advances the token manifest's version in its own bucket, and asks such a coordinator which version it reads. It
  connects under another id, since that version records the address of whoever connects. Against five released nodes under
  load, a node on a fresh copy and one on a stale copy each exited after 0.6 s.
- Starting anyway with an unknown data directory, and setting its files aside, was rejected: the wrong setting would go unnoticed.

## Copies that are not atomic

`archive verify` alone is not enough for a copy. A log manifest that is newer than a partition manifest can be pruned past that
partition's checkpoint, and a restore then skips commits without an error. A child manifest that is newer than its parent's would
be adopted by a later split. The fork therefore takes the partition manifests as given, rebuilds each log's list of segments from
those that are stored, and deletes such children. Missing objects cannot be repaired, which is why there is a backup command.

`PINDB_ARCHIVE_SEEDS=400 cargo test -p pindb-archive copies -- --nocapture` copies a bucket during random commits, failovers and
splits, with checkpoints and garbage collections every few seconds:

| Order of the copy | Usable | Reported as incomplete | Wrong without a report |
|---|---|---|---|
| One listing, ascending | 213 | 187 | 0 |
| One listing, random | 176 | 224 | 0 |
| `pindb cluster backup`: data, logs, other manifests, new objects; up to four passes | 400 | 0 | 0 |

One case cannot be detected, and no seed produced it: partition manifests that precede their log's manifest, in a copy that lacks
every pruned segment of that log. It looks like an idle partition whose log has expired. Telling them apart needs a record of what
garbage collection deleted. The backup's order rules the case out. A log's manifest [now has such a record](pruned-records.md).
