//! Hosts that lose CPU time, in a fleet whose entities have a home site.

use std::time::Duration;

use pindb_fleet_simulation::Fleet;
use tokio::time::sleep;

use crate::support::{assert_no_move, assert_within, is_converged, load_home_entities, run_scenario};

const HOST_COUNT: usize = 16;
const SITE_COUNT: usize = 4;
/// The calls per second that take all of a host's cores.
const MAX_CALL_RATE: f64 = 4_000.0;
/// The number of partitions that have a host's calls.
const LOADED_PARTITION_COUNT: usize = 16;
/// A real host also needs a second to measure its load.
const MAX_RELIEF_SECONDS: u64 = 4;

/// Returns once the hosts are stable and their standbys are ready.
async fn load_fleet(fleet: &Fleet, busy_fraction: f64) {
    sleep(Duration::from_secs(10)).await;
    (0..HOST_COUNT).for_each(|index| drop(load_home_entities(fleet, index, busy_fraction * MAX_CALL_RATE)));
}

fn has_idle_fraction(fleet: &Fleet, min_fraction: f64) -> bool {
    fleet.iter_running_nodes().all(|index| fleet.get_idle_fraction(index) >= min_fraction)
}

async fn assert_relief(fleet: &Fleet, min_idle_fraction: f64) {
    let is_relieved = |fleet: &Fleet| has_idle_fraction(fleet, min_idle_fraction) && is_converged(fleet);
    assert_within(fleet, MAX_RELIEF_SECONDS, "the relief", is_relieved).await;
}

#[test]
fn host_that_loses_half_of_its_cores_is_relieved_once() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.55).await;
        let opened_count = fleet.count_opened_partitions();
        fleet.set_stolen_fraction(5, 0.5);
        assert_relief(fleet, 0.2).await;
        // The period covers the partitions' return to their site, and the time for which the host refuses moves.
        let is_short_of_cores = |fleet: &Fleet| !has_idle_fraction(fleet, 0.2);
        assert_eq!(fleet.wait_until(Duration::from_secs(150), is_short_of_cores).await, None);
        assert!(fleet.count_opened_partitions() <= opened_count + 2 * LOADED_PARTITION_COUNT);
        assert_no_move(fleet, Duration::from_secs(30)).await;
    });
}

#[test]
fn exhausted_host_is_relieved_by_saturated_ones_without_a_cascade() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.74).await;
        let opened_count = fleet.count_opened_partitions();
        fleet.set_stolen_fraction(5, 0.4);
        assert_relief(fleet, 0.08).await;
        sleep(Duration::from_secs(60)).await;
        assert!(has_idle_fraction(fleet, 0.125));
        assert!(fleet.count_opened_partitions() <= opened_count + LOADED_PARTITION_COUNT);
    });
}

/// A known issue. Each other host could take one partition and keep a tenth of its cores idle.
#[test]
#[should_panic(expected = "the relief took over")]
fn exhausted_host_is_relieved_in_a_fleet_that_is_four_fifths_busy() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.81).await;
        fleet.set_stolen_fraction(5, 0.4);
        assert_within(fleet, 30, "the relief", |fleet| fleet.get_idle_fraction(5) > 0.0).await;
    });
}

#[test]
fn exhausted_host_that_keeps_up_saturates_no_other() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.74).await;
        fleet.set_stolen_fraction(5, 0.18);
        assert_no_move(fleet, Duration::from_secs(15)).await;
    });
}

#[test]
fn hosts_that_lose_cpu_time_together_give_each_other_nothing() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.45).await;
        let starved_hosts = [2, 5, 7, 12];
        starved_hosts.into_iter().for_each(|index| fleet.set_stolen_fraction(index, 0.55));
        assert_relief(fleet, 0.15).await;
    });
}

#[test]
fn hot_entity_leaves_a_host_that_has_become_too_slow_for_it() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.05).await;
        let hot_key = load_home_entities(fleet, 5, 0.0).remove(0);
        fleet.set_call_rate(&hot_key, 0.55 * MAX_CALL_RATE);
        fleet.set_stolen_fraction(5, 0.5);
        assert_relief(fleet, 0.25).await;
    });
}

#[test]
fn second_without_cpu_time_moves_nothing() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.6).await;
        for index in 0..HOST_COUNT {
            fleet.set_stolen_fraction(index, 1.0);
            assert_no_move(fleet, Duration::from_secs(1)).await;
            fleet.set_stolen_fraction(index, 0.0);
        }
        assert_no_move(fleet, Duration::from_secs(15)).await;
    });
}

#[test]
fn fleet_that_loses_cpu_time_everywhere_moves_nothing() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.6).await;
        // From 85% to 100% of the cores are busy or stolen.
        (0..HOST_COUNT).for_each(|index| fleet.set_stolen_fraction(index, 0.25 + 0.01 * index as f64));
        assert_no_move(fleet, Duration::from_secs(40)).await;
    });
}

#[test]
fn loss_of_a_site_in_a_busy_fleet_starts_no_cascade() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        load_fleet(fleet, 0.62).await;
        (1..HOST_COUNT).step_by(SITE_COUNT).for_each(|index| fleet.crash_node(index));
        assert_within(fleet, 2, "the failover", is_converged).await;
        let opened_count = fleet.count_opened_partitions();
        sleep(Duration::from_secs(40)).await;
        assert!(fleet.count_opened_partitions() <= opened_count + LOADED_PARTITION_COUNT);
        assert_no_move(fleet, Duration::from_secs(40)).await;
    });
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "the relief took over")]
fn host_that_waits_with_exhausted_cores_is_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::IgnoreExhaustedCores));
    host_that_loses_half_of_its_cores_is_relieved_once();
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "a partition has moved")]
fn receiver_that_ignores_its_own_load_is_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::GrantEveryReservation));
    fleet_that_loses_cpu_time_everywhere_moves_nothing();
}
