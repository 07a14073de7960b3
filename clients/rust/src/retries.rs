//! Decides whether and when a failed request is repeated.

use std::time::Duration;

use tokio::time::Instant;

use crate::{ClientConfig, Error, ErrorKind, Outcome};

const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// Longer timeouts are shortened to this, so that a deadline cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_hours(365 * 24);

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
