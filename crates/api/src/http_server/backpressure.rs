//! The node's budget of refusals, and the connections that are paused for exceeding it.
//!
//! Reading and refusing a request costs a quarter as much as serving it, so only unread requests are free. The
//! connection that was paused last resumes first, because its callers are still there. One whose turn does not come is
//! closed (journal/admission.md).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// The budget can be saved up for this long.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// Refusals past the budget are charged for up to this long.
const MAX_DEBT_DURATION: Duration = Duration::from_millis(100);
const RESUME_INTERVAL: Duration = Duration::from_millis(2);
pub(super) const MAX_PAUSE_DURATION: Duration = Duration::from_millis(750);
/// After a connection is given up, the others get this long to catch up.
const SHED_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Backpressure {
    /// When the budget will have paid for the refusals so far.
    repayment_time: Mutex<Instant>,
    refusal_interval: Duration,
    resume_signals: Mutex<Vec<oneshot::Sender<()>>>,
    /// No connection resumes before this.
    lag_end_time: Mutex<Instant>,
    /// Each paused connection holds a reference.
    paused: Arc<Notify>,
    /// Each waiting refusal holds a reference.
    pub waiting_refusals: Arc<()>,
    next_shed_time: Mutex<Instant>,
}

impl Backpressure {
    pub fn new(max_refusals_per_second: u32) -> Arc<Self> {
        Arc::new(Self {
            repayment_time: Mutex::new(Instant::now()),
            refusal_interval: Duration::from_secs(1) / max_refusals_per_second,
            resume_signals: Mutex::default(),
            lag_end_time: Mutex::new(Instant::now()),
            paused: Arc::default(),
            waiting_refusals: Arc::default(),
            next_shed_time: Mutex::new(Instant::now()),
        })
    }

    /// Returns whether the refusal is within the budget.
    pub fn charge_refusal(&self, now: Instant) -> bool {
        let mut time = self.repayment_time.lock();
        *time = (now.max(*time) + self.refusal_interval).min(now + BURST_DURATION + MAX_DEBT_DURATION);
        *time <= now + BURST_DURATION
    }

    /// Records that a thread took `wake_delay` to poll a connection, and so has no time for further ones.
    pub fn record_lag(&self, wake_delay: Duration) {
        *self.lag_end_time.lock() = Instant::now() + wake_delay.min(MAX_DEBT_DURATION);
    }

    /// Whether a connection that the node cannot keep up with may be given up now.
    pub fn try_shed_connection(&self) -> bool {
        let (now, mut time) = (Instant::now(), self.next_shed_time.lock());
        (now >= *time && !self.has_budget(now)).then(|| *time = now + SHED_INTERVAL).is_some()
    }

    fn has_budget(&self, now: Instant) -> bool {
        *self.repayment_time.lock() < now + BURST_DURATION
    }

    pub fn has_paused_connections(&self) -> bool {
        Arc::strong_count(&self.paused) > 1
    }

    /// Pauses a connection. The output is whether it resumes.
    pub fn wait_for_resumption(&self) -> impl Future<Output = bool> + use<> {
        let ((sender, receiver), paused) = (oneshot::channel(), self.paused.clone());
        self.resume_signals.lock().push(sender);
        paused.notify_one();
        async move {
            let is_resumed = tokio::time::timeout(MAX_PAUSE_DURATION, receiver).await.is_ok();
            drop(paused);
            is_resumed
        }
    }

    /// Never returns.
    pub async fn resume_connections(self: Arc<Self>) {
        loop {
            self.paused.notified().await;
            while self.has_paused_connections() {
                tokio::time::sleep(RESUME_INTERVAL).await;
                let now = Instant::now();
                let has_capacity = self.has_budget(now) && *self.lag_end_time.lock() < now;
                let mut signals = self.resume_signals.lock();
                signals.retain(|sender| !sender.is_closed());
                _ = signals.pop_if(|_| has_capacity).map(|sender| sender.send(()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn once_the_debt_is_paid_the_newest_connections_resume_and_the_oldest_are_closed() {
        let (backpressure, start) = (Backpressure::new(20), Instant::now());
        tokio::spawn(backpressure.clone().resume_connections());
        assert_eq!((0..100).filter(|_| backpressure.charge_refusal(start)).count(), 10);
        let times_ms =
            join_all((0..500).map(async |_| {
                backpressure.wait_for_resumption().await.then(|| start.elapsed().as_millis())
            }))
            .await;
        assert_eq!([0, 498, 499].map(|index| times_ms[index]), [None, Some(104), Some(102)]);
        assert!(!backpressure.has_paused_connections());
    }
}
