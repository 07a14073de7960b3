//! Measures how fast the relays confirm fragments while more of them are queued.

use std::collections::VecDeque;
use std::time::Duration;

const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(100);
/// Each sample has a confirmation, so a stall or a relay's replacement lowers at most two, however long it lasts.
const MIN_SAMPLE_COUNT: usize = 4;
const MAX_SAMPLE_COUNT: usize = 8;
/// The samples are discarded after this long without a new one.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub(in crate::writer) struct ThroughputMeter {
    sent_bytes: u64,
    /// The start time of the current sample, and the bytes that were confirmed before it.
    sample_start: Option<(Duration, u64)>,
    /// The latest samples, in bytes per second.
    samples: VecDeque<u64>,
    expiry_time: Duration,
}

impl ThroughputMeter {
    /// The highest recent rate, or `None` if there are too few samples.
    pub fn get_bytes_per_second(&self, now: Duration) -> Option<u64> {
        let is_measured = self.samples.len() >= MIN_SAMPLE_COUNT && now < self.expiry_time;
        self.samples.iter().copied().max().filter(|_| is_measured)
    }

    /// `sent_bytes` are the fragments of this batch, and `in_flight_bytes` those of earlier ones.
    pub fn count_sent_batch(
        &mut self,
        now: Duration,
        sent_bytes: u64,
        in_flight_bytes: u64,
        has_queued_fragments: bool,
    ) {
        let confirmed_bytes = self.sent_bytes.saturating_sub(in_flight_bytes);
        self.sent_bytes += sent_bytes;
        let (start_time, start_bytes) = *self.sample_start.get_or_insert((now, confirmed_bytes));
        if confirmed_bytes > start_bytes {
            let duration = now.saturating_sub(start_time);
            let rate =
                (confirmed_bytes - start_bytes) * 1000 / duration.max(MIN_SAMPLE_DURATION).as_millis() as u64;
            // A sample that an empty queue ends early is only a lower bound.
            if duration >= MIN_SAMPLE_DURATION
                || !has_queued_fragments && self.samples.iter().all(|&sample| sample < rate)
            {
                self.add_sample(now, rate);
                self.sample_start = Some((now, confirmed_bytes));
            }
        }
        self.sample_start.take_if(|_| !has_queued_fragments);
    }

    fn add_sample(&mut self, now: Duration, bytes_per_second: u64) {
        if now >= self.expiry_time {
            self.samples.clear();
        } else if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(bytes_per_second);
        self.expiry_time = now + SAMPLE_TIMEOUT;
    }
}
