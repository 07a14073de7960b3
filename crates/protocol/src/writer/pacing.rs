//! When the next batch is due.
//!
//! A batch costs five messages, five syncs and five acknowledgements, whatever its size. Batches are therefore spaced
//! by a fraction of the latency that their commits have anyway: the quorum's round trip, and the time for which their
//! calls were queued. The fraction grows as the idle share of the CPU falls, because the CPU time of a batch then delays
//! other work more. On mostly idle machines that time delays nothing, so the round trip counts for less. See
//! journal/log-batching.md.

use std::time::Duration;

use super::LogWriterConfig;

/// On idle machines, waiting for a batch adds at most one part in this many to a commit's latency.
const LATENCY_DIVISOR: u32 = 12;
/// On busy machines, waiting for a batch adds at most half to a commit's latency.
const MAX_LOAD_FACTOR: f64 = LATENCY_DIVISOR as f64 / 2.0;
/// Below this idle share on both the host and its relays, batches take CPU time that calls lack, so the interval grows
/// in inverse proportion to the share, by up to `MAX_SATURATION_FACTOR`.
const SATURATION_IDLE_PERCENT: f64 = 25.0;
const MAX_SATURATION_FACTOR: f64 = 2.0;
/// Below this busy share of the CPU, the round trip counts only in proportion to the busy share.
const LIGHT_LOAD_SHARE: f64 = 1.0 / 3.0;
/// Full batches at a shorter interval would fill `max_in_flight_kib`, and small commits would wait for it.
const MIN_FULL_BATCH_INTERVAL: Duration = Duration::from_micros(500);
/// The estimate of the round trip rises by a sample's excess divided by this, so that one stall hardly moves it.
const ROUND_TRIP_RISE_DIVISOR: u32 = 64;
const ROUND_TRIP_FALL_DIVISOR: u32 = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Pacer {
    min_interval: Duration,
    max_interval: Duration,
    /// The smoothed time from sending a batch to its confirmation.
    round_trip: Duration,
    /// The shortest queue time among the commits since the last batch.
    min_queue_time: Option<Duration>,
    last_batch_time: Option<Duration>,
    /// Multiplies every interval. It is 1 on idle machines.
    load_factor: f64,
    /// Multiplies the interval after `max_interval` has limited it.
    saturation_factor: f64,
    /// The share of `round_trip` that counts for the interval between batches.
    round_trip_weight: f64,
}

impl Pacer {
    pub fn new(config: &LogWriterConfig) -> Self {
        Self {
            min_interval: Duration::from_micros(config.batch_interval_us),
            max_interval: Duration::from_micros(config.max_batch_interval_us),
            load_factor: 1.0,
            saturation_factor: 1.0,
            round_trip_weight: 1.0,
            ..Self::default()
        }
    }

    /// Queueing delay is inversely proportional to the idle share, so its growth per unit of additional work is
    /// inversely proportional to the square of that share.
    pub fn set_idle_cpu_percent(&mut self, host_percent: u8, relay_percent: u8) {
        let (idle_cpu_percent, higher_percent) =
            (host_percent.min(relay_percent), host_percent.max(relay_percent));
        self.saturation_factor =
            (SATURATION_IDLE_PERCENT / f64::from(higher_percent)).clamp(1.0, MAX_SATURATION_FACTOR);
        self.load_factor = (100.0 / f64::from(idle_cpu_percent)).powi(2).clamp(1.0, MAX_LOAD_FACTOR);
        let busy_share = 1.0 - f64::from(idle_cpu_percent) / 100.0;
        self.round_trip_weight = (busy_share / LIGHT_LOAD_SHARE).clamp(0.0, 1.0);
    }

    pub fn get_load_factor(&self) -> f64 {
        self.load_factor
    }

    /// `queue_time` is how long the commit's request waited for its entity.
    pub fn count_commit(&mut self, queue_time: Duration) {
        self.min_queue_time = Some(self.min_queue_time.map_or(queue_time, |time| time.min(queue_time)));
    }

    pub fn count_batch(&mut self, now: Duration) {
        (self.last_batch_time, self.min_queue_time) = (Some(now), None);
    }

    pub fn count_confirmation(&mut self, round_trip: Duration) {
        if self.round_trip.is_zero() {
            self.round_trip = round_trip;
        }
        self.round_trip +=
            round_trip.saturating_sub(self.round_trip).min(self.max_interval) / ROUND_TRIP_RISE_DIVISOR;
        self.round_trip -= self.round_trip.saturating_sub(round_trip) / ROUND_TRIP_FALL_DIVISOR;
    }

    fn compute_interval(&self, latency: Duration) -> Duration {
        (latency / LATENCY_DIVISOR)
            .mul_f64(self.load_factor)
            .min(self.max_interval)
            .mul_f64(self.saturation_factor)
    }

    /// The time between two heartbeats for reads.
    pub fn get_round_interval(&self) -> Duration {
        self.compute_interval(self.round_trip).max(self.min_interval)
    }

    /// `is_idle` means that every earlier batch is confirmed.
    pub fn get_batch_time(&self, is_full: bool, is_idle: bool) -> Duration {
        let interval = match (is_full, is_idle) {
            (true, true) => Duration::ZERO,
            (true, false) => MIN_FULL_BATCH_INTERVAL.mul_f64(self.load_factor),
            (false, _) => self.compute_interval(
                self.round_trip.mul_f64(self.round_trip_weight) + self.min_queue_time.unwrap_or_default(),
            ),
        };
        let min_interval = if is_idle { Duration::ZERO } else { self.min_interval };
        self.last_batch_time.map_or(Duration::ZERO, |time| time + interval.max(min_interval))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_interval_us(pacer: &mut Pacer, round_trip_ms: u64, sample_count: usize) -> u128 {
        (0..sample_count).for_each(|_| pacer.count_confirmation(Duration::from_millis(round_trip_ms)));
        pacer.count_batch(Duration::ZERO);
        pacer.get_batch_time(false, false).as_micros()
    }

    #[test]
    fn the_interval_follows_the_round_trip_within_its_bounds() {
        let mut pacer = Pacer::new(&LogWriterConfig::default());
        for (round_trip_ms, expected_us) in [(12, 1000), (24, 2000), (100, 8000), (1, 250)] {
            assert!(
                measure_interval_us(&mut pacer, round_trip_ms, 2000).abs_diff(expected_us) <= 1,
                "{pacer:?}"
            );
        }
    }

    #[test]
    fn light_load_shortens_the_interval_but_not_for_queued_calls() {
        let mut pacer = Pacer::new(&LogWriterConfig::default());
        for (idle_percent, expected_us) in [(100, 250), (90, 370), (80, 937), (60, 2777), (0, 6000)] {
            pacer.set_idle_cpu_percent(idle_percent, 100);
            assert!(measure_interval_us(&mut pacer, 12, 1).abs_diff(expected_us) <= 1, "{pacer:?}");
        }
        pacer.set_idle_cpu_percent(100, 100);
        pacer.count_commit(Duration::from_millis(48));
        assert_eq!(pacer.get_batch_time(false, false), Duration::from_millis(4));
        assert_eq!(pacer.get_round_interval(), Duration::from_millis(1));
    }

    #[test]
    fn the_interval_doubles_only_if_the_host_and_its_relays_are_saturated() {
        let mut pacer = Pacer::new(&LogWriterConfig::default());
        for (host_percent, relay_percent, expected_us) in
            [(0, 25, 6000), (25, 0, 6000), (20, 10, 7500), (10, 20, 7500), (12, 12, 12_000), (0, 0, 12_000)]
        {
            pacer.set_idle_cpu_percent(host_percent, relay_percent);
            assert!(measure_interval_us(&mut pacer, 12, 1).abs_diff(expected_us) <= 1, "{pacer:?}");
            assert_eq!(pacer.get_batch_time(true, false), Duration::from_millis(3));
        }
    }

    #[test]
    fn one_stall_hardly_lengthens_the_interval() {
        let mut pacer = Pacer::new(&LogWriterConfig::default());
        measure_interval_us(&mut pacer, 10, 2000);
        assert!(measure_interval_us(&mut pacer, 400, 8) < 950);
    }

    #[test]
    fn a_full_batch_waits_only_behind_an_unconfirmed_one() {
        let (mut pacer, now) = (Pacer::new(&LogWriterConfig::default()), Duration::from_secs(1));
        pacer.count_batch(now);
        assert_eq!(pacer.get_batch_time(true, true), now);
        assert_eq!(pacer.get_batch_time(true, false), now + Duration::from_micros(500));
    }
}
