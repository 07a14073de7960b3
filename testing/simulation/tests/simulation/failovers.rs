//! Faults of owners, recoverers, successors, sites and the whole cluster.

use std::time::Duration;

use pindb_cluster::PinTarget;
use pindb_simulation::{Operation, Settings, Step};
use pindb_transport::Service;
use tokio::time::timeout;

use crate::standby_support::{check_configured_standby_scenario, create_standby_settings};
use crate::support::*;

#[test]
pub fn owner_and_two_most_advanced_relays_are_destroyed() {
    check_scenario(Settings::default(), async |world, target| {
        target.write_past_two_relays().await;
        for node_index in [target.owner.node_index, target.relays[3], target.relays[4]] {
            world.destroy_node(node_index);
        }
        assert!(world.wait_until_available().await < Duration::from_secs(5));
    });
}

#[test]
pub fn paused_owner_wakes_with_writes_and_reads_queued() {
    check_scenario(Settings { eviction_fraction: 0.0, ..Settings::default() }, async |_, target| {
        target.supersede_paused_owner().await;
        let wake = async {
            sleep_ms(10).await;
            target.owner.set_paused(false);
        };
        futures::join!(target.assert_owner_answers_none(&[LEASE_READ, Operation::QuorumRead, WRITE]), wake);
    });
}

#[test]
fn owner_whose_clocks_stopped_answers_no_quorum_read_and_no_read_with_the_senders_time() {
    check_scenario(Settings { eviction_fraction: 0.0, ..Settings::default() }, async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(500).await;
        target.owner.stop_clocks(Duration::from_secs(10));
        futures::join!(target.supersede_paused_owner(), sleep_ms(10_000));
        world.isolate_nodes(&[target.owner.node_index]);
        target.owner.set_paused(false);
        let lease_read = Operation::LeaseRead { sender_time_ms: Some(world.get_wall_time_ms()) };
        target.assert_owner_answers_none(&[lease_read, Operation::QuorumRead]).await;
    });
}

#[test]
fn owner_is_cut_off_from_nodes_but_not_from_clients() {
    check_scenario(Settings::default(), async |world, target| {
        target.cut_owner_from(&world.list_nodes_except(&[]));
        sleep_ms(2000).await;
        assert_ne!(Target::find(&target.world).log_id, target.log_id);
        target.assert_owner_answers_none(&[LEASE_READ, Operation::QuorumRead, WRITE]).await;
    });
}

#[test]
fn owner_that_cannot_reach_the_object_store_is_replaced() {
    check_scenario(Settings::default(), async |world, target| {
        world.store_faults.lock().blocked_nodes.insert(target.owner.node_index);
        sleep_ms(40_000).await;
        assert_ne!(Target::find(&target.world).owner.node_index, target.owner.node_index);
    });
}

#[test]
fn recoverer_dies_or_pauses_at_each_step() {
    for is_fatal in [true, false] {
        let step_count = (0..).take_while(|&step_index| stop_recoverer_at_step(step_index, is_fatal)).count();
        // Five seals, a read, an upload and the put that closes the log.
        assert!(step_count >= 8, "the recovery had {step_count} steps");
    }
}

/// Returns false if the recovery has fewer steps.
fn stop_recoverer_at_step(step_index: u32, is_fatal: bool) -> bool {
    let mut has_stopped = false;
    check_scenario_once(0, Settings::default(), async |world, target| {
        let (log_name, mut recoverer, mut step_count) = (target.log_id.to_string(), None, 0);
        let breakpoint = world.simulator.pause_at_step(move |node_index, step| {
            step_count += u32::from(match step {
                Step::Send(Service::Recovery) => *recoverer.get_or_insert(node_index) == node_index,
                Step::Put(path) => recoverer == Some(node_index) && path.contains(&log_name),
                _ => false,
            });
            step_count > step_index
        });
        target.write_past_two_relays().await;
        world.destroy_node(target.owner.node_index);
        if let Ok(process) = timeout(Duration::from_secs(3), breakpoint).await {
            has_stopped = true;
            if is_fatal {
                world.destroy_node(process.node_index);
            }
        }
        world.wait_until_available().await;
    });
    has_stopped
}

#[test]
pub fn two_recoverers_race_with_different_relays_against_a_live_owner() {
    for delay_ms in (0..900).step_by(100) {
        check_scenario_once(delay_ms, create_eager_settings(), async |world, target| {
            let recoverers = target.list_other_nodes();
            world.network_faults.lock().jitter_ms = 20;
            world.network_faults.lock().separate_nodes(&recoverers[..1], &target.relays[..2]);
            world.network_faults.lock().separate_nodes(&recoverers[1..2], &target.relays[3..]);
            target.start_recovery(recoverers[0]);
            sleep_ms(delay_ms).await;
            target.start_recovery(recoverers[1]);
            sleep_ms(2000).await;
            assert!(target.is_log_closed());
        });
    }
}

#[test]
pub fn log_is_sealed_while_its_owner_holds_a_fresh_lease() {
    check_scenario(Settings { max_clock_drift: 0.04, ..Settings::default() }, async |world, target| {
        world.isolate_nodes(&[target.owner.node_index]);
        target.start_recovery(target.relays[0]);
        sleep_ms(1500).await;
        assert!(target.is_log_closed());
    });
}

#[test]
pub fn firewall_closes_the_port_of_an_owner_that_holds_a_lease() {
    check_scenario(Settings { max_clock_drift: 0.04, ..Settings::default() }, async |world, target| {
        world.isolate_nodes(&[target.owner.node_index]);
        sleep_ms(15).await;
        world.report_closed_port(&target.owner);
        sleep_ms(500).await;
        assert!(target.is_log_closed());
    });
}

#[test]
fn failover_follows_a_crash_sooner_than_a_silent_death() {
    for (site_delay_ms, is_port_closed, max_duration_ms) in
        [(5, true, 600), (5, false, 900), (50, true, 1100), (50, false, 1400)]
    {
        check_scenario(Settings { site_delay_ms, ..Settings::default() }, async |world, target| {
            target.owner.kill();
            sleep_ms(3 * site_delay_ms).await;
            if is_port_closed {
                world.report_closed_port(&target.owner);
            }
            sleep_ms(max_duration_ms - 3 * site_delay_ms).await;
            let owner = world.find_owner(&target.key);
            assert!(owner.is_some(), "no owner after {max_duration_ms} ms");
        });
    }
}

#[test]
fn failover_after_a_crash_takes_three_round_trips_of_a_slow_store() {
    check_failover_round_trips(Settings::default(), true, 3);
}

#[test]
fn failover_after_a_silent_death_takes_three_round_trips_of_a_slow_store() {
    check_failover_round_trips(Settings::default(), false, 3);
}

/// Each of the two conditional puts takes two round trips.
#[test]
fn failover_takes_under_six_round_trips_of_three_slow_buckets() {
    check_failover_round_trips(Settings { has_three_buckets: true, ..Settings::default() }, false, 6);
}

/// Each round trip is longer than the detection of the failure, so the simulated time gives their number.
fn check_failover_round_trips(settings: Settings, is_port_closed: bool, round_trip_count: u64) {
    let settings = create_standby_settings(settings);
    for round_trip_ms in [2000, 4000, 8000] {
        check_configured_standby_scenario(3, &settings, async |world, target, _| {
            world.store_faults.lock().delay_ms = round_trip_ms / 2;
            target.call_owner(WRITE).await.unwrap();
            let start_time = world.simulator.get_time();
            target.owner.kill();
            sleep_ms(15).await;
            if is_port_closed {
                world.report_closed_port(&target.owner);
            }
            world.write_until_confirmed(&target.key).await;
            let duration_ms = (world.simulator.get_time() - start_time).as_millis() as u64;
            println!("round_trip_ms {round_trip_ms}: the first write took {duration_ms} ms");
            assert!(duration_ms <= 1000 + round_trip_count * round_trip_ms, "{duration_ms} ms");
            world.store_faults.lock().delay_ms = 0;
        });
    }
}

#[test]
fn successor_dies_before_it_archives() {
    check_scenario(Settings::default(), async |world, target| {
        world.destroy_node(target.owner.node_index);
        for _ in 0..2 {
            world.write_until_confirmed(&target.key).await;
            world.destroy_node(Target::find(&target.world).owner.node_index);
        }
        world.wait_until_available().await;
    });
}

#[test]
fn node_dies_or_pauses_at_each_put_of_a_split_and_a_move() {
    for is_fatal in [true, false] {
        let put_count = (0..).take_while(|&put_index| stop_move_at_put(put_index, is_fatal)).count();
        // The split, three children and the successor's claim.
        assert!(put_count >= 5, "the move had {put_count} puts");
    }
}

/// Returns false if the move has fewer puts.
fn stop_move_at_put(put_index: u32, is_fatal: bool) -> bool {
    let mut has_stopped = false;
    check_scenario_once(0, Settings::default(), async |world, target| {
        let mut put_count = 0;
        let breakpoint = world.simulator.pause_at_step(move |_, step| {
            put_count += u32::from(matches!(step, Step::Put(path) if path.starts_with("partitions/")));
            put_count > put_index
        });
        let successor = world.get_process(target.relays[0]);
        let (key, pin) = (target.key.clone(), PinTarget::Node(successor.context.instance.node_id.clone()));
        successor.run_on_cluster(async move |cluster| cluster.set_entity_pin(&key, Some(pin)).await).await;
        let Ok(process) = timeout(Duration::from_secs(30), breakpoint).await else {
            return assert_eq!(Target::find(&target.world).owner.node_index, successor.node_index);
        };
        has_stopped = true;
        if is_fatal {
            world.destroy_node(process.node_index);
        }
        world.wait_until_available().await;
    });
    has_stopped
}

#[test]
fn database_that_is_read_on_demand_survives_failovers_and_compactions() {
    let settings = Settings { eviction_fraction: 0.2, ..create_eager_settings() };
    check_scenario_once(0, settings, async |world, target| {
        *world.traffic.lock() = None;
        for _ in 0..3 {
            let current = Target::find(&target.world);
            for byte_count in [9 << 20].into_iter().chain([100, 300_000].repeat(10)) {
                current.call_owner(Operation::Write { byte_count }).await.unwrap();
                sleep_ms(100).await;
            }
            // The owner dies between two fragments.
            let write = current.call_owner(Operation::Write { byte_count: 8 << 20 });
            assert!(timeout(Duration::from_millis(50), write).await.is_err());
            world.destroy_node(current.owner.node_index);
            world.write_until_confirmed(&target.key).await;
        }
    });
}

#[test]
pub fn whole_cluster_loses_power() {
    check_scenario(Settings { sync_delay_ms: 30, ..Settings::default() }, async |world, target| {
        for _ in 0..3 {
            sleep_ms(1000).await;
            world.list_nodes_except(&[]).into_iter().for_each(|node_index| world.cut_power(node_index));
            world.heal_and_check().await;
        }
        assert!(target.is_log_closed());
    });
}

#[test]
fn whole_site_loses_power() {
    check_scenario(Settings::default(), async |world, target| {
        let site_nodes = world.settings.list_site_nodes(target.owner.node_index);
        site_nodes.into_iter().for_each(|node_index| world.cut_power(node_index));
        assert!(world.wait_until_available().await < Duration::from_secs(5));
    });
}
