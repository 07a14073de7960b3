//! The share of the cores that long slices may use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// The CPU time that a slice has used, and its worker's id.
pub(super) type Priority = (Duration, u64);

struct PermitState {
    available_count: usize,
    waiters: BTreeMap<Priority, Arc<Condvar>>,
}

/// A semaphore that serves the slice with the least CPU time first, so that a turn of a few milliseconds does
/// not wait behind endless loops.
pub(super) struct BackgroundPermits(Mutex<PermitState>);

impl PermitState {
    fn release(&mut self) {
        match self.waiters.pop_first() {
            Some((_, wakeup)) => _ = wakeup.notify_one(),
            None => self.available_count += 1,
        }
    }
}

impl BackgroundPermits {
    pub fn new(permit_count: usize) -> Self {
        Self(Mutex::new(PermitState { available_count: permit_count, waiters: BTreeMap::new() }))
    }

    /// Blocks until the caller holds a permit. A caller that holds one first offers it to the waiters.
    pub fn acquire(&self, priority: Priority, holds_permit: bool) {
        let mut state = self.0.lock();
        if !holds_permit && state.available_count > 0 {
            state.available_count -= 1;
            return;
        }
        let wakeup = Arc::new(Condvar::new());
        state.waiters.insert(priority, wakeup.clone());
        if holds_permit {
            state.release();
        }
        while state.waiters.contains_key(&priority) {
            wakeup.wait(&mut state);
        }
    }

    pub fn release(&self) {
        self.0.lock().release();
    }
}
