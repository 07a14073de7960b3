//! The conditions under which similar systems lost data or stalled.
//! docs/internals/verification.md lists them by number.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use pindb_protocol::AppendRefusal;
use pindb_replication::list_blocked_recoveries;
use pindb_simulation::{CallError, Operation, Settings, Step, StoreFaults};

use crate::relay_faults::check_returning_relay;
use crate::support::*;

#[test]
fn bug_01_seal_overtakes_appends_that_wait_for_a_sync() {
    check_scenario(Settings { sync_delay_ms: 200, ..Settings::default() }, async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(1000).await;
        // The append arrives before the seal. Later heartbeats do not, so the owner stays unaware of the seal.
        let seal = async {
            sleep_ms(10).await;
            let links = target.relays.iter().map(|&relay| (target.owner.node_index, relay));
            world.network_faults.lock().blocked_links.extend(links);
            target.start_recovery(target.relays[0]);
        };
        futures::join!(target.assert_owner_answers_none(&[WRITE]), seal);
    });
}

#[test]
pub fn bug_02_duplicate_arrives_before_the_first_copy_is_synced() {
    check_scenario(Settings::default(), async |world, target| {
        let nodes = world.list_nodes_except(&[]);
        world.network_faults.lock().duplicate_fraction = 1.0;
        nodes
            .iter()
            .for_each(|&node_index| world.get_disk(node_index).set_sync_delay(Duration::from_secs(60)));
        let result = tokio::time::timeout(Duration::from_secs(1), target.call_owner(WRITE)).await;
        sleep_ms(500).await;
        nodes.into_iter().for_each(|node_index| world.cut_power(node_index));
        world.heal_and_check().await;
        assert!(result.is_err());
    });
}

#[test]
fn bug_03_old_owner_writes_after_the_relays_deleted_its_log() {
    check_scenario(Settings::default(), async |world, target| {
        target.supersede_paused_owner().await;
        sleep_ms(30_000).await;
        world.store_faults.lock().blocked_nodes.extend(world.list_nodes_except(&[]));
        target.owner.set_paused(false);
        target.assert_owner_answers_none(&[LEASE_READ, WRITE]).await;
    });
}

#[test]
fn bug_04_wiped_relay_answers_a_seal() {
    check_returning_relay(async |world, relay, _| {
        world.cut_power(relay);
        world.replace_disk(relay, world.create_disk());
        world.start_process(relay);
    });
}

#[test]
fn bug_05_every_copy_is_corrupt_in_the_middle() {
    check_scenario(Settings::default(), async |world, target| {
        target.cut_owner_from(&target.relays[..2]);
        // This write fills nearly all sectors that are in use, so the corruption hits it.
        target.call_owner(Operation::Write { byte_count: 800 << 10 }).await.unwrap();
        target.write_past_two_relays().await;
        world.destroy_node(target.owner.node_index);
        target.relays[2..].iter().for_each(|&relay| world.cut_power(relay));
        let intact_disks: Vec<_> =
            target.relays[2..].iter().map(|&relay| (relay, world.get_disk(relay).copy_disk())).collect();
        let mut random = world.simulator.fork_random();
        for &relay in &target.relays[2..] {
            world.damage_disk(relay, |disk| disk.corrupt_random_data_byte(|| random.u64(..)));
            world.start_process(relay);
        }
        sleep_ms(8000).await;
        assert_eq!(world.simulator.get_count("relay_corruptions"), 3);
        let observer = world.get_process(target.relays[0]);
        let reports = list_blocked_recoveries(&observer.context, &observer.archive).await.unwrap();
        assert!(
            reports
                .iter()
                .any(|report| report.log_id == target.log_id && report.message.contains("accept-loss"))
        );

        let (relay, disk) = intact_disks[0].clone();
        world.cut_power(relay);
        world.replace_disk(relay, disk);
    });
}

fn create_small_disk_settings() -> Settings {
    let mut settings = Settings { node_count: 6, ..create_eager_settings() };
    settings.relay.max_disk_mib = 8;
    settings.eviction_fraction = 0.0;
    settings
}

#[test]
fn bug_06_power_fails_after_files_were_reused_and_unsynced_data_was_replayed() {
    let mut settings = Settings { sync_delay_ms: 10, ..create_small_disk_settings() };
    settings.traffic.large_write_fraction = 1.0;
    check_scenario_once(0, settings, async |world, _| {
        let nodes = world.list_nodes_except(&[]);
        for _ in 0..3 {
            // More than 400 writes of 32 KiB on average pass through disks of 8 MiB.
            let write_count = world.simulator.get_count("confirmed_writes");
            sleep_ms(10_000).await;
            assert!(world.simulator.get_count("confirmed_writes") > write_count + 400);
            nodes.iter().for_each(|&node_index| world.get_process(node_index).kill());
            nodes.iter().for_each(|&node_index| world.start_process(node_index));
            sleep_ms(600).await;
            nodes.iter().for_each(|&node_index| world.cut_power(node_index));
            world.heal_and_check().await;
        }
    });
}

#[test]
fn bug_07_recovery_starts_below_the_trim_point_with_two_relays_down() {
    check_scenario(create_eager_settings(), async |world, target| {
        let (recoverer, manifest_path) = (target.list_other_nodes()[0], format!("logs/{}", target.log_id));
        let breakpoint = world.simulator.pause_at_step(move |node_index, step| {
            node_index == recoverer && matches!(step, Step::Get(path) if path == manifest_path)
        });
        let get_archived_index = || world.simulator.objects.lock().get_log(target.log_id).archived_index;
        target.start_recovery(recoverer);
        let process = breakpoint.await;
        sleep_ms(50).await;
        let stale_index = get_archived_index();
        sleep_ms(1500).await;
        assert!(get_archived_index() > stale_index);
        target.call_owner(WRITE).await.unwrap();
        for node_index in [target.owner.node_index, target.relays[0], target.relays[1]] {
            world.cut_power(node_index);
        }
        process.set_paused(false);
        sleep_ms(1200).await;
        assert!(target.is_log_closed());
    });
}

#[test]
pub fn bug_09_failed_uploads_land_late_beside_their_retries_and_garbage_collection() {
    check_scenario(create_eager_settings(), async |world, target| {
        *world.store_faults.lock() = StoreFaults {
            error_fraction: 0.1,
            lost_response_fraction: 0.15,
            late_fraction: 0.15,
            ..Default::default()
        };
        sleep_ms(15_000).await;
        assert!(world.simulator.get_count("deleted_objects") > 20);
        world.destroy_node(target.owner.node_index);
    });
}

#[test]
fn bug_10_writer_pauses_in_a_put_until_its_objects_are_collected() {
    for directory in ["segments/", "layers/", "logs/", "partitions/"] {
        check_scenario_once(0, create_eager_settings(), async |world, target| {
            let owner = target.owner.node_index;
            let is_put = move |step: Step<'_>| matches!(step, Step::Put(path) if path.starts_with(directory));
            world.simulator.pause_at_step(move |node_index, step| node_index == owner && is_put(step)).await;
            let deleted_count = world.simulator.get_count("deleted_objects");
            sleep_ms(15_000).await;
            assert!(world.simulator.objects.lock().get_log(target.log_id).is_closed());
            assert!(world.simulator.get_count("deleted_objects") > deleted_count);
            target.owner.set_paused(false);
            sleep_ms(3000).await;
        });
    }
}

#[test]
fn bug_11_every_conditional_put_is_refused_because_of_its_own_first_copy() {
    check_scenario(create_eager_settings(), async |world, target| {
        world.store_faults.lock().duplicate_fraction = 1.0;
        sleep_ms(3000).await;
        world.destroy_node(target.owner.node_index);
        world.wait_until_available().await;
        sleep_ms(3000).await;
        assert_eq!(world.simulator.get_count("closed_logs"), 1);
    });
}

#[test]
pub fn bug_12_many_logs_share_small_relay_disks_during_an_object_store_outage() {
    check_scenario(create_small_disk_settings(), async |world, target| {
        *world.traffic.lock() = None;
        world.store_faults.lock().blocked_nodes.extend(world.list_nodes_except(&[]));
        let (heavy_keys, light_keys) = world.keys.split_at(12);
        let write =
            async |key, byte_count| world.call_through_route(key, Operation::Write { byte_count }).await;
        for _ in 0..50 {
            for result in join_all(heavy_keys.iter().map(|key| write(key, 40 << 10))).await {
                let is_backlog = matches!(result, Err(CallError::Refused(AppendRefusal::Backlog { .. })));
                assert!(result.is_ok() || is_backlog, "P5: a heavy write ended with {result:?}");
            }
            for result in join_all(light_keys.iter().map(|key| write(key, 50))).await {
                assert!(result.is_ok(), "P5: a light write ended with {result:?}");
            }
            sleep_ms(100).await;
        }
        assert!(world.simulator.get_count("backlog_refusals") > 300);
        assert!(
            world
                .list_nodes_except(&[])
                .into_iter()
                .all(|index| world.get_disk(index).get_used_bytes() <= 8 << 20)
        );
        assert!(target.call_owner(LEASE_READ).await.is_ok());
        // The owner dies with the largest tail that it is allowed.
        world.destroy_node(target.owner.node_index);
    });
}

#[test]
fn bug_14_relays_with_stalled_disks_still_answer_heartbeats() {
    check_scenario(Settings::default(), async |world, target| {
        target.relays[..3]
            .iter()
            .for_each(|&relay| world.get_disk(relay).set_sync_delay(Duration::from_secs(30)));
        assert!(matches!(
            tokio::time::timeout(Duration::from_secs(3), target.call_owner(WRITE)).await,
            Ok(Ok(_))
        ));
        assert!(!target.is_log_closed());
    });
}

#[test]
fn bug_15_every_partition_is_due_for_a_checkpoint_after_a_restart() {
    let mut settings =
        Settings { node_count: 4, site_count: 1, entity_count: 200, ..create_eager_settings() };
    settings.cluster.group_partitions_per_host = 16;
    settings.archive.checkpoint_age_seconds = 1;
    check_scenario_once(0, settings, async |world, _| {
        world.wait_until_available().await;
        world.list_nodes_except(&[]).into_iter().for_each(|node_index| world.cut_power(node_index));
        let uploads = Arc::new(Mutex::new(BTreeMap::new()));
        let recorded_uploads = uploads.clone();
        let _observer = world.simulator.pause_at_step(move |node_index, step| {
            if let Step::Put(path) = step
                && path.starts_with("layers/")
            {
                recorded_uploads
                    .lock()
                    .entry(path.to_owned())
                    .or_insert((node_index, tokio::time::Instant::now()));
            }
            false
        });
        world.heal_and_check().await;
        sleep_ms(5000).await;
        let mut start_times: Vec<_> = uploads.lock().values().copied().collect();
        start_times.sort_unstable();
        assert!(start_times.len() > 50);
        // A put takes at least 20 ms, and a node runs one checkpoint and one compaction at a time.
        let are_concurrent = |puts: &[(usize, tokio::time::Instant)]| {
            puts[0].0 == puts[2].0 && puts[2].1 - puts[0].1 < Duration::from_millis(20)
        };
        assert!(!start_times.windows(3).any(are_concurrent));
    });
}
