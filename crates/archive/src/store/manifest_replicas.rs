//! Replicas of the manifests of partitions, logs and placement groups, from which a node repairs a damaged one.
//!
//! A replica has the bytes of one conditional put, under a name that is unique to it. Only that put decides which writer
//! wins. Once a version has `is_replicated`, every later put is sent only after its replica is stored, and a replica is
//! deleted only after its put has lost or a later one has applied. So the replicas with the highest version belong to
//! the last applied put, or to pending puts on top of it, which R11 allows to apply at any time.
//!
//! The first version with `is_replicated` gets its replica after its put has applied. Until then the writer cannot know
//! that no later version without a replica exists.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::path::Path;
use object_store::{ObjectMeta, PutMode, PutPayload};
use serde_json::value::RawValue;

use super::epoch_records::EpochRecord;
use super::log_manifests::ProgressRecord;
use super::manifests::{Envelope, has_other_format, parse_envelope};
use crate::Archive;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::paths::{
    LOG_DIRECTORY, PARTITION_DIRECTORY, REPLICA_DIRECTORY, format_replica_directory, format_replica_path,
    parse_log_path, parse_partition_path, parse_replica_version,
};

const REPLICATED_DIRECTORIES: [&str; 3] = [PARTITION_DIRECTORY, LOG_DIRECTORY, "cluster/groups"];
/// The number of versions between two listings for replicas that a crash or a late put has left.
const VERSIONS_PER_CLEANUP: u64 = 32;
/// The time for which the deletes of replicas are collected. A failover changes many manifests within it.
const DELETE_BATCH_DELAY: Duration = Duration::from_millis(900);
/// In an overload, the replicas of earlier versions are deleted together at the multiples of this interval.
const OVERLOAD_DELETE_INTERVAL: Duration = Duration::from_secs(10);

/// The record that a repaired manifest must reach.
enum LowerBound {
    Absent,
    Partition(EpochRecord),
    Log(ProgressRecord),
}

impl LowerBound {
    fn is_reached_by(&self, envelope: &Envelope) -> bool {
        let text = envelope.body.get();
        match self {
            Self::Absent => true,
            Self::Partition(record) => serde_json::from_str(text)
                .is_ok_and(|manifest| record.is_reached_by(EpochRecord::from_manifest(&manifest))),
            Self::Log(record) => serde_json::from_str(text)
                .is_ok_and(|manifest| *record <= ProgressRecord::from_manifest(&manifest)),
        }
    }
}

/// The path of the replica of `version`, if `envelope` is that version or still lists its nonce.
pub(super) fn find_replica_path(path: &Path, envelope: &Envelope, version: u64) -> Option<Path> {
    Some(format_replica_path(path.as_ref(), version, envelope.get_nonce(version)?).into())
}

impl Archive {
    /// Whether this process starts the replication of `path`, and repairs it. Commands do neither.
    pub(super) fn manages_replicas(&self, path: &Path) -> bool {
        let directory = path.as_ref().rsplit_once('/').unwrap_or_default().0;
        self.writes_version_records() && REPLICATED_DIRECTORIES.contains(&directory)
    }

    /// Deletes every replica from a copy of a bucket, in which they are not of the same instant as their manifests.
    pub async fn delete_manifest_replicas(&self) -> Result<()> {
        self.delete_directory(REPLICA_DIRECTORY).await
    }

    /// The paths of the manifests in `directory` that have a replica, whether or not they exist.
    pub async fn list_replicated_manifests(&self, directory: &str) -> Result<BTreeSet<String>> {
        let prefix = format_replica_directory(&format!("{directory}/"));
        let bounds = format!("{prefix}0")..format!("{prefix}g");
        let replicas = self.list_objects(REPLICA_DIRECTORY, Some(bounds)).await?;
        let parse_manifest_path = |replica: &ObjectMeta| {
            let (name, _) = replica.location.as_ref().strip_prefix(&prefix)?.split_once('/')?;
            Some(format!("{directory}/{name}"))
        };
        Ok(replicas.iter().filter_map(parse_manifest_path).collect())
    }

    /// Repairs the manifest at `path` if it is unreadable or missing, and starts its replication if it is from before
    /// protocol version 3. It sends no request if this process manages no replicas.
    pub async fn maintain_manifest(&self, path: &str) -> Result<()> {
        if !self.manages_replicas(&path.into()) {
            return Ok(());
        }
        let update = self.update_manifest::<Box<RawValue>, Infallible>(path, |body| Ok(body.clone()));
        update.await.map(drop).map_err(|UpdateError::Archive(error)| error)
    }

    /// Stores the replica of an applied put that had none.
    pub(super) fn spawn_replica_upload(&self, replica_path: Path, payload: PutPayload) {
        let archive = self.clone();
        self.shared.tasks.spawn(async move {
            let mut failure_count = 0_u32;
            while let Err(ArchiveError::Unavailable(_)) =
                archive.send_put(&replica_path, &payload, PutMode::Overwrite).await
            {
                archive.wait_for_backoff(failure_count).await;
                failure_count = failure_count.saturating_add(1);
            }
        });
    }

    /// Deletes `obsolete_path`, once the manifest at `path` is known to have reached `version`.
    pub(super) fn spawn_replica_cleanup(&self, path: &Path, version: u64, obsolete_path: Option<Path>) {
        let (archive, directory) = (self.to_background(), format_replica_directory(path.as_ref()));
        let cleanup = async move {
            if let Some(obsolete_path) = obsolete_path {
                // The replica of a put that has lost has `version` too, and prevents a repair until it is deleted.
                if archive.is_overloaded() && parse_replica_version(obsolete_path.as_ref()) < Some(version) {
                    let elapsed_ms =
                        archive.get_monotonic_time().as_millis() % OVERLOAD_DELETE_INTERVAL.as_millis();
                    tokio::time::sleep(OVERLOAD_DELETE_INTERVAL - Duration::from_millis(elapsed_ms as u64))
                        .await;
                }
                archive.enqueue_replica_delete(obsolete_path).await?;
            }
            if version.is_multiple_of(VERSIONS_PER_CLEANUP) {
                for replica_path in archive.list_paths(&directory).await? {
                    if parse_replica_version(&replica_path).is_some_and(|stored| stored < version) {
                        archive.delete_object(&replica_path).await?;
                    }
                }
            }
            Ok::<_, ArchiveError>(())
        };
        self.shared.tasks.spawn(async move {
            if let Err(error) = cleanup.await {
                tracing::debug!(%error, "cannot delete an obsolete replica of a manifest");
            }
        });
    }

    /// The call that adds the first path of a batch sends its request.
    async fn enqueue_replica_delete(&self, replica_path: Path) -> Result<()> {
        {
            let mut batch = self.shared.obsolete_replicas.lock();
            batch.push(replica_path);
            if batch.len() > 1 {
                return Ok(());
            }
        }
        tokio::time::sleep(DELETE_BATCH_DELAY).await;
        let batch: Vec<Path> = std::mem::take(&mut *self.shared.obsolete_replicas.lock());
        self.delete_object_batch(&batch).await
    }

    /// Replaces the manifest at `path` by its latest replica if it is unreadable, missing or behind its record. Returns
    /// false, without a change, unless the replicas show which version is the latest.
    pub fn repair_manifest<'a>(&'a self, path: &'a str) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let path = Path::from(path);
            if !self.manages_replicas(&path) {
                return Ok(false);
            }
            // A 412 means that another node, or a duplicate of the put, has repaired it. The next attempt sees that.
            self.retry_request(|| self.attempt_repair(&path)).await
        })
    }

    /// The order matters. A record bounds only a manifest that is read after it, and the precondition of the put shows
    /// that no version has applied since before the listing of the replicas.
    async fn attempt_repair(&self, path: &Path) -> Result<bool> {
        let bound = self.read_lower_bound(path.as_ref()).await?;
        let (current, mode) = match self.send_get(path, None).await {
            Err(ArchiveError::NotFound(_)) => (None, PutMode::Create),
            Err(error) => return Err(error),
            Ok((text, _)) if has_other_format(&text) => return Ok(false),
            Ok((text, precondition)) => (parse_envelope(path, &text).ok(), PutMode::Update(precondition)),
        };
        if current.as_ref().is_some_and(|current| bound.is_reached_by(current)) {
            return Ok(true);
        }
        let Some((replica, content)) = self.read_latest_replica(path, &bound).await? else {
            return Ok(false);
        };
        // A version that is not the replica's ancestor may hold a change that the replica lacks.
        let is_ancestor = |current: Envelope| {
            replica
                .get_nonce(current.version)
                .is_some_and(|nonce| current.get_nonce(current.version) == Some(nonce))
        };
        if !current.is_none_or(is_ancestor) {
            return Ok(false);
        }
        self.evict_cached_manifest(path);
        tracing::error!(%path, version = replica.version, "a manifest is damaged; replacing it by its replica");
        self.send_put(path, &content.into(), mode).await?;
        Ok(true)
    }

    async fn read_lower_bound(&self, path: &str) -> Result<LowerBound> {
        let bound = if let Some(partition) = parse_partition_path(path) {
            self.read_epoch_record(partition).await?.map(LowerBound::Partition)
        } else if let Some(log_id) = parse_log_path(path) {
            self.read_progress_record(log_id).await?.map(LowerBound::Log)
        } else {
            None
        };
        Ok(bound.unwrap_or(LowerBound::Absent))
    }

    /// Returns `None` unless all replicas of the highest version are intact, and exactly one of them reaches `bound`.
    async fn read_latest_replica(
        &self,
        path: &Path,
        bound: &LowerBound,
    ) -> Result<Option<(Envelope, Bytes)>> {
        let mut replica_paths = self.list_paths(&format_replica_directory(path.as_ref())).await?;
        let Some(version) = replica_paths.iter().filter_map(|path| parse_replica_version(path)).max() else {
            return Ok(None);
        };
        replica_paths.retain(|path| parse_replica_version(path) == Some(version));
        let mut candidates = Vec::new();
        for replica_path in replica_paths {
            let content = self.get_object(&replica_path).await.map_err(|error| match error {
                ArchiveError::NotFound(_) => {
                    ArchiveError::Unavailable(format!("the replicas of {path} changed during its repair"))
                }
                error => error,
            })?;
            match parse_envelope(path, &content) {
                Ok(replica)
                    if find_replica_path(path, &replica, replica.version) == Some(replica_path.into()) =>
                {
                    candidates.extend(bound.is_reached_by(&replica).then_some((replica, content)));
                }
                _ => return Ok(None),
            }
        }
        Ok(candidates.pop().filter(|_| candidates.is_empty()))
    }
}
