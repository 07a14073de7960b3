//! Retries of operations without which a node cannot go on.

use std::convert::Infallible;
use std::fmt::Display;
use std::time::Duration;

use pindb_archive::{ArchiveError, UpdateError};

use crate::membership::Membership;

const FIRST_DELAY: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(2);

/// Runs `attempt` with exponential backoff until it succeeds. `action` completes "cannot ..." in the log.
pub(crate) async fn retry_until_success<T, E: Display, F: Future<Output = Result<T, E>>>(
    membership: &Membership,
    action: &str,
    mut attempt: impl FnMut() -> F,
) -> T {
    let mut delay = FIRST_DELAY;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!(%error, "cannot {action}; retrying"),
        }
        membership.sleep_with_jitter(delay).await;
        delay = MAX_DELAY.min(2 * delay);
    }
}

pub(crate) fn into_archive_error(error: UpdateError<Infallible>) -> ArchiveError {
    let UpdateError::Archive(error) = error;
    error
}
