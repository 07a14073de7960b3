//! An [`Environment`] on tokio's clock and a seed, for tests and simulations.

use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::Environment;

const ORIGIN_WALL_TIME_MS: u64 = 1_800_000_000_000;

pub struct SeededEnvironment {
    origin: Instant,
    random: Mutex<Xoshiro256PlusPlus>,
}

impl SeededEnvironment {
    /// Both clocks start at this call, so nodes whose wall clocks should agree share one environment.
    pub fn new(seed: u64) -> Self {
        Self { origin: Instant::now(), random: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)) }
    }
}

impl Environment for SeededEnvironment {
    fn get_monotonic_time(&self) -> Duration {
        self.origin.elapsed()
    }

    fn get_wall_time_ms(&self) -> u64 {
        ORIGIN_WALL_TIME_MS + self.origin.elapsed().as_millis() as u64
    }

    fn generate_random(&self) -> u64 {
        self.random.lock().next_u64()
    }
}
