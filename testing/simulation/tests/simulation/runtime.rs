//! Scenarios and random seeds with the production entity runtime on every host.

use std::collections::BTreeSet;

use pindb_simulation::{
    Operation, RuntimeSettings, Settings, run_deletion_seed, run_message_seed, run_runtime_seed,
};

use crate::support::*;

#[test]
pub fn superseded_runtime_answers_no_read() {
    let runtime =
        RuntimeSettings { host: Default::default(), request_memory_bytes: 256 << 20, read_fraction: 1.0 };
    check_scenario(Settings { runtime: Some(runtime), ..Settings::default() }, async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(3000).await;
        target.supersede_paused_owner().await;
        world.isolate_nodes(&[target.owner.node_index]);
        target.owner.set_paused(false);
        target.assert_owner_answers_none(&[LEASE_READ, Operation::QuorumRead]).await;
    });
}

#[test]
fn random_calls_and_faults_break_no_promise_and_reach_every_outcome() {
    check_random_calls_and_faults(false);
}

#[test]
fn random_calls_and_faults_break_no_promise_during_an_upgrade() {
    check_random_calls_and_faults(true);
}

/// A superseded process finds its unconfirmed commit in the archive, and releases that commit's entity call.
#[test]
fn an_output_may_follow_a_commit_that_a_recovery_has_archived() {
    assert_eq!(run_runtime_seed(400_968, false).violation, None);
}

fn check_random_calls_and_faults(is_upgrading: bool) {
    let option = if is_upgrading { " --upgrade" } else { "" };
    let mut counter_names = BTreeSet::new();
    for seed in 0..40 {
        let report = run_runtime_seed(seed, is_upgrading);
        assert_eq!(
            report.violation, None,
            "replay with `pindb-simulation --runtime --seed {seed}{option} --trace info`"
        );
        counter_names.extend(report.counters.into_keys());
    }
    for name in ["upgrades", "rollbacks", "format_2_commits"].into_iter().filter(|_| is_upgrading) {
        assert!(counter_names.contains(name), "no seed has {name}");
    }
    let mechanisms = [
        "entity_calls",
        "alarm_runs",
        "commit_groups",
        "dropped_databases",
        "resumed_durable_calls",
        "cancelled_calls",
        "queue_time_refusals",
        "releases",
        "closed_logs",
    ];
    let error_codes = [
        "overloaded",
        "deadline_exceeded",
        "call_interrupted",
        "no_quorum",
        "no_owner",
        "not_owner",
        "unavailable",
    ];
    for name in mechanisms.into_iter().chain(error_codes) {
        assert!(counter_names.contains(name), "no seed has {name}");
    }
}

#[test]
fn no_deletion_under_backpressure_and_faults_admits_a_retry_or_keeps_a_result() {
    let mut counter_names = BTreeSet::new();
    for seed in 0..20 {
        let report = run_deletion_seed(seed);
        assert_eq!(
            report.violation, None,
            "replay with `pindb-simulation --deletions --seed {seed} --trace info`"
        );
        counter_names.extend(report.counters.into_keys());
    }
    for name in
        ["acknowledged_erasures", "erased_results", "deletions_refused_by_backlog", "deletions_without_owner"]
    {
        assert!(counter_names.contains(name), "no seed has {name}");
    }
}

#[test]
fn each_message_runs_exactly_once_and_in_order_through_random_faults() {
    let mut counter_names = BTreeSet::new();
    for seed in 0..16 {
        let report = run_message_seed(seed);
        assert_eq!(
            report.violation, None,
            "replay with `pindb-simulation --messages --seed {seed} --trace info`"
        );
        counter_names.extend(report.counters.into_keys());
    }
    for name in ["deliveries", "message_queries", "failed_messages", "full_backlogs", "closed_logs"] {
        assert!(counter_names.contains(name), "no seed has {name}");
    }
}

#[test]
fn seed_replays_exactly() {
    let reports: Vec<_> = (100..106).map(|seed| run_runtime_seed(seed, false)).collect();
    assert_eq!(reports, (100..106).map(|seed| run_runtime_seed(seed, false)).collect::<Vec<_>>());
    assert_ne!(reports[0].trace_digest, reports[1].trace_digest);
}
