//! Checks that an entity's sequence rises by one with each commit (P2).

use crate::entity_history::EntityHistory;
use crate::violation::{ViolationKind, ViolationList};

/// Each entry is one commit, and the only other commits are migrations. So a sequence exceeds the ledger's length
/// by a count that never falls and is at most `migration_count`.
pub(crate) fn check_sequences(entity: &EntityHistory, migration_count: u64, list: &mut ViolationList) {
    let results = (entity.calls.iter().map(|call| call.value))
        .chain(entity.stale_reads.iter().map(|read| &read.value.call))
        .filter_map(|call| call.get_result());
    let exports = entity.snapshots.iter().filter_map(|snapshot| {
        Some((snapshot.value.sequence, snapshot.value.entry_ids.as_ref().ok()?.len() as u64))
    });
    let mut observations: Vec<_> =
        results.filter_map(|(state, sequence)| Some((sequence?, state.length))).chain(exports).collect();
    observations.sort_unstable();
    let mut applied_migration_count = 0;
    for (sequence, length) in observations {
        let expected =
            length.saturating_add(applied_migration_count)..=length.saturating_add(migration_count);
        if !expected.contains(&sequence) {
            let message = format!("expected a sequence in {expected:?} at length {length}, found {sequence}");
            return list.add_violation(ViolationKind::SequenceGap, message);
        }
        applied_migration_count = sequence - length;
    }
}
