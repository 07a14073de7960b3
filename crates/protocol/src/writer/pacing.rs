//! The time between batches.
//!
//! A batch costs five messages, five syncs and five acknowledgements, whatever its size. A host with a moderate
//! load can afford frequent batches and gets the lowest latency. A busy one needs the CPU time for its calls.

use std::time::Duration;

use super::{LogWriter, LogWriterConfig};

/// The interval grows in proportion to the rate above this one, which is about 4,000 seat holds a second.
const BUSY_BYTES_PER_SECOND: u64 = 4_000_000;
const WINDOW: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub(super) struct Pacer {
    window_start: Duration,
    window_bytes: u64,
    bytes_per_second: u64,
    min_interval_us: u64,
}

impl<T> LogWriter<T> {
    /// Lengthens the time between batches that are not full, for a host that lacks CPU time.
    pub fn set_min_batch_interval(&mut self, interval: Duration) {
        self.pacer.min_interval_us = interval.as_micros() as u64;
    }
}

impl Pacer {
    pub fn count_commit(&mut self, now: Duration, commit_bytes: u64) {
        self.window_bytes += commit_bytes;
        let elapsed = now.saturating_sub(self.window_start);
        if elapsed >= WINDOW {
            let rate = self.window_bytes * 1000 / elapsed.as_millis() as u64;
            // It rises slowly, so that the burst after a stall does not lengthen the interval.
            let bytes_per_second = rate.min((3 * self.bytes_per_second + rate) / 4);
            *self = Self { window_start: now, window_bytes: 0, bytes_per_second, ..*self };
        }
    }

    pub fn get_interval_us(&self, config: &LogWriterConfig) -> u64 {
        (config.batch_interval_us.saturating_mul(self.bytes_per_second) / BUSY_BYTES_PER_SECOND)
            .min(config.max_batch_interval_us)
            .max(config.batch_interval_us.max(self.min_interval_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_follows_the_load() {
        let config =
            LogWriterConfig { batch_interval_us: 500, max_batch_interval_us: 2000, ..Default::default() };
        let (mut pacer, mut now) = (Pacer::default(), Duration::ZERO);
        for (rate, expected_us) in [(3300, 500), (10_000, 1000), (50_000, 2000), (200, 500)] {
            for _ in 0..3 * rate {
                now += Duration::from_secs(1) / rate;
                pacer.count_commit(now, 800);
            }
            assert!(pacer.get_interval_us(&config).abs_diff(expected_us) <= 5, "{rate}: {pacer:?}");
        }
    }
}
