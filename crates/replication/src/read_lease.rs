//! A copy of the writer's lease that reads check without a lock (R6).

use std::ops::Range;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use pindb_executor::Environment;

pub(crate) struct ReadLease {
    /// Monotonic times, which are zero without a lease.
    start_us: AtomicU64,
    end_us: AtomicU64,
    clock_offset_ms: AtomicI64,
}

/// Returns wall time minus monotonic time. A pause between the two readings makes it smaller, which is safe.
pub(crate) fn measure_clock_offset_ms(environment: &dyn Environment) -> i64 {
    environment.get_wall_time_ms() as i64 - environment.get_monotonic_time().as_millis() as i64
}

impl ReadLease {
    pub fn new(environment: &dyn Environment) -> Self {
        Self {
            start_us: AtomicU64::new(0),
            end_us: AtomicU64::new(0),
            clock_offset_ms: measure_clock_offset_ms(environment).into(),
        }
    }

    pub fn set_times(&self, Range { start, end }: Range<Duration>) {
        self.start_us.store(start.as_micros() as u64, Ordering::SeqCst);
        self.end_us.store(end.as_micros() as u64, Ordering::SeqCst);
    }

    /// Sets the offset that converts the lease's end to wall time.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// The time since the start of the latest lease, which may have ended.
    pub fn get_age(&self, environment: &dyn Environment) -> Option<Duration> {
        let start = Duration::from_micros(self.start_us.load(Ordering::SeqCst));
        (!start.is_zero()).then(|| environment.get_monotonic_time().saturating_sub(start))
    }

    /// Whether the lease is valid, or ended less than `duration` ago. This permits no read.
    pub fn was_valid_within(&self, environment: &dyn Environment, duration: Duration) -> bool {
        let end = Duration::from_micros(self.end_us.load(Ordering::SeqCst));
        !end.is_zero() && environment.get_monotonic_time() < end + duration
    }

    pub fn is_valid(&self, environment: &dyn Environment, sender_time_ms: Option<u64>) -> bool {
        // The clock is read first because the end can shrink: the lease held at `now` if it does so afterwards.
        let now = environment.get_monotonic_time();
        let end = Duration::from_micros(self.end_us.load(Ordering::SeqCst));
        let end_wall_time_ms =
            (end.as_millis() as u64).saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed));
        now < end && sender_time_ms.is_none_or(|time_ms| time_ms < end_wall_time_ms)
    }
}
