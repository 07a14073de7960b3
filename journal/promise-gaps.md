# Gaps between the promises

A model that had not written pindb listed what the brief and the manual of 0.3.0 promise, and found 15 places where two statements
disagree. Each was settled for 0.4.0 by a fix where a small one exists. Otherwise the pages now state the same condition.

## Kept by a fix

- **GP2, stale reads after a pause that stops the clocks.** [Quorum reads are the default](bugs/known_paused_owner_serves_stale_read.md).
  The help of `--quorum-read`, the clients' options and the measured read latencies now say so.
- **GP15, one wrong clock changes no result.** `Date` in a module's top-level code reads cluster time, and `--expires-in` counts from the
  `time_ms` of `GET /v1/token`. Against a node of 0.3.0 the command still uses its own clock. Tests:
  `date_reads_the_module_clock_outside_turns`, `the_lifetime_of_a_token_counts_from_cluster_time`.

## Fixed in part

- **GP1, an old disk.** [A copy of a relay's files](bugs/known_old_relay_disk_loses_write.md) and
  [damage to its last frame](bugs/known_damaged_last_frame_loses_write.md) are detected. A volume snapshot cannot be, so as the third loss
  it can still lose a write. An empty disk never votes for earlier logs; the runbook's condition keeps it from being a third loss.
- **GP5, isolation between entities.** [Most built-ins poll the CPU limit](bugs/known_builtin_outlasts_cpu_limit.md), and
  [calls without an effect start again](bugs/known_neighbor_resets_busy_instances.md) after a neighbor's endless loop. Calls that have
  written, and calls from entities, still fail. Higher latency on shared cores is a limit of capacity in docs/limits.md.
- **GP6, lost archive data.** [The fork refuses a wrongly ordered copy](bugs/known_fork_of_slow_copy_loses_commits.md), and
  [a rolled-back manifest is detected](bugs/known_earlier_manifest_loses_writes.md). A destroyed object still needs a version, a backup or its
  owner's copy. That the store keeps what it acknowledged is an assumption in docs/guarantees.md.
- **GP8, at most once for a key.** [Keys outlast an import, a restore and a deletion](bugs/known_keyed_write_reapplied_after_replacement.md),
  the last for 10 minutes. Keys must expire to bound their size, so the command's help and the API's pages now name the lifetime.
- **GP10, calls finish in moves and deploys.** Moves, deploys and shutdowns now also wait for WebSocket handlers and `waitUntil`. The waits
  stay bounded, or one endless call would block them. docs/placement.md and docs/deployment.md now name the bounds.
- **GP13, erasure.** [`deleteAll()` erases all stored results](bugs/known_stored_results_outlast_delete_all.md).
  [Full-text terms](bugs/known_deleted_fts_terms_stay_in_bucket.md) and the other remnants in docs/archive.md stay.

## Not fixed

- **GP3, service through the loss of an owner and two relays.** A recovery
  [must wait if a third relay has restarted](bugs/known_recovery_blocks_after_relay_restart.md), or it could lose a write. That is a known
  issue. Ownership is in the object store, so a failover needs it. The backlog of 55 s is a limit of capacity.

## Settled in the manual

- **GP4, archive lag.** Nothing can be archived during an outage, so no age can be guaranteed. Writes are refused at a size or an age. P5,
  docs/change-feed.md and docs/archive.md now say that. [A backup waits for acknowledged commits](bugs/known_backup_complete_despite_archive_lag.md).
- **GP7, five relays and the loss of a site.** They need six nodes and three sites, which docs/limits.md, docs/deployment.md and
  docs/comparison.md now state.
- **GP9, `call_interrupted` for a durable call.** Since keys outlast a replacement, a retry gets that code and does not run again.
  docs/guarantees.md now names the three operations that erase a result.
- **GP11, read-only requests.** Migrations and the constructor run once for whichever event comes first. Refusing them would fail every
  read of an entity after a deploy. docs/http-api.md now has the exception that docs/runtime.md had.
- **GP12, `internal`.** It is a bug or a damaged object. A retry repairs neither, and no client retries it. docs/http-api.md now agrees.
- **GP14, old buckets.** No release after 0.1.0 reads its internal tables. docs/deployment.md now promises the upgrade from 0.2.0 on.
