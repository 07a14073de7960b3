//! One process's clocks and randomness.

use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use pindb_executor::Environment;
use tokio::time::Instant;

use crate::{Settings, Simulator};

const ORIGIN_WALL_TIME_MS: u64 = 1_800_000_000_000;

/// The time on a correct wall clock.
pub(crate) fn get_true_wall_time_ms(simulator: &Simulator) -> u64 {
    ORIGIN_WALL_TIME_MS + simulator.get_time().as_millis() as u64
}

pub(crate) struct SimulatedClock {
    start_time: Instant,
    monotonic_origin: Duration,
    wall_origin_ms: Mutex<u64>,
    rate: f64,
    /// The true time since the start at which the clocks last stopped, and for how long.
    stop: Mutex<Option<(Duration, Duration)>>,
    random: Mutex<Rng>,
}

impl SimulatedClock {
    pub fn new(simulator: &Simulator, settings: &Settings) -> Self {
        let mut random = simulator.fork_random();
        let offset_ms = random.i64(-settings.max_wall_clock_offset_ms..=settings.max_wall_clock_offset_ms);
        Self {
            start_time: Instant::now(),
            monotonic_origin: Duration::from_secs(random.u64(0..2) * random.u64(0..1_000_000)),
            wall_origin_ms: get_true_wall_time_ms(simulator).saturating_add_signed(offset_ms).into(),
            rate: 1.0 + settings.max_clock_drift * f64::from(random.i8(-1..=1)),
            stop: Mutex::default(),
            random: Mutex::new(random),
        }
    }

    /// Stops both clocks for `duration`, as a hypervisor may. A process's clocks stop at most once.
    pub fn stop_for(&self, duration: Duration) {
        assert_eq!(self.stop.lock().replace((self.start_time.elapsed(), duration)), None);
    }

    pub fn step_wall_clock(&self, step_ms: i64) {
        let mut origin_ms = self.wall_origin_ms.lock();
        *origin_ms = origin_ms.saturating_add_signed(step_ms);
    }

    pub fn has_stopped(&self) -> bool {
        self.stop.lock().is_some()
    }

    fn get_elapsed_time(&self) -> Duration {
        let elapsed = self.start_time.elapsed();
        let lost = self.stop.lock().map_or(Duration::ZERO, |(time, duration)| duration.min(elapsed - time));
        Duration::from_nanos(((elapsed - lost).as_nanos() as u64 as f64 * self.rate) as u64)
    }
}

impl Environment for SimulatedClock {
    fn get_monotonic_time(&self) -> Duration {
        self.monotonic_origin + self.get_elapsed_time()
    }

    fn get_wall_time_ms(&self) -> u64 {
        *self.wall_origin_ms.lock() + self.get_elapsed_time().as_millis() as u64
    }

    fn generate_random(&self) -> u64 {
        self.random.lock().u64(..)
    }
}
