//! A cluster with three buckets, one of which fails.

use std::time::Duration;

use pindb_simulation::{BucketFault, Settings, run_bucket_seed, run_scenario};

use crate::support::*;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Outage(BucketFault),
    Wipe,
}

/// Returns the durations of two consecutive failovers, and the run's numbers of puts and gets.
fn run_failovers(seed: u64, has_three_buckets: bool, fault: Option<Fault>) -> ([Duration; 2], [u64; 2]) {
    let mut durations = [Duration::ZERO; 2];
    let settings = Settings { node_count: 7, has_three_buckets, ..Settings::default() };
    let report = run_scenario(seed, settings, async |world| {
        world.wait_until_ready().await;
        world.wait_until_available().await;
        sleep_ms(8000).await;
        match fault {
            Some(Fault::Outage(fault)) => world.fail_bucket(fault, || seed as usize % 3),
            Some(Fault::Wipe) => world.buckets.wipe_bucket(seed as usize % 3).await,
            None => {}
        }
        for duration in &mut durations {
            sleep_ms(15_000 + seed * 137).await;
            world.destroy_node(Target::find(world).owner.node_index);
            *duration = world.wait_until_available().await;
        }
    });
    assert_eq!(report.violation, None, "seed {seed} with {fault:?}");
    (durations, ["bucket_puts", "bucket_gets"].map(|name| report.counters[name]))
}

const FAULTS: [Option<Fault>; 5] = [
    None,
    Some(Fault::Outage(BucketFault::Errors)),
    Some(Fault::Outage(BucketFault::Hang)),
    Some(Fault::Outage(BucketFault::Slow)),
    Some(Fault::Wipe),
];

#[test]
fn failovers_go_on_while_any_one_bucket_fails() {
    for (seed, fault) in (0..3).flat_map(|seed| FAULTS.map(|fault| (seed, fault))) {
        let (durations, _) = run_failovers(seed, true, fault);
        assert!(
            durations.iter().all(|duration| duration.as_millis() <= 2000),
            "{seed}, {fault:?}: {durations:?}"
        );
    }
}

#[test]
#[ignore = "prints the figures of docs/internals/three-buckets.md"]
fn measure_failovers_and_requests() {
    for (has_three_buckets, fault) in [(false, None)].into_iter().chain(FAULTS.map(|fault| (true, fault))) {
        let runs: Vec<_> = (0..21).map(|seed| run_failovers(seed, has_three_buckets, fault)).collect();
        let mut durations: Vec<_> = runs.iter().flat_map(|run| run.0).collect();
        durations.sort();
        let [put_count, get_count] =
            [0, 1].map(|index| runs.iter().map(|run| run.1[index]).sum::<u64>() / 21);
        println!(
            "has_three_buckets {has_three_buckets}, {fault:?}: median {:?}, maximum {:?}, {put_count} puts, {get_count} gets",
            durations[21], durations[41]
        );
    }
}

#[test]
fn random_faults_break_no_promise_while_one_bucket_fails() {
    let mut missing_names = vec![
        "fault_bucket_wipe",
        "replaced_buckets",
        "preempted_rounds",
        "closed_logs",
        "splits",
        "compactions",
        "deleted_objects",
    ];
    // Only about one seed in ten has a split.
    for seed in 0..200 {
        let report = run_bucket_seed(seed, false);
        assert_eq!(report.violation, None, "replay with `pindb-simulation --three-buckets --seed {seed}`");
        missing_names.retain(|name| !report.counters.contains_key(name));
        if seed >= 19 && missing_names.is_empty() {
            break;
        }
    }
    assert!(missing_names.is_empty(), "no seed has {missing_names:?}");
    assert_eq!(run_bucket_seed(0, false), run_bucket_seed(0, false));
}
