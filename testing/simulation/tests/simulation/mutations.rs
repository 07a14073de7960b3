//! Breaks each rule, and expects a scenario or a random seed to report a violation.

use pindb_protocol::Mutation;
use pindb_simulation::{run_bucket_seed, run_deletion_seed, run_dormancy_seed, run_runtime_seed, run_seed};

use crate::failovers::*;
use crate::known_bugs::*;
use crate::manifest_rollbacks::*;
use crate::relay_faults::*;
use crate::runtime::*;
use crate::stale_reads::*;
use crate::standbys::*;

/// Each mutation, a scenario that catches it, and the promise or rule that the violation names. Where there
/// are two, the put that fails first decides between them.
const CASES: &[(Mutation, fn(), &str)] = &[
    (Mutation::R1ConfirmBeforeQuorum, whole_cluster_loses_power, "P1"),
    (Mutation::R2AcknowledgeBeforeSync, bug_02_duplicate_arrives_before_the_first_copy_is_synced, "R2"),
    (Mutation::R2SkipMirror, last_frame_is_damaged_on_every_relay_that_acknowledged_it, "P1 liveness"),
    (Mutation::R2SkipAcknowledgedEnd, data_file_is_replaced_on_every_relay_that_acknowledged_a_write, "P1"),
    (Mutation::R3ReuseBatchIndexes, three_relays_are_unreachable, "R3"),
    (Mutation::R4IgnoreBootIds, relays_forget_the_seal_in_a_restart_before_the_old_owner_wakes, "P1 P2"),
    (Mutation::R5RecordBeforeCatchUp, owner_dies_while_new_members_lack_the_tail, "P1"),
    (
        Mutation::R5SkipJointQuorum,
        owner_reaches_only_former_members_while_the_outcome_of_an_ensemble_put_is_unknown,
        "P1",
    ),
    (Mutation::R6NeverEndLease, paused_owner_wakes_with_writes_and_reads_queued, "R9"),
    (Mutation::R6IgnoreEchoedRound, acknowledgements_reach_a_superseded_owner_during_a_read, "P2"),
    (Mutation::R9ForgetAppendLease, log_is_sealed_while_appends_replace_its_heartbeats, "R9"),
    (Mutation::R7SealTooFewMembers, relay_returns_with_an_old_disk, "P1"),
    (Mutation::R7TrustRestartedMembers, relay_returns_with_an_old_disk, "P1"),
    (Mutation::R7TrustAnyExitRecord, old_files_are_copied_over_a_running_relay, "P1"),
    (Mutation::R8TakeShortestTail, owner_and_two_most_advanced_relays_are_destroyed, "P1"),
    (Mutation::R8CloseAnyEnsemble, recovery_of_a_replaced_ensemble_resumes_after_later_writes, "P1"),
    (Mutation::R9SkipLeaseWait, log_is_sealed_while_its_owner_holds_a_fresh_lease, "R9"),
    (Mutation::R9ExceedAnnouncedLease, firewall_closes_the_port_of_an_owner_that_holds_a_lease, "R9"),
    (Mutation::R9SkipReservation, claim_is_rolled_back_after_its_owner_has_acknowledged_a_write, "P1 P4"),
    (Mutation::R10TrimBeforeRecording, owner_and_two_most_advanced_relays_are_destroyed, "R10"),
    (
        Mutation::R11AssumeFailedPutApplied,
        bug_09_failed_uploads_land_late_beside_their_retries_and_garbage_collection,
        "P4 R10",
    ),
    (
        Mutation::R11DeletePendingLayers,
        bug_09_failed_uploads_land_late_beside_their_retries_and_garbage_collection,
        "R11",
    ),
    (
        Mutation::R12AdmitEverything,
        bug_12_many_logs_share_small_relay_disks_during_an_object_store_outage,
        "P5",
    ),
    (Mutation::R6AnswerWithoutLease, superseded_runtime_answers_no_read, "P2"),
    (Mutation::L3IgnoreQuorumAge, superseded_owner_answers_no_read_past_its_bound, "L3"),
    (Mutation::S1TrustDiskCache, standby_with_a_corrupt_disk_restores_from_the_archive, "P4"),
    (Mutation::S2ApplyPredictedTail, recovery_ends_the_log_before_its_predicted_end, "P4"),
    (
        Mutation::S3TrustPreparedPages,
        partition_is_released_written_elsewhere_and_reclaimed_on_the_same_log,
        "P4",
    ),
];

#[test]
fn each_broken_rule_is_caught_by_a_scenario() {
    let mut missed = Vec::new();
    for &(mutation, scenario, expected) in CASES {
        Mutation::set_active(Some(mutation));
        let message =
            std::panic::catch_unwind(scenario).err().and_then(|panic| panic.downcast::<String>().ok());
        println!("{mutation:?}: {message:?}");
        if !message
            .is_some_and(|message| expected.split(' ').any(|name| message.contains(&format!("{name}: "))))
        {
            missed.push(mutation);
        }
    }
    assert_eq!(missed, []);
}

/// Mutations of the entity runtime, each with the rule that a violation must name.
const RUNTIME_CASES: [(Mutation, &str); 5] = [
    (Mutation::R1ReleaseGroupEarly, "R1"),
    (Mutation::R1ReleaseUnconfirmedOutputs, "R1"),
    (Mutation::X4ReportClaimedAsNotApplied, "X4"),
    (Mutation::ForgetStartedKeys, "idempotency"),
    (Mutation::LeakBacklogEntries, "leak"),
];

#[test]
fn each_broken_rule_of_the_runtime_is_caught_by_a_random_seed() {
    for (mutation, expected) in RUNTIME_CASES {
        Mutation::set_active(Some(mutation));
        let mut violations =
            (0..100).filter_map(|seed| Some((seed, run_runtime_seed(seed, false).violation?)));
        let violation = violations.find(|(_, violation)| violation.contains(&format!("{expected}: ")));
        println!("{mutation:?}: {violation:?}");
        assert!(violation.is_some(), "no seed catches {mutation:?}");
    }
}

#[test]
fn each_broken_rule_of_messages_is_caught_by_a_random_seed() {
    for (mutation, expected) in [
        (Mutation::SendUnconfirmedMessages, "messages: "),
        (Mutation::RepeatMessages, "has run twice"),
        (Mutation::TrustUnknownSenders, "has run twice"),
        (Mutation::ForgetQueuedSenders, "has run twice"),
        (Mutation::ForgetArchivedMessages, "does not run"),
    ] {
        Mutation::set_active(Some(mutation));
        let mut violations =
            (0..40).filter_map(|seed| Some((seed, pindb_simulation::run_message_seed(seed).violation?)));
        let violation = violations.find(|(_, violation)| violation.contains(expected));
        println!("{mutation:?}: {violation:?}");
        assert!(violation.is_some(), "no seed catches {mutation:?}");
    }
}

#[test]
fn each_broken_rule_of_stale_reads_is_caught_by_a_random_seed() {
    use Mutation::*;
    let mut missed = Vec::new();
    for mutation in [
        L1SkipPreservedPages,
        L1ServeUnconfirmedSnapshot,
        L1KeepPagesWithoutHistory,
        L2IgnoreMinSequence,
        L3IgnoreLaterCommits,
        L3IgnoreTransitTime,
        L4KeepUnusedReplicas,
    ] {
        Mutation::set_active(Some(mutation));
        let expected = format!("{}: ", &format!("{mutation:?}")[..2]);
        let mut violations =
            (0..40).filter_map(|seed| Some((seed, pindb_simulation::run_stale_read_seed(seed).violation?)));
        let violation = violations.find(|(_, violation)| violation.contains(&expected));
        println!("{mutation:?}: {violation:?}");
        missed.extend(violation.is_none().then_some(mutation));
    }
    assert_eq!(missed, []);
}

#[test]
fn a_deletion_that_loses_keys_or_keeps_results_is_caught_by_a_random_seed() {
    for (mutation, expected) in
        [(Mutation::ForgetDeletedKeys, "idempotency: "), (Mutation::KeepKeyStoreResults, "erasure: ")]
    {
        Mutation::set_active(Some(mutation));
        let mut violations = (0..20).filter_map(|seed| run_deletion_seed(seed).violation);
        assert!(violations.any(|violation| violation.contains(expected)), "no seed catches {mutation:?}");
    }
}

#[test]
fn each_broken_rule_of_three_buckets_is_caught_by_a_random_seed() {
    use Mutation::*;
    let mut missed = Vec::new();
    for mutation in [
        Q1IgnoreNonce,
        Q2AcceptUnconditionally,
        Q3ReadOneBucket,
        Q4StoreOneCopy,
        Q4TrustOneNotFound,
        Q5TrustEmptiedBucket,
    ] {
        Mutation::set_active(Some(mutation));
        let violation = (0..300).find_map(|seed| Some((seed, run_bucket_seed(seed, false).violation?)));
        println!("{mutation:?}: {violation:?}");
        missed.extend(violation.is_none().then_some(mutation));
    }
    assert_eq!(missed, []);
}

#[test]
fn a_forbidden_merge_and_a_block_after_a_lost_one_are_caught_by_a_random_seed() {
    for (mutation, expected) in [(Mutation::MergeEveryCommit, "merge: "), (Mutation::TrustLinkBlocks, "R2: ")]
    {
        Mutation::set_active(Some(mutation));
        let mut violations = (0..30).filter_map(|seed| run_seed(seed, false).violation);
        assert!(violations.any(|violation| violation.contains(expected)), "no seed catches {mutation:?}");
    }
}

#[test]
fn a_version_that_rises_before_the_last_upgrade_is_caught_by_a_random_seed() {
    Mutation::set_active(Some(Mutation::RaiseVersionBeforeLastUpgrade));
    for run in [run_seed, run_runtime_seed] {
        let mut violations = (0..20).filter_map(|seed| run(seed, true).violation);
        assert!(violations.any(|violation| violation.contains("upgrade: ")));
    }
}

#[test]
#[ignore = "takes several minutes"]
fn each_rule_has_a_mutation_that_random_seeds_catch() {
    const SEED_COUNT: u64 = 1000;
    const BATCH_SIZE: usize = 10;
    // The binary gives each seed a process, which frees its memory.
    let find_failing_seed = |mutation| {
        let option = match mutation {
            Mutation::R2SkipMirror | Mutation::R2SkipAcknowledgedEnd => Some("--relay-files"),
            Mutation::R6AnswerWithoutLease => Some("--runtime"),
            Mutation::L3IgnoreQuorumAge => Some("--stale-reads"),
            _ => None,
        };
        (0..SEED_COUNT).step_by(BATCH_SIZE).find_map(|first_seed| {
            let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_pindb-simulation"));
            command.args([
                format!("--seed={first_seed}"),
                format!("--count={BATCH_SIZE}"),
                "--threads=1".into(),
            ]);
            let output =
                command.args(option).env("PINDB_MUTATIONS", format!("{mutation:?}")).output().unwrap();
            String::from_utf8_lossy(&output.stdout)
                .strip_prefix("seed ")?
                .split(' ')
                .next()?
                .parse::<u64>()
                .ok()
        })
    };
    let mut caught_rules = std::collections::BTreeSet::new();
    for cases in CASES.chunks(8) {
        let threads: Vec<_> = cases
            .iter()
            .map(|&(mutation, ..)| (mutation, std::thread::spawn(move || find_failing_seed(mutation))))
            .collect();
        for (mutation, thread) in threads {
            let (name, seed) = (format!("{mutation:?}"), thread.join().unwrap());
            println!("{name}: the first failing seed below {SEED_COUNT} is {seed:?}");
            caught_rules.extend(seed.map(|_| name.trim_end_matches(char::is_alphabetic).to_owned()));
        }
    }
    assert_eq!(caught_rules.len(), 16, "only the rules {caught_rules:?} are caught");
}

#[test]
fn each_broken_rule_of_dormant_layers_is_caught_by_a_random_seed() {
    for (mutation, has_runtime, expected) in
        [(Mutation::BuildOnDemotedLayers, false, "P4: "), (Mutation::ForgetDeletedNames, true, "sequences: ")]
    {
        Mutation::set_active(Some(mutation));
        let mut violations = (0..60).filter_map(|seed| run_dormancy_seed(seed, has_runtime).violation);
        assert!(violations.any(|violation| violation.contains(expected)), "no seed catches {mutation:?}");
    }
}

#[test]
fn unprotected_data_files_lose_a_commit_in_a_random_seed() {
    for mutation in [Mutation::R2SkipMirror, Mutation::R2SkipAcknowledgedEnd] {
        Mutation::set_active(Some(mutation));
        let mut violations = (0..40).filter_map(|seed| pindb_simulation::run_relay_file_seed(seed).violation);
        assert!(violations.any(|violation| violation.contains("P1: ")), "no seed catches {mutation:?}");
    }
}
