//! One thread that serves all connections with small calls, and polls while the node's request rate is moderate.
//!
//! On its own thread, such a connection would wake an idle core for each request and again for each response, and
//! find that core's caches cold (journal/peak-latency.md).

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use pindb_executor::{TaskScope, start_runtime_thread};
use pindb_runtime::yield_core;
use tokio::runtime::Handle;
use tokio::sync::Notify;

/// The requests per second at which the thread starts to poll. One thread serves the highest without a queue.
const START_RATES: Range<f64> = 1_000.0..8_000.0;
/// The rates at which it goes on.
const CONTINUE_RATES: Range<f64> = 500.0..12_000.0;
/// While the thread does not poll, it sleeps until this many requests have arrived.
const INACTIVE_SAMPLE_REQUEST_COUNT: u32 = 256;
const ACTIVE_SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_SMALL_BODY_BYTES: u64 = 16 << 10;
/// A connection moves to the thread after this many consecutive small requests.
const REQUIRED_SMALL_REQUEST_COUNT: u32 = 8;

pub(super) struct PollingThread {
    pub runtime: Arc<Handle>,
    /// The requests of all the node's connections since the last sample.
    request_count: AtomicU32,
    sample_complete: Notify,
    is_active: AtomicBool,
}

impl PollingThread {
    pub fn start(tasks: &TaskScope) -> io::Result<Arc<Self>> {
        let thread = Arc::new(Self::new(start_runtime_thread("http-polling", tasks)?));
        thread.runtime.spawn(thread.clone().follow_request_rate());
        Ok(thread)
    }

    fn new(runtime: Handle) -> Self {
        Self {
            runtime: runtime.into(),
            request_count: 0.into(),
            sample_complete: Notify::new(),
            is_active: false.into(),
        }
    }

    async fn follow_request_rate(self: Arc<Self>) {
        loop {
            let start_time = Instant::now();
            if self.is_active.load(Ordering::Relaxed) {
                poll_until(start_time + ACTIVE_SAMPLE_INTERVAL).await;
            } else {
                self.sample_complete.notified().await;
            }
            self.sample_request_rate(start_time.elapsed());
        }
    }

    fn sample_request_rate(&self, interval: Duration) {
        let rate = f64::from(self.request_count.swap(0, Ordering::Relaxed)) / interval.as_secs_f64();
        let rates = if self.is_active.load(Ordering::Relaxed) { CONTINUE_RATES } else { START_RATES };
        self.is_active.store(rates.contains(&rate), Ordering::Relaxed);
    }
}

/// Keeps the current event loop from sleeping, unless other threads need its core.
async fn poll_until(end_time: Instant) {
    while Instant::now() < end_time {
        tokio::task::yield_now().await;
        if let Some(backoff) = yield_core() {
            tokio::time::sleep(backoff).await;
        }
    }
}

/// Decides whether one connection belongs on the polling thread. Only its own traffic changes that, so idle
/// connections never move.
pub(super) struct PollingEligibility {
    thread: Option<Arc<PollingThread>>,
    small_request_count: AtomicU32,
    changed: Notify,
}

impl PollingEligibility {
    pub fn new(thread: Option<Arc<PollingThread>>) -> Self {
        Self { thread, small_request_count: 0.into(), changed: Notify::new() }
    }

    /// `call_bytes` is the size of the body, or `None` if that is unknown or the request is not a call.
    pub fn record_request(&self, call_bytes: Option<u64>) {
        let Some(thread) = &self.thread else { return };
        if thread.request_count.fetch_add(1, Ordering::Relaxed) + 1 == INACTIVE_SAMPLE_REQUEST_COUNT {
            thread.sample_complete.notify_one();
        }
        if !is_small(call_bytes) || !thread.is_active.load(Ordering::Relaxed) {
            self.reset_count();
        } else if self.get_thread().is_none()
            && self.small_request_count.fetch_add(1, Ordering::Relaxed) + 1 == REQUIRED_SMALL_REQUEST_COUNT
        {
            self.changed.notify_one();
        }
    }

    pub fn record_response(&self, body_bytes: Option<u64>) {
        if !is_small(body_bytes) {
            self.reset_count();
        }
    }

    fn reset_count(&self) {
        if self.small_request_count.swap(0, Ordering::Relaxed) >= REQUIRED_SMALL_REQUEST_COUNT {
            self.changed.notify_one();
        }
    }

    /// Returns the thread if the connection belongs on it.
    pub fn get_thread(&self) -> Option<&PollingThread> {
        let is_eligible = self.small_request_count.load(Ordering::Relaxed) >= REQUIRED_SMALL_REQUEST_COUNT;
        self.thread.as_deref().filter(|_| is_eligible)
    }

    pub async fn wait_for_change(&self) {
        self.changed.notified().await;
    }
}

fn is_small(body_bytes: Option<u64>) -> bool {
    body_bytes.is_some_and(|byte_count| byte_count <= MAX_SMALL_BODY_BYTES)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn send_small_requests(eligibility: &PollingEligibility, request_count: u32) {
        (0..request_count).for_each(|_| eligibility.record_request(Some(100)));
    }

    #[tokio::test]
    async fn connections_share_the_thread_only_at_a_moderate_request_rate() {
        let thread = Arc::new(PollingThread::new(Handle::current()));
        let eligibility = PollingEligibility::new(Some(thread.clone()));
        let cases = [(700, false), (3600, true), (700, true), (30_000, false), (9000, false), (3600, true)];
        for (rate, expected) in cases {
            send_small_requests(&eligibility, rate);
            thread.sample_request_rate(Duration::from_secs(1));
            send_small_requests(&eligibility, REQUIRED_SMALL_REQUEST_COUNT);
            assert_eq!(eligibility.get_thread().is_some(), expected, "{rate} requests per second");
        }
    }

    #[tokio::test]
    async fn a_large_or_streamed_body_moves_its_connection_off_the_thread() {
        let thread = PollingThread { is_active: true.into(), ..PollingThread::new(Handle::current()) };
        let eligibility = PollingEligibility::new(Some(thread.into()));
        for record_body in [PollingEligibility::record_request, PollingEligibility::record_response] {
            for body_bytes in [None, Some(MAX_SMALL_BODY_BYTES + 1)] {
                send_small_requests(&eligibility, REQUIRED_SMALL_REQUEST_COUNT);
                assert!(eligibility.wait_for_change().now_or_never().is_some());
                assert!(eligibility.get_thread().is_some());
                record_body(&eligibility, body_bytes);
                assert!(eligibility.wait_for_change().now_or_never().is_some());
                assert!(eligibility.get_thread().is_none());
            }
        }
    }
}
