//! Failed links, large distances and uneven sites. Most nodes of the large sites have only the relay role, which saves time.

use std::time::Duration;

use pindb_cluster::{NodeState, Role};
use pindb_fleet_simulation::{Fleet, FleetConfig, run_in_virtual_time};
use tokio::time::sleep;

use crate::support::{
    assert_no_move, assert_within, build_config, get_relay_set, has_correct_routes, is_converged,
    is_every_entity_at_home, list_owned_keys,
};

const LARGE_SITE: usize = 60;

/// The first `site_host_count` nodes of each site have both roles. Node `i` is in site `i % site_sizes.len()`.
async fn start_sites(site_sizes: &[usize], site_host_count: usize, prepare: impl Fn(&Fleet)) -> Fleet {
    let site_count = site_sizes.len();
    let host_count = site_host_count * site_count;
    let mut fleet =
        Fleet::new(FleetConfig { writes_per_host_per_second: 5, ..build_config(host_count, site_count, 0) });
    fleet.define_nodes(host_count, &[Role::Host, Role::Relay]);
    let node_count = site_count * site_sizes.iter().max().unwrap();
    fleet.define_nodes(node_count - host_count, &[Role::Relay]);
    prepare(&fleet);
    fleet
        .start_nodes((0..node_count).filter(|index| index / site_count < site_sizes[index % site_count]))
        .await;
    assert_within(&fleet, 15, "the cold start", is_converged).await;
    // By then, each ensemble has its nearest relays.
    sleep(Duration::from_secs(12)).await;
    fleet
}

fn count_site_relays(fleet: &Fleet, host: usize, site: usize) -> usize {
    fleet.get_relays(host).into_iter().filter(|&relay| fleet.get_site(relay) == fleet.get_site(site)).count()
}

fn list_site_coordinators(fleet: &Fleet, observer: usize, site: usize) -> Vec<usize> {
    let coordinators = fleet.list_coordinators(observer).into_iter();
    coordinators.filter(|&index| fleet.get_site(index) == fleet.get_site(site)).collect()
}

/// Blocks both directions between the nodes for which `is_separated` holds in either order.
fn cut_links(fleet: &Fleet, is_separated: impl Fn(usize, usize) -> bool + Send + 'static) {
    fleet.block_links(move |sender, recipient| {
        is_separated(sender, recipient) || is_separated(recipient, sender)
    });
}

fn is_every_node_active(fleet: &Fleet, observer: usize) -> bool {
    fleet.get_cluster(observer).list_nodes().iter().all(|node| node.state == NodeState::Active)
}

async fn assert_store_requests_are_bounded(fleet: &Fleet, seconds: u64) {
    fleet.take_usage();
    sleep(Duration::from_secs(seconds)).await;
    let max_count = fleet.take_usage().iter().map(|usage| usage.store_request_count).max().unwrap();
    assert!(max_count < 20 * seconds, "a node sent {max_count} requests to the object store in {seconds} s");
}

#[test]
fn host_replaces_its_relays_while_large_sites_are_unreachable() {
    run_in_virtual_time(async {
        let mut fleet = start_sites(&[2, LARGE_SITE, 2, 2, 2, 2, LARGE_SITE], 2, |_| {}).await;
        let host = if fleet.list_coordinators(0).contains(&0) { 7 } else { 0 };
        let keys = list_owned_keys(&fleet, host);
        let is_unreachable = |node: usize| [1, 6].contains(&(node % 7));
        cut_links(&fleet, move |node, peer| node == host && is_unreachable(peer));
        let is_repaired = |fleet: &Fleet| {
            let relays = fleet.get_relays(host);
            relays.len() == 5 && !relays.into_iter().any(is_unreachable)
        };
        assert_within(&fleet, 4, "replacing the unreachable relays", is_repaired).await;
        for _ in 0..3 {
            let relay = fleet.get_relays(host)[0];
            fleet.crash_node(relay);
            let is_replaced =
                |fleet: &Fleet| is_repaired(fleet) && !get_relay_set(fleet, host).contains(&relay);
            assert_within(&fleet, 4, "replacing a failed relay", is_replaced).await;
            fleet.start_node(relay).await;
            sleep(Duration::from_secs(2)).await;
        }
        sleep(Duration::from_secs(12)).await;
        let relays = get_relay_set(&fleet, host);
        assert_store_requests_are_bounded(&fleet, 30).await;
        assert_eq!(get_relay_set(&fleet, host), relays, "a failed attempt has changed the ensemble");
        assert!(
            keys.iter().filter(|key| key.home_site().is_some()).any(|key| fleet.get_owner(key) == Some(host))
        );

        fleet.block_links(|_, _| false);
        let has_near_relays =
            |fleet: &Fleet| [1, 6].map(|site| count_site_relays(fleet, host, site)) == [1, 1];
        assert_within(&fleet, 35, "choosing the near sites again", has_near_relays).await;
    });
}

#[test]
fn host_finds_the_reachable_relays_of_its_only_site() {
    run_in_virtual_time(async {
        let fleet = start_sites(&[LARGE_SITE], 4, |_| {}).await;
        let coordinator = fleet.list_coordinators(0)[0];
        let host = (coordinator + 1) % 4;
        let reachable = Vec::from_iter(fleet.get_relays(host).into_iter().take(3).chain([coordinator]));
        cut_links(&fleet, move |node, peer| node == host && peer % 4 != 0 && !reachable.contains(&peer));
        let expected = fleet.list_entities();
        sleep(Duration::from_secs(2)).await;
        assert_within(&fleet, 40, "filling the ensemble", |fleet| fleet.get_relays(host).len() == 5).await;
        assert!(fleet.list_entities() == expected);
    });
}

async fn assert_coordinator_is_replaced(fleet: &Fleet, coordinator: usize, seconds: u64) {
    let (member, remote_node) = (if coordinator == 0 { 3 } else { 0 }, 2);
    let is_replaced = |fleet: &Fleet| {
        let coordinators = list_site_coordinators(fleet, member, 0);
        coordinators.len() == 1
            && coordinators[0] != coordinator
            && [member, remote_node].into_iter().all(|observer| is_every_node_active(fleet, observer))
    };
    assert_within(fleet, seconds, "replacing the coordinator", is_replaced).await;
}

#[test]
fn coordinator_without_links_to_other_sites_is_replaced_once() {
    for last_unreachable_site in [1, 2] {
        run_in_virtual_time(async {
            let fleet = start_sites(&[LARGE_SITE; 3], 2, |_| {}).await;
            let coordinators = fleet.list_coordinators(0);
            let coordinator = list_site_coordinators(&fleet, 0, 0)[0];
            let unreachable_sites = 3 - last_unreachable_site..3;
            cut_links(&fleet, move |node, peer| {
                node == coordinator && unreachable_sites.contains(&(peer % 3))
            });
            sleep(Duration::from_secs(3)).await;
            assert_coordinator_is_replaced(&fleet, coordinator, 7).await;
            sleep(Duration::from_secs(3)).await;
            let expected = fleet.list_coordinators(2);
            assert_eq!(expected.len(), coordinators.len());
            assert_store_requests_are_bounded(&fleet, 20).await;
            assert_eq!(fleet.list_coordinators(2), expected);
        });
    }
}

#[test]
fn coordinator_that_is_cut_off_from_the_start_is_replaced() {
    run_in_virtual_time(async {
        let mut fleet = start_sites(&[LARGE_SITE, 3, 3], 2, |_| {}).await;
        let nodes = Vec::from_iter(fleet.iter_running_nodes());
        nodes.iter().for_each(|&index| fleet.crash_node(index));
        let coordinator = 30;
        cut_links(&fleet, move |node, peer| node == coordinator && peer % 3 != 0);
        fleet.start_node(coordinator).await;
        sleep(Duration::from_secs(6)).await;
        fleet.start_nodes(nodes.into_iter().filter(|&index| index != coordinator)).await;
        let is_served = |fleet: &Fleet| is_converged(fleet) && fleet.get_relays(0).len() == 5;
        assert_within(&fleet, 25, "the restart", is_served).await;
        assert_coordinator_is_replaced(&fleet, coordinator, 1).await;
    });
}

#[test]
fn failed_link_between_a_coordinator_and_a_member_leaves_both_active() {
    for site_sizes in [[LARGE_SITE].as_slice(), &[LARGE_SITE, 3, 3], &[3, 3, 3], &[2, 2, 2]] {
        run_in_virtual_time(async {
            let fleet = start_sites(site_sizes, 2, |_| {}).await;
            let coordinator = list_site_coordinators(&fleet, 0, 0)[0];
            let member = if coordinator == 0 { site_sizes.len() } else { 0 };
            cut_links(&fleet, move |node, peer| (node, peer) == (coordinator, member));
            sleep(Duration::from_secs(12)).await;
            let has_down_node = |fleet: &Fleet| {
                let last_node = fleet.iter_running_nodes().last().unwrap();
                ![coordinator, member, last_node]
                    .into_iter()
                    .all(|observer| is_every_node_active(fleet, observer))
            };
            let down_time = fleet.wait_until(Duration::from_secs(20), has_down_node).await;
            assert_eq!(down_time, None, "a running node looks down");
            // A site of two has no third node that could take over.
            let expected_count = if site_sizes[0] == 2 { 2 } else { 1 };
            assert_eq!(list_site_coordinators(&fleet, member, 0).len(), expected_count);
        });
    }
}

/// Waits until the hosts outside site 0 serve every entity, and checks meanwhile that no host of site 0 has a quorum there.
async fn assert_partitions_leave_first_site(fleet: &Fleet, seconds: u64, observer: usize) {
    let is_inside = |index| fleet.get_site(index) == fleet.get_site(0);
    let has_left = |fleet: &Fleet| {
        for host in fleet.iter_running_nodes().filter(|&index| is_inside(index)) {
            assert!(count_site_relays(fleet, host, 0) <= 2, "host {host} has a quorum in its own site");
        }
        fleet.list_entities().iter().all(|(_, owner)| owner.is_some_and(|owner| !is_inside(owner)))
            && has_correct_routes(fleet, observer)
    };
    assert_within(fleet, seconds, "the site's failover", has_left).await;
}

#[test]
fn cut_off_site_loses_its_partitions_despite_an_outage_of_the_object_store() {
    run_in_virtual_time(async {
        let mut fleet = start_sites(&[LARGE_SITE, 4, 4, 4, 4], 4, |_| {}).await;
        let expected = list_site_coordinators(&fleet, 0, 0);
        fleet.set_store_failing(true);
        cut_links(&fleet, |node, peer| node % 5 == 0 && peer % 5 != 0);
        sleep(Duration::from_secs(5)).await;
        fleet.set_store_failing(false);
        assert_partitions_leave_first_site(&fleet, 10, 1).await;
        sleep(Duration::from_secs(10)).await;
        assert_partitions_leave_first_site(&fleet, 0, 1).await;
        assert_store_requests_are_bounded(&fleet, 15).await;
        assert_eq!(
            list_site_coordinators(&fleet, 0, 0),
            expected,
            "a site that is cut off needs no election"
        );
        (0..5 * LARGE_SITE).step_by(5).for_each(|index| fleet.crash_node(index));
        assert_no_move(&fleet, Duration::from_secs(5)).await;
    });
}

#[test]
fn cut_off_host_closes_a_log_that_the_other_sites_cannot() {
    run_in_virtual_time(async {
        let mut fleet = start_sites(&[LARGE_SITE, LARGE_SITE, 2], 2, |_| {}).await;
        [2, 5].into_iter().for_each(|index| fleet.crash_node(index));
        let has_three_remote_relays =
            |fleet: &Fleet| count_site_relays(fleet, 0, 1) == 3 && is_converged(fleet);
        assert_within(&fleet, 8, "replacing the third site", has_three_remote_relays).await;
        let relay = fleet.get_relays(0).into_iter().find(|relay| relay % 3 == 1 && *relay > 5).unwrap();
        // The third site returns only for the second, whose hosts need it.
        cut_links(&fleet, |node, peer| node % 3 == 0 && peer % 3 == 2);
        fleet.start_nodes([2, 5]).await;
        sleep(Duration::from_secs(25)).await;
        assert_eq!(count_site_relays(&fleet, 0, 1), 3);
        assert!(fleet.get_relays(0).contains(&relay));
        fleet.crash_node(relay);
        cut_links(&fleet, |node, peer| node % 3 == 0 && peer % 3 != 0);
        assert_partitions_leave_first_site(&fleet, 35, 1).await;
    });
}

#[test]
fn last_site_serves_again_once_the_lost_nodes_are_removed() {
    run_in_virtual_time(async {
        let mut fleet = start_sites(&[LARGE_SITE, 2, 2], 2, |_| {}).await;
        let (keys, lost_nodes) = (list_owned_keys(&fleet, 0), [1, 2, 4, 5]);
        lost_nodes.into_iter().for_each(|index| fleet.crash_node(index));
        assert_within(&fleet, 20, "closing the log", |fleet| list_owned_keys(fleet, 0).is_empty()).await;
        for index in lost_nodes {
            fleet.get_cluster(0).remove_node(&fleet.get_node_id(index)).await.unwrap();
        }
        let is_served = |fleet: &Fleet| keys.iter().all(|key| fleet.get_owner(key).is_some());
        assert_within(&fleet, 20, "serving the site's partitions", is_served).await;
    });
}

#[test]
fn no_host_loses_its_log_when_a_cut_off_site_returns() {
    for (outage_seconds, cut_seconds) in [(5, 10), (0, 3)] {
        run_in_virtual_time(async {
            let fleet = start_sites(&[LARGE_SITE, 4, 4, 4, 4], 4, Fleet::enable_handshakes).await;
            // An idle log changes its ensemble with a single put, which can overtake its recovery.
            fleet.set_writing(false);
            sleep(Duration::from_secs(11)).await;
            cut_links(&fleet, |node, peer| node % 5 == 0 && peer % 5 != 0);
            fleet.set_store_failing(true);
            sleep(Duration::from_secs(outage_seconds)).await;
            fleet.set_store_failing(false);
            sleep(Duration::from_secs(cut_seconds)).await;
            fleet.block_links(|_, _| false);
            assert_within(&fleet, 10, "rejoining", is_converged).await;
            sleep(Duration::from_secs(2)).await;
            let expected = fleet.get_cluster(1).list_failovers();
            assert!(
                expected.iter().all(|event| (0..4).any(|rank| event.host == fleet.get_node_id(5 * rank)))
            );
            assert_within(&fleet, 30, "the return", is_every_entity_at_home).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(fleet.get_cluster(1).list_failovers(), expected, "a host has lost its log");
        });
    }
}

#[test]
fn hosts_of_uneven_sites_have_five_relays() {
    for (site_sizes, expected) in [
        ([5, 1, 1], [[3, 1, 1], [4, 0, 1], [4, 1, 0]]),
        ([LARGE_SITE, LARGE_SITE, 1], [[2, 2, 1], [2, 2, 1], [3, 2, 0]]),
    ] {
        run_in_virtual_time(async {
            let fleet = start_sites(&site_sizes, 1, |_| {}).await;
            let counts = [0, 1, 2].map(|host| [0, 1, 2].map(|site| count_site_relays(&fleet, host, site)));
            assert_eq!(counts, expected, "the hosts have other relays");
        });
    }
}

#[test]
fn distant_host_connects_to_its_relays_and_gets_no_probation() {
    run_in_virtual_time(async {
        let prepare = |fleet: &Fleet| {
            fleet.enable_handshakes();
            fleet.set_site_distance(0, Duration::from_millis(250));
        };
        let mut fleet = start_sites(&[2, LARGE_SITE, LARGE_SITE], 2, prepare).await;
        for _ in 0..3 {
            assert_within(&fleet, 0, "connecting to the relays", |fleet| count_site_relays(fleet, 0, 0) == 1)
                .await;
            let relay = fleet.get_relays(0).into_iter().find(|&relay| relay > 5).unwrap();
            fleet.crash_node(relay);
            let is_replaced = |fleet: &Fleet| {
                !fleet.get_relays(0).contains(&relay)
                    && [1, 2].map(|site| count_site_relays(fleet, 0, site)) == [2, 2]
            };
            assert_within(&fleet, 3, "connecting to a new relay", is_replaced).await;
            let has_slow_node = |fleet: &Fleet| !fleet.get_cluster(1).list_slow_nodes().is_empty();
            assert_eq!(fleet.wait_until(Duration::from_secs(5), has_slow_node).await, None);
        }
        assert!(fleet.get_cluster(1).list_failovers().is_empty());
    });
}

#[test]
fn distant_coordinator_gets_standbys_after_its_restart() {
    run_in_virtual_time(async {
        let prepare = |fleet: &Fleet| fleet.set_site_distance(0, Duration::from_millis(270));
        let mut fleet = start_sites(&[1, LARGE_SITE, 1, 1, 1], 1, prepare).await;
        fleet.get_cluster(0).shut_down().await;
        fleet.crash_node(0);
        fleet.start_node(0).await;
        assert_within(&fleet, 40, "the return", is_every_entity_at_home).await;
        let has_standbys = |fleet: &Fleet| {
            list_owned_keys(fleet, 0).iter().all(|key| fleet.get_cluster(1).get_standby(key).is_some())
        };
        assert_within(&fleet, 20, "choosing the standbys", has_standbys).await;
    });
}

#[cfg(feature = "mutations")]
mod mutations {
    use pindb_protocol::Mutation;

    use super::*;

    #[test]
    #[should_panic(expected = "replacing the unreachable relays took over")]
    fn host_that_retries_a_failing_site_is_caught() {
        Mutation::set_active(Some(Mutation::RetryFailingSite));
        host_replaces_its_relays_while_large_sites_are_unreachable();
    }

    #[test]
    #[should_panic(expected = "replacing the coordinator took over")]
    fn site_that_keeps_a_cut_off_coordinator_is_caught() {
        Mutation::set_active(Some(Mutation::KeepCutOffCoordinator));
        coordinator_without_links_to_other_sites_is_replaced_once();
    }

    #[test]
    #[should_panic(expected = "a running node looks down")]
    fn site_that_keeps_two_coordinators_is_caught() {
        Mutation::set_active(Some(Mutation::KeepCutOffCoordinator));
        failed_link_between_a_coordinator_and_a_member_leaves_both_active();
    }

    #[test]
    #[should_panic(expected = "a running node looks down")]
    fn coordinator_that_trusts_its_own_link_is_caught() {
        Mutation::set_active(Some(Mutation::SkipForwardedPings));
        failed_link_between_a_coordinator_and_a_member_leaves_both_active();
    }

    #[test]
    #[should_panic(expected = "has a quorum in its own site")]
    fn limit_that_ignores_unreachable_sites_is_caught() {
        Mutation::set_active(Some(Mutation::LiftOwnSiteLimit));
        cut_off_site_loses_its_partitions_despite_an_outage_of_the_object_store();
    }

    #[test]
    #[should_panic(expected = "the site's failover took over")]
    fn cut_off_host_that_keeps_its_log_is_caught() {
        Mutation::set_active(Some(Mutation::KeepLogOfCutOffSite));
        cut_off_host_closes_a_log_that_the_other_sites_cannot();
    }

    #[test]
    #[should_panic(expected = "the hosts have other relays")]
    fn limit_that_leaves_vacancies_is_caught() {
        Mutation::set_active(Some(Mutation::CapEverySite));
        hosts_of_uneven_sites_have_five_relays();
    }

    #[test]
    #[should_panic(expected = "choosing the standbys took over")]
    fn distance_that_counts_as_congestion_is_caught() {
        Mutation::set_active(Some(Mutation::CountDistanceAsCongestion));
        distant_coordinator_gets_standbys_after_its_restart();
    }

    #[test]
    #[should_panic(expected = "took over")]
    fn timeout_that_omits_the_handshake_is_caught() {
        Mutation::set_active(Some(Mutation::IgnoreHandshakeTime));
        distant_host_connects_to_its_relays_and_gets_no_probation();
    }
}

#[test]
fn site_serves_alone_if_the_other_sites_have_too_few_nodes_to_take_over() {
    run_in_virtual_time(async {
        let mut fleet = start_sites(&[4, 2, 1], 4, |_| {}).await;
        let keys = list_owned_keys(&fleet, 0);
        [1, 2, 4].into_iter().for_each(|index| fleet.crash_node(index));
        sleep(Duration::from_secs(30)).await;
        assert!(keys.iter().all(|key| fleet.get_owner(key).is_some()));
    });
}

#[test]
fn restarted_site_serves_although_remote_nodes_that_are_no_relays_are_down() {
    run_in_virtual_time(async {
        let mut fleet = Fleet::new(build_config(6, 3, 0));
        fleet.define_nodes(6, &[Role::Host]);
        fleet.define_nodes(12, &[Role::Relay]);
        let main_nodes = (0..18).step_by(3);
        fleet.start_nodes(main_nodes.clone().chain([1, 2, 4, 5])).await;
        assert_within(&fleet, 15, "the cold start", |fleet| !list_owned_keys(fleet, 0).is_empty()).await;
        let keys = list_owned_keys(&fleet, 0);
        main_nodes.clone().chain([1, 2, 4, 5]).for_each(|index| fleet.crash_node(index));
        fleet.start_nodes(main_nodes).await;
        sleep(Duration::from_secs(60)).await;
        assert!(keys.iter().all(|key| fleet.get_owner(key).is_some()));
    });
}
