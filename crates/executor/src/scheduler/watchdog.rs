//! Starts the scheduler's threads, and takes processors from slices that reach no yield point.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use tokio::time::Instant;

use super::{Scheduler, State};
use crate::runtime_thread::THREAD_STACK_BYTES;

const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A slice that has reached no yield point for this long loses its processor at the next tick.
const STALL_DURATION: Duration = Duration::from_millis(5);
/// The watchdog parks after this many ticks without a slice. Waking it costs a slice about as much as a tick does.
const MAX_IDLE_TICKS: u32 = 2;

impl Scheduler {
    pub(super) fn run_watchdog(self: Arc<Self>) {
        let mut state = self.state.lock();
        let (mut last_slice_id, mut idle_tick_count) = (0, 0);
        // A tick judges by the time at which it was due. If it is late, the machine may have paused the slice as well.
        let mut tick_time = Instant::now();
        loop {
            while let Some(index) =
                state.processors.find_stalled(tick_time.min(Instant::now()) - STALL_DURATION)
            {
                state.waiting_slice_count += 1;
                self.assign_other_thread(&mut state, index);
            }
            self.start_requested_threads(&mut state);
            let is_idle = std::mem::replace(&mut last_slice_id, state.last_slice_id) == state.last_slice_id
                && state.waiting_slice_count == 0
                && !state.processors.has_running_slice()
                && !state.queue.has_tasks()
                && state.processors.list_requested().next().is_none();
            idle_tick_count = if is_idle { idle_tick_count + 1 } else { 0 };
            if idle_tick_count < MAX_IDLE_TICKS {
                tick_time = Instant::now() + TICK_INTERVAL;
                self.watchdog_wakeup.wait_for(&mut state, TICK_INTERVAL);
            } else if state.is_stopped {
                return;
            } else {
                state.is_watchdog_parked = true;
                self.watchdog_wakeup.wait(&mut state);
            }
        }
    }

    /// After a failure, the next tick tries again.
    fn start_requested_threads(self: &Arc<Self>, state: &mut MutexGuard<'_, State>) {
        while state.processors.list_requested().count() > state.starting_thread_count {
            state.starting_thread_count += 1;
            let scheduler = self.clone();
            let builder = std::thread::Builder::new().name("executor".into()).stack_size(THREAD_STACK_BYTES);
            if let Err(error) = MutexGuard::unlocked(state, || builder.spawn(move || scheduler.run_thread()))
            {
                state.starting_thread_count -= 1;
                return tracing::warn!(%error, "cannot start an executor thread");
            }
        }
    }
}
