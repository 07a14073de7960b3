//! The interfaces between partition ownership, the archive and the entity runtime.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;

use crate::{CommitLog, EntityKey, EntityMetadata, Epoch, LogId, PartitionId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    /// A later attempt may succeed.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
    /// An object is missing, or a sequence or checksum does not match.
    #[error("archived data is damaged: {0}")]
    Corrupt(String),
    /// The archive is intact but cannot serve the read, as when its commit has left the retention window.
    #[error("{0}")]
    Invalid(String),
}

/// Reads the pages of a large archived database on demand.
///
/// A caller never asks for a page that it has changed since the restore, so an implementation may read from
/// any later archived sequence.
pub trait PageSource: Send + Sync + 'static {
    /// Returns `(page_index, page)` for `page_index` (counted from 0) and for any neighbours that the same
    /// requests yield. The future can be polled on any thread, outside of an async runtime too.
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>>;

    /// Whether the pages are on the local disk already, so that fetching them ahead of their use gains nothing.
    fn is_local(&self) -> bool {
        false
    }

    /// Whether the source reads the page cache itself, so that keeping a copy of a page there gains nothing.
    fn is_cache(&self) -> bool {
        false
    }
}

#[derive(Clone)]
pub enum RestoredPages {
    /// The whole database file, verified against the rolling checksum.
    Complete(Bytes),
    OnDemand(Arc<dyn PageSource>),
}

#[derive(Clone)]
pub struct RestoredEntity {
    pub key: EntityKey,
    pub metadata: EntityMetadata,
    pub pages: RestoredPages,
}

pub type EntityFilter = Arc<dyn Fn(&EntityKey) -> bool + Send + Sync>;

/// Consecutive results of a listing. The stream ends after an error.
pub type EntityBatches = BoxStream<'static, Result<Vec<(EntityKey, EntityMetadata)>, RestoreError>>;

/// Each step can decode one entity, which is CPU-bound.
pub type RestoredEntities = Box<dyn Iterator<Item = Result<RestoredEntity, RestoreError>> + Send>;

/// See [`PartitionSource::pin_entity`].
pub type EntityPin = Box<dyn Send + Sync>;

/// The archived state of one owned partition. It advances as the owner's log is archived, so a cached
/// database may be dropped once `get_metadata` reports its sequence.
///
/// Memory has the metadata of *active* entities. That of a *dormant* entity or deleted name needs a read.
pub trait PartitionSource: Send + Sync + 'static {
    /// While the result exists, an entity that is not dormant does not become so, nor does its key store.
    fn pin_entity(&self, key: &EntityKey) -> EntityPin;

    /// Whether `get_metadata` may not know the pinned entity or its key store. That ends with a successful `load_metadata` or
    /// `restore_entity`, and can end with a failed one.
    fn is_dormant(&self, key: &EntityKey) -> bool;

    fn load_metadata(&self, key: &EntityKey) -> BoxFuture<'static, Result<(), RestoreError>>;

    /// Answers from memory. For a pinned entity that is not dormant, `None` means that none of its commits is archived, or
    /// that `key` is that of a cleared key store which the archive has forgotten.
    fn get_metadata(&self, key: &EntityKey) -> Option<EntityMetadata>;

    /// Visits the active entities and key stores. An entity with durable calls, staged pages or a due purge is active.
    fn visit_active_entities(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata));

    /// Visits only those of them that are key stores with pages, or have staged pages.
    fn visit_cleanup_candidates(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata));

    /// Yields the entities from `start` on in key order, without key stores. It can include deleted names, and names of
    /// other partitions with the default metadata, which only show how far the scan has come.
    fn stream_key_range(&self, start: Bound<EntityKey>) -> EntityBatches;

    /// Yields the entities whose due time is in `times_ms`, the active ones without a read. An error does not end the
    /// stream, and after damage it can include outdated commits. Both also hold for `stream_dormant_key_stores`.
    fn stream_due_entities(&self, times_ms: Range<u64>) -> EntityBatches;

    /// Yields the dormant key stores with pages whose commit time is in `times_ms`. Later, no key store with a time before the
    /// end of `times_ms` becomes dormant.
    fn stream_dormant_key_stores(&self, times_ms: Range<u64>) -> EntityBatches;

    /// Whether a restore of the entity would read only the local disk, and decompress at most `max_content_bytes`.
    fn is_entity_on_disk(&self, key: &EntityKey, max_content_bytes: u64) -> bool;

    /// Whether `visit_active_entities` would visit `key`. Unlike `is_dormant`, it does not depend on pins.
    fn is_active(&self, key: &EntityKey) -> bool;

    /// [`crate::KeyExpiry::floor_ms`] as of this owner's claim.
    fn get_key_floor_ms(&self) -> u64;

    /// The memory that `restore_entity` takes at its peak. It reads nothing.
    fn estimate_restore_bytes(&self, key: &EntityKey) -> u64 {
        self.get_metadata(key).map_or(0, |metadata| u64::from(metadata.page_count) * crate::PAGE_BYTES as u64)
    }

    /// Restores the latest archived sequence. An entity that was never written has no pages.
    fn restore_entity(&self, key: &EntityKey) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>>;

    /// Reads one page of the entity's latest archived commit, if that has it. Unlike `restore_entity`, it needs no pin.
    fn peek_page(
        &self,
        key: &EntityKey,
        page_index: u32,
    ) -> BoxFuture<'static, Result<Option<Bytes>, RestoreError>> {
        let restore = self.restore_entity(key);
        Box::pin(async move {
            Ok(match restore.await?.pages {
                RestoredPages::Complete(image) => {
                    image.chunks(crate::PAGE_BYTES).nth(page_index as usize).map(|page| image.slice_ref(page))
                }
                RestoredPages::OnDemand(source) => {
                    let pages = source.read_pages(page_index).await?;
                    pages.into_iter().find_map(|(index, page)| (index == page_index).then_some(page))
                }
            })
        })
    }

    /// Restores an archived `sequence` from the entity's history.
    fn restore_entity_at(
        &self,
        key: &EntityKey,
        sequence: crate::Sequence,
    ) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>>;

    /// How long a state stays in an entity's history after its next commit.
    fn get_retention(&self) -> Duration;

    /// Like `restore_entity`, on the calling thread. Returns `None` if that needs I/O or much CPU time.
    fn restore_cached_entity(&self, _key: &EntityKey) -> Option<Result<RestoredEntity, RestoreError>> {
        None
    }

    /// Like `restore_entity` for the first of `keys`, which are distinct, and for as many of the next as a few reads cover.
    /// That is cheapest if they are in the order of their hashes. It has a low priority, and fills no cache.
    fn restore_in_background(
        &self,
        keys: Vec<EntityKey>,
    ) -> BoxFuture<'static, Result<RestoredEntities, RestoreError>> {
        let restores = futures::future::join_all(keys.iter().map(|key| self.restore_entity(key)));
        Box::pin(async { Ok(Box::new(restores.await.into_iter()) as RestoredEntities) })
    }

    /// How long work that no call waits for should be postponed, because restores on demand are fast.
    fn get_prefetch_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Restores the active entities for which `is_needed` holds at their turn, with a few large reads. Each poll of the
    /// stream can decode one entity.
    fn prefetch_entities(
        &self,
        is_needed: EntityFilter,
    ) -> BoxStream<'static, Result<RestoredEntity, RestoreError>>;
}

/// A claimed partition, with the log that its claim named.
#[derive(Clone)]
pub struct OwnedPartition {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub log: Arc<dyn CommitLog>,
    pub source: Arc<dyn PartitionSource>,
}

/// The recent traffic of one owned partition.
#[derive(Clone, Debug, PartialEq)]
pub struct PartitionLoad {
    pub partition: PartitionId,
    pub calls_per_second: f64,
    /// The busiest entities with their calls per second, in descending order.
    pub hot_entities: Vec<(EntityKey, f64)>,
}

/// The recent use of the cores on which a host may run, by any process.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CpuUsage {
    pub busy_cores: f64,
    pub idle_cores: f64,
}

/// The use of a host's cores in about the last second. Steal time and pauses count as busy.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CpuLoad {
    pub core_count: f64,
    pub idle_cores: f64,
    /// The idle cores, and those that run threads of a low priority. None counts while calls are late.
    pub obtainable_cores: f64,
    /// The CPU time of the host's own process.
    pub process_cores: f64,
}

/// What became of a host's requests in about the last second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RequestRates {
    /// The entities that got their first commit.
    pub creations_per_second: f64,
    /// The requests that were refused because a queue was full or too slow.
    pub refusals_per_second: f64,
}

/// Serves the entities of the partitions that a node owns.
pub trait PartitionHost: Send + Sync + 'static {
    fn open_partition(&self, partition: OwnedPartition);

    /// Precedes an optional move. It waits for a second at most, while the partition is served as usual. Returns `false`
    /// if work is still running that the move could fail.
    fn wait_before_move(&self, _partition: PartitionId) -> BoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    /// Gives up a partition for a planned move (R1). Once the future is ready, every record of the partition
    /// is confirmed, and no further record will be appended and no read answered.
    fn close_partition(&self, partition: PartitionId) -> BoxFuture<'static, Result<(), crate::LogEnded>>;

    /// [`Self::close_partition`] for an optional move. Rather than fail a call, it returns `false`, and the partition is
    /// served as before.
    fn try_close_partition(
        &self,
        partition: PartitionId,
    ) -> BoxFuture<'static, Result<bool, crate::LogEnded>> {
        let closing = self.close_partition(partition);
        Box::pin(async { closing.await.map(|()| true) })
    }

    /// Drops every partition on `log_id` with all its cached and unconfirmed state (R3).
    fn discard_partitions(&self, log_id: LogId);

    fn get_partition_loads(&self) -> Vec<PartitionLoad>;

    /// How long the host keeps idempotency keys. `None` if it has none.
    fn get_key_lifetime_seconds(&self) -> Option<u64> {
        None
    }

    /// Tells the host, every few seconds, that a failover may give it `entity_count` more entities at any moment.
    fn prepare_for_takeover(&self, _entity_count: usize) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// All zero if the host does not measure it.
    fn get_cpu_usage(&self) -> CpuUsage {
        CpuUsage::default()
    }

    /// It follows a change sooner than [`Self::get_cpu_usage`]. All zero if the host does not measure it.
    fn get_cpu_load(&self) -> CpuLoad {
        CpuLoad::default()
    }

    fn get_request_rates(&self) -> RequestRates {
        RequestRates::default()
    }
}
