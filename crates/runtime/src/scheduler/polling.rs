//! Keeps the cores of a busy host awake: its workers' between tasks, and its callers' during a short turn.
//!
//! Waking an idle core takes about 100 µs in a virtual machine, and the next turn then runs at half its speed or
//! less (journal/peak-latency.md).

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

/// A worker polls only while its idle periods are shorter than this on average.
const MAX_MEAN_IDLE_DURATION: Duration = Duration::from_millis(3);
const MAX_POLL_DURATION: Duration = Duration::from_millis(12);
/// The weight of the latest idle period in the mean is one over this.
const MEAN_SAMPLE_COUNT: u32 = 16;
/// A yield that takes this long has run another thread, so the core is not spare.
const CONTENDED_YIELD_DURATION: Duration = Duration::from_micros(500);
/// After such a yield, the worker does not poll for this many times its duration.
const BACKOFF_FACTOR: u32 = 8;
/// Most reads are answered within this time.
const CALLER_POLL_DURATION: Duration = Duration::from_micros(400);

/// Keeps the current thread's async runtime from sleeping, briefly or until `is_done`. Its other tasks go on.
pub(crate) async fn poll_in_caller(is_done: impl Fn() -> bool) {
    thread_local!(static POLL_END_TIME: Cell<Option<Instant>> = const { Cell::new(None) });
    let now = Instant::now();
    // One polling task is enough for a thread.
    if POLL_END_TIME.get().is_some_and(|end_time| now < end_time) {
        return;
    }
    let end_time = now + CALLER_POLL_DURATION;
    POLL_END_TIME.set(Some(end_time));
    while !is_done() && Instant::now() < end_time {
        std::thread::yield_now();
        tokio::task::yield_now().await;
    }
}

/// Bounds the number of workers that poll at the same time.
pub(super) struct PollingPermits {
    limit: usize,
    used_count: AtomicUsize,
}

impl PollingPermits {
    pub fn new(limit: usize) -> Self {
        Self { limit, used_count: AtomicUsize::new(0) }
    }

    pub fn is_any_used(&self) -> bool {
        self.used_count.load(Ordering::Relaxed) > 0
    }

    fn try_acquire(&self) -> bool {
        let increment = |count| (count < self.limit).then_some(count + 1);
        self.used_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment).is_ok()
    }

    fn release(&self) {
        self.used_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// One worker's history of idle periods.
pub(super) struct IdleWaiter {
    mean_idle_duration: Duration,
    backoff_end_time: Instant,
}

impl IdleWaiter {
    pub fn new() -> Self {
        Self { mean_idle_duration: MAX_POLL_DURATION, backoff_end_time: Instant::now() }
    }

    /// Returns once `is_woken` is set and the thread is unparked, or after `timeout`.
    pub fn wait_until_woken(&mut self, is_woken: &AtomicBool, permits: &PollingPermits, timeout: Duration) {
        let start_time = Instant::now();
        if self.should_poll(start_time) && permits.try_acquire() {
            self.poll_until(is_woken, start_time + MAX_POLL_DURATION);
            permits.release();
        }
        while !is_woken.load(Ordering::Acquire)
            && let Some(remaining) = timeout.checked_sub(start_time.elapsed())
        {
            std::thread::park_timeout(remaining);
        }
        self.record_idle_period(start_time.elapsed());
    }

    fn should_poll(&self, now: Instant) -> bool {
        self.mean_idle_duration < MAX_MEAN_IDLE_DURATION && now >= self.backoff_end_time
    }

    fn record_idle_period(&mut self, duration: Duration) {
        let total = self.mean_idle_duration * (MEAN_SAMPLE_COUNT - 1) + duration.min(MAX_POLL_DURATION);
        self.mean_idle_duration = total / MEAN_SAMPLE_COUNT;
    }

    fn poll_until(&mut self, is_woken: &AtomicBool, end_time: Instant) {
        let mut now = Instant::now();
        while !is_woken.load(Ordering::Acquire) && now < end_time {
            std::thread::yield_now();
            let yield_duration = now.elapsed();
            now += yield_duration;
            if yield_duration >= CONTENDED_YIELD_DURATION {
                self.backoff_end_time = now + yield_duration.min(MAX_POLL_DURATION) * BACKOFF_FACTOR;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_polls_only_while_its_tasks_are_frequent() {
        let mut waiter = IdleWaiter::new();
        assert!(!waiter.should_poll(Instant::now()));
        for (tasks_per_second, expected) in [(3000, true), (200, false), (600, true), (1, false)] {
            (0..100).for_each(|_| waiter.record_idle_period(Duration::from_secs(1) / tasks_per_second));
            assert_eq!(waiter.should_poll(Instant::now()), expected, "{tasks_per_second} tasks per second");
        }
    }

    #[test]
    fn a_stale_unpark_does_not_end_the_wait_and_the_permit_is_returned() {
        let (permits, timeout) = (PollingPermits::new(1), 2 * MAX_POLL_DURATION);
        let mut waiter = IdleWaiter { mean_idle_duration: Duration::ZERO, ..IdleWaiter::new() };
        let start_time = Instant::now();
        std::thread::current().unpark();
        waiter.wait_until_woken(&AtomicBool::new(false), &permits, timeout);
        assert!(start_time.elapsed() >= timeout);
        assert!(permits.try_acquire() && !permits.try_acquire());
    }
}
