//! The partition of a snapshot's readers. Its log refuses every record, and its archive is empty.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::{BoxStream, empty};
use pindb_protocol::{
    AppendRefusal, CommitLog, ConfirmCallback, EntityBatches, EntityFilter, EntityKey, EntityMetadata,
    EntityPin, Epoch, LogEnded, LogId, LogRecord, OwnedPartition, PartitionId, PartitionSource,
    PlacementGroup, RestoreError, RestoredEntity, Sequence,
};

use crate::host::Host;
use crate::partition::Partition;

/// No partition is claimed at this epoch.
const SNAPSHOT_EPOCH: Epoch = Epoch(0);

struct Detached;

impl Partition {
    pub(super) fn for_snapshot(host: Arc<Host>) -> Arc<Self> {
        let partition = PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: 0 };
        let (log, source) = (Arc::new(Detached), Arc::new(Detached));
        let mut partition = Self::new(host, OwnedPartition { partition, epoch: SNAPSHOT_EPOCH, log, source });
        Arc::get_mut(&mut partition).expect("a new partition is not shared").is_snapshot = true;
        partition
    }
}

impl CommitLog for Detached {
    fn log_id(&self) -> LogId {
        LogId(0)
    }

    fn try_append(&self, _: LogRecord, _: Duration, _: ConfirmCallback) -> Result<Duration, AppendRefusal> {
        Err(LogEnded.into())
    }

    fn try_reserve(&self, _: &EntityKey, _: u64) -> bool {
        false
    }

    fn append_reserved(
        &self,
        _: LogRecord,
        _: u64,
        _: Duration,
        _: ConfirmCallback,
    ) -> Result<Duration, LogEnded> {
        Err(LogEnded)
    }

    fn check_admission(&self, _: &EntityKey) -> Result<(), AppendRefusal> {
        Err(LogEnded.into())
    }

    fn get_unconfirmed_bytes(&self, _: &EntityKey) -> u64 {
        0
    }

    fn has_lease(&self, _: Option<u64>) -> bool {
        false
    }

    fn get_quorum_age(&self) -> Option<Duration> {
        None
    }

    fn confirm_quorum(&self, _: ConfirmCallback) {
        unreachable!("the outputs of a snapshot's reader need no proof of ownership");
    }
}

fn refuse_restore<T: Send + 'static>() -> BoxFuture<'static, Result<T, RestoreError>> {
    Box::pin(ready(Err(RestoreError::Invalid("a snapshot has no archive".into()))))
}

impl PartitionSource for Detached {
    fn pin_entity(&self, _: &EntityKey) -> EntityPin {
        Box::new(())
    }

    fn is_dormant(&self, _: &EntityKey) -> bool {
        false
    }

    fn load_metadata(&self, _: &EntityKey) -> BoxFuture<'static, Result<(), RestoreError>> {
        refuse_restore()
    }

    fn get_metadata(&self, _: &EntityKey) -> Option<EntityMetadata> {
        None
    }

    fn visit_active_entities(&self, _: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {}

    fn visit_cleanup_candidates(&self, _: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {}

    fn stream_key_range(&self, _: Bound<EntityKey>) -> EntityBatches {
        Box::pin(empty())
    }

    fn stream_due_entities(&self, _: Range<u64>) -> EntityBatches {
        Box::pin(empty())
    }

    fn stream_dormant_key_stores(&self, _: Range<u64>) -> EntityBatches {
        Box::pin(empty())
    }

    fn is_entity_on_disk(&self, _: &EntityKey, _: u64) -> bool {
        false
    }

    fn is_active(&self, _: &EntityKey) -> bool {
        false
    }

    fn get_key_floor_ms(&self) -> u64 {
        0
    }

    fn restore_entity(&self, _: &EntityKey) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>> {
        refuse_restore()
    }

    fn restore_entity_at(
        &self,
        _: &EntityKey,
        _: Sequence,
    ) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>> {
        refuse_restore()
    }

    fn get_retention(&self) -> Duration {
        Duration::ZERO
    }

    fn prefetch_entities(&self, _: EntityFilter) -> BoxStream<'static, Result<RestoredEntity, RestoreError>> {
        Box::pin(empty())
    }
}
