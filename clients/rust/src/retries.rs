//! Decides whether and when a failed request is repeated.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::{ClientConfig, Error, ErrorKind, Outcome};

const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// Longer timeouts are shortened to this, so that a deadline cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_hours(365 * 24);

const MAX_TOKENS: f64 = 100.0;
const TOKENS_PER_SECOND: f64 = 10.0;
/// Retries that fail therefore add at most a tenth to the load.
const TOKENS_PER_REQUEST: f64 = 0.1;
/// The retries in flight therefore double with each round trip once an outage has ended.
const TOKENS_PER_SUCCESSFUL_RETRY: f64 = 2.0;

/// The state of one request over all its attempts.
pub(crate) struct Retries<'a> {
    config: &'a ClientConfig,
    /// Whether the request may be repeated after an unknown outcome.
    is_repeatable: bool,
    pub deadline: Instant,
    /// No attempt is sent after this, since it would have too little time to be answered.
    pub send_deadline: Instant,
    /// The outcome of all the attempts that have ended or were cancelled.
    pub outcome: Outcome,
    backoff: Duration,
    connection_failure_count: usize,
}

impl<'a> Retries<'a> {
    pub fn new(
        config: &'a ClientConfig,
        start_time: Instant,
        timeout: Duration,
        is_repeatable: bool,
    ) -> Self {
        let timeout = timeout.min(MAX_TIMEOUT);
        Self {
            config,
            is_repeatable,
            deadline: start_time + timeout,
            send_deadline: start_time + timeout * 9 / 10,
            outcome: Outcome::NotApplied,
            backoff: INITIAL_BACKOFF,
            connection_failure_count: 0,
        }
    }

    /// Records an attempt's `error`, and returns when the next attempt is due, if there may be one.
    /// `is_configured_node` says whether the attempt went to one of `ClientConfig::urls`.
    pub fn schedule_retry(&mut self, error: &Error, is_configured_node: bool) -> Option<Instant> {
        // A later refusal says nothing about an earlier attempt that may still be in transit.
        self.outcome = self.outcome.max(error.outcome);
        self.connection_failure_count = match error.kind {
            ErrorKind::Connection => self.connection_failure_count + usize::from(is_configured_node),
            _ => 0,
        };
        let is_unreachable =
            !self.config.waits_for_connection && self.connection_failure_count > self.config.urls.len();
        let can_retry = error.kind.is_transient()
            && !is_unreachable
            && (self.is_repeatable || self.outcome == Outcome::NotApplied);
        let retry_time = Instant::now()
            + error.retry_after.unwrap_or_default().min(MAX_TIMEOUT)
            + self.backoff.mul_f64(rand::random_range(0.5..1.0));
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        (can_retry && retry_time < self.send_deadline).then_some(retry_time)
    }
}

/// Bounds the retries of all of a client's requests. Each retry takes a token, and waits while there is none.
pub(crate) struct RetryBudget {
    /// The token count, and the time up to which it includes `TOKENS_PER_SECOND`.
    balance: Mutex<(f64, Instant)>,
    token_added: Notify,
    /// Admits one waiter at a time, in order.
    turn: tokio::sync::Mutex<()>,
    /// Each admits one of an entity's waiters to `turn`, so that entities take turns.
    entity_turns: Mutex<FxHashMap<u64, Arc<tokio::sync::Mutex<()>>>>,
}

/// Removes its entity from `RetryBudget::entity_turns` if it is the last waiter.
struct Waiter<'a> {
    budget: &'a RetryBudget,
    entity_hash: u64,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut entity_turns = self.budget.entity_turns.lock();
        if entity_turns.get(&self.entity_hash).is_some_and(|turn| Arc::strong_count(turn) == 1) {
            entity_turns.remove(&self.entity_hash);
        }
    }
}

impl RetryBudget {
    pub fn new() -> Self {
        Self {
            balance: Mutex::new((MAX_TOKENS, Instant::now())),
            token_added: Notify::new(),
            turn: tokio::sync::Mutex::default(),
            entity_turns: Mutex::default(),
        }
    }

    pub fn record_request(&self) {
        self.add_tokens(TOKENS_PER_REQUEST);
    }

    pub fn record_successful_retry(&self) {
        self.add_tokens(TOKENS_PER_SUCCESSFUL_RETRY);
    }

    fn add_tokens(&self, count: f64) {
        let (token_count, _) = &mut *self.balance.lock();
        if *token_count < 1.0 && *token_count + count >= 1.0 {
            self.token_added.notify_one();
        }
        *token_count = (*token_count + count).min(MAX_TOKENS);
    }

    pub fn try_take_token(&self) -> bool {
        let (token_count, update_time) = &mut *self.balance.lock();
        let now = Instant::now();
        let elapsed = now - std::mem::replace(update_time, now);
        *token_count = (*token_count + elapsed.as_secs_f64() * TOKENS_PER_SECOND).min(MAX_TOKENS);
        (*token_count >= 1.0).then(|| *token_count -= 1.0).is_some()
    }

    pub async fn take_token(&self, entity_hash: u64) {
        let _waiter = Waiter { budget: self, entity_hash };
        let entity_turn = self.entity_turns.lock().entry(entity_hash).or_default().clone();
        let _turns = (entity_turn.lock().await, self.turn.lock().await);
        while !self.try_take_token() {
            let refill_interval = Duration::from_secs_f64(1.0 / TOKENS_PER_SECOND);
            _ = tokio::time::timeout(refill_interval, self.token_added.notified()).await;
        }
    }
}
