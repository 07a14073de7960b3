//! Reads partitions without owning them, also while a cluster is running.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{EntityKey, EntityMetadata, PartitionId, RestoredEntity};

use super::reader::PartitionReader;
use super::view::LogSource;
use crate::Archive;
use crate::error::{ArchiveError, Result};

const MAX_OPEN_ATTEMPTS: usize = 16;

impl Archive {
    /// The archived entities of `partition` and its descendants that are not deleted, in key order.
    pub async fn list_entities(&self, partition: PartitionId) -> Result<Vec<(EntityKey, EntityMetadata)>> {
        let mut entities = Vec::new();
        for manifest in self.read_leaf_manifests(partition).await? {
            let reader = self.open_snapshot(manifest).await?;
            entities.extend(
                reader.state.read().entities.iter().map(|(key, entity)| (key.clone(), entity.metadata)),
            );
        }
        entities.retain(|(_, metadata)| metadata.page_count > 0);
        entities.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(entities)
    }

    /// Restores the last archived commit of every entity of `partition` and its descendants, deleted ones included.
    pub async fn restore_partition(
        &self,
        partition: PartitionId,
    ) -> Result<BoxStream<'_, Result<RestoredEntity>>> {
        let readers = stream::iter(self.read_leaf_manifests(partition).await?)
            .then(|manifest| self.open_snapshot(manifest));
        Ok(readers.map_ok(|reader| reader.stream_entities(Arc::new(|_| true))).try_flatten().boxed())
    }

    /// Opens a partition from a recent `manifest`. Its owner can record a checkpoint and prune the log meanwhile,
    /// which would hide records, so the result counts only if the checkpoint is the same afterwards.
    pub(crate) async fn open_snapshot(
        &self,
        mut manifest: PartitionManifest,
    ) -> Result<Arc<PartitionReader>> {
        for _ in 0..MAX_OPEN_ATTEMPTS {
            let result = PartitionReader::open(self, &manifest, LogSource::ObjectStore).await;
            match self.read_partition_manifest(manifest.partition).await? {
                Some(current) if current.checkpoint != manifest.checkpoint => manifest = current,
                _ => return result,
            }
        }
        Err(ArchiveError::Unavailable(format!(
            "partition {} changes faster than it can be read",
            manifest.partition
        )))
    }
}
