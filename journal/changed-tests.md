# Changed tests

A model that had written none of these changes compared each existing test with its form in 0.3.0 (41b6844). Tests that only gained
cases, assertions or helpers, or followed a changed signature, are as strict as before and are not listed. The first check covers the commits up to d95cc0a.

## Changes since 0.3.0

| Test | Change | Verdict |
|---|---|---|
| `costs_stay_bounded_after_hours_of_segments` | The limit rose from 2.0 to 2.48 PUTs per 1,000 writes. | Weaker, repaired. 2.0 applies again to the earlier kinds of request (1.60), and progress records must be exactly one per segment (0.48). **The total of 2.08 misses 2.0.** Fewer records would leave the newest segment's rollback undetected. |
| `commits_are_pipelined_and_each_output_waits_for_what_it_observed` | `quorum_reads: false`, the former default | As strict, but the new default lacked the test. A new one checks which output each confirmation releases. |
| `a_sealed_log_gives_writes_unknown_and_reads_not_applied`, `a_retry_waits_for_the_first_commit_and_shares_its_loss` | The same | Each now runs with both settings. |
| `an_export_can_be_a_quorum_read` | The same | As strict. `an_export_is_a_quorum_read_by_default` is new. |
| `reads_use_the_lease_and_otherwise_a_quorum_round` | The same | As strict: its subject is the lease. `a_valid_lease_answers_no_read_by_default` covers the default. |
| `random_faults_cause_no_violation` | None, but the new default took lease reads out of it. | Weaker, repaired. No test of real processes used a lease any more. The same seed now also runs with lease reads. |
| `damage_to_any_object_is_reported` | Two logs, rollbacks and more readers; errors must name the object. | Stricter. Its two exemptions, a deleted record and `verify` without the only partition, concern damage that it did not inject before. |
| `interleaved_streams_behave_as_separate_sqlite_connections` | After an error that ends SQLite's transaction, it sends ROLLBACK before comparing. | As strict: it asserts the new refusal, and still compares every result. |
| `schema_queries_list_only_the_tables_of_the_application` | The reference database has padding, so that root pages match. | Stricter: it now compares all columns. |
| `ordinary_results_match_json_stringify` | It lost `NaN` and `-Infinity`, whose new test covers one depth. | Weaker, repaired. Both are back at every depth, with their tagged form. |
| `a_backup_is_restored_beside_the_running_cluster` | `--with-secrets`; the damaged object is now found by the verification. | Stricter. The former failure is still asserted, with `--no-verify`. |
| The clients' tests of a refused stream, and of an error with the caller's key | They expect `unknown` instead of `not_applied`. | As strict: the outcome is still exact, and the former one was wrong. The clients now promise less. |
| The clients' tests of refused values | `NaN` is a valid argument now. | As strict: its encoding, and its refusal as an SQL parameter, are tested. |
| The Rust client's scripted node | Its error code is `application_error`, and it reads bodies. | Stricter: that code once resolved an outcome. |
| `synchronous_failure_beside_a_waiting_call_is_not_applied` | A write and an exception give `unknown`, and the original method was dropped. | The method is back, with its exact outcome and rows. The former `not_applied` was given up, since fields may keep the write. |
| `results_of_async_calls_are_freed_without_a_cycle_collection` | WeakRefs replace the heap limit. | Stricter, but a collection would have made it pass vacuously. A control with 100 cycles now shows that none runs. |
| `entities_are_served_while_a_loop_holds_their_isolate` | It sets `max_isolate_wait_ms` to the former constant, 2 s. | As strict for the mechanism. No test waits for the default of 30 s. |
| `reading_a_name_that_was_never_written_stores_nothing` | Three keys instead of one, and a SELECT instead of a DELETE without matches | The keys are right. The DELETE was lost, and is back: without a key it stores nothing, and with one it makes exactly one commit. |
| `a_copied_disk_counts_as_lost` | Five copied disks now count as a possible loss. | Stricter on safety, with the same cases. |
| `copied_files_are_reported_unless_their_last_run_had_ended` | Two further cases, with exit records | Stricter: the former case is unchanged. |
| `exit_process_holds_only_unlinked_files_and_the_catalog_and_records_the_exit` | It allows one more open file. | As strict: exactly one, by its name, and its record must be written. |
| `expired_requests_begin_an_overload_which_ends_without_late_requests` | Five expirations instead of one | As strict: the first four must not begin an overload, and the fifth must. |
| `send_timeout_applies_only_to_a_client_that_makes_no_progress` | It moved to the codec's tests. | As strict: it asserts both a slow and a stalled client. |
| `rollback_of_the_first_turn_includes_the_constructor` (f198805) | Four `finally` blocks that await | As strict: each has an exact outcome and rows. One that waits for a timer commits, as documented. |
| `random_programs` (e2f223b) | A refused retry is checked before it is repeated. | As strict. After a first attempt with a possible effect, a refusal describes only the retry; the last retry must agree with the first result, and endless refusals fail. |
| The simulation's durable calls (540aa14) | Reverted | The checker is the same as before that commit. |

## Later changes

Another model that had written none of these changes read them, up to 9528e28. It ran no test.

| Test | Change | Verdict |
|---|---|---|
| `waiting_call_continues` | It no longer runs on a `DurableObject`, which is now reset. | Weaker, repaired as this model proposed: `durable_object_is_reset_when_its_writes_are_refused` now has the rows, the timer, the resumed call, the key and the durable methods. |
| `commands_report_each_kind_of_damaged_object` | Only the copy with an earlier manifest sets `location`. | Weaker, repaired as proposed: each damage is tested in a cluster's own bucket and in a copy. |
| `a_number_outside_its_range_is_refused` | `archive.retention_seconds` has no maximum, so `archive.checkpoint_age_seconds` is refused instead. | Weaker, repaired as proposed: that setting is shown to accept 10 years. |
| `donors_share_the_idle_cores_until_their_reservations_expire` | The default threshold: 3, 0, 2 and 3 grants instead of 4, 0, 1 and 4 | As strict: the counts follow from 0.8 and 0.4 required cores. A new test asserts the minimum of 0.65 at 85%. |
| `deltas_arrive_for_pages_that_the_standby_has_never_fetched` | Exactly 8,126,464 bytes instead of at most two thirds | As strict as before 6d17994: the same wait, and an exact count of two steps of 32 blocks. |
| The five fleet scenarios that depend on the threshold | They also run at 75%, with call rates scaled by 75/85. | As strict: at 85% the rates, limits and seeds are unchanged. The scaled runs are additional, and do not resolve the missed return with unscaled rates at 75%. |
| `timers_keep_their_order_across_consecutive_and_nested_callbacks` | Due times count from the end of the previous callback. | As strict, apart from the time from there to the turn's first timer. The former bound was wrong, since a turn's timers share one start time. Preemption can no longer fail an assertion, short of a timeout. |
| `work_that_a_refused_call_has_queued_does_not_outlive_it` | The retry stores the queue's length, which a later call used to read. | As strict: it must still be exactly 1. |
| tests/placement.rs | The default lease instead of 5 s | Stricter. |
| `saved_files_are_deployed_unless_they_are_broken`, `a_function_that_outlives_a_reset_makes_a_failure_unknown` | Further cases | Stricter: the former cases are unchanged. |
| `cold_start_finishes_on_a_throttled_object_store` | Its body is shared with an expected failure at 55 GETs a second. | As strict: still 110 GETs a second and 60 s. |
| The case `refused_call_runs_from_module_queue` | The call no longer awaits. | As strict: it reproduces the part that is still open. `a_function_that_outlives_a_reset_makes_a_failure_unknown` covers a refusal after an await. |
| The cases `awaiting_constructor_creates_entity` and `waiting_calls_reordered_by_failover` | Deleted, since their bugs are fixed | Allowed for an expected failure, and each fix has a test. That of the order is only a unit test. |

## Changes after 3571bec

Each was read by a model that tested the change and had not written it.

| Test | Change | Verdict |
|---|---|---|
| Storage's differential.rs and full_text_search.rs | They set FTS5's `secure-delete` to 0. | Weaker, repaired: the same seeds also run in the default mode, without comparing shadow tables and `total_changes()`. |
| Three tests in erasure.rs | Their leftover terms come from imports, or from `secure-delete=0`. | As strict. |
| The tests that replaced the cases of SQL memory and of the export's deadline | New | Weaker, repaired: a pipeline's refusal is tested, and the deadline passes during the preparation. No test measures the memory. |
| `synchronous_failure_beside_a_waiting_call_is_not_applied`, `a_cancelled_step_of_a_durable_object_commits_once` | One expected the waiting call to fail, and the other moved a field to `globalThis`. | Weaker, repaired: the former versions are back, and pass. |
| `costs_stay_bounded_after_hours_of_segments` | 361 progress records in the first hour | As strict: the count is exact, and includes the log's creation. |
| transient_damage.rs, `an_export_and_a_backup_wait_for_acknowledged_writes` | Parameters and helpers | As strict. |
| The two tests of the order of waiting calls | They check the order itself. | As strict. |
| The case `store_outage_during_move_stops_reads` | It writes during the move. | Another workload, so the former one is back as a second case. |
| `retry_after_a_constraint_violation_does_not_read_the_fields_of_its_first_attempt` | The retry gets the stored error, and a new call follows. | As strict. |
| `random_programs` | After a first attempt that timed out, the retry may be `not_applied`. | The test was wrong: 0.3.0 does that too, without a write. As strict, since a write of either attempt still fails it. |
| `durable_object_is_reset_when_its_writes_are_refused` | It waits for the resumed call instead of 10 ms. | The test was wrong. Its assertions are unchanged, but it no longer implies that the resumption is immediate. |
| The audit | `host.idempotency_max_commits` is raised, after 38 keys were applied twice. | The test was wrong: each key was at least 850 s and 100,602 commits old, and so past its documented lifetime. No assertion changes. Unit tests cover the expiry. |
| The tests of a copy's `origin` and of reads before the epoch record | Removed with their reverted fixes | Each bug has an expected failure again. |

## Changes after ff88c36

A model that had not written them read each change up to 47d6738. It ran the 14 deleted or renamed cases on a release build of that commit, and did not run the other tests.

| Test | Change | Verdict |
|---|---|---|
| `instance_with_restored_fields_accepts_the_callback_of_its_entity_call` | Renamed from `instance_with_stale_fields_…`. Its change is now undone, so the instance is no longer stale. | **Weaker.** The behavior that it tested was removed: after an irreversible change, the callback waits and its caller gets 503 after 6.7 s, where ff88c36 answered 200. That needs a fix or an expected failure. |
| `owner_records_no_release_while_its_successor_claims_on_a_slow_store` | It replaced an uncommitted test, whose limit of 21 s failed with a mean of 27 s (34 s before the fix). | **Weaker.** The limit was a guess, and no promise. The new test checks the cause exactly, but its only limit on the duration is the simulation's 60 s, which 34 s would meet. It needs a limit derived from the claim's number of requests. The bug's entry should record the 27 s. |
| `reset_in_a_large_heap_stores_the_key` | This expected failure became `reset_in_a_large_heap_revokes_only_the_effects_of_a_function`. | As strict about a second effect: the retry runs, and the function must have none. The open part, a turn with over 64 live functions, has no expected failure. |
| `reset_during_an_sql_transaction_stores_the_key_afterwards`, `reset_during_backpressure_stores_the_key_afterwards` | A busy entity shares the isolate. | As strict, with the same assertions. An unshared isolate is now discarded, which a new test covers under backpressure, but not during a SQL transaction. |
| concurrent_calls.rs, durable_methods.rs | Two expected failures must pass, and the test that expected the waiting call's failure is deleted. | Stricter. |
| Two tests in refused_commits.rs | The waiting call must succeed if the change can be undone. | Stricter: the retry must still store exactly 1. |
| `later_call_reads_no_change_and_only_an_irreversible_one_fails_waiting_calls` | Renamed from `later_call_reaches_a_new_instance_after_any_change_of_a_field` | Stricter: each former change must still be invisible, and each has an exact result for the waiting call. |
| The two tests of a stale instance's timers | They freeze the instance. | As strict: that keeps them on the path of the reset. |
| `later_call_reads_no_change_from_an_earlier_turn_or_from_before_a_failed_write` | `not_applied` instead of `unknown` for a private field, and five more cases | Stricter. |
| Two tests in deleted_keys.rs | A retry after damaged history must be refused. | Stricter: one had required its success, and the other was an expected failure. |
| Python's `test_only_a_generated_key_asks_for_the_outcome_of_one_request` | Replaced by a test with and without an advertised URL | As strict about the header, with four combinations instead of two. It uses the asynchronous client, so no test checks the blocking client's header. |
| The fault `wall_clock_offset_ms` | It applies before the cluster clock is created. | As strict: a restarted node has a wrong clock from its start, as a real one does. Offsets and assertions are unchanged, and steps of a running node's clock are still tested. A step during startup no longer is. |
| `a_stream_that_only_turns_foreign_keys_off_is_refused`, `a_snapshot_that_precedes_the_published_progress_counts_as_the_third_loss`, `replies_precede_the_close_frame_of_a_forwarding_node_that_shuts_down`, the test of published progress | Their bodies are shared with new cases, and damaged progress must be reported. | Stricter. |
| disk_log.rs, credits.rs, archive_wait.rs, the audit of R2, the simulated store and hosts, the case `relay_snapshot_loses_write` | New parameters, whose values give the former behavior | As strict. |
| The cases `rolled_back_field_fails_waiting_calls` and `store_outage_during_move_stops_reads` | Renamed, and narrowed to what is open | Allowed: both former versions pass. |
| The cases `block_holds_back_own_timeout`, `cached_function_prevents_retry`, `failed_write_keeps_reverted_field`, `forwarder_shutdown_drops_durable_object_reply`, `ping_behind_message_waits_for_handler`, `refused_background_write_blocks_entity`, `store_outage_during_idle_move_stops_reads`, `unhashed_field_change_stays_visible` and `unkeyed_waiting_calls_are_reordered` | Deleted | Allowed: each passes unchanged, and each fix has a test. |
| The case `reset_forgets_key_of_queued_call` | Deleted | Allowed: its precondition, that the queued function has an effect, is what the fix prevents. It passes without that line. |
| The cases `damaged_history_prevents_backups` and `same_name_copy_is_reported_damaged` | Deleted | Allowed: both still fail unchanged, but each had asked for an option. The new tests check the result with and without it. |

Both weaker tests have since got an expected-failure case for what they no longer check: `stale_instance_blocks_callback` and
`slow_store_drain_stops_writes`. The blocking Python client's header has a test again. The callback was then
[fixed](bugs/stale_instance_blocks_callback.md), and has its original test again.

`only_a_disk_that_lacks_published_frames_counts_as_a_copy` failed after 09c403d, because its last reopening passed empty progress, which now means a
deleted object. It passes progress that omits the first run instead. Another model read the change: the expected values are the same, and still
only the disk can reveal the rollback, so it is as strict.

`the_credits_after_timeouts_follow_the_duration_of_replies` failed once [an overtaken reply added a credit](bugs/timeout_limit_refuses_calls_to_idle_owner.md).
Its last slow calls are now sent after the timely ones, with the same counts, durations and expected value. Another model judged the test
wrong, and proposed that form.

## Changes after 7e6366f

A model that had not written them read each change up to f264d230. It ran 25 of the 26 deleted or renamed cases once on a release build of 16c2fa0d, and did
not run the other tests. The last three verdicts are from another model that had not written those tests.

| Test | Change | Verdict |
|---|---|---|
| `the_results_of_reads_of_a_new_name_outlive_their_partition` | Deleted, with the transfer that it tested | **Weaker during a rolling upgrade.** `the_results_of_reads_of_a_new_name_survive_failovers_at_any_size` is stricter once key stores can be written. Before that, a move loses the results, which the expected failure `a_move_during_an_upgrade_keeps_the_results_of_reads` shows. |
| `costs_stay_bounded_after_hours_of_segments` | The limit of 2.0 PUTs per 1,000 writes excludes replicas, which must be exactly one per manifest version. | As strict for the earlier requests, but **weaker for the total**, which [rose from 2.08 to 2.96](bugs/damaged_manifest_is_unrecoverable.md). |
| `reading_a_name_that_was_never_written_stores_nothing` | Renamed. It expects three records of key stores instead of an empty log. | Weaker by design: a keyed read now costs a commit, without which its key cannot survive a failover. The count is exact, and no entity may be created. |
| `a_read_only_call_does_not_store_the_keys_of_other_reads` | Now `an_entity_call_after_a_keyed_read_creates_no_entity`, with sequence 0 instead of 1 | Stricter: it checks the retry after a failover, where it had only inferred that the key was stored. |
| `a_node_without_the_directory_does_not_describe_the_cluster` | It pauses all other nodes, not only the coordinator. | As strict, with the same assertions and timeouts. The former test was wrong, since a new coordinator could supply the directory. It no longer covers a node that reaches peers but lacks the directory. |
| `an_export_that_cannot_ask_the_hosts_waits_for_a_segment_interval` | It expects a failure instead of a warning. | Stricter. |
| `a_drop_after_the_end_of_a_stream_without_foreign_keys_keeps_child_rows` | Its streams share a client, and the drop after a script is refused too. | Stricter for that client. The refusal no longer applies to another token or library, which has not set the pragma. |
| `names_that_a_url_would_change_are_refused` | Renamed. The names `.` and `..` must be encoded. | As strict: it asserts the exact paths, and an empty name and such classes are refused. |
| `damage_to_any_object_is_reported`, `owner_saves_a_copy_that_replaces_a_damaged_manifest`, `later_owner_saves_its_own_copy_of_a_damaged_manifest` | They delete the replicas first. | As strict: that gives the former bucket, and the assertions are unchanged. The first also reads with damaged replicas. |
| The tests of exports in erasure.rs | They install a file of plain SQLite instead of importing it, and the R-tree's remnant is written by hand. | As strict for exports, and stricter for an R-tree that pindb has written. They no longer pass through an import. |
| `a_slow_log_refuses_large_commits_that_it_cannot_confirm_in_time`, `a_growing_backlog_of_first_calls_is_refused_before_any_expires`, `a_large_write_after_a_deletion_commits` | No longer expected failures, with the same bodies | Stricter. |
| `two_calls_that_cancel_each_other_both_finish`, `a_damaged_segment_expires_with_the_later_ones`, `random_transactions_give_the_index_of_plain_sqlite` | Their bodies are shared with new inputs. | Stricter: the former inputs and seeds remain. |
| The simulation | It can store replicas and damage manifests. | As strict: the former seeds draw the same faults. |
| The cases `backup_omits_writes_of_silent_nodes` and `write_is_acknowledged_within_one_site` | Renamed, and narrowed to what is open | Allowed: both former versions pass. |
| The cases `copies_starve_concurrent_uploads`, `damaged_manifest_is_unrecoverable`, `export_of_restored_database_is_refused`, `failover_forgets_key_of_read`, `first_format_version_is_refused`, `four_node_site_confirms_own_wrong_clock`, `indirect_job_is_not_applied_and_runs_twice`, `irreversible_change_fails_waiting_calls`, `isolated_site_reports_relay_drained`, `large_body_waits_for_paused_node`, `listing_shows_alarm_time_zero`, `long_durable_calls_cancel_each_other`, `long_poll_keeps_failing_batch`, `long_poll_keeps_invalidated_cache`, `long_poll_keeps_stale_id_counter`, `lost_pragma_still_deletes_child_rows`, `reads_create_entity_after_keyed_read`, `restarting_owner_fails_unkeyed_calls`, `rtree_keeps_deleted_entry` and `stale_instance_blocks_callback` | Deleted | Allowed: each passes unchanged, and each fix has a test. |
| The cases `dot_name_fails_migrate` and `interrupted_init_blocks_rerun` | Deleted | Allowed: both pass unchanged, and have a test. That of the first checks only the client's path, and does not run `pindb migrate`. |
| The case `writes_continue_within_one_site` | It destroys the site and recovers the entity, and has a control. | Stricter. It no longer fails the object store; `the_other_site_recovers_every_write_of_an_isolated_site` tests that. |
| The case `shutdown_drops_debounced_reply` | Deleted | Not run, because the build preceded its fix. `replies_that_await_the_timer_of_a_later_call_precede_the_close_frame_of_a_forwarding_node` replaces it, and the tests that share its helpers are as strict. |
| The case `missing_segment_is_reported_as_bug` | Deleted, and restored after this verdict | **Weaker.** It still fails unchanged, because it required another code and the fix adds a reason instead. Its replacement is a unit test of the error's conversion, so no test deleted a segment and expected `damaged_data` from a node. `a_missing_segment_stops_the_change_feed_with_damaged_data_until_it_is_put_back` now does. |
| `failover_keeps_the_key_of_a_call_whose_function_another_entity_has_run` | It opens a SQL transaction first. | As strict: `BEGIN` makes the remaining race deterministic. |
| `later_call_reads_no_change_and_only_an_irreversible_one_fails_waiting_calls` | A cleared timer counts as a reversible change. | Stricter. |
| `instance_with_stale_fields_accepts_the_callback_of_its_entity_call`, in stale_callbacks.rs | Restored | Stricter than the test that was judged weaker above, but it has only one host. |

`instance_with_stale_fields_accepts_a_callback_from_another_node`, in tests/entity_runtime.rs, now covers that callback across nodes.

## Changes after e8602416

A model that had not written them read each change up to e52c3c24. It ran the deleted or renamed cases once on a release build of 798fb404, except the one
whose fix came later, and did not run the other tests.

| Test | Change | Verdict |
|---|---|---|
| The eight earlier tests in remote_members.rs | None, but they omit `set_has_remote_relays(true)`, which a node with a remote relay now calls. | **Weaker.** They no longer test a node's configuration. Three fail in it by their author's account, since they allow 100 ms for the last writes. [The recorded cost](bugs/write_is_acknowledged_within_one_site.md) justifies their counterparts, which keep 1,200 and 2,400 ms, leave the last 500 ms of load unchecked, and raise 100 ms to 350 ms. Nothing justifies it for the other five, such as `a_remote_and_a_local_relay_can_fail_with_the_object_store`, so those set it since that verdict. |
| `MemorySource` | It forgets a cleared key store at once, and accepts a gap before a store's reset. | The gap follows the new format, and an entity's sequences must still be consecutive. Forgetting at once is **weaker**: the real archive keeps the empty entry until a full compaction, and no test on this model had that state any more. Since that verdict it forgets only in the two tests that ask for it. |
| `an_expired_key_store_leaves_no_index_entry`, `count_pages_after_scan` | The first must pass, and the second counts an absent store as 0 pages. | As strict about the clearing. The model alone removes the entry, so the fix's test is the archive's `cleared_key_stores_leave_the_index_and_the_object_store`. |
| `a_failover_right_after_a_deletion_keeps_the_keys_with_a_short_retention` | It must pass, and 50 ms pass before the history is deleted. | The test was wrong, since a history of 60 s cannot expire in no time. Stricter otherwise: it checks the retry on two owners. [The remaining limit](bugs/failover_after_deletion_forgets_keys.md) has no expected failure. |
| The archive's `Model` and `assert_contents` | They write key stores, and accept that a cleared one is absent. | As strict: entities draw the same values, and a cleared store with pages still fails. |
| `a_drain_waits_for_a_call_within_its_partition_and_repeats_the_requests_for_the_owner` | None, but its call now [postpones the move](bugs/planned_move_ends_long_call.md). | **Weaker.** Its exports, forks and imports used to meet a partition that drained for up to 3 s. The drain now begins when the call ends, so at most their last round met it. Since that verdict, background work keeps the drain open for another 3 s. |
| `stall_move` in tests/handover.rs | Work under `waitUntil` holds the drain open, instead of an unanswered call. | As strict for its four tests: the same 8 s, faults and assertions, and the transfer must still commit. Its check of a response during the drain is gone, since such a call now precedes the drain. |
| `splitting_host_answers_no_read_until_every_host_has_replied_to_end_split_reads` | Replaced by `splitting_host_answers_reads_without_another_host_until_a_child_is_claimed` | As strict for every release: it had required the outage, and a read after a child's write must still be refused. Weaker for earlier development builds, which is [a recorded cost](bugs/dead_host_stops_reads_of_split.md). |
| `bug_05_every_copy_is_corrupt_in_the_middle` | It inverts a byte of a sector without padding, and asserts three reported corruptions. | [The test was wrong](bugs/simulation_omits_replicas.md), since its fault could miss the data. Stricter: the seeds, waits and assertions remain, and the random faults still invert any byte. |
| The simulation's named scenarios and random seeds | Each runs without and with replicas. | Stricter: the former runs remain, except that both `seed_replays_exactly` run only with replicas. The mutations' random seeds are unchanged. |
| The two tests that stop a recovery or a move at each step | A step counts if either of those runs has it. | Stricter in the steps that they stop. Their minimums of 8 steps and 5 puts now bind only the longer run. |
| `cluster_recovers_after_an_overload_of_all_nodes` and all other fleet tests | They run with replicas, after [a fix](bugs/replicas_exceed_request_limit.md). The ignored expected failure is deleted. | Stricter: the limits, jitter and seeds are unchanged. No fleet runs without replicas, as during an upgrade, but the other simulation does. |
| `callback_starts_after_the_other_calls_of_its_turn` | Replaced by `no_acknowledged_update_of_a_key_is_lost` and two expected failures in block_conflicts.rs | Stricter: 300 programs on both base classes must lose no update, and each expected failure names its result. One of two calls may fail, which is [a recorded cost](bugs/block_admits_call_of_same_turn.md) and a known issue. |
| The other three tests that moved from event_blocks.rs | The two expected failures name their result, and two inputs became a test that must pass. | Stricter. The one dropped input, a `DurableObject`, had never run. |
| `a_client_with_a_lost_pragma_reads_the_value_that_it_assigned` | Four spellings, and a second client | Stricter. |
| `a_superseded_node_starts_again_only_after_its_successor_has_stopped`, the clients' scripted nodes, the replication tests' selector | Shared helpers, and options whose defaults give the former behavior | As strict. |
| The cases `dead_host_stops_reads_of_split`, `failed_script_ends_foreign_keys_pragma`, `large_body_waits_behind_load_balancer`, `large_key_store_keeps_results`, `large_results_serialize_new_name`, `lazy_kv_list_exceeds_cpu_limit`, `pragma_function_clears_lost_pragma`, `reserved_json_key_fails_sql_request` and `stale_instance_blocks_timer_callback` | Deleted | Allowed: each passes unchanged, and each fix has a test. |
| The case `writes_continue_within_one_site` | Deleted | Allowed: it passes unchanged. Only the protocol's tests now destroy a site and recover its writes; tests/site_loss.rs checks that real nodes wait for the archive. |
| The case `planned_move_ends_long_call` | Now `shutdown_ends_long_call`, with SIGTERM and seven nodes | Allowed: the former version passes. |
| The case `deleted_group_manifest_is_not_repaired` | Deleted | Not run, because the build preceded its fix; it passed for the fix's author. group_manifests.rs replaces it, with 15 s instead of 20 s, and compares the bytes. |
| The case `cached_function_interrupts_moved_calls` | None, but its calls now postpone the move. | As strict: the retries still get `call_interrupted`. The first attempts now pass their deadline instead. |

## Earlier changes

| Commit | Verdict |
|---|---|
| 6d17994 | Restored to an exact count. Two thirds were 8,388,608 bytes; two steps of 32 blocks are now 8,126,464. |
| f9d7391 | e602dc3 had already restored the wait of 2 s, with and without standbys. |
| 1f9ac7e | tests/placement.rs uses the default lease. Its 5 tests passed in 7 of 7 runs, on 32 cores at a load average of 130 to 270. The simulated moves of pinned and hot entities also assert that no failover happens. |
| 58795b4 | The reservation tests and the fleet simulation use the default threshold. The five scenarios whose call rates depend on it run at 85% as before, and at 75% with proportional rates. With unscaled rates at 75%, the return in `entities_leave_a_site_without_spare_capacity_until_it_has_some` misses its 15 s. |
| e6de072 | The benchmark pads in commits of 4 MB again. That passed for 10 flights of 5 MB on one host of a local cluster. The 40 machines on which it timed out were not available, so that failure is not known to be fixed. |
| 2a844cd | **Not met.** The commit changed only a recorded run, and the simulation's default is still 5,500 GETs a second. That run needs 26 GB and was not repeated. The table below scales it down. |

One run each of `pindb-fleet-simulation --hosts 24 --sites 8 --store-gets-per-second N`, with the virtual time until every node has its routes after a cold start:

| N | The same limit per host at 2,400 hosts | 0.3.0 | 0.4.0 at 5c8d346 | Without the first claim's second read |
|---|---|---|---|---|
| 55 | 5,500 | 12.1 s | not in 300 s | not in 300 s |
| 110 | 11,000 | 4.8 s | not in 300 s | 15.8 s |
| 220 | 22,000 | 1.4 s | 21.3 s | 6.3 s |

So a cold start on a throttled object store had regressed. [Its bug](bugs/throttled_cold_start_is_slow.md) has the later fix and its figures.

A further model that had not written them read the next three changes, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `commands_report_each_kind_of_damaged_object` | After a failure, its wait for the claims no longer counts the logs' epoch records. | As strict, with the same assertions. |
| `cluster_recovers_after_an_overload_of_all_nodes` | After it [failed with replicas](bugs/replicas_exceed_request_limit.md), all fleet tests ran without them again. | Weaker, and not justified, since the test was right. [Repaired](#changes-after-e8602416) by a fix of the request rate. |
| Three tests in event_blocks.rs | Expected failures, since [their fix was undone](bugs/block_admits_call_of_same_turn.md) | Weaker: any failed comparison satisfied them, and their later inputs did not run. Undoing the fix is justified. [Repaired](#changes-after-e8602416) in block_conflicts.rs. |

## Changes after 31b6e389

A model that had not written them read each change up to c9f5040e. On a release build of 4757d5af it ran the new case. It ran Python's test_http2.py
only with a one-line change of the client, and ran no Rust or TypeScript test. Each new expected failure has a row in the README's known issues.

| Test | Change | Verdict |
|---|---|---|
| `queued_step_belongs_to_the_call_that_has_queued_it` | An expected failure with one of its five programs. It replaces `step_that_a_queued_helper_begins_after_an_await_belongs_to_its_call`. | **Weaker**, since [the fix was undone](bugs/queued_step_runs_twice.md). It pins the cause, a step under the wrong call, through a duplicate step name. No test shows the README's effect, a step that runs twice. |
| `shared_promise_of_the_call_whose_flush_is_rolled_back_does_not_confirm_a_write` | An expected failure, without the `setTimeout(resolve)` variant | **Weaker**, since [that part of the fix was undone](bugs/late_await_confirms_rolled_back_write.md). It pins the bug: the flush must fail, and only the other call's success gives the expected message. The timer variant, which the README names, has no expected failure. Nor has the rollback of a savepoint, whose own promises 8b5b157e no longer guards. |
| `a_socket_handler_that_awaits_the_alarm_finishes` | An expected failure for a SQL write only, with a timeout of 5 s instead of 15 s | **Weaker**, since [the fix was undone](bugs/idle_instance_drops_waiting_socket_handler.md). It pins the bug, as the alarm is due in 1.5 s and any frame would fail it. The README's deploy and its call beside a timer have no test. The move is neither tested nor listed for a handler. |
| `a_call_that_awaits_the_alarm_finishes` | The alarm is due in 1,500 ms instead of 500 ms. | As strict: the interruption has longer to precede the alarm, and the drain's timeout of 5 s and the assertions remain. |
| `timer_outlives_a_call_that_the_log_refuses` | An expected failure with one program instead of six. It checks a field instead of the timer's callback. | **Weaker**, since [the fix was undone](bugs/refused_call_ends_timers.md). It pins the cause, the reset, but would accept a fix that keeps the instance and cancels its timers. The retry's write is still checked by `timer_does_not_keep_a_property_of_the_context_that_a_refused_call_has_set`. |
| "a failed script leaves foreign keys off for its own connection" | It no longer expects the refusal of a second `DELETE`. | **Weaker**, since [that refusal was undone](bugs/failed_script_ends_foreign_keys_pragma.md). The case `failed_script_ends_foreign_keys_pragma` pins the loss: its control keeps 2 child rows, and the trigger keeps 0. |
| `a_refusal_under_a_lock_does_not_fail_the_next_holder` | Its setup is a function that a new expected failure shares. | As strict: the same program and assertions. |
| `step_of_a_shared_function_belongs_to_the_call_that_runs_it`, `own_lock_cache_and_delay_of_a_rolled_back_call_stay_usable`, `the_rerun_of_a_copy_deletes_nothing_beside_foreign_objects` | More inputs | Stricter. |
| Five tests in remote_members.rs | They call `set_has_remote_relays(true)`. | Stricter: a node's configuration, with the same faults and limits. The other three still omit it, as recorded above. |
| `MemorySource`, and two tests in key_stores.rs | It forgets a cleared key store only in `forget_cleared_key_stores`, which those two call. | Stricter for the other tests, and as strict for the two: a store that was not cleared stays and fails them. |
| `a_drain_waits_for_a_call_within_its_partition_and_repeats_the_requests_for_the_owner` | Background work of 6 s follows the call of 3 s, and the requests repeat until it ends. | Stricter: the requests again meet a drain of about 3 s, and the assertions remain. |
| `writes_wait_for_the_archive_while_the_other_site_is_down_and_after_a_restart_without_it` | Its setup and restart are functions. | As strict: the same topology, signals and assertions. |
| `start_slow_proxy` (Rust), `ScriptedNode` (Python), `pipeSlowly` (TypeScript) | The rate is a parameter. `pipeSlowly` writes at most 400 ms of data at once. | As strict: existing tests keep their rates, and that limit is 64,000 bytes for them, about one socket read. |
| The case `upgrade_lists_interrupted_import` | Deleted with a fix, and restored when 02356491 undid it | Unchanged, and it has its row again. `a_successor_erases_the_pages_of_an_interrupted_import_of_version_0_2` was added and deleted with that fix. |
| `a_call_is_copied_beside_a_backlog_without_later_calls`, `test_a_large_body_is_copied_from_a_node_that_pauses_after_the_upload`, `a_caught_refusal_under_a_lock_does_not_fail_the_next_holder`, `waiter_that_a_timer_of_a_rolled_back_call_admits_goes_on`, `a_drain_that_ends_its_calls_takes_one_drain_timeout`, `a_call_whose_client_has_disconnected_does_not_postpone_a_move`, `the_keys_of_a_deletion_outlast_an_outage_that_exceeds_the_retention` | New expected failures | Each has the trigger of its row, and expects a specific message or exception. The last one requires an error, so it would also report a correct replay of the first result as the bug. |

Yet another model read the next change and the failure's traces, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| The runtime simulation's check of R1 | After [a failure](bugs/simulation_misses_recovered_commit.md), a commit that an open partition's archived state has reached counts as durable. | The product was correct, and the check is as strict in effect. Like the earlier one, it does not compare epochs. It has no negative test of its own. |

## Changes since 0.4.0

| Test | Change | Verdict |
|---|---|---|
| `restarted_members_suffice_only_if_every_member_replies`, `only_copy_is_read_from_a_relay_whose_sync_has_failed`, `a_copied_disk_counts_as_lost`, `check_third_relay` | R7 now waits with two lost members and a restarted one. Each asserts that wait, confirms it, and requires every write as before. | As strict |
| The simulation's runs without manifest replicas | Only a cluster with a node of 0.3.0 ran that way. The random seeds' second run is now an upgrade from protocol 3 to 4, with the same counts and one more check. Named scenarios and the mutations' searches run once, with replicas. | As strict. Manifests without replicas now occur only in `scripts/test-upgrades --all`. |
| `a_snapshot_counts_as_the_third_loss_during_an_upgrade`, `only_a_version_that_this_process_has_seen_proves_a_shared_bucket` | Deleted with the code for peers of protocol 1 and 2. The token manifest's test loses its assertion of a required version. | Rightly deleted |
| `batches_are_compressed_once_the_cluster_is_upgraded_and_a_mixed_tail_is_recovered` | Every batch without fragments is now compressed. The tail is still mixed, through fragments. | As strict |
| `run_mixed_load` in the log's backpressure tests | They ran without compression. The heavy records are now incompressible, so they fill a relay as before. Sizes and limits are unchanged. | As strict |
| The stored alarm of durable calls in decoding.rs, and `may_have_staged_pages` in the storage tests | `format_1_implies_its_flags` has the same value. Each commit of a replacement must now have its exact flags, in both formats. | As strict |
| The simulation's operator | It confirms such a recovery once the faults have ended, and no other. The checkers expect no loss after it. | As strict for the data. It does not bound how often a recovery waits; `a_copied_disk_counts_as_lost` does. |
| `archive_commands`: four tests with crashed or paused nodes | They expected a warning, or the search for running nodes. They expect a failure, and success with `--archived-only`. | Stricter. No test had a shutdown, after which a backup could fail. |
| The tests of sampled lags in archive_wait.rs and archive_lag.rs | Deleted with that code, which served mixed clusters with 0.3.0. | Rightly deleted |
| `a_database_without_hashes_needs_the_schema_of_an_unconfirmed_edit` | A repaired schema no longer admits the entity; only the confirmation does. It also covers an edit of rows. | Stricter. No test had an acceptance in a mixed cluster, which 0.4.0 dropped; one was added with the fix. |
| crates/javascript: stale_fields.rs, background_fields.rs, stale_callbacks.rs, and the object graphs of random_fields.rs | Old: a rollback restores fields, or keeps a stale instance for its calls. New: it ends the instance. instance_lifetime.rs asserts, for each kind of instance, which waiting calls end, and that no later call, timer or callback reads a changed field. | As strict. The replacements cover each kind of failure, wait and background work; the deleted tests of restoration have no counterpart in the new rule. |
| reset_keys.rs, and three tests of module-level functions in outcomes.rs; the case `cached_function_interrupts_moved_calls` | Old: a function that outlives its call makes the outcome `unknown`, or is revoked. New: it is the code of the call that runs it. module_variables.rs asserts that retries run, that `ctx` throws in another entity's turn, and that neighbors keep working. The new rule promises less. | Was weaker than the node can be: with the deleted tests went every check of a job in a module-level queue, and calls were charged twice or after `not_applied`. Two new tests cover an exception and a rollback. A failover, a move and a refused commit remain [a limit](rollbacks.md#attempts-to-refute-this). |
| concurrent_calls.rs and refused_commits.rs | Old: only calls that ran in a rolled-back turn fail, and promises are guarded. New: all calls of a shared instance end, and none with another instance. Codes, outcomes and rows are exact for each kind. An oversized result is an exception. A permanent refusal in a first turn is `not_applied`, and its retry runs. | Was weaker, and is repaired. Nothing tested that a discarded job rejects its promise (`module_level_promise_chain_goes_on_after_a_rollback`), or a later await of a promise from a rolled-back transaction, which lost a write. |
| block_conflicts.rs, now block_order.rs; event_blocks.rs; `transaction_can_await_a_later_transaction` | Old: conflicts throw, a timer can race a block, and a callback can await outside work. New: one queue of callbacks. All 300 generated programs must now succeed with every update, and the three others assert the error or workerd's order. | Stricter: four expected failures now assert the right value, and no generated program may fail. |
| read_only.rs | Old: a constructor's writes commit, and a refusal spares other calls. New: nothing commits, and a refusal ends a shared `Entity`. The two expected failures of queues assert the right value with an instance per call, and the loop's permission on a shared one. | As strict, on more kinds of instance. The test of the loop's permission asserts a limit, not a right answer. |
| queued_steps.rs, now steps.rs; durable_methods.rs | Steps come from `getCall()`, and outlive a later exception. Of the two tests of calls that cancel each other, one remains, with a delay that grows beyond a run; that scheduling is deleted. The alarm's backoff test starts its call with a step, since the refusal now resets it. | Was weaker: `retry_call` had lost its assertion of `unknown`, which is restored. Mutual rollbacks with a longest delay below one run are no longer tested, since the manual now says that they never finish. |
| web_sockets.rs, three tests; `instance_with_stale_fields_accepts_a_callback_from_another_node` | A rollback ends an unfinished handshake and a socket with listeners on a shared instance. The former assertions hold with an instance per call. | As strict. Only a joining socket on a shared instance is gone, and its end is asserted. |
| `random_programs` | Its programs changed: they also have read-only and durable calls, refused commits, backpressure and cached values, on four kinds of instance. Every former check remains. | Stricter. Every former assertion remains, and four are new. |
| The audit's `Ledger` | It got an instance per call, since a deploy refuses its `ctx.step` otherwise. | Was weaker: no shared instance ran under faults. Deployments now alternate between both kinds. That repair is unchecked. |
| `check_waiting_call`, two tests of instance_per_call.rs, and one each of outcomes.rs and refused_commits.rs | With an instance per call, an exception after a wait or with a pending promise was `not_applied` beside another call, and is now `unknown`. Rows and other calls' results are asserted as before. A new test keeps `not_applied` for settled and freed promises. | As strict: each outcome is exact. The new rule promises less. |
| `own_promise_that_a_rolled_back_transaction_fulfills_stays_usable`; one input of `helper_that_is_not_awaited_fails_the_call_whose_transaction_it_shares`; `random_class_shares_exactly_if_its_calls_can_observe_each_other` | The first let a call succeed without the write, and now expects the turn to fail. The second settles its signal before the transaction. The third counts in a `Map`, since a `WeakMap` makes every class share. | The first is stricter, and the others are as strict. A `WeakMap` has a test of its own. |
| Seven tests of lost pragmas in sql_differential.rs, six in libsql.test.ts, and the cases `other_connection_clears_lost_pragma` and `failed_script_ends_foreign_keys_pragma` | An accepted `OFF` blocked later cascades; now the request is refused. `an_accepted_request_leaves_foreign_keys_on` and three tests in libsql.test.ts replace them. | As strict about the refusal. They were eight in sql_differential.rs. |
| "a table rebuild keeps child rows, and an infinite REAL arrives" | Its script and batch get the new refusal, and the script runs on `foreign-keys-off/`. The child row must still remain. | As strict |
| `expired_stream_keeps_pragmas_and_reports_lost_counters` | A new stream starts with `PRAGMA foreign_keys = ON`, and the mock reports the expiry as a step's error. | As strict |
| The clients' tests of `Pindb-Outcome` for an advertised URL, and both cases `repeating_proxy_*` | The header depended on the URL; now the reported outcome does. Each client tests that a refusal is `not_applied` only if no proxy can have repeated the request. Scripted nodes without routes get `urls_never_repeat`. | Stricter for the clients. Raw HTTP is now a documented limit. |
| The clients' expected paths, the console's and the example's tests of the name `.`, and the case `libsql_name_with_slash_reaches_other_entity` | Such names were percent-encoded or refused, and are now in base64url. The case's URL is a documented limit. | The example's test passed whether the name was read or skipped, and now requires its row. The others are stricter. |
| The tests of literal_values.rs | A `Value` kept a reserved key, or misread it. `a_result_is_exact_or_refused_for_a_reserved_key` requires the exact value or the error. | As strict about the refusal, and it covers the former expected failure. |
| `comment_in_a_script_with_cr_line_endings_is_rejected` | Moved with its check to the reader's `text_that_would_be_misread_is_refused`. | As strict |
| The case `drizzle_cannot_change_column` | It expected `ALTER COLUMN … TO` to work, and failed. A test in libsql.test.ts requires a refusal that names the alternative. | It tests a refusal instead of the feature, which stays absent. |
| Retries after a deletion, a replacement or `deleteAll()`, in the runtime's, JavaScript's and end-to-end tests | They expect `result_erased` instead of `call_interrupted`. A call that never finished still gets the latter. | As strict |
| key_stores.rs: `the_key_store_is_not_written_before_a_deletion_is_confirmed`, `a_failover_right_after_a_deletion_*` (two), `the_keys_of_a_deletion_*` (two) | Keys followed the deletion, and now [precede it](key-order.md). `no_failover_keeps_a_deletion_or_a_delete_all_without_its_keys_and_its_erasure` fails over after every commit and deletes the history; `a_deletion_waits_for_the_archive_and_fails_after_any_lasting_refusal` covers refusals. | Stricter for new deletions. Weaker for one by 0.4.0 whose owner failed before it stored the keys: they now wait in the history for a request. |
| key_stores.rs: `a_first_commit_that_is_confirmed_before_the_key_store_has_its_keys`, `the_first_write_waits_for_the_commit_of_a_large_result`, `large_results_share_a_round_trip_*` | They confirmed a first commit before the key store's, which the log now excludes (`an_entity_and_its_key_store_are_confirmed_in_the_order_of_their_appends`). `a_first_commit_follows_the_unconfirmed_commits_of_the_key_store_without_waiting` replaces them. | As strict |
| key_stores.rs: the two tests of reads during an upgrade from 0.3.0 | Deleted with that code. | Rightly deleted |
| `the_operations_that_erase_results_include_those_in_the_key_store` | It no longer refuses commits after the response, since none follow. It requires the bytes to be gone at the response, for six more operations. | Stricter |
| deleted_keys.rs: `a_deletion_is_answered_while_its_key_read_is_blocked`, `a_deletion_whose_key_read_fails_gets_the_keys_*` | A deletion reads its keys first: `a_deletion_whose_key_read_fails_deletes_nothing`. The tests of the history now append a deletion as 0.4.0 wrote it, and the prefetch test injects no read error. | As strict |
| administration.rs: `a_failed_restore_is_an_error_*`, `a_listing_needs_a_quorum_*` | The damaged entity's deletion is forced, and a deletion has one more record. | As strict |
| The cases `retry_does_not_get_first_result` and `deletion_after_move_refuses_requests` | Deleted. key_lifetime.rs and `a_deletion_stores_its_keys_in_an_uncached_key_store` assert the right values. | As strict |
| `a_path_that_a_proxy_has_decoded_is_refused` | It spells out the percent-encoded path, which `format_entity_path` no longer returns. The assertions remain, and two are new. | As strict |
| storage's full_text_erasure.rs; the case `large_fts4_index_keeps_deleted_terms` | Old rule: the deleting commit erases terms, within limits. New rule: a purge erases all. purge.rs compares results with plain SQLite as before, for 11 kinds of index, and searches whole pages instead of records. tests/end_to_end/erasure.rs searches the bucket. | As strict about the new rule, which erases later. |
| `an_export_has_no_deleted_terms_coordinates_or_index_samples`, `an_export_has_no_deleted_row_id` | Their controls expected terms to be gone at the commit, and dividers to stay. The first now expects no remnant after a purge. The second gets its dividers from plain SQLite, and also expects none from pindb's. | Stricter |
| storage's `open_image` | The reference connection of the differential tests gets pindb's `analysis_limit`, so its `ANALYZE` takes no samples either. | As strict |
| The case `read_only_call_runs_writing_constructor` | It passes, and is deleted. `read_only_constructors` asserts the right value for random requests. | As strict |
| `callers_are_forwarded_only_in_an_upgraded_cluster` | No node sends the list of callers any more. `request_with_the_callers_of_protocol_3_is_decoded` checks that it is still accepted. | As strict |
| The cases `relay_snapshot_loses_write`, `known_recovery_blocks_after_relay_restart`, `backup_omits_writes_of_crashed_nodes` and `edited_row_migration_is_not_detected` | Deleted. The second is a limit by design. `an_undetected_snapshot_beside_two_lost_disks_*`, `a_backup_of_paused_or_crashed_nodes_*` and `a_database_without_hashes_*` assert the right values of the others. | As strict |
| The chaos runs' healing | A run failed under the new R7. After a fault that damages two disks beside a restart, it confirms the recoveries that wait for that reason. | As strict for the data |
| The two tests of repeated_failures.rs | Deleted with that code, since every rollback now ends the instance. | Rightly deleted |
| The audit's export, and its final errors | It exports a killed cluster with `--archived-only`, and treats `result_erased` like `call_interrupted`. | As strict |
| The cases `endless_loop_fails_other_entities` and `store_outage_during_move_stops_writes` | They depend on a race, and run only with `--all`, since an unexpected pass now fails the script. | They are expected failures, so no promise has lost a check. |
| scripts/test and nextest's profiles | Two complementary filters divide the Rust tests, which are all built with the feature `mutations`. | No test is skipped. Only clippy compiles the code without that feature. |
| libsql.test.ts: `a request that can leave foreign keys off runs no statement` | It reused a `libsql` connection after its refusals. That connection [now ends](libsql-foreign-keys.md#a-library-that-discards-the-refusal), so the test opens new ones and requires the old one to fail. It also refuses a batch inside and outside a transaction. | Stricter |
| `a_missing_predecessor_is_identified_by_its_fields` | It failed after the code for peers of 0.2.0 was deleted, and lost its two assertions on their refusal. | Rightly deleted: 0.4.0 sends and matches the fields, which it still asserts. |
| The audit's Ledger | It shared an instance, and then got one per call. Every second deployment now shares again. | As strict, except in a run that starts on 0.4.0, which has only instances per call after the upgrade. |
| The case `backup_fails_after_sequential_shutdown` | It passed unexpectedly in a run of `scripts/test`, and showed its bug in three of four further runs. It is marked as a race, so it runs only with `--all`. | Justified. Its control, a backup after a simultaneous shutdown, remains in `a_cluster_that_was_shut_down_is_backed_up_whole`. |
| manifest_replicas.rs, `the_replicas_and_epoch_records_of_version_0_4_0_are_read` and the two tests of group_manifests.rs | They asserted that nodes repair a manifest from its replica. [Replicas are gone](slow-store-failover.md). manifest_repair.rs asserts that each damage is an error until an operator's repair, which refuses earlier versions. A fixture test asserts that 0.4.0 finds no usable stale replica. | Replaced by design. In a local cluster, neither 0.4.0 nor a mixed cluster served a deleted, overwritten or rolled-back manifest that this version had changed. |
| `a_damaged_manifest_is_never_repaired_to_an_earlier_version` | Renamed. With the same seeds and faults, any put over a damaged manifest is now a violation, and the operator puts each back. | Stricter. It still rolls no manifest back. |
| `a_moved_partition_is_not_served_until_its_epoch_record_is_raised` | The record is now raised beside the start of serving. Its replacement asserts that it is retried until it is stored, and `a_claim_from_an_old_read_*` that a claim of a rolled-back manifest fails. | Weaker by design: the manual states the window. The replacement missed what can follow a refused claim, which lost commits. That is fixed, with three tests in manifest_repair.rs. |
| `idle_owner_that_loses_the_store_before_its_split_is_recorded_is_replaced` | It was an expected failure, and passes. The store now fails at the split's put, since no replica precedes that. | Stricter. |
| `random_faults_break_no_promise_while_one_bucket_fails` | Its 20 seeds had three splits, and none after a change of timing. It runs the same seeds, and further ones until each mechanism has occurred. | As strict: the first 20 seeds always run. |
| `a_move_saves_the_owners_copy_of_a_manifest_that_no_replica_repairs` | Renamed. It also repairs the manifest from that copy by command. | Stricter. |
| disk_log.rs: `real_files_survive_*`, `damage_up_to_the_last_synced_frame_*`, `damage_to_the_last_acknowledged_frame_*` | They damage fixed offsets, and now run on files of format 1, with the same assertions. In format 2 a damaged last frame is restored: `contiguous_damage_after_a_power_loss_is_restored_or_reported`. | As strict for format 1. In format 2, a data file's replacement by a copy from the last 0.5 s is not detected, which the guarantees now state. |
| disk_log.rs: `only_a_disk_that_lacks_published_frames_counts_as_a_copy` | The progress is recorded within two ticks, so the test ticks after each batch. | As strict: only recorded progress is published. |
| The protocol tests' harness | A sync covers only the batches that preceded its start, and its duration is a field. | Stricter. |
| `each_broken_rule_is_caught_by_a_scenario` | With `R4IgnoreBootIds`, the scenario's stale read (P2) now precedes its lost write (P1). Either counts as the violation. | As strict: the mutation must still break a promise. |
| `a_drain_that_ends_its_calls_takes_one_drain_timeout` and `a_call_whose_client_has_disconnected_does_not_postpone_a_move` | Expected failures. `a_required_move_has_one_deadline_*` asserts 5 s for both. | Stricter. |
| `overlapping_calls_postpone_a_move_for_a_limited_time`, `a_drain_waits_for_a_call_that_outlasts_the_drain_timeout` and `the_command_waits_for_a_move_that_a_call_postpones_*` | They asserted the postponement of every move, which [one deadline](move-deadline.md) replaces. `an_optional_move_ends_none_of_the_overlapping_calls` and `a_drain_a_pin_and_a_shutdown_end_a_call_at_the_deadline` assert the new rule. | Replaced by design. A drain or a pin now ends a call that it used to wait for, and that call's outcome is `unknown`. |
| `a_transfer_postpones_a_move_while_it_makes_progress` | Renamed. An attempt now takes 1 s instead of 5 s, so the test sleeps 4 s longer to pass the same idle timeout. | As strict. |
| The five tests of reads from a former owner in stalled_moves.rs, and the four in tests/end_to_end/handover.rs | A former owner answers nothing. `former_owner_answers_nothing_*`, `children_of_a_recorded_split_*` and `reads_wait_and_writes_keep_their_order_*` assert that, with the same faults. | Replaced by design. No test of a move was left that read from the former owner after its successor's write; `former_owner_answers_nothing_*` now does. |
| The cases `slow_store_drain_stops_writes` and `backup_fails_after_sequential_shutdown` | Fixed, and replaced by `drain_stops_writes_for_four_round_trips_of_a_slow_store` and `last_node_closes_its_log_at_its_shutdown`. | As strict, but in the simulation instead of real processes. |
| The cases `failover_waits_for_object_store`, `archive_lag_exceeds_age_limit`, `revoked_key_blocks_restarted_node`, `store_outage_during_move_stops_writes`, `shutdown_ends_long_call`, `planned_move_fails_large_transfer` and `first_attempt_is_overtaken_in_failover` | Expected failures, deleted. Each is now a [limit by design](../docs/limits.md#by-design). | Nothing that passed is lost. The seven behaviours are unchanged or wider, and have no case now. |
| The unit tests of the overload detector and the refusal pacer | Deleted with that code. Old rules: only a growing backlog is an overload, and refusals are delayed. New rules: a large level one is too, and they are immediate. admission_queue/tests.rs has seeded properties for overloads, bursts and a few callers. | Replaced by design. The refusal that a thread repeats without the entity's locks had no test, and now has one. |
| `a_busy_entity_leaves_credits_for_the_others` | Owners grant no credits, so it halves the 64 that follow timeouts instead of a grant of 100. | As strict. |
| `first_calls_are_refused_by_an_event_loop_that_only_admits_requests` | It passes, and is no longer expected to fail. | Stricter. |
| `a_slow_log_refuses_a_burst_that_precedes_its_first_confirmation` | It was expected to fail. Its commits now wait for `must_wait_for_throughput` as the runtime's do, and it asserts that they are not confirmed in time without that wait. | Stricter. |
| `batches_without_fragments_are_compressed_and_a_mixed_tail_is_recovered`, `compressed_batches_round_trip_and_damage_cannot_enlarge_them` | Old rule: relays store a small batch in format 2. The first now expects formats 3 and 4. The second keeps format 2 through metadata of format 1, and tests/batches fuzzes the new formats. | As strict. |
| The simulation's point-in-time restores; the audit's restores and forks | Old rule: every commit can be restored. They now accept the refusal inside a [merged record](merged-records.md): the simulation only between two mergeable commits, and the audit only beside a concurrent append. | Replaced by design. The audit's branch for that refusal has no doctored record that shows it can fail. |
| `batch_rate_follows_the_idle_cpu_of_host_and_relays_*` | At an idle share of 70% it expects 634 batches instead of 571, by the [new rule](light-load-pacing.md). | As strict: an exact value of the new rule. |
| key_stores.rs and `a_key_range_includes_*` in the archive's tests | `visit_key_range` is gone. They count the active names, and compare a whole listing instead of its first 8 keys. | As strict. key_stores.rs also asserts that no dormant layer is left. |
| `Host::assert_contents` in the archive's tests | A prefetch had to yield every entity. With dormant layers, it restores the others one by one. It also checks the listing and the alarms. | As strict without dormant layers. With them, it cannot tell that a prefetch omits an active entity. |
| Each client's tests of keys, outcomes, retries, routes, paths, the feed and failovers | One test of each in clients/conformance runs against all three. Tests of one language's features stay in its directory. The two routing tests that counted the calls before a repair now wait for the repair, and Python's padded frames are left to `h2`. | As strict, by the tests' names and by the assertions on outcomes and failovers. The failover tests no longer assert that the owner has changed. |
| Each client's tests of upload times, queued or overtaken responses, large responses and pings inside bodies | Old rule: no copy while a bandwidth estimate explains the delay. [New rule](client-copies.md): a timeout that grows with the body. copies.test.ts asserts that it is not earlier, that silence does not copy a large body, and that calls on a slow link succeed. The three expected failures behind proxies assert the right value there. | Replaced by design. More calls may be copied, and no test bounds their number on a slow link. Only the tests' names were compared. |
| Each client's tests of the stream queue, its windows and its order of late calls | Deleted with the queue. `calls without an owner hold up no other call`, `entities take turns at the retry budget` and the outbox's property test replace them. | Replaced by design. Only the tests' names were compared. |
| The TypeScript and Python tests of `max_concurrent_attempts` | Calls would share a batch. So the first sends SQL, and the second waits for its stalled call's arrival instead of 1 ms. | As strict for Python. The TypeScript one was not compared. |
| The archive's `randomized` workload and change feed consumers | Old rule: a record holds one commit. Some generated records now hold a range. A restored state is looked up among the records instead of by its index, a consumer checks consecutive sequences across ranges, and a restore inside one must be refused. | As strict: the metadata that is looked up includes the sequence. |
| `unknown_flags_and_formats_are_rejected` | Variant 3 of the metadata is now a range, so the unknown variant is 4. | As strict. |
| The runtime's tests with a paused log | They count and confirm single records, so a paused `MemoryLog` grants no group a reservation by default. `group_commit` tests the output gate with groups. | As strict for single records. Only `group_commit` and the simulation cover groups. |
| `an_entity_holds_exactly_what_the_writer_has_reserved_for_it`, and the reservation in the runtime's `group_commit` tests | Old rule: a group could inherit part of a deferred record's reservation. The test is deleted with [that list](cold-call-contention.md). A group reserves 512 KiB again, which is the tests' bound as before 3cbc8670. `records_that_arrive_while_a_batch_is_encoded_follow_it` tests the replacement. | Replaced by design. The replacement has one thread; only the tests with real processes have a second one. |

## Request limits

`cold_start_of_2400_hosts_finishes_on_a_throttled_object_store` (ignored) expected a failure under one limit for the whole bucket. It now expects a start within the same 60 s, and a site's
failover, under S3's limits for each prefix. The simulated store's default limits changed in the same way. The tests of 24 hosts keep their limits on the whole bucket's GETs.

Verdict: replaced by design. Every scenario's store is more lenient, and so is the ignored test, which the reviewer did not run. The slow start under one limit for the whole bucket, as on a new
bucket, is not fixed; the manual states it.

## Changes after 1f10e8e6 that had no row

The verdicts on the changes after 1f10e8e6 are model-labelled, by a model that wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `damage_to_any_object_is_reported`, and the owner's copies in repair.rs | They no longer damage or delete replicas, and the copy is put back by `repair_manifest`. | As strict. |
| `costs_stay_bounded_after_hours_of_segments` | It no longer counts one replica for each manifest, or subtracts them. | Stricter. A new test bounds all PUTs of a default host. |
| `synced_batches_survive_a_power_loss_at_any_step` | A seed starts with files of format 1 for zero to five of its eight runs. | Stricter: it covers both formats and their conversion. |
| The tests of `Credits` after timeouts; `a_long_call_postpones_*` and `a_retry_postpones_*`; disk_fault_tests.rs | Changed signatures and names. | As strict. |
| `broadcasts_leave_in_steps_*` | It passed without the sender's suspension, since its one call to another entity ended first. The reviewer made it three calls. | Stricter. It catches two mutations. |

## A relay frame's forged length

`wrong_lengths_with_a_valid_checksum_stay_within_the_file` failed at random. It gives the first frame a random length and a matching checksum. A length that ends at the start of one of that frame's
entries makes a valid frame with fewer entries, and the scan rightly goes on with the next frame. For those lengths the test now expects the entries without the omitted ones. Its inputs and its other expectations are unchanged.

**Verdict,** model-labelled, by a model that wrote neither the test nor the change: as strict. The former expectation was wrong, since such a frame has valid checksums and can end in the original's last sector,
so no scan can tell it from one that was written so. For those lengths the test now also refuses the omitted entries, which it had allowed. A longer length still fails the frame, since neither padding nor the next
header is a valid entry. It passes 300,000 cases. Few random lengths end at an entry, so a usual run of 256 cases often skips the new branch.

## The event before a log's closure

Three tests in crates/replication/tests/replication/failover.rs list a relay's events exactly. Each now also expects `LogClosing` before `LogClosed`. Nothing else in them changed.

## A move while epoch records cannot be stored

`a_moved_partition_is_served_at_once_and_its_epoch_record_is_raised_when_puts_succeed` required a new owner to serve although no put of its record succeeds. That is the window which
[reservations](claim-reservations.md) close, so it failed. 0.4.0's test of the opposite is back with an unchanged body, as `a_moved_partition_is_not_served_until_its_epoch_record_names_the_claim`.

## The example's search is a view

In tests/applications/marisol-fares.test.ts, "a search lists what a booking then takes, and a failed leg gives everything back" compared two searches directly after a booking and a cancellation.
The search is now a view that messages update, so the test waits until it shows the same two results. It was changed with the design, before any failure. Its first search is still compared at once.

## The order of waiting calls

The case `saturated_node_reorders_waiting_call` is deleted with its known issue. It failed in about 1 of 25 failovers at a load average of 200. Its replacement,
`a_call_keeps_its_position_while_its_thread_is_between_two_waits`, forces the one of its two suspected causes that a node can prevent.

## A shortened signature

`consumePairs` of tests/applications/node-apis.test.ts shortened each random signature by its first byte, and expected Node.js and pindb to refuse it. OpenSSL accepts an RSA-PSS
signature without a leading zero byte (32 of 5,000 signatures, exactly those that began with 0), so Node.js failed the test at random. It now removes the last byte. 604 further rounds had no mismatch.

Checked by a model that did not write the change: it is right, and as strict. Of 3,000 random RSA-PSS signatures, Node.js accepted 15 without their first byte, exactly those that began
with 0, and 18 of 3,000 RSA-OAEP ciphertexts likewise. It accepted none without the last byte, although 24 ended in 0. No test compares the two runtimes on a missing leading zero.

## A forced rollback serves migrated entities

| Test | Change |
|---|---|
| `deployments_are_validated_and_drop_no_call` | After `rollback --force` it expected `schema_too_new` from one entity. It now expects the earlier code on 20, which is [the new rule](safe-deploys.md). |
| `host_that_missed_a_deployment_loads_it_for_a_migrated_entity` | It needs a host that refuses a migrated entity, and now gets one with `deploy --force` instead of `rollback --force`. Its assertions are unchanged. |
| `only_the_entities_whose_code_changes_lose_their_instance` | Its first version had 200 entities, and failed at the 130th, whose instance the cache had not kept. It has 100. |
| `date_reads_the_module_clock_outside_turns` | The clock is now an `Environment`. The expected value is the same. |

## Bucket replacement

The seeds of `--three-buckets` wiped a bucket after one outage in 12, and then injected no further bucket fault. They now wipe one after one outage in 6. Two thirds of those buckets are replaced,
and the faults go on. No test had failed. `random_faults_break_no_promise_while_one_bucket_fails` also requires a replacement, and `failovers_go_on_while_any_one_bucket_fails` also runs with a wiped bucket.

Two tests return from 1bdec9c3 with changes. `an_interrupted_replacement_keeps_its_copies_*` failed, because the separate pass of copies never yields in memory; its new bucket's puts now take 1 ms.
`interrupted_and_competing_replacements_lose_no_put` now requires the uploads that a manifest records instead of all, as Q6 does, and its processes also crash.

## Absent objects read as undefined

api-surface.test.ts accepted an absent object only if reading it threw. A feature test must not throw, so it now requires `undefined` for exactly `ctx.facets` and the
exports `cache` and `tracing` of "cloudflare:workers". It was changed with the design, before any failure.

## The export in the checker's stale reads

Both tests of testing/history-checker/tests/checker/stale_reads.rs failed when first run. Their export was dated before the appends that it holds, so the checker rightly
also reported `NotLinearizable`. The export now follows the appends, and the expected violations are the same.

## Verdicts on the changes after 1fcb5c29

They are model-labelled, by a model that wrote none of the changes, and come from reading the commits unless a row names a run. The rows cover the entries from "The event before a log's closure" to
"The export in the checker's stale reads", except "A shortened signature".

| Test | Verdict |
|---|---|
| The three lists of relay events | As strict: the lists are still exact, and no time changed. |
| `a_moved_partition_is_not_served_until_*` | Justified. Only its name differs from 0.4.0. The replaced test required the unsafe window. |
| "a search lists what a booking then takes" | Replaced by design: a view follows its sources later. The expected values are the same. |
| `saturated_node_reorders_waiting_call` | **Weaker, and the deleted case still fails:** in 4 of 18 runs (72 failovers), at a load average of about 300, with the fix. Its calls use one connection each. The same calls over one HTTP/2 connection to each node had no inversion in 68 failovers, at load averages of 300 to 780. That fits the second suspected cause, a request that is read late, but does not prove it. The limits now say that different connections have no order. `calls_without_a_key_keep_their_order_while_a_failover_*` covers one connection. The case and its known issue were then restored. |
| `deployments_are_validated_and_drop_no_call` | As strict for the new rule, on 20 entities instead of one. **0.4.0's manual promised `schema_too_new` here,** so this is a change of behaviour, which the changelog lists. |
| `host_that_missed_a_deployment_*` | As strict. It keeps the assertion of `schema_too_new`. |
| `only_the_entities_whose_code_changes_*` | Justified: no promise keeps an idle instance. Each entity is still checked in both directions. The tolerance of the share is 10 of 100 entities, so at 10% an empty share would pass; 50% and 100% exclude that. |
| `date_reads_the_module_clock_outside_turns` | As strict. |
| The seeds of `--three-buckets`, and bucket_outages.rs | Stricter. The rate of wipes that stay fell from 1/12 to 1/18 of outages, and the new `Fault::Wipe` forces one. |
| `an_interrupted_replacement_keeps_its_copies_*` | As strict. The delay only lets the interruption happen, and the test panics if it does not. |
| `interrupted_and_competing_replacements_lose_no_put` | Weaker for an upload that no manifest records, and stricter for crashes. Justified by Q6, since no reader reaches such an upload. The mutation `Q6ReadMarkerDuringPut` left the code and the list; two new ones have a scripted test. |
| api-surface.test.ts | As strict: exactly three names, each with one value. |
| The checker's stale_reads.rs | As strict. An export cannot precede the appends that it holds, and the violations are compared exactly. |

These changes had no entry.

| Test | Change | Verdict |
|---|---|---|
| worker.test.ts, "a chunk whose write never becomes durable" (913f380e) | It clears the node's faults before the restart, starts its read before the fault, and publishes without a key. | As strict. A chunk would resolve the read and fail the test. With a key, pindb may rightly repeat the call on the new owner. |
| worker.test.ts, the frame over HTTP/2 | It waits for 9 bytes, which can arrive in two parts. The failing form was never committed. | Strict: it compares the whole frame. |
| worker.test.ts, "one address gets half of the request limit" | It sends requests until the share is reached. The failing form was never committed. | Strict: exactly half of the limit must have started before the first abort, and the next request must get 429. |
| `TestCluster::send_signal` | After SIGSTOP it waits until no thread runs or sleeps. | Stricter: the pause is in effect when the test goes on. No assertion changed. |
| The warning about a taken `http.public_listen` | It omits "Address already in use", which a test of a copied bucket reads as a failed start. | That check keeps its meaning: a taken `node.listen` or `node.peer_listen` still ends the start with that text, and the test also requires a read of the copy. It passes. Only a local cluster's node goes on without its public listener. |
| The simulation's `ObjectChecker` | After a claim that the simulation has rolled back, it compares the next put with the earlier manifest. | As strict elsewhere: only the new fault enters that branch, and the checks of the calls still apply. |
| `an_index_with_the_name_of_its_column_is_purged` | It lost `should_panic` with the fix. | Stricter: its body is unchanged, and its assertions now run. |
| The case `fork_refuses_complete_synced_copy` | Deleted after it passed. `a_gap_in_a_synced_copy_is_refused_unless_the_earlier_segments_have_expired` replaced it. | **Weaker, and reverted with its fix,** which accepted a copy [without an entity's latest commit](bugs/fork_refuses_complete_synced_copy.md) in a run. The case is back unchanged. The replacement, now `a_gap_in_a_synced_copy_is_refused`, expects the refusal for both retention windows. |
| `catalog_has_exactly_the_recorded_metrics` | It skips `pindb_method_*`, which bypass the recorder. | As strict for the earlier metrics, but **weaker** for these: an entry without a metric passed. The reviewer added a comparison of their names. It does not compare their types. |

No other removed assertion or skipped test was found up to 59209e39. The remaining edits follow changed signatures, paths and counts.

## Small frames of a WebSocket over HTTP/2

`a_web_socket_works_over_http2_through_every_node` failed once on a loaded machine: its h2 client closed the connection, because over 100 unread DATA frames had under 256 bytes each. The node now
joins a burst's small messages. It cannot join messages that are milliseconds apart, so the test's client also has a larger `data_frame_budget`. Its window and assertions are unchanged.

**Verdict,** model-labelled, by a model that wrote neither the test nor the change, from reading 0b2a01a2 without a run: **the test was right, and the replacement is weaker in one respect.** It had found a real
failure with a client's default settings. The bytes, the close code and the flow control are checked as strictly as before. But a budget of 16 MiB should also admit unjoined frames, and the commit adds no test
of the joining. A client on the h2 crate with the default budget can still close a connection on which it leaves many spaced messages unread.

After that verdict, `a_burst_of_small_messages_shares_a_frame_after_its_first_message` was added to test the joining in virtual time, and the limits state what remains.

**Verdict on that test,** model-labelled, by a model that wrote neither it nor the change, from reading 727d6f5e and one passing run: **valid, and it closes the gap for bursts.** It requires exactly two chunks,
of 3 and 2,997 bytes, in paused time. Without the pause the reader would run after each write, and a pause before the first chunk would give one chunk; neither mutation was run. It does not check that a large chunk
is followed by no pause, or that `serve_extended_connect` uses `read_output`. Only the end-to-end test compares the bytes.

## A gap in a synced copy

27ef93bc changed `a_gap_in_a_synced_copy_is_refused_unless_the_earlier_segments_have_expired` into `a_gap_in_a_synced_copy_is_refused`.

**Verdict,** model-labelled, by a model that wrote neither the test nor the change, from reading that commit without a run: justified, and stricter about refusals. The former test was right that its copy
with a retention of 30 s is complete, but the rule that accepted it also accepted an incomplete one. The new `a_synced_copy_that_lacks_a_needed_segment_directly_after_expired_ones_is_refused` covers that.
The input is unchanged. The removed assertions applied only to an accepted copy. The 30 s iteration now requires [the known issue's](bugs/fork_refuses_complete_synced_copy.md) wrong refusal, so a fix must change it.

## A deadlock of Node.js in the library tests

`node-libraries.test.ts` hung once. The test process's stack showed Node.js 20 waiting for a key's mutex in `~KeyGenJob`, during a garbage collection inside the JWK export of that key.
The test now generates its keys asynchronously, with the same parameters and assertions.

**Verdict,** model-labelled, by a model that wrote neither the test nor the change, from reading 78fba376 and one run in which all 9 tests passed: **as strict.** The three keys have the same types and sizes, and
no assertion or timeout changed. They are inputs that the test's own process generates, so no code of pindb lost coverage. The deadlock was not reproduced, so the run does not show that the change cures it.

## The stopped upgrade from the previous release

`testing/upgrade/stopped_upgrade.py` was extended to the previous release. Its first run failed, because it expected that binary to exit on a cluster that still had protocol version 3.
docs/upgrades.md promises the opposite, so that assertion now applies only to the earlier releases, as before the extension. `rolling_upgrade.py` checks the refusal at version 4.

## The simulation's record of durable commits

With the first, closed-loop workload of `--stale-reads`, seed 561 reported that a read's sequence 59 was not confirmed. A trace showed that the new owner had restored exactly that sequence from the
archive, where a recovery had put it. The checker asked the owner's archive index only when the response arrived, 3 ms after that owner had lost power, and the record that it makes when a partition opens
has only active entities. It now also records each commit that the runtime reads from the archive, in every run with the runtime. The seed then passed with its workload unchanged, and the mutations
`L1ServeUnconfirmedSnapshot`, `R1ReleaseUnconfirmedOutputs` and `R1ReleaseGroupEarly` are still caught.

## Gaps in a synced copy, after the log recorded its pruned records

Two tests in `crates/archive/tests/archive/copies.rs` failed with [that change](pruned-records.md). Their inputs are unchanged. Both now check the problems of reconciliation and verification together, as a fork does.

- `a_gap_in_a_synced_copy_is_refused` required the wrong refusal in its 30 s iteration. It is now `a_gap_in_a_synced_copy_is_refused_unless_its_segment_has_expired`, which checks that this copy is accepted
  and has the last commit. The other iteration is still refused, by the verification.
- In `a_synced_copy_that_lacks_a_needed_segment_directly_after_expired_ones_is_refused`, both copies are still refused. The one that lacks only history is now refused by the verification, so `--no-verify` or `--accept-damaged-history` accepts it.

## The listing of an interrupted import

The case `upgrade_lists_interrupted_import` passed three of three runs with the fix, unchanged, and is deleted like every fixed case. Two tests without release 0.2.0 [replace it](bugs/upgrade_lists_interrupted_import.md).

## Verdicts on the changes after 78fba376

They are model-labelled, by a model that wrote none of the changes, and come from reading the commits unless a row names a run. The first rows cover the entries from "The stopped upgrade from the previous release" on.

| Test | Verdict |
|---|---|
| stopped_upgrade.py | As strict for 0.2.0 and 0.3.0, which keep both refusals, and stricter in requiring an unarchived tail. For 0.4.0 the manual promises neither refusal, and rolling_upgrade.py checks the one at version 4. |
| The simulation's record of durable commits | Justified, and as strict about the runtime. The checker already trusted the archive's index, and now remembers its answers. It also trusts the sequence of a restore, so a restore past the index is left to the other checkers. |
| `a_gap_in_a_synced_copy_is_refused_unless_its_segment_has_expired` | Justified: the former refusal was the bug. **Weaker** in one way: the stored objects chose the branch, so a refusal in both iterations passed. The reviewer tied the branch to the retention. |
| `a_synced_copy_that_lacks_a_needed_segment_*` | **Weaker.** An option now admits the copy that lacks only history, and nothing read its state. The reviewer added that the reconciliation alone refuses the other copy, and that this one has the latest commit. Both tests pass. |
| The case `upgrade_lists_interrupted_import` | **Weaker.** Its replacements cover more sizes and pages, but write the marker themselves, so no test lists what 0.2.0 has really staged. The case passed once more, unchanged, with that release. |

These changes had no entry.

| Test | Change | Verdict |
|---|---|---|
| The case `fork_refuses_complete_synced_copy` | Deleted with its fix. | As strict about the rule: synced_copies.rs has that copy, and random ones. Those do not run the command. The case passed once more, unchanged. |
| `many_keys_are_deleted_and_erased_within_the_lowest_commit_limit` | It no longer sets `max_log_commit_bytes`. | As strict: nothing read that setting, and each record must still be under 300 KiB. |
| `chunk_waits_until_the_preceding_write_is_durable`, `each_tick_finishes_although_nodes_fail_during_its_run`, bucket_replacements.rs | Their bodies became functions that new tests share. | As strict: the times, seeds and expected values are the same. |
| `dormant_entities_are_listed_called_and_erased_after_a_failover`, `start_fork` | Their setup is shared, and a fork starts from every root partition. | As strict |
| `a_listing_merges_dormant_and_cached_entities_or_omits_the_partition`, `each_rule_has_a_mutation_that_random_seeds_catch`, the fork in bucket_copies.rs | One more error, rule and line of output. | Stricter |

## Verdict on a56d1d8b

It is model-labelled, by a model that did not write the commit. Both tests passed in one run at d192b64c.

| Test | Verdict |
|---|---|
| `a_gap_in_a_synced_copy_is_refused_unless_its_segment_has_expired` | Stricter. The retention now decides the branch, so a refusal in both iterations fails. The inputs and the other assertions are unchanged. |
| `a_synced_copy_that_lacks_a_needed_segment_directly_after_expired_ones_is_refused` | Stricter. The reconciliation alone must refuse the copy without the latest commit, and the fork of the other copy must have sequence 2. It compares only that sequence: neither the pages nor the second entity. |

## 0.6.0

A model that wrote none of these changes judged the first nine by reading, and the remedies that it asked for are included.

| Test | Change | Reason |
|---|---|---|
| Five recoveries in `crates/protocol` and `crates/replication`, one in `blocked_recovery.rs` | Expect a block, then confirm it, and check the data as before. | [R7](exit-records.md) |
| Tests of clusters that are mixed with 0.4.0 | Deleted, or moved to 0.5.0. `late_node.py` got a control, and `application_upgrade.py` counts its messages. | Such a cluster is refused. |
| The simulation's kills | Half leave an exit record. | R7 |
| The simulation's check of upgrades | Fails if the version rises beside an outdated node, instead of at metadata of format 2. | 0.5.0 reads that format. |
| `a_damaged_manifest_loses_no_write_once_it_is_put_back` | The same seeds and limits, with three times as many attempts to roll a claim back. More seeds were tried first, and rejected. | Its rollbacks fell below their minimum, for a reason that was not found. |
| `rollbacks_of_other_calls_…` | 3 rollbacks instead of 10 on a shared instance | Its restarts are bounded now. |
| `cached_function_…`, `a_socket_handler_that_awaits_the_alarm_finishes` | Replaced by tests of the new results, with other inputs | [Instance endings](instance-endings.md) |
| Refusals of keys, the code `damaged_data`, a fork's warning | Expect the new rules. | The changelog |
| `statelessness.rs` | A class that passes `ctx` on shares an instance. | [Escaping handles](escaping-handles.md) |
| The mutations `R2SkipMirror` and `R9SkipReservation` | May also show as a blocked recovery, and as P4. | The same scenarios now end with those violations. |
| `a_late_upload_is_lost_without_…` | The command starts a second earlier, so that its transfer keeps its time. | A replacement first checks the manifests. |
| The fleet's failing epoch records | Spare the logs' progress records, as in the other simulation. | An upload waits for that record, so no move began. |
| The mutations of three buckets | The search covers 300 seeds instead of 100. | `Q2AcceptUnconditionally` showed in 3 of 200 seeds, none below 100. |
| `socket_with_a_waiting_handler_…`, `an_abandoned_attempt_can_read_but_not_write` | One row of each moved to another test, the second to an expected failure. A third model found the first to follow its rule, and the second weaker. | Both fixes were narrowed after they had caused new bugs. |
| The history checker's ledger | Its seed row is constant. It is random again in the scenario `recoverer-death`, which a test runs. | Such a migration gives the creation its own commit. |
| `imported_files.rs`, `migration_history.rs` | A further column is refused, and discarded hashes are dropped. | The changelog |

A second model judged the later rows. It found two weaker, and they stand: any stall now counts as catching `R2SkipMirror`, and `Q2AcceptUnconditionally` needs a scripted scenario instead of a wider search.

## The work on speed and overload

A model that wrote none of these changes read those up to `cc96a735`. It found six tests that changed together with the manual, and five that became weaker:

| Test | No longer checked | State |
|---|---|---|
| The repeated refusal of an HTTP/2 call | That a browser's request gets none | Restored in `http2/refusals.rs` |
| The model of a saturated event loop | That each connection of a storm is read within a bound during the storm; loads under five times the capacity; four of eight seeds | Restored in `storm_tests.rs` |
| A connection that never catches up | That the next one is read, except through the model's longest round | Restored, by the model's bound on each connection's wait |
| A sole host's certificate | The start of a real node. A unit test replaced the case. | Restored in `production_setup/certificates.rs` |
| The clients' conformance driver | The default towards a proxy, which hid two regressions | See [slow owners](slow-owners.md) |

Another model read the later changes. It found those of `fetch.rs` and `session_reuse.rs` as strict, and one weaker: a call's timeout again excludes its upload, so only a unit test covered a late body on a lagging connection. `a_call_whose_body_waits_in_a_lagging_connection_…` does now.

`a_relay_of_unknown_hosts_is_not_reported_as_drained` failed in 8 of 36 runs under load. Its two restarted nodes had by then recovered the unreachable hosts' logs, so the answer "drained" was true.
Its cluster now has a failure timeout of 60 s, which keeps those logs open. The assertions are unchanged, and 48 of 48 runs passed.

The case `saturated_node_reorders_waiting_call` is deleted again, since it took the order of sending on different connections for the order of arrival. With the nodes on two cores beside twelve busy loops,
the kernel was asked before each call whether the previous one was still in its socket. In 8 failovers that was so for 485 of 1,160 calls, and 124 of those ran late. None of the other 675 did.

Two tests were wrong, as [their repeated runs](repeated-runs.md) showed. Another model checked their replacements in the next section.

| Test | Change | What keeps it strict |
|---|---|---|
| `full_budget_refuses_calls_only_until_the_burst_has_ended` | A refusal may also be `unavailable` with `unknown`, as the manual says for a call that leaves a promise pending beside a busy instance. | It must have the budget's message, and one must be `overloaded`. A new test requires `not_applied` of every call that leaves no promise. |
| `host_that_missed_a_deployment_…` | A round in which the owner has polled the manifest before the call is repeated. | Each round requires the right result, and the test ends only with the former sequence of answers. |

## Verdicts on the changes after 94a2147a

A model that wrote none of these changes read each existing test that they change or delete. The verdicts are model-labelled. Tests that only gained cases or followed a signature are not listed.

| Test | Verdict |
|---|---|
| `saturated_node_reorders_waiting_call`, deleted | The case was wrong: no promise orders different connections. With nodes that were paused for 50 to 250 ms at a time, it had 140 inversions in 600 calls. It had none in 600 once each call waited until the node had read the previous one. |
| `supervisor_kills_for_memory_cascade`, deleted | **Weaker.** It passes, but its 40 s end before the first refusal does, after which [the kills go on](quarantine.md#kills-for-lack-of-memory). Its replacement checks only that first refusal. The case and its known issue were then restored. |
| `full_budget_refuses_calls_only_until_the_burst_has_ended` | Weaker in the code that it accepts, as the manual requires, and stricter in the message. The new test keeps the former assertion. |
| `random_forced_deletions_…` | Stricter, with 30 seeds and no repeat. **But it was the only mutation of `random_deletions_neither_lose_nor_repeat_a_message`,** and none replaces it. |
| The four cases of stalled disks and hung reads, deleted | **Weaker in scope:** their replacements run in one process, and none freezes a file system. |
| The other deleted cases | Their bugs are fixed. The six of path tests, the planned move, the batched write, `--reduce` without entities and zone names were run again, and pass. |
| `batched_call_waits_for_slow_call_behind_proxy` | Narrowed to large buffers. Two default nginx are now its control, and **no test runs the compressing HAProxy.** |
| `an_earlier_log_manifest_is_accepted_only_in_a_declared_copy` | Stricter: `--source-is-copy` must fail on the cluster's own endpoint. Every former assertion follows under another one. |
| Conformance: "a silent owner's calls wait…" | Stricter: no copy instead of one a second, and a bound on the probes. |
| Conformance: "long calls do not delay…" | As strict. The standby answers no long call, and they now share the short call's method. The bound on path tests went with that mechanism. |
| Conformance: the error lines of a query | As strict. 400 and 504 still end it after one request, and `no_owner` must continue from the cursor or fail at the timeout. |
| Conformance: large headers; the parts of a line | As strict, with 20 KB in the token; stricter, with padding. |
| `the_first_change_of_a_manifest_of_version_0_4_0_…`, deleted | Its code is deleted, since 0.4.0 cannot join. The tests that read its data stay. |
| `each_rule_has_a_mutation_that_random_seeds_catch` | As strict. Two mutations of R2 get other faults, which have a control without a mutation. |
| `call_in_a_module_level_queue_…_after_a_failover` | Stricter: its replacement runs the job and counts payments. |
| `socket_with_a_waiting_handler_…`, `delivery_fails_if_…`, `a_deletion_names_a_sender_…`, `random_sql_writes_…`, `a_relay_of_unknown_hosts_…`, `a_saturated_loop_routes_…` | Stricter |
| The expected failures of a package's step, a replaced method and a cleared key store | Stricter: they pass, and the first two have a narrower expected failure. |
| `code_that_outlives_the_callback_…`, `anonymous_http2_handshakes_…`, `an_attempt_names_the_latest_pending_call_…`, the optional moves of `handover.rs` | As strict |
| The releasing reads of `steps.rs` | As strict. They use another client id, and a new test covers the same id. |
| `host_that_missed_a_deployment_…` | As strict: only a round with the former answers ends it. |
| `a_queued_job_has_the_permission_…` | As strict. The row that asserted the bug is now an expected failure, since its fix was undone, and no longer runs in a `DurableObject`. |
| `read_does_not_wait_for_a_delayed_write_of_its_forwarding_node` | Renamed with the same body. It now covers only visitors, and forwarded reads are a known issue. |
| `random_requests_and_redirects_leave_a_limited_number_of_connections` | **Weaker:** the bound rose by one connection for each of its eight first servers, with the change to redirects. |
| `a_statement_cannot_exceed_its_memory_limit` | As strict: an exact count, 30 instead of 22 under the smaller charge, and two new ones. |

The undo of d65a8e49 restores the bound of 20 in `random_requests_and_redirects_leave_a_limited_number_of_connections`.

`a_call_whose_body_waits_in_a_lagging_connection_beyond_its_timeout_never_runs` is ignored: it timed out on an idle machine without a refusal, probably because its connection never lagged. That is weaker, and no other model has checked it.
