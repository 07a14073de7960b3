//! Reads partitions without owning them, also while a cluster is running.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::{Ownership, PartitionManifest};
use pindb_protocol::{EntityKey, EntityMetadata, PartitionId, RestoredEntity};

use super::reader::PartitionReader;
use super::stale_reads::{ReadAttempts, retry_stale_read};
use super::view::LogSource;
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::store::read_cache::ReadMode;

pub(super) type EntitySelector<'a> = dyn Fn(&EntityKey, &EntityMetadata) -> bool + Sync + 'a;
pub(crate) type SharedSelector<'a> = Arc<dyn Fn(&EntityKey, &EntityMetadata) -> bool + Send + Sync + 'a>;

impl Archive {
    /// The archived entities of `partition` and its descendants that exist, in key order.
    pub async fn list_entities(&self, partition: PartitionId) -> Result<Vec<(EntityKey, EntityMetadata)>> {
        retry_stale_read(|_| self.attempt_listing(partition)).await
    }

    async fn attempt_listing(&self, partition: PartitionId) -> Result<Vec<(EntityKey, EntityMetadata)>> {
        let mut entities = Vec::new();
        let mut readers = self.stream_snapshots(partition).await?;
        while let Some(reader) = readers.try_next().await? {
            let mut batches = reader.stream_key_range(Bound::Unbounded);
            while let Some(batch) = batches.try_next().await? {
                entities.extend(batch.into_iter().filter(|(_, metadata)| metadata.exists()));
            }
        }
        entities.sort_by(|left, right| left.0.cmp(&right.0));
        Ok(entities)
    }

    /// Restores each selected entity of `partition` and its descendants once, even a deleted one. Each has a commit
    /// that was its last archived one at some time during the stream. An error does not end the stream.
    pub async fn restore_partition<'a>(
        &'a self,
        partition: PartitionId,
        is_selected: &'a EntitySelector<'a>,
    ) -> Result<BoxStream<'a, Result<RestoredEntity>>> {
        let readers = self.stream_snapshots(partition).await?;
        let is_entity_selected = move |key: &EntityKey, metadata: &EntityMetadata| {
            !key.is_key_store() && is_selected(key, metadata)
        };
        Ok(readers
            .map_ok(move |reader| self.restore_snapshot(reader, Arc::new(is_entity_selected)))
            .try_flatten()
            .boxed())
    }

    /// Like [`Self::restore_partition`], for the entities of the snapshot `reader`.
    pub(crate) fn restore_snapshot<'a>(
        &'a self,
        reader: Arc<PartitionReader>,
        is_selected: SharedSelector<'a>,
    ) -> BoxStream<'a, Result<RestoredEntity>> {
        let active = self.restore_active_entities(reader.clone(), &*is_selected);
        active.chain(self.restore_dormant_entities(reader, is_selected)).boxed()
    }

    pub(super) fn restore_active_entities(
        &self,
        reader: Arc<PartitionReader>,
        is_selected: &EntitySelector<'_>,
    ) -> BoxStream<'_, Result<RestoredEntity>> {
        let mut key_groups = reader.group_keys();
        key_groups.retain_mut(|keys| {
            keys.retain(|key| is_selected(key, &reader.state.read().get_entity(key).metadata));
            !keys.is_empty()
        });
        let (partition, key_groups) = (reader.partition, key_groups.into_iter());
        let groups =
            stream::unfold((key_groups, vec![reader]), move |(mut key_groups, mut readers)| async move {
                let entities = self.restore_group(partition, &mut readers, key_groups.next()?).await;
                Some((stream::iter(entities), (key_groups, readers)))
            });
        groups.flatten().boxed()
    }

    /// Restores `keys` from `readers`, which cover `partition` and are replaced if they may be stale.
    async fn restore_group(
        &self,
        partition: PartitionId,
        readers: &mut Vec<Arc<PartitionReader>>,
        keys: Vec<EntityKey>,
    ) -> Vec<Result<RestoredEntity>> {
        let mut pending: BTreeMap<_, _> =
            keys.into_iter().map(|key| (key, ReadAttempts::default())).collect();
        let mut entities = Vec::new();
        loop {
            for reader in &*readers {
                let keys: Vec<_> =
                    pending.keys().filter(|key| reader.partition.contains(key)).cloned().collect();
                let results = reader.restore_entities(&keys, ReadMode::Direct).await;
                let results = results.unwrap_or_else(|error| vec![Err(error); keys.len()]);
                for (key, result) in keys.iter().zip(results) {
                    if let Some(result) =
                        pending.get_mut(key).and_then(|attempts| attempts.record_result(result))
                    {
                        pending.remove(key);
                        entities.push(result);
                    }
                }
            }
            if pending.is_empty() {
                return entities;
            }
            match self.open_snapshots(partition).await {
                Ok(opened) => *readers = opened,
                Err(error) => return entities.into_iter().chain([Err(error)]).collect(),
            }
        }
    }

    /// Opens the leaves of `partition` one after another.
    async fn stream_snapshots(
        &self,
        partition: PartitionId,
    ) -> Result<BoxStream<'_, Result<Arc<PartitionReader>>>> {
        let leaves = stream::iter(self.read_leaf_manifests(partition).await?);
        let readers = leaves.then(|leaf| self.open_snapshots(leaf.partition));
        Ok(readers.map_ok(|readers| stream::iter(readers).map(Ok)).try_flatten().boxed())
    }

    /// Opens `partition` or, if it was split, its leaves.
    pub(crate) async fn open_snapshots(&self, partition: PartitionId) -> Result<Vec<Arc<PartitionReader>>> {
        retry_stale_read(|_| async move {
            let mut readers = Vec::new();
            for manifest in self.read_leaves_within(partition).await? {
                readers.push(self.open_snapshot(manifest).await?);
            }
            Ok(readers)
        })
        .await
    }

    /// Opens a partition from a recent `manifest`, as one attempt of [`retry_stale_read`].
    ///
    /// An owner can record a checkpoint and prune the log meanwhile, which hides records without any error. So the
    /// result counts only if the partition has the same checkpoint afterwards, and has no children with their own.
    pub(super) async fn open_snapshot(&self, manifest: PartitionManifest) -> Result<Arc<PartitionReader>> {
        let result = PartitionReader::open(self, &manifest, LogSource::ObjectStore).await;
        let PartitionManifest { partition, checkpoint, .. } = manifest;
        if let Some(current) = self.read_partition_manifest(partition).await?
            && (current.checkpoint.replay_start != checkpoint.replay_start
                || matches!(current.ownership, Ownership::Split { .. }))
        {
            // `replay_start` only advances, so no later attempt has the same error.
            let problem = format!("the records from {:?} on may have been pruned", checkpoint.replay_start);
            return Err(ArchiveError::from_damage(partition, problem));
        }
        result
    }
}
