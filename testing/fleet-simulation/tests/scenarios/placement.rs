//! The choice of hosts and relays, and planned moves.

use std::collections::BTreeSet;
use std::time::Duration;

use pindb_cluster::{AdministrationError, NodeState, PinTarget, Role, Route, RouteError};
use pindb_fleet_simulation::{Fleet, run_in_virtual_time};
use pindb_protocol::EntityKey;
use tokio::time::sleep;

use crate::support::{
    assert_within, build_config, get_relay_set, is_converged, is_every_entity_at_home, list_owned_keys,
    list_partition_counts, run_scenario,
};

#[test]
fn cold_start_is_even_and_stable() {
    for (host_count, site_count) in [(9, 9), (4, 1), (8, 1), (12, 3)] {
        run_scenario(host_count, site_count, async |fleet| {
            assert_eq!(list_partition_counts(fleet), vec![32; host_count]);
            let list_relays = || (0..host_count).map(|index| get_relay_set(fleet, index)).collect::<Vec<_>>();
            let expected = (fleet.list_entities(), list_relays());
            sleep(Duration::from_secs(40)).await;
            assert!((fleet.list_entities(), list_relays()) == expected);
        });
    }
}

#[test]
fn relays_are_in_the_nearest_sites_and_evenly_loaded() {
    run_scenario(36, 12, async |fleet| {
        for index in 0..36 {
            let get_distance =
                |relay: &usize| (relay.abs_diff(index) % 12).min(12 - relay.abs_diff(index) % 12);
            let mut distances: Vec<usize> = fleet.get_relays(index).iter().map(get_distance).collect();
            distances.sort_unstable();
            assert_eq!(distances, [1, 1, 2, 2, 3]);
        }
        for node in fleet.get_cluster(0).list_nodes() {
            assert!((3..=7).contains(&node.relayed_log_count), "{node:?}");
        }
    });
}

#[test]
fn three_sites_hold_at_most_two_relays_each() {
    run_scenario(12, 3, async |fleet| {
        for index in 0..12 {
            let count_relays = |offset| {
                fleet.get_relays(index).iter().filter(|&&relay| relay % 3 == (index + offset) % 3).count()
            };
            assert_eq!([0, 1, 2].map(count_relays), [1, 2, 2]);
        }
    });
}

#[test]
fn nearer_relay_is_chosen_again_when_it_returns() {
    run_scenario(9, 9, async |fleet| {
        fleet.crash_node(1);
        let is_replaced = |fleet: &Fleet| fleet.get_relays(0).len() == 5 && !fleet.get_relays(0).contains(&1);
        assert_within(fleet, 5, "replacing the relay", is_replaced).await;
        fleet.start_node(1).await;
        assert_within(fleet, 15, "choosing it again", |fleet| fleet.get_relays(0).contains(&1)).await;
    });
}

#[test]
fn hosts_use_relay_only_nodes() {
    run_in_virtual_time(async {
        let mut fleet = Fleet::new(build_config(2, 7, 0));
        fleet.add_nodes(2, &[Role::Host]).await;
        fleet.add_nodes(5, &[Role::Relay]).await;
        assert_within(&fleet, 4, "the cold start", is_converged).await;
        assert_eq!(list_partition_counts(&fleet), [32, 32, 0, 0, 0, 0, 0]);
        assert_eq!(get_relay_set(&fleet, 0), (2..7).collect());
        sleep(Duration::from_secs(2)).await;
        fleet.crash_node(0);
        assert_within(&fleet, 2, "the failover", is_converged).await;
    });
}

#[test]
fn added_hosts_get_their_share_after_splits() {
    run_scenario(6, 3, async |fleet| {
        fleet.add_nodes(9, &[Role::Host, Role::Relay]).await;
        let is_balanced = |fleet: &Fleet| {
            let counts = list_partition_counts(fleet);
            counts.iter().sum::<usize>() == 2 * 6 * 32 && counts.iter().all(|count| (24..=26).contains(count))
        };
        assert_within(fleet, 90, "rebalancing", |fleet| is_balanced(fleet) && is_every_entity_at_home(fleet))
            .await;
    });
}

#[test]
fn rebalancing_stalls_no_entity_while_the_object_store_is_briefly_slow() {
    run_scenario(8, 1, async |fleet| {
        fleet.add_nodes(1, &[Role::Host, Role::Relay]).await;
        sleep(Duration::from_secs(5)).await;
        fleet.set_store_latency(Duration::from_secs(2));
        let has_stall = |fleet: &Fleet| fleet.list_entities().iter().any(|(_, owner)| owner.is_none());
        assert_eq!(fleet.wait_until(Duration::from_secs(40), has_stall).await, None);
        assert_within(fleet, 120, "a move on a store that stays slow", |fleet| {
            list_partition_counts(fleet)[8] > 0
        })
        .await;
    });
}

#[test]
fn pinned_entity_moves_alone_and_returns_to_its_host() {
    run_scenario(9, 9, async |fleet| {
        let mut keys = list_owned_keys(fleet, 2);
        let key = keys.remove(5);
        let target = PinTarget::Node(fleet.get_node_id(7));
        fleet.get_cluster(0).set_entity_pin(&key, Some(target)).await.unwrap();
        assert_within(fleet, 3, "the move", |fleet| fleet.get_owner(&key) == Some(7)).await;
        assert_eq!(list_owned_keys(fleet, 2), keys);
        assert!(fleet.get_cluster(0).list_failovers().is_empty());
        fleet.crash_node(7);
        assert_within(fleet, 2, "the failover", is_converged).await;
        fleet.start_node(7).await;
        assert_within(fleet, 8, "the return", |fleet| fleet.get_owner(&key) == Some(7)).await;
    });
}

#[test]
fn pins_to_a_site_avoid_its_slow_or_unreachable_host() {
    for is_slow in [true, false] {
        run_scenario(12, 3, async |fleet| {
            match is_slow {
                true => fleet.set_node_delay(7, Duration::from_millis(300)),
                false => {
                    fleet.block_links(|sender, recipient| [(3, 7), (7, 3)].contains(&(sender, recipient)))
                }
            }
            sleep(Duration::from_secs(6)).await;
            let keys = &list_owned_keys(fleet, 3)[..12];
            for key in keys {
                let target = PinTarget::Site(fleet.get_site(7));
                fleet.get_cluster(0).set_entity_pin(key, Some(target)).await.unwrap();
            }
            let has_moved = |fleet: &Fleet| {
                keys.iter().all(|key| fleet.get_owner(key).is_some_and(|owner| owner % 3 == 1))
            };
            assert_within(fleet, 30, "the moves", has_moved).await;
        });
    }
}

#[test]
fn partition_that_cannot_return_does_not_stop_the_rebalancing_of_its_site() {
    run_scenario(9, 3, async |fleet| {
        let is_in_site = |key: &pindb_protocol::EntityKey| key.home_site() == Some("site-01");
        let key = list_owned_keys(fleet, 4).into_iter().find(is_in_site).unwrap();
        fleet.start_endless_call(&key);
        fleet.crash_node(4);
        // The other partitions return to the site's two remaining hosts.
        sleep(Duration::from_secs(30)).await;
        fleet.start_node(4).await;
        let has_share =
            |fleet: &Fleet| list_owned_keys(fleet, 4).iter().filter(|key| is_in_site(key)).count() >= 16;
        assert_within(fleet, 45, "the rebalancing", has_share).await;
        assert_ne!(fleet.get_owner(&key).unwrap() % 3, 1);
    });
}

#[test]
fn hot_entities_in_one_partition_are_separated() {
    run_scenario(9, 9, async |fleet| {
        let keys = list_owned_keys(fleet, 2);
        let get_partition = |key| fleet.get_cluster(0).get_partition(key);
        let hot_keys =
            keys.windows(3).find(|keys| get_partition(&keys[0]) == get_partition(&keys[2])).unwrap();
        hot_keys.iter().for_each(|key| fleet.set_call_rate(key, 3_000.0));
        let count_owners = |fleet: &Fleet| {
            hot_keys.iter().filter_map(|key| fleet.get_owner(key)).collect::<BTreeSet<_>>().len()
        };
        assert_within(fleet, 40, "the separation", |fleet| count_owners(fleet) == 3).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_owners(fleet), 3);
        assert!(fleet.get_cluster(0).list_failovers().is_empty());
    });
}

#[test]
fn drained_node_stays_empty_and_can_be_removed() {
    run_scenario(9, 3, async |fleet| {
        let (cluster, node_id) = (fleet.get_cluster(0).clone(), fleet.get_node_id(4));
        let is_drained = |_: &Fleet| {
            let node = &cluster.list_nodes()[4];
            (node.state, node.partition_count, node.relayed_log_count) == (NodeState::Draining, 0, 0)
        };
        cluster.set_node_drained(&node_id, true).await.unwrap();
        assert_within(fleet, 3, "draining", is_drained).await;
        fleet.crash_node(4);
        fleet.start_node(4).await;
        sleep(Duration::from_secs(25)).await;
        assert!(is_drained(fleet));
        assert_eq!(
            cluster.remove_node(&node_id).await,
            Err(AdministrationError::NodeRunning(node_id.clone()))
        );
        fleet.crash_node(4);
        cluster.remove_node(&node_id).await.unwrap();
        assert_eq!(cluster.list_nodes().len(), 8);
        assert!(cluster.list_failovers().is_empty());
    });
}

#[test]
fn rolling_restart_needs_no_failover() {
    run_scenario(9, 3, async |fleet| {
        for index in 0..9 {
            fleet.get_cluster(index).shut_down().await;
            assert!(fleet.list_entities().iter().all(|(_, owner)| owner.is_some_and(|owner| owner != index)));
            assert!((0..9).all(|host| !fleet.get_relays(host).contains(&index)));
            fleet.crash_node(index);
            fleet.start_node(index).await;
            assert_within(fleet, 5, "the restart", is_converged).await;
        }
        assert!(fleet.get_cluster(0).list_failovers().is_empty());
    });
}

#[test]
fn restarted_host_gets_the_partitions_back_whose_data_it_has() {
    run_scenario(9, 3, async |fleet| {
        let expected = list_owned_keys(fleet, 4);
        fleet.get_cluster(4).shut_down().await;
        fleet.crash_node(4);
        fleet.start_node(4).await;
        let is_balanced = |fleet: &Fleet| list_partition_counts(fleet) == [32; 9] && is_converged(fleet);
        assert_within(fleet, 30, "rebalancing", is_balanced).await;
        // The last rounds of rebalancing can also move a partition of the default group between other hosts.
        let missing = Vec::from_iter(expected.iter().filter(|key| fleet.get_owner(key) != Some(4)));
        assert!(
            missing.len() <= expected.len() / 5 && missing.iter().all(|key| key.home_site().is_none()),
            "{missing:?}"
        );
    });
}

#[test]
fn versions_reach_every_node() {
    run_scenario(12, 3, async |fleet| {
        fleet.get_cluster(7).publish_version("deployment", 5);
        fleet.get_cluster(2).publish_version("deployment", 4);
        let has_version = |fleet: &Fleet| {
            fleet
                .iter_running_nodes()
                .all(|index| *fleet.get_cluster(index).watch_version("deployment").borrow() == 5)
        };
        assert_within(fleet, 1, "publication", has_version).await;
        fleet.add_nodes(1, &[Role::Relay]).await;
        assert_within(fleet, 1, "synchronization", has_version).await;
    });
}

#[test]
fn unknown_home_site_is_an_error() {
    run_scenario(4, 1, async |fleet| {
        let key = EntityKey::new("Flight", "site:nowhere:1").unwrap();
        let result =
            fleet.get_cluster(0).refresh_route(&key, &Route::Unknown, tokio::time::Instant::now()).await;
        assert_eq!(result, Err(RouteError::UnknownSite { site: "nowhere".into() }));
    });
}

#[test]
fn cold_start_finishes_on_a_throttled_object_store() {
    check_throttled_cold_start(110);
}

#[test]
fn cold_start_finishes_on_a_heavily_throttled_object_store() {
    check_throttled_cold_start(55);
}

/// At this limit, the reads of standbys and maintenance alone would exceed it.
#[test]
fn cold_start_and_failover_finish_with_less_than_one_get_per_host_and_second() {
    pindb_fleet_simulation::run_in_virtual_time(async {
        let mut fleet = start_throttled_fleet(20).await;
        assert_within(&fleet, 240, "the cold start", is_converged).await;
        fleet.crash_node(0);
        assert_within(&fleet, 180, "the failover", is_converged).await;
    });
}

/// Each host has the share of the request limits that it would have among 2,400.
#[test]
fn cold_start_and_site_loss_finish_within_the_limits_of_each_prefix() {
    check_prefix_limits(24, 8);
}

#[test]
#[ignore = "needs a release build, about 26 GB of memory and up to an hour"]
fn cold_start_of_2400_hosts_finishes_on_a_throttled_object_store() {
    check_prefix_limits(2_400, 40);
}

fn check_prefix_limits(host_count: usize, site_count: usize) {
    pindb_fleet_simulation::run_in_virtual_time(async {
        let mut fleet = Fleet::new(pindb_fleet_simulation::FleetConfig {
            entities_per_host: 64,
            writes_per_host_per_second: 2,
            ..crate::support::build_config(host_count, site_count, 1)
        });
        fleet.scale_prefix_limits(host_count as f64 / 2_400.0);
        fleet.add_nodes(host_count, &[Role::Host, Role::Relay]).await;
        assert_within(&fleet, 60, "the cold start", is_converged).await;
        (0..host_count).step_by(site_count).for_each(|index| fleet.crash_node(index));
        assert_within(&fleet, 10, "the site's failover", is_converged).await;
    });
}

fn check_throttled_cold_start(gets_per_second: u32) {
    pindb_fleet_simulation::run_in_virtual_time(async {
        assert_within(&start_throttled_fleet(gets_per_second).await, 60, "the cold start", is_converged)
            .await;
    });
}

async fn start_throttled_fleet(gets_per_second: u32) -> Fleet {
    let config = crate::support::build_config(24, 8, 1);
    let mut fleet =
        Fleet::new(pindb_fleet_simulation::FleetConfig { writes_per_host_per_second: 2, ..config });
    fleet.limit_store_gets(gets_per_second);
    fleet.add_nodes(24, &[Role::Host, Role::Relay]).await;
    fleet
}

#[test]
fn a_split_that_a_long_call_prevents_is_not_retried_at_once() {
    run_scenario(9, 9, async |fleet| {
        let keys = list_owned_keys(fleet, 2);
        let get_partition = |key| fleet.get_cluster(0).get_partition(key);
        let keys = keys.windows(3).find(|keys| get_partition(&keys[0]) == get_partition(&keys[2])).unwrap();
        fleet.start_endless_call(&keys[0]);
        keys[1..].iter().for_each(|key| fleet.set_call_rate(key, 3_000.0));
        sleep(Duration::from_secs(90)).await;
        let skip_count = fleet.count_skipped_moves(&keys[0]);
        assert!((1..=3).contains(&skip_count), "{skip_count} attempts in 90 s");
    });
}
