//! The archived state of a partition that this node owns.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use pindb_executor::TaskScope;
use pindb_protocol::partition_manifest::{Ownership, PartitionManifest};
use pindb_protocol::{
    EntityFilter, EntityKey, EntityMetadata, LogManifest, PartitionId, PartitionSource, RestoreError,
    RestoredEntity,
};

use crate::Archive;
use crate::error::Result;
use crate::maintenance::maintain_partition;

use crate::restore::reader::PartitionReader;
use crate::restore::view::LogSource;
use crate::store::hedging::limit_restore_time;
use crate::store::read_cache::ReadMode;

/// For this long after a partition is opened, most of its entities are expected to be restored.
const BULK_RESTORE_PERIOD: Duration = Duration::from_secs(10);

/// Follows the segments that this process records, and checkpoints, compacts and collects the partition's
/// garbage until it is stopped or dropped.
pub struct PartitionArchive {
    reader: Arc<PartitionReader>,
    maintenance: TaskScope,
    bulk_restore_end_time: Duration,
}

impl Archive {
    /// Opens a partition that this node has claimed. `manifest` is the result of the claim. Each manifest in
    /// `known_logs` that covers one of its ranges saves a read.
    pub async fn open_partition(
        &self,
        manifest: &PartitionManifest,
        known_logs: &[LogManifest],
    ) -> Result<Arc<PartitionArchive>> {
        let start_time = self.get_monotonic_time();
        let partition =
            PartitionArchive::new(PartitionReader::open(self, manifest, LogSource::Known(known_logs)).await?);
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

    fn record_phase(&self, phase: &'static str, partition: PartitionId, start_time: Duration) {
        let duration = self.get_monotonic_time().saturating_sub(start_time);
        metrics::histogram!("pindb_archive_restore_phase_seconds", "phase" => phase).record(duration);
        tracing::debug!(phase, %partition, ?duration, "a phase of a partition's restore has ended");
    }
}

impl PartitionArchive {
    fn new(reader: Arc<PartitionReader>) -> Self {
        let period =
            if reader.state.read().entities.is_empty() { Duration::ZERO } else { BULK_RESTORE_PERIOD };
        Self {
            maintenance: reader.archive.shared.tasks.child(),
            bulk_restore_end_time: reader.archive.get_monotonic_time() + period,
            reader,
        }
    }

    /// Entities whose first commit is not archived yet are not counted.
    pub fn count_entities(&self) -> usize {
        self.reader.state.read().entities.len()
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
    fn get_metadata(&self, key: &EntityKey) -> Option<EntityMetadata> {
        self.reader.state.read().entities.get(key).map(|entity| entity.metadata)
    }

    fn visit_entities(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {
        self.reader.state.read().entities.iter().for_each(|(key, entity)| visitor(key, &entity.metadata));
    }

    fn restore_entity(&self, key: &EntityKey) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>> {
        let (reader, keys) = (self.reader.clone(), [key.clone()]);
        let archive = &self.reader.archive;
        let mode = if self.is_in_bulk_restore() { ReadMode::Requested } else { ReadMode::Direct };
        let restore = archive.spawn_operation(limit_restore_time(async move {
            reader.restore_entities(&keys, mode).await?.remove(0)
        }));
        Box::pin(restore.err_into())
    }

    fn is_in_bulk_restore(&self) -> bool {
        self.reader.archive.get_monotonic_time() < self.bulk_restore_end_time
    }

    fn restore_cached_entity(&self, key: &EntityKey) -> Option<Result<RestoredEntity, RestoreError>> {
        Some(self.reader.restore_cached_entity(key)?.map_err(Into::into))
    }

    fn prefetch_entities(
        &self,
        is_needed: EntityFilter,
    ) -> BoxStream<'static, Result<RestoredEntity, RestoreError>> {
        self.maintenance.to_background_scope().spawn(self.reader.clone().fill_read_cache());
        let (reader, start_time) = (self.reader.clone(), self.reader.archive.get_monotonic_time());
        let end = stream::once(async move {
            reader.archive.record_phase("prefetch", reader.partition, start_time);
            reader.release_read_cache().await;
            stream::empty()
        });
        self.reader.clone().stream_entities(is_needed).chain(end.flatten()).err_into().boxed()
    }
}
