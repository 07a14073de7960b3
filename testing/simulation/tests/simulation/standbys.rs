//! The histories that the rules S1 to S3 must survive, and standbys that are stale, wiped, corrupt, full or dead.
//!
//! A successor restores an entity from the archive if its prepared pages are wrong, which hides most mistakes of a
//! standby from clients. So each scenario also asserts which host took over, and where its pages came from.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use pindb_replication::{accept_loss, list_blocked_recoveries};
use pindb_simulation::{CallError, Operation, Settings, StandbyFault, Step};
use tokio::time::timeout;

use crate::standby_support::*;
use crate::support::*;

#[test]
pub fn partition_is_released_written_elsewhere_and_reclaimed_on_the_same_log() {
    for is_standby_informed in [false, true] {
        check_standby_scenario(2, async |world, target, standby| {
            let page_file_count = count_page_files(world, standby);
            // A host has its standby in another site, so `standby` is told nothing about this host's epoch.
            let other_host =
                world.settings.list_site_nodes(standby).into_iter().find(|&node| node != standby);
            target.write_repeatedly(3).await;
            let elsewhere = target.move_to(other_host.unwrap()).await;
            elsewhere.write_repeatedly(3).await;
            let reclaimed = elsewhere.move_to(target.owner.node_index).await;
            let log_ids = Vec::from_iter(target.get_manifest().log_ranges.iter().map(|range| range.log_id));
            assert!(log_ids.ends_with(&[target.log_id, elsewhere.log_id, target.log_id]), "{log_ids:?}");

            if !is_standby_informed {
                world.start_standby_fault(StandbyFault::Stale, target.owner.node_index, standby);
            }
            reclaimed.write_repeatedly(3).await;
            assert_eq!(reclaimed.wait_for_standby().await, standby);
            let version = reclaimed.write_repeatedly(3).await;
            assert_eq!(reclaimed.fail_over().await, Takeover::from_prepared_pages(standby, version));
            assert_eq!(count_page_files(world, standby), page_file_count);
        });
    }
}

#[test]
fn standby_keeps_its_prepared_pages_across_a_split() {
    for seed in 0..2 {
        check_scenario_once(seed, create_standby_settings(Settings::default()), async |world, target| {
            *world.traffic.lock() = None;
            sleep_ms(5000).await;
            target.call_owner(Operation::Write { byte_count: 100 << 10 }).await.unwrap();
            let standby = target.wait_for_standby().await;
            let (page_file_count, parent) =
                (count_page_files(world, standby), target.get_manifest().partition);
            // A pin splits the entity's hash from its neighbours.
            target.move_to(target.owner.node_index).await;
            wait_until("the partition is split", || target.get_manifest().partition != parent).await;
            sleep_ms(5000).await;
            let version = target.write_repeatedly(3).await;
            assert_eq!(target.wait_for_standby().await, standby);
            assert_eq!(count_page_files(world, standby), page_file_count);
            assert_eq!(target.fail_over().await, Takeover::from_prepared_pages(standby, version));
        });
    }
}

#[test]
fn shutdown_does_not_wait_for_a_standby_that_has_just_failed() {
    check_standby_scenario(2, async |world, target, standby| {
        let version = target.write_repeatedly(3).await;
        world.get_process(standby).set_paused(true);
        let shutdown = target.owner.run_on_cluster(async |cluster| cluster.shut_down().await);
        timeout(Duration::from_secs(3), shutdown).await.expect("the shutdown took over 3 s").unwrap();
        assert_eq!(Target::find(&target.world).call_owner(Operation::QuorumRead).await, Ok(version));
    });
}

/// Cuts the owner's power, and returns when `standby` starts to download the predicted tail. The result tells whether
/// the log has been closed before the end of a segment that the standby requested.
async fn wait_for_tail_download(target: &Target, standby: usize) -> impl FnOnce() -> bool {
    let (world, log_id, requested_index) = (&target.world, target.log_id, Arc::new(AtomicU64::new(0)));
    let parse_last_batch = move |node_index, step: Step<'_>| {
        let Step::Get(path) = step else { return None };
        let name = path.strip_prefix(&format!("segments/{log_id}/")).filter(|_| node_index == standby)?;
        u64::from_str_radix(name.split('-').nth(1)?, 16).ok()
    };
    let observed_index = requested_index.clone();
    let observer = world.simulator.pause_at_step(move |node_index, step| {
        observed_index.fetch_max(parse_last_batch(node_index, step).unwrap_or(0), Relaxed);
        false
    });
    let breakpoint =
        world.simulator.pause_at_step(move |node_index, step| parse_last_batch(node_index, step).is_some());
    world.cut_power(target.owner.node_index);
    breakpoint.await.set_paused(false);
    assert!(!target.is_log_closed());
    move || {
        drop(observer);
        world.simulator.objects.lock().get_log(log_id).end_index.unwrap().0 < requested_index.load(Relaxed)
    }
}

#[test]
pub fn recovery_ends_the_log_before_its_predicted_end() {
    check_standby_scenario(3, async |world, target, standby| {
        let version = target.write_repeatedly(3).await;
        // Only the relay that uploads the predicted tail has this write, and it loses power before the seal.
        target.cut_owner_from(&target.relays[1..]);
        assert!(timeout(Duration::from_millis(100), target.call_owner(WRITE)).await.is_err());
        let is_prediction_too_long = wait_for_tail_download(target, standby).await;
        world.cut_power(target.relays[0]);
        let takeover = target.fail_over().await;
        assert!(is_prediction_too_long());

        // The next write reuses the sequence of the lost one. The next successor must be able to replay it.
        let successor = Target::find(&target.world);
        let last_version = successor.write_repeatedly(1).await;
        assert_eq!(successor.fail_over().await.version, last_version);
        assert_eq!(takeover, Takeover::from_prepared_pages(standby, version));
    });
}

#[test]
fn accepted_loss_is_followed_by_a_failover_to_the_standby_that_downloaded_the_lost_writes() {
    check_standby_scenario(3, async |world, target, standby| {
        let (owner, page_file_count) = (target.owner.node_index, count_page_files(world, standby));
        for process in world.simulator.list_processes() {
            process.run_on_cluster(async |cluster| cluster.archive_log().await).await.unwrap().unwrap();
        }
        let retained_version = target.call_owner(LEASE_READ).await.unwrap();
        target.cut_owner_from(&target.relays[3..]);
        let lost_version = target.write_repeatedly(3).await;
        let is_prediction_too_long = wait_for_tail_download(target, standby).await;
        for &relay in &target.relays[..3] {
            world.cut_power(relay);
            world.replace_disk(relay, world.create_disk());
            world.start_process(relay);
        }
        sleep_ms(3000).await;
        assert!(!target.is_log_closed());

        // The standby misses the first failover, and so keeps its copy.
        world.clear_faults();
        world.get_process(standby).set_paused(true);
        world.simulator.expect_loss(target.log_id, &target.key, retained_version.sequence);
        let operator = world.get_process(target.relays[4]);
        accept_loss(&operator.archive, target.log_id).await.unwrap();
        wait_until("the first failover", || world.find_owner(&target.key).is_some()).await;
        world.get_process(standby).set_paused(false);
        world.start_process(owner);
        let successor = Target::find(&target.world);
        assert_eq!(successor.call_owner(Operation::QuorumRead).await, Ok(retained_version));
        assert!(is_prediction_too_long());
        let version = successor.write_repeatedly(3).await;
        assert!(version.sequence == lost_version.sequence && version != lost_version);

        // The three relays were also hosts, whose archived logs may have lost their relays too.
        sleep_ms(2000).await;
        for report in list_blocked_recoveries(&operator.context, &operator.archive).await.unwrap() {
            accept_loss(&operator.archive, report.log_id).await.unwrap();
        }
        let restarted = successor.move_to(owner).await;
        assert_eq!(restarted.wait_for_standby().await, standby);
        assert_eq!(restarted.fail_over().await, Takeover::from_prepared_pages(standby, version));
        assert_eq!(count_page_files(world, standby), page_file_count);
    });
}

#[test]
fn standby_is_seeded_between_the_fragments_of_a_commit() {
    for (base, is_commit_completed) in [
        (Settings::default(), true),
        (Settings::default(), false),
        (create_eager_settings(), true),
        (create_eager_settings(), false),
    ] {
        // The commit takes about 6 seconds.
        let mut settings = Settings { site_delay_ms: 20, ..create_standby_settings(base) };
        (settings.log.fragment_kib, settings.log.max_fragments_in_flight_kib) = (4, 8);
        settings.log.segment_interval_ms = 500;
        check_configured_standby_scenario(1, &settings, async |world, target, standby| {
            let mut version = target.call_owner(LEASE_READ).await.unwrap();
            let start_index = target.get_archived_index();
            let mut write = pin!(target.call_owner(Operation::Write { byte_count: 1 << 20 }));
            assert_eq!((&mut write).now_or_never(), None);
            wait_until("the first fragments are archived", || target.get_archived_index() > start_index)
                .await;
            restart_with_empty_cache(world, standby);
            wait_until("the standby is seeded", || get_prepared_bytes(world, standby) > 0).await;
            sleep_ms(2000).await;
            assert_eq!((&mut write).now_or_never(), None);
            if is_commit_completed {
                version = write.await.unwrap();
            }
            assert_eq!(target.fail_over().await, Takeover::from_prepared_pages(standby, version));
            assert_eq!(count_page_files(world, standby), 1);

            // The next standby replays the same fragments, and then a commit that may have their sequence.
            let successor = Target::find(&target.world);
            let next_standby = successor.wait_for_standby().await;
            let version = successor.write_repeatedly(1).await;
            assert_eq!(successor.fail_over().await, Takeover::from_prepared_pages(next_standby, version));
        });
    }
}

#[test]
fn deltas_arrive_for_pages_that_the_standby_has_never_fetched() {
    const DATABASE_BYTES: usize = 12 << 20;
    // One step reads 32 blocks of 31 pages, which is nearly a third.
    const SEEDING_STEP_BYTES: usize = 32 * 31 * 4096;
    let mut settings = Settings { eviction_fraction: 0.0, ..create_standby_settings(Settings::default()) };
    settings.archive.standby_download_mib_per_second = 1;
    settings.archive.checkpoint_replay_kib = 1024;
    for is_seeding_completed in [false, true] {
        check_configured_standby_scenario(1, &settings, async |world, target, standby| {
            target.call_owner(Operation::Write { byte_count: DATABASE_BYTES }).await.unwrap();
            target.archive_log().await;
            let is_in_layers = || {
                let manifest = target.get_manifest();
                let replay_start = manifest.checkpoint.replay_start;
                replay_start.epoch == manifest.epoch && replay_start.batch > target.get_archived_index()
            };
            wait_until("a checkpoint", is_in_layers).await;
            restart_with_empty_cache(world, standby);
            wait_until("the seeding starts", || get_prepared_bytes(world, standby) > 0).await;
            // These writes go to random pages, of which the standby lacks a third.
            let version = target.write_repeatedly(20).await;
            target.archive_log().await;
            wait_until("a second third is seeded", || {
                get_prepared_bytes(world, standby) > DATABASE_BYTES / 3
            })
            .await;
            assert_eq!(get_prepared_bytes(world, standby), 2 * SEEDING_STEP_BYTES);
            if is_seeding_completed {
                sleep_ms(15_000).await;
            }
            let expected =
                Takeover { successor: standby, version, has_used_prepared_pages: is_seeding_completed };
            assert_eq!(target.fail_over().await, expected);
            assert_eq!(count_page_files(world, standby), 1);
        });
    }
}

#[test]
fn resend_is_held_at_the_standby_across_a_deletion() {
    check_standby_scenario(3, async |world, target, standby| {
        let process = world.get_process(standby);
        let hold_resend = async {
            loop {
                match world.call_process(&process, &target.key, LEASE_READ).await {
                    Err(CallError::NotOwner) => sleep_ms(1).await,
                    result => break result,
                }
            }
        };
        let delete_and_fail_over = async {
            let archived_index = target.get_archived_index();
            let tombstone = target.call_owner(Operation::Write { byte_count: 0 }).await.unwrap();
            // Only the relays have the deletion, and the standby still has the pages.
            assert!(target.get_archived_index() == archived_index && get_prepared_bytes(world, standby) > 0);
            assert_eq!(target.fail_over().await, Takeover::from_prepared_pages(standby, tombstone));
            tombstone
        };
        let (result, tombstone) = futures::join!(hold_resend, delete_and_fail_over);
        assert_eq!(result, Ok(tombstone));
        let successor = Target::find(&target.world);
        let version = successor.write_repeatedly(1).await;
        assert_eq!(successor.fail_over().await.version, version);
    });
}

#[test]
fn stale_standby_takes_over_after_the_objects_that_it_knows_are_replaced() {
    let mut settings = create_standby_settings(create_eager_settings());
    // The log is pruned only after its idle partitions have checkpoints too.
    settings.archive.checkpoint_age_seconds = 1;
    check_configured_standby_scenario(2, &settings, async |world, target, standby| {
        world.start_standby_fault(StandbyFault::Stale, target.owner.node_index, standby);
        let (known_index, known_manifest) = (target.get_archived_index(), target.get_manifest());
        for _ in 0..30 {
            target.call_owner(Operation::Write { byte_count: 200 << 10 }).await.unwrap();
            sleep_ms(200).await;
        }
        assert!(world.simulator.objects.lock().get_log(target.log_id).get_pruned_index() > known_index);
        assert!(target.get_manifest().compaction_count > known_manifest.compaction_count);
        let version = target.write_repeatedly(1).await;
        assert!(get_prepared_bytes(world, standby) < 200 << 10);
        assert_eq!(target.fail_over().await, Takeover::from_prepared_pages(standby, version));
    });
}

/// The fault begins after a catch-up. `counter` counts the failures that it causes.
fn check_standby_with_disk_fault(fault: StandbyFault, counter: &str) {
    check_standby_scenario(2, async |world, target, standby| {
        assert_eq!(world.simulator.get_count(counter), 0);
        world.start_standby_fault(fault, target.owner.node_index, standby);
        let version = target.call_owner(Operation::Write { byte_count: 20 << 10 }).await.unwrap();
        if fault == StandbyFault::Full {
            // The first sweep of a full disk deletes the cached blocks.
            target.archive_log().await;
            sleep_ms(6000).await;
        }
        let expected =
            Takeover { successor: standby, version, has_used_prepared_pages: fault == StandbyFault::Full };
        assert_eq!(target.fail_over().await, expected);
        assert!(world.simulator.get_count(counter) > 0);
    });
}

#[test]
fn standby_with_a_wiped_disk_restores_from_the_archive() {
    check_standby_with_disk_fault(StandbyFault::Wiped, "disk_cache_failures");
}

#[test]
pub fn standby_with_a_corrupt_disk_restores_from_the_archive() {
    check_standby_with_disk_fault(StandbyFault::Corrupt, "disk_cache_failures");
}

#[test]
fn standby_with_a_stalled_disk_restores_from_the_archive() {
    check_standby_with_disk_fault(StandbyFault::Stalled, "disk_cache_failures");
}

#[test]
fn standby_with_a_full_disk_keeps_new_deltas_in_memory() {
    check_standby_with_disk_fault(StandbyFault::Full, "standby_failures");
}

#[test]
fn corrupt_prepared_pages_of_a_large_database_are_read_from_the_archive() {
    check_standby_scenario(1, async |world, target, standby| {
        target.call_owner(Operation::Write { byte_count: 9 << 20 }).await.unwrap();
        target.archive_log().await;
        wait_until("the pages are prepared", || get_prepared_bytes(world, standby) == 9 << 20).await;
        let version = target.write_repeatedly(3).await;
        world.start_standby_fault(StandbyFault::Corrupt, target.owner.node_index, standby);
        assert_eq!(target.fail_over().await, Takeover::from_prepared_pages(standby, version));
        assert!(world.simulator.get_count("disk_cache_failures") > 0);
    });
}

#[test]
fn owner_and_standby_are_lost_together() {
    check_standby_scenario(3, async |world, target, standby| {
        let version = target.write_repeatedly(3).await;
        world.start_standby_fault(StandbyFault::Dead, target.owner.node_index, standby);
        let takeover = timeout(Duration::from_secs(2), target.fail_over()).await.unwrap();
        assert_ne!(takeover.successor, standby);
        assert_eq!(takeover, Takeover::from_archive(takeover.successor, version));
    });
}
