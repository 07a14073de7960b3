//! When a refusal for overload is sent.
//!
//! Clients that retry at once would turn instant refusals into a load that fills the HTTP threads. So each refusal
//! waits in proportion to the entity's other waiting refusals, which bounds their rate.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

use crate::admission::RETRY_AFTER_MS;
use crate::{CallError, ErrorCode};

const REFUSAL_INTERVAL: Duration = Duration::from_micros(500);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A connection's long delays end at multiples of this, so that its refusals, and then their retries, share packets.
const REFUSAL_BATCH_INTERVAL: Duration = Duration::from_millis(100);

tokio::task_local! {
    static OBSERVER: Arc<RefusalObserver>;
}

/// Learns of the refusals of one connection's requests.
pub struct RefusalObserver {
    refusals: Notify,
    /// Random, so that the connections' batches of refusals are spread over time.
    batch_origin: Instant,
}

impl RefusalObserver {
    /// `phase` is a random number from 0 to 1.
    pub fn new(phase: f64) -> Arc<Self> {
        Arc::new(Self {
            refusals: Notify::new(),
            batch_origin: Instant::now() + REFUSAL_BATCH_INTERVAL.mul_f64(phase),
        })
    }

    /// Observes the requests that `future` makes.
    pub fn observe_requests<F: Future>(self: Arc<Self>, future: F) -> impl Future<Output = F::Output> {
        OBSERVER.scope(self, future)
    }

    /// Returns once a request has been refused since the last return. The refusal itself may still be delayed.
    pub async fn wait_for_refusal(&self) {
        self.refusals.notified().await;
    }

    fn round_down(&self, time: Instant) -> Instant {
        time - Duration::from_nanos(
            ((time - self.batch_origin).as_nanos() % REFUSAL_BATCH_INTERVAL.as_nanos()) as u64,
        )
    }
}

pub fn create_overload_error(message: &str) -> CallError {
    CallError::not_applied(ErrorCode::Overloaded, message).with_retry_after_ms(RETRY_AFTER_MS)
}

/// Tells the current request's observer, if it has one, that the request is refused for overload.
pub fn report_refusal() {
    _ = OBSERVER.try_with(|observer| observer.refusals.notify_one());
}

/// Waits until a refusal is due. `waiting_count` counts the entity's waiting refusals, this one included.
pub async fn delay_refusal(waiting_count: u32, timeout: Duration) {
    let delay = (REFUSAL_INTERVAL * waiting_count).min(MAX_REFUSAL_DELAY).min(timeout * 3 / 4);
    let mut time = Instant::now() + delay;
    if delay >= 2 * REFUSAL_BATCH_INTERVAL {
        time = OBSERVER.try_with(|observer| observer.round_down(time)).unwrap_or(time);
    }
    tokio::time::sleep_until(time).await;
}
