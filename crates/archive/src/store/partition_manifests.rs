//! Reads and changes of partition manifests.

use std::cmp::Reverse;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::PartitionId;
use pindb_protocol::partition_manifest::{Ownership, PartitionChange, PartitionManifest, PartitionRejection};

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
    pub async fn create_partition_manifest(&self, manifest: PartitionManifest) -> Result<PartitionManifest> {
        self.create_manifest(&format_partition_path(manifest.partition), manifest).await
    }

    /// Applies `change` as `update_manifest` does.
    pub async fn change_partition_manifest(
        &self,
        partition: PartitionId,
        change: PartitionChange,
    ) -> Result<PartitionManifest, UpdateError<PartitionRejection>> {
        Ok(self.change_versioned_partition(partition, &change).await?.body)
    }

    /// Reads every partition manifest, tombstones included, with one request for each.
    pub async fn list_partition_manifests(&self) -> Result<Vec<PartitionManifest>> {
        stream::iter(self.list_paths(PARTITION_DIRECTORY).await?)
            .map(|path| async move { self.read_manifest(&path).await?.ok_or(ArchiveError::NotFound(path)) })
            .buffered(CONCURRENT_READS)
            .try_collect()
            .await
    }

    /// The partitions that are not the result of a split, in ascending order. No manifest is read.
    pub async fn list_root_partitions(&self) -> Result<Vec<PartitionId>> {
        let paths = self.list_paths(PARTITION_DIRECTORY).await?;
        let mut partitions: Vec<_> = paths.iter().filter_map(|path| parse_partition_path(path)).collect();
        partitions
            .sort_by_key(|partition| (partition.group, partition.first_hash, Reverse(partition.last_hash)));
        partitions.dedup_by(|descendant, root| root.overlaps(descendant));
        Ok(partitions)
    }

    pub(crate) async fn change_versioned_partition(
        &self,
        partition: PartitionId,
        change: &PartitionChange,
    ) -> Result<Versioned<PartitionManifest>, UpdateError<PartitionRejection>> {
        self.update_versioned(&format_partition_path(partition), |manifest| change.apply(manifest)).await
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
        let mut leaves = self.read_leaf_manifests(root.ok_or(error)?).await?;
        leaves.retain(|leaf| leaf.partition.overlaps(&partition));
        Ok(leaves)
    }

    /// The manifest of `partition` or, if it was split, those of all its descendants that were not.
    pub(crate) async fn read_leaf_manifests(&self, partition: PartitionId) -> Result<Vec<PartitionManifest>> {
        let mut pending = vec![self.require_partition_manifest(partition).await?.body];
        let mut leaves = Vec::new();
        while let Some(manifest) = pending.pop() {
            let Ownership::Split { children } = manifest.ownership else {
                leaves.push(manifest);
                continue;
            };
            for child in children {
                pending.push(self.read_partition_manifest(child.partition).await?.unwrap_or(child));
            }
        }
        Ok(leaves)
    }
}
