//! Tells a lasting overload from a burst.
//!
//! Both make requests late. But the backlog of a burst shrinks once the burst has arrived, and that of a fixed number of
//! clients stays level, so neither needs a refusal. Only an overload's backlog goes on growing.

use std::time::{Duration, Instant};

/// The backlog must grow in each of this many windows in a row. A slow host needs most of one to read a large burst.
const GROWTH_WINDOW_COUNT: u32 = 2;
const MAX_WINDOW_DURATION: Duration = Duration::from_millis(750);
/// A shorter timeout shortens the windows, so that an overload is detected before requests time out.
const WINDOWS_PER_TIMEOUT: u32 = 4;
const MIN_WINDOW_DURATION: Duration = Duration::from_millis(100);
/// Growth by less than the backlog divided by this is noise.
const GROWTH_DIVISOR: u64 = 16;
/// So few requests wait for one long turn rather than for each other, and refusing them would gain nothing.
const MAX_HARMLESS_REQUEST_COUNT: u64 = 4;
/// Expired requests show an overload only to those whose timeout is at most this many times theirs. The others can wait.
pub(crate) const SIMILAR_TIMEOUT_FACTOR: u32 = 2;
/// An overload, and the credits granted during it, end after this long without a late request.
pub(crate) const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// The requests that are queued or in their first turn.
    pub request_count: u64,
    /// The number of requests that have ever started.
    pub started_count: u64,
}

/// A period in which requests have been late without a pause.
struct LatePeriod {
    last_late_time: Instant,
    window_start_time: Instant,
    window_start_backlog: Backlog,
    growth_window_count: u32,
    /// The total duration of those windows.
    growth_duration: Duration,
    longest_timeout: Duration,
    started_per_second: f64,
    /// The longest timeouts of the requests that have expired, in ascending order. Zero stands for none.
    expired_timeouts: [Duration; MAX_HARMLESS_REQUEST_COUNT as usize + 1],
}

impl LatePeriod {
    /// Whether requests with `timeout` are overloaded. Neither a few expired requests nor the windows of a shorter timeout
    /// show that.
    fn is_overloaded(&self, timeout: Duration) -> bool {
        (self.growth_window_count >= GROWTH_WINDOW_COUNT
            && self.growth_duration >= compute_window_duration(timeout) * GROWTH_WINDOW_COUNT)
            || self.has_expired_requests(timeout)
    }

    fn has_expired_requests(&self, timeout: Duration) -> bool {
        timeout.max(MIN_WINDOW_DURATION) <= self.expired_timeouts[0] * SIMILAR_TIMEOUT_FACTOR
    }
}

fn compute_window_duration(timeout: Duration) -> Duration {
    (timeout / WINDOWS_PER_TIMEOUT).clamp(MIN_WINDOW_DURATION, MAX_WINDOW_DURATION)
}

#[derive(Default)]
pub struct OverloadDetector {
    period: Option<LatePeriod>,
}

impl OverloadDetector {
    /// Records that a request with `timeout` is late, and returns whether there is an overload. `has_expired` means
    /// that its deadline has passed. Several such requests show that even a level backlog is too long for their timeout.
    pub fn record_late_request(
        &mut self,
        now: Instant,
        backlog: Backlog,
        timeout: Duration,
        has_expired: bool,
    ) -> bool {
        if backlog.request_count <= MAX_HARMLESS_REQUEST_COUNT {
            return false;
        }
        self.period.take_if(|period| now >= period.last_late_time + OVERLOAD_TIMEOUT);
        let period = self.period.get_or_insert(LatePeriod {
            last_late_time: now,
            window_start_time: now,
            window_start_backlog: backlog,
            growth_window_count: 0,
            growth_duration: Duration::ZERO,
            longest_timeout: timeout,
            started_per_second: 0.0,
            expired_timeouts: Default::default(),
        });
        period.last_late_time = now;
        period.longest_timeout = period.longest_timeout.max(timeout);
        let elapsed = now - period.window_start_time;
        if elapsed >= compute_window_duration(timeout) {
            let previous = std::mem::replace(&mut period.window_start_backlog, backlog);
            period.window_start_time = now;
            period.started_per_second =
                backlog.started_count.saturating_sub(previous.started_count) as f64 / elapsed.as_secs_f64();
            if backlog.request_count > previous.request_count + previous.request_count / GROWTH_DIVISOR {
                period.growth_window_count += 1;
                period.growth_duration += elapsed;
            } else if period.growth_window_count < GROWTH_WINDOW_COUNT {
                (period.growth_window_count, period.growth_duration) = (0, Duration::ZERO);
            }
        }
        if has_expired && timeout >= MIN_WINDOW_DURATION {
            period.expired_timeouts[0] = period.expired_timeouts[0].max(timeout);
            period.expired_timeouts.sort();
        }
        period.is_overloaded(timeout)
    }

    /// Whether there is an overload in which requests with a timeout similar to `timeout` have expired.
    pub fn has_expired_requests(&self, now: Instant, timeout: Duration) -> bool {
        self.period.as_ref().is_some_and(|period| {
            now < period.last_late_time + OVERLOAD_TIMEOUT && period.has_expired_requests(timeout)
        })
    }

    /// During an overload of all late requests, returns how many requests start per second.
    pub fn get_overloaded_rate(&self, now: Instant) -> Option<f64> {
        let period = self.period.as_ref()?;
        (period.is_overloaded(period.longest_timeout) && now < period.last_late_time + OVERLOAD_TIMEOUT)
            .then_some(period.started_per_second)
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "an `Instant` has no other constructor")]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// Reports a late request every 10 ms from 200 ms on, and returns the time of the first one that finds an overload.
    fn find_detection_ms(count_requests: impl Fn(u64) -> u64) -> Option<u64> {
        let (mut detector, start_time) = (OverloadDetector::default(), Instant::now());
        (200..10_000).step_by(10).find(|&time_ms| {
            let backlog = Backlog { request_count: count_requests(time_ms), started_count: time_ms };
            detector.record_late_request(start_time + Duration::from_millis(time_ms), backlog, TIMEOUT, false)
        })
    }

    #[test]
    fn only_a_backlog_that_keeps_growing_is_an_overload() {
        assert_eq!(find_detection_ms(|time_ms| 2_000 + 2 * time_ms), Some(1_700));
        assert_eq!(find_detection_ms(|time_ms| 5 + time_ms / 500), Some(1_700));
        assert_eq!(find_detection_ms(|time_ms| 5_000 + time_ms % 70), None, "a fixed number of clients");
        let count_burst_requests = |time_ms: u64| (30 * time_ms).min(30_000) - 3 * time_ms;
        assert_eq!(find_detection_ms(count_burst_requests), None, "a burst that takes a second to arrive");
    }

    #[test]
    fn expired_requests_with_short_timeouts_do_not_refuse_a_burst() {
        let (mut detector, now) = (OverloadDetector::default(), Instant::now());
        let (backlog, short_timeout) = (Backlog { request_count: 300, started_count: 0 }, TIMEOUT / 60);
        for _ in 0..20 {
            detector.record_late_request(now, backlog, short_timeout, true);
            assert!(!detector.record_late_request(now, backlog, TIMEOUT, false));
        }
        assert!(detector.record_late_request(now, backlog, short_timeout, false));
    }

    #[test]
    fn windows_of_a_short_timeout_do_not_refuse_a_burst_that_is_still_arriving() {
        let (mut detector, start_time) = (OverloadDetector::default(), Instant::now());
        for index in 1..=4 {
            let (now, request_count) = (start_time + MIN_WINDOW_DURATION * index, 75 * u64::from(index));
            let backlog = Backlog { request_count, started_count: 0 };
            assert_eq!(detector.record_late_request(now, backlog, TIMEOUT / 100, false), index > 2);
            assert!(!detector.record_late_request(now, backlog, TIMEOUT, false));
            assert_eq!(detector.get_overloaded_rate(now), None);
        }
    }

    #[test]
    fn expired_requests_begin_an_overload_which_ends_without_late_requests() {
        let (mut detector, start_time) = (OverloadDetector::default(), Instant::now());
        let end_time = start_time + MAX_WINDOW_DURATION;
        let mut record_request = |now, request_count, started_count, has_expired| {
            detector.record_late_request(now, Backlog { request_count, started_count }, TIMEOUT, has_expired)
        };
        assert!(!record_request(start_time, 1, 0, true));
        assert!(!record_request(start_time, 100, 0, false));
        for _ in 0..MAX_HARMLESS_REQUEST_COUNT {
            assert!(!record_request(end_time, 100, 75, true));
        }
        assert!(record_request(end_time, 100, 75, true));
        assert_eq!(detector.get_overloaded_rate(end_time), Some(100.0));
        assert_eq!(detector.get_overloaded_rate(end_time + OVERLOAD_TIMEOUT), None);
    }
}
