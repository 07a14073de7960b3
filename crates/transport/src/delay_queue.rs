//! Runs actions after a delay, with microsecond precision. Tokio's timers round up to a millisecond, which
//! would add up to 2 ms to each simulated round trip.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

type Action = Box<dyn FnOnce() + Send>;

pub(crate) struct DelayQueue {
    shared: Arc<(Mutex<Schedule>, Condvar)>,
}

#[derive(Default)]
struct Schedule {
    /// Keyed by deadline, then by insertion order.
    actions: BTreeMap<(Instant, u64), Action>,
    insertion_count: u64,
    is_stopped: bool,
}

impl DelayQueue {
    pub fn start() -> std::io::Result<Self> {
        let shared = Arc::new((Mutex::default(), Condvar::new()));
        let thread_shared = shared.clone();
        std::thread::Builder::new()
            .name("network-delay".into())
            .spawn(move || run_actions(&thread_shared.0, &thread_shared.1))?;
        Ok(Self { shared })
    }

    pub fn schedule_action(&self, delay: Duration, action: Action) {
        let mut schedule = self.shared.0.lock();
        schedule.insertion_count += 1;
        let key = (Instant::now() + delay, schedule.insertion_count);
        let is_earliest = schedule.actions.first_key_value().is_none_or(|(first_key, _)| key < *first_key);
        schedule.actions.insert(key, action);
        drop(schedule);
        if is_earliest {
            self.shared.1.notify_one();
        }
    }
}

impl Drop for DelayQueue {
    fn drop(&mut self) {
        self.shared.0.lock().is_stopped = true;
        self.shared.1.notify_one();
    }
}

fn run_actions(schedule: &Mutex<Schedule>, changed: &Condvar) {
    // A failure leaves the default slack of 50 µs.
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(10_000));
    let mut schedule = schedule.lock();
    while !schedule.is_stopped {
        match schedule.actions.first_entry() {
            None => changed.wait(&mut schedule),
            Some(entry) if entry.key().0 <= Instant::now() => {
                let action = entry.remove();
                MutexGuard::unlocked(&mut schedule, action);
            }
            Some(entry) => {
                let deadline = entry.key().0;
                changed.wait_until(&mut schedule, deadline);
            }
        }
    }
}
