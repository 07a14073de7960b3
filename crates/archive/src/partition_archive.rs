//! The archived state of a partition that this node owns.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pindb_executor::TaskScope;
use pindb_protocol::partition_manifest::{LayerKind, Ownership, PartitionManifest};
use pindb_protocol::{
    EntityBatches, EntityFilter, EntityKey, EntityMetadata, EntityPin, LogManifest, PartitionId,
    PartitionSource, RestoreError, RestoredEntities, RestoredEntity, Sequence,
};

use crate::dormant::pins::PinTable;
use crate::error::{ArchiveError, Result};
use crate::maintenance::maintain_partition;
use crate::restore::reader::{PartitionReader, ReaderState};
use crate::restore::view::LogSource;
use crate::standby::{PartitionStandby, PreparedRestore};
use crate::store::read_cache::ReadMode;
use crate::{Archive, RestoreTarget};

/// For this long after a partition is opened, most of its entities are expected to be restored.
const BULK_RESTORE_PERIOD: Duration = Duration::from_secs(10);
/// Prepared pages that no restore has taken within this time are dropped.
const PREPARED_RESTORE_LIFETIME: Duration = Duration::from_secs(30);

/// Follows the segments that this process records, and checkpoints, compacts and collects the partition's
/// garbage until it is stopped or dropped.
pub struct PartitionArchive {
    reader: Arc<PartitionReader>,
    /// That of the reader's state, whose lock a caller need not wait for.
    pins: Arc<PinTable>,
    maintenance: TaskScope,
    bulk_restore_end_time: Duration,
    /// Whether this host was the partition's standby, and had its data.
    was_seeded: bool,
    prepared_restores: Arc<Mutex<BTreeMap<EntityKey, PreparedRestore>>>,
}

impl Archive {
    /// Opens a partition that this node has claimed. `manifest` is the result of the claim. Each manifest in
    /// `known_logs` that covers one of its ranges saves a read.
    pub async fn open_partition(
        &self,
        manifest: &PartitionManifest,
        known_logs: &[LogManifest],
    ) -> Result<Arc<PartitionArchive>> {
        self.open_partition_with_standby(manifest, known_logs, None).await
    }

    /// Like `open_partition`, and uses whatever this host's `standby` of the partition has that matches `manifest` (S3).
    pub async fn open_partition_with_standby(
        &self,
        manifest: &PartitionManifest,
        known_logs: &[LogManifest],
        standby: Option<&PartitionStandby>,
    ) -> Result<Arc<PartitionArchive>> {
        let start_time = self.get_monotonic_time();
        let (index, standby) =
            standby.and_then(|standby| Some((standby.copy_index(manifest)?, standby))).unzip();
        let index = index.unwrap_or_else(|| ReaderState::new(manifest.partition));
        let reader = PartitionReader::open_from(index, self, manifest, LogSource::Known(known_logs)).await?;
        let partition = PartitionArchive::new(reader, standby);
        if standby.is_some() {
            // The previous owner has deferred maintenance, which must not start while first calls need the CPU.
            partition.record_ready_standby();
        }
        self.record_phase("open", manifest.partition, start_time);
        if let Ownership::Owned { log_id, .. } = manifest.ownership
            && let Some(log) = self.get_known_log(log_id)
        {
            partition.maintenance.spawn(maintain_partition(partition.reader.clone(), log));
        }
        Ok(Arc::new(partition))
    }

    /// Reads the partition's indexes into the read cache, and returns a future that reads its data too, so that
    /// `open_partition` and restores in the next few seconds wait for few requests. Neither changes the object store.
    pub async fn warm_up_partition(
        &self,
        manifest: &PartitionManifest,
        known_logs: &[LogManifest],
    ) -> Result<impl Future<Output = ()> + use<>> {
        let start_time = self.get_monotonic_time();
        let reader = PartitionReader::open(self, manifest, LogSource::Known(known_logs)).await?;
        self.record_phase("warm_up", reader.partition, start_time);
        Ok(async move {
            let start_time = reader.archive.get_monotonic_time();
            reader.clone().fill_read_cache().await;
            reader.archive.record_phase("read", reader.partition, start_time);
        })
    }

    /// Returns once an open partition has seen a new segment or layer since the previous call returned.
    pub async fn wait_for_new_objects(&self) {
        self.shared.view_changed.notified().await;
    }

    pub(crate) fn record_phase(&self, phase: &'static str, partition: PartitionId, start_time: Duration) {
        let duration = self.get_monotonic_time().saturating_sub(start_time);
        metrics::histogram!("pindb_archive_restore_phase_seconds", "phase" => phase).record(duration);
        tracing::debug!(phase, %partition, ?duration, "a phase of a partition's restore has ended");
    }
}

impl PartitionArchive {
    fn new(reader: Arc<PartitionReader>, standby: Option<&PartitionStandby>) -> Self {
        let period =
            if reader.state.read().entities.is_empty() { Duration::ZERO } else { BULK_RESTORE_PERIOD };
        let maintenance = reader.archive.shared.tasks.child();
        let restores = standby.map(|standby| standby.take_prepared_entities(&reader)).unwrap_or_default();
        let prepared_restores = Arc::new(Mutex::new(restores));
        let expiring = prepared_restores.clone();
        maintenance.spawn(async move {
            tokio::time::sleep(PREPARED_RESTORE_LIFETIME).await;
            expiring.lock().clear();
        });
        let pins = reader.state.read().pins.clone();
        Self {
            pins,
            maintenance,
            prepared_restores,
            was_seeded: standby.is_some_and(PartitionStandby::is_seeded),
            bulk_restore_end_time: reader.archive.get_monotonic_time() + period,
            reader,
        }
    }

    /// The partition manifest as this owner last recorded or read it.
    pub fn get_manifest(&self) -> PartitionManifest {
        self.reader.get_view().manifest.body.clone()
    }

    /// Stores [`Self::get_manifest`] for an operator, after the manifest was found to be damaged.
    pub async fn save_manifest_copy(&self) -> Result<()> {
        self.reader.save_manifest_copy().await
    }

    /// Yields the entity from the pages that were prepared for it, unless it was written since the takeover.
    fn restore_prepared_entity(&self, key: &EntityKey) -> Option<BoxFuture<'static, Option<RestoredEntity>>> {
        let (restore, reader) = (self.prepared_restores.lock().get(key)?.clone(), self.reader.clone());
        let is_current = move |entity: &RestoredEntity| {
            reader
                .state
                .read()
                .entities
                .get(&entity.key)
                .is_some_and(|active| active.metadata == entity.metadata)
        };
        Some(restore.map(|entity| entity.filter(is_current)).boxed())
    }

    /// The active entities that have a database. Those whose first commit is not archived yet are not counted.
    pub fn count_entities(&self) -> usize {
        self.reader.state.read().database_count
    }

    /// Makes checkpoints and compactions rarer for a while, because the successor would not have to read their input.
    pub fn record_ready_standby(&self) {
        self.reader.record_ready_standby();
    }

    /// Ends the background work. Restores that are running or start later still finish.
    pub fn stop(&self) {
        self.maintenance.cancel();
    }
}

impl Drop for PartitionArchive {
    fn drop(&mut self) {
        self.stop();
    }
}

impl PartitionSource for PartitionArchive {
    fn pin_entity(&self, key: &EntityKey) -> EntityPin {
        Box::new(self.pins.pin_entity(key))
    }

    fn is_dormant(&self, key: &EntityKey) -> bool {
        let state = self.reader.state.read();
        if let Some(entity) = state.entities.get(key) {
            entity.record_activation(self.reader.archive.get_wall_time_ms());
        }
        !(state.confirm_metadata(key) && state.confirm_metadata(&key.to_key_store()))
    }

    fn load_metadata(&self, key: &EntityKey) -> BoxFuture<'static, Result<(), RestoreError>> {
        let (reader, keys) = (self.reader.clone(), [key.clone(), key.to_key_store()]);
        let load = self.reader.archive.limit_restore_time(async move { reader.load_metadata(&keys).await });
        Box::pin(self.reader.archive.spawn_operation(load).err_into())
    }

    fn get_metadata(&self, key: &EntityKey) -> Option<EntityMetadata> {
        self.reader.state.read().get_metadata(key)
    }

    fn visit_active_entities(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {
        self.reader.state.read().entities.iter().for_each(|(key, entity)| visitor(key, &entity.metadata));
    }

    fn visit_cleanup_candidates(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {
        let state = self.reader.state.read();
        state.cleanup_keys.iter().for_each(|key| visitor(key, &state.entities[key].metadata));
    }

    fn stream_key_range(&self, start: Bound<EntityKey>) -> EntityBatches {
        self.reader.clone().stream_key_range(start).err_into().boxed()
    }

    fn stream_due_entities(&self, times_ms: Range<u64>) -> EntityBatches {
        let reader = self.reader.clone();
        let create_stream = move || {
            let state = reader.state.read();
            let active = state.entities.iter().filter(|(key, entity)| {
                !key.is_key_store()
                    && entity.metadata.list_wakeup_times_ms().any(|time_ms| times_ms.contains(&time_ms))
            });
            let active = Vec::from_iter(active.map(|(key, entity)| (key.clone(), entity.metadata)));
            let dormant =
                reader.clone().stream_time_range(state.view.dormant.clone(), LayerKind::Dormant, times_ms);
            stream::iter([Ok(active)]).chain(dormant)
        };
        let tasks = self.reader.archive.shared.tasks.clone();
        stream::once(async move { tasks.run_blocking(create_stream).await }).flatten().err_into().boxed()
    }

    fn stream_dormant_key_stores(&self, times_ms: Range<u64>) -> EntityBatches {
        let state = self.reader.state.read();
        state.min_dormant_store_time_ms.fetch_max(times_ms.end, std::sync::atomic::Ordering::Relaxed);
        let dormant = state.view.dormant.clone();
        self.reader.clone().stream_time_range(dormant, LayerKind::DormantKeys, times_ms).err_into().boxed()
    }

    fn is_entity_on_disk(&self, key: &EntityKey, max_content_bytes: u64) -> bool {
        // Prepared pages expire unless a prefetch or a call takes them.
        !self.prepared_restores.lock().contains_key(key)
            && self.reader.is_entity_on_disk(key, max_content_bytes)
    }

    fn is_active(&self, key: &EntityKey) -> bool {
        self.reader.state.read().entities.contains_key(key)
    }

    fn get_key_floor_ms(&self) -> u64 {
        self.reader.get_view().manifest.body.key_expiry.floor_ms
    }

    fn estimate_restore_bytes(&self, key: &EntityKey) -> u64 {
        self.reader.estimate_restore_bytes(key)
    }

    fn restore_entity(&self, key: &EntityKey) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>> {
        let (reader, owned_key) = (self.reader.clone(), key.clone());
        let archive = &self.reader.archive;
        let is_in_bulk_restore = self.reader.archive.get_monotonic_time() < self.bulk_restore_end_time;
        let mode = if is_in_bulk_restore { ReadMode::Requested } else { ReadMode::Direct };
        let prepared_restore = self.restore_prepared_entity(key);
        let restore = archive.spawn_operation(self.reader.archive.limit_restore_time(async move {
            let restore = async {
                if let Some(prepared_restore) = prepared_restore
                    && let Some(entity) = prepared_restore.await
                {
                    return Ok(entity);
                }
                reader.restore_entities(std::slice::from_ref(&owned_key), mode).await?.remove(0)
            };
            let store_keys = Vec::from_iter((!owned_key.is_key_store()).then(|| owned_key.to_key_store()));
            let (result, store_result) = futures::join!(restore, reader.load_metadata(&store_keys));
            if result.as_ref().is_err_and(ArchiveError::is_damage) {
                reader.get_view().dormant.request_repair(&owned_key);
                // A forced deletion continues the entity's sequence.
                _ = reader.load_metadata(std::slice::from_ref(&owned_key)).await;
            }
            store_result.and(result)
        }));
        Box::pin(restore.err_into())
    }

    fn peek_page(
        &self,
        key: &EntityKey,
        page_index: u32,
    ) -> BoxFuture<'static, Result<Option<Bytes>, RestoreError>> {
        let (reader, key, archive) = (self.reader.clone(), key.clone(), &self.reader.archive);
        let read = async move { reader.read_with_reload(|| reader.peek_page(&key, page_index)).await };
        Box::pin(archive.spawn_operation(archive.limit_restore_time(read)).err_into())
    }

    fn restore_entity_at(
        &self,
        key: &EntityKey,
        sequence: Sequence,
    ) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>> {
        let (reader, key, target) = (self.reader.clone(), key.clone(), RestoreTarget::Sequence(sequence));
        let restore = async move { reader.archive.restore_entity_at(reader.partition, &key, target).await };
        Box::pin(
            self.reader.archive.spawn_operation(self.reader.archive.limit_restore_time(restore)).err_into(),
        )
    }

    fn restore_cached_entity(&self, key: &EntityKey) -> Option<Result<RestoredEntity, RestoreError>> {
        match self.restore_prepared_entity(key) {
            Some(prepared_restore) => prepared_restore.now_or_never()?.map(Ok),
            None => Some(self.reader.restore_cached_entity(key)?.map_err(Into::into)),
        }
    }

    fn restore_in_background(
        &self,
        keys: Vec<EntityKey>,
    ) -> BoxFuture<'static, Result<RestoredEntities, RestoreError>> {
        let archive = self.reader.archive.to_background();
        let restore = archive.limit_restore_time(self.reader.clone().restore_in_background(keys));
        Box::pin(archive.spawn_operation(restore).err_into())
    }

    fn get_retention(&self) -> Duration {
        Duration::from_secs(self.reader.archive.config().retention_seconds)
    }

    fn get_prefetch_delay(&self) -> Duration {
        // A former standby serves first calls from its disk cache, and leaves them the CPU.
        let end_time = if self.was_seeded { self.bulk_restore_end_time } else { Duration::ZERO };
        end_time.saturating_sub(self.reader.archive.get_monotonic_time())
    }

    fn prefetch_entities(
        &self,
        is_needed: EntityFilter,
    ) -> BoxStream<'static, Result<RestoredEntity, RestoreError>> {
        if !self.was_seeded {
            self.maintenance.to_background_scope().spawn(self.reader.clone().fill_read_cache());
        }
        let (reader, start_time) = (self.reader.clone(), self.reader.archive.get_monotonic_time());
        let end = stream::once(async move {
            reader.archive.record_phase("prefetch", reader.partition, start_time);
            reader.release_read_cache().await;
            stream::empty()
        });
        let prepared_keys = Vec::from_iter(self.prepared_restores.lock().keys().cloned());
        let restores = prepared_keys.iter().filter(|key| is_needed(key)).map(|key| self.restore_entity(key));
        let prepared = stream::FuturesUnordered::from_iter(restores);
        let is_needed = Arc::new(move |key: &EntityKey| !prepared_keys.contains(key) && is_needed(key));
        prepared.chain(self.reader.clone().stream_entities(is_needed).chain(end.flatten()).err_into()).boxed()
    }
}
