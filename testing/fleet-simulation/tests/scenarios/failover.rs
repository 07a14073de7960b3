//! Failures and restarts of hosts, coordinators and sites.

use std::time::Duration;

use pindb_cluster::{PinTarget, Role, Route};
use pindb_fleet_simulation::{Fleet, FleetConfig, run_in_virtual_time};
use pindb_protocol::EntityKey;
use tokio::time::sleep;

use crate::support::{
    assert_within, build_config, has_correct_routes, is_converged, is_every_entity_at_home, list_owned_keys,
    list_partition_counts, load_home_entities, run_at_both_thresholds, run_configured_scenario, run_scenario,
};

fn build_config_without_standbys(host_count: usize, site_count: usize) -> FleetConfig {
    FleetConfig { standby_hosts: 0, ..build_config(host_count, site_count, 0) }
}

fn find_standby(fleet: &Fleet, key: &EntityKey) -> Option<usize> {
    let (node_id, _) = fleet.get_cluster(0).get_standby(key)?;
    fleet.iter_running_nodes().find(|&index| fleet.get_node_id(index) == node_id)
}

fn are_standbys_ready(fleet: &Fleet) -> bool {
    let statuses = fleet.iter_running_nodes().map(|index| fleet.get_cluster(index).get_standby_status());
    statuses.map(|status| status.ready_partition_count).sum::<usize>()
        == fleet.get_cluster(0).count_partitions()
}

#[test]
fn standbys_in_other_sites_take_over_after_a_crash_or_a_shutdown() {
    run_scenario(27, 3, async |fleet| {
        for (host, is_planned) in [(4, false), (7, true)] {
            // A partition that is returning home has no standby for a few seconds.
            assert_within(fleet, 30, "the return", is_every_entity_at_home).await;
            assert_within(fleet, 20, "seeding the standbys", are_standbys_ready).await;
            sleep(Duration::from_secs(1)).await;
            let keys = list_owned_keys(fleet, host);
            let standbys = Vec::from_iter(keys.iter().map(|key| find_standby(fleet, key)));
            assert!(standbys.iter().all(|standby| fleet.get_site(standby.unwrap()) != fleet.get_site(host)));
            if is_planned {
                fleet.get_cluster(host).shut_down().await;
            }
            fleet.crash_node(host);
            assert_within(fleet, 2, "the takeover", is_converged).await;
            assert_eq!(Vec::from_iter(keys.iter().map(|key| fleet.get_owner(key))), standbys);
            if !is_planned {
                assert_eq!(list_partition_counts(fleet).iter().filter(|&&count| count == 36).count(), 8);
            }
        }
    });
}

#[test]
fn a_standby_that_fails_with_its_owner_is_replaced_before_the_log_is_closed() {
    run_scenario(9, 9, async |fleet| {
        let keys = list_owned_keys(fleet, 4);
        // A relay that fails too can delay the recovery itself.
        let mut standbys = keys.iter().filter_map(|key| find_standby(fleet, key));
        let standby = standbys.find(|standby| !fleet.get_relays(4).contains(standby)).unwrap();
        fleet.set_store_latency(Duration::from_millis(5));
        // Neither host refuses a connection, so only a timeout shows that the standby is lost.
        fleet.block_links(move |sender, recipient| {
            [4, standby].iter().any(|&lost| (lost == sender) != (lost == recipient))
        });
        let count_moved = |fleet: &Fleet| {
            keys.iter().filter(|key| fleet.get_owner(key).is_some_and(|owner| owner != 4)).count()
        };
        assert_within(fleet, 2, "the first claim", |fleet| count_moved(fleet) > 0).await;
        let is_complete = |fleet: &Fleet| count_moved(fleet) == keys.len();
        assert!(fleet.wait_until(Duration::from_millis(120), is_complete).await.is_some());
    });
}

#[test]
fn failover_without_standbys_spreads_partitions_over_the_site() {
    run_configured_scenario(build_config_without_standbys(27, 3), async |fleet| {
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

#[test]
fn entities_leave_a_site_without_spare_capacity_until_it_has_some() {
    run_at_both_thresholds(16, 8, async |fleet, scale| {
        // The surviving host is just below its threshold.
        let keys = load_home_entities(fleet, 3, 3_200.0 * scale);
        let survivor_keys = load_home_entities(fleet, 11, 3_200.0 * scale);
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
        keys.iter().for_each(|key| fleet.set_call_rate(key, 2_000.0 * scale / keys.len() as f64));
        assert_within(fleet, 15, "the return", is_every_entity_at_home).await;
    });
}

#[test]
fn failed_site_is_spread_evenly_and_spares_a_busy_host() {
    for config in [build_config_without_standbys(48, 8), build_config(48, 8, 0)] {
        run_configured_scenario(config, async |fleet| {
            load_home_entities(fleet, 0, 3_800.0);
            sleep(Duration::from_secs(2)).await;
            (3..48).step_by(8).for_each(|index| fleet.crash_node(index));
            assert_within(fleet, 2, "the failover", is_converged).await;
            let counts = list_partition_counts(fleet);
            // The mean is 36.7.
            assert!(counts[0] == 32 && counts.iter().all(|&count| count <= 40), "{counts:?}");
        });
    }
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
fn hosts_of_a_small_cluster_reclaim_their_partitions_although_a_host_is_missing() {
    run_scenario(9, 9, async |fleet| {
        // The failover makes the owners differ from those that the sweep would choose.
        fleet.crash_node(8);
        assert_within(fleet, 2, "the failover", is_converged).await;
        sleep(Duration::from_secs(4)).await;
        let expected = fleet.list_entities();
        (0..8).for_each(|index| fleet.crash_node(index));
        fleet.start_nodes(0..8).await;
        // The silent coordinator of the ninth site takes `cluster.node_timeout_ms` of this.
        assert_within(fleet, 4, "the restart", is_converged).await;
        assert!(fleet.list_entities() == expected);
    });
}

/// The registrations of 0.2.0 name no partitions either.
#[test]
fn sparse_calls_do_not_postpone_the_claims_of_unregistered_partitions_after_a_restart() {
    run_in_virtual_time(async {
        let mut fleet = Fleet::start(build_config(6, 6, 0)).await;
        fleet.set_writing(false);
        let is_ready = |fleet: &Fleet| (0..6).all(|index| fleet.get_cluster(index).is_ready());
        assert_within(&fleet, 6, "the cold start", is_ready).await;
        (0..6).for_each(|index| fleet.crash_node(index));
        fleet.start_nodes(0..6).await;
        let look_up_routes = async {
            for index in 0.. {
                let key = EntityKey::new("Flight", &index.to_string()).unwrap();
                let cluster = fleet.get_cluster(0).clone();
                tokio::spawn(async move {
                    let start_time = tokio::time::Instant::now();
                    while matches!(cluster.get_route(&key), Route::Unknown) {
                        _ = cluster.refresh_route(&key, &Route::Unknown, start_time).await;
                        sleep(Duration::from_millis(50)).await;
                    }
                });
                sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::select! {
            biased;
            () = assert_within(&fleet, 8, "the restart", is_ready) => {}
            () = look_up_routes => {}
        }
    });
}

#[test]
fn site_replaces_a_failed_coordinator_before_the_node_timeout() {
    run_scenario(12, 3, async |fleet| {
        let coordinator = fleet.list_coordinators(0)[0];
        fleet.crash_node(coordinator);
        let timeout = Duration::from_millis(1_400);
        let observer = (coordinator + 1) % 12;
        let is_replaced = |fleet: &Fleet| {
            fleet
                .list_coordinators(observer)
                .iter()
                .any(|&index| index != coordinator && index % 3 == coordinator % 3)
        };
        assert!(fleet.wait_until(timeout, is_replaced).await.is_some());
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
        println!("{:.1} requests per node and second", request_count as f64 / (24.0 * 30.0));
        assert!(request_count < 24 * 30 * 20, "{request_count} requests are over 20 per node and second");
        fleet.set_jitter(Duration::ZERO);
        assert_within(fleet, 15, "the recovery", is_converged).await;
        assert_within(fleet, 45, "one coordinator per site", |fleet| fleet.list_coordinators(0).len() == 8)
            .await;
    });
}

#[test]
fn standbys_back_off_while_the_object_store_is_throttled() {
    run_scenario(9, 9, async |fleet| {
        fleet.limit_store_gets(4);
        sleep(Duration::from_secs(70)).await;
        fleet.take_usage();
        sleep(Duration::from_secs(20)).await;
        let request_count: u64 = fleet.take_usage().iter().map(|usage| usage.store_request_count).sum();
        assert!(request_count < 9 * 20 * 30, "{request_count} requests are over 30 per node and second");
        fleet.limit_store_gets(5_500);
        assert_within(fleet, 90, "catching up", are_standbys_ready).await;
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
fn calls_that_wait_for_a_restarting_cluster_share_their_reads() {
    const CALL_COUNT: u64 = 5000;
    run_scenario(6, 6, async |fleet| {
        (0..6).for_each(|index| fleet.crash_node(index));
        fleet.start_nodes(0..6).await;
        fleet.take_usage();
        for (site, exists) in [(fleet.get_site(1), true), ("nowhere".into(), false)] {
            let key = EntityKey::new("Flight", &format!("site:{site}:1")).unwrap();
            let calls = (0..CALL_COUNT).map(|_| {
                fleet.get_cluster(0).refresh_route(&key, &Route::Unknown, tokio::time::Instant::now())
            });
            assert!(futures::future::join_all(calls).await.iter().all(|result| result.is_ok() == exists));
        }
        let request_count = fleet.take_usage()[0].store_request_count;
        assert!(request_count < CALL_COUNT / 20, "{request_count} requests to the object store");
        assert_within(fleet, 4, "the restart", is_converged).await;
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
