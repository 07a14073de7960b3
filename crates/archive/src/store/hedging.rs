//! Timeouts, retries and duplicates of slow requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::Error::{AlreadyExists, Precondition};
use parking_lot::{Mutex, MutexGuard};

use crate::Archive;
use crate::error::{ArchiveError, Result};

const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// The start times of the reads beside a slow conditional put, in halves of the hedge delay.
const EARLY_READ_TIMES: &[u32] = &[2, 6];
const EXPEDITED_EARLY_READ_TIMES: &[u32] = &[2, 3, 4, 5, 7];
const MAX_TOKENS: u64 = 256;
const MAX_RETRIES: u32 = 5;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// In duplicates.
const BASE_HEDGE_CREDIT: f64 = 4.0;
const HEDGE_CREDIT_PER_TIMELY_RESPONSE: f64 = 0.5;
const HEDGE_CREDIT_PER_OVERDUE_REQUEST: f64 = -6.0;
const MIN_HEDGE_BALANCE: f64 = -16.0;
/// A request is overdue this many hedge delays after its first duplicate.
const OVERDUE_DELAY_COUNT: u32 = 2;
const HEDGE_CREDIT_DECAY_TIME: Duration = Duration::from_secs(2);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// A running estimate of the median latency. It rises under overload, which makes duplicates rarer.
pub(crate) struct LatencyEstimate {
    median_us: AtomicU64,
}

impl Default for LatencyEstimate {
    fn default() -> Self {
        Self { median_us: AtomicU64::new(40_000) }
    }
}

impl LatencyEstimate {
    pub fn record_sample(&self, latency: Duration) {
        let median_us = self.median_us.load(Ordering::Relaxed);
        let step_us = median_us / 16;
        let is_above = latency.as_micros() > median_us.into();
        self.median_us
            .store(if is_above { median_us + step_us + 1 } else { median_us - step_us }, Ordering::Relaxed);
    }

    pub fn get_hedge_delay(&self, median_multiple: u64) -> Duration {
        Duration::from_micros(self.median_us.load(Ordering::Relaxed) * median_multiple).max(MIN_HEDGE_DELAY)
    }
}

/// Limits duplicates and retries to one for every two successful requests, beyond an initial burst, so that they
/// cannot keep an object store overloaded.
pub(crate) struct RetryBudget {
    tokens: AtomicU64,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { tokens: AtomicU64::new(MAX_TOKENS) }
    }
}

impl RetryBudget {
    fn record_success(&self) {
        _ = self
            .tokens
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |tokens| Some(MAX_TOKENS.min(tokens + 1)));
    }

    /// Pays for one extra request, unless fewer than `reserved_tokens` would remain.
    fn try_withdraw(&self, reserved_tokens: u64) -> bool {
        let withdraw = |tokens: u64| tokens.checked_sub(2).filter(|&rest| rest >= reserved_tokens);
        self.tokens.fetch_update(Ordering::Relaxed, Ordering::Relaxed, withdraw).is_ok()
    }
}

/// Allows duplicates only while other requests are answered in time. If all are slow, the object store is
/// saturated, as it is when every node restores after a site's loss, and duplicates would double its load.
#[derive(Default)]
pub(crate) struct HedgeCredit(Mutex<CreditState>);

#[derive(Default)]
struct CreditState {
    /// The credit above `BASE_HEDGE_CREDIT`, or below it if negative. It decays to zero.
    balance: f64,
    update_time: Duration,
}

impl HedgeCredit {
    fn lock_state(&self, now: Duration) -> MutexGuard<'_, CreditState> {
        let mut state = self.0.lock();
        let elapsed = now.saturating_sub(std::mem::replace(&mut state.update_time, now));
        state.balance /= 1.0 + elapsed.div_duration_f64(HEDGE_CREDIT_DECAY_TIME);
        state
    }

    fn add_credit(&self, amount: f64, now: Duration) {
        let mut state = self.lock_state(now);
        state.balance = MIN_HEDGE_BALANCE.max(state.balance + amount);
    }

    fn try_withdraw(&self, now: Duration) -> bool {
        let mut state = self.lock_state(now);
        let is_covered = BASE_HEDGE_CREDIT + state.balance >= 1.0;
        state.balance -= f64::from(is_covered);
        is_covered
    }
}

pub(crate) async fn apply_timeout<T>(request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
    match tokio::time::timeout(REQUEST_TIMEOUT, request).await {
        Ok(response) => Ok(response?),
        Err(_) => Err(ArchiveError::Unavailable(format!("no response within {REQUEST_TIMEOUT:?}"))),
    }
}

impl Archive {
    /// A move or a standby's takeover waits for the slowest of a few small requests. Those are duplicated sooner, and
    /// need no hedge credit.
    pub(super) fn is_expedited(&self) -> bool {
        !self.is_background && Arc::strong_count(&self.shared.upload_urgency) > 1
    }

    /// While this is set, no slow request is duplicated, and polls of logs are less frequent. Failed requests
    /// are still retried.
    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.shared.is_overloaded.store(is_overloaded, Ordering::Relaxed);
    }

    pub fn is_overloaded(&self) -> bool {
        self.shared.is_overloaded.load(Ordering::Relaxed)
    }

    pub(super) fn try_pay_for_duplicate(&self) -> bool {
        if self.is_overloaded() {
            return false;
        }
        // Half of the budget is kept for retries, without which a request fails.
        (self.is_expedited() || self.shared.hedge_credit.try_withdraw(self.get_monotonic_time()))
            && self.shared.retry_budget.try_withdraw(MAX_TOKENS / 2)
    }

    /// Starts another `attempt` after each `delay` without a response, and returns the first response.
    pub(crate) async fn hedge_request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        delay: Duration,
        attempt: impl Fn() -> F,
    ) -> F::Output {
        let budget = &self.shared.retry_budget;
        let mut attempts = FuturesUnordered::from_iter([attempt()]);
        let credit = &self.shared.hedge_credit;
        let (mut delay_count, mut overdue_count) = (0_u32, None);
        loop {
            if let Ok(Some(mut response)) = tokio::time::timeout(delay, attempts.next()).await {
                // A conflict can answer the duplicate of a put that was applied, whose own response saves a read.
                while matches!(response, Err(Precondition { .. } | AlreadyExists { .. }))
                    && let Ok(Some(next)) =
                        tokio::time::timeout(delay.max(MIN_HEDGE_DELAY), attempts.next()).await
                {
                    response = next.or(response);
                }
                if delay_count == 0 && response.is_ok() {
                    credit.add_credit(HEDGE_CREDIT_PER_TIMELY_RESPONSE, self.get_monotonic_time());
                }
                return response.inspect(|_| budget.record_success());
            }
            delay_count += 1;
            if Some(delay_count) == overdue_count {
                credit.add_credit(HEDGE_CREDIT_PER_OVERDUE_REQUEST, self.get_monotonic_time());
            }
            if attempts.len() < MAX_CONCURRENT_ATTEMPTS && self.try_pay_for_duplicate() {
                metrics::counter!("pindb_object_store_hedged_requests_total").increment(1);
                attempts.push(attempt());
                overdue_count.get_or_insert(delay_count + OVERDUE_DELAY_COUNT);
            }
        }
    }

    /// Runs `check` a few times while a conditional put is slow, and returns only if it yields true. A duplicate
    /// cannot shorten the wait for a put that was applied already, since it fails and needs a read as well.
    pub(crate) async fn wait_for_applied_put<F: Future<Output = bool>>(&self, check: impl Fn() -> F) {
        let (delay, check) = (self.shared.put_latency.get_hedge_delay(1), &check);
        let start_times = if self.is_expedited() { EXPEDITED_EARLY_READ_TIMES } else { EARLY_READ_TIMES };
        let mut checks = FuturesUnordered::new();
        for &half_delay_count in start_times {
            checks.push(async move {
                tokio::time::sleep(delay * half_delay_count / 2).await;
                self.try_pay_for_duplicate() && check().await
            });
        }
        while let Some(is_applied) = checks.next().await {
            if is_applied {
                return;
            }
        }
        std::future::pending().await
    }

    /// Repeats `attempt` for about a second while it fails with `Unavailable`.
    pub(super) async fn retry_failed_request<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let mut failure_count = 0;
        loop {
            let result = attempt().await;
            let Err(ArchiveError::Unavailable(error)) = &result else { return result };
            metrics::counter!("pindb_object_store_errors_total").increment(1);
            tracing::debug!(error, failure_count, "an object store request failed");
            if failure_count == MAX_RETRIES {
                return result;
            }
            self.wait_for_backoff(failure_count).await;
            // Background work leaves a part of the budget to the requests that calls wait for.
            if !self.shared.retry_budget.try_withdraw(if self.is_background { MAX_TOKENS / 4 } else { 0 }) {
                return result;
            }
            failure_count += 1;
        }
    }

    pub(crate) async fn wait_for_backoff(&self, failure_count: u32) {
        tokio::time::sleep(Duration::from_millis(20 << failure_count.min(5)).mul_f64(self.generate_jitter()))
            .await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use object_store::memory::InMemory;
    use pindb_executor::{SeededEnvironment, TaskScope};

    use super::*;

    /// Sends 100 requests within a second. An attempt takes 2 s if `is_slow` holds, else 40 ms.
    async fn count_duplicates(is_slow: fn(u64, bool) -> bool) -> u64 {
        let (store, environment) = (Arc::new(InMemory::new()), Arc::new(SeededEnvironment::new(0)));
        let archive = Archive::new(store, Default::default(), environment, TaskScope::new());
        let requests = (0..100).map(async |index| {
            let attempt_count = Cell::new(0);
            let attempt = async || {
                let is_first = attempt_count.replace(attempt_count.get() + 1) == 0;
                tokio::time::sleep(Duration::from_millis(if is_slow(index, is_first) { 2_000 } else { 40 }))
                    .await;
                Ok(())
            };
            tokio::time::sleep(Duration::from_millis(10 * index)).await;
            archive.hedge_request(Duration::from_millis(80), attempt).await.unwrap();
            attempt_count.get() - 1
        });
        futures::future::join_all(requests).await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn outliers_are_duplicated_but_requests_to_a_saturated_store_are_not() {
        assert_eq!(count_duplicates(|index, is_first| is_first && index % 5 == 0).await, 20);
        assert!(count_duplicates(|_, _| true).await <= 5);
    }
}
