//! An operator's replacement of a manifest that is unreadable, missing or behind its record.

use bytes::Bytes;
use object_store::PutMode;
use object_store::path::Path;
use pindb_protocol::LogManifest;
use pindb_protocol::partition_manifest::PartitionManifest;

use super::log_manifests::ProgressRecord;
use super::manifests::{COPY_DIRECTORY, Envelope, has_other_format, parse_envelope};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::paths::{parse_log_path, parse_partition_path};

impl Archive {
    /// The latest copy of the manifest at `path` that an owner has saved after finding it damaged.
    pub async fn read_manifest_copy(&self, path: &str) -> Result<Option<Bytes>> {
        match self.list_paths(&format!("{COPY_DIRECTORY}/{path}")).await?.last() {
            Some(copy_path) => self.get_object(copy_path).await.map(Some),
            None => Ok(None),
        }
    }

    /// Replaces the damaged manifest at `path` by `content`. Fails without a change if the manifest is intact, or if
    /// `content` is not a version of it that reaches its record.
    pub async fn repair_manifest(&self, path: &str, content: Bytes) -> Result<()> {
        let refuse = |reason: &str| Err(ArchiveError::Invalid(format!("{path} was not changed: {reason}")));
        let object_path = Path::from(path);
        let (current, mode) = match self.retry_request(|| self.send_get(&object_path, None)).await {
            Err(ArchiveError::NotFound(_)) => (None, PutMode::Create),
            Err(error) => return Err(error),
            Ok((text, _)) if has_other_format(&text) => return refuse("it has another build's format"),
            Ok((text, precondition)) => {
                (parse_envelope(&object_path, &text).ok(), PutMode::Update(precondition))
            }
        };
        // If the manifest changes after its read, and then its record, the put's precondition fails.
        if let Some(current) = current
            && self.reaches_record(path, &current).await?
        {
            return refuse("it is intact");
        }
        if !self.reaches_record(path, &parse_envelope(&object_path, &content)?).await? {
            return refuse("the replacement is another manifest, or is earlier than the recorded version");
        }
        self.evict_cached_manifest(&object_path);
        let Err(error) = self.send_put(&object_path, &content.clone().into(), mode).await else {
            return Ok(());
        };
        // A 412 can answer the duplicate of a put that was applied.
        if self.get_object(path).await.is_ok_and(|stored| stored == content) { Ok(()) } else { Err(error) }
    }

    async fn reaches_record(&self, path: &str, envelope: &Envelope) -> Result<bool> {
        let text = envelope.body.get();
        if !envelope.belongs_at(path) {
            Ok(false)
        } else if let Some(partition) = parse_partition_path(path) {
            let manifest = serde_json::from_str::<PartitionManifest>(text).ok();
            let Some(manifest) = manifest.filter(|manifest| manifest.partition == partition) else {
                return Ok(false);
            };
            match self.read_epoch_record(partition).await? {
                Some(record) => self.is_record_reached(record, &manifest).await,
                None => Ok(true),
            }
        } else if let Some(log_id) = parse_log_path(path) {
            let record = self.read_progress_record(log_id).await?;
            Ok(serde_json::from_str(text).is_ok_and(|manifest: LogManifest| {
                manifest.log_id == log_id && record <= Some(ProgressRecord::from_manifest(&manifest))
            }))
        } else {
            Ok(self.read_recorded_version(path).await? <= envelope.version)
        }
    }
}
