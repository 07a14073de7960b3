//! Bringing databases from the archive into the cache: one at a time on request, and all of a new partition.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use pindb_executor::Group;
use pindb_flow_control::MemoryBudget;
use pindb_protocol::{EntityKey, EntityMetadata, RestoreError, RestoredEntity, RestoredPages};
use pindb_storage::Database;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::administration::explain_refused_deletion;
use crate::host::Host;
use crate::idempotency::RestoredKeys;
use crate::job::{Job, RequestJob};
use crate::page_fault_permit::PageFaultPermit;
use crate::partition::Partition;
use crate::purge::MAX_CONCURRENT_PURGES;
use crate::restore_queue::{MAX_RESTORES, MAX_RESTORES_DURING_PREFETCH, RestoreTarget};
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode, Operation};

/// An entity with this many waiting jobs is restored without a permit, and ahead of other activations.
pub(crate) const BUSY_JOB_COUNT: usize = 8;
/// With fewer idle cores than this, a prefetch pauses while first calls wait. Its own priority is low, but it also
/// makes the cache spill. It resumes before the archive's read cache expires.
const MIN_PREFETCH_IDLE_CORES: f64 = 2.0;
const MAX_PREFETCH_PAUSE: Duration = Duration::from_secs(3);
const PREFETCH_PAUSE_STEP: Duration = Duration::from_millis(100);
/// A page-in leaves this much CPU time to the calls of other entities (journal/archive-interference.md).
const PAGE_IN_RESERVED_CORES: f64 = 0.5;
const PAGE_IN_READS_PER_IDLE_CORE: f64 = 32.0;
/// The pages that a typical entity's first call brings into the cache.
const PREFAULTED_BYTES_PER_ENTITY: u64 = 64 << 10;
/// First calls take a few seconds to fill this much.
const MAX_PREFAULTED_BYTES: u64 = 384 << 20;

/// Host-wide bounds on activation that no request waits for.
pub(crate) struct BackgroundActivation {
    /// Prefetched databases that wait for a worker.
    installs: Arc<Semaphore>,
    /// Large databases whose remaining pages are being fetched.
    page_ins: Semaphore,
    /// Entities whose purge is running.
    pub purges: Arc<Semaphore>,
}

impl Default for BackgroundActivation {
    fn default() -> Self {
        Self {
            installs: Arc::new(Semaphore::new(256)),
            page_ins: Semaphore::new(2),
            purges: Arc::new(Semaphore::new(MAX_CONCURRENT_PURGES)),
        }
    }
}

/// A restored database in the page cache, which no entity uses yet.
pub(crate) struct CachedCopy {
    key: EntityKey,
    metadata: EntityMetadata,
    database: Database,
    /// Whether some of the pages are not on this host yet.
    needs_page_in: bool,
}

impl CachedCopy {
    fn new(host: &Host, restored: &RestoredEntity) -> Result<Self, CallError> {
        Ok(Self {
            key: restored.key.clone(),
            metadata: restored.metadata,
            database: match restored.metadata.page_count {
                0 => host.storage.create_empty(),
                _ => host.storage.install(restored)?,
            },
            needs_page_in: matches!(&restored.pages, RestoredPages::OnDemand(source) if !source.is_local()),
        })
    }
}

/// Each permit bounds the memory of the results that wait for a worker.
pub(crate) enum Restore {
    Requested(Result<RestoredEntity, RestoreError>, OwnedSemaphorePermit),
    Prefetched(CachedCopy, OwnedSemaphorePermit),
    Keys(RestoredKeys, OwnedSemaphorePermit),
    /// It restores nothing, but lets the entity fetch pages on demand.
    PageFaultPermit(OwnedSemaphorePermit),
}

/// Fills the cache with a new partition's databases while it has room, at a low CPU priority. Those on the local disk are
/// left out.
pub(crate) async fn prefetch_partition(partition: Arc<Partition>) {
    let delay = partition.owned.source.get_prefetch_delay();
    // The partition starts with `MAX_RESTORES_DURING_PREFETCH` permits. It gets the others after the prefetch, or at
    // once if that is delayed.
    let mut withheld_count = MAX_RESTORES - MAX_RESTORES_DURING_PREFETCH;
    if !delay.is_zero() {
        partition.restores.permits.add_permits(std::mem::take(&mut withheld_count));
    }
    tokio::time::sleep(delay).await;
    _ = partition.tasks.to_background_scope().spawn(install_entities(partition.clone())).await;
    partition.restores.permits.add_permits(withheld_count);
}

/// Keeps resident memory free for the first calls to `entity_count` entities. In a virtual machine, the first touch
/// of a page costs more than restoring it does (journal/standbys.md).
pub(crate) async fn prefault_cache(host: Arc<Host>, entity_count: usize) {
    let byte_count = (entity_count as u64 * PREFAULTED_BYTES_PER_ENTITY).min(MAX_PREFAULTED_BYTES);
    let storage = host.storage.clone();
    host.tasks.to_background_scope().run_blocking(move || storage.prefault_memory(byte_count)).await;
}

fn is_competing_with_calls(host: &Host) -> bool {
    let idle_cores = host.cpu_usage.lock().idle_cores;
    idle_cores < MIN_PREFETCH_IDLE_CORES
        && host.scheduler.count_waiting_tasks(Group::Activation) >= BUSY_JOB_COUNT
}

async fn install_entities(partition: Arc<Partition>) {
    let (host, filtered_partition) = (&partition.host, partition.clone());
    let is_needed = move |key: &EntityKey| {
        let is_uncached = |slot: Arc<Slot>| slot.state.try_lock().is_none_or(|state| state.stored.is_none());
        !key.is_key_store()
            && filtered_partition
                .owned
                .source
                .get_metadata(key)
                .is_some_and(|metadata| metadata.page_count > 0)
            && !filtered_partition.owned.source.is_entity_on_disk(key, u64::MAX)
            && filtered_partition.get_slot(key).is_ok_and(is_uncached)
    };
    let mut entities = partition.owned.source.prefetch_entities(Arc::new(is_needed));
    let pause_end_time = Instant::now() + MAX_PREFETCH_PAUSE;
    // Beyond this, idle databases would be dropped as fast as they are installed.
    let max_memory_bytes = (host.config.get_cache_mib() << 20) * 2 / 3;
    while host.storage.get_excess_bytes() == 0 && host.storage.get_usage().memory_bytes < max_memory_bytes {
        while Instant::now() < pause_end_time && is_competing_with_calls(host) {
            tokio::time::sleep(PREFETCH_PAUSE_STEP).await;
        }
        let Some(result) = entities.next().await else { return };
        match result.map_err(CallError::from).and_then(|restored| CachedCopy::new(host, &restored)) {
            Ok(copy) if copy.metadata.page_count == 0 => {}
            Ok(copy) => {
                let permit = host.activation.installs.clone().acquire_owned().await;
                let (Ok(permit), Ok(slot)) = (permit, partition.get_slot(&copy.key)) else { return };
                // Only an entity with waiting jobs needs a worker.
                match slot.state.try_lock().filter(|state| !state.is_restoring) {
                    Some(mut state) => state.finish_restore(&slot, Restore::Prefetched(copy, permit)),
                    None => slot.enqueue(Job::Restored(Box::new(Restore::Prefetched(copy, permit)))),
                }
            }
            // The entity's first request restores it by itself, and reports the error if it persists.
            Err(error) => {
                tracing::debug!(partition = %partition.owned.partition, %error, "a prefetch failed")
            }
        }
    }
}

/// The concurrent reads with which the database of `key` may be paged in. A busy entity has no limit, because its backlog
/// grows with each page fault.
fn compute_page_in_concurrency(partition: &Arc<Partition>, key: &EntityKey) -> usize {
    let request_bytes = partition.get_slot(key).map_or(0, |slot| slot.request_bytes.load(Ordering::Relaxed));
    if request_bytes >= BUSY_JOB_COUNT * MemoryBudget::REQUEST_OVERHEAD_BYTES {
        return usize::MAX;
    }
    ((partition.host.cpu_usage.lock().idle_cores - PAGE_IN_RESERVED_CORES) * PAGE_IN_READS_PER_IDLE_CORE)
        as usize
}

async fn page_in_database(partition: Arc<Partition>, key: EntityKey, database: Database) {
    tokio::time::sleep(partition.owned.source.get_prefetch_delay()).await;
    let host = partition.host.clone();
    let _permit = host.activation.page_ins.acquire().await;
    let paged_key = key.clone();
    let page_in = move || {
        let should_continue = || !partition.is_closed() && partition.host.storage.get_excess_bytes() == 0;
        database.page_in(&should_continue, &|| compute_page_in_concurrency(&partition, &paged_key))
    };
    match host.tasks.to_background_scope().run_blocking(page_in).await {
        Ok(()) => tracing::debug!(entity = %key, "paged in a database"),
        Err(error) => tracing::debug!(entity = %key, %error, "the remaining pages will be fetched on demand"),
    }
}

impl Slot {
    /// Reads the state of an entity that has no cached database, and tells the output gate that it is durable. Returns `None`
    /// for a dormant entity.
    pub fn load_archived_metadata(&self) -> Option<EntityMetadata> {
        let source = &self.partition.owned.source;
        let metadata =
            (!source.is_dormant(&self.key)).then(|| source.get_metadata(&self.key).unwrap_or_default())?;
        self.advance_gate(Ok(()), |gate| gate.confirm_commit(metadata));
        Some(metadata)
    }
}

impl EntityState {
    /// Makes the database available, or starts to restore it.
    pub fn activate(&mut self, slot: &Arc<Slot>) {
        if self
            .stored
            .as_ref()
            .is_some_and(|stored| stored.database.is_damaged() || slot.keys.lock().is_damaged())
        {
            self.try_drop_database(slot);
        }
        if self.stored.is_some() || self.is_restoring {
            return self.restore_keys(slot);
        }
        let metadata = slot.load_archived_metadata();
        if let Some(metadata) = metadata.filter(|metadata| metadata.page_count == 0) {
            self.stored = Some(StoredEntity::new(slot.get_host().storage.create_empty(), metadata));
            return self.restore_keys(slot);
        }
        // After a failure here, the restore below reports the error.
        let restored = metadata.and_then(|_| slot.partition.owned.source.restore_cached_entity(&slot.key));
        if restored.is_none_or(|result| self.install_restored(slot, result).is_err()) {
            self.is_restoring = true;
            slot.request_restore(RestoreTarget::Database);
        }
        self.restore_keys(slot);
    }

    fn restore_keys(&mut self, slot: &Arc<Slot>) {
        if let Some(stored) = self.stored.as_ref().filter(|_| !self.is_restoring) {
            self.is_restoring = slot.keys.lock().start_restore(slot, &stored.metadata);
        }
    }

    /// Fails the deferred jobs of an entity whose database cannot be restored, except for a forced deletion.
    fn fail_restore(&mut self, slot: &Arc<Slot>, error: &CallError) {
        tracing::error!(entity = %slot.key, %error, "cannot restore the entity");
        slot.get_host().metrics.restore_failures.increment(1);
        (self.is_restoring, *slot.queued_restore.lock()) = (false, None);
        for job in std::mem::take(&mut self.deferred_jobs) {
            match job {
                // A forced deletion has succeeded.
                job if self.stored.is_some() => self.deferred_jobs.push_back(job),
                Job::Request(RequestJob { operation: Operation::DeleteDamaged, responder, .. })
                    if error.is_damage() =>
                {
                    let next_job = self.delete_unrestorable_entity(slot, responder, error);
                    self.deferred_jobs.extend(next_job);
                }
                Job::Request(RequestJob { operation: Operation::Delete, .. }) if error.is_damage() => {
                    job.refuse(&explain_refused_deletion(error));
                }
                job => self.refuse_or_repeat_job(slot, job, error),
            }
        }
    }

    fn end_restore(&mut self) {
        self.is_restoring = false;
        self.record_restore_end();
    }

    fn record_restore_end(&self) {
        for responder in self.deferred_jobs.iter().filter_map(Job::get_responder) {
            responder.get_clock().end_restore();
        }
    }

    pub fn finish_restore(&mut self, slot: &Arc<Slot>, restore: Restore) {
        match restore {
            Restore::Keys(restored, _permit) if self.is_restoring => {
                self.end_restore();
                let result = slot.keys.lock().finish_restore(slot, &self.get_stored().metadata, restored);
                let Err(error) = result else { return self.restore_keys(slot) };
                for job in std::mem::take(&mut self.deferred_jobs) {
                    if job.needs_database() {
                        self.refuse_or_repeat_job(slot, job, &error)
                    } else {
                        self.deferred_jobs.push_back(job)
                    }
                }
            }
            Restore::Prefetched(copy, _permit) if self.stored.is_none() => _ = self.install_copy(slot, copy),
            // The prefetch may have overtaken this restore, and `is_restoring` may now stand for a read of deleted keys.
            Restore::Requested(result, _permit) if self.is_restoring && self.stored.is_none() => {
                if let Err(error) = self.install_restored(slot, result) {
                    self.fail_restore(slot, &error);
                }
            }
            Restore::PageFaultPermit(permit) => {
                self.page_fault_permit = PageFaultPermit::Held(Box::new(permit));
                self.record_restore_end();
            }
            _ => {}
        }
    }

    fn install_restored(
        &mut self,
        slot: &Slot,
        result: Result<RestoredEntity, RestoreError>,
    ) -> Result<(), CallError> {
        self.install_copy(slot, CachedCopy::new(slot.get_host(), &result?)?)
    }

    fn install_copy(&mut self, slot: &Slot, copy: CachedCopy) -> Result<(), CallError> {
        // While this copy was being read, the entity may have been activated, written, archived and dropped.
        let archived_sequence = slot.load_archived_metadata().map(|metadata| metadata.sequence);
        if archived_sequence != Some(copy.metadata.sequence) {
            let message = format!(
                "sequence {} was restored, but {archived_sequence:?} is archived",
                copy.metadata.sequence
            );
            return Err(CallError::not_applied(ErrorCode::Unavailable, message));
        }
        if copy.needs_page_in {
            slot.partition.tasks.spawn(page_in_database(
                slot.partition.clone(),
                copy.key,
                copy.database.clone(),
            ));
        }
        slot.commit_feed.lock().set_database(&copy.database, copy.metadata);
        self.stored = Some(StoredEntity::new(copy.database, copy.metadata));
        self.end_restore();
        *slot.queued_restore.lock() = None;
        Ok(())
    }
}
