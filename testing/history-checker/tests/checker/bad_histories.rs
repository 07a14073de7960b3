//! Each check fails on a bad history, and passes on the nearest good one.

use pindb_history_checker::Operation::{AbortedAppend, Append, Read};
use pindb_history_checker::ViolationKind::*;
use pindb_history_checker::{Call, Condition, Event, Outcome, Owner, Snapshot};

use crate::support::*;

#[test]
fn detects_a_lost_write() {
    let calls = [create_append(0..1, &[7]), create_append(2..3, &[7, 8])];
    assert_eq!(check_calls(&calls, &[7, 8]), []);
    assert_eq!(check_calls(&calls, &[7]), [LostWrite, NotLinearizable]);
}

#[test]
fn detects_a_retry_that_is_applied_twice() {
    let first_attempt = create_call(0..1, Append(7), create_failure(true));
    assert_eq!(check_calls(&[first_attempt.clone(), create_append(2..3, &[7])], &[7]), []);
    let calls = [first_attempt, create_append(2..3, &[7, 7])];
    assert_eq!(check_calls(&calls, &[7, 7]), [DuplicatedWrite, NotLinearizable]);
}

#[test]
fn detects_a_retry_with_another_result() {
    let check_retry = |entry_ids| {
        let retry = create_call(4..5, Append(7), create_success(entry_ids));
        check_calls(&[create_append(0..1, &[7]), create_append(2..3, &[7, 8]), retry], &[7, 8])
    };
    assert_eq!(check_retry(&[7]), []);
    assert_eq!(check_retry(&[7, 8]), [RetryMismatch, NotLinearizable]);
}

#[test]
fn detects_a_refused_or_aborted_write_that_is_stored() {
    for (operation, may_be_applied) in [(Append(7), false), (AbortedAppend(7), true)] {
        let calls = [create_call(0..1, operation, create_failure(may_be_applied))];
        assert_eq!(check_calls(&calls, &[]), []);
        assert_eq!(check_calls(&calls, &[7]), [RefusedWriteApplied, NotLinearizable]);
    }
}

#[test]
fn detects_a_refused_attempt_that_is_visible_before_its_retry() {
    let check_first_attempt = |may_be_applied| {
        let first_attempt = create_call(0..1, Append(7), create_failure(may_be_applied));
        check_calls(&[first_attempt, create_read(2..3, &[7]), create_append(4..5, &[7])], &[7])
    };
    assert_eq!(check_first_attempt(true), []);
    assert_eq!(check_first_attempt(false), [NotLinearizable]);
}

#[test]
fn accepts_an_unknown_write_that_is_applied_late_or_never() {
    let calls = [create_call(0..1, Append(7), create_failure(true)), create_read(2..3, &[])];
    assert_eq!(check_calls(&calls, &[]), []);
    assert_eq!(check_calls(&calls, &[7]), []);
}

#[test]
fn detects_an_entry_that_nobody_sent() {
    assert_eq!(check_calls(&[create_append(0..1, &[7])], &[7, 9]), [PhantomWrite, NotLinearizable]);
}

#[test]
fn detects_a_stale_read() {
    assert_eq!(check_calls(&[create_append(0..2, &[7]), create_read(2..4, &[])], &[7]), []);
    assert_eq!(check_calls(&[create_append(0..2, &[7]), create_read(3..4, &[])], &[7]), [NotLinearizable]);
}

#[test]
fn detects_reads_that_go_back_in_time() {
    let calls = [create_append(0..9, &[7]), create_read(1..2, &[7]), create_read(3..4, &[])];
    assert_eq!(check_calls(&calls, &[7]), [NotLinearizable]);
}

#[test]
fn detects_a_read_of_an_unconfirmed_write() {
    let calls = [create_call(0..9, Append(7), create_failure(true)), create_read(1..2, &[7])];
    assert_eq!(check_calls(&calls, &[7]), []);
    assert_eq!(check_calls(&calls, &[]), [NotLinearizable]);
}

#[test]
fn detects_reordered_writes() {
    assert_eq!(check_calls(&[create_append(0..3, &[8, 7]), create_append(2..3, &[8])], &[8, 7]), []);
    let calls = [create_append(0..1, &[8, 7]), create_append(2..3, &[8])];
    assert_eq!(check_calls(&calls, &[8, 7]), [NotLinearizable]);
}

#[test]
fn detects_a_sequence_gap_that_no_migration_explains() {
    let create_outcome =
        |entry_ids, sequence| Outcome::Success { state: compute_state(entry_ids), sequence: Some(sequence) };
    let calls = [create_append(0..1, &[7]), create_call(2..3, Append(8), create_outcome(&[7, 8], 3))];
    let snapshot = Event::Snapshot(Snapshot { sequence: 3, ..create_snapshot(&[7, 8]) });
    assert_eq!(check_events(&calls, &[Event::Migration, snapshot.clone()]), []);
    assert_eq!(check_events(&calls, &[snapshot]), [SequenceGap]);

    // The migration's commit was observed and then lost.
    let calls = [
        create_call(0..1, Append(7), create_outcome(&[7], 2)),
        create_call(2..3, Append(8), create_failure(true)),
        create_append(4..5, &[7, 8, 9]),
    ];
    let events = [Event::Migration, Event::Snapshot(create_snapshot(&[7, 8, 9]))];
    assert_eq!(check_events(&calls, &events), [SequenceGap]);
}

#[test]
fn detects_two_histories_of_one_entity() {
    let calls = [create_append(0..1, &[7]), create_append(0..1, &[8])];
    assert_eq!(check_calls(&calls, &[8]), [LostWrite, NotLinearizable, TwoOwners]);
}

#[test]
fn detects_a_second_owner_whose_answers_are_correct() {
    let check_second_read = |times, node: &str, epoch| {
        let first = Call { owner: Some(Owner { node: "a".into(), epoch: 5 }), ..create_read(0..2, &[]) };
        let second = Call { owner: Some(Owner { node: node.into(), epoch }), ..create_read(times, &[]) };
        check_calls(&[first, second], &[])
    };
    assert_eq!(check_second_read(3..4, "b", 6), []);
    assert_eq!(check_second_read(1..4, "b", 4), []);
    assert_eq!(check_second_read(3..4, "b", 5), [TwoOwners]);
    assert_eq!(check_second_read(3..4, "b", 4), [TwoOwners]);
}

#[test]
fn detects_a_missing_or_damaged_final_database() {
    let calls = [create_append(0..1, &[7])];
    assert_eq!(check_events(&calls, &[]), [Unavailable]);
    let snapshot = Snapshot { entry_ids: Err("page 3 is never used".into()), ..create_snapshot(&[7]) };
    assert_eq!(check_events(&calls, &[Event::Snapshot(snapshot)]), [CorruptDatabase]);
}

#[test]
fn detects_unexpected_errors_and_driver_failures() {
    let (code, message) = ("internal".to_owned(), String::new());
    let outcome = Outcome::Failure { code, message, may_be_applied: false, is_expected: false };
    assert_eq!(check_calls(&[create_call(0..1, Read, outcome)], &[]), [UnexpectedError]);
    assert_eq!(check_events(&[], &[Event::Failure("a node crashed".into())]), [ConditionFailed]);
}

#[test]
fn detects_failed_conditions() {
    let check_condition = |condition, calls: &[Call], entry_ids| {
        let event = Event::Condition { condition, interval: create_interval(10..20) };
        check_events(calls, &[event, Event::Snapshot(create_snapshot(entry_ids))])
    };
    let condition = Condition::NoAcknowledgedWrite;
    assert_eq!(check_condition(condition, &[create_append(11..12, &[7])], &[7]), [ConditionFailed]);
    assert_eq!(check_condition(condition, &[create_append(11..21, &[7])], &[7]), []);
    assert_eq!(
        check_condition(condition, &[create_append(0..1, &[7]), create_append(11..12, &[7])], &[7]),
        []
    );

    let condition = Condition::NoFailedCall;
    let failed_read = create_call(11..30, Read, create_failure(false));
    assert_eq!(
        check_condition(condition, &[Call { has_short_deadline: true, ..failed_read.clone() }], &[]),
        []
    );
    assert_eq!(check_condition(condition, &[failed_read], &[]), [ConditionFailed]);
}

#[test]
fn applies_the_clock_error_only_between_recorders() {
    let snapshot = [Event::Snapshot(create_snapshot(&[7]))];
    let calls = [create_append(0..10, &[7]), create_read(20..30, &[])];
    let mut histories = [create_history(&calls[..1], &snapshot), create_history(&calls[1..], &snapshot)];
    histories[1].header.recorder_index = 1;
    assert_eq!(list_violation_kinds(&histories, 10), []);
    assert_eq!(list_violation_kinds(&histories, 9), [NotLinearizable]);
    assert_eq!(list_violation_kinds(&[create_history(&calls, &snapshot)], 10), [NotLinearizable]);
}
