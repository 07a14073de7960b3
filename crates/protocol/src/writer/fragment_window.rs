//! How fast the fragments of large commits are sent.
//!
//! Small commits share the relays' links and disks with fragments, and wait behind any queue that these build. No fixed
//! window suits both a slow link and a long round trip. So the window follows the time that batches take to be
//! confirmed: once per round trip, it shrinks if that time is above the path's own latency, and otherwise may grow.

mod throughput;

use std::time::Duration;

use self::throughput::ThroughputMeter;
use super::LogWriterConfig;

/// Batches behind this many bytes of fragments count as not queued, and show the path's own latency.
const MIN_WINDOW_BYTES: u64 = 256 << 10;
const INITIAL_WINDOW_BYTES: u64 = 768 << 10;
/// The bound on the fragments of one batch, which one more fragment may pass.
const MAX_BATCH_BYTES: u64 = 256 << 10;
const MIN_BATCHES_PER_WINDOW: u64 = 3;
/// The mean queueing delay that fragments may cause, with and without small commits beside them.
const SHARED_TARGET_DELAY: Duration = Duration::from_millis(1);
const EXCLUSIVE_TARGET_DELAY: Duration = Duration::from_millis(5);
/// How long after a small commit the log counts as shared.
const SHARING_DURATION: Duration = Duration::from_secs(1);

/// The batches that were confirmed in one round trip.
#[derive(Clone, Debug, Default)]
struct Round {
    start_time: Duration,
    latency_sum: Duration,
    batch_count: u32,
    /// The most fragment bytes that were in flight when a batch was formed.
    max_in_flight_bytes: u64,
    has_held_back_fragments: bool,
}

#[derive(Clone, Debug)]
pub(super) struct FragmentWindow {
    window_bytes: u64,
    max_window_bytes: u64,
    shared_batch_bytes: u64,
    /// The factor by which CPU load lengthens the time between batches. Their size grows with it.
    pub load_factor: f64,
    base_latency: Option<Duration>,
    sharing_end_time: Duration,
    last_batch_time: Duration,
    /// Fragments are whole, so a batch passes its share by up to one. The next batch gets that much less.
    excess_bytes: u64,
    round: Round,
    /// Whether the batches that this round confirms, which the previous one sent, may have been queued.
    was_loaded: bool,
    pub throughput: ThroughputMeter,
}

impl FragmentWindow {
    pub fn new(config: &LogWriterConfig) -> Self {
        let max_window_bytes = config.max_fragments_in_flight_kib.min(config.max_in_flight_kib) << 10;
        Self {
            window_bytes: INITIAL_WINDOW_BYTES.min(max_window_bytes),
            max_window_bytes,
            shared_batch_bytes: 2 * (config.fragment_kib << 10),
            load_factor: 1.0,
            base_latency: None,
            sharing_end_time: Duration::ZERO,
            last_batch_time: Duration::ZERO,
            excess_bytes: 0,
            round: Round::default(),
            was_loaded: false,
            throughput: ThroughputMeter::default(),
        }
    }

    pub fn get_free_bytes(&self, in_flight_bytes: u64) -> u64 {
        self.window_bytes.saturating_sub(in_flight_bytes)
    }

    /// The fragment bytes of a batch at `now` that spread the window evenly over a round trip.
    pub fn get_paced_bytes(&self, now: Duration) -> u64 {
        // A small commit is acknowledged only once its whole batch is sent, checksummed and written.
        let shared_bytes = ((self.shared_batch_bytes as f64 * self.load_factor) as u64).min(MAX_BATCH_BYTES);
        let max_bytes = if now < self.sharing_end_time { shared_bytes } else { MAX_BATCH_BYTES };
        let elapsed_us = now.saturating_sub(self.last_batch_time).as_micros();
        let latency_us = self.base_latency.unwrap_or(Duration::MAX).as_micros().max(1);
        let bytes = u128::from(self.window_bytes) * elapsed_us / latency_us;
        bytes.saturating_sub(self.excess_bytes.into()).clamp(1, max_bytes.into()) as u64
    }

    /// When a batch without small commits is due. On a log that has none to delay, fragments go in few large batches.
    pub fn get_batch_time(&self, queued_bytes: u64) -> Duration {
        match self.base_latency {
            Some(latency) if self.last_batch_time >= self.sharing_end_time => {
                let batch_bytes =
                    queued_bytes.min(MAX_BATCH_BYTES).min(self.window_bytes / MIN_BATCHES_PER_WINDOW);
                self.last_batch_time + latency.mul_f64(batch_bytes as f64 / self.window_bytes as f64)
            }
            _ => Duration::ZERO,
        }
    }

    pub fn count_small_commit(&mut self, now: Duration) {
        self.sharing_end_time = now + SHARING_DURATION;
    }

    /// `sent_bytes` are the fragments of this batch, and `in_flight_bytes` those of earlier ones.
    pub fn count_sent_batch(
        &mut self,
        now: Duration,
        sent_bytes: u64,
        in_flight_bytes: u64,
        has_held_back_fragments: bool,
    ) {
        self.excess_bytes = sent_bytes.saturating_sub(self.get_paced_bytes(now));
        self.last_batch_time = now;
        self.throughput.count_sent_batch(now, sent_bytes, in_flight_bytes, has_held_back_fragments);
        self.round.max_in_flight_bytes = self.round.max_in_flight_bytes.max(in_flight_bytes);
        self.round.has_held_back_fragments |= has_held_back_fragments;
    }

    pub fn count_confirmed_batch(&mut self, now: Duration, send_time: Duration) {
        self.round.latency_sum += now.saturating_sub(send_time);
        self.round.batch_count += 1;
        if send_time >= self.round.start_time {
            let round = std::mem::replace(&mut self.round, Round { start_time: now, ..Round::default() });
            self.finish_round(now, &round);
        }
    }

    fn finish_round(&mut self, now: Duration, round: &Round) {
        let latency = round.latency_sum / round.batch_count;
        let mut base_latency = self.base_latency.map_or(latency, |base_latency| base_latency.min(latency));
        // A path that has become slower drives the window to its minimum, where its new latency is learned.
        if !std::mem::replace(
            &mut self.was_loaded,
            round.max_in_flight_bytes > MIN_WINDOW_BYTES + self.shared_batch_bytes,
        ) {
            base_latency += (latency - base_latency) / 4;
        }
        self.base_latency = Some(base_latency);
        let target_delay =
            if now < self.sharing_end_time { SHARED_TARGET_DELAY } else { EXCLUSIVE_TARGET_DELAY };
        if round.has_held_back_fragments {
            let eighths = if latency > base_latency + target_delay { 6 } else { 9 };
            self.window_bytes =
                (self.window_bytes * eighths / 8).max(MIN_WINDOW_BYTES).min(self.max_window_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const BATCH_INTERVAL: Duration = Duration::from_micros(500);

    /// Sends fragments for four seconds through a queue that drains at `link_mb_per_second`. Returns the
    /// megabytes per second and the longest queueing delay of the last second.
    fn run_transfer(
        window: &mut FragmentWindow,
        now: &mut Duration,
        round_trip: Duration,
        link_mb_per_second: u64,
    ) -> (u64, Duration) {
        let (mut in_flight, mut link_free_time) = (VecDeque::<(Duration, Duration, u64)>::new(), *now);
        let (mut sent_bytes, mut max_delay) = (0, Duration::ZERO);
        for step in 0..8000 {
            *now += BATCH_INTERVAL;
            while let Some((send_time, time, _)) = in_flight.pop_front_if(|(_, time, _)| *time <= *now) {
                window.count_confirmed_batch(time, send_time);
            }
            let in_flight_bytes = in_flight.iter().map(|(_, _, bytes)| bytes).sum();
            let bytes = window
                .get_free_bytes(in_flight_bytes)
                .min(window.get_paced_bytes(*now))
                .next_multiple_of(32 << 10);
            window.count_small_commit(*now);
            window.count_sent_batch(*now, bytes, in_flight_bytes, true);
            link_free_time = link_free_time.max(*now) + Duration::from_micros(bytes / link_mb_per_second);
            in_flight.push_back((*now, link_free_time + round_trip, bytes));
            if step >= 6000 {
                (sent_bytes, max_delay) = (sent_bytes + bytes, max_delay.max(link_free_time - *now));
            }
        }
        (sent_bytes / 1_000_000, max_delay)
    }

    #[test]
    fn the_window_fills_each_path_with_little_queueing() {
        let (mut window, mut now) = (FragmentWindow::new(&LogWriterConfig::default()), Duration::ZERO);
        for (round_trip_ms, link_mb_per_second) in [(10, 120), (10, 25), (40, 100), (2, 100)] {
            let (rate, max_delay) =
                run_transfer(&mut window, &mut now, Duration::from_millis(round_trip_ms), link_mb_per_second);
            assert!(
                rate >= link_mb_per_second * 2 / 3
                    && max_delay <= Duration::from_millis(6.max(round_trip_ms / 3)),
                "{round_trip_ms} ms and {link_mb_per_second} MB/s: sent {rate} MB/s with {max_delay:?} of delay"
            );
        }
    }
}
