//! Spaces the writes to a node that has many calls in flight, so that more calls share a request and a packet.
//!
//! The number of calls in flight is their rate times their latency. So it grows when the node falls behind, and the larger
//! batches then lower the node's load. journal/client-write-pacing.md has the measurements.

use std::time::Duration;

use tokio::time::Instant;

/// Writes are a further millisecond apart for each multiple of this many calls in flight.
const CALLS_PER_MILLISECOND: usize = 64;
const MAX_INTERVAL_MS: usize = 2;
/// A call counts for one or two periods of this length. An older one waits for something other than the node's CPU.
const PERIOD: Duration = Duration::from_millis(500);

/// The calls of one HTTP request.
#[derive(Clone, Copy)]
pub(crate) struct SentCalls {
    period_index: u64,
    call_count: usize,
}

#[derive(Default)]
pub(crate) struct WritePacer {
    first_write_time: Option<Instant>,
    last_write_time: Option<Instant>,
    /// The period of the latest write.
    period_index: u64,
    /// The calls in flight that were sent in that period, and in the one before it.
    call_counts: [usize; 2],
}

impl WritePacer {
    /// Returns the time of the next write, if that is after `now`.
    pub fn get_write_time(&self, now: Instant) -> Option<Instant> {
        let interval_ms =
            (self.call_counts.iter().sum::<usize>() / CALLS_PER_MILLISECOND).min(MAX_INTERVAL_MS);
        Some(self.last_write_time? + Duration::from_millis(interval_ms as u64)).filter(|time| *time > now)
    }

    pub fn record_write(&mut self, now: Instant, call_count: usize) -> SentCalls {
        let period_index = (now - *self.first_write_time.get_or_insert(now)).div_duration_f64(PERIOD) as u64;
        match period_index.saturating_sub(self.period_index) {
            0 => {}
            1 => self.call_counts = [0, self.call_counts[0]],
            _ => self.call_counts = [0, 0],
        }
        (self.period_index, self.last_write_time) = (period_index.max(self.period_index), Some(now));
        self.call_counts[0] += call_count;
        SentCalls { period_index: self.period_index, call_count }
    }

    pub fn record_completion(&mut self, calls: SentCalls) {
        if let Some(count) = self.call_counts.get_mut((self.period_index - calls.period_index) as usize) {
            *count -= calls.call_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_calls_in_flight() {
        let (mut pacer, now) = (WritePacer::default(), Instant::now());
        let mut requests = Vec::new();
        for (call_count, expected_ms) in [(63, None), (1, Some(1)), (64, Some(2)), (5000, Some(2))] {
            requests.push(pacer.record_write(now, call_count));
            assert_eq!(pacer.get_write_time(now).map(|time| (time - now).as_millis()), expected_ms);
        }
        assert_eq!(pacer.get_write_time(now + Duration::from_millis(2)), None);
        requests.drain(1..).for_each(|calls| pacer.record_completion(calls));
        assert_eq!(pacer.get_write_time(now), None);
    }

    #[test]
    fn long_calls_delay_no_others() {
        let (mut pacer, start_time) = (WritePacer::default(), Instant::now());
        let long_calls = pacer.record_write(start_time, 1000);
        for (period_count, is_delayed) in [(1, true), (2, false)] {
            let now = start_time + PERIOD * period_count;
            pacer.record_write(now, 1);
            assert_eq!(pacer.get_write_time(now).is_some(), is_delayed);
        }
        pacer.record_completion(long_calls);
        assert_eq!(pacer.call_counts, [1, 1]);
    }
}
