//! Explicit-state checks of three buckets: one manifest (Q1 to Q3, Q5, Q6, Q8), a failover on top of it, and a
//! conversion (Q7).
//!
//! These models have a search of their own, since they need fingerprints that ignore symmetries.

#![expect(
    clippy::needless_range_loop,
    reason = "an index is an actor or a bucket, and selects from several arrays"
)]

mod conversion;
mod failover;
mod layer;
mod register;
mod search;

use conversion::ConversionModel;
use failover::{FailoverModel, OwnerPut};
use layer::Layer;
use register::{Change, RegisterModel};
use search::{Outcome, search_states};

/// Each variant but `None` removes one clause of a rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mutation {
    None,
    // Q1
    SkipPromise,
    PromiseAnyBallot,
    OmitPromiseNonce,
    // Q2
    AdoptAnyValue,
    IgnoreBase,
    AcceptUnconditionally,
    ReturnAfterOneAccept,
    // Q3
    ReadOneBucket,
    ReadWithoutRound,
    ReadComparesValues,
    // Q4
    StoreOneCopy,
    TrustOneNotFound,
    ListOneBucket,
    // Q5
    ReuseEmptiedBucket,
    RepairFromOtherBuckets,
    ColocateBuckets,
    // Q6
    SkipCopy,
    CopyBeforeRestarts,
    CopyWithoutRound,
    KeepBallots,
    IgnoreLaterBallots,
    IgnoreLaterMarkers,
    // Q7
    SkipFences,
    TrustUnconfirmedResponse,
    TrustFirstClaim,
    OverwriteInSet,
    PublishBeforeTransfer,
    // Q8
    ResendOverPromise,
    // R5 and R7
    SkipJointQuorum,
    TrustRestartedRelays,
}

enum Check {
    Register(RegisterModel),
    Failover(FailoverModel),
    Conversion(ConversionModel),
}

fn build_register_check(
    mutation: Mutation,
    change: Change,
    attempt_count: u8,
    has_atomic_promises: bool,
) -> Check {
    Check::Register(RegisterModel {
        layer: Layer { mutation, has_atomic_promises },
        attempt_count,
        change,
        has_catch_up: false,
    })
}

fn list_checks() -> Vec<(String, Check)> {
    use Mutation::*;
    let mut checks = Vec::new();
    for (name, change, attempt_count, has_atomic_promises) in [
        ("register/3-attempts", Change::None, 3, false),
        ("register/4-attempts-atomic-promises", Change::None, 4, true),
        ("register/add-buckets-3-attempts", Change::AddBuckets, 3, false),
        ("register/replace-bucket-2-attempts", Change::ReplaceBucket, 2, false),
        ("register/replace-bucket-3-attempts-atomic-promises", Change::ReplaceBucket, 3, true),
        ("register/replace-in-place-2-attempts", Change::ReplaceBucketInPlace, 2, false),
        ("register/replace-in-place-3-attempts-atomic-promises", Change::ReplaceBucketInPlace, 3, true),
    ] {
        checks.push((name.into(), build_register_check(None, change, attempt_count, has_atomic_promises)));
    }
    for (name, mutation, change, attempt_count, has_atomic_promises) in [
        ("register/catch-up-2-attempts", None, Change::None, 2, false),
        ("register/catch-up-3-attempts-atomic-promises", None, Change::None, 3, true),
        (
            "register/catch-up-replace-in-place-2-attempts-atomic-promises",
            None,
            Change::ReplaceBucketInPlace,
            2,
            true,
        ),
        ("mutation/register/ResendOverPromise", ResendOverPromise, Change::None, 3, true),
    ] {
        let layer = Layer { mutation, has_atomic_promises };
        checks.push((
            name.into(),
            Check::Register(RegisterModel { layer, attempt_count, change, has_catch_up: true }),
        ));
    }
    checks.push((
        "conversion/3-writers-2-commands".into(),
        Check::Conversion(ConversionModel { mutation: None }),
    ));
    for mutation in
        [SkipFences, TrustUnconfirmedResponse, TrustFirstClaim, OverwriteInSet, PublishBeforeTransfer]
    {
        checks.push((
            format!("mutation/conversion/{mutation:?}"),
            Check::Conversion(ConversionModel { mutation }),
        ));
    }
    let base = FailoverModel {
        layer: Layer { mutation: None, has_atomic_promises: true },
        owner_put: OwnerPut::None,
        has_read_back: false,
        recovery_count: 2,
        has_claims: false,
        max_restart_count: 0,
        max_rollback_count: 0,
        reachable_buckets: 0b111,
        has_lost_site: false,
    };
    let faulty = FailoverModel { max_restart_count: 1, max_rollback_count: 2, ..base };
    let claims = FailoverModel { has_claims: true, ..faulty };
    let ensemble =
        FailoverModel { owner_put: OwnerPut::SetEnsemble, has_read_back: true, recovery_count: 1, ..faulty };
    let segment = FailoverModel { owner_put: OwnerPut::AddSegment, ..faulty };
    let ensemble_race = FailoverModel { owner_put: OwnerPut::SetEnsemble, ..base };
    let outage = FailoverModel { reachable_buckets: 0b110, ..ensemble_race };
    for (name, model) in [
        ("failover/a-two-recoveries-and-claims", claims),
        (
            "failover/b-segment-and-two-recoveries",
            FailoverModel { max_restart_count: 0, max_rollback_count: 0, ..segment },
        ),
        ("failover/c-bucket-down-two-failovers", FailoverModel { reachable_buckets: 0b110, ..claims }),
        ("failover/d-three-relays-lost", FailoverModel { has_lost_site: true, ..ensemble_race }),
        (
            "failover/e-ensemble-change-and-read-back",
            FailoverModel { max_restart_count: 0, max_rollback_count: 0, ..ensemble },
        ),
        ("failover/f-ensemble-change-with-faults", FailoverModel { has_read_back: false, ..ensemble }),
        ("failover/g-ensemble-change-and-two-recoveries", outage),
    ] {
        checks.push((name.into(), Check::Failover(model)));
    }
    for (mutation, change, attempt_count, has_atomic_promises) in [
        (SkipPromise, Change::None, 2, false),
        (PromiseAnyBallot, Change::None, 3, true),
        (OmitPromiseNonce, Change::None, 2, false),
        (AdoptAnyValue, Change::None, 2, false),
        (IgnoreBase, Change::None, 2, false),
        (AcceptUnconditionally, Change::None, 2, false),
        (ReturnAfterOneAccept, Change::None, 2, false),
        (ReadOneBucket, Change::None, 2, false),
        (ReadWithoutRound, Change::None, 2, false),
        (ReadComparesValues, Change::None, 4, true),
        (ListOneBucket, Change::ReplaceBucket, 2, false),
        (ReuseEmptiedBucket, Change::None, 2, false),
        (RepairFromOtherBuckets, Change::None, 3, true),
        (SkipCopy, Change::AddBuckets, 2, false),
        (CopyBeforeRestarts, Change::AddBuckets, 2, false),
        (CopyWithoutRound, Change::AddBuckets, 3, true),
        (KeepBallots, Change::ReplaceBucketInPlace, 2, true),
        (IgnoreLaterBallots, Change::ReplaceBucketInPlace, 2, true),
        (IgnoreLaterMarkers, Change::ReplaceBucketInPlace, 2, true),
    ] {
        let check = build_register_check(mutation, change, attempt_count, has_atomic_promises);
        checks.push((format!("mutation/register/{mutation:?}"), check));
    }
    for (mutation, model) in [
        (AcceptUnconditionally, FailoverModel { has_claims: true, ..base }),
        (ReturnAfterOneAccept, ensemble),
        (ReadWithoutRound, ensemble),
        (StoreOneCopy, claims),
        (TrustOneNotFound, claims),
        (ColocateBuckets, FailoverModel { recovery_count: 0, ..segment }),
        (SkipJointQuorum, ensemble),
        (TrustRestartedRelays, claims),
    ] {
        let model = FailoverModel { layer: Layer { mutation, ..model.layer }, ..model };
        checks.push((format!("mutation/failover/{mutation:?}"), Check::Failover(model)));
    }
    checks
}

/// The names of all checks. Those that start with `mutation/` remove a clause of a rule.
pub fn list_check_names() -> Vec<String> {
    list_checks().into_iter().map(|(name, _)| name).collect()
}

/// Returns a report. It is `Ok` if a check with a mutation has a counterexample, or if another one is exhaustive and
/// reaches its goal.
pub fn run_check(name: &str) -> Result<String, String> {
    let outcome =
        match list_checks().into_iter().find(|check| check.0 == name).ok_or("there is no such check")?.1 {
            Check::Register(model) => search_states(&model),
            Check::Failover(model) => search_states(&model),
            Check::Conversion(model) => search_states(&model),
        };
    let has_mutation = name.starts_with("mutation/");
    let (has_passed, report) = match outcome {
        Outcome::Exhausted { state_count, is_goal_reached } => (
            !has_mutation && is_goal_reached,
            format!("no counterexample in {state_count} states; is_goal_reached {is_goal_reached}"),
        ),
        Outcome::Truncated { state_count } => (false, format!("truncated after {state_count} states")),
        Outcome::Counterexample { violation, trace } => {
            (has_mutation, format!("{violation}\n    {}", trace.join("\n    ")))
        }
    };
    if has_passed { Ok(report) } else { Err(report) }
}
