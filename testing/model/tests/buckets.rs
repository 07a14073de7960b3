//! Checks the models of three buckets exhaustively, and checks that each mutation yields a counterexample.

use pindb_model::buckets::{list_check_names, run_check};

/// Each of these takes a few seconds at most.
const QUICK_CHECKS: [&str; 5] = [
    "register/3-attempts",
    "register/replace-in-place-2-attempts",
    "register/catch-up-2-attempts",
    "conversion/3-writers-2-commands",
    "failover/c-bucket-down-two-failovers",
];
const SLOW_MUTATION: &str = "mutation/register/ReadComparesValues";

fn is_quick_mutation(name: &str) -> bool {
    name.starts_with("mutation/") && name != SLOW_MUTATION
}

fn run_checks(expected_count: usize, is_selected: impl Fn(&str) -> bool) {
    let names: Vec<_> = list_check_names().into_iter().filter(|name| is_selected(name)).collect();
    assert_eq!(names.len(), expected_count);
    for name in names {
        println!("{name}: {}", run_check(&name).unwrap_or_else(|report| panic!("{name}: {report}")));
    }
}

#[test]
fn a_manifest_is_linearizable_and_failovers_are_safe_with_a_bucket_down() {
    run_checks(5, |name| QUICK_CHECKS.contains(&name));
}

#[test]
fn each_removed_clause_has_a_counterexample() {
    run_checks(32, is_quick_mutation);
}

#[test]
#[ignore = "takes several minutes"]
fn large_configurations_have_the_expected_outcomes() {
    run_checks(14, |name| !QUICK_CHECKS.contains(&name) && !is_quick_mutation(name));
}
