//! Clocks and randomness, injected so that a simulation can replay a seed exactly.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

use crate::Timer;

pub trait Environment: Send + Sync + 'static {
    /// Time since an arbitrary origin, on a clock that counts pauses of the process and the machine.
    fn get_monotonic_time(&self) -> Duration;

    /// Milliseconds since the Unix epoch. This clock can jump. In a node it is cluster time, not the machine's own.
    fn get_wall_time_ms(&self) -> u64;

    /// The same clock in microseconds.
    fn get_wall_time_us(&self) -> u64 {
        self.get_wall_time_ms() * 1000
    }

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
        self.get_wall_time_us() / 1000
    }

    fn get_wall_time_us(&self) -> u64 {
        let time_us = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
        let offset_us = self.wall_clock_offset_ms.load(Ordering::Relaxed).saturating_mul(1000);
        time_us.saturating_add(offset_us).max(0) as u64
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn create_timer(&self) -> Timer {
        // Without a free file descriptor, sleeps are merely less precise.
        Timer::new_precise().unwrap_or_default()
    }
}
