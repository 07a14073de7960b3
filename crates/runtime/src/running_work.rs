//! The work that would fail if its partition closed, and for which an optional move skips the partition.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// An import or an export that transfers nothing for this long postpones no move.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct WorkTable {
    /// Each work's deadline, by an id that rises with its start.
    deadlines: BTreeMap<u64, Instant>,
    next_id: u64,
}

impl WorkTable {
    /// Whether any work with one of `ids` is running and has not passed its deadline.
    fn has_work(&self, ids: Range<u64>) -> bool {
        let now = Instant::now();
        self.deadlines.range(ids).any(|(_, deadline)| now < *deadline)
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
        table.deadlines.insert(id, deadline);
        WorkGuard { work: self.clone(), id }
    }

    /// Postpones moves while the transfer makes progress, for up to `max_duration`.
    pub fn register_transfer(self: &Arc<Self>, max_duration: Duration) -> TransferGuard {
        let now = Instant::now();
        let guard = self.register_work(now + max_duration.min(TRANSFER_IDLE_TIMEOUT));
        TransferGuard { guard, deadline: now + max_duration }
    }

    pub fn count_guards(&self) -> usize {
        self.table.lock().deadlines.len()
    }

    pub fn has_work(&self) -> bool {
        self.table.lock().has_work(0..u64::MAX)
    }

    /// The work that is running has lower ids.
    pub fn get_next_id(&self) -> u64 {
        self.table.lock().next_id
    }

    /// A deadline does not wake it, so the caller needs a timeout.
    pub async fn wait_for_work(&self, ids: Range<u64>) {
        loop {
            // The future is created before the check, so that it misses no later notification.
            let work_ended = self.work_ended.notified();
            if !self.table.lock().has_work(ids.clone()) {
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
        self.work.table.lock().deadlines.insert(self.id, deadline);
    }
}

impl Drop for WorkGuard {
    fn drop(&mut self) {
        self.work.table.lock().deadlines.remove(&self.id);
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
