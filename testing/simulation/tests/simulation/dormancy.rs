//! Random faults while entities and deleted names move between memory and dormant layers.

use pindb_simulation::run_dormancy_seed;

fn check_seeds(seed_count: u64, has_runtime: bool) {
    let (option, mut restore_count) = (if has_runtime { " --runtime" } else { "" }, 0);
    for seed in 0..seed_count {
        let report = run_dormancy_seed(seed, has_runtime);
        assert_eq!(report.violation, None, "replay with `pindb-simulation --dormancy{option} --seed {seed}`");
        restore_count += report.counters.get("dormant_restores").unwrap_or(&0);
    }
    assert!(restore_count > 10 * seed_count, "restore_count is {restore_count}");
}

#[test]
fn dormant_entities_survive_random_faults() {
    check_seeds(40, false);
}

#[test]
fn dormant_deletions_repeat_no_sequence_and_no_request() {
    check_seeds(12, true);
}

/// When this test was written, the seed damaged the disk cache under a key store that was paged in on demand.
#[test]
fn a_simulated_turn_waits_for_no_page() {
    assert_eq!(run_dormancy_seed(144, true).violation, None);
}
