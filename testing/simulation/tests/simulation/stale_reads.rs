//! Reads with bounded staleness, through the production router, replicas and snapshots.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use pindb_simulation::{Catalog, RuntimeSettings, Settings, World, run_stale_read_seed};

use crate::support::*;

const CATALOG: Catalog = Catalog::ALL[0];
const MAX_STALENESS_MS: u64 = 4000;

#[test]
fn reads_keep_l1_to_l4_through_random_faults() {
    let mut counter_names = BTreeSet::new();
    for seed in 0..8 {
        let report = run_stale_read_seed(seed);
        assert_eq!(
            report.violation, None,
            "replay with `pindb-simulation --stale-reads --seed {seed} --trace info`"
        );
        counter_names.extend(report.counters.into_keys());
    }
    for name in [
        "replica_reads",
        "snapshot_reads",
        "stale_reads_on_writers",
        "outdated_replica_misses",
        "min_sequence_replica_misses",
        "incomplete_replica_misses",
        "unreached_min_sequences",
        "catalog_deletions",
        "closed_logs",
        "releases",
        "upgrades",
    ] {
        assert!(counter_names.contains(name), "no seed has {name}");
    }
}

#[test]
fn seed_replays_exactly() {
    assert_eq!(run_stale_read_seed(100), run_stale_read_seed(100));
}

fn create_settings() -> Settings {
    let runtime =
        RuntimeSettings { host: Default::default(), request_memory_bytes: 256 << 20, read_fraction: 0.0 };
    Settings { runtime: Some(runtime), has_call_routers: true, ..create_eager_settings() }
}

/// Returns the write's sequence.
async fn write_until_confirmed(world: &World) -> u64 {
    loop {
        match CATALOG.write_rows(&world.simulator, 0..2).await {
            Ok(sequence) => return sequence,
            Err(_) => sleep_ms(10).await,
        }
    }
}

async fn read_on_nodes(world: &World, node_indexes: &[usize]) -> Vec<Option<u64>> {
    let read = async |index: &usize| {
        CATALOG.read_rows(&world.simulator, &world.get_process(*index), MAX_STALENESS_MS, 0, 0..2).await
    };
    join_all(node_indexes.iter().map(read)).await
}

/// Gives each host that is neither the owner nor one of its relays a replica, and returns those hosts.
async fn create_replicas(world: &World) -> Vec<usize> {
    write_until_confirmed(world).await;
    let (owner, _, relays) = world.find_owner(&CATALOG.get_key()).unwrap();
    let hosts = world.list_nodes_except(&[relays, vec![owner]].concat());
    read_on_nodes(world, &hosts).await;
    sleep_ms(200).await;
    assert!(!hosts.is_empty());
    assert_eq!(world.measure_replicas().0, hosts.len() as u64);
    hosts
}

async fn measure_slowest_write(world: &World) -> Duration {
    let mut max_duration = Duration::ZERO;
    for _ in 0..100 {
        let start_time = world.simulator.get_time();
        CATALOG.write_rows(&world.simulator, 0..2).await.unwrap();
        max_duration = max_duration.max(world.simulator.get_time() - start_time);
        sleep_ms(20).await;
    }
    max_duration
}

#[test]
fn no_write_or_garbage_collection_waits_for_a_paused_replica() {
    check_scenario_once(0, create_settings(), async |world, _| {
        *world.traffic.lock() = None;
        write_until_confirmed(world).await;
        let expected_duration = measure_slowest_write(world).await;
        let hosts = create_replicas(world).await;
        hosts.iter().for_each(|index| world.get_process(*index).set_paused(true));
        let deletion_count = world.simulator.get_count("deleted_objects");
        assert!(measure_slowest_write(world).await <= expected_duration);
        assert!(world.simulator.get_count("deleted_objects") > deletion_count);
    });
}

#[test]
fn replicas_answer_during_a_failover_that_does_not_wait_for_them() {
    check_scenario_once(0, create_settings(), async |world, _| {
        *world.traffic.lock() = None;
        let hosts = create_replicas(world).await;
        let (simulator, old_sequence) = (&world.simulator, read_on_nodes(world, &hosts).await[0]);
        let (start_time, replica_read_count) = (simulator.get_time(), simulator.get_count("replica_reads"));
        // These hosts can neither pull from the next owner nor be asked to drop their replicas.
        world.isolate_nodes(&hosts);
        world.cut_power(world.find_owner(&CATALOG.get_key()).unwrap().0);
        let new_sequence = write_until_confirmed(world).await;
        assert!(old_sequence.is_some_and(|sequence| sequence < new_sequence));
        assert_eq!(read_on_nodes(world, &hosts).await, vec![old_sequence; hosts.len()]);
        assert_eq!(simulator.get_count("replica_reads"), replica_read_count + hosts.len() as u64);

        tokio::time::sleep(start_time + Duration::from_millis(MAX_STALENESS_MS) - simulator.get_time()).await;
        assert_eq!(read_on_nodes(world, &hosts).await, vec![None; hosts.len()]);
        world.clear_faults();
        while read_on_nodes(world, &hosts).await != vec![Some(new_sequence); hosts.len()] {
            sleep_ms(100).await;
        }
    });
}

#[test]
pub fn superseded_owner_answers_no_read_past_its_bound() {
    check_scenario_once(0, create_settings(), async |world, _| {
        *world.traffic.lock() = None;
        let old_sequence = write_until_confirmed(world).await;
        let (owner, ..) = world.find_owner(&CATALOG.get_key()).unwrap();
        assert_eq!(read_on_nodes(world, &[owner]).await, [Some(old_sequence)]);
        world.get_process(owner).set_paused(true);
        sleep_ms(2000).await;
        write_until_confirmed(world).await;
        sleep_ms(MAX_STALENESS_MS + 1).await;
        world.isolate_nodes(&[owner]);
        world.get_process(owner).set_paused(false);
        assert_eq!(read_on_nodes(world, &[owner]).await, [None]);
    });
}
