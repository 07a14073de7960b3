//! The current view of one partition, with the metadata of its entities.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use indexmap::IndexMap;
use parking_lot::{Mutex, RwLock};
use pindb_protocol::partition_manifest::{LayerId, LayerKind, Ownership, PartitionManifest};
use pindb_protocol::{EntityKey, EntityMetadata, Epoch, PartitionId, Sequence};

use super::replay::ChunkDeltas;
use super::run::Run;
use super::stale_reads::retry_stale_read;
use super::view::{LogSource, View, ViewUpdates};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::store::manifests::Versioned;

pub(crate) struct PartitionReader {
    pub archive: Archive,
    pub partition: PartitionId,
    pub epoch: Epoch,
    /// Whether the reader is not the owner's. It then cannot exclude checkpoints, so its view never advances.
    pub is_snapshot: bool,
    pub state: RwLock<ReaderState>,
    /// Notified after each change of `state.view`.
    pub changed: tokio::sync::Notify,
    /// The inputs of the running compactions, by the kind of layer that each writes.
    pub compaction_inputs: Mutex<BTreeMap<LayerKind, Vec<LayerId>>>,
    /// The newest input of a compaction that found damage.
    pub last_suspect_layer: Mutex<Option<LayerId>>,
    /// Whether the latest checkpoint failed because of damage.
    pub is_checkpoint_blocked: AtomicBool,
    /// Checkpoints and compactions assume a ready standby until this monotonic time.
    pub standby_expiry_time: Mutex<Duration>,
    /// The `state.removal_count` and a sorted copy of the keys of `state.entities`, as of the latest `visit_key_range`.
    ordered_keys: Mutex<(usize, BTreeSet<EntityKey>)>,
    update_lock: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
pub(crate) struct ReaderState {
    pub view: Arc<View>,
    /// Entries stay in the order of their insertion, so the order of iteration does not depend on the hasher.
    pub entities: IndexMap<EntityKey, ArchivedEntity>,
    /// The number of key stores that were removed from `entities`.
    removal_count: usize,
    /// For each database that is paged in on demand, the deltas from its layers up to its restored sequence.
    /// An entry is removed once the layers reach that sequence.
    pub overlays: BTreeMap<EntityKey, (Sequence, ChunkDeltas)>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ArchivedEntity {
    pub metadata: EntityMetadata,
    /// The last sequence that the layers hold.
    pub layer_sequence: Sequence,
    /// The database size at `layer_sequence`.
    pub layer_page_count: u32,
}

impl ReaderState {
    pub fn new(partition: PartitionId) -> Self {
        Self {
            view: Arc::new(View::new(partition)),
            entities: IndexMap::new(),
            removal_count: 0,
            overlays: BTreeMap::new(),
        }
    }

    /// `view` and `updates` are the result of `load_successor` on the current view.
    pub fn replace_view(&mut self, view: View, updates: ViewUpdates) {
        let partition = view.manifest.body.partition;
        for (entities, is_layer) in [(updates.from_layers, true), (updates.from_segments, false)] {
            for (key, metadata) in entities.into_iter().filter(|(key, _)| partition.contains(key)) {
                let entity = self.entities.entry(key).or_default();
                if metadata.sequence > entity.metadata.sequence {
                    entity.metadata = metadata;
                }
                if is_layer && metadata.sequence > entity.layer_sequence {
                    (entity.layer_sequence, entity.layer_page_count) =
                        (metadata.sequence, metadata.page_count);
                }
            }
        }
        self.remove_forgotten_key_stores(&view);
        self.overlays.retain(|key, (sequence, _)| {
            self.entities.get(key).is_some_and(|entity| entity.layer_sequence < *sequence)
        });
        for (view, is_obsolete) in [(&*self.view, true), (&view, false)] {
            let parts = view.iterate_runs().flat_map(Run::iterate_cached_parts);
            parts.for_each(|part| part.is_obsolete.store(is_obsolete, Ordering::Relaxed));
        }
        self.view = Arc::new(view);
    }

    /// Removes the key stores that a full compaction before `view` has omitted. A standby may not have seen them cleared.
    fn remove_forgotten_key_stores(&mut self, view: &View) {
        let (previous, next) = (&self.view.manifest.body.checkpoint, &view.manifest.body.checkpoint);
        if previous == next || next.layers.first().is_some_and(|layer| previous.layers.first() == Some(layer))
        {
            return;
        }
        let previous_count = self.entities.len();
        self.entities
            .retain(|key, _| !key.is_key_store() || view.iterate_runs().any(|run| run.may_contain(key)));
        self.entities.shrink_to(2 * self.entities.len());
        self.removal_count += previous_count - self.entities.len();
    }

    pub fn get_view_and_entity(&self, key: &EntityKey) -> (Arc<View>, ArchivedEntity) {
        (self.view.clone(), self.get_entity(key))
    }

    pub fn get_entity(&self, key: &EntityKey) -> ArchivedEntity {
        self.entities.get(key).copied().unwrap_or_default()
    }

    /// The deletions among the last commits of `keys`. An index proves these even if their blocks are damaged.
    pub fn find_deletions<'a>(
        &self,
        keys: impl Iterator<Item = &'a EntityKey>,
    ) -> BTreeMap<EntityKey, EntityMetadata> {
        let commits = keys.map(|key| (key, self.get_entity(key).metadata));
        commits
            .filter(|(_, metadata)| metadata.page_count == 0)
            .map(|(key, metadata)| (key.clone(), metadata))
            .collect()
    }
}

impl PartitionReader {
    /// Loads the indexes of `manifest`. No checkpoint may be recorded after `manifest` was read and before this
    /// returns, since pruning could then hide records. A claim guarantees that; other callers check it.
    pub async fn open(
        archive: &Archive,
        manifest: &PartitionManifest,
        source: LogSource<'_>,
    ) -> Result<Arc<Self>> {
        Self::open_from(ReaderState::new(manifest.partition), archive, manifest, source).await
    }

    /// Like `open`, but loads only the indexes that `state` lacks. `manifest` must continue the view of `state`.
    pub async fn open_from(
        state: ReaderState,
        archive: &Archive,
        manifest: &PartitionManifest,
        source: LogSource<'_>,
    ) -> Result<Arc<Self>> {
        let PartitionManifest { partition, epoch, .. } = *manifest;
        if matches!(manifest.ownership, Ownership::Split { .. }) {
            return Err(ArchiveError::Invalid(format!("partition {partition} was split")));
        }
        let reader = Self {
            archive: archive.clone(),
            partition,
            epoch,
            is_snapshot: matches!(source, LogSource::ObjectStore),
            state: RwLock::new(state),
            changed: tokio::sync::Notify::new(),
            compaction_inputs: Mutex::default(),
            last_suspect_layer: Mutex::default(),
            is_checkpoint_blocked: AtomicBool::new(false),
            standby_expiry_time: Mutex::default(),
            ordered_keys: Mutex::default(),
            update_lock: tokio::sync::Mutex::new(()),
        };
        let manifest = Versioned { version: 0, body: manifest.clone() };
        match reader.update_view(Some(manifest.clone()), source).await {
            // A merge has replaced a segment.
            Err(ArchiveError::NotFound(_)) if !reader.is_snapshot => {
                reader.update_view(Some(manifest), LogSource::ObjectStore).await?
            }
            result => result?,
        }
        Ok(Arc::new(reader))
    }

    pub fn get_view(&self) -> Arc<View> {
        self.state.read().view.clone()
    }

    /// Visits the entities from `start` on in key order, for as long as `visitor` returns true.
    pub fn visit_key_range(
        &self,
        start: Bound<&EntityKey>,
        visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata) -> bool,
    ) {
        let (removal_count, keys) = &mut *self.ordered_keys.lock();
        let state = self.state.read();
        let is_outdated = std::mem::replace(removal_count, state.removal_count) != state.removal_count;
        let outdated_keys = is_outdated.then(|| std::mem::take(keys));
        let new_keys = Vec::from_iter(state.entities[keys.len()..].keys().cloned());
        drop((state, outdated_keys));
        keys.extend(new_keys);
        for key in keys.range::<EntityKey, _>((start, Bound::Unbounded)) {
            let metadata = self.state.read().get_entity(key).metadata;
            if !visitor(key, &metadata) {
                return;
            }
        }
    }

    /// Whether the disk cache has every block of `key`, and those hold at most `max_content_bytes` uncompressed.
    pub fn is_entity_on_disk(&self, key: &EntityKey, max_content_bytes: u64) -> bool {
        let mut content_bytes = 0;
        self.get_view().iterate_runs().flat_map(|run| run.find_blocks(key, 0..=u32::MAX)).all(|block| {
            content_bytes += u64::from(block.content_bytes);
            content_bytes <= max_content_bytes && block.is_on_disk()
        })
    }

    /// Advances the view to the log manifests from `source`, and to `manifest` unless that is older.
    pub async fn update_view(
        &self,
        manifest: Option<Versioned<PartitionManifest>>,
        source: LogSource<'_>,
    ) -> Result<()> {
        self.update_view_through(&self.archive, manifest, source).await
    }

    /// Like [`Self::update_view`], with the priority of `archive`.
    pub async fn update_view_through(
        &self,
        archive: &Archive,
        manifest: Option<Versioned<PartitionManifest>>,
        source: LogSource<'_>,
    ) -> Result<()> {
        let _guard = self.update_lock.lock().await;
        let previous = self.get_view();
        let manifest = manifest.filter(|manifest| manifest.version >= previous.manifest.version);
        let manifest = manifest.unwrap_or_else(|| previous.manifest.clone());
        let (view, updates) = Box::pin(previous.load_successor(archive, manifest, source)).await?;
        self.state.write().replace_view(view, updates);
        self.changed.notify_waiters();
        self.archive.shared.view_changed.notify_one();
        Ok(())
    }

    /// Advances the view to the manifests in the object store.
    pub async fn reload_view(&self) -> Result<()> {
        let manifest = self.archive.require_partition_manifest(self.partition).await?;
        if manifest.body.epoch != self.epoch || matches!(manifest.body.ownership, Ownership::Split { .. }) {
            return Err(ArchiveError::Unavailable(format!(
                "epoch {} of partition {} has ended",
                self.epoch, self.partition
            )));
        }
        self.update_view(Some(manifest), LogSource::ObjectStore).await
    }

    /// Runs `read` again on a new view if the current one may be stale. For a snapshot, that is left to the caller.
    pub async fn read_with_reload<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        if self.is_snapshot {
            return read().await;
        }
        let read = &read;
        retry_stale_read(|is_retry| async move {
            if is_retry
                && let Err(error) = Box::pin(self.reload_view()).await
                && !matches!(error, ArchiveError::NotFound(_))
            {
                return Err(error);
            }
            read().await
        })
        .await
    }
}
