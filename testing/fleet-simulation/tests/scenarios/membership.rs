//! The list of nodes after restarts.

use std::time::Duration;

use pindb_cluster::NodeState;
use pindb_fleet_simulation::Fleet;
use tokio::time::sleep;

use crate::support::run_scenario;

async fn assert_states(fleet: &Fleet, expected_states: &[NodeState]) {
    for observer in fleet.iter_running_nodes() {
        let nodes = fleet.get_cluster(observer).list_all_nodes().await;
        assert_eq!(Vec::from_iter(nodes.iter().map(|node| node.state)), expected_states, "node {observer}");
    }
}

#[test]
fn a_dead_node_is_listed_after_a_restart_of_all_nodes_until_it_is_removed() {
    run_scenario(7, 7, async |fleet| {
        fleet.crash_node(6);
        sleep(Duration::from_secs(30)).await;
        (0..6).for_each(|index| fleet.crash_node(index));
        fleet.start_nodes(0..6).await;
        sleep(Duration::from_secs(15)).await;
        assert_states(fleet, &[[NodeState::Active; 6].as_slice(), &[NodeState::Down]].concat()).await;
        fleet.get_cluster(0).remove_node(&fleet.get_node_id(6)).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        assert_states(fleet, &[NodeState::Active; 6]).await;
    });
}

#[test]
fn every_node_is_active_after_a_coordinator_restarts_in_another_site() {
    for site_count in [3, 6] {
        run_scenario(6, site_count, async |fleet| {
            let coordinator = fleet.list_coordinators(0)[0];
            fleet.set_site(coordinator, "new-site".into());
            for index in [coordinator, coordinator].into_iter().chain(0..6) {
                fleet.crash_node(index);
                fleet.start_node(index).await;
                sleep(Duration::from_secs(10)).await;
                assert_states(fleet, &[NodeState::Active; 6]).await;
            }
        });
    }
}
