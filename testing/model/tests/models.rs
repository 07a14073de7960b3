//! Checks each model exhaustively, and checks that each flaw yields a counterexample.

use pindb_model::Role::*;
use pindb_model::*;
use pindb_protocol::Epoch;
use stateright::{Checker, Expectation, HasDiscoveries, Model};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_THREADS: usize = 8;

const REPLACE_ONE: &[Role] = &[Leaving, Staying, Staying, Staying, Staying, Joining];
const REPLACE_THREE: &[Role] = &[Leaving, Leaving, Leaving, Staying, Staying, Joining, Joining, Joining];
const REJOIN_TWO: &[Role] = &[Rejoining, Rejoining, Staying, Staying, Staying];
const SHRINK_TO_THREE: &[Role] = &[Leaving, Leaving, Staying, Staying, Staying];
const GROW_FROM_THREE: &[Role] = &[Staying, Staying, Staying, Joining, Joining];
const REPLACE_ONE_OF_FOUR: &[Role] = &[Leaving, Staying, Staying, Staying, Joining];
const SMALL_CHANGES: &[&[Role]] =
    &[REPLACE_ONE, REJOIN_TWO, SHRINK_TO_THREE, GROW_FROM_THREE, REPLACE_ONE_OF_FOUR];

fn run_checker<M>(model: M) -> impl Checker<M>
where
    M: Model<State: Clone + PartialEq + std::hash::Hash + Send + Sync, Action: Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREADS));
    model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

fn assert_correct<M>(name: &str, checker: impl Checker<M>)
where
    M: Model<
            State: std::fmt::Debug + Clone + PartialEq + std::hash::Hash,
            Action: std::fmt::Debug + Clone + PartialEq,
        >,
{
    checker.assert_properties();
    println!("{name}: {} states", checker.unique_state_count());
}

fn has_counterexample<M: Model<State: Clone + PartialEq, Action: Clone + PartialEq>>(
    checker: impl Checker<M>,
) -> bool {
    let discoveries = checker.discoveries();
    discoveries.keys().any(|name| checker.model().property(name).expectation == Expectation::Always)
}

/// Each bound is a number of batches, of heartbeat rounds and of restarts.
fn check_log_models(changes: &[&[Role]], bounds: &[(u8, u8, usize)]) {
    for &(batch_count, round_count, restart_count) in bounds {
        for roles in changes {
            let name =
                format!("{batch_count} batches, {round_count} rounds, {restart_count} restarts, {roles:?}");
            assert_correct(&name, run_checker(LogModel::new(roles, batch_count, round_count, restart_count)));
        }
    }
}

fn create_ownership_model(flaw: Option<OwnershipFlaw>) -> OwnershipModel {
    OwnershipModel { host_count: 2, max_write_count: 2, max_epoch: Epoch(4), flaw }
}

#[test]
fn small_models_are_correct() {
    check_log_models(SMALL_CHANGES, &[(1, 0, 1), (0, 1, 1)]);
    check_log_models(&[REPLACE_ONE], &[(2, 0, 0)]);
    let mut long_leases = LogModel::new(REPLACE_ONE_OF_FOUR, 0, 1, 1);
    long_leases.has_short_leases = false;
    assert_correct("leases that last for the failure timeout", run_checker(long_leases));
    assert_correct("ownership", run_checker(create_ownership_model(None)));
    assert_correct("manifest", run_checker(ManifestModel { writer_count: 3, flaw: None }));
}

#[test]
#[ignore = "takes several minutes"]
fn large_models_are_correct() {
    let ownership = OwnershipModel { host_count: 3, max_write_count: 3, max_epoch: Epoch(5), flaw: None };
    assert_correct("ownership", run_checker(ownership));
    assert_correct("manifest", run_checker(ManifestModel { writer_count: 4, flaw: None }));
    check_log_models(&[REPLACE_THREE], &[(1, 0, 2), (0, 1, 2), (2, 0, 0)]);
    check_log_models(SMALL_CHANGES, &[(1, 1, 1), (1, 0, 6)]);
}

#[test]
#[ignore = "takes several minutes"]
fn models_with_two_batches_or_two_rounds_are_correct() {
    check_log_models(SMALL_CHANGES, &[(2, 0, 2)]);
    check_log_models(&[REPLACE_ONE_OF_FOUR], &[(0, 1, 5), (0, 2, 1)]);
}

#[test]
fn each_flaw_has_a_counterexample() {
    use LogFlaw::*;
    let data_flaws =
        [RecordBeforeCatchUp, SkipJointQuorum, TrustRestartedMembers, CloseAnyEnsemble, TrimBeforeRecording];
    for flaw in data_flaws.into_iter().chain([ForgetLeasesInRestart, SkipLeaseWait, AssumeShortLeases]) {
        let batch_count = u8::from(data_flaws.contains(&flaw));
        let mut model = LogModel::new(REPLACE_ONE_OF_FOUR, batch_count, 1 - batch_count, 3);
        model.has_short_leases = flaw != AssumeShortLeases;
        model.flaw = Some(flaw);
        assert!(has_counterexample(run_checker(model)), "{flaw:?}");
    }
    for flaw in
        [OwnershipFlaw::ClaimFromOpenLog, OwnershipFlaw::ReleaseBeforeArchiving, OwnershipFlaw::RevokeRelease]
    {
        assert!(has_counterexample(run_checker(create_ownership_model(Some(flaw)))), "{flaw:?}");
    }
    for flaw in [
        ManifestFlaw::TreatUnchangedAsFailed,
        ManifestFlaw::IgnoreNonces,
        ManifestFlaw::DeleteAnyUnreferencedObject,
    ] {
        assert!(
            has_counterexample(run_checker(ManifestModel { writer_count: 2, flaw: Some(flaw) })),
            "{flaw:?}"
        );
    }
}

#[test]
fn three_damaged_disks_can_lose_a_commit() {
    let mut model = LogModel::new(GROW_FROM_THREE, 1, 0, 3);
    model.max_undetected_damage_count = 3;
    assert!(has_counterexample(run_checker(model)));
}

/// Two disks may be rolled back unnoticed, beside any number of detected losses.
fn create_rollback_model(roles: &[Role], restart_count: usize) -> LogModel {
    let mut model = LogModel::new(roles, 1, 0, restart_count);
    (model.max_undetected_damage_count, model.max_detected_damage_count) = (2, u8::MAX);
    model
}

#[test]
fn two_rollbacks_beside_a_lost_disk_lose_no_commit() {
    assert_correct("two rollbacks", run_checker(create_rollback_model(GROW_FROM_THREE, 3)));
    let mut model = create_rollback_model(GROW_FROM_THREE, 3);
    model.flaw = Some(LogFlaw::CloseWithLostMember);
    assert!(run_checker(model).discovery("a closed log holds every commit").is_some());
}

#[test]
#[ignore = "takes several minutes"]
fn two_rollbacks_beside_any_lost_disks_lose_no_commit() {
    for roles in SMALL_CHANGES {
        assert_correct(&format!("two rollbacks, {roles:?}"), run_checker(create_rollback_model(roles, 4)));
    }
}

#[test]
fn relying_on_a_prepared_segment_too_early_has_a_counterexample() {
    for (flaw, expected_property) in [
        (LogFlaw::RecordPreparedSegment, "the segments of an open log hold only commits"),
        (LogFlaw::CloseAtPreparedSegment, "a closed log holds every commit"),
        (LogFlaw::TrimPreparedSegment, "a member of the recorded ensemble can supply every commit"),
    ] {
        let mut model = LogModel::new(REPLACE_ONE_OF_FOUR, 2, 0, 0);
        model.flaw = Some(flaw);
        assert!(run_checker(model).discovery(expected_property).is_some(), "{flaw:?}");
    }
}

#[test]
fn one_sync_with_a_mirror_hides_no_damage_and_survives_a_power_loss() {
    use RelayDiskFlaw::*;
    assert_correct("relay disk", run_checker(RelayDiskModel { flaw: None }));
    for flaw in [
        SkipMirror,
        UseOneSlot,
        IgnoreMarker,
        AcknowledgeLargeFrameBeforeRecord,
        MirrorOnlyTheEnd,
        SkipAcknowledgedEnd,
        RecordAcknowledgedEndBeforeSync,
        IgnoreCreationTime,
        OverwriteWithCopyAfterPowerLoss,
    ] {
        assert!(has_counterexample(run_checker(RelayDiskModel { flaw: Some(flaw) })), "{flaw:?}");
    }
}

#[test]
fn a_replacement_of_a_bucket_leaves_two_copies_of_a_recorded_upload() {
    use UploadFlaw::*;
    assert_correct("upload", run_checker(UploadModel { flaw: None }));
    for flaw in [CopyBeforeRounds, RecordUnconfirmedUpload, ConfirmOneCopy] {
        assert!(has_counterexample(run_checker(UploadModel { flaw: Some(flaw) })), "{flaw:?}");
    }
}
