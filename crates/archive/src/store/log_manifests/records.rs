//! Progress records, which show that a log's manifest was deleted or is an earlier version.
//!
//! Like an epoch record, a progress record is a lower bound that is raised after its manifest has changed, and an absent one
//! gives no information. The stored segments cannot serve instead: an upload counts only once the manifest records it.

use pindb_protocol::{BatchIndex, Generation, LogId, LogManifest};
use serde::{Deserialize, Serialize};

use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::paths::{EPOCH_DIRECTORY, LOG_DIRECTORY, format_log_path};
use crate::store::manifests::Versioned;

/// No change of a manifest lowers any of these fields, so the order of two records is that of their manifests.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::store) struct ProgressRecord {
    archived_index: BatchIndex,
    generation: Generation,
    is_closed: bool,
}

/// The records are among the epoch records, so that a backup copies them before the manifests too.
fn format_record_path(log_id: LogId) -> String {
    format!("{EPOCH_DIRECTORY}/{}", format_log_path(log_id))
}

impl ProgressRecord {
    pub fn from_manifest(manifest: &LogManifest) -> Self {
        Self {
            archived_index: manifest.archived_index,
            generation: manifest.ensemble.generation,
            is_closed: manifest.is_closed(),
        }
    }

    /// `manifest` must have been read after `source` had this record.
    pub fn check_manifest(self, manifest: &LogManifest, source: &str) -> Result<()> {
        if self <= Self::from_manifest(manifest) {
            return Ok(());
        }
        let problem = format!(
            "the manifest is an earlier version, which ends at batch {}, but {source} records a later state at batch {}",
            manifest.archived_index, self.archived_index
        );
        Err(ArchiveError::from_damage(format_log_path(manifest.log_id), problem))
    }
}

impl Archive {
    /// Reads from the object store, and fails if the manifest was deleted or rolled back.
    pub(crate) async fn read_checked_log_manifest(
        &self,
        log_id: LogId,
    ) -> Result<Option<Versioned<LogManifest>>> {
        let (path, record_path) = (format_log_path(log_id), format_record_path(log_id));
        let reads = futures::future::try_join(self.read_record(&record_path), self.read_versioned(&path));
        let (record, mut manifest): (Option<ProgressRecord>, _) = Box::pin(reads).await?;
        let check_manifest = |manifest: &Option<Versioned<LogManifest>>| match (record, manifest) {
            (Some(record), Some(manifest)) if !self.has_relaxed_records() => {
                record.check_manifest(&manifest.body, &record_path)
            }
            (Some(_), None) => Err(ArchiveError::NotFound(path.clone())),
            _ => Ok(()),
        };
        if check_manifest(&manifest).is_err() {
            // The record bounds only a manifest that is read after it.
            manifest = self.read_versioned(&path).await?;
        }
        check_manifest(&manifest).map(|()| manifest)
    }

    pub(in crate::store) async fn read_progress_record(
        &self,
        log_id: LogId,
    ) -> Result<Option<ProgressRecord>> {
        self.read_record(&format_record_path(log_id)).await
    }

    /// A damaged record is no error here: it fails every reader of the log, so it hides no rollback.
    pub(super) async fn raise_progress_record(&self, manifest: &LogManifest) -> Result<()> {
        if !self.writes_version_records() {
            return Ok(());
        }
        let (log_id, raised) = (manifest.log_id, ProgressRecord::from_manifest(manifest));
        match self.store_record(&format_record_path(log_id), raised, |current| Ok(raised.max(*current))).await
        {
            Err(error) if error.is_damage() => {
                tracing::warn!(%log_id, %error, "cannot raise a progress record");
                Ok(())
            }
            result => result,
        }
    }

    /// No failover waits for the record. `is_new_log` saves the read of a record that cannot exist yet.
    pub(super) fn spawn_progress_record_raise(&self, manifest: &LogManifest, is_new_log: bool) {
        if !self.writes_version_records() {
            return;
        }
        let (archive, manifest) = (self.to_background(), manifest.clone());
        self.shared.tasks.spawn(async move {
            let log_id = manifest.log_id;
            let result = if is_new_log {
                archive
                    .create_manifest(&format_record_path(log_id), ProgressRecord::from_manifest(&manifest))
                    .await
                    .map(drop)
            } else {
                archive.raise_progress_record(&manifest).await
            };
            if let Err(error) = result {
                tracing::warn!(%log_id, %error, "cannot raise a progress record");
            }
        });
    }

    pub(crate) async fn delete_progress_records(&self) -> Result<()> {
        self.delete_directory(&format!("{EPOCH_DIRECTORY}/{LOG_DIRECTORY}")).await
    }
}
