//! The object store requests of the state machines, each repeated until its outcome is known.

use std::time::Duration;

use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_protocol::{Batch, LogChange, LogId, LogManifest, LogRejection, SegmentReference};

/// The archive has already retried with backoff by the time that it reports an error.
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn upload_segment(archive: &Archive, log_id: LogId, batches: &[Batch]) -> SegmentReference {
    retry_until_success(log_id, || archive.upload_segment(log_id, batches)).await
}

/// Repeating a change is safe, because every [`LogChange`] is idempotent.
pub(crate) async fn change_manifest(
    archive: &Archive,
    log_id: LogId,
    change: &LogChange,
) -> Result<LogManifest, LogRejection> {
    retry_until_success(log_id, || async {
        match archive.change_log_manifest(log_id, change.clone()).await {
            Ok(manifest) => Ok(Ok(manifest)),
            Err(UpdateError::Rejected(rejection)) => Ok(Err(rejection)),
            Err(UpdateError::Archive(error)) => Err(error),
        }
    })
    .await
}

async fn retry_until_success<T, F>(log_id: LogId, send_request: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, ArchiveError>>,
{
    let mut failure_count = 0_u64;
    loop {
        match send_request().await {
            Ok(response) => return response,
            Err(error) => {
                failure_count += 1;
                if failure_count.is_power_of_two() {
                    tracing::warn!(%log_id, %error, failure_count, "cannot archive the log; retrying");
                }
            }
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
