//! Restores every database whole. A page fault blocks its worker thread until the read ends, and a simulation has no other
//! thread that could run that read. It also reports the archived commits that the runtime reads to the checker.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use pindb_protocol::{
    EntityBatches, EntityFilter, EntityKey, EntityMetadata, EntityPin, PartitionSource, RestoreError,
    RestoredEntity, RestoredPages, Sequence,
};

use crate::Simulator;
use crate::database::Database;

type RestoreResult = Result<RestoredEntity, RestoreError>;

pub(super) struct CompleteSource(pub Arc<dyn PartitionSource>, pub Arc<Simulator>);

impl CompleteSource {
    /// The checker learns of a dormant entity's commit in no other way if only a recovery has made it durable.
    fn create_recorder(&self) -> impl Fn(&RestoredEntity) + use<> {
        let simulator = self.1.clone();
        move |entity| simulator.calls.lock().record_durable_commit(&entity.key, entity.metadata.sequence)
    }
}

/// The runtime discards the result if the entity is written meanwhile, since its sequence is then outdated.
async fn read_all_pages(entity: RestoredEntity) -> RestoreResult {
    if matches!(entity.pages, RestoredPages::Complete(_)) {
        return Ok(entity);
    }
    let (key, metadata) = (entity.key.clone(), entity.metadata);
    let image = Database::load(entity).await.map_err(|(_, error)| error)?.into_image();
    Ok(RestoredEntity { key, metadata, pages: RestoredPages::Complete(image) })
}

impl PartitionSource for CompleteSource {
    fn restore_entity(&self, key: &EntityKey) -> BoxFuture<'static, RestoreResult> {
        self.0.restore_entity(key).inspect_ok(self.create_recorder()).and_then(read_all_pages).boxed()
    }

    fn restore_entity_at(&self, key: &EntityKey, sequence: Sequence) -> BoxFuture<'static, RestoreResult> {
        self.0.restore_entity_at(key, sequence).and_then(read_all_pages).boxed()
    }

    fn restore_cached_entity(&self, key: &EntityKey) -> Option<RestoreResult> {
        let result = self.0.restore_cached_entity(key);
        result.iter().flatten().for_each(self.create_recorder());
        result
            .filter(|result| !matches!(result, Ok(RestoredEntity { pages: RestoredPages::OnDemand(_), .. })))
    }

    fn prefetch_entities(&self, is_needed: EntityFilter) -> BoxStream<'static, RestoreResult> {
        self.0
            .prefetch_entities(is_needed)
            .inspect_ok(self.create_recorder())
            .and_then(read_all_pages)
            .boxed()
    }

    fn pin_entity(&self, key: &EntityKey) -> EntityPin {
        self.0.pin_entity(key)
    }

    fn is_dormant(&self, key: &EntityKey) -> bool {
        self.0.is_dormant(key)
    }

    fn load_metadata(&self, key: &EntityKey) -> BoxFuture<'static, Result<(), RestoreError>> {
        self.0.load_metadata(key)
    }

    fn get_metadata(&self, key: &EntityKey) -> Option<EntityMetadata> {
        let metadata = self.0.get_metadata(key)?;
        self.1.calls.lock().record_durable_commit(key, metadata.sequence);
        Some(metadata)
    }

    fn visit_active_entities(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {
        self.0.visit_active_entities(visitor);
    }

    fn visit_cleanup_candidates(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {
        self.0.visit_cleanup_candidates(visitor);
    }

    fn stream_key_range(&self, start: Bound<EntityKey>) -> EntityBatches {
        self.0.stream_key_range(start)
    }

    fn stream_due_entities(&self, times_ms: Range<u64>) -> EntityBatches {
        self.0.stream_due_entities(times_ms)
    }

    fn stream_dormant_key_stores(&self, times_ms: Range<u64>) -> EntityBatches {
        self.0.stream_dormant_key_stores(times_ms)
    }

    fn is_entity_on_disk(&self, key: &EntityKey, max_content_bytes: u64) -> bool {
        self.0.is_entity_on_disk(key, max_content_bytes)
    }

    fn is_active(&self, key: &EntityKey) -> bool {
        self.0.is_active(key)
    }

    fn get_key_floor_ms(&self) -> u64 {
        self.0.get_key_floor_ms()
    }

    fn get_retention(&self) -> Duration {
        self.0.get_retention()
    }

    fn get_prefetch_delay(&self) -> Duration {
        self.0.get_prefetch_delay()
    }
}
