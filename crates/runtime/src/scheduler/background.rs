//! The share of the cores that long slices may use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The CPU time that a slice has used, and its worker's id.
pub(super) type Priority = (Duration, u64);

/// A holder that has not offered its permit for this long is in code that cannot be interrupted, and loses it.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(50);

struct PermitState {
    permit_count: usize,
    /// Each holder's worker id, and when it received its permit. The oldest is first.
    holders: Vec<(u64, Instant)>,
    waiters: BTreeMap<Priority, Arc<Condvar>>,
}

/// A semaphore that serves the slice with the least CPU time first, so that a turn of a few milliseconds does
/// not wait behind endless loops.
pub(super) struct BackgroundPermits(Mutex<PermitState>);

impl PermitState {
    /// Takes back the permit of `worker_id` and the overdue ones, and passes the free permits to waiters.
    fn reassign_permits(&mut self, worker_id: u64) {
        let now = Instant::now();
        self.holders.retain(|&(holder_id, time)| holder_id != worker_id && now < time + MAX_HOLD_DURATION);
        while self.holders.len() < self.permit_count
            && let Some(((_, waiter_id), wakeup)) = self.waiters.pop_first()
        {
            self.holders.push((waiter_id, now));
            wakeup.notify_one();
        }
    }
}

impl BackgroundPermits {
    pub fn new(permit_count: usize) -> Self {
        Self(Mutex::new(PermitState { permit_count, holders: Vec::new(), waiters: BTreeMap::new() }))
    }

    /// Blocks until the caller holds a permit. A caller that holds one first offers it to the waiters.
    pub fn acquire(&self, priority @ (_, worker_id): Priority) {
        let mut state = self.0.lock();
        let wakeup = Arc::new(Condvar::new());
        state.waiters.insert(priority, wakeup.clone());
        while state.waiters.contains_key(&priority) {
            state.reassign_permits(worker_id);
            if state.waiters.contains_key(&priority) {
                wakeup.wait_for(&mut state, MAX_HOLD_DURATION);
            }
        }
    }

    pub fn release(&self, worker_id: u64) {
        self.0.lock().reassign_permits(worker_id);
    }
}
