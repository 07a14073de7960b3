//! Builders for histories of one entity.

use std::collections::BTreeSet;
use std::ops::Range;

use pindb_history_checker::*;

pub fn create_interval(times: Range<u64>) -> Interval {
    Interval { start_us: times.start, end_us: times.end }
}

pub fn compute_state(entry_ids: &[u64]) -> LedgerState {
    entry_ids.iter().copied().fold(LedgerState::default(), LedgerState::append_entry)
}

pub fn create_success(entry_ids: &[u64]) -> Outcome {
    Outcome::Success { state: compute_state(entry_ids), sequence: Some(entry_ids.len() as u64) }
}

pub fn create_failure(may_be_applied: bool) -> Outcome {
    Outcome::Failure { code: "no_owner".into(), message: String::new(), may_be_applied, is_expected: true }
}

pub fn create_call(times: Range<u64>, operation: Operation, outcome: Outcome) -> Call {
    Call {
        entity: "ledger".into(),
        operation,
        interval: create_interval(times),
        route: String::new(),
        has_short_deadline: false,
        owner: None,
        outcome,
    }
}

/// An acknowledged append of the last of `entry_ids`.
pub fn create_append(times: Range<u64>, entry_ids: &[u64]) -> Call {
    create_call(times, Operation::Append(*entry_ids.last().unwrap()), create_success(entry_ids))
}

pub fn create_read(times: Range<u64>, entry_ids: &[u64]) -> Call {
    create_call(times, Operation::Read, create_success(entry_ids))
}

pub fn create_snapshot(entry_ids: &[u64]) -> Snapshot {
    Snapshot {
        entity: "ledger".into(),
        interval: create_interval(1000..1001),
        sequence: entry_ids.len() as u64,
        entry_ids: Ok(entry_ids.to_vec()),
    }
}

pub fn create_history(calls: &[Call], other_events: &[Event]) -> History {
    let events = calls.iter().cloned().map(Event::Call).chain(other_events.iter().cloned());
    History {
        header: Header { format_version: Header::FORMAT_VERSION, run_id: "run".into(), recorder_index: 0 },
        events: events.chain([Event::End]).collect(),
    }
}

pub fn list_violation_kinds(histories: &[History], clock_error_us: u64) -> Vec<ViolationKind> {
    let violations = check_histories(histories, clock_error_us).unwrap();
    Vec::from_iter(violations.iter().map(|violation| violation.kind).collect::<BTreeSet<_>>())
}

pub fn check_events(calls: &[Call], other_events: &[Event]) -> Vec<ViolationKind> {
    list_violation_kinds(&[create_history(calls, other_events)], 0)
}

pub fn check_calls(calls: &[Call], final_entry_ids: &[u64]) -> Vec<ViolationKind> {
    check_events(calls, &[Event::Snapshot(create_snapshot(final_entry_ids))])
}
