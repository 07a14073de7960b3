//! Keeps the cores of a busy host's workers awake between tasks.
//!
//! Waking an idle core takes about 100 µs in a virtual machine, and the next turn then runs at half its speed or
//! less (journal/peak-latency.md).

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// Workers poll only while tasks arrive at shorter intervals than this on average.
const MAX_MEAN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_DURATION: Duration = Duration::from_millis(12);
/// The weight of the latest interval in the mean is one over this.
const MEAN_SAMPLE_COUNT: u32 = 64;
const MAX_POLL_INTERVAL_US: u64 = 100;
/// A yield that takes this long has run another thread, so the core is not spare.
const CONTENDED_YIELD_DURATION: Duration = Duration::from_micros(500);
/// After such a yield, the thread does not poll for this many times its duration.
const BACKOFF_FACTOR: u32 = 4;

/// Lets other threads run between two polls. If one did, returns the time for which the caller must not poll.
pub fn yield_core() -> Option<Duration> {
    let start_time = Instant::now();
    std::thread::yield_now();
    let duration = start_time.elapsed();
    (duration >= CONTENDED_YIELD_DURATION).then(|| duration.min(MAX_POLL_DURATION) * BACKOFF_FACTOR)
}

/// Decides how many workers stay awake.
#[derive(Default)]
pub(super) struct PollingPolicy {
    limit: usize,
    mean_interval: Duration,
    last_arrival_time: Option<Instant>,
}

impl PollingPolicy {
    pub fn new(limit: usize) -> Self {
        Self { limit, mean_interval: MAX_POLL_DURATION, last_arrival_time: None }
    }

    pub fn record_arrival(&mut self, now: Instant) {
        let interval = now - self.last_arrival_time.replace(now).unwrap_or(now);
        let total = self.mean_interval * (MEAN_SAMPLE_COUNT - 1) + interval.min(MAX_POLL_DURATION);
        self.mean_interval = total / MEAN_SAMPLE_COUNT;
    }

    /// `awake_count` is the number of other workers that run a task or poll.
    pub fn should_poll(&self, awake_count: usize) -> bool {
        self.mean_interval < MAX_MEAN_INTERVAL && awake_count < self.limit
    }
}

/// How soon an idle worker can start a task, soonest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Readiness {
    Polling,
    Sleeping,
    /// It was polling, and another thread has its core.
    Preempted,
}

/// What an idle worker shares with the threads that may wake it.
#[derive(Default)]
pub(super) struct WakeSignal {
    pub is_woken: AtomicBool,
    is_polling: AtomicBool,
    last_poll_time_us: AtomicU64,
}

fn read_clock_us() -> u64 {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    START_TIME.elapsed().as_micros() as u64
}

impl WakeSignal {
    pub fn reset(&self, is_polling: bool) {
        self.is_woken.store(false, Ordering::Relaxed);
        self.is_polling.store(is_polling, Ordering::Relaxed);
        self.last_poll_time_us.store(read_clock_us(), Ordering::Relaxed);
    }

    pub fn get_readiness(&self) -> Readiness {
        if !self.is_polling.load(Ordering::Relaxed) {
            Readiness::Sleeping
        } else if read_clock_us() < self.last_poll_time_us.load(Ordering::Relaxed) + MAX_POLL_INTERVAL_US {
            Readiness::Polling
        } else {
            Readiness::Preempted
        }
    }

    /// Returns once `is_woken` is set or polling should end, with the time for which the worker must not poll again.
    pub fn poll_until_woken(&self) -> Duration {
        let (end_time, mut backoff) = (Instant::now() + MAX_POLL_DURATION, None);
        while !self.is_woken.load(Ordering::Acquire) && Instant::now() < end_time && backoff.is_none() {
            self.last_poll_time_us.store(read_clock_us(), Ordering::Relaxed);
            backoff = yield_core();
        }
        self.is_polling.store(false, Ordering::Relaxed);
        backoff.unwrap_or_default()
    }

    pub fn sleep_until_woken(&self, timeout: Duration) {
        let start_time = Instant::now();
        while !self.is_woken.load(Ordering::Acquire)
            && let Some(remaining) = timeout.checked_sub(start_time.elapsed())
        {
            std::thread::park_timeout(remaining);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_poll_up_to_the_limit_and_only_while_tasks_are_frequent() {
        let (mut policy, mut now) = (PollingPolicy::new(2), Instant::now());
        assert!(!policy.should_poll(0));
        for (tasks_per_second, expected) in [(3000, true), (500, false), (1500, true), (1, false)] {
            for _ in 0..500 {
                now += Duration::from_secs(1) / tasks_per_second;
                policy.record_arrival(now);
            }
            assert_eq!(policy.should_poll(1), expected, "{tasks_per_second} tasks per second");
            assert!(!policy.should_poll(2));
        }
    }

    #[test]
    fn an_unpark_that_was_sent_during_polling_does_not_end_the_next_sleep() {
        let start_time = Instant::now();
        std::thread::current().unpark();
        WakeSignal::default().sleep_until_woken(MAX_POLL_DURATION);
        assert!(start_time.elapsed() >= MAX_POLL_DURATION);
    }
}
