//! The start-up check that the object store honours conditional puts, ranges and deletes.

use object_store::path::Path;
use object_store::{PutMode, PutPayload, UpdateVersion};

use super::hedging::apply_timeout;
use crate::Archive;
use crate::error::{ArchiveError, Result};

/// Unlike the other objects in its directory, this one changes.
pub(crate) const CAPABILITY_CHECK_PREFIX: &str = "checks/conditions-";

fn require_capability(is_supported: bool, defect: &str) -> Result<()> {
    if is_supported {
        return Ok(());
    }
    Err(ArchiveError::Invalid(format!(
        "the object store {defect}, so it cannot hold a cluster's data safely"
    )))
}

/// S3 reports a denied key of `DeleteObjects` in a 200 response, which the client passes on only as text.
fn convert_delete_error(error: ArchiveError) -> ArchiveError {
    match error {
        ArchiveError::Unavailable(message)
            if message.contains("AccessDenied") || message.contains("403 Forbidden") =>
        {
            ArchiveError::Invalid(format!(
                "the object store denies deletes, so garbage and erased data would stay in the bucket; \
                 allow s3:DeleteObject: {message}"
            ))
        }
        error => error,
    }
}

impl Archive {
    /// Fails with `Invalid` if the bucket is missing, denies deletes, or ignores `If-None-Match`, `If-Match` or `Range`.
    /// The check sends no concurrent puts, so it does not show that conditional puts are atomic.
    pub async fn check_object_store(&self) -> Result<()> {
        self.retry_request(|| async {
            let path = format!("{CAPABILITY_CHECK_PREFIX}{:016x}", self.generate_random());
            let result = self.check_capabilities(&Path::from(path.as_str())).await;
            let deletion = self.delete_object(&path).await;
            result.and(deletion.map_err(convert_delete_error))
        })
        .await
    }

    async fn check_capabilities(&self, path: &Path) -> Result<()> {
        let first_content = PutPayload::from_static(b"first");
        let first_version =
            self.retry_request(|| self.try_put(path, &first_content, PutMode::Create)).await?;
        let (range_content, read_version) = self.retry_request(|| self.read_probe_range(path)).await?;
        require_capability(range_content == b"irs", "ignores the Range header")?;
        let first_version = PutMode::Update(first_version.unwrap_or(read_version));

        // The puts' results are not used: a retry is refused if an earlier attempt was applied.
        for (content, mode, expected, defect) in [
            ("created twice", PutMode::Create, "first", "ignores If-None-Match on a put"),
            ("second", first_version.clone(), "second", "refuses a put whose If-Match is current"),
            ("stale", first_version, "second", "ignores If-Match on a put"),
        ] {
            let payload = PutPayload::from(content);
            let version = self.retry_request(|| self.try_put(path, &payload, mode.clone())).await?;
            let is_reported_correctly = version.is_none() || content == expected;
            require_capability(
                is_reported_correctly && self.get_object(path.as_ref()).await? == expected,
                defect,
            )?;
        }
        Ok(())
    }

    async fn read_probe_range(&self, path: &Path) -> Result<(Vec<u8>, UpdateVersion)> {
        match self.send_get(path, Some(1..4)).await {
            // The client reports a 200 response to a ranged read only through this text.
            Err(ArchiveError::Unavailable(message)) if message.contains("non-partial response") => {
                self.send_get(path, None).await
            }
            response => response,
        }
        .map(|(content, version)| (content.into(), version))
    }

    /// Returns `None` if the precondition failed.
    async fn try_put(
        &self,
        path: &Path,
        payload: &PutPayload,
        mode: PutMode,
    ) -> Result<Option<UpdateVersion>> {
        use object_store::Error::{AlreadyExists, Precondition};
        apply_timeout(async {
            match self.shared.store.put_opts(path, payload.clone(), mode.into()).await {
                // A 409 asks for a retry, and says nothing about the precondition.
                Err(error @ AlreadyExists { .. }) if error.to_string().contains("409 Conflict") => Err(error),
                Err(AlreadyExists { .. } | Precondition { .. }) => Ok(None),
                response => response.map(|response| Some(response.into())),
            }
        })
        .await
        .map_err(ArchiveError::attribute_to_bucket)
    }
}
