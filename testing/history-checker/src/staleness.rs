//! Checks the reads with bounded staleness (L1 to L3).

use std::collections::BTreeMap;

use crate::entity_history::{EntityHistory, Recorded};
use crate::violation::{ViolationKind, ViolationList};
use crate::{LedgerState, StaleRead};

pub(crate) fn check_stale_reads(entity: &EntityHistory, entry_ids: &[u64], list: &mut ViolationList) {
    let mut states = vec![LedgerState::default()];
    entry_ids.iter().for_each(|entry_id| states.push(states[states.len() - 1].append_entry(*entry_id)));
    let acknowledged = list_acknowledged_lengths(entity);
    for &Recorded { recorder_index, value: read } in &entity.stale_reads {
        let StaleRead { call, max_staleness_ms, min_sequence, .. } = read;
        let Some((state, sequence)) = call.get_result() else { continue };
        let required_lengths = acknowledged.iter().filter_map(|(other_index, lengths)| {
            let margin_us = if *other_index == recorder_index { 0 } else { entity.clock_error_us };
            let time_us = call.interval.start_us.checked_sub(max_staleness_ms * 1000 + margin_us)?;
            Some(lengths[..lengths.partition_point(|(end_us, _)| *end_us < time_us)].last()?.1)
        });
        let required_length = required_lengths.max().unwrap_or(0);
        let problem = if states.get(state.length as usize) != Some(&state) {
            "L1: it is no prefix of the final ledger".to_owned()
        } else if sequence.is_some_and(|sequence| sequence < *min_sequence) {
            "L2: it lacks its min_sequence".to_owned()
        } else if state.length < required_length {
            format!("L3: length {required_length} was acknowledged before its bound")
        } else {
            continue;
        };
        return list.add_violation(ViolationKind::InvalidStaleRead, format!("{problem}: {read:?}"));
    }
}

/// For each recorder, the ends of its successful calls in order, with the greatest length that it had seen by then.
fn list_acknowledged_lengths(entity: &EntityHistory) -> BTreeMap<u16, Vec<(u64, u64)>> {
    let mut lengths = BTreeMap::<_, Vec<_>>::new();
    for Recorded { recorder_index, value: call } in &entity.calls {
        let length = call.get_result().map(|(state, _)| (call.interval.end_us, state.length));
        lengths.entry(*recorder_index).or_default().extend(length);
    }
    for lengths in lengths.values_mut() {
        lengths.sort_unstable();
        (1..lengths.len()).for_each(|index| lengths[index].1 = lengths[index].1.max(lengths[index - 1].1));
    }
    lengths
}
