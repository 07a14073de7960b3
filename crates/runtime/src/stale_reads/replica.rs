//! One entity's replica: its snapshot, how old that is, and what its next pull asks for.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::page_delta::DeltaError;
use pindb_protocol::{EntityKey, Mutation};
use pindb_storage::Storage;
use tokio::time::Instant;

use super::Freshness;
use super::page_set::PageSet;
use super::pull_messages::{EntityPull, EntityUpdate, PageChange};
use super::replica_pages::ReplicaPages;
use super::snapshot::{Snapshot, SnapshotPages};

/// A tighter bound creates no replica, because nearly every read of it would need a pull.
const MIN_INTERVAL_MS: u64 = 16;
const MAX_INTERVAL_MS: u64 = 2048;
/// The interval lengthens once no read has needed it for this long.
const INTERVAL_LIFETIME: Duration = Duration::from_secs(10);

/// Returns how often a replica must pull for `max_staleness_ms`. A snapshot is at most an interval old when the owner sends
/// it, and is used for another, which leaves a third of the bound for the round trip. As powers of two, the intervals of a
/// host's replicas end together.
pub(super) fn compute_pull_interval(max_staleness_ms: u64) -> Option<Duration> {
    let interval_ms = 1 << (max_staleness_ms / 3).min(MAX_INTERVAL_MS).checked_ilog2()?;
    (interval_ms >= MIN_INTERVAL_MS).then(|| Duration::from_millis(interval_ms))
}

/// Why a replica has not answered a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Miss {
    NoReplica,
    TooOld,
    MinSequence,
    /// The read has needed a page that the replica lacks, or a migration.
    Incomplete,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PullSchedule {
    Due(Instant),
    /// A pull is in flight. Only its reply changes the snapshot, so that reply always applies.
    Running {
        is_next_urgent: bool,
    },
    Removed,
}

pub(super) struct ReplicaState {
    /// With its fresh time.
    snapshot: Option<(Arc<Snapshot>, Instant)>,
    requested_pages: PageSet,
    pub interval: Duration,
    /// When a read last needed `interval`.
    interval_time: Instant,
    pub read_time: Instant,
    pub schedule: PullSchedule,
}

pub(super) struct Replica {
    pub key: EntityKey,
    pub state: Mutex<ReplicaState>,
}

fn get_pages(snapshot: &Snapshot) -> &ReplicaPages {
    let SnapshotPages::Replicated(pages) = &*snapshot.pages else { unreachable!("a replica owns no entity") };
    pages
}

impl ReplicaState {
    /// Returns whether the interval has become shorter.
    pub fn record_read(&mut self, interval: Option<Duration>, now: Instant) -> bool {
        self.read_time = now;
        let Some(interval) = interval else { return false };
        let is_shorter = interval < self.interval;
        if interval <= self.interval || now - self.interval_time > INTERVAL_LIFETIME {
            (self.interval, self.interval_time) = (interval, now);
        }
        is_shorter
    }

    pub fn find_snapshot(&self, freshness: &Freshness) -> Result<Arc<Snapshot>, Miss> {
        match &self.snapshot {
            None => Err(Miss::NoReplica),
            Some((snapshot, time)) if freshness.is_met_by(snapshot.metadata.sequence, *time) => {
                Ok(snapshot.clone())
            }
            Some((snapshot, _)) if snapshot.metadata.sequence < freshness.min_sequence => {
                Err(Miss::MinSequence)
            }
            Some(_) => Err(Miss::TooOld),
        }
    }

    /// Adds `pages` to the next pull, unless they exceed `max_page_count`.
    pub fn request_pages(&mut self, pages: &PageSet, max_page_count: u32) -> bool {
        let fits = self.requested_pages.count_pages() + pages.count_pages() <= max_page_count;
        if fits {
            self.requested_pages.insert_all(pages);
        }
        fits
    }

    pub fn release_readers(&self) {
        self.snapshot.iter().for_each(|(snapshot, _)| snapshot.release_readers());
    }
}

impl Replica {
    /// The caller must schedule its first pull.
    pub fn new(key: EntityKey, interval: Duration, now: Instant) -> Arc<Self> {
        let state = ReplicaState {
            snapshot: None,
            requested_pages: PageSet::default(),
            interval,
            interval_time: now,
            read_time: now,
            schedule: PullSchedule::Due(now + interval),
        };
        Arc::new(Self { key, state: Mutex::new(state) })
    }

    /// Returns `None` unless the pull of `due_time` is still the next one.
    pub fn begin_pull(&self, due_time: Instant, max_page_count: u32) -> Option<EntityPull> {
        let mut state = self.state.lock();
        if state.schedule != PullSchedule::Due(due_time) {
            return None;
        }
        state.schedule = PullSchedule::Running { is_next_urgent: false };
        let (requested_pages, max_age) = (std::mem::take(&mut state.requested_pages), state.interval);
        let base = state.snapshot.as_ref().map(|(snapshot, _)| snapshot.clone());
        drop(state);
        let held_pages = base.as_ref().map(|snapshot| get_pages(snapshot).list_pages()).unwrap_or_default();
        let mut all_pages = held_pages.clone();
        all_pages.insert_all(&requested_pages);
        // A full replica starts again, since it does not record which of its pages are still read.
        let (base, held_pages) = match !requested_pages.is_empty() && all_pages.count_pages() > max_page_count
        {
            true => Default::default(),
            false => (base, held_pages),
        };
        let base_id = base.map(|snapshot| (&snapshot.metadata).into());
        Some(EntityPull { key: self.key.clone(), max_age, base_id, held_pages, requested_pages })
    }

    /// Applies the answer to a pull that was sent at `send_time`. It adds no page unless `has_space()`.
    pub fn apply_update(
        &self,
        EntityUpdate { fresh_offset_us, change }: EntityUpdate,
        send_time: Instant,
        storage: &Storage,
        has_space: impl Fn() -> bool,
    ) {
        // The pull arrived after `send_time`, so this needs no common clock (L3).
        let send_time = if Mutation::L3IgnoreTransitTime.is_active() { Instant::now() } else { send_time };
        let offset = Duration::from_micros(fresh_offset_us.unsigned_abs());
        let fresh_time =
            if fresh_offset_us < 0 { send_time.checked_sub(offset) } else { Some(send_time + offset) };
        let base = self.state.lock().snapshot.as_ref().map(|(snapshot, _)| snapshot.clone());
        let snapshot = match change {
            None => base.clone(),
            Some(change) => apply_change(base.as_deref(), &change, storage, has_space)
                .inspect_err(|error| tracing::error!(entity = %self.key, %error, "dropped a damaged replica"))
                .ok(),
        };
        self.state.lock().snapshot = snapshot.zip(fresh_time);
    }
}

fn apply_change(
    base: Option<&Snapshot>,
    change: &PageChange,
    storage: &Storage,
    has_space: impl Fn() -> bool,
) -> Result<Arc<Snapshot>, DeltaError> {
    let (base_pages, mut pages) = (base.map(get_pages), ReplicaPages::default());
    if let Some((base_pages, deltas)) = base_pages.zip(change.held_deltas.as_ref()) {
        pages = base_pages.clone();
        pages.apply_deltas(storage, deltas, |_| true)?;
    }
    let is_held = |page_index| base_pages.is_some_and(|pages| pages.get_page(page_index).is_some());
    pages.apply_deltas(storage, &change.new_pages, |page_index| is_held(page_index) || has_space())?;
    Ok(Snapshot::new(change.metadata, SnapshotPages::Replicated(pages)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interval_is_at_most_a_third_of_its_bound() {
        let intervals_ms = [0, 47, 48, 1000, 6143, u64::MAX]
            .map(|bound_ms| compute_pull_interval(bound_ms).map(|interval| interval.as_millis()));
        assert_eq!(intervals_ms, [None, None, Some(16), Some(256), Some(1024), Some(2048)]);
    }
}
