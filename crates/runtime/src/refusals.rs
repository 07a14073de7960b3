//! When a refusal for overload is sent.
//!
//! Clients that retry at once would turn instant refusals into a load that fills the HTTP threads. So each refusal
//! waits in proportion to the entity's other waiting refusals, which bounds their rate.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::admission::RETRY_AFTER_MS;
use crate::{CallError, ErrorCode};

const REFUSAL_INTERVAL: Duration = Duration::from_micros(500);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A connection's long delays end at multiples of this, so that its refusals, and then their retries, share packets.
const REFUSAL_BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// One in this many requests to busy entities measures how long its connection's task waits to run.
const REQUESTS_PER_PROBE: u32 = 8;
/// With this lag, the thread that reads requests is the bottleneck, and no entity's queue need ever fill.
const OVERLOAD_LAG: Duration = Duration::from_millis(3);

tokio::task_local! {
    static OBSERVER: Arc<RefusalObserver>;
}

#[derive(Default)]
struct Observations {
    has_refusal: bool,
    busy_request_count: u32,
    probe_time: Option<Instant>,
}

/// Learns whether one connection's requests take part in an overload.
pub struct RefusalObserver {
    observations: Mutex<Observations>,
    changed: Notify,
    /// Random, so that the connections' batches of refusals are spread over time.
    batch_origin: Instant,
}

impl RefusalObserver {
    /// `phase` is a random number from 0 to 1.
    pub fn new(phase: f64) -> Arc<Self> {
        Arc::new(Self {
            observations: Mutex::default(),
            changed: Notify::new(),
            batch_origin: Instant::now() + REFUSAL_BATCH_INTERVAL.mul_f64(phase),
        })
    }

    /// Observes the requests that `future` makes.
    pub fn observe_requests<F: Future>(self: Arc<Self>, future: F) -> impl Future<Output = F::Output> {
        OBSERVER.scope(self, future)
    }

    /// Returns once a request has been refused, though the refusal may still be delayed, or once the caller's thread
    /// lags while the connection calls a busy entity.
    pub async fn wait_for_overload(&self) {
        loop {
            self.changed.notified().await;
            let mut observations = self.observations.lock();
            let lag = observations.probe_time.take().map(|time| time.elapsed());
            if std::mem::take(&mut observations.has_refusal) || lag >= Some(OVERLOAD_LAG) {
                return;
            }
        }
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
    _ = OBSERVER.try_with(|observer| {
        observer.observations.lock().has_refusal = true;
        observer.changed.notify_one();
    });
}

/// Tells the current request's observer, if it has one, that the entity has many other requests.
pub(crate) fn report_busy_entity() {
    _ = OBSERVER.try_with(|observer| {
        let mut observations = observer.observations.lock();
        observations.busy_request_count = (observations.busy_request_count + 1) % REQUESTS_PER_PROBE;
        if observations.busy_request_count == 0 {
            observations.probe_time.get_or_insert_with(Instant::now);
            observer.changed.notify_one();
        }
    });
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_to_a_busy_entity_are_an_overload_only_on_a_thread_that_lags() {
        let observer = RefusalObserver::new(0.0);
        for (lag, expected) in [(OVERLOAD_LAG / 3, None), (OVERLOAD_LAG, Some(()))] {
            let requests = async { (0..REQUESTS_PER_PROBE).for_each(|_| report_busy_entity()) };
            observer.clone().observe_requests(requests).await;
            tokio::time::advance(lag).await;
            assert_eq!(observer.wait_for_overload().now_or_never(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn long_delays_of_one_connection_end_together() {
        let (observer, start) = (RefusalObserver::new(0.0), Instant::now());
        let measure_delay_ms = async |waiting_count| {
            observer.clone().observe_requests(delay_refusal(waiting_count, Duration::from_secs(30))).await;
            start.elapsed().as_millis()
        };
        assert_eq!(futures::future::join_all([10, 1010, 1190].map(measure_delay_ms)).await, [5, 500, 500]);
    }
}
