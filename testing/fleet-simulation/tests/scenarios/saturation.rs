//! Moves off saturated hosts. Each scenario runs at two thresholds, with its call rates in proportion to them.

use std::time::Duration;

use pindb_fleet_simulation::Fleet;
use tokio::time::sleep;

use crate::support::{
    assert_no_move, assert_within, is_converged, is_every_entity_at_home, list_owned_keys,
    list_partition_counts, load_home_entities, run_at_both_thresholds, run_scenario,
};

/// Before scaling.
const SATURATION_RATE: f64 = 3_400.0;
/// Longer than the time for which a relieved host refuses partitions.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(150);

fn load_host(fleet: &Fleet, index: usize, calls_per_second: f64) {
    let keys = list_owned_keys(fleet, index);
    keys.iter().for_each(|key| fleet.set_call_rate(key, calls_per_second / keys.len() as f64));
}

fn is_relieved(fleet: &Fleet, scale: f64) -> bool {
    fleet.iter_running_nodes().all(|index| fleet.get_host_call_rate(index) <= SATURATION_RATE * scale)
        && is_converged(fleet)
}

#[test]
fn saturated_host_keeps_its_hot_entity_and_regains_its_share_when_the_load_ends() {
    run_at_both_thresholds(9, 3, async |fleet, scale| {
        (0..9).for_each(|index| load_host(fleet, index, 1_500.0 * scale));
        let hot_key = &list_owned_keys(fleet, 4)[0];
        fleet.set_call_rate(hot_key, 2_600.0 * scale);
        assert_no_move(fleet, Duration::from_secs(1)).await;
        assert_within(fleet, 30, "the relief", |fleet| is_relieved(fleet, scale)).await;
        sleep(Duration::from_secs(15)).await;
        let is_saturated =
            |fleet: &Fleet| (0..9).any(|index| fleet.get_host_call_rate(index) > SATURATION_RATE * scale);
        let opened_count = fleet.count_opened_partitions();
        assert_eq!(fleet.wait_until(OBSERVATION_PERIOD, is_saturated).await, None);
        // A partition that went to its standby may still move on to another host of its home site.
        assert!(fleet.count_opened_partitions() <= opened_count + 4);
        assert_eq!(fleet.get_owner(hot_key), Some(4));

        fleet.set_call_rate(hot_key, 0.0);
        let is_balanced =
            |fleet: &Fleet| list_partition_counts(fleet) == [32; 9] && is_every_entity_at_home(fleet);
        assert_within(fleet, 40, "rebalancing", is_balanced).await;
    });
}

#[test]
fn saturated_host_with_some_idle_time_waits_for_the_rebalance_delay() {
    run_at_both_thresholds(9, 3, async |fleet, scale| {
        load_host(fleet, 4, 3_600.0 * scale);
        assert_no_move(fleet, Duration::from_secs(8)).await;
        assert_within(fleet, 6, "the relief", |fleet| is_relieved(fleet, scale)).await;
    });
}

#[test]
fn saturated_or_exhausted_host_keeps_its_partitions_while_the_store_is_slow() {
    for calls_per_second in [3_600.0, 5_000.0] {
        run_at_both_thresholds(9, 3, async |fleet, scale| {
            // The log has nothing to archive, so only a probe shows the latency.
            fleet.set_writing(false);
            sleep(Duration::from_secs(10)).await;
            fleet.set_store_latency(Duration::from_secs(2));
            load_host(fleet, 4, calls_per_second * scale);
            assert_no_move(fleet, Duration::from_secs(45)).await;
            fleet.set_store_latency(Duration::from_millis(40));
            fleet.set_writing(true);
            assert_within(fleet, 30, "the relief", |fleet| is_relieved(fleet, scale)).await;
        });
    }
}

#[test]
fn hosts_that_are_all_busy_move_nothing() {
    run_at_both_thresholds(9, 3, async |fleet, scale| {
        // From 1% to 15% above the threshold.
        (0..9).for_each(|index| load_host(fleet, index, (3_440.0 + 60.0 * index as f64) * scale));
        assert_no_move(fleet, Duration::from_secs(80)).await;
    });
}

#[test]
fn entity_that_would_saturate_any_host_stays() {
    run_at_both_thresholds(6, 3, async |fleet, scale| {
        (0..6).for_each(|index| load_host(fleet, index, if index == 4 { 0.0 } else { 2_000.0 * scale }));
        // Neither entity is hot, and a receiver of one would be busier than this host.
        let keys = list_owned_keys(fleet, 4);
        [&keys[0], &keys[keys.len() - 1]]
            .into_iter()
            .for_each(|key| fleet.set_call_rate(key, 1_900.0 * scale));
        assert_no_move(fleet, Duration::from_secs(40)).await;
    });
}

#[test]
fn partitions_go_to_the_same_site_if_all_standbys_are_busy() {
    run_at_both_thresholds(9, 3, async |fleet, scale| {
        (0..9).filter(|index| index % 3 != 1).for_each(|index| load_host(fleet, index, 3_350.0 * scale));
        load_host(fleet, 4, 3_800.0 * scale);
        assert_within(fleet, 40, "the relief", |fleet| is_relieved(fleet, scale)).await;
        let counts = list_partition_counts(fleet);
        assert!((0..9).all(|index| index % 3 == 1 || counts[index] == 32), "{counts:?}");
    });
}

/// With `RECEIVER_INDEX`, these are the hosts of one site in a fleet of 15 hosts and 3 sites.
const SENDER_INDEXES: [usize; 4] = [1, 4, 7, 10];
const RECEIVER_INDEX: usize = 13;

/// Makes the hosts at `SENDER_INDEXES` move partitions to other sites, and then ends all load.
async fn run_load_burst(fleet: &Fleet) {
    sleep(Duration::from_secs(10)).await;
    let mut keys = load_home_entities(fleet, RECEIVER_INDEX, 2_900.0);
    keys.extend(SENDER_INDEXES.into_iter().flat_map(|index| load_home_entities(fleet, index, 5_000.0)));
    sleep(Duration::from_secs(8)).await;
    keys.iter().for_each(|key| fleet.set_call_rate(key, 0.0));
    let counts = list_partition_counts(fleet);
    assert!(SENDER_INDEXES.into_iter().all(|index| counts[index] <= 28), "{counts:?}");
}

#[test]
fn returning_partitions_do_not_accumulate_on_the_only_host_that_accepts_them() {
    run_scenario(15, 3, async |fleet| {
        run_load_burst(fleet).await;
        // The limit admits 4 further partitions, and concurrent returns can exceed it.
        let is_over_limit = |fleet: &Fleet| list_partition_counts(fleet)[RECEIVER_INDEX] > 32 + 6;
        let excess_time = fleet.wait_until(Duration::from_secs(100), is_over_limit).await;
        assert_eq!(excess_time, None, "{:?}", list_partition_counts(fleet));
        let is_balanced =
            |fleet: &Fleet| list_partition_counts(fleet) == [32; 15] && is_every_entity_at_home(fleet);
        assert_within(fleet, 70, "rebalancing", is_balanced).await;
    });
}

#[test]
fn partitions_return_beyond_the_share_limit_if_the_other_hosts_stay_busy() {
    run_scenario(15, 3, async |fleet| {
        run_load_burst(fleet).await;
        SENDER_INDEXES.into_iter().for_each(|index| fleet.set_stolen_fraction(index, 0.7));
        assert_within(fleet, 210, "the return", is_every_entity_at_home).await;
        assert!(list_partition_counts(fleet)[RECEIVER_INDEX] >= 32 + 16);
    });
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "left: Some(")]
fn returns_without_a_share_limit_are_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::IgnoreReturnLimit));
    returning_partitions_do_not_accumulate_on_the_only_host_that_accepts_them();
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "the return took over")]
fn share_limit_that_never_ends_is_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::NeverEndReturnLimit));
    partitions_return_beyond_the_share_limit_if_the_other_hosts_stay_busy();
}
