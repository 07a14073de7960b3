//! Clocks and randomness, injected so that a simulation can replay a seed exactly.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

use crate::Timer;

pub trait Environment: Send + Sync + 'static {
    /// Time since an arbitrary origin, on a clock that counts pauses of the process and the machine.
    fn get_monotonic_time(&self) -> Duration;

    /// Milliseconds since the Unix epoch. This clock can jump.
    fn get_wall_time_ms(&self) -> u64;

    fn generate_random(&self) -> u64;

    /// Creates a timer on the current tokio runtime.
    fn create_timer(&self) -> Timer {
        Timer::default()
    }
}

/// The operating system's clocks and randomness.
#[derive(Debug, Default)]
pub struct SystemEnvironment {
    wall_clock_offset_ms: AtomicI64,
}

impl SystemEnvironment {
    /// Shifts the wall clock, for fault injection.
    pub fn set_wall_clock_offset_ms(&self, offset_ms: i64) {
        self.wall_clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }
}

impl Environment for SystemEnvironment {
    fn get_monotonic_time(&self) -> Duration {
        let time = clock_gettime(ClockId::Boottime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn get_wall_time_ms(&self) -> u64 {
        let time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        time_ms.saturating_add_signed(self.wall_clock_offset_ms.load(Ordering::Relaxed))
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn create_timer(&self) -> Timer {
        // Without a free file descriptor, sleeps are merely less precise.
        Timer::new_precise().unwrap_or_default()
    }
}
