//! When the next batch is due.
//!
//! A batch costs five messages, five syncs and five acknowledgements, whatever its size. A host with a moderate
//! load can afford frequent batches and gets the lowest latency. A busy one needs the CPU time for its calls.

use std::time::Duration;

use super::LogWriterConfig;

/// The interval grows in proportion to the rate above this one, which is about 4,000 seat holds a second.
const BUSY_BYTES_PER_SECOND: u64 = 4_000_000;
/// A smaller commit costs about as much CPU time as one of this size.
const MIN_COUNTED_BYTES: u64 = 1000;
const RATE_WINDOW: Duration = Duration::from_millis(100);
/// Full batches at a shorter interval would fill `max_in_flight_kib`, and small commits would wait for it.
const MIN_BULK_INTERVAL_US: u64 = 500;
/// A record may linger for its request's queue time divided by this, which bounds the relative cost in latency.
const LINGER_DIVISOR: u32 = 8;
/// A commit is light if its entity has at most this many unconfirmed bytes with it.
const MAX_LIGHT_BYTES: u64 = 16 << 10;

#[derive(Clone, Debug, Default)]
struct CommitRate {
    window_start: Duration,
    window_bytes: u64,
    bytes_per_second: u64,
}

impl CommitRate {
    fn count_bytes(&mut self, now: Duration, byte_count: u64) {
        self.window_bytes += byte_count;
        let elapsed = now.saturating_sub(self.window_start);
        if elapsed >= RATE_WINDOW {
            let rate = self.window_bytes * 1000 / elapsed.as_millis() as u64;
            // It rises slowly, so that the burst after a stall does not lengthen the interval.
            let bytes_per_second = rate.min((3 * self.bytes_per_second + rate) / 4);
            *self = Self { window_start: now, window_bytes: 0, bytes_per_second };
        }
    }
}

pub(super) struct QueuedCommit {
    pub byte_count: u64,
    /// The entity's earlier commits that are queued or in flight.
    pub unconfirmed_bytes: u64,
    /// How long the commit's request waited for its entity.
    pub queue_time: Duration,
    /// Whether no other record is queued.
    pub is_first: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Pacer {
    config: LogWriterConfig,
    total_rate: CommitRate,
    /// It paces batches with a light commit, so that one saturated entity does not delay the others.
    light_rate: CommitRate,
    has_queued_light_commit: bool,
    /// Until this time every queued record may wait for its batch to fill.
    linger_end: Duration,
    min_interval_us: u64,
    last_batch_time: Option<Duration>,
}

impl Pacer {
    pub fn new(config: &LogWriterConfig) -> Self {
        Self { config: config.clone(), ..Self::default() }
    }

    pub fn set_min_interval(&mut self, interval: Duration) {
        self.min_interval_us = interval.as_micros() as u64;
    }

    pub fn count_commit(&mut self, now: Duration, commit: QueuedCommit) {
        let is_light = commit.unconfirmed_bytes + commit.byte_count <= MAX_LIGHT_BYTES;
        // A large commit takes little CPU time for its size, so it does not make the host count as busy.
        let counted_bytes = commit.byte_count.clamp(MIN_COUNTED_BYTES, self.config.fragment_kib << 10);
        self.total_rate.count_bytes(now, counted_bytes);
        self.light_rate.count_bytes(now, if is_light { counted_bytes } else { 0 });
        self.has_queued_light_commit |= is_light;

        let max_linger = Duration::from_micros(self.config.max_batch_linger_us);
        let linger = (commit.queue_time / LINGER_DIVISOR).min(max_linger);
        let is_useful = linger > Duration::from_micros(self.get_bulk_interval_us());
        let linger_end = if is_useful { now + linger } else { Duration::ZERO };
        // One record that did not wait ends the lingering of all others.
        if commit.is_first || linger_end < self.linger_end {
            self.linger_end = linger_end;
        }
    }

    pub fn count_batch(&mut self, now: Duration) {
        (self.last_batch_time, self.has_queued_light_commit) = (Some(now), false);
    }

    /// `is_idle` means that every earlier batch is confirmed.
    pub fn get_batch_time(&self, queued_bytes: u64, is_idle: bool) -> Duration {
        let is_full = queued_bytes >= self.config.max_batch_kib << 10;
        let interval_us = match (is_full, is_idle) {
            (true, true) => 0,
            (true, false) => self.get_bulk_interval_us(),
            // With a short round trip even a busy log is often idle, so it still waits for what its load adds.
            (false, true) => self.get_interval_us() - self.config.batch_interval_us,
            (false, false) => self.get_interval_us(),
        };
        let time =
            self.last_batch_time.map_or(Duration::ZERO, |time| time + Duration::from_micros(interval_us));
        if is_full { time } else { time.max(self.linger_end) }
    }

    fn get_bulk_interval_us(&self) -> u64 {
        self.config.batch_interval_us.max(MIN_BULK_INTERVAL_US)
    }

    fn get_interval_us(&self) -> u64 {
        let rate = if self.has_queued_light_commit { &self.light_rate } else { &self.total_rate };
        (self.config.batch_interval_us.saturating_mul(rate.bytes_per_second) / BUSY_BYTES_PER_SECOND)
            .min(self.config.max_batch_interval_us)
            .max(self.config.batch_interval_us.max(self.min_interval_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_follows_the_load() {
        let config =
            LogWriterConfig { batch_interval_us: 500, max_batch_interval_us: 2000, ..Default::default() };
        let (mut pacer, mut now) = (Pacer::new(&config), Duration::ZERO);
        for (rate, expected_us) in [(3300, 500), (10_000, 1250), (50_000, 2000), (200, 500)] {
            for _ in 0..3 * rate {
                now += Duration::from_secs(1) / rate;
                let commit = QueuedCommit {
                    byte_count: 800,
                    unconfirmed_bytes: 0,
                    queue_time: Duration::ZERO,
                    is_first: true,
                };
                pacer.count_commit(now, commit);
            }
            assert!(pacer.get_interval_us().abs_diff(expected_us) <= 5, "{rate}: {pacer:?}");
        }
    }

    #[test]
    fn a_full_batch_waits_only_behind_an_unconfirmed_one() {
        let (config, now) = (LogWriterConfig::default(), Duration::from_secs(1));
        let mut pacer = Pacer::new(&config);
        pacer.count_batch(now);
        assert_eq!(pacer.get_batch_time(config.max_batch_kib << 10, true), now);
        assert_eq!(pacer.get_batch_time(config.max_batch_kib << 10, false), now + Duration::from_micros(500));
    }
}
