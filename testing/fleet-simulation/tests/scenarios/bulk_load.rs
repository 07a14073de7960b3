//! Loads that create entities, on machines whose speeds differ.

use std::time::Duration;

use pindb_fleet_simulation::Fleet;
use pindb_protocol::EntityKey;
use tokio::time::sleep;

use crate::support::{assert_within, list_partition_counts, load_home_entities, run_scenario};

const HOST_COUNT: usize = 16;
const SITE_COUNT: usize = 4;
/// The calls per second that take all of a host's cores.
const MAX_CALL_RATE: f64 = 4_000.0;
const CALLS_PER_LOADER: f64 = 60_000.0;
const STEP: Duration = Duration::from_millis(200);

fn get_stolen_fraction(index: usize) -> f64 {
    0.5 * (index * 7 % HOST_COUNT) as f64 / HOST_COUNT as f64
}

/// A closed loop over the entities that one host owned at the start.
struct Loader {
    keys: Vec<EntityKey>,
    call_count: f64,
}

/// Returns the rate of each of a loader's entities. A host serves the entities of all unfinished loaders equally fast, and a
/// loader waits for its slowest host.
fn compute_entity_rates(fleet: &Fleet, loaders: &[Loader]) -> Vec<f64> {
    let list_owners = |loader: &Loader| Vec::from_iter(loader.keys.iter().map(|key| fleet.get_owner(key)));
    let owners = Vec::from_iter(loaders.iter().map(list_owners));
    let mut entity_counts = [0.0; HOST_COUNT];
    owners.iter().flatten().flatten().for_each(|&owner| entity_counts[owner] += 1.0);
    let get_rate = |owner: &Option<usize>| {
        owner.map_or(0.0, |owner| MAX_CALL_RATE * (1.0 - get_stolen_fraction(owner)) / entity_counts[owner])
    };
    owners.iter().map(|owners| owners.iter().map(get_rate).fold(f64::INFINITY, f64::min)).collect()
}

#[test]
fn bulk_load_in_a_closed_loop_moves_nothing() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        sleep(Duration::from_secs(10)).await;
        fleet.set_creation_fraction(1.0);
        (0..HOST_COUNT).for_each(|index| fleet.set_stolen_fraction(index, get_stolen_fraction(index)));
        let create_loader = |index| Loader { keys: load_home_entities(fleet, index, 0.0), call_count: 0.0 };
        let mut loaders = Vec::from_iter((0..HOST_COUNT).map(create_loader));
        let opened_count = fleet.count_opened_partitions();
        while !loaders.is_empty() {
            for (rate, loader) in std::iter::zip(compute_entity_rates(fleet, &loaders), &mut loaders) {
                loader.call_count += rate * loader.keys.len() as f64 * STEP.as_secs_f64();
                let rate = if loader.call_count < CALLS_PER_LOADER { rate } else { 0.0 };
                loader.keys.iter().for_each(|key| fleet.set_call_rate(key, rate));
            }
            loaders.retain(|loader| loader.call_count < CALLS_PER_LOADER);
            sleep(STEP).await;
        }
        let (move_count, counts) =
            (fleet.count_opened_partitions() - opened_count, list_partition_counts(fleet));
        assert_eq!(move_count, 0, "the bulk load moved partitions, and left the counts {counts:?}");
    });
}

#[test]
fn host_that_refuses_creations_is_relieved() {
    run_scenario(HOST_COUNT, SITE_COUNT, async |fleet| {
        sleep(Duration::from_secs(10)).await;
        fleet.set_creation_fraction(1.0);
        load_home_entities(fleet, 5, 1.2 * MAX_CALL_RATE);
        assert_within(fleet, 4, "the relief", |fleet| fleet.get_idle_fraction(5) >= 0.25).await;
    });
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "the bulk load moved partitions")]
fn host_that_takes_a_bulk_load_for_an_overload_is_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::MoveDuringBulkLoad));
    bulk_load_in_a_closed_loop_moves_nothing();
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "the relief took over")]
fn host_that_ignores_refused_creations_is_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::IgnoreBulkLoadRefusals));
    host_that_refuses_creations_is_relieved();
}
