//! Compares an entity's final database with what its clients were told (P1, P4).

use std::collections::BTreeSet;

use crate::entity_history::{EntityHistory, may_have_appended};
use crate::violation::{ViolationKind, ViolationList};

/// Returns the entries of the longest snapshot, or `None` if a recorder has no intact one. Each recorder takes its
/// snapshot after its own calls, so the longest must hold the acknowledged entries of all recorders.
pub(crate) fn select_final_entries<'a>(
    entity: &EntityHistory<'a>,
    list: &mut ViolationList,
) -> Option<&'a [u64]> {
    let mut missing_recorders: BTreeSet<u16> = entity.calls.iter().map(|call| call.recorder_index).collect();
    let mut longest: &[u64] = &[];
    for snapshot in &entity.snapshots {
        missing_recorders.remove(&snapshot.recorder_index);
        match &snapshot.value.entry_ids {
            Ok(entry_ids) => longest = std::cmp::max_by_key(longest, entry_ids, |entry_ids| entry_ids.len()),
            Err(message) => {
                list.add_violation(ViolationKind::CorruptDatabase, message.clone());
                return None;
            }
        }
    }
    if let Some(recorder_index) = missing_recorders.first() {
        let last_call = entity.calls.iter().rfind(|call| call.recorder_index == *recorder_index)?.value;
        let message =
            format!("recorder {recorder_index} has no final export; its last call was {last_call:?}");
        list.add_violation(ViolationKind::Unavailable, message);
        return None;
    }
    Some(longest)
}

pub(crate) fn check_durability(entity: &EntityHistory, entry_ids: &[u64], list: &mut ViolationList) {
    let mut stored_ids = BTreeSet::new();
    for entry_id in entry_ids {
        if !stored_ids.insert(entry_id) {
            list.add_violation(ViolationKind::DuplicatedWrite, format!("entry {entry_id} is stored twice"));
        } else if !entity.attempts.contains_key(entry_id) {
            list.add_violation(ViolationKind::PhantomWrite, format!("entry {entry_id} was never sent"));
        }
    }
    for (entry_id, attempts) in &entity.attempts {
        let calls: Vec<_> = attempts.iter().map(|attempt| attempt.value).collect();
        let results: BTreeSet<_> = calls.iter().filter_map(|call| call.get_result()).collect();
        let is_stored = stored_ids.contains(entry_id);
        let is_refused = !calls.iter().copied().any(may_have_appended);
        for (is_violated, kind, description) in [
            (!is_stored && !results.is_empty(), ViolationKind::LostWrite, "is not stored"),
            (is_stored && is_refused, ViolationKind::RefusedWriteApplied, "is stored"),
            (results.len() > 1, ViolationKind::RetryMismatch, "has different results"),
        ] {
            if is_violated {
                list.add_violation(kind, format!("entry {entry_id} {description} after {calls:?}"));
            }
        }
    }
}
