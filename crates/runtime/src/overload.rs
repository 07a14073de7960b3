//! Tells a lasting overload from a burst.
//!
//! A request is *late* if it has waited too long for a thread. Late requests alone prove nothing: a burst is worked
//! off, and a fixed number of clients keeps a queue of a fixed length. Refusing those would only add work. So late
//! requests are refused once the backlog has gone on growing, and until no request is late or refused. In that time a
//! limit on the host's requests keeps the queue short, so that most refusals come on arrival (journal/admission.md).

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

const WINDOW_DURATION: Duration = Duration::from_millis(250);
/// An episode is an overload once more work has arrived than was done for a quarter of a late request's timeout,
/// within these bounds. A small host needs over a second only to read a large burst.
const MIN_GROWTH_DURATION: Duration = Duration::from_millis(750);
const MAX_GROWTH_DURATION: Duration = Duration::from_secs(2);
/// An episode ends after this long without a late or refused request.
const EPISODE_TIMEOUT: Duration = Duration::from_millis(500);
/// Growth and losses below one part in this many are noise.
const SIGNIFICANCE_DIVISOR: u32 = 8;
/// The request limit rises by one part in this many per window.
const LIMIT_GROWTH_DIVISOR: u32 = 16;

/// The work that waits on a host.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub request_count: u32,
    /// Requests in sockets cannot be counted, so the time for which they wait there stands for them.
    pub read_delay: Duration,
}

impl Backlog {
    fn raise_to(&mut self, other: Self) {
        self.request_count = self.request_count.max(other.request_count);
        self.read_delay = self.read_delay.max(other.read_delay);
    }
}

/// A period in which requests are late.
struct Episode {
    last_late_time: Instant,
    window_start_time: Instant,
    window_late_count: u32,
    peak: Backlog,
    /// `peak` at the end of the latest window with an excess.
    counted_peak: Backlog,
    excess_window_count: u32,
    is_overload: bool,
}

pub(crate) struct OverloadDetector {
    episode: Mutex<Option<Episode>>,
    /// Requests in the current window that found a queue full, or whose caller left before they ran.
    lost_count: AtomicU32,
    /// `u32::MAX` until an overload. It changes only while `episode` is locked.
    request_limit: AtomicU32,
}

impl Default for OverloadDetector {
    fn default() -> Self {
        Self { episode: Mutex::default(), lost_count: 0.into(), request_limit: u32::MAX.into() }
    }
}

impl OverloadDetector {
    pub fn record_lost_request(&self) {
        self.lost_count.fetch_add(1, Relaxed);
    }

    /// It may be that of an overload that has ended, which `record_excess_request` finds out.
    pub fn get_request_limit(&self) -> u32 {
        self.request_limit.load(Relaxed)
    }

    fn lock_episode(&self, now: Instant) -> MutexGuard<'_, Option<Episode>> {
        let mut episode = self.episode.lock();
        if episode.take_if(|episode| now - episode.last_late_time >= EPISODE_TIMEOUT).is_some() {
            self.request_limit.store(u32::MAX, Relaxed);
        }
        episode
    }

    /// Records a request past the limit, which rises until requests are late again. Returns whether the host is still
    /// overloaded.
    pub fn record_excess_request(&self, now: Instant) -> bool {
        let mut episode = self.lock_episode(now);
        let Some(episode) = episode.as_mut().filter(|episode| episode.is_overload) else { return false };
        episode.last_late_time = now;
        if now - episode.window_start_time >= WINDOW_DURATION {
            episode.window_start_time = now;
            let limit = self.get_request_limit();
            self.request_limit.store(limit.saturating_add(limit / LIMIT_GROWTH_DIVISOR + 1), Relaxed);
        }
        true
    }

    /// Returns whether the host is overloaded. With `safe_request_limit`, the request would not have been late.
    pub fn record_late_request(
        &self,
        now: Instant,
        backlog: Backlog,
        timeout: Duration,
        safe_request_limit: u32,
    ) -> bool {
        let mut episode = self.lock_episode(now);
        let episode = episode.get_or_insert_with(|| {
            self.lost_count.store(0, Relaxed);
            Episode {
                last_late_time: now,
                window_start_time: now,
                window_late_count: 0,
                peak: backlog,
                counted_peak: backlog,
                excess_window_count: 0,
                is_overload: false,
            }
        });
        episode.last_late_time = now;
        episode.is_overload |= WINDOW_DURATION * episode.excess_window_count
            >= (timeout / 4).clamp(MIN_GROWTH_DURATION, MAX_GROWTH_DURATION);
        if episode.is_overload {
            self.request_limit.fetch_min(safe_request_limit, Relaxed);
            return true;
        }
        episode.window_late_count += 1;
        episode.peak.raise_to(backlog);
        if now - episode.window_start_time >= WINDOW_DURATION {
            episode.finish_window(now, self.lost_count.swap(0, Relaxed));
        }
        false
    }
}

impl Episode {
    fn finish_window(&mut self, now: Instant, lost_count: u32) {
        let Backlog { request_count, read_delay } = self.counted_peak;
        if self.peak.request_count > request_count + request_count / SIGNIFICANCE_DIVISOR
            || self.peak.read_delay > read_delay + WINDOW_DURATION / SIGNIFICANCE_DIVISOR
            || lost_count > self.window_late_count / SIGNIFICANCE_DIVISOR
        {
            self.excess_window_count += 1;
            self.counted_peak = self.peak;
        }
        (self.window_start_time, self.window_late_count) = (now, 0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const CAPACITY_PER_MS: usize = 10;
    const MAX_QUEUE_MS: u64 = 200;

    /// Runs a queue for 10 s. `count_arrivals` gets the time in ms and the queue's length. Returns the times of the
    /// first and the last refusal, and the number of requests served.
    fn simulate_queue(
        timeout_ms: u64,
        count_arrivals: impl Fn(u64, usize) -> usize,
    ) -> (Option<(u64, u64)>, usize) {
        let (detector, start_time) = (OverloadDetector::default(), Instant::now());
        let (mut queue, mut refusal_times, mut served_count) = (VecDeque::new(), None, 0);
        for now_ms in 0..10_000 {
            queue.extend(std::iter::repeat_n(now_ms, count_arrivals(now_ms, queue.len())));
            let (now, served_limit) =
                (start_time + Duration::from_millis(now_ms), served_count + CAPACITY_PER_MS);
            while served_count < served_limit
                && let Some(arrival_ms) = queue.pop_front()
            {
                let backlog = Backlog { request_count: queue.len() as u32, read_delay: Duration::ZERO };
                if now_ms - arrival_ms >= MAX_QUEUE_MS
                    && detector.record_late_request(now, backlog, Duration::from_millis(timeout_ms), u32::MAX)
                {
                    refusal_times.get_or_insert((now_ms, 0)).1 = now_ms;
                } else if now_ms - arrival_ms >= timeout_ms {
                    detector.record_lost_request();
                } else {
                    served_count += 1;
                }
            }
        }
        (refusal_times, served_count)
    }

    #[test]
    fn a_burst_of_three_seconds_of_work_is_served_beside_a_steady_load() {
        let result = simulate_queue(30_000, |now_ms, _| if now_ms < 1_500 { 25 } else { 5 });
        assert_eq!(result, (None, 80_000));
    }

    #[test]
    fn a_fixed_number_of_clients_is_never_refused() {
        assert_eq!(simulate_queue(30_000, |_, queued_count| 8_000 - queued_count), (None, 100_000));
    }

    #[test]
    fn a_lasting_overload_is_refused_until_it_ends_and_a_later_burst_is_not() {
        for (arrivals_per_ms, expected_start_ms) in [(12, 4_500), (20, 2_700), (100, 2_300)] {
            let (refusal_times, served_count) = simulate_queue(30_000, |now_ms, _| match now_ms {
                ..5_000 => arrivals_per_ms,
                6_000 => 30_000,
                _ => 0,
            });
            let (first_ms, last_ms) = refusal_times.unwrap();
            assert!(first_ms <= expected_start_ms && last_ms <= 5_000 + MAX_QUEUE_MS, "{refusal_times:?}");
            assert!(served_count >= 80_000, "{served_count}");
        }
    }

    #[test]
    fn the_request_limit_falls_with_late_requests_rises_without_them_and_ends_with_the_overload() {
        let (detector, mut now) = (OverloadDetector::default(), Instant::now());
        for index in 0..5 {
            assert_eq!(detector.get_request_limit(), u32::MAX);
            now += WINDOW_DURATION;
            detector.record_late_request(
                now,
                Backlog { request_count: 0, read_delay: WINDOW_DURATION * index },
                Duration::ZERO,
                1600,
            );
        }
        assert_eq!(detector.get_request_limit(), 1600);
        assert!(detector.record_excess_request(now));
        assert_eq!(detector.get_request_limit(), 1701);
        assert!(!detector.record_excess_request(now + EPISODE_TIMEOUT));
        assert_eq!(detector.get_request_limit(), u32::MAX);
    }

    #[test]
    fn a_queue_that_only_timeouts_keep_from_growing_is_an_overload() {
        assert!(simulate_queue(210, |_, _| 20).0.is_some());
    }
}
