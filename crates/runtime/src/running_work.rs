//! The work that would fail if its partition closed, and for which a move that nothing forces is postponed.
//!
//! The partition serves every request meanwhile. A move waits in rounds, each for the work that is running at its start,
//! and the number of rounds is limited. So overlapping long calls cannot postpone it without end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// An attempt to move ends after this time, so that the next one starts from current placement decisions.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// An attempt that follows the previous one by more than this belongs to a new move.
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(60);
const MAX_ROUND_COUNT: u32 = 3;
/// An import or an export that transfers nothing for this long postpones no move.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct WorkTable {
    /// Each work's time from its start to its deadline, by an id that rises with the start.
    lifetimes: BTreeMap<u64, std::ops::Range<Instant>>,
    next_id: u64,
    pending_move: Option<PendingMove>,
}

#[derive(Clone, Copy)]
struct PendingMove {
    /// The current round waits for the work with a lower id.
    id_bound: u64,
    round_count: u32,
    attempt_time: Instant,
}

impl WorkTable {
    /// Returns the id and the start time of the oldest work whose deadline has not passed.
    fn find_oldest_work(&self) -> Option<(u64, Instant)> {
        let now = Instant::now();
        let (id, lifetime) = self.lifetimes.iter().find(|(_, lifetime)| now < lifetime.end)?;
        Some((*id, lifetime.start))
    }

    /// Returns the id bound of the round to wait for, or `None` if the move can go on. Only work of at least `min_age`
    /// starts a new round.
    fn select_round(&mut self, min_age: Duration) -> Option<u64> {
        let (now, (oldest_id, start_time)) = (Instant::now(), self.find_oldest_work()?);
        let previous =
            self.pending_move.filter(|previous| now < previous.attempt_time + MAX_ATTEMPT_INTERVAL);
        let (mut id_bound, mut round_count) =
            previous.map_or((0, 0), |previous| (previous.id_bound, previous.round_count));
        if oldest_id >= id_bound {
            if round_count == MAX_ROUND_COUNT || now < start_time + min_age {
                return None;
            }
            (id_bound, round_count) = (self.next_id, round_count + 1);
        }
        self.pending_move = Some(PendingMove { id_bound, round_count, attempt_time: now });
        Some(id_bound)
    }
}

#[derive(Default)]
pub(crate) struct RunningWork {
    table: Mutex<WorkTable>,
    work_ended: Notify,
}

impl RunningWork {
    /// Postpones moves until the guard is dropped, or until `deadline`.
    pub fn register_work(self: &Arc<Self>, deadline: Instant) -> WorkGuard {
        let mut table = self.table.lock();
        let id = table.next_id;
        table.next_id += 1;
        table.lifetimes.insert(id, Instant::now()..deadline);
        WorkGuard { work: self.clone(), id }
    }

    /// Postpones moves while the transfer makes progress, for up to `max_duration`.
    pub fn register_transfer(self: &Arc<Self>, max_duration: Duration) -> TransferGuard {
        let now = Instant::now();
        let guard = self.register_work(now + max_duration.min(TRANSFER_IDLE_TIMEOUT));
        TransferGuard { guard, deadline: now + max_duration }
    }

    pub fn count_guards(&self) -> usize {
        self.table.lock().lifetimes.len()
    }

    /// Returns `false` if the move must be attempted again. Work that begins during the attempt is awaited only once it
    /// has run for `drain_timeout`.
    pub async fn wait_before_move(&self, drain_timeout: Duration) -> bool {
        let rounds = async {
            let mut min_age = Duration::ZERO;
            loop {
                let Some(id_bound) = self.table.lock().select_round(min_age) else { return };
                self.wait_for_ids(id_bound).await;
                min_age = drain_timeout;
            }
        };
        timeout(ATTEMPT_TIMEOUT, rounds).await.is_ok()
    }

    pub async fn wait_for_current_work(&self) {
        let id_bound = self.table.lock().next_id;
        self.wait_for_ids(id_bound).await;
    }

    /// A deadline does not wake it, so the caller needs a timeout.
    async fn wait_for_ids(&self, id_bound: u64) {
        loop {
            // The future is created before the check, so that it misses no later notification.
            let work_ended = self.work_ended.notified();
            if self.table.lock().find_oldest_work().is_none_or(|(id, _)| id >= id_bound) {
                return;
            }
            work_ended.await;
        }
    }
}

pub(crate) struct WorkGuard {
    work: Arc<RunningWork>,
    id: u64,
}

impl WorkGuard {
    pub fn set_deadline(&self, deadline: Instant) {
        self.work.table.lock().lifetimes.entry(self.id).and_modify(|lifetime| lifetime.end = deadline);
    }
}

impl Drop for WorkGuard {
    fn drop(&mut self) {
        self.work.table.lock().lifetimes.remove(&self.id);
        self.work.work_ended.notify_waiters();
    }
}

pub(crate) struct TransferGuard {
    guard: WorkGuard,
    deadline: Instant,
}

impl TransferGuard {
    pub fn record_progress(&self) {
        self.guard.set_deadline(self.deadline.min(Instant::now() + TRANSFER_IDLE_TIMEOUT));
    }

    /// Precedes a phase that does not depend on the client.
    pub fn disable_idle_timeout(&self) {
        self.guard.set_deadline(self.deadline);
    }
}
