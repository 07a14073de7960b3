//! Bounds the retries and copies that one owner gets from a client. Each takes a token, and waits while there is none.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::Instant;

/// The limit of the tokens that no request waits for.
const MAX_TOKENS: f64 = 100.0;
const TOKENS_PER_SECOND: f64 = 10.0;
const TOKENS_PER_REQUEST: f64 = 0.05;
/// The retries in flight therefore double with each round trip once an outage has ended.
const FULL_REFUND: f64 = 2.0;
/// With `TOKENS_PER_REQUEST`, retries therefore add at most a tenth to the load of an owner that refuses calls.
const PARTIAL_REFUND: f64 = 0.5;
/// For this long after a 429, an attempt without an answer is more likely queued than accepted.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);

struct Balance {
    token_count: f64,
    /// The time up to which `token_count` includes `TOKENS_PER_SECOND`.
    update_time: Instant,
    waiter_count: usize,
    last_failure_time: Option<Instant>,
    last_overload_time: Option<Instant>,
}

impl Balance {
    fn add_tokens(&mut self, count: f64) {
        self.token_count = (self.token_count + count).min(MAX_TOKENS + self.waiter_count as f64);
    }
}

pub(crate) struct RetryBudget {
    balance: Mutex<Balance>,
    token_added: Notify,
    /// Admits one waiter at a time, in order.
    turn: tokio::sync::Mutex<()>,
    /// Each admits one of an entity's waiters to `turn`, so that entities take turns.
    entity_turns: Mutex<FxHashMap<u64, Arc<tokio::sync::Mutex<()>>>>,
}

/// A token that an attempt has spent. It is dropped without a refund if the attempt fails.
pub(crate) struct Token {
    budget: Arc<RetryBudget>,
    take_time: Instant,
}

impl Token {
    /// `is_answered` is false for an attempt that is still running, and so may yet fail like any other.
    pub fn refund(self, is_answered: bool) {
        let balance = self.budget.balance.lock();
        let failure_time = match is_answered {
            true => balance.last_overload_time,
            false => {
                balance.last_failure_time.max(balance.last_overload_time.map(|time| time + OVERLOAD_DURATION))
            }
        };
        drop(balance);
        let has_failure = failure_time.is_some_and(|time| time >= self.take_time);
        self.budget.add_tokens(if has_failure { PARTIAL_REFUND } else { FULL_REFUND });
    }
}

/// Counts as a waiter until it is dropped. The last one of an entity removes that from `RetryBudget::entity_turns`.
struct Waiter<'a> {
    budget: &'a RetryBudget,
    entity_hash: u64,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.budget.balance.lock().waiter_count -= 1;
        let mut entity_turns = self.budget.entity_turns.lock();
        if entity_turns.get(&self.entity_hash).is_some_and(|turn| Arc::strong_count(turn) == 1) {
            entity_turns.remove(&self.entity_hash);
        }
    }
}

impl RetryBudget {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            balance: Mutex::new(Balance {
                token_count: MAX_TOKENS,
                update_time: Instant::now(),
                waiter_count: 0,
                last_failure_time: None,
                last_overload_time: None,
            }),
            token_added: Notify::new(),
            turn: tokio::sync::Mutex::default(),
            entity_turns: Mutex::default(),
        })
    }

    pub fn record_request(&self) {
        self.add_tokens(TOKENS_PER_REQUEST);
    }

    /// Records the transient failure of any attempt, with or without a token.
    pub fn record_failure(&self, is_overload: bool) {
        let (now, mut balance) = (Some(Instant::now()), self.balance.lock());
        balance.last_failure_time = now;
        if is_overload {
            balance.last_overload_time = now;
        }
    }

    fn add_tokens(&self, count: f64) {
        let mut balance = self.balance.lock();
        if balance.token_count < 1.0 && balance.token_count + count >= 1.0 {
            self.token_added.notify_one();
        }
        balance.add_tokens(count);
    }

    /// Takes a token only if no retry waits for one.
    pub fn try_take_free_token(&self) -> bool {
        let has_waiters = self.balance.lock().waiter_count > 0;
        !has_waiters && self.try_take_token()
    }

    fn try_take_token(&self) -> bool {
        let (mut balance, now) = (self.balance.lock(), Instant::now());
        let elapsed = now - std::mem::replace(&mut balance.update_time, now);
        balance.add_tokens(elapsed.as_secs_f64() * TOKENS_PER_SECOND);
        (balance.token_count >= 1.0).then(|| balance.token_count -= 1.0).is_some()
    }

    pub async fn take_token(self: Arc<Self>, entity_hash: u64) -> Token {
        self.balance.lock().waiter_count += 1;
        let _waiter = Waiter { budget: &self, entity_hash };
        let entity_turn = self.entity_turns.lock().entry(entity_hash).or_default().clone();
        let _turns = (entity_turn.lock().await, self.turn.lock().await);
        while !self.try_take_token() {
            let refill_interval = Duration::from_secs_f64(1.0 / TOKENS_PER_SECOND);
            _ = tokio::time::timeout(refill_interval, self.token_added.notified()).await;
        }
        Token { budget: self.clone(), take_time: Instant::now() }
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// An owner serves random attempts up to its capacity in each round trip, and refuses the others.
    #[tokio::test(start_paused = true)]
    async fn retries_add_a_tenth_to_an_overload_and_end_soon_after_it() {
        const ROUND_TRIP: Duration = Duration::from_millis(10);
        for seed in 0..20 {
            let (mut random, budget) = (StdRng::seed_from_u64(seed), RetryBudget::new());
            let (request_count, mut waiters) = (400, FuturesUnordered::new());
            let capacity = random.random_range(300..request_count);
            let mut run_round = async |request_count: usize, capacity: usize| {
                (0..request_count).for_each(|_| budget.record_request());
                let mut attempts = Vec::from_iter((0..request_count).map(|_| None::<Token>));
                let mut idle_count = 0;
                // `FuturesUnordered` yields now and then although a future is ready.
                while idle_count < 100 {
                    match tokio::task::unconstrained(waiters.next()).now_or_never().flatten() {
                        Some(token) => attempts.push(Some(token)),
                        None => idle_count += 1,
                    }
                }
                let retry_count = attempts.len() - request_count;
                attempts.shuffle(&mut random);
                for _ in attempts.drain(capacity.min(attempts.len())..) {
                    budget.record_failure(true);
                    waiters.push(budget.clone().take_token(random.random_range(0..3)));
                }
                attempts.into_iter().flatten().for_each(|token| token.refund(true));
                tokio::time::advance(ROUND_TRIP).await;
                (retry_count, waiters.len())
            };
            let mut retry_count = 0;
            for _ in 0..100 {
                retry_count += run_round(request_count, capacity).await.0;
            }
            assert!(retry_count <= 100 * request_count / 10 + 220, "seed {seed}: {retry_count} retries");
            for _ in 0..11 {
                run_round(request_count, usize::MAX).await;
            }
            assert_eq!(run_round(0, usize::MAX).await.1, 0, "seed {seed}");
        }
    }
}
