//! Distinguishes damage from a read whose manifests have become stale.
//!
//! Garbage collection waits for no reader (R11). After a reader has read the manifests, a compaction, a merge or the
//! end of the retention window can therefore remove objects that they name. The reader then finds an object missing,
//! or a gap among the listed segments. Manifests never return to a removed object, so an attempt that starts from
//! new manifests succeeds or fails on another object. Only real damage causes the same error again and again.

use crate::error::{ArchiveError, Result};

/// An error is damage once this many attempts have had it. Two are too few, since an owner's view keeps a pruned
/// segment for one more reload if a checkpoint is recorded during a reload.
const CONFIRMING_ATTEMPT_COUNT: usize = 3;
const MAX_ATTEMPT_COUNT: usize = 64;

/// The errors of the earlier attempts at one read.
#[derive(Clone, Default)]
pub(crate) struct ReadAttempts(Vec<ArchiveError>);

impl ReadAttempts {
    /// Returns the read's final result, or `None` if it must be repeated with new manifests.
    pub fn record_result<T>(&mut self, result: Result<T>) -> Option<Result<T>> {
        let error = match result {
            Err(error) if error.is_damage() => error,
            result => return Some(result),
        };
        self.0.push(error.clone());
        if self.0.iter().filter(|&earlier| *earlier == error).count() == CONFIRMING_ATTEMPT_COUNT {
            return Some(Err(error));
        }
        (self.0.len() == MAX_ATTEMPT_COUNT).then(|| {
            Err(ArchiveError::Unavailable(format!(
                "the archive changed during each of {MAX_ATTEMPT_COUNT} reads; the last failed with: {error}"
            )))
        })
    }
}

/// Runs `attempt` until its result is final. Its argument is true in a retry, which must read the manifests again.
pub(crate) async fn retry_stale_read<T, F: Future<Output = Result<T>>>(
    attempt: impl Fn(bool) -> F,
) -> Result<T> {
    let mut attempts = ReadAttempts::default();
    loop {
        let result = attempt(!attempts.0.is_empty()).await;
        if let Some(result) = attempts.record_result(result) {
            return result;
        }
    }
}
