//! The current view of one partition, with the metadata of its active entities.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use indexmap::IndexMap;
use parking_lot::{Mutex, RwLock};
use pindb_protocol::partition_manifest::{LayerId, LayerKind, LogPosition, Ownership, PartitionManifest};
use pindb_protocol::{CommitFlags, EntityKey, EntityMetadata, Epoch, PartitionId, Sequence};

use super::replay::ChunkDeltas;
use super::run::{BlockAddress, EntityUpdates};
use super::stale_reads::ReadAttempts;
use super::view::{LogSource, View, ViewUpdates};
use crate::Archive;
use crate::dormant::pins::PinTable;
use crate::error::{ArchiveError, Result};
use crate::maintenance::demotion::PendingDemotion;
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
    pub pending_demotion: Mutex<PendingDemotion>,
    /// The newest input of a compaction that found damage.
    pub last_suspect_layer: Mutex<Option<LayerId>>,
    /// Whether the latest checkpoint failed because of damage.
    pub is_checkpoint_blocked: AtomicBool,
    /// Checkpoints and compactions assume a ready standby until this monotonic time.
    pub standby_expiry_time: Mutex<Duration>,
    /// The `state.removal_count` and a sorted copy of the keys of `state.entities`, as of the latest listing.
    ordered_keys: Mutex<(usize, BTreeSet<EntityKey>)>,
    update_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone)]
pub(crate) struct ReaderState {
    pub view: Arc<View>,
    /// The active entities. Entries stay in the order of their insertion, so the order of iteration does not depend on the hasher.
    pub entities: IndexMap<EntityKey, ArchivedEntity>,
    /// The number of entries that were removed from `entities`.
    pub removal_count: usize,
    /// The number of `entities` that have pages and are no key stores.
    pub database_count: usize,
    /// The `entities` for which `needs_cleanup` holds.
    pub cleanup_keys: BTreeSet<EntityKey>,
    /// A key store with pages and an earlier commit time stays in `entities`, since the runtime no longer looks for it.
    pub min_dormant_store_time_ms: Arc<AtomicU64>,
    pub pins: Arc<PinTable>,
    /// For each database that is paged in on demand, the deltas from its layers up to its restored sequence.
    /// An entry is removed once the layers reach that sequence.
    pub overlays: BTreeMap<EntityKey, (Sequence, ChunkDeltas)>,
}

#[derive(Clone, Default)]
pub(crate) struct ArchivedEntity {
    pub metadata: EntityMetadata,
    /// The last sequence that the layers hold.
    pub layer_sequence: Sequence,
    /// The database size at `layer_sequence`.
    pub layer_page_count: u32,
    /// The nonce of the layer that has `layer_sequence`.
    layer_nonce: u64,
    /// The end of the latest segment with one of the entity's commits.
    segment_end: LogPosition,
    activation_time: ActivationTime,
}

#[derive(Clone, Copy)]
enum UpdateSource {
    Layer { nonce: u64 },
    Segment { end: LogPosition },
}

#[derive(Default)]
pub(crate) struct LocatedUpdates {
    /// In the order of their indexes in `ReaderState::entities`.
    known: Vec<(usize, EntityMetadata, UpdateSource)>,
    unknown: Vec<(EntityKey, EntityMetadata, UpdateSource)>,
}

/// A Unix time in milliseconds.
#[derive(Default)]
struct ActivationTime(AtomicU64);

impl Clone for ActivationTime {
    fn clone(&self) -> Self {
        Self(self.0.load(Ordering::Relaxed).into())
    }
}

impl ArchivedEntity {
    /// The time of the last commit, or of a later activation on this host.
    pub fn get_use_time_ms(&self) -> u64 {
        self.metadata.commit_time_ms.max(self.activation_time.0.load(Ordering::Relaxed))
    }

    pub fn record_activation(&self, time_ms: u64) {
        self.activation_time.0.store(time_ms, Ordering::Relaxed);
    }
}

fn needs_cleanup(key: &EntityKey, metadata: &EntityMetadata) -> bool {
    if key.is_key_store() { metadata.page_count > 0 } else { metadata.flags.intersects(CommitFlags::STAGING) }
}

fn count_database(key: &EntityKey, metadata: &EntityMetadata) -> usize {
    usize::from(!key.is_key_store() && metadata.page_count > 0)
}

impl ReaderState {
    pub fn new(partition: PartitionId) -> Self {
        Self {
            view: Arc::new(View::new(partition)),
            entities: IndexMap::new(),
            removal_count: 0,
            database_count: 0,
            cleanup_keys: BTreeSet::new(),
            min_dormant_store_time_ms: Arc::default(),
            pins: Arc::default(),
            overlays: BTreeMap::new(),
        }
    }

    /// Does the part of `replace_view` that needs no write lock. `updates` come from `load_successor` on the current view.
    pub fn locate_updates(&self, partition: PartitionId, updates: ViewUpdates) -> LocatedUpdates {
        let layers = updates
            .from_layers
            .into_iter()
            .map(|(nonce, entities)| (UpdateSource::Layer { nonce }, entities));
        let segments = updates
            .from_segments
            .into_iter()
            .map(|(end, entities)| (UpdateSource::Segment { end }, entities));
        let mut located = LocatedUpdates::default();
        for (source, entities) in layers.chain(segments) {
            for (key, metadata) in entities.into_iter().filter(|(key, _)| partition.contains(key)) {
                match self.entities.get_index_of(&key) {
                    Some(index) => located.known.push((index, metadata, source)),
                    None => located.unknown.push((key, metadata, source)),
                }
            }
        }
        located.known.sort_by_key(|update| update.0);
        located
    }

    /// The state must not have changed since `locate_updates`. Returns the removed keys, to be freed without the lock.
    pub fn replace_view(&mut self, view: View, updates: LocatedUpdates) -> Vec<EntityKey> {
        for (index, metadata, source) in updates.known {
            self.update_entity(index, metadata, source);
        }
        for (key, metadata, source) in updates.unknown {
            let entry = self.entities.entry(key);
            let index = entry.index();
            entry.or_default();
            self.update_entity(index, metadata, source);
        }
        let mut removed_keys = Vec::new();
        let (previous, next) = (&self.view.manifest.body, &view.manifest.body);
        if previous.compaction_count != next.compaction_count
            || previous.checkpoint.layers.first() != next.checkpoint.layers.first()
        {
            removed_keys = self.remove_absent_entities(&view);
        }
        self.overlays.retain(|key, (sequence, _)| {
            self.entities.get(key).is_some_and(|entity| entity.layer_sequence < *sequence)
        });
        for (view, is_obsolete) in [(&*self.view, true), (&view, false)] {
            view.iterate_cached_parts()
                .for_each(|part| part.is_obsolete.store(is_obsolete, Ordering::Relaxed));
        }
        self.view = Arc::new(view);
        removed_keys
    }

    fn update_entity(&mut self, index: usize, metadata: EntityMetadata, source: UpdateSource) {
        let (key, entity) =
            self.entities.get_index_mut(index).expect("no entry was removed since the lookup");
        match source {
            UpdateSource::Layer { nonce } if metadata.sequence >= entity.layer_sequence => {
                (entity.layer_sequence, entity.layer_page_count, entity.layer_nonce) =
                    (metadata.sequence, metadata.page_count, nonce);
            }
            UpdateSource::Layer { .. } => {}
            UpdateSource::Segment { end } => entity.segment_end = entity.segment_end.max(end),
        }
        if metadata.sequence > entity.metadata.sequence {
            let previous = std::mem::replace(&mut entity.metadata, metadata);
            self.database_count =
                self.database_count + count_database(key, &metadata) - count_database(key, &previous);
            match (needs_cleanup(key, &previous), needs_cleanup(key, &metadata)) {
                (false, true) => _ = self.cleanup_keys.insert(key.clone()),
                (true, false) => _ = self.cleanup_keys.remove(key),
                _ => {}
            }
        }
    }

    /// Removes the entities that a compaction before `view` has demoted, and the key stores that it has forgotten. A standby
    /// may not have seen their last commits, and a run's fingerprints can collide, so neither decides that.
    fn remove_absent_entities(&mut self, view: &View) -> Vec<EntityKey> {
        let (checkpoint, mut removed_keys) = (&view.manifest.body.checkpoint, Vec::new());
        let min_store_time_ms = self.min_dormant_store_time_ms.load(Ordering::Relaxed);
        let nonces = Vec::from_iter(checkpoint.layers.iter().map(|layer| layer.id.nonce));
        self.entities.retain(|key, entity| {
            if entity.layer_sequence > Sequence(0) && nonces.contains(&entity.layer_nonce) {
                return true;
            }
            (entity.layer_sequence, entity.layer_page_count) = (Sequence(0), 0);
            let metadata = &entity.metadata;
            if entity.segment_end >= checkpoint.replay_start
                && view.log_runs.iter().any(|log_run| log_run.run.may_contain(key))
                || needs_cleanup(key, metadata) && metadata.commit_time_ms < min_store_time_ms
            {
                return true;
            }
            self.pins.record_metadata(key, *metadata);
            self.database_count -= count_database(key, metadata);
            if needs_cleanup(key, metadata) {
                self.cleanup_keys.remove(key);
            }
            removed_keys.push(key.clone());
            false
        });
        if self.entities.capacity() > 4 * self.entities.len() {
            self.entities.shrink_to(2 * self.entities.len());
        }
        self.removal_count += removed_keys.len();
        removed_keys
    }

    /// See `PartitionSource::get_metadata`.
    pub fn get_metadata(&self, key: &EntityKey) -> Option<EntityMetadata> {
        let active = self.entities.get(key).map(|entity| entity.metadata);
        active.or_else(|| self.pins.get_metadata(key)).filter(|metadata| metadata.sequence > Sequence(0))
    }

    /// Whether `get_metadata` is right for `key`, and stays so while that is pinned.
    pub fn confirm_metadata(&self, key: &EntityKey) -> bool {
        if self.entities.contains_key(key) || self.pins.get_metadata(key).is_some() {
            return true;
        }
        let is_absent = !self.view.dormant.may_contain(key);
        if is_absent {
            self.pins.record_metadata(key, EntityMetadata::default());
        }
        is_absent
    }

    /// The blocks of dormant layers from which the entity's commits in segments continue. Returns `None` if that needs an
    /// index which is not loaded.
    pub fn find_dormant_blocks(&self, key: &EntityKey) -> Option<Vec<BlockAddress>> {
        match self.entities.get(key) {
            Some(entity) if entity.layer_sequence > Sequence(0) => Some(Vec::new()),
            _ => self.view.dormant.find_blocks(key),
        }
    }

    pub fn get_view_and_entity(&self, key: &EntityKey) -> (Arc<View>, ArchivedEntity) {
        (self.view.clone(), self.get_entity(key))
    }

    pub fn get_entity(&self, key: &EntityKey) -> ArchivedEntity {
        self.entities.get(key).cloned().unwrap_or_default()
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
            pending_demotion: Mutex::default(),
            last_suspect_layer: Mutex::default(),
            is_checkpoint_blocked: AtomicBool::new(false),
            standby_expiry_time: Mutex::default(),
            ordered_keys: Mutex::default(),
            update_lock: Arc::default(),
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

    /// Runs `plan`, which may visit every active entity, at the priority of maintenance. The view does not advance meanwhile,
    /// since a waiting writer of the state would block every call.
    pub async fn plan_maintenance<T: Send + 'static>(
        self: &Arc<Self>,
        plan: impl FnOnce(&Self, &ReaderState) -> T + Send + 'static,
    ) -> T {
        let (reader, guard) = (self.clone(), self.update_lock.clone().lock_owned().await);
        let run_plan = move || {
            let _guard = guard;
            plan(&reader, &reader.state.read())
        };
        self.archive.select_priority().get_client().tasks.run_blocking(run_plan).await
    }

    /// The last archived commit of each of `keys`, whether it is active or dormant.
    pub async fn find_metadata(&self, keys: &[EntityKey]) -> Result<Vec<EntityMetadata>> {
        let (view, active) = {
            let state = self.state.read();
            let active = keys.iter().map(|key| state.entities.get(key).map(|entity| entity.metadata));
            (state.view.clone(), Vec::from_iter(active))
        };
        let dormant_keys = keys.iter().zip(&active).filter(|(_, metadata)| metadata.is_none());
        let dormant_keys = Vec::from_iter(dormant_keys.map(|(key, _)| key.clone()));
        let mut dormant = view.dormant.find_metadata(&self.archive, &dormant_keys).await?.into_iter();
        Ok(active.into_iter().filter_map(|metadata| metadata.or_else(|| dormant.next())).collect())
    }

    /// The first `limit` active entities from `start` on, in key order and without key stores. This can block.
    pub fn list_active_entities(&self, start: Bound<&EntityKey>, limit: usize) -> EntityUpdates {
        let (removal_count, keys) = &mut *self.ordered_keys.lock();
        let state = self.state.read();
        let is_outdated = std::mem::replace(removal_count, state.removal_count) != state.removal_count;
        let outdated_keys = is_outdated.then(|| std::mem::take(keys));
        let new_keys = Vec::from_iter(state.entities[keys.len()..].keys().cloned());
        drop((state, outdated_keys));
        keys.extend(new_keys);
        // Key stores precede all entities.
        let first_key = EntityKey::new("\u{2}", "\0").expect("the key is valid");
        let start = if start == Bound::Unbounded { Bound::Included(&first_key) } else { start };
        let state = self.state.read();
        let entities = keys.range::<EntityKey, _>((start, Bound::Unbounded)).filter_map(|key| {
            Some((key.clone(), state.entities.get(key).filter(|_| !key.is_key_store())?.metadata))
        });
        entities.take(limit).collect()
    }

    /// Whether the disk cache has every block of `key`, and those hold at most `max_content_bytes` uncompressed.
    pub fn is_entity_on_disk(&self, key: &EntityKey, max_content_bytes: u64) -> bool {
        let (mut content_bytes, state) = (0, self.state.read());
        let Some(dormant_blocks) = state.find_dormant_blocks(key) else { return false };
        let blocks = state.view.iterate_runs().flat_map(|run| run.find_blocks(key, 0..=u32::MAX));
        blocks.chain(dormant_blocks).all(|block| {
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
        let located = self.state.read().locate_updates(self.partition, updates);
        let removed_keys = self.state.write().replace_view(view, located);
        drop(removed_keys);
        self.pending_demotion.lock().clear_if_decided(&self.get_view());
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
        let (mut attempts, mut reload_result) = (ReadAttempts::default(), Ok(()));
        loop {
            let result = match reload_result {
                Ok(()) | Err(ArchiveError::NotFound(_)) => read().await,
                Err(error) => Err(error),
            };
            if result.as_ref().is_err_and(|error| self.is_index_damage(error)) {
                return result;
            }
            if let Some(result) = attempts.record_result(result) {
                return result
                    .inspect_err(|error| self.get_view().dormant.confirm_damage(&self.archive, error));
            }
            reload_result = Box::pin(self.reload_view()).await;
        }
    }

    /// Whether `error` is the confirmed damage of a dormant layer's index.
    pub fn is_index_damage(&self, error: &ArchiveError) -> bool {
        self.get_view().dormant.iterate_damage(&self.archive).any(|damage| damage == *error)
    }
}
