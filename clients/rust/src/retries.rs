//! Decides whether and when a failed request is repeated.

use std::time::Duration;

use tokio::time::Instant;

use crate::{ClientConfig, Error, ErrorKind, Outcome};

const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// The state of one request over all its attempts.
pub(crate) struct Retries<'a> {
    config: &'a ClientConfig,
    /// Whether the request may be repeated after an unknown outcome.
    is_repeatable: bool,
    start_time: Instant,
    timeout: Duration,
    outcome: Outcome,
    backoff: Duration,
    connection_failure_count: usize,
}

impl<'a> Retries<'a> {
    pub fn new(config: &'a ClientConfig, timeout: Duration, is_repeatable: bool) -> Self {
        Self {
            config,
            is_repeatable,
            start_time: Instant::now(),
            timeout,
            outcome: Outcome::NotApplied,
            backoff: INITIAL_BACKOFF,
            connection_failure_count: 0,
        }
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.start_time.elapsed())
    }

    /// Waits until the next attempt is due after one failed with `error`, or returns the request's final error.
    pub async fn wait_for_next_attempt(&mut self, error: Error) -> Result<(), Error> {
        // A later refusal says nothing about an earlier attempt that may still be in transit.
        self.outcome = self.outcome.max(error.outcome);
        let delay = error
            .retry_after
            .unwrap_or_default()
            .saturating_add(self.backoff.mul_f64(rand::random_range(0.5..1.0)));
        self.connection_failure_count =
            if error.kind == ErrorKind::Connection { self.connection_failure_count + 1 } else { 0 };
        let is_unreachable =
            !self.config.waits_for_connection && self.connection_failure_count > self.config.urls.len();
        let can_retry = error.kind.is_transient()
            && !is_unreachable
            && (self.is_repeatable || self.outcome == Outcome::NotApplied);
        if !can_retry || delay.saturating_add(self.backoff) >= self.get_remaining_time() {
            return Err(Error { outcome: self.outcome, ..error });
        }
        tokio::time::sleep(delay).await;
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        Ok(())
    }
}
