//! Moves and splits wait while the object store fails.

use std::time::Duration;

use pindb_fleet_simulation::Fleet;
use tokio::time::sleep;

use crate::support::{assert_within, is_converged, is_every_entity_at_home, list_owned_keys, run_scenario};

async fn assert_served_while_puts_fail(fleet: &Fleet) {
    fleet.set_puts_failing(true);
    let has_unserved_entity = |fleet: &Fleet| fleet.list_entities().iter().any(|(_, owner)| owner.is_none());
    assert_eq!(fleet.wait_until(Duration::from_secs(90), has_unserved_entity).await, None);
    fleet.set_puts_failing(false);
}

#[test]
fn partitions_return_home_only_once_puts_succeed() {
    run_scenario(6, 6, async |fleet| {
        fleet.crash_node(5);
        assert_within(fleet, 5, "the failover", is_converged).await;
        fleet.set_writing(false);
        sleep(Duration::from_secs(15)).await;
        fleet.start_node(5).await;
        sleep(Duration::from_secs(3)).await;
        assert_served_while_puts_fail(fleet).await;
        fleet.set_writing(true);
        assert_within(fleet, 30, "the return", is_every_entity_at_home).await;
    });
}

#[test]
fn a_partition_is_split_only_once_puts_succeed() {
    run_scenario(6, 6, async |fleet| {
        fleet.set_writing(false);
        sleep(Duration::from_secs(15)).await;
        let partition_count = fleet.get_cluster(0).count_partitions();
        let (keys, cluster) = (list_owned_keys(fleet, 2), fleet.get_cluster(0));
        let hot_keys =
            keys.windows(2).find(|keys| cluster.get_partition(&keys[0]) == cluster.get_partition(&keys[1]));
        hot_keys.unwrap().iter().for_each(|key| fleet.set_call_rate(key, 3_000.0));
        assert_served_while_puts_fail(fleet).await;
        fleet.set_writing(true);
        let is_split = |fleet: &Fleet| fleet.get_cluster(0).count_partitions() > partition_count;
        assert_within(fleet, 40, "the split", is_split).await;
    });
}

#[test]
fn a_moved_partition_is_not_served_until_its_epoch_record_names_the_claim() {
    run_scenario(6, 6, async |fleet| {
        fleet.crash_node(5);
        assert_within(fleet, 5, "the failover", is_converged).await;
        fleet.set_epoch_puts_failing(true);
        fleet.start_node(5).await;
        sleep(Duration::from_secs(40)).await;
        assert_eq!(list_owned_keys(fleet, 5), []);
        assert!(fleet.list_entities().iter().any(|(_, owner)| owner.is_none()), "no move has begun");
        fleet.set_epoch_puts_failing(false);
        assert_within(fleet, 40, "the return", is_every_entity_at_home).await;
    });
}
