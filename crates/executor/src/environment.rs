//! Clocks, randomness and CPU load, injected so that a simulation can replay a seed exactly.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::{CpuMeter, TestClock, Timer};

/// The kernel counts idle time in units of 10 ms, so a shorter interval would give imprecise shares.
const MIN_CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(400);

pub trait Environment: Send + Sync + 'static {
    /// Time since an arbitrary origin, on a clock that counts pauses of the process and the machine.
    fn get_monotonic_time(&self) -> Duration;

    /// Milliseconds since the Unix epoch. This clock can jump. In a node it is cluster time, not the machine's own.
    fn get_wall_time_ms(&self) -> u64;

    /// The same clock in microseconds.
    fn get_wall_time_us(&self) -> u64 {
        self.get_wall_time_ms() * 1000
    }

    /// Only a node of a local cluster can have one.
    fn get_test_clock(&self) -> Option<&Arc<TestClock>> {
        None
    }

    /// The wall time of application code: of `Date`, SQL, alarms and delayed messages.
    fn get_application_time_ms(&self) -> u64 {
        self.get_wall_time_ms() + self.get_test_clock().map_or(0, |clock| clock.get_offset_ms())
    }

    fn generate_random(&self) -> u64;

    /// Creates a timer on the current tokio runtime.
    fn create_timer(&self) -> Timer {
        Timer::default()
    }

    /// The recent idle share of the cores on which the process may run.
    fn get_idle_cpu_percent(&self) -> u8 {
        100
    }
}

/// The operating system's clocks and randomness.
#[derive(Default)]
pub struct SystemEnvironment {
    wall_clock_offset_ms: AtomicI64,
    cpu_sample: Mutex<CpuSample>,
    test_clock: OnceLock<Arc<TestClock>>,
}

/// Work hardly waits for a core while many are idle, however many others are busy. So at most this many count as busy.
const MAX_COUNTED_BUSY_CORES: f64 = 4.0;

fn compute_idle_share(usage: pindb_protocol::CpuUsage) -> f64 {
    usage.idle_cores / (usage.idle_cores + usage.busy_cores.min(MAX_COUNTED_BUSY_CORES))
}

#[derive(Default)]
struct CpuSample {
    meter: Option<CpuMeter>,
    expiry_time: Duration,
    idle_percent: u8,
}

impl SystemEnvironment {
    /// Only the first call has an effect.
    pub fn install_test_clock(&self, offset_ms: u64) {
        _ = self.test_clock.set(TestClock::new(offset_ms));
    }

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

    fn get_test_clock(&self) -> Option<&Arc<TestClock>> {
        self.test_clock.get()
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn create_timer(&self) -> Timer {
        // Without a free file descriptor, sleeps are merely less precise.
        Timer::new_precise().unwrap_or_default()
    }

    fn get_idle_cpu_percent(&self) -> u8 {
        let (mut sample, now) = (self.cpu_sample.lock(), self.get_monotonic_time());
        if sample.expiry_time <= now {
            let usage = sample.meter.as_mut().and_then(CpuMeter::measure_usage);
            let idle_share = usage.map_or(1.0, compute_idle_share);
            *sample = CpuSample {
                meter: sample.meter.take().or_else(CpuMeter::start),
                expiry_time: now + MIN_CPU_SAMPLE_INTERVAL,
                idle_percent: (100.0 * idle_share) as u8,
            };
        }
        sample.idle_percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_idle_cores_outweigh_busy_ones() {
        let usages = [(2.0, 2.0), (4.0, 28.0), (16.0, 16.0), (32.0, 0.0)];
        let shares = usages.map(|(busy_cores, idle_cores)| {
            compute_idle_share(pindb_protocol::CpuUsage { busy_cores, idle_cores })
        });
        assert_eq!(shares, [0.5, 0.875, 0.8, 0.0]);
    }
}
