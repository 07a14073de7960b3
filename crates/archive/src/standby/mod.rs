//! The copy of a partition that its likely successor keeps, so that a failover moves no data.
//!
//! A standby is only a cache, and writes no object (S1). It has the index of the active entities in memory, their blocks in the
//! disk cache, and the pages of its busy entities in files. All of that comes from recorded layers and segments (S2).

mod downloads;
mod page_file;
mod prepared_entity;
mod takeover;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::{Mutex, RwLock};
use pindb_protocol::partition_manifest::{LogPosition, PartitionManifest};
use pindb_protocol::{EntityKey, LogManifest, Mutation, PartitionId, Sequence};

use self::page_file::PageFile;
use self::prepared_entity::PreparedEntity;
pub(crate) use self::takeover::PreparedRestore;
use crate::Archive;
use crate::disk_cache::{convert_disk_error, plan_downloads};
use crate::error::{ArchiveError, Result};
use crate::restore::reader::ReaderState;
use crate::restore::run::LogRun;
use crate::restore::view::LogSource;
use crate::store::manifests::Versioned;

/// An entity's pages stay prepared for this long after it was last reported as busy.
const PREPARED_ENTITY_LIFETIME: Duration = Duration::from_secs(300);
/// Each prepared entity holds a file descriptor.
const MAX_PREPARED_ENTITIES: usize = 12;

/// Why a standby catches up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CatchUpMode {
    /// Nothing waits. Downloads are paced, and all work has a low priority.
    Background,
    /// A planned move waits, while the owner still serves. The rest of large databases that are not busy is left out.
    Move,
    /// Calls wait. Only new segments are read.
    Takeover,
}

pub struct PartitionStandby {
    archive: Archive,
    partition: PartitionId,
    index: RwLock<ReaderState>,
    /// Each entity with the time at which it was last reported as busy.
    prepared_entities: Mutex<BTreeMap<EntityKey, (Arc<PreparedEntity>, Duration)>>,
    /// The standbys of the partition's children prepare their entities, although a catch-up may still be running here.
    is_split: AtomicBool,
    is_seeded: AtomicBool,
    has_disk_failed: AtomicBool,
}

impl PartitionStandby {
    pub fn new(archive: &Archive, partition: PartitionId) -> Self {
        Self {
            archive: archive.clone(),
            partition,
            index: RwLock::new(ReaderState::new(partition)),
            prepared_entities: Mutex::default(),
            is_split: AtomicBool::new(false),
            is_seeded: AtomicBool::new(false),
            has_disk_failed: AtomicBool::new(false),
        }
    }

    /// Takes the prepared pages of this partition's entities from `other`, if that follows a partition from which this
    /// one was split. The disk cache lacks their layers.
    pub fn inherit_prepared_entities(&self, other: &Self) {
        let (child, parent) = (self.partition, other.partition);
        if child.group == parent.group
            && parent.first_hash <= child.first_hash
            && child.last_hash <= parent.last_hash
        {
            other.is_split.store(true, Relaxed);
            let is_inherited = |key: &EntityKey, _: &mut _| child.contains(key);
            let entities = Vec::from_iter(other.prepared_entities.lock().extract_if(.., is_inherited));
            self.prepared_entities.lock().extend(entities);
        }
    }

    /// Whether the standby has had all that first calls need at some point, and its disk has not failed since and is not stalled.
    pub fn is_seeded(&self) -> bool {
        self.is_seeded.load(Relaxed) && !self.is_disk_stalled()
    }

    fn is_disk_stalled(&self) -> bool {
        self.archive.shared.disk_cache.get().is_some_and(|cache| cache.is_stalled())
    }

    /// The active entities that have a database.
    pub fn count_entities(&self) -> usize {
        self.index.read().database_count
    }

    /// The entities, deleted names and key stores in memory.
    pub fn count_active_names(&self) -> usize {
        self.index.read().entities.len()
    }

    /// The number of busy entities whose pages are ready.
    pub fn count_prepared_entities(&self) -> usize {
        self.prepared_entities.lock().values().filter(|(entity, _)| entity.is_seeded.load(Relaxed)).count()
    }

    /// Whether the latest catch-up ended because the disk cache is full or failing, or that is stalled.
    pub fn has_disk_failed(&self) -> bool {
        self.has_disk_failed.load(Relaxed) || self.is_disk_stalled()
    }

    /// Advances the standby to `manifest` and to `log`, the manifest of the owner's log. The object store must have
    /// held both (S2). Returns `false` if it stopped between two downloads because `should_stop` held. A later call
    /// continues the work of one that was stopped, failed or dropped.
    pub async fn catch_up(
        &self,
        manifest: &PartitionManifest,
        log: &LogManifest,
        busy_keys: &[EntityKey],
        mode: CatchUpMode,
        should_stop: &(dyn Fn() -> bool + Sync),
    ) -> Result<bool> {
        let archive = &if mode == CatchUpMode::Background {
            self.archive.to_background()
        } else {
            self.archive.clone()
        };
        self.advance_index(archive, manifest, log).await?;
        let result = self.copy_data(archive, busy_keys, mode, should_stop).await;
        self.has_disk_failed.store(matches!(result, Err(ArchiveError::Invalid(_))), Relaxed);
        if self.has_disk_failed.load(Relaxed) {
            self.is_seeded.store(false, Relaxed);
        }
        result
    }

    async fn copy_data(
        &self,
        archive: &Archive,
        busy_keys: &[EntityKey],
        mode: CatchUpMode,
        should_stop: &(dyn Fn() -> bool + Sync),
    ) -> Result<bool> {
        let view = self.index.read().view.clone();
        download_log_runs(archive, &view.log_runs).await?;
        if mode == CatchUpMode::Takeover {
            return self.advance_prepared_entities(archive, mode).await.map(|()| true);
        }
        view.dormant.load_indexes(archive).await?;
        self.select_prepared_entities(archive, busy_keys).await?;
        self.advance_prepared_entities(archive, mode).await?;
        let prepared_keys = Vec::from_iter(self.prepared_entities.lock().keys().cloned());
        let downloads = self.index.read().plan_layer_downloads(&prepared_keys);
        if !archive.download_ranges(downloads.initial, should_stop).await? {
            return Ok(false);
        }
        self.is_seeded.store(true, Relaxed);
        Ok(mode == CatchUpMode::Move || archive.download_ranges(downloads.remaining, should_stop).await?)
    }

    /// Manifests can arrive out of order, so each of the two replaces the one in the index only if it is not older.
    async fn advance_index(
        &self,
        archive: &Archive,
        manifest: &PartitionManifest,
        log: &LogManifest,
    ) -> Result<()> {
        loop {
            let previous = self.index.read().view.clone();
            let manifest = match previous.is_continued_by(manifest) {
                true => manifest,
                false if manifest.epoch <= previous.manifest.body.epoch => &previous.manifest.body,
                // An operator has put back an earlier copy of a manifest.
                false => {
                    *self.index.write() = ReaderState::new(self.partition);
                    self.prepared_entities.lock().clear();
                    continue;
                }
            };
            let loaded_log = previous.ranges.get(&manifest.epoch).map(|range| &*range.log);
            let log = loaded_log
                .filter(|loaded| loaded.log_id != log.log_id || loaded.archived_index > log.archived_index)
                .unwrap_or(log);
            let manifest = Versioned { version: 0, body: manifest.clone() };
            let (view, updates) =
                Box::pin(previous.load_successor(archive, manifest, LogSource::Followed(log))).await?;
            let mut index = self.index.write();
            if Arc::ptr_eq(&index.view, &previous) {
                let updates = index.locate_updates(self.partition, updates);
                index.replace_view(view, updates);
                return Ok(());
            }
        }
    }

    async fn select_prepared_entities(&self, archive: &Archive, busy_keys: &[EntityKey]) -> Result<()> {
        let (now, Some(cache)) = (archive.get_monotonic_time(), archive.shared.disk_cache.get()) else {
            return Ok(());
        };
        self.prepared_entities.lock().retain(|key, (_, busy_time)| {
            if busy_keys.contains(key) {
                *busy_time = now;
            }
            now < *busy_time + PREPARED_ENTITY_LIFETIME
        });
        for key in busy_keys {
            let is_new = {
                let entities = self.prepared_entities.lock();
                entities.len() < MAX_PREPARED_ENTITIES && !entities.contains_key(key)
            };
            if is_new && !self.is_split.load(Relaxed) {
                let cache = cache.clone();
                let file = archive.get_client().tasks.run_blocking(move || PageFile::create(&cache)).await;
                let entity = PreparedEntity::new(key.clone(), file.map_err(convert_disk_error)?);
                self.prepared_entities.lock().insert(key.clone(), (Arc::new(entity), now));
            }
        }
        Ok(())
    }

    async fn advance_prepared_entities(&self, archive: &Archive, mode: CatchUpMode) -> Result<()> {
        let mut entities =
            Vec::from_iter(self.prepared_entities.lock().values().map(|entry| entry.0.clone()));
        entities.retain(|entity| mode != CatchUpMode::Takeover || entity.is_seeded.load(Relaxed));
        for entity in entities {
            let (view, target) = self.index.read().get_view_and_entity(&entity.key);
            if target.metadata.sequence == Sequence(0) && view.dormant.may_contain(&entity.key) {
                continue;
            }
            let mut result = entity.catch_up(archive, &view, &target).await;
            if result.is_ok() && mode != CatchUpMode::Takeover {
                result = entity.write_deltas(archive).await;
            }
            match result {
                Ok(()) | Err(ArchiveError::Unavailable(_) | ArchiveError::NotFound(_)) => result?,
                // The closed log can be pruned beyond the checkpoint of a stale standby's manifest. The layers of the
                // claimed manifest then fill the gap, and the pages are checked against that manifest (S3).
                Err(ArchiveError::Corrupt(_)) if mode == CatchUpMode::Takeover => {}
                Err(error) => {
                    // A child may have inherited the pages since, and advanced them beyond `target`.
                    if self.prepared_entities.lock().remove(&entity.key).is_some() {
                        tracing::warn!(entity = %entity.key, %error, "dropping an entity's prepared pages");
                    }
                }
            }
        }
        Ok(())
    }

    /// Downloads the segments with which a recovery is expected to close the owner's log. The index and the prepared
    /// pages do not change, since the recovery may end the log earlier (S2). `replay_start` is that of the latest known
    /// checkpoint, of which the index of a lagging standby knows nothing.
    pub async fn download_tail(&self, predicted_log: &LogManifest, replay_start: LogPosition) -> Result<()> {
        let (archive, view) = (&self.archive, &self.index.read().view.clone());
        if Mutation::S2ApplyPredictedTail.is_active() {
            return self.advance_index(archive, &view.manifest.body, predicted_log).await;
        }
        let range = view.manifest.body.get_replay_ranges().last();
        let Some(range) = range.filter(|range| range.log_id == predicted_log.log_id) else { return Ok(()) };
        let (start_time, _guard) = (archive.get_monotonic_time(), archive.expedite_requests());
        let loaded_index = view.ranges[&range.epoch].log.archived_index;
        let segments = predicted_log.segments.iter().filter(|segment| {
            segment.last_batch > loaded_index
                && LogPosition { epoch: range.epoch, batch: segment.last_batch } >= replay_start
        });
        let downloads = segments.map(|segment| async move {
            let (runs, _) = Box::pin(archive.load_log_runs(&range, segment, &view.log_runs)).await?;
            download_log_runs(archive, &runs).await?;
            for (entity, _) in self.prepared_entities.lock().values() {
                runs.iter().for_each(|run| entity.start_merging(archive, run));
            }
            Ok::<_, ArchiveError>(())
        });
        try_join_all(downloads).await?;
        archive.record_phase("tail", self.partition, start_time);
        Ok(())
    }
}

async fn download_log_runs(archive: &Archive, runs: &[LogRun]) -> Result<()> {
    let ranges = plan_downloads(runs.iter().flat_map(|log_run| log_run.run.iterate_missing_blocks()));
    archive.download_ranges(ranges, &|| false).await.map(drop)
}
