//! One entity's part of the merged histories, and the real-time order of its calls.

use std::collections::BTreeMap;

use crate::{Call, Event, History, Interval, Operation, Outcome, Snapshot, StaleRead};

/// A call or a snapshot, with the recorder whose clock timed it.
pub(crate) struct Recorded<'a, T> {
    pub recorder_index: u16,
    pub value: &'a T,
}

#[derive(Default)]
pub(crate) struct EntityHistory<'a> {
    pub calls: Vec<Recorded<'a, Call>>,
    pub stale_reads: Vec<Recorded<'a, StaleRead>>,
    pub snapshots: Vec<Recorded<'a, Snapshot>>,
    /// All attempts to append each entry id.
    pub attempts: BTreeMap<u64, Vec<Recorded<'a, Call>>>,
    pub clock_error_us: u64,
}

pub(crate) fn group_by_entity(
    histories: &[History],
    clock_error_us: u64,
) -> BTreeMap<&str, EntityHistory<'_>> {
    let mut entities = BTreeMap::new();
    let create_entity = || EntityHistory { clock_error_us, ..EntityHistory::default() };
    for history in histories {
        let recorder_index = history.header.recorder_index;
        for event in &history.events {
            match event {
                Event::Call(value) => {
                    let entity = entities.entry(value.entity.as_str()).or_insert_with(create_entity);
                    entity.calls.push(Recorded { recorder_index, value });
                    if let Operation::Append(entry_id) | Operation::AbortedAppend(entry_id) = value.operation
                    {
                        entity.attempts.entry(entry_id).or_default().push(Recorded { recorder_index, value });
                    }
                }
                Event::StaleRead(value) => {
                    let entity = entities.entry(value.call.entity.as_str()).or_insert_with(create_entity);
                    entity.stale_reads.push(Recorded { recorder_index, value });
                }
                Event::Snapshot(value) => {
                    let entity = entities.entry(value.entity.as_str()).or_insert_with(create_entity);
                    entity.snapshots.push(Recorded { recorder_index, value });
                }
                _ => {}
            }
        }
    }
    entities
}

/// Whether `call` is allowed to have stored its entry.
pub(crate) fn may_have_appended(call: &Call) -> bool {
    matches!(call.operation, Operation::Append(_))
        && !matches!(call.outcome, Outcome::Failure { may_be_applied: false, .. })
}

/// Something that took effect within `interval`, after everything with a lower `rank`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RankedInterval<R> {
    pub rank: R,
    pub recorder_index: u16,
    pub interval: Interval,
}

impl EntityHistory<'_> {
    /// Returns a pair of which the first has the lower rank, although it started after the second had ended.
    pub fn find_order_inversion<R: Copy + Ord>(
        &self,
        mut items: Vec<RankedInterval<R>>,
    ) -> Option<[RankedInterval<R>; 2]> {
        items.sort_by_key(|item| item.rank);
        let mut latest_starts: BTreeMap<u16, RankedInterval<R>> = BTreeMap::new();
        for group in items.chunk_by(|first, second| first.rank == second.rank) {
            for higher in group {
                for lower in latest_starts.values() {
                    let is_same_clock = lower.recorder_index == higher.recorder_index;
                    let margin_us = if is_same_clock { 0 } else { self.clock_error_us };
                    if higher.interval.end_us.saturating_add(margin_us) < lower.interval.start_us {
                        return Some([*lower, *higher]);
                    }
                }
            }
            for item in group {
                let latest = latest_starts.entry(item.recorder_index).or_insert(*item);
                if item.interval.start_us > latest.interval.start_us {
                    *latest = *item;
                }
            }
        }
        None
    }
}
