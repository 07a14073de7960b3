//! Nodes that are alive but slow.

use std::collections::BTreeSet;
use std::time::Duration;

use pindb_cluster::{Role, Symptom};
use pindb_fleet_simulation::{Fleet, FleetConfig, run_in_virtual_time};
use tokio::time::sleep;

use crate::support::{
    assert_within, build_config, get_relay_set, is_converged, is_every_entity_at_home, list_owned_keys,
    run_scenario,
};

const DELAY: Duration = Duration::from_millis(300);

fn list_ensembles(fleet: &Fleet) -> Vec<BTreeSet<usize>> {
    fleet.iter_running_nodes().map(|index| get_relay_set(fleet, index)).collect()
}

fn is_named(fleet: &Fleet, index: usize, symptom: Symptom) -> bool {
    let slow_nodes = fleet.get_cluster(0).list_slow_nodes();
    slow_nodes.iter().any(|slow| slow.node == fleet.get_node_id(index) && slow.symptom == symptom)
}

fn is_relieved(fleet: &Fleet, index: usize) -> bool {
    list_owned_keys(fleet, index).is_empty() && fleet.list_entities().iter().all(|(_, owner)| owner.is_some())
}

/// Waits until the choice of relays after the cold start is final.
async fn wait_for_stable_ensembles() {
    sleep(Duration::from_secs(12)).await;
}

#[test]
fn delayed_host_hands_its_partitions_over_until_it_is_fast_again() {
    // Node 1 is a coordinator, and in the first fleet it is the only host of its site.
    for (host_count, site_count) in [(9, 9), (9, 3)] {
        run_scenario(host_count, site_count, async |fleet| {
            fleet.set_node_delay(1, DELAY);
            assert_within(fleet, 5, "the hand-over", |fleet| is_relieved(fleet, 1)).await;
            assert_within(fleet, 2, "the report", |fleet| is_named(fleet, 1, Symptom::Host)).await;
            // Meanwhile, partitions return from their standbys to the other hosts of their home site.
            let has_partitions = |fleet: &Fleet| !list_owned_keys(fleet, 1).is_empty();
            assert_eq!(fleet.wait_until(Duration::from_secs(50), has_partitions).await, None);
            let expected = fleet.count_opened_partitions();
            sleep(Duration::from_secs(30)).await;
            assert_eq!(fleet.count_opened_partitions(), expected);
            assert_eq!(fleet.get_cluster(0).list_failovers(), []);
            fleet.set_node_delay(1, Duration::ZERO);
            assert_within(fleet, 60, "the return", |fleet| {
                !is_relieved(fleet, 1) && is_every_entity_at_home(fleet) && is_converged(fleet)
            })
            .await;
            assert!(!is_named(fleet, 1, Symptom::Host));
        });
    }
}

#[test]
fn delayed_host_hands_its_partitions_over_to_the_only_other_host() {
    run_in_virtual_time(async {
        let mut fleet = Fleet::new(build_config(2, 7, 0));
        fleet.add_nodes(2, &[Role::Host]).await;
        fleet.add_nodes(5, &[Role::Relay]).await;
        assert_within(&fleet, 10, "the cold start", is_converged).await;
        fleet.set_node_delay(1, DELAY);
        assert_within(&fleet, 6, "the hand-over", |fleet| is_relieved(fleet, 1)).await;
    });
}

#[test]
fn host_that_was_slow_when_it_became_the_coordinator_hands_its_partitions_over() {
    run_in_virtual_time(async {
        let mut fleet = Fleet::new(build_config(18, 6, 0));
        fleet.set_node_delay(1, DELAY);
        fleet.add_nodes(6, &[Role::Host, Role::Relay]).await;
        sleep(Duration::from_secs(2)).await;
        fleet.add_nodes(12, &[Role::Host, Role::Relay]).await;
        assert_within(&fleet, 20, "the probation", |fleet| is_named(fleet, 1, Symptom::Host)).await;
        assert!(fleet.list_coordinators(0).contains(&1));
        assert_within(&fleet, 10, "the hand-over", |fleet| is_relieved(fleet, 1)).await;
    });
}

#[test]
fn host_with_a_slow_disk_hands_its_partitions_over() {
    run_scenario(9, 3, async |fleet| {
        fleet.set_sync_delay(4, DELAY);
        assert_within(fleet, 5, "the hand-over", |fleet| is_relieved(fleet, 4)).await;
        assert!(is_named(fleet, 4, Symptom::Disk));
    });
}

#[test]
fn host_with_a_slow_disk_keeps_its_partitions_while_the_store_is_slow() {
    run_scenario(9, 3, async |fleet| {
        wait_for_stable_ensembles().await;
        fleet.set_store_latency(Duration::from_secs(3));
        let expected = fleet.count_opened_partitions();
        fleet.set_sync_delay(4, DELAY);
        sleep(Duration::from_secs(40)).await;
        assert!(is_named(fleet, 4, Symptom::Disk));
        assert_eq!(fleet.count_opened_partitions(), expected);
        fleet.set_store_latency(Duration::from_millis(40));
        assert_within(fleet, 10, "the hand-over", |fleet| is_relieved(fleet, 4)).await;
    });
}

#[test]
fn probation_of_a_repaired_disk_ends_if_its_observers_stop_writing() {
    run_scenario(9, 3, async |fleet| {
        wait_for_stable_ensembles().await;
        fleet.set_sync_delay(4, DELAY);
        assert_within(fleet, 5, "the hand-over", |fleet| is_relieved(fleet, 4)).await;
        fleet.set_writing(false);
        fleet.set_sync_delay(4, Duration::ZERO);
        // The host's own probation ends 30 s after those of its observers.
        assert_within(fleet, 75, "the end of the probation", |fleet| {
            fleet.get_cluster(0).list_slow_nodes().is_empty()
        })
        .await;
        fleet.set_writing(true);
    });
}

#[test]
fn slow_relays_are_replaced_once_they_delay_the_quorum() {
    for set_delay in [Fleet::set_sync_delay, Fleet::set_node_delay] {
        run_scenario(9, 9, async |fleet| {
            wait_for_stable_ensembles().await;
            let relays = fleet.get_relays(0);
            relays[..2].iter().for_each(|&relay| set_delay(fleet, relay, DELAY));
            sleep(Duration::from_secs(6)).await;
            assert_eq!(fleet.get_relays(0), relays);
            set_delay(fleet, relays[2], DELAY);
            let is_replaced = |fleet: &Fleet| {
                let members = get_relay_set(fleet, 0);
                members.len() == 5 && relays[..3].iter().all(|relay| !members.contains(relay))
            };
            assert_within(fleet, 5, "the replacement", is_replaced).await;
        });
    }
}

#[test]
fn slow_relays_stay_if_only_the_hosts_own_site_has_others() {
    run_scenario(8, 2, async |fleet| {
        wait_for_stable_ensembles().await;
        let count_remote_relays =
            |fleet: &Fleet| fleet.get_relays(0).iter().filter(|&relay| relay % 2 == 1).count();
        assert_eq!(count_remote_relays(fleet), 3);
        (1..8).step_by(2).for_each(|index| fleet.set_sync_delay(index, DELAY / 3));
        let duration =
            fleet.wait_until(Duration::from_secs(20), |fleet| count_remote_relays(fleet) < 3).await;
        assert_eq!(duration, None);
    });
}

#[test]
fn healthy_or_uniformly_slow_fleet_moves_nothing() {
    // In 24 sites, the round trips are between 10 and 77 ms.
    for (host_count, site_count) in [(9, 3), (12, 24)] {
        run_scenario(host_count, site_count, async |fleet| {
            wait_for_stable_ensembles().await;
            let expected = (fleet.count_opened_partitions(), list_ensembles(fleet));
            for set_delay in [Fleet::set_sync_delay, Fleet::set_node_delay] {
                for delay_ms in [20, 60, 110, 0, 150, 0] {
                    (0..host_count)
                        .for_each(|index| set_delay(fleet, index, Duration::from_millis(delay_ms)));
                    sleep(Duration::from_secs(4)).await;
                    assert_eq!(fleet.get_cluster(0).list_slow_nodes(), [], "at {delay_ms} ms");
                }
            }
            assert_eq!((fleet.count_opened_partitions(), list_ensembles(fleet)), expected);
        });
    }
}

#[test]
fn distant_site_is_not_slow() {
    run_in_virtual_time(async {
        let mut fleet = Fleet::new(build_config(6, 6, 0));
        fleet.set_node_delay(1, Duration::from_millis(200));
        fleet.add_nodes(6, &[Role::Host, Role::Relay]).await;
        assert_within(&fleet, 10, "the cold start", is_converged).await;
        let is_reported = |fleet: &Fleet| !fleet.get_cluster(0).list_slow_nodes().is_empty();
        assert_eq!(fleet.wait_until(Duration::from_secs(60), is_reported).await, None);
        assert!(is_every_entity_at_home(&fleet));
    });
}

#[test]
fn short_delay_moves_nothing() {
    run_scenario(9, 3, async |fleet| {
        let expected = fleet.count_opened_partitions();
        for index in 0..9 {
            fleet.set_node_delay(index, Duration::from_millis(400));
            sleep(Duration::from_millis(400)).await;
            fleet.set_node_delay(index, Duration::ZERO);
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(fleet.get_cluster(0).list_slow_nodes(), []);
        assert_eq!(fleet.count_opened_partitions(), expected);
    });
}

#[test]
fn few_hosts_of_a_site_are_relieved_and_none_if_most_are_slow() {
    for (slow_count, expected) in [(3, 2), (5, 0)] {
        run_scenario(24, 3, async |fleet| {
            let slow_hosts = Vec::from_iter((1..24).step_by(3).take(slow_count));
            slow_hosts.iter().for_each(|&index| fleet.set_node_delay(index, DELAY));
            sleep(Duration::from_secs(25)).await;
            assert_eq!((0..24).filter(|&index| list_owned_keys(fleet, index).is_empty()).count(), expected);
        });
    }
}

#[test]
fn hosts_that_become_slow_together_do_not_block_each_others_probations() {
    run_scenario(24, 3, async |fleet| {
        [1, 4, 7].into_iter().for_each(|index| fleet.set_node_delay(index, DELAY));
        let count_relieved =
            |fleet: &Fleet| [1, 4, 7].into_iter().filter(|&index| is_relieved(fleet, index)).count();
        assert_within(fleet, 7, "two hand-overs", |fleet| count_relieved(fleet) == 2).await;
    });
}

#[test]
fn at_most_half_of_the_nearby_hosts_are_on_probation() {
    // Each host is alone in its site, and is fast again long before its probation ends.
    run_scenario(7, 7, async |fleet| {
        let mut max_count = 0;
        for index in 1..7 {
            fleet.set_node_delay(index, DELAY);
            sleep(Duration::from_secs(5)).await;
            fleet.set_node_delay(index, Duration::ZERO);
            max_count = max_count.max((0..7).filter(|&index| is_named(fleet, index, Symptom::Host)).count());
        }
        assert_eq!(max_count, 3);
    });
}

#[test]
fn flapping_host_is_relieved_ever_less_often() {
    run_in_virtual_time(async {
        let config = build_config(6, 3, 0);
        let fleet = Fleet::start(FleetConfig { writes_per_host_per_second: 2, ..config }).await;
        assert_within(&fleet, 4, "the cold start", is_converged).await;
        // The worst case: the host is slow whenever it has partitions.
        let mut durations = Vec::new();
        for _ in 0..3 {
            fleet.set_node_delay(4, DELAY);
            assert_within(&fleet, 10, "the hand-over", |fleet| is_relieved(fleet, 4)).await;
            fleet.set_node_delay(4, Duration::ZERO);
            let has_returned = |fleet: &Fleet| !list_owned_keys(fleet, 4).is_empty();
            durations.push(fleet.wait_until(Duration::from_secs(200), has_returned).await.unwrap().as_secs());
        }
        assert!(durations[0] >= 25 && durations[1] >= 55 && durations[2] >= 115, "{durations:?}");
    });
}
