//! Runs scenarios, and waits for their conditions.

use std::collections::BTreeSet;
use std::time::Duration;

use pindb_fleet_simulation::{Fleet, FleetConfig, run_in_virtual_time};
use pindb_protocol::EntityKey;
use tokio::time::sleep;

const SEED_COUNT: u64 = 3;
/// The `saturation_percent` for which the scenarios state their call rates.
const REFERENCE_PERCENT: u8 = 85;

pub fn build_config(host_count: usize, site_count: usize, seed: u64) -> FleetConfig {
    FleetConfig {
        host_count,
        site_count,
        entities_per_host: 32,
        writes_per_host_per_second: 20,
        standby_hosts: pindb_cluster::ClusterConfig::default().standby_hosts,
        saturation_percent: pindb_cluster::ClusterConfig::default().saturation_percent,
        has_three_buckets: false,
        seed,
    }
}

/// Runs `scenario` on a converged fleet, once for each seed.
pub fn run_scenario(host_count: usize, site_count: usize, scenario: impl AsyncFn(&mut Fleet)) {
    run_configured_scenario(build_config(host_count, site_count, 0), scenario);
}

/// Runs `scenario` at the default `saturation_percent` and at `REFERENCE_PERCENT`, with the factor for its call rates.
pub fn run_at_both_thresholds(host_count: usize, site_count: usize, scenario: impl AsyncFn(&mut Fleet, f64)) {
    for saturation_percent in [pindb_cluster::ClusterConfig::default().saturation_percent, REFERENCE_PERCENT]
    {
        let config = FleetConfig { saturation_percent, ..build_config(host_count, site_count, 0) };
        let scale = f64::from(saturation_percent) / f64::from(REFERENCE_PERCENT);
        run_configured_scenario(config, async |fleet| scenario(fleet, scale).await);
    }
}

pub fn run_configured_scenario(config: FleetConfig, scenario: impl AsyncFn(&mut Fleet)) {
    for seed in 0..SEED_COUNT {
        run_in_virtual_time(async {
            let mut fleet = Fleet::start(FleetConfig { seed, ..config.clone() }).await;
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

pub async fn assert_within(fleet: &Fleet, seconds: u64, event: &str, condition: impl FnMut(&Fleet) -> bool) {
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

pub async fn assert_no_move(fleet: &Fleet, period: Duration) {
    let expected = fleet.count_opened_partitions();
    sleep(period).await;
    assert_eq!(fleet.count_opened_partitions(), expected, "a partition has moved");
}

pub fn has_correct_routes(fleet: &Fleet, observer: usize) -> bool {
    fleet.get_cluster(observer).is_ready()
        && fleet.list_entities().iter().all(|(key, _)| fleet.is_route_correct(observer, key))
}

pub fn is_converged(fleet: &Fleet) -> bool {
    fleet.iter_running_nodes().all(|index| has_correct_routes(fleet, index))
}

pub fn list_partition_counts(fleet: &Fleet) -> Vec<usize> {
    let observer = fleet.iter_running_nodes().next().unwrap();
    fleet.get_cluster(observer).list_nodes().iter().map(|node| node.partition_count).collect()
}

pub fn is_every_entity_at_home(fleet: &Fleet) -> bool {
    fleet.list_entities().iter().all(|(key, owner)| {
        owner.is_some_and(|owner| key.home_site().is_none_or(|site| site == fleet.get_site(owner).as_str()))
    })
}

pub fn list_owned_keys(fleet: &Fleet, index: usize) -> Vec<EntityKey> {
    fleet.list_entities().into_iter().filter(|(_, owner)| *owner == Some(index)).map(|(key, _)| key).collect()
}

pub fn get_relay_set(fleet: &Fleet, index: usize) -> BTreeSet<usize> {
    fleet.get_relays(index).into_iter().collect()
}

/// Divides `calls_per_second` among the host's entities that have a home site, and returns them.
pub fn load_home_entities(fleet: &Fleet, index: usize, calls_per_second: f64) -> Vec<EntityKey> {
    let mut keys = list_owned_keys(fleet, index);
    keys.retain(|key| key.home_site().is_some());
    keys.iter().for_each(|key| fleet.set_call_rate(key, calls_per_second / keys.len() as f64));
    keys
}
