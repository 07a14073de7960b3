//! Reads and changes of partition manifests.

use std::cmp::Reverse;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::{Ownership, PartitionChange, PartitionManifest, PartitionRejection};
use pindb_protocol::{PartitionId, PlacementGroup};

use super::manifests::Versioned;
use crate::Archive;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::paths::{PARTITION_DIRECTORY, format_partition_path, parse_partition_path};

const CONCURRENT_READS: usize = 64;

impl Archive {
    pub async fn read_partition_manifest(&self, partition: PartitionId) -> Result<Option<PartitionManifest>> {
        self.read_manifest(&format_partition_path(partition)).await
    }

    /// Creates the manifest unless it exists. Returns `manifest` if this call created it, else the current one.
    /// Fails if the manifest was deleted or rolled back.
    pub async fn create_partition_manifest(&self, manifest: PartitionManifest) -> Result<PartitionManifest> {
        if self.read_epoch_record(manifest.partition).await?.is_some()
            && let Some(current) = self.read_checked_partition_manifest(manifest.partition).await?
        {
            return Ok(current);
        }
        self.create_manifest(&format_partition_path(manifest.partition), manifest).await
    }

    /// Applies `change` as `update_manifest` does.
    pub async fn change_partition_manifest(
        &self,
        partition: PartitionId,
        change: PartitionChange,
    ) -> Result<PartitionManifest, UpdateError<PartitionRejection>> {
        Ok(self.change_versioned_partition(partition, &change, None).await?.body)
    }

    /// Like [`Self::change_partition_manifest`], but fails with damage if the stored manifest precedes the owner's `known`.
    pub async fn record_release(
        &self,
        partition: PartitionId,
        change: &PartitionChange,
        known: Option<&PartitionManifest>,
    ) -> Result<PartitionManifest, UpdateError<PartitionRejection>> {
        Ok(self.change_versioned_partition(partition, change, known).await?.body)
    }

    /// Reads every partition manifest, tombstones included, with one request for each.
    pub async fn list_partition_manifests(&self) -> Result<Vec<PartitionManifest>> {
        stream::iter(self.list_paths(PARTITION_DIRECTORY).await?)
            .map(|path| async move { self.read_manifest(&path).await?.ok_or(ArchiveError::NotFound(path)) })
            .buffered(CONCURRENT_READS)
            .try_collect()
            .await
    }

    /// The partitions that have a manifest, tombstones included. No manifest is read.
    pub async fn list_stored_partitions(&self) -> Result<Vec<PartitionId>> {
        let paths = self.list_paths(PARTITION_DIRECTORY).await?;
        Ok(paths.iter().filter_map(|path| parse_partition_path(path)).collect())
    }

    /// Whether any partition of `group` has a manifest.
    pub async fn has_partitions(&self, group: PlacementGroup) -> Result<bool> {
        let prefix = format!("{PARTITION_DIRECTORY}/{:016x}-", group.0);
        let bounds = format!("{prefix}0")..format!("{prefix}g");
        Ok(!self.list_objects(PARTITION_DIRECTORY, Some(bounds)).await?.is_empty())
    }

    /// The partitions that are not the result of a split, in ascending order. No manifest is read.
    pub async fn list_root_partitions(&self) -> Result<Vec<PartitionId>> {
        let mut partitions = self.list_stored_partitions().await?;
        partitions
            .sort_by_key(|partition| (partition.group, partition.first_hash, Reverse(partition.last_hash)));
        partitions.dedup_by(|descendant, root| root.overlaps(descendant));
        Ok(partitions)
    }

    /// Fails with damage if the stored manifest precedes `known`. A change would hide that it was rolled back.
    pub(crate) async fn change_versioned_partition(
        &self,
        partition: PartitionId,
        change: &PartitionChange,
        known: Option<&PartitionManifest>,
    ) -> Result<Versioned<PartitionManifest>, UpdateError<PartitionRejection>> {
        let path = format_partition_path(partition);
        let apply_change = |manifest: &PartitionManifest| {
            if known.is_some_and(|known| manifest.precedes(known)) {
                return Err(ArchiveError::from_damage(&path, "the manifest is an earlier version").into());
            }
            change.apply(manifest).map_err(UpdateError::Rejected)
        };
        let manifest = self.update_versioned(&path, apply_change).await.map_err(|error| match error {
            UpdateError::Rejected(error) => error,
            UpdateError::Archive(error) => error.into(),
        })?;
        match change {
            PartitionChange::Split { .. } => Box::pin(self.raise_epoch_record(&manifest.body)).await?,
            // The checkpoint has taken effect, so the owner's view must not wait for the record.
            PartitionChange::Checkpoint { .. } => {
                let (archive, manifest) = (self.to_background(), manifest.body.clone());
                self.shared.tasks.spawn(async move {
                    if let Err(error) = archive.raise_epoch_record(&manifest).await {
                        tracing::warn!(%partition, %error, "cannot raise an epoch record after a checkpoint");
                    }
                });
            }
            _ => {}
        }
        Ok(manifest)
    }

    /// Reads the manifest of a partition that must exist.
    pub(crate) async fn require_partition_manifest(
        &self,
        partition: PartitionId,
    ) -> Result<Versioned<PartitionManifest>> {
        let path = format_partition_path(partition);
        self.read_versioned(&path).await?.ok_or(ArchiveError::NotFound(path))
    }

    /// Like [`Self::read_leaf_manifests`], but `partition` may be a child that only its parent's tombstone holds so far.
    pub(crate) async fn read_leaves_within(&self, partition: PartitionId) -> Result<Vec<PartitionManifest>> {
        let error = match self.read_leaf_manifests(partition).await {
            Err(error @ ArchiveError::NotFound(_)) => error,
            result => return result,
        };
        let root = self.list_root_partitions().await?.into_iter().find(|root| root.overlaps(&partition));
        let root = root.ok_or(error)?;
        if partition.first_hash < root.first_hash || root.last_hash < partition.last_hash {
            let problem = format!("the manifest does not exist, but that of its descendant {root} does");
            return Err(ArchiveError::from_damage(format_partition_path(partition), problem));
        }
        let mut leaves = self.read_leaf_manifests(root).await?;
        leaves.retain(|leaf| leaf.partition.overlaps(&partition));
        Ok(leaves)
    }

    /// The manifest of `partition` or, if it was split, those of all its descendants that were not.
    pub(crate) async fn read_leaf_manifests(&self, partition: PartitionId) -> Result<Vec<PartitionManifest>> {
        self.collect_leaves(partition, |partition| self.read_checked_partition_manifest(partition)).await
    }

    /// Like [`Self::read_leaf_manifests`], for a caller to which an earlier version of a manifest is harmless.
    pub(crate) async fn read_unchecked_leaves(
        &self,
        partition: PartitionId,
    ) -> Result<Vec<PartitionManifest>> {
        self.collect_leaves(partition, |partition| self.read_partition_manifest(partition)).await
    }

    /// Raises the epoch record of `partition`, and of each descendant that has a manifest of its own.
    pub(crate) async fn raise_descendant_records(&self, partition: PartitionId) -> Result<()> {
        let raise_record = |partition| async move {
            let manifest = self.read_partition_manifest(partition).await?;
            if let Some(manifest) = &manifest {
                self.raise_epoch_record(manifest).await?;
            }
            Ok(manifest)
        };
        self.collect_leaves(partition, raise_record).await.map(drop)
    }

    async fn collect_leaves<F: Future<Output = Result<Option<PartitionManifest>>>>(
        &self,
        partition: PartitionId,
        read_manifest: impl Fn(PartitionId) -> F,
    ) -> Result<Vec<PartitionManifest>> {
        let root = read_manifest(partition).await?;
        let mut pending = vec![root.ok_or_else(|| ArchiveError::NotFound(format_partition_path(partition)))?];
        let mut leaves = Vec::new();
        while let Some(manifest) = pending.pop() {
            let Ownership::Split { children } = manifest.ownership else {
                leaves.push(manifest);
                continue;
            };
            for child in children {
                pending.push(read_manifest(child.partition).await?.unwrap_or(child));
            }
        }
        Ok(leaves)
    }
}
