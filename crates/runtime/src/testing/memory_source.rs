//! An archive that replays records into whole database images and verifies each of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pindb_protocol::page_delta::{apply_deltas, verify_image};
use pindb_protocol::{
    EntityBatches, EntityFilter, EntityKey, EntityMetadata, EntityPin, KeyExpiry, KeyLifetime, LogRecord,
    PAGE_BYTES, PageSource, PartitionSource, RestoreError, RestoredEntity, RestoredPages, Sequence,
};

#[derive(Default)]
struct SourceState {
    entities: BTreeMap<EntityKey, (EntityMetadata, Vec<u8>)>,
    /// The state before each commit that leaves its entity without a database.
    deleted_entities: BTreeMap<(EntityKey, Sequence), RestoredEntity>,
    /// The sequence of each key's latest record, even if `entities` has forgotten that key.
    sequences: BTreeMap<EntityKey, Sequence>,
    /// The keys of `entities` whose metadata needs a read.
    dormant_keys: BTreeSet<EntityKey>,
    /// For each pinned entity, whether its metadata was loaded.
    pins: BTreeMap<EntityKey, Weak<Mutex<bool>>>,
    error: Option<RestoreError>,
    key_expiry: KeyExpiry,
    restore_count: usize,
    listed_batch_count: Arc<AtomicUsize>,
    has_disk_cache: bool,
    prefetch_delay: Duration,
    retention: Option<Duration>,
    restore_delay: Option<Duration>,
    has_pages_on_demand: bool,
    page_read_hook: Arc<Mutex<Option<PageReadHook>>>,
}

type PageReadHook = Arc<dyn Fn() -> Result<(), RestoreError> + Send + Sync>;

struct ImagePages(Bytes, Arc<Mutex<Option<PageReadHook>>>);

impl PageSource for ImagePages {
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>> {
        let hook = self.1.lock().clone();
        if let Some(Err(error)) = hook.map(|hook| hook()) {
            return ready(Err(error)).boxed();
        }
        let page = self.0.chunks(PAGE_BYTES).nth(page_index as usize);
        ready(Ok(Vec::from_iter(page.map(|page| (page_index, self.0.slice_ref(page)))))).boxed()
    }
}

impl SourceState {
    fn is_unknown(&self, key: &EntityKey) -> bool {
        let pin = self.pins.get(&key.to_entity()).and_then(Weak::upgrade);
        self.dormant_keys.contains(key) && pin.is_none_or(|is_loaded| !*is_loaded.lock())
    }

    fn mark_loaded(&self, key: &EntityKey) {
        if let Some(is_loaded) = self.pins.get(&key.to_entity()).and_then(Weak::upgrade) {
            *is_loaded.lock() |= self.error.is_none();
        }
    }

    /// Yields batches of two, and fails if one of the entities needs a read that does.
    fn stream_entities(&self, is_selected: impl Fn(&EntityKey, &EntityMetadata) -> bool) -> EntityBatches {
        let entities = self.entities.iter().map(|(key, (metadata, _))| (key.clone(), *metadata));
        let entities = Vec::from_iter(entities.filter(|(key, metadata)| is_selected(key, metadata)));
        let batches = entities.chunks(2).map(|batch| match &self.error {
            Some(error) if batch.iter().any(|entity| self.dormant_keys.contains(&entity.0)) => {
                Err(error.clone())
            }
            _ => Ok(batch.to_vec()),
        });
        stream::iter(Vec::from_iter(batches)).boxed()
    }

    fn delay_result<T: Send + 'static>(&self, result: T) -> BoxFuture<'static, T> {
        match self.restore_delay {
            Some(delay) => tokio::time::sleep(delay).map(|()| result).boxed(),
            None => ready(result).boxed(),
        }
    }

    fn restore(&self, key: &EntityKey) -> Result<RestoredEntity, RestoreError> {
        self.error.clone().map_or(Ok(()), Err)?;
        let (metadata, image) = self.entities.get(key).cloned().unwrap_or_default();
        verify_image(&image, metadata.checksum).expect("the image must have the recorded checksum");
        let pages = match self.has_pages_on_demand {
            true => RestoredPages::OnDemand(Arc::new(ImagePages(image.into(), self.page_read_hook.clone()))),
            false => RestoredPages::Complete(image.into()),
        };
        Ok(RestoredEntity { key: key.clone(), metadata, pages })
    }
}

#[derive(Default)]
pub struct MemorySource(Mutex<SourceState>);

impl MemorySource {
    pub fn apply_record(&self, record: &LogRecord) {
        let mut state = self.0.lock();
        if !record.metadata.exists()
            && let Ok(entity) = state.restore(&record.key)
        {
            state.deleted_entities.insert((record.key.clone(), entity.metadata.sequence), entity);
        }
        let previous =
            state.sequences.insert(record.key.clone(), record.metadata.sequence).unwrap_or_default();
        assert!(record.metadata.can_follow(&record.key, previous), "{} has a gap in its records", record.key);
        state.dormant_keys.remove(&record.key);
        let (metadata, image) = state.entities.entry(record.key.clone()).or_default();
        apply_deltas(image, &record.deltas, record.metadata.page_count).expect("the deltas must apply");
        *metadata = record.metadata;
    }

    /// Does what a claim does to the partition manifest.
    pub fn record_claim(&self, lifetime: KeyLifetime) {
        self.0.lock().key_expiry.record_claim(lifetime);
    }

    /// Does what a full compaction of the real archive does.
    pub fn forget_cleared_key_stores(&self) {
        self.0.lock().entities.retain(|key, (metadata, _)| !metadata.clears_key_store(key));
    }

    /// Makes every entity and key store dormant.
    pub fn demote_entities(&self) {
        let state = &mut *self.0.lock();
        for key in state.entities.keys() {
            if !state.dormant_keys.contains(key) {
                state.mark_loaded(key);
            }
        }
        state.dormant_keys.extend(state.entities.keys().cloned());
    }

    /// Makes every restore fail with `error`.
    pub fn set_error(&self, error: Option<RestoreError>) {
        self.0.lock().error = error;
    }

    /// Makes every entity count as being on the local disk.
    pub fn enable_disk_cache(&self) {
        self.0.lock().has_disk_cache = true;
    }

    /// Makes every restore return its pages on demand, as the archive does for a large database.
    pub fn enable_pages_on_demand(&self) {
        self.0.lock().has_pages_on_demand = true;
    }

    /// Runs `hook` before each on-demand page read, which it can delay or fail.
    pub fn set_page_read_hook(&self, hook: impl Fn() -> Result<(), RestoreError> + Send + Sync + 'static) {
        *self.0.lock().page_read_hook.lock() = Some(Arc::new(hook));
    }

    /// Delays the background reads of databases and their pages by `delay`.
    pub fn set_prefetch_delay(&self, delay: Duration) {
        self.0.lock().prefetch_delay = delay;
    }

    /// Delays the result of each later restore of a single entity by `delay`.
    pub fn set_restore_delay(&self, delay: Duration) {
        self.0.lock().restore_delay = Some(delay);
    }

    /// Sets the reported retention. Only [`Self::delete_history`] removes states.
    pub fn set_retention(&self, retention: Duration) {
        self.0.lock().retention = Some(retention);
    }

    pub fn delete_history(&self) {
        self.0.lock().deleted_entities.clear();
    }

    /// The number of batches that were taken from `stream_key_range`.
    pub fn get_listed_batch_count(&self) -> usize {
        self.0.lock().listed_batch_count.load(Ordering::Relaxed)
    }

    /// The number of single entities that were requested.
    pub fn get_restore_count(&self) -> usize {
        self.0.lock().restore_count
    }
}

impl PartitionSource for MemorySource {
    fn pin_entity(&self, key: &EntityKey) -> EntityPin {
        let mut state = self.0.lock();
        let pin = state.pins.get(key).and_then(Weak::upgrade).unwrap_or_default();
        state.pins.insert(key.clone(), Arc::downgrade(&pin));
        Box::new(pin)
    }

    fn is_dormant(&self, key: &EntityKey) -> bool {
        let state = self.0.lock();
        state.is_unknown(key) || state.is_unknown(&key.to_key_store())
    }

    fn load_metadata(&self, key: &EntityKey) -> BoxFuture<'static, Result<(), RestoreError>> {
        let state = self.0.lock();
        state.mark_loaded(key);
        state.delay_result(state.error.clone().map_or(Ok(()), Err))
    }

    fn get_metadata(&self, key: &EntityKey) -> Option<EntityMetadata> {
        let state = self.0.lock();
        state.entities.get(key).filter(|_| !state.is_unknown(key)).map(|(metadata, _)| *metadata)
    }

    fn visit_active_entities(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {
        let state = self.0.lock();
        let active = state.entities.iter().filter(|(key, _)| !state.dormant_keys.contains(key));
        active.for_each(|(key, (metadata, _))| visitor(key, metadata));
    }

    fn visit_cleanup_candidates(&self, visitor: &mut dyn FnMut(&EntityKey, &EntityMetadata)) {
        self.visit_active_entities(visitor);
    }

    fn stream_key_range(&self, start: Bound<EntityKey>) -> EntityBatches {
        let (keys, state) = ((start, Bound::Unbounded), self.0.lock());
        let batch_count = state.listed_batch_count.clone();
        state
            .stream_entities(|key, _| !key.is_key_store() && std::ops::RangeBounds::contains(&keys, key))
            .inspect(move |_| _ = batch_count.fetch_add(1, Ordering::Relaxed))
            .boxed()
    }

    fn stream_due_entities(&self, times_ms: Range<u64>) -> EntityBatches {
        self.0.lock().stream_entities(|key, metadata| {
            !key.is_key_store() && metadata.list_wakeup_times_ms().any(|time_ms| times_ms.contains(&time_ms))
        })
    }

    fn stream_dormant_key_stores(&self, times_ms: Range<u64>) -> EntityBatches {
        let state = self.0.lock();
        state.stream_entities(|key, metadata| {
            key.is_key_store()
                && state.dormant_keys.contains(key)
                && metadata.page_count > 0
                && times_ms.contains(&metadata.commit_time_ms)
        })
    }

    fn is_entity_on_disk(&self, _: &EntityKey, _: u64) -> bool {
        self.0.lock().has_disk_cache
    }

    fn is_active(&self, key: &EntityKey) -> bool {
        let state = self.0.lock();
        state.entities.contains_key(key) && !state.dormant_keys.contains(key)
    }

    fn get_key_floor_ms(&self) -> u64 {
        self.0.lock().key_expiry.floor_ms
    }

    fn restore_entity(&self, key: &EntityKey) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>> {
        let mut state = self.0.lock();
        state.restore_count += 1;
        state.mark_loaded(key);
        state.delay_result(state.restore(key))
    }

    fn restore_entity_at(
        &self,
        key: &EntityKey,
        sequence: Sequence,
    ) -> BoxFuture<'static, Result<RestoredEntity, RestoreError>> {
        let state = self.0.lock();
        let result = state.restore(key).and_then(|latest| {
            let entity = state.deleted_entities.get(&(key.clone(), sequence)).cloned().unwrap_or(latest);
            (entity.metadata.sequence == sequence)
                .then_some(entity)
                .ok_or_else(|| RestoreError::Invalid(format!("sequence {sequence} is not retained")))
        });
        state.delay_result(result)
    }

    fn get_retention(&self) -> Duration {
        self.0.lock().retention.unwrap_or(Duration::MAX)
    }

    fn get_prefetch_delay(&self) -> Duration {
        self.0.lock().prefetch_delay
    }

    fn prefetch_entities(
        &self,
        is_needed: EntityFilter,
    ) -> BoxStream<'static, Result<RestoredEntity, RestoreError>> {
        let mut keys = Vec::new();
        self.visit_active_entities(&mut |key, _| keys.push(key.clone()));
        keys.retain(|key| is_needed(key));
        let state = self.0.lock();
        stream::iter(Vec::from_iter(keys.iter().map(|key| state.restore(key)))).boxed()
    }
}
