use std::collections::BTreeSet;

use pindb_simulation::{run_manifest_damage_seed, run_runtime_seed, run_seed};

#[test]
fn random_faults_break_no_promise_and_reach_every_mechanism() {
    check_random_faults(false);
}

#[test]
fn random_faults_break_no_promise_during_an_upgrade() {
    check_random_faults(true);
}

/// This cluster stays mixed, so no purge can clear its flags. That must not keep an idle host busy.
#[test]
fn an_idle_mixed_cluster_repeats_no_purge() {
    assert_eq!(run_runtime_seed(1118, true).violation, None);
}

fn check_random_faults(is_upgrading: bool) {
    let option = if is_upgrading { " --upgrade" } else { "" };
    let mut counter_names = BTreeSet::new();
    for seed in 0..100 {
        let report = run_seed(seed, is_upgrading);
        assert_eq!(
            report.violation, None,
            "replay with `pindb-simulation --seed {seed}{option} --trace info`"
        );
        counter_names.extend(report.counters.into_keys());
    }
    for name in ["upgrades", "rollbacks", "format_2_commits"].into_iter().filter(|_| is_upgrading) {
        assert!(counter_names.contains(name), "no seed has {name}");
    }
    assert!(is_upgrading || counter_names.contains("restores_inside_ranges"), "no seed has merged records");
    let mechanisms =
        ["ensemble_changes", "closed_logs", "releases", "splits", "compactions", "deleted_objects"];
    let standby_paths = ["prepared_restores", "standby_failures", "disk_cache_failures"];
    for name in mechanisms.into_iter().chain(standby_paths).chain(["quorum_refusals", "unknown_outcomes"]) {
        assert!(counter_names.contains(name), "no seed has {name}");
    }
}

#[test]
fn a_damaged_manifest_loses_no_write_once_it_is_put_back() {
    let (mut repair_count, mut rollback_count) = (0, 0);
    for seed in 0..30 {
        let report = run_manifest_damage_seed(seed);
        assert_eq!(report.violation, None, "replay with `pindb-simulation --manifest-damage --seed {seed}`");
        repair_count += report.counters.get("manifests_put_back").unwrap_or(&0);
        rollback_count += report.counters.get("rolled_back_claims").unwrap_or(&0);
    }
    assert!(rollback_count > 20, "rollback_count is {rollback_count}");
    assert!(repair_count > 100, "repair_count is {repair_count}");
}

#[test]
fn seed_replays_exactly() {
    let reports: Vec<_> = (100..115).map(|seed| run_seed(seed, false)).collect();
    assert_eq!(reports, (100..115).map(|seed| run_seed(seed, false)).collect::<Vec<_>>());
    assert_ne!(reports[0].trace_digest, reports[1].trace_digest);
}

#[test]
fn damage_to_the_data_files_of_all_relays_is_repaired_or_detected() {
    let mut detection_count = 0;
    for seed in 0..20 {
        let report = pindb_simulation::run_relay_file_seed(seed);
        assert_eq!(report.violation, None, "replay with `pindb-simulation --seed {seed} --relay-files`");
        detection_count += report.counters.get("detected_file_damage").unwrap_or(&0);
    }
    assert!((1..20).contains(&detection_count), "{detection_count} of 20 seeds blocked a recovery");
}
