//! Placement and failover in virtual time. The simulated hosts also assert, at every claim, that no
//! acknowledged write is missing and that no other owner holds a lease.

use std::collections::BTreeSet;
use std::time::Duration;

use pindb_cluster::{AdministrationError, NodeState, PinTarget, Role, Route, RouteError};
use pindb_fleet_simulation::{Fleet, FleetConfig, run_in_virtual_time};
use pindb_protocol::EntityKey;
use tokio::time::sleep;

const SEED_COUNT: u64 = 3;

fn build_config(host_count: usize, site_count: usize, seed: u64) -> FleetConfig {
    FleetConfig { host_count, site_count, entities_per_host: 32, writes_per_host_per_second: 20, seed }
}

/// Runs `scenario` on a converged fleet, once for each seed.
fn run_scenario(host_count: usize, site_count: usize, scenario: impl AsyncFn(&mut Fleet)) {
    for seed in 0..SEED_COUNT {
        run_in_virtual_time(async {
            let mut fleet = Fleet::start(build_config(host_count, site_count, seed)).await;
            assert_within(&fleet, 4, "the cold start", is_converged).await;
            sleep(Duration::from_secs(2)).await;
            scenario(&mut fleet).await;
            let write_count = fleet.count_acknowledged_writes();
            assert_within(&fleet, 2, "a further write", |fleet| {
                fleet.count_acknowledged_writes() > write_count
            })
            .await;
        });
    }
}

async fn assert_within(fleet: &Fleet, seconds: u64, event: &str, condition: impl FnMut(&Fleet) -> bool) {
    if fleet.wait_until(Duration::from_secs(seconds), condition).await.is_none() {
        let stale_nodes: Vec<_> =
            fleet.iter_running_nodes().filter(|&index| !has_correct_routes(fleet, index)).collect();
        let unserved_count = fleet.list_entities().iter().filter(|(_, owner)| owner.is_none()).count();
        panic!(
            "{event} took over {seconds} s of virtual time; {unserved_count} entities are not served, nodes \
             {stale_nodes:?} lack routes, and the partition counts are {:?}",
            list_partition_counts(fleet)
        );
    }
}

fn has_correct_routes(fleet: &Fleet, observer: usize) -> bool {
    fleet.get_cluster(observer).is_ready()
        && fleet.list_entities().iter().all(|(key, _)| fleet.is_route_correct(observer, key))
}

fn is_converged(fleet: &Fleet) -> bool {
    fleet.iter_running_nodes().all(|index| has_correct_routes(fleet, index))
}

fn list_partition_counts(fleet: &Fleet) -> Vec<usize> {
    let observer = fleet.iter_running_nodes().next().unwrap();
    fleet.get_cluster(observer).list_nodes().iter().map(|node| node.partition_count).collect()
}

fn is_every_entity_at_home(fleet: &Fleet) -> bool {
    fleet.list_entities().iter().all(|(key, owner)| {
        owner.is_some_and(|owner| key.home_site().is_none_or(|site| site == fleet.get_site(owner).as_str()))
    })
}

fn list_owned_keys(fleet: &Fleet, index: usize) -> Vec<EntityKey> {
    fleet.list_entities().into_iter().filter(|(_, owner)| *owner == Some(index)).map(|(key, _)| key).collect()
}

fn get_relay_set(fleet: &Fleet, index: usize) -> BTreeSet<usize> {
    fleet.get_relays(index).into_iter().collect()
}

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
fn failover_spreads_partitions_over_the_site() {
    run_scenario(27, 3, async |fleet| {
        let coordinators = fleet.list_coordinators(0);
        let host = (3..27).find(|index| !coordinators.contains(index)).unwrap();
        fleet.crash_node(host);
        assert_within(fleet, 2, "the failover", is_converged).await;
        let get_expected = |index| {
            if index == host {
                0
            } else if index % 3 == host % 3 {
                36
            } else {
                32
            }
        };
        assert_eq!(list_partition_counts(fleet), (0..27).map(get_expected).collect::<Vec<_>>());
        sleep(Duration::from_secs(1)).await;
        let events = fleet.get_cluster(0).list_failovers();
        assert_eq!(
            (events.len(), &events[0].host, events[0].partition_count),
            (1, &fleet.get_node_id(host), 32)
        );
    });
}

#[test]
fn owner_coordinator_and_two_relays_fail_together() {
    run_scenario(28, 7, async |fleet| {
        let coordinator = fleet.list_coordinators(0)[0];
        let owner = (coordinator + 7) % 28;
        let (relays, keys) = (fleet.get_relays(owner), list_owned_keys(fleet, owner));
        for index in [owner, coordinator, relays[0], relays[1]] {
            fleet.crash_node(index);
            fleet.erase_disk(index);
        }
        assert_within(fleet, 3, "the failover", |fleet| {
            keys.iter().all(|key| fleet.get_owner(key).is_some())
        })
        .await;
        assert_within(fleet, 4, "publishing the routes", is_converged).await;
    });
}

#[test]
fn entities_leave_a_failed_site_and_return() {
    run_scenario(32, 8, async |fleet| {
        [3, 11, 19, 27].into_iter().for_each(|index| fleet.crash_node(index));
        assert_within(fleet, 3, "the failover", is_converged).await;
        for index in [3, 11, 19, 27] {
            fleet.start_node(index).await;
        }
        assert_within(fleet, 20, "the return", is_every_entity_at_home).await;
        let is_balanced = |fleet: &Fleet| list_partition_counts(fleet) == [32; 32];
        assert_within(fleet, 30, "rebalancing", is_balanced).await;
    });
}

/// Divides `calls_per_second` among the host's entities that have a home site, and returns them.
fn load_home_entities(fleet: &Fleet, index: usize, calls_per_second: f64) -> Vec<EntityKey> {
    let mut keys = list_owned_keys(fleet, index);
    keys.retain(|key| key.home_site().is_some());
    keys.iter().for_each(|key| fleet.set_call_rate(key, calls_per_second / keys.len() as f64));
    keys
}

#[test]
fn entities_leave_a_site_without_spare_capacity_until_it_has_some() {
    run_scenario(16, 8, async |fleet| {
        // Of its two cores, the surviving host has 0.4 idle.
        let keys = load_home_entities(fleet, 3, 3_200.0);
        let survivor_keys = load_home_entities(fleet, 11, 3_200.0);
        sleep(Duration::from_secs(2)).await;
        fleet.crash_node(3);
        assert_within(fleet, 2, "the failover", |fleet| {
            keys.iter().all(|key| fleet.get_owner(key).is_some())
        })
        .await;
        for _ in 0..40 {
            let home_count = keys.iter().filter(|key| fleet.get_owner(key) == Some(11)).count();
            assert!(home_count <= keys.len() / 4, "{home_count} of {} entities are at home", keys.len());
            sleep(Duration::from_secs(1)).await;
        }
        survivor_keys.iter().for_each(|key| fleet.set_call_rate(key, 0.0));
        keys.iter().for_each(|key| fleet.set_call_rate(key, 2_000.0 / keys.len() as f64));
        assert_within(fleet, 15, "the return", is_every_entity_at_home).await;
    });
}

#[test]
fn failed_site_is_spread_evenly_and_spares_a_busy_host() {
    run_scenario(48, 8, async |fleet| {
        load_home_entities(fleet, 0, 3_800.0);
        sleep(Duration::from_secs(2)).await;
        (3..48).step_by(8).for_each(|index| fleet.crash_node(index));
        assert_within(fleet, 2, "the failover", is_converged).await;
        let counts = list_partition_counts(fleet);
        // The mean is 36.7.
        assert!(counts[0] == 32 && counts.iter().all(|&count| count <= 40), "{counts:?}");
    });
}

#[test]
fn restart_of_all_nodes_keeps_every_write() {
    run_scenario(9, 9, async |fleet| {
        (0..9).for_each(|index| fleet.crash_node(index));
        for index in 0..9 {
            fleet.start_node(index).await;
        }
        assert_within(fleet, 5, "the restart", is_converged).await;
        assert_eq!(list_partition_counts(fleet), [32; 9]);
    });
}

#[test]
fn sweep_claims_the_partitions_of_a_node_that_does_not_restart() {
    run_scenario(9, 9, async |fleet| {
        futures::future::join_all((0..9).map(|index| fleet.get_cluster(index).shut_down())).await;
        (0..9).for_each(|index| fleet.crash_node(index));
        for index in 0..8 {
            fleet.start_node(index).await;
        }
        assert_within(fleet, 8, "the restart", is_converged).await;
    });
}

#[test]
fn successor_fails_during_a_failover() {
    for delay_ms in [500, 800, 900, 1_000, 1_100] {
        run_scenario(9, 9, async |fleet| {
            fleet.crash_node(4);
            sleep(Duration::from_millis(delay_ms)).await;
            fleet.crash_node(5);
            assert_within(fleet, 6, "both failovers", is_converged).await;
        });
    }
}

#[test]
fn isolated_host_goes_on_with_a_new_log() {
    for site_count in [9, 1] {
        for (is_input_lost, is_output_lost) in [(true, true), (true, false), (false, true)] {
            run_scenario(9, site_count, async |fleet| {
                let mut unaffected = fleet.list_entities();
                unaffected.retain(|(_, owner)| *owner != Some(4));
                fleet.block_links(move |sender, recipient| {
                    sender != recipient && (is_output_lost && sender == 4 || is_input_lost && recipient == 4)
                });
                let is_replaced =
                    |fleet: &Fleet| list_owned_keys(fleet, 4).is_empty() && has_correct_routes(fleet, 0);
                assert_within(fleet, 15, "the failover", is_replaced).await;
                sleep(Duration::from_secs(8)).await;
                fleet.block_links(|_, _| false);
                assert_within(fleet, 8, "rejoining", is_converged).await;
                assert!(unaffected.iter().all(|(key, owner)| fleet.get_owner(key) == *owner));
                assert_within(fleet, 40, "rebalancing", |fleet| list_partition_counts(fleet) == [32; 9])
                    .await;
                assert_eq!(fleet.list_coordinators(0).len(), site_count);
            });
        }
    }
}

#[test]
fn partition_between_two_sites_moves_nothing() {
    run_scenario(16, 8, async |fleet| {
        let expected = fleet.list_entities();
        fleet.block_links(|sender, recipient| sender % 8 + recipient % 8 == 1);
        sleep(Duration::from_secs(20)).await;
        assert!(fleet.list_entities() == expected);
        fleet.crash_node(9);
        assert_within(fleet, 6, "routes crossing the partition", is_converged).await;
    });
}

#[test]
fn cluster_recovers_after_an_overload_of_all_nodes() {
    run_scenario(24, 8, async |fleet| {
        fleet.take_usage();
        for max_jitter_ms in [2_000, 20_000, 1_000] {
            fleet.set_jitter(Duration::from_millis(max_jitter_ms));
            sleep(Duration::from_secs(10)).await;
        }
        let request_count: u64 = fleet.take_usage().iter().map(|usage| usage.store_request_count).sum();
        assert!(request_count < 24 * 30 * 20, "{request_count} requests are over 20 per node and second");
        fleet.set_jitter(Duration::ZERO);
        assert_within(fleet, 15, "the recovery", is_converged).await;
        assert_within(fleet, 45, "one coordinator per site", |fleet| fleet.list_coordinators(0).len() == 8)
            .await;
    });
}

#[test]
fn hosts_of_a_large_cluster_reclaim_their_partitions_after_a_restart() {
    run_in_virtual_time(async {
        let mut fleet = Fleet::start(build_config(80, 8, 0)).await;
        let is_ready = |fleet: &Fleet| (0..80).all(|index| fleet.get_cluster(index).is_ready());
        assert_within(&fleet, 6, "the cold start", is_ready).await;
        sleep(Duration::from_secs(12)).await;
        let previous_entities = fleet.list_entities();
        (0..80).for_each(|index| fleet.crash_node(index));
        // A further host changes the sweep's assignment of nearly every partition of the default group.
        fleet.add_nodes(1, &[Role::Host, Role::Relay]).await;
        fleet.start_nodes(0..80).await;
        assert_within(&fleet, 15, "the restart", is_ready).await;
        let entities = fleet.list_entities();
        let moved_count = entities.iter().zip(&previous_entities).filter(|(new, old)| new != old).count();
        assert!(moved_count < entities.len() / 20, "{moved_count} of {} entities moved", entities.len());
    });
}

#[test]
fn second_process_supersedes_the_first() {
    for site_count in [9, 1] {
        run_scenario(9, site_count, async |fleet| {
            let first_process = fleet.get_cluster(4).clone();
            fleet.start_node(4).await;
            tokio::time::timeout(Duration::from_secs(5), first_process.wait_until_superseded())
                .await
                .unwrap();
            assert_within(fleet, 5, "the takeover", is_converged).await;
        });
    }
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
fn owner_fails_during_a_split() {
    for delay_ms in (50..500).step_by(50) {
        run_scenario(7, 7, async |fleet| {
            let key = &list_owned_keys(fleet, 3)[0];
            let target = PinTarget::Node(fleet.get_node_id(5));
            fleet.get_cluster(3).set_entity_pin(key, Some(target)).await.unwrap();
            sleep(Duration::from_millis(delay_ms)).await;
            fleet.crash_node(3);
            let is_placed = |fleet: &Fleet| fleet.get_owner(key) == Some(5) && is_converged(fleet);
            assert_within(fleet, 10, "the failover and the move", is_placed).await;
        });
    }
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
        fleet.crash_node(7);
        assert_within(fleet, 2, "the failover", is_converged).await;
        fleet.start_node(7).await;
        assert_within(fleet, 8, "the return", |fleet| fleet.get_owner(&key) == Some(7)).await;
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
        let result = fleet.get_cluster(0).refresh_route(&key, &Route::Unknown).await;
        assert_eq!(result, Err(RouteError::UnknownSite { site: "nowhere".into() }));
    });
}
