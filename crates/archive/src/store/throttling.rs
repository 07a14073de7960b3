//! The handling of requests that the object store refuses because of its request limit.
//!
//! Such a request is repeated in place. If it failed, its caller would also repeat the requests that had succeeded, and
//! an operation of many requests would use up the limit without ever finishing. Background reads are paced meanwhile,
//! since those of standbys and maintenance alone can exceed the limit.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Archive;
use crate::error::{ArchiveError, Result};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// About a minute, which is also how long the attempts at a request take if none gets a response.
const MAX_THROTTLED_RETRIES: u32 = 32;
const MIN_READ_INTERVAL: Duration = Duration::from_millis(5);
const MAX_READ_INTERVAL: Duration = Duration::from_secs(4);
/// After this time without a read, the interval no longer describes the object store.
const READ_INTERVAL_LIFETIME: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Throttling {
    /// Each foreground request that is being repeated holds a clone.
    waiting_requests: Arc<()>,
    /// The time between background reads, and when it expires. It grows while over 30% of all reads are throttled.
    read_interval: Mutex<Option<(Duration, Instant)>>,
    read_lock: tokio::sync::Mutex<()>,
}

impl Throttling {
    pub(super) fn record_read<T>(&self, result: &Result<T>) {
        let interval = self.get_read_interval();
        let next_interval = match result {
            Err(error) if error.is_throttling() => {
                Some((2 * interval).clamp(MIN_READ_INTERVAL, MAX_READ_INTERVAL))
            }
            _ => (interval > MIN_READ_INTERVAL).then(|| interval * 3 / 4),
        };
        *self.read_interval.lock() =
            next_interval.map(|interval| (interval, Instant::now() + READ_INTERVAL_LIFETIME));
    }

    fn get_read_interval(&self) -> Duration {
        match *self.read_interval.lock() {
            Some((interval, expiry_time)) if Instant::now() < expiry_time => interval,
            _ => Duration::ZERO,
        }
    }

    pub(super) async fn pace_background_read(&self) {
        if self.get_read_interval().is_zero() {
            return;
        }
        let _guard = self.read_lock.lock().await;
        let interval = self.get_read_interval();
        if !interval.is_zero() {
            sleep(interval).await;
        }
    }

    pub(super) async fn wait_until_reads_are_paced(&self) {
        while self.get_read_interval().is_zero() {
            sleep(FIRST_RETRY_DELAY).await;
        }
    }
}

impl Archive {
    /// Like [`Self::retry_failed_request`], and goes on at longer intervals while `attempt` is throttled.
    pub(crate) async fn retry_request<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        match self.retry_failed_request(&attempt).await {
            Err(error) if error.is_throttling() => {}
            result => return result,
        }
        let _guard = (!self.is_background).then(|| self.shared.throttling.waiting_requests.clone());
        let (mut delay, mut retry_count) = (FIRST_RETRY_DELAY, 0);
        loop {
            sleep(delay.mul_f64(self.generate_jitter())).await;
            (delay, retry_count) = (MAX_RETRY_DELAY.min(2 * delay), retry_count + 1);
            let result = attempt().await;
            let Err(error @ ArchiveError::Unavailable(_)) = &result else { return result };
            metrics::counter!("pindb_object_store_errors_total").increment(1);
            if !error.is_throttling() || retry_count == MAX_THROTTLED_RETRIES {
                return result;
            }
        }
    }

    /// Whether the object store has lately throttled most of this process's reads, so that optional work should wait.
    pub fn is_read_limit_exhausted(&self) -> bool {
        self.shared.throttling.get_read_interval() >= MAX_READ_INTERVAL / 16
    }

    /// Whether a foreground request of this process is waiting because of the object store's request limit.
    pub fn is_throttled(&self) -> bool {
        Arc::strong_count(&self.shared.throttling.waiting_requests) > 1
    }
}
