//! Histories with reads of bounded staleness.

use pindb_history_checker::*;

use crate::support::*;

/// Entry 7 is acknowledged at 2 ms, and entry 8 at 20 ms.
fn check_read(call: Call, max_staleness_ms: u64, min_sequence: u64) -> Vec<ViolationKind> {
    let appends = [create_append(1000..2000, &[7]), create_append(19_000..20_000, &[7, 8])];
    let read = StaleRead { call, max_staleness_ms, min_sequence, is_served_by_replica: true };
    let export = Snapshot { interval: create_interval(40_000..41_000), ..create_snapshot(&[7, 8]) };
    check_events(&appends, &[Event::StaleRead(read), Event::Snapshot(export)])
}

#[test]
fn a_stale_read_may_lack_only_the_writes_within_its_bound() {
    assert_eq!(check_read(create_read(30_000..31_000, &[7]), 10, 1), []);
    assert_eq!(check_read(create_read(30_001..31_000, &[7]), 10, 1), [ViolationKind::InvalidStaleRead]);
    assert_eq!(check_read(create_read(30_000..31_000, &[]), 10, 0), [ViolationKind::InvalidStaleRead]);
}

#[test]
fn a_stale_read_shows_a_prefix_with_its_minimum_sequence() {
    assert_eq!(check_read(create_read(30_000..31_000, &[7]), 100, 2), [ViolationKind::InvalidStaleRead]);
    assert_eq!(check_read(create_read(30_000..31_000, &[7, 9]), 100, 0), [ViolationKind::InvalidStaleRead]);
    let outcome = Outcome::Success { state: compute_state(&[7]), sequence: Some(2) };
    let misnumbered = create_call(30_000..31_000, Operation::Read, outcome);
    assert_eq!(check_read(misnumbered, 100, 0), [ViolationKind::SequenceGap]);
}
