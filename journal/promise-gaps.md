# Gaps between the promises

A model that had not written pindb listed what the brief and the manual of 0.3.0 promise, and found 15 places where two statements
disagree. Each was settled for 0.4.0 by a fix where a small one exists. Otherwise the pages now state the same condition, and the
gap is a [known issue](../docs/known-issues.md) with the case named here. Only where an entry says so is the stronger promise impossible.

## Kept by a fix

- **GP2, stale reads after a pause that stops the clocks.** [Quorum reads are the default](bugs/known_paused_owner_serves_stale_read.md).
  The help of `--quorum-read`, the clients' options and the measured read latencies now say so.
- **GP15, one wrong clock changes no result.** `Date` in a module's top-level code reads cluster time, and `--expires-in` counts from the
  `time_ms` of `GET /v1/token`. Against a node of 0.3.0 the command still uses its own clock. Tests:
  `date_reads_the_module_clock_outside_turns`, `the_lifetime_of_a_token_counts_from_cluster_time`.

## Fixed in part

- **GP1, an old disk.** [A copy of a relay's files](bugs/known_old_relay_disk_loses_write.md) and
  [damage to its last frame](bugs/known_damaged_last_frame_loses_write.md) are detected. So is an older volume snapshot. One from just before the write
  [cannot be](bugs/relay_snapshot_loses_write.md), so as the third loss it can still lose that write (`relay_snapshot_loses_write`).
  An empty disk never votes for earlier logs; the runbook's condition keeps it from being a third loss.
- **GP5, isolation between entities.** [Most built-ins poll the CPU limit](bugs/known_builtin_outlasts_cpu_limit.md), and
  [calls without an effect start again](bugs/known_neighbor_resets_busy_instances.md) after a neighbor's endless loop. Calls that have
  written, and calls from entities, still fail (`endless_loop_fails_other_entities`). Higher latency on shared cores is a limit of capacity in docs/limits.md.
- **GP6, lost archive data.** [The fork refuses a wrongly ordered copy](bugs/known_fork_of_slow_copy_loses_commits.md), and
  [a rolled-back manifest is detected](bugs/known_earlier_manifest_loses_writes.md). A destroyed segment or layer still needs a version or a backup.
  That the store keeps what it acknowledged is an assumption in docs/guarantees.md. The manifests of partitions, logs and groups are
  [repaired from a replica](bugs/damaged_manifest_is_unrecoverable.md).
- **GP8, at most once for a key.** [Keys outlast an import, a restore and a deletion](bugs/known_keyed_write_reapplied_after_replacement.md),
  for their whole lifetime. The command's help and the API's pages now name the lifetime. Without conditions the promise is impossible:
  an arbitrary key can be told from a new one only while it is stored, and keys that never expire would make a bounded database grow without
  limit. A result can hold deleted rows, so returning it after a deletion contradicts erasure. The same holds for an import.
  After a restore, a result [would report an undone write](bugs/restore_keeps_undone_result.md) (`retry_does_not_get_first_result`).
- **GP10, calls finish in moves and deploys.** Moves, deploys and shutdowns now also wait for WebSocket handlers and `waitUntil`. The waits
  stay at 5 s and 20 s, which docs/internals/placement.md and docs/deployment.md now name. A shutdown needs a bound, since its supervisor kills the process.
  Any other move [is postponed](bugs/planned_move_ends_long_call.md) for its running calls. A deploy is not, since the calls that it holds back would time out instead.
- **GP13, erasure.** [`deleteAll()` erases all stored results](bugs/known_stored_results_outlast_delete_all.md).
  [Full-text terms](bugs/known_deleted_fts_terms_stay_in_bucket.md) and the other remnants in docs/internals/archive.md stay
  (`large_fts4_index_keeps_deleted_terms`). [R-tree cells are erased](bugs/rtree_keeps_deleted_entry.md). Patching SQLite to overwrite the copies that
  a rebalance leaves was not tried.

## Not fixed, because the stronger promise is impossible

- **GP4, archive lag.** A write is acknowledged before it is archived, and the store can fail between the two for any time, so no age can be
  guaranteed (`archive_lag_exceeds_age_limit`). Later writes are refused at a size or an age. P5, docs/change-feed.md and docs/internals/archive.md now
  say that. [A backup waits for acknowledged commits](bugs/known_backup_complete_despite_archive_lag.md), or [fails](bugs/backup_omits_writes_of_silent_nodes.md).
- **GP9, `call_interrupted` for a durable call.** A deletion or replacement ends an unfinished call, so it has no final result to return.
  Since keys outlast both, a retry gets that code and does not run again. Finished calls are as in GP8, and share its case.
  docs/guarantees.md now names the three operations that erase a result.

## Not fixed, although a part or all of it is possible

- **GP3, service through the loss of an owner and two relays.** A recovery
  [must wait if a third relay has restarted](bugs/known_recovery_blocks_after_relay_restart.md), or it could lose a write
  (`known_recovery_blocks_after_relay_restart`). Ownership is in the object store, so a failover needs it (`failover_waits_for_object_store`).
  Avoiding that needs consensus among the nodes, a redesign that was not tried. The backlog of 55 s is
  [now about 10 s](bugs/hot_entity_backlog_after_loss_of_standby.md), a limit of capacity.
- **GP7, five relays and the loss of a site.** docs/limits.md, docs/deployment.md and docs/comparison.md now state that they need six nodes and
  three sites. A host is never its own relay, so fewer nodes cannot give it five, and one site cannot survive its own loss. Of two sites, one
  has three of the five relays, and so a quorum. A write [now waits for the other site](bugs/write_is_acknowledged_within_one_site.md) or,
  if that site's relays are down or slow, for the archive.
- **GP11, read-only requests.** Migrations and the constructor run once for whichever event comes first
  (`read_only_call_runs_writing_constructor`). Refusing their writes would fail every read of an entity after a deploy. A rollback
  after the read [was built, and gave wrong answers](bugs/read_only_call_runs_writing_constructor.md).
  docs/http-api.md now has the exception that docs/runtime.md had.
- **GP12, `internal`.** It is a bug or a damaged object. A retry repairs neither, and no client retries it. docs/http-api.md now agrees.
  0.3.0 documents `internal` for the change feed, so damage has [a separate field](bugs/missing_segment_is_reported_as_bug.md) and no code of its own.
- **GP14, old buckets.** [The internal tables of 0.1.0 are now converted](bugs/first_format_version_is_refused.md).
