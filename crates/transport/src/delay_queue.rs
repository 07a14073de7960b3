//! Runs actions after a delay, with microsecond precision. Tokio's timers round up to a millisecond, which
//! would add up to 2 ms to each simulated round trip.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};

use pindb_executor::arm_timer;

type Action = Box<dyn FnOnce() + Send>;

pub(crate) struct DelayQueue {
    shared: Arc<Shared>,
}

struct Shared {
    schedule: Mutex<Schedule>,
    /// Unlike a condition variable, it gets a new deadline without waking the thread.
    timer: OwnedFd,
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
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let shared = Arc::new(Shared { schedule: Mutex::default(), timer });
        let thread_shared = shared.clone();
        std::thread::Builder::new()
            .name("network-delay".into())
            .spawn(move || thread_shared.run_actions())?;
        Ok(Self { shared })
    }

    pub fn schedule_action(&self, delay: Duration, action: Action) {
        let mut schedule = self.shared.schedule.lock();
        schedule.insertion_count += 1;
        let key = (Instant::now() + delay, schedule.insertion_count);
        let is_earliest = schedule.actions.first_key_value().is_none_or(|(first_key, _)| key < *first_key);
        schedule.actions.insert(key, action);
        if is_earliest {
            self.shared.set_timer(delay);
        }
    }
}

impl Drop for DelayQueue {
    fn drop(&mut self) {
        self.shared.schedule.lock().is_stopped = true;
        self.shared.set_timer(Duration::ZERO);
    }
}

impl Shared {
    fn set_timer(&self, delay: Duration) {
        arm_timer(&self.timer, delay).expect("the descriptor is a timer");
    }

    fn run_actions(&self) {
        let mut schedule = self.schedule.lock();
        while !schedule.is_stopped {
            match schedule.actions.first_entry() {
                Some(entry) if entry.key().0 <= Instant::now() => {
                    let action = entry.remove();
                    MutexGuard::unlocked(&mut schedule, action);
                    continue;
                }
                Some(entry) => self.set_timer(entry.key().0 - Instant::now()),
                None => {}
            }
            // After an interruption the loop checks the schedule again.
            _ = MutexGuard::unlocked(&mut schedule, || rustix::io::read(&self.timer, &mut [0; 8]));
        }
    }
}
