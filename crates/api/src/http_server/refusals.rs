//! When a refusal for overload is sent.
//!
//! Clients that retry at once would turn instant refusals into a load that fills the HTTP threads. So each refusal
//! waits in proportion to the node's other waiting refusals, which bounds their rate. By then the request's own
//! memory has been freed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use super::backpressure::{Backpressure, MAX_PAUSE_DURATION};
use super::wake_timer::WakeTimer;

const REFUSAL_INTERVAL: Duration = Duration::from_millis(5);
/// A paused connection sends its refusals before it is closed.
const MAX_REFUSAL_DELAY: Duration = MAX_PAUSE_DURATION.saturating_sub(Duration::from_millis(50));
/// A connection with fewer waiting refusals is never paused.
const MIN_REFUSALS_TO_PAUSE: u32 = 16;
/// Nor is one with more than one in this many of the node's, such as a proxy's, without which the host would be idle.
const LARGE_CONNECTION_DIVISOR: u32 = 8;
/// Further refusals are sent at once.
const MAX_WAITING_REFUSALS: u32 = 65_536;
/// A connection's long delays end at multiples of this, so that its refusals, and then their retries, share packets.
const REFUSAL_BATCH_INTERVAL: Duration = Duration::from_millis(100);

fn count_references(counter: &Arc<()>) -> u32 {
    Arc::strong_count(counter) as u32 - 1
}

/// Learns whether one connection's requests take part in an overload.
pub(super) struct RefusalObserver {
    pub backpressure: Arc<Backpressure>,
    pub wake_timer: Arc<WakeTimer>,
    pub request_count: AtomicU64,
    /// Set for HTTP/1, where requests run one at a time and so cannot flood the node.
    pub is_sequential: AtomicBool,
    /// Tells the socket to stop reading.
    pub should_pause: AtomicBool,
    /// Each waiting refusal holds a reference.
    waiting_refusals: Arc<()>,
    /// Random, so that the connections' batches of refusals are spread over time.
    batch_origin: Instant,
}

impl RefusalObserver {
    /// `phase` is a random number from 0 to 1.
    pub fn new(backpressure: Arc<Backpressure>, phase: f64) -> Arc<Self> {
        Arc::new(Self {
            backpressure,
            wake_timer: WakeTimer::new(),
            request_count: 0.into(),
            is_sequential: false.into(),
            should_pause: false.into(),

            waiting_refusals: Arc::default(),
            batch_origin: Instant::now() + REFUSAL_BATCH_INTERVAL.mul_f64(phase),
        })
    }

    /// Waits until a refusal is due, which is by `latest_time`.
    pub async fn delay_refusal(&self, latest_time: Instant) {
        let _references = (self.backpressure.waiting_refusals.clone(), self.waiting_refusals.clone());
        let (now, waiting_count) = (Instant::now(), count_references(&self.backpressure.waiting_refusals));
        let is_large = count_references(&self.waiting_refusals) > waiting_count / LARGE_CONNECTION_DIVISOR;
        if !self.backpressure.charge_refusal(now) && self.has_many_refusals() && !is_large {
            self.should_pause.store(true, Ordering::Relaxed);
        }
        if waiting_count > MAX_WAITING_REFUSALS {
            return;
        }
        let delay = (REFUSAL_INTERVAL * waiting_count).min(MAX_REFUSAL_DELAY).min(latest_time - now);
        let time =
            if delay >= 2 * REFUSAL_BATCH_INTERVAL { self.round_down(now + delay) } else { now + delay };
        tokio::time::sleep_until(time).await;
    }

    pub fn has_many_refusals(&self) -> bool {
        count_references(&self.waiting_refusals) >= MIN_REFUSALS_TO_PAUSE
    }

    fn round_down(&self, time: Instant) -> Instant {
        time - Duration::from_nanos(
            ((time - self.batch_origin).as_nanos() % REFUSAL_BATCH_INTERVAL.as_nanos()) as u64,
        )
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn long_delays_of_one_connection_end_together_and_before_the_deadline() {
        let (observer, start) = (RefusalObserver::new(Backpressure::new(4000), 0.0), Instant::now());
        let delays_ms = join_all((0..2000).map(async |_| {
            observer.delay_refusal(start + Duration::from_millis(750)).await;
            start.elapsed().as_millis()
        }))
        .await;
        assert_eq!([0, 100, 118, 1999].map(|index| delays_ms[index]), [5, 500, 500, 700]);
        assert_eq!(count_references(&observer.backpressure.waiting_refusals), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn past_the_budget_a_connection_pauses_unless_it_has_few_refusals_or_a_large_share() {
        let (backpressure, deadline) = (Backpressure::new(2), Instant::now() + MAX_REFUSAL_DELAY);
        let pauses = join_all([1000, 15, 16].into_iter().map(async |refusal_count| {
            let observer = RefusalObserver::new(backpressure.clone(), 0.0);
            join_all((0..refusal_count).map(|_| observer.delay_refusal(deadline))).await;
            observer.should_pause.load(Ordering::Relaxed)
        }))
        .await;
        assert_eq!(pauses, [false, false, true]);
    }
}
