//! Drops the databases and slots of idle entities whose latest commit the archive has.
//!
//! Such an entity costs only its entry in the archive's index. Victims are chosen by the CLOCK algorithm over all slots
//! of the host, so the work follows the rate of activations, and not the number of entities (journal/density.md).

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pindb_protocol::PAGE_BYTES;

use crate::Runtime;
use crate::administration::spawn_page_cleanup;
use crate::alarms::forget_distant_alarms;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::StoredEntity;

const MIN_PASS_INTERVAL: Duration = Duration::from_millis(10);
const MAX_PASS_INTERVAL: Duration = Duration::from_millis(250);
/// The interval adapts so that a pass removes about this many slots, and so takes a core from calls only briefly.
const REMOVALS_PER_PASS: u32 = 64;
/// Without pressure, a pass visits this many slots, to find deleted entities.
const MIN_VISITS_PER_PASS: usize = 64;
/// Bounds a pass that can drop nothing, as during an outage of the object store.
const MAX_VISITS_PER_PASS: usize = 32_768;
/// A database up to this size is restored from the disk cache within its call's turn. A larger one is cheaper to read
/// page by page from the spill files.
const MAX_SMALL_DATABASE_BYTES: u64 = 128 << 10;
/// The most that the restore of a dropped small database may decompress, other entities in its blocks included.
const MAX_RESTORE_CONTENT_BYTES: u64 = 384 << 10;
/// An active entity that the disk cache cannot restore is spilled instead of dropped, and keeps about 1.5 KiB of memory. This many
/// for each MiB of `host.cache_mib` take a third of that.
const MAX_UNRESTORABLE_ENTITIES_PER_MIB: u64 = 224;

struct ClockEntry {
    slot: Weak<Slot>,
    /// The entry's part of `EvictionClock::unrestorable_bytes`.
    unrestorable_bytes: u64,
}

#[derive(Default)]
struct EvictionClock {
    entries: VecDeque<ClockEntry>,
    /// The part of `Storage::get_small_database_bytes` that the disk cache could not restore at the latest visits.
    unrestorable_bytes: u64,
    /// The number of entries that have a part of it.
    unrestorable_count: u64,
}

/// What remains of a slot after a visit.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Visit {
    /// The slot has left its partition's table.
    Removed,
    /// It is running or has no database, so memory pressure may never lead to it.
    Uncounted,
    Cached {
        unrestorable_bytes: u64,
    },
}

/// Why a slot is visited.
#[derive(Clone, Copy, PartialEq, Eq)]
enum VisitReason {
    /// The slot is new. The call that created it does not count as a recent use.
    Admission,
    /// There is no pressure. The visit only finds a deletion or a slot without a database.
    Inspection,
    /// Small databases exceed their share of the memory. Without `may_spill`, too many unrestorable ones are cached.
    MemoryPressure { may_spill: bool },
    /// The spill files are nearly full or a write was refused, so databases of any size are dropped.
    SpillPressure,
}

fn compute_next_interval(interval: Duration, removal_count: u32) -> Duration {
    let next_interval =
        (interval * REMOVALS_PER_PASS).checked_div(removal_count).unwrap_or(MAX_PASS_INTERVAL);
    next_interval.clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL)
}

pub(crate) async fn drop_idle_entities(runtime: Weak<Runtime>) {
    let (mut clock, mut interval) = (EvictionClock::default(), MAX_PASS_INTERVAL);
    loop {
        tokio::time::sleep(interval).await;
        let Some(runtime) = runtime.upgrade() else { return };
        let tasks = runtime.host.tasks.clone();
        let run_pass = move || (compute_next_interval(interval, clock.run_pass(&runtime) as u32), clock);
        (interval, clock) = tasks.run_blocking(run_pass).await;
    }
}

impl EvictionClock {
    /// Returns the number of slots that the clock's hand has removed.
    fn run_pass(&mut self, runtime: &Runtime) -> usize {
        let (host, max_visit_count) = (&runtime.host, self.entries.len().min(MAX_VISITS_PER_PASS));
        let mut min_visit_count = MIN_VISITS_PER_PASS;
        for partition in runtime.list_open_partitions() {
            let new_slots = std::mem::take(&mut partition.table.lock().new_slots);
            for slot in new_slots {
                // Two visits for each such slot keep them below half of the entries.
                if self.visit_and_append(slot, VisitReason::Admission) == Visit::Uncounted {
                    min_visit_count += 2;
                }
            }
        }
        let limit_bytes = (host.config.get_cache_mib() << 20) / 100 * host.config.small_database_percent;
        let max_unrestorable_count = host.config.get_cache_mib() * MAX_UNRESTORABLE_ENTITIES_PER_MIB;
        let initial_count = self.entries.len();
        for visit_count in 0..max_visit_count {
            let reason = if host.storage.get_excess_bytes() > 0 {
                VisitReason::SpillPressure
            } else if host.storage.get_small_database_bytes() > limit_bytes + self.unrestorable_bytes {
                VisitReason::MemoryPressure { may_spill: self.unrestorable_count < max_unrestorable_count }
            } else if visit_count < min_visit_count {
                VisitReason::Inspection
            } else {
                break;
            };
            let entry = self.entries.pop_front().expect("a pass visits each entry at most once");
            self.unrestorable_bytes -= entry.unrestorable_bytes;
            self.unrestorable_count -= u64::from(entry.unrestorable_bytes > 0);
            self.visit_and_append(entry.slot, reason);
        }
        initial_count - self.entries.len()
    }

    fn visit_and_append(&mut self, slot: Weak<Slot>, reason: VisitReason) -> Visit {
        let visit = slot.upgrade().map_or(Visit::Removed, |slot| visit_slot(&slot, reason));
        let unrestorable_bytes = match visit {
            Visit::Removed => return visit,
            Visit::Uncounted => 0,
            Visit::Cached { unrestorable_bytes } => unrestorable_bytes,
        };
        self.unrestorable_bytes += unrestorable_bytes;
        self.unrestorable_count += u64::from(unrestorable_bytes > 0);
        self.entries.push_back(ClockEntry { slot, unrestorable_bytes });
        visit
    }
}

fn visit_slot(slot: &Arc<Slot>, reason: VisitReason) -> Visit {
    let partition = &slot.partition;
    if partition.is_closed() {
        return Visit::Removed;
    }
    let Some(mut state) = slot.state.try_lock() else { return Visit::Uncounted };
    let unrestorable_bytes = state.drop_database_if_unused(slot, reason);
    if state.stored.is_none()
        && state.is_idle()
        && state.web_sockets.is_empty()
        && slot.keys.lock().is_archived(slot)
    {
        // New references come only from the table, so with these two gone no job can reach the slot.
        let mut table = partition.table.lock();
        if Arc::strong_count(slot) == 2 {
            table.slots.remove(&slot.key);
            forget_distant_alarms(partition, &slot.key);
            return Visit::Removed;
        }
    }
    let is_cached = state.stored.as_ref().is_some_and(StoredEntity::exists);
    if is_cached || unrestorable_bytes > 0 { Visit::Cached { unrestorable_bytes } } else { Visit::Uncounted }
}

impl EntityState {
    /// Returns the entity's part of `EvictionClock::unrestorable_bytes`.
    fn drop_database_if_unused(&mut self, slot: &Arc<Slot>, reason: VisitReason) -> u64 {
        let Some(stored) = &self.stored else { return 0 };
        let has_staged_pages =
            (!stored.exists() && stored.metadata.page_count > 0) || stored.database.has_staged_pages();
        if has_staged_pages && self.is_idle() {
            spawn_page_cleanup(slot);
        }
        let key_store = slot.keys.lock().get_key_store_metadata();
        let is_small = u64::from(stored.metadata.page_count) * PAGE_BYTES as u64 <= MAX_SMALL_DATABASE_BYTES;
        let mut unrestorable_bytes = 0;
        let has_recent_keys = !stored.exists()
            && key_store
                .is_some_and(|metadata| slot.get_host().is_within_min_key_lifetime(metadata.commit_time_ms));
        let is_victim = match reason {
            VisitReason::SpillPressure if has_recent_keys => !self.is_recently_used,
            _ if has_recent_keys => {
                matches!(reason, VisitReason::MemoryPressure { .. }) && !self.is_recently_used
            }
            _ if self.instance.is_none() && !stored.exists() => true,
            VisitReason::SpillPressure => {
                !self.is_recently_used
                    || stored.database.get_cached_bytes() > (slot.get_host().config.get_spill_mib() << 20) / 4
            }
            VisitReason::MemoryPressure { may_spill }
                if (is_small || key_store.is_some())
                    && !self.is_recently_used
                    && self.instance.is_none()
                    && self.can_drop_database(slot) =>
            {
                let source = &slot.partition.owned.source;
                // The disk cache is not for dormant entities, so waiting for it would keep each one that was read.
                let is_dropped = source.is_entity_on_disk(&slot.key, MAX_RESTORE_CONTENT_BYTES)
                    || is_small && !(may_spill && source.is_active(&slot.key));
                if !is_dropped {
                    unrestorable_bytes = stored.database.get_small_database_bytes()
                        + slot.keys.lock().get_small_database_bytes();
                }
                is_dropped
            }
            _ => false,
        };
        // An admission or a visit under pressure clears the reference bit of the CLOCK algorithm.
        self.is_recently_used &= reason == VisitReason::Inspection;
        if is_victim && self.try_drop_database(slot) {
            return 0;
        }
        self.get_stored().start_page_release(slot);
        slot.keys.lock().start_page_release(slot);
        unrestorable_bytes
    }

    /// Whether there is a database that no work needs and whose latest commit the archive has. A damaged one does not wait
    /// for its snapshots or its purge, since it takes no writes until it is dropped.
    fn can_drop_database(&self, slot: &Slot) -> bool {
        let Some(stored) = &self.stored else { return false };
        let archived_sequence =
            slot.partition.owned.source.get_metadata(&slot.key).unwrap_or_default().sequence;
        let is_being_read = (stored.database.has_snapshots() || stored.database.has_page_sweep())
            && !stored.database.is_damaged();
        archived_sequence == stored.metadata.sequence
            && !is_being_read
            && self.is_idle()
            && slot.keys.lock().is_archived(slot)
    }

    /// Drops the database, the key store and the instance, if that is possible.
    pub fn try_drop_database(&mut self, slot: &Slot) -> bool {
        let Some(stored) = self.stored.as_ref().filter(|_| self.can_drop_database(slot)) else {
            return false;
        };
        slot.commit_feed.lock().clear_database();
        stored.database.fail_snapshots();
        slot.get_host().storage.record_dropped_database(&stored.database);
        slot.get_host().metrics.dropped_databases.increment(u64::from(stored.exists()));
        (self.instance, self.stored, *slot.keys.lock()) = Default::default();
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passes_stay_short_at_a_steady_rate_of_removals() {
        for (removals_per_ms, expected_ms) in [(0, 250), (1, 64), (4, 16), (100, 10)] {
            let mut interval = MAX_PASS_INTERVAL;
            for _ in 0..3 {
                interval = compute_next_interval(interval, removals_per_ms * interval.as_millis() as u32);
                assert_eq!(interval, Duration::from_millis(expected_ms));
            }
        }
    }
}
