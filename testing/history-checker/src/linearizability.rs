//! Decides whether an entity's history is linearizable (P2, P4).
//!
//! The general problem needs a search. Here the final database fixes the order of the appends, and each response
//! names the prefix that it saw. Every legal sequential history is therefore: the reads of prefix 0, append 1, the
//! reads of prefix 1, and so on. Linearization points in that order exist exactly if no operation ended before an
//! operation of a lower rank started: put each point at the latest start among itself and all lower ranks. The
//! decision takes O(n log n), so it needs no timeout. The tests compare it with Porcupine's search.

use std::collections::BTreeMap;

use crate::entity_history::{EntityHistory, RankedInterval, Recorded, may_have_appended};
use crate::violation::ViolationList;
use crate::{Call, Interval, LedgerState, Operation, ViolationKind};

/// The append that produced a length precedes the reads of that length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    Append,
    Read,
}

fn describe_access(item: RankedInterval<(u64, Access)>) -> String {
    let RankedInterval { rank: (length, access), recorder_index, interval } = item;
    format!("{access:?} at length {length} (recorder {recorder_index}, {interval:?})")
}

pub(crate) fn check_linearizability(entity: &EntityHistory, entry_ids: &[u64], list: &mut ViolationList) {
    let result = rank_operations(entity, entry_ids).map(|items| entity.find_order_inversion(items));
    let message = match result {
        Ok(None) => return,
        Ok(Some([lower, higher])) => {
            format!("{} started after the end of {}", describe_access(lower), describe_access(higher))
        }
        Err(message) => message,
    };
    list.add_violation(ViolationKind::NotLinearizable, message);
}

/// Fails if an operation fits nowhere in `entry_ids`.
fn rank_operations(
    entity: &EntityHistory,
    entry_ids: &[u64],
) -> Result<Vec<RankedInterval<(u64, Access)>>, String> {
    let mut states = vec![LedgerState::default()];
    let mut items = Vec::new();
    let mut unused_attempts: BTreeMap<_, _> = entity.attempts.iter().collect();
    for entry_id in entry_ids {
        let state = states[states.len() - 1].append_entry(*entry_id);
        states.push(state);
        let attempts = unused_attempts.remove(entry_id).map_or(&[][..], Vec::as_slice);
        let (recorder_index, interval) = merge_attempts(attempts).ok_or_else(|| {
            format!("no request can have stored entry {entry_id} at length {}", state.length)
        })?;
        items.push(RankedInterval { rank: (state.length, Access::Append), recorder_index, interval });
    }
    for &Recorded { recorder_index, value: call } in &entity.calls {
        let Some((state, _)) = call.get_result() else { continue };
        let is_legal = states.get(state.length as usize) == Some(&state)
            && match call.operation {
                Operation::Append(entry_id) => entry_ids[..state.length as usize].last() == Some(&entry_id),
                Operation::AbortedAppend(_) => false,
                Operation::Read => true,
            };
        if !is_legal {
            return Err(format!("the result contradicts the final database: {call:?}"));
        }
        if call.operation == Operation::Read {
            let rank = (state.length, Access::Read);
            items.push(RankedInterval { rank, recorder_index, interval: call.interval });
        }
    }
    for &Recorded { recorder_index, value: snapshot } in &entity.snapshots {
        let Ok(prefix) = &snapshot.entry_ids else { continue };
        if !entry_ids.starts_with(prefix) {
            return Err(format!(
                "the export of recorder {recorder_index} is not a prefix of the final database"
            ));
        }
        let rank = (prefix.len() as u64, Access::Read);
        items.push(RankedInterval { rank, recorder_index, interval: snapshot.interval });
    }
    Ok(items)
}

/// A request lasts from its first attempt that was not refused until its first acknowledgement, if there is one.
fn merge_attempts(attempts: &[Recorded<Call>]) -> Option<(u16, Interval)> {
    let candidates = attempts.iter().filter(|attempt| may_have_appended(attempt.value));
    let first = candidates.clone().min_by_key(|attempt| attempt.value.interval.start_us)?;
    let successes = candidates.filter(|attempt| attempt.value.get_result().is_some());
    let end_us = successes.map(|attempt| attempt.value.interval.end_us).min().unwrap_or(u64::MAX);
    Some((first.recorder_index, Interval { start_us: first.value.interval.start_us, end_us }))
}
