//! Faults of relays and their disks.

use std::time::Duration;

use pindb_protocol::{AppendRefusal, EntityKey};
use pindb_relay::{Disk, SECTOR_BYTES};
use pindb_simulation::{CallError, Operation, Settings, Step, World};
use tokio::time::timeout;

use crate::support::*;

#[test]
pub fn three_relays_are_unreachable() {
    check_scenario(
        Settings { node_count: 6, site_count: 6, ..Settings::default() },
        async |world, target| {
            target.relays[..3].iter().for_each(|&relay| world.isolate_nodes(&[relay]));
            let mut delayed_write = Box::pin(target.call_owner(WRITE));
            assert!(timeout(Duration::from_secs(1), &mut delayed_write).await.is_err());
            // Refused writes take no memory.
            for _ in 0..100 {
                assert_eq!(target.call_owner(WRITE).await, Err(CallError::Refused(AppendRefusal::NoQuorum)));
                sleep_ms(100).await;
            }
            world.clear_faults();
            assert!(delayed_write.await.is_ok());
            world.destroy_node(target.owner.node_index);
        },
    );
}

#[test]
fn slow_relays_a_stalled_disk_and_a_short_pause_cause_no_failover() {
    check_scenario(Settings::default(), async |world, target| {
        world.network_faults.lock().node_delays_ms.extend([(target.relays[0], 200), (target.relays[1], 200)]);
        for node_index in [target.owner.node_index, target.relays[2]] {
            world.get_disk(node_index).set_sync_delay(Duration::from_secs(20));
        }
        for round in 0..15 {
            sleep_ms(500 + 7 * round).await;
            target.owner.pause_for(Duration::from_millis(400)).await;
        }
        assert!(world.wait_until_available().await < Duration::from_secs(2));
        assert_eq!(world.simulator.get_count("closed_logs"), 0);
    });
}

/// Of the three relays that hold some writes, one comes back without them while the other two are down. With the
/// two relays that never had the writes, three members then reply, and the recovery must still wait.
pub fn check_returning_relay(
    restart_relay: impl AsyncFn(&World, usize, std::sync::Arc<pindb_relay::MemoryDisk>),
) {
    check_scenario(Settings::default(), async |world, target| {
        let old_disk = world.get_disk(target.relays[2]).copy_disk();
        target.write_past_two_relays().await;
        for node_index in [target.owner.node_index, target.relays[3], target.relays[4]] {
            world.cut_power(node_index);
        }
        restart_relay(world, target.relays[2], old_disk).await;
        sleep_ms(8000).await;
        let was_closed = target.is_log_closed();
        world.heal_and_check().await;
        assert!(!was_closed);
    });
}

#[test]
pub fn relay_returns_with_an_old_disk() {
    check_returning_relay(async |world, relay, old_disk| {
        world.cut_power(relay);
        world.replace_disk(relay, old_disk);
        world.start_process(relay);
    });
}

#[test]
pub fn old_files_are_copied_over_a_running_relay() {
    check_returning_relay(async |world, relay, old_disk| {
        world.damage_disk(relay, |disk| {
            for (name, size_bytes) in
                [("catalog-a", 64 << 10), ("catalog-b", 64 << 10), ("data-0000", 1 << 20)]
            {
                let old_data = old_disk.open_file(name).unwrap().read_at(0, size_bytes).unwrap();
                disk.open_file(name).unwrap().write_at(0, &old_data).unwrap();
            }
        });
        world.get_process(relay).crash();
        world.start_process(relay);
    });
}

#[test]
fn third_relay_crashes_twice_while_the_owner_and_two_relays_are_destroyed() {
    check_scenario(Settings::default(), async |world, target| {
        target.write_past_two_relays().await;
        for node_index in [target.owner.node_index, target.relays[3], target.relays[4]] {
            world.destroy_node(node_index);
        }
        world.isolate_nodes(&target.relays[..1]);
        for _ in 0..2 {
            world.get_process(target.relays[2]).crash();
            world.start_process(target.relays[2]);
            sleep_ms(2000).await;
        }
        assert!(!target.is_log_closed());
        world.clear_faults();
        sleep_ms(20_000).await;
        assert!(target.is_log_closed(), "the recovery must need no operator");
    });
}

#[test]
fn relay_returns_with_a_corrupt_disk() {
    check_returning_relay(async |world, relay, _| {
        world.cut_power(relay);
        let mut random = world.simulator.fork_random();
        (0..10).for_each(|_| world.corrupt_disk(relay, || random.u64(..)));
        world.start_process(relay);
    });
}

#[test]
pub fn last_frame_is_damaged_on_every_relay_that_acknowledged_it() {
    check_scenario(Settings::default(), async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(1000).await;
        target.write_past_two_relays().await;
        world.list_nodes_except(&[]).into_iter().for_each(|node_index| world.cut_power(node_index));
        for &relay in &target.relays[2..] {
            world.damage_disk(relay, |disk| {
                let file = disk.open_file("data-0000").unwrap();
                let last_offset =
                    file.read_at(0, 1 << 20).unwrap().iter().rposition(|&byte| byte != 0).unwrap();
                file.write_at((last_offset - last_offset % SECTOR_BYTES) as u64, &[0; SECTOR_BYTES]).unwrap();
            });
        }
        world.heal_and_check().await;
        assert!(target.is_log_closed());
        assert_eq!(world.simulator.get_count("relay_corruptions"), 0);
    });
}

#[test]
pub fn data_file_is_replaced_on_every_relay_that_acknowledged_a_write() {
    check_scenario(Settings::default(), async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(1000).await;
        let read_file =
            |relay| world.get_disk(relay).open_file("data-0000").unwrap().read_at(0, 1 << 20).unwrap();
        let copies = Vec::from_iter(target.relays[2..].iter().map(|&relay| (relay, read_file(relay))));
        target.cut_owner_from(&target.relays[..2]);
        target.call_owner(WRITE).await.unwrap();
        world.list_nodes_except(&[]).into_iter().for_each(|node_index| world.get_process(node_index).kill());
        let intact_disks =
            Vec::from_iter(copies.iter().map(|(relay, _)| (*relay, world.get_disk(*relay).copy_disk())));
        for (relay, copy) in &copies {
            world.damage_disk(*relay, |disk| disk.open_file("data-0000").unwrap().write_at(0, copy).unwrap());
        }
        world.list_nodes_except(&[]).into_iter().for_each(|node_index| world.start_process(node_index));
        sleep_ms(8000).await;
        assert_eq!(world.simulator.get_count("relay_corruptions"), 3);
        assert!(!target.is_log_closed());
        for (relay, disk) in intact_disks {
            world.cut_power(relay);
            world.replace_disk(relay, disk);
        }
    });
}

#[test]
fn second_process_takes_a_relays_id() {
    check_returning_relay(async |world, relay, old_disk| {
        world.replace_disk(relay, old_disk);
        world.start_process(relay);
    });
}

#[test]
fn second_process_takes_the_owners_id() {
    check_scenario(Settings::default(), async |world, target| {
        world.replace_disk(target.owner.node_index, world.create_disk());
        world.start_process(target.owner.node_index);
        sleep_ms(5000).await;
        assert!(target.is_log_closed());
        target.assert_owner_answers_none(&[LEASE_READ, WRITE]).await;
    });
}

#[test]
pub fn relays_forget_the_seal_in_a_restart_before_the_old_owner_wakes() {
    // An empty relay lacks the unarchived tail, so only an archived log lets it store the owner's next batch.
    [true, false].into_iter().for_each(check_old_owner_with_restarted_relays);
}

fn check_old_owner_with_restarted_relays(is_log_archived: bool) {
    check_scenario(Settings { eviction_fraction: 0.0, ..Settings::default() }, async |world, target| {
        if is_log_archived {
            *world.traffic.lock() = None;
            sleep_ms(500).await;
            target.owner.run_on_cluster(async |cluster| cluster.archive_log().await).await.unwrap().unwrap();
        }
        target.supersede_paused_owner().await;
        for &relay in &target.relays {
            world.cut_power(relay);
            world.replace_disk(relay, world.create_disk());
            world.start_process(relay);
            sleep_ms(4000).await;
            // Without a voucher, C1 would keep the old owner from reaching the relay, and R4 would go untested.
            let context = &world.get_process(relay).context;
            let vouchers =
                context.network.accepted_peers().create_vouchers([context.instance.boot_id].into_iter());
            target.owner.context.network.accepted_peers().accept_vouchers(&vouchers);
        }
        world.store_faults.lock().blocked_nodes.insert(target.owner.node_index);
        target.owner.set_paused(false);
        target.assert_owner_answers_none(&[LEASE_READ, WRITE]).await;
    });
}

/// Enough nodes to replace three relays at once.
fn create_large_settings() -> Settings {
    Settings { node_count: 11, site_count: 11, ..Settings::default() }
}

#[test]
pub fn owner_dies_while_new_members_lack_the_tail() {
    check_scenario(create_large_settings(), async |world, target| {
        let stall = |&node_index: &usize| world.get_disk(node_index).set_sync_delay(Duration::from_secs(8));
        target.list_other_nodes().iter().chain(&target.relays[..2]).for_each(stall);
        target.call_owner(WRITE).await.unwrap();
        target.relays[2..].iter().for_each(stall);
        sleep_ms(3000).await;
        world.destroy_node(target.owner.node_index);
        sleep_ms(2000).await;
        // Every sync takes longer than a routed call waits, so this call goes to the successor directly.
        let successor = Target::find(&target.world);
        assert!(matches!(timeout(Duration::from_secs(30), successor.call_owner(WRITE)).await, Ok(Ok(_))));
    });
}

#[test]
pub fn owner_reaches_only_former_members_while_the_outcome_of_an_ensemble_put_is_unknown() {
    check_scenario(create_large_settings(), async |world, target| {
        let (owner, manifest_path) = (target.owner.node_index, format!("logs/{}", target.log_id));
        let breakpoint = world
            .simulator
            .pause_at_step(move |_, step| matches!(step, Step::Put(path) if path == manifest_path));
        target.relays.iter().for_each(|&relay| world.get_process(relay).set_paused(true));
        breakpoint.await;
        // The put has been sent and lands. The owner learns that only after it has tried to write.
        target.cut_owner_from(&target.list_other_nodes());
        world.store_faults.lock().unanswered_nodes.insert(owner);
        world.simulator.list_processes().iter().for_each(|process| process.set_paused(false));
        let result = timeout(Duration::from_secs(5), target.call_owner(WRITE)).await;
        sleep_ms(3000).await;
        assert!(!matches!(result, Ok(Ok(_))));
    });
}

#[test]
pub fn recovery_of_a_replaced_ensemble_resumes_after_later_writes() {
    check_scenario(create_large_settings(), async |world, target| {
        let (recoverer, manifest_path) = (target.relays[0], format!("logs/{}", target.log_id));
        let breakpoint = world
            .simulator
            .pause_at_step(move |_, step| matches!(step, Step::Get(path) if path == manifest_path));
        target.start_recovery(recoverer);
        breakpoint.await;
        target.relays.iter().for_each(|&relay| world.get_process(relay).set_paused(true));
        target.cut_owner_from(&target.relays);
        target.call_owner(WRITE).await.unwrap();
        target.relays.iter().for_each(|&relay| world.get_process(relay).set_paused(false));
        sleep_ms(3000).await;
        assert!(target.is_log_closed());
    });
}

#[test]
pub fn acknowledgements_reach_a_superseded_owner_during_a_read() {
    check_scenario(
        Settings { sync_delay_ms: 60, entity_count: 30, eviction_fraction: 0.0, ..Settings::default() },
        async |world, target| {
            *world.traffic.lock() = None;
            sleep_ms(1000).await;
            let owner = target.owner.node_index;
            // A read of the written entity would start its round only after the acknowledgements.
            let is_on_same_log = |key: &&EntityKey| {
                world.find_owner(key).is_some_and(|(_, log_id, _)| log_id == target.log_id)
            };
            let other_key = world.keys[1..].iter().find(is_on_same_log).unwrap();
            let read_from_superseded_owner = async {
                // The relays have the append, and their acknowledgements take 4 s.
                sleep_ms(30).await;
                world.network_faults.lock().node_delays_ms.insert(owner, 4000);
                sleep_ms(100).await;
                world.isolate_nodes(&[owner]);
                sleep_ms(2000).await;
                Target::find(&target.world).call_owner(WRITE).await.unwrap();
                assert!(target.is_log_closed());
                target.assert_owner_answers_none(&[Operation::QuorumRead]).await;
            };
            let write = timeout(Duration::from_secs(8), world.call_process(&target.owner, other_key, WRITE));
            _ = futures::join!(write, read_from_superseded_owner);
        },
    );
}

#[test]
pub fn log_is_sealed_while_appends_replace_its_heartbeats() {
    for write_count in [20, 30, 40, 50] {
        check_scenario_once(0, Settings::default(), async |world, target| {
            for _ in 0..write_count {
                target.call_owner(WRITE).await.unwrap();
            }
            target.cut_owner_from(&target.relays);
            world.store_faults.lock().blocked_nodes.insert(target.owner.node_index);
            target.start_recovery(target.relays[0]);
            sleep_ms(1000).await;
            assert!(target.is_log_closed());
        });
    }
}
