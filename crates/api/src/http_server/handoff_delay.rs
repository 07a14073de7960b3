//! The time for which a starting node has left a connection's first requests unread.

use std::sync::OnceLock;
use std::time::Duration;

use axum::http::Version;
use tokio::time::Instant;

/// An HTTP/2 request that is read within this time of the connection's first one may have waited with it.
const BUFFERED_REQUEST_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct HandoffDelay {
    duration: Duration,
    first_request_time: OnceLock<Instant>,
}

impl HandoffDelay {
    pub fn new(duration: Duration) -> Self {
        Self { duration, first_request_time: OnceLock::new() }
    }

    /// Returns an upper bound on the waiting time of the connection's next request.
    pub fn take_waiting_time(&self, version: Version) -> Duration {
        if self.duration.is_zero() || self.first_request_time.set(Instant::now()).is_ok() {
            return self.duration;
        }
        let was_buffered = version == Version::HTTP_2
            && self.first_request_time.get().is_some_and(|time| time.elapsed() < BUFFERED_REQUEST_PERIOD);
        if was_buffered { self.duration } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_buffered_requests_have_waited() {
        for (version, expected_seconds) in [(Version::HTTP_11, [2, 0, 0]), (Version::HTTP_2, [2, 2, 0])] {
            let delay = HandoffDelay::new(Duration::from_secs(2));
            for expected in expected_seconds {
                assert_eq!(delay.take_waiting_time(version).as_secs(), expected);
                tokio::time::advance(BUFFERED_REQUEST_PERIOD / 2).await;
            }
        }
    }
}
