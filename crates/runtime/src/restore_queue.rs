//! Admits the restores that jobs wait for. See docs/overload.md#restores.
//!
//! A restore takes a permit of its partition, and then its share of the host's restore memory. Each [`RestorePriority`]
//! that it reaches starts another task, and the first task that is admitted performs it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{EntityKey, Mutation, Sequence};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::activation::{BUSY_JOB_COUNT, Restore};
use crate::idempotency::restore_keys;
use crate::job::Job;
use crate::page_fault_permit::create_page_fault_permits;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::{CallError, HostConfig};

/// Restores of single entities in one partition while its prefetch runs. If every entity is called at once, the
/// prefetch serves most of them sooner than a request for each would, and within the object store's request limit.
pub(crate) const MAX_RESTORES_DURING_PREFETCH: usize = 4;
pub(crate) const MAX_RESTORES: usize = 32;
const MAX_BACKGROUND_RESTORES: usize = MAX_RESTORES / 2;
const MIN_RESTORE_MEMORY_MIB: u64 = 64;

/// The memory of the host's restores, from their first read until their entity has installed the result.
pub(crate) struct RestoreMemory {
    object_store_pool: MemoryPool,
    /// For restores that read only the local disk, which must not wait for a stalled object store.
    disk_pool: MemoryPool,
    /// For the threads that wait for the pages which a restore has left in the object store.
    pub page_fault_permits: Arc<Semaphore>,
}

impl RestoreMemory {
    pub fn new(config: &HostConfig) -> Self {
        let capacity_mib = (config.get_cache_mib() / 4).max(MIN_RESTORE_MEMORY_MIB);
        Self {
            object_store_pool: MemoryPool::new(capacity_mib),
            disk_pool: MemoryPool::new(capacity_mib / 2),
            page_fault_permits: create_page_fault_permits(config),
        }
    }
}

/// A permit is 1 KiB.
struct MemoryPool {
    permits: Arc<Semaphore>,
    capacity_kib: u32,
}

impl MemoryPool {
    fn new(capacity_mib: u64) -> Self {
        let capacity_kib = u32::try_from(capacity_mib << 10).unwrap_or(u32::MAX);
        Self { permits: Arc::new(Semaphore::new(capacity_kib as usize)), capacity_kib }
    }

    /// A restore that exceeds the capacity runs alone.
    async fn reserve_bytes(&self, estimate_bytes: impl Fn() -> u64) -> OwnedSemaphorePermit {
        let estimate_kib = || estimate_bytes().div_ceil(1 << 10).min(self.capacity_kib.into()) as u32;
        let mut permit = match self.permits.clone().try_acquire_many_owned(estimate_kib()) {
            Ok(permit) => return permit,
            Err(_) => self.permits.clone().acquire_many_owned(estimate_kib()).await,
        }
        .expect("the semaphore is never closed");
        // An index that has been loaded meanwhile lowers the estimate.
        drop(permit.split(permit.num_permits().saturating_sub(estimate_kib() as usize)));
        permit
    }
}

/// The restores of one partition.
pub(crate) struct RestoreQueue {
    pub permits: Semaphore,
    /// Taken before `permits`, so that a backlog of alarms or message timers waits here, and not ahead of calls.
    background_permits: Semaphore,
    latest_duration: Mutex<Duration>,
}

impl Default for RestoreQueue {
    fn default() -> Self {
        Self {
            permits: Semaphore::new(MAX_RESTORES_DURING_PREFETCH),
            background_permits: Semaphore::new(MAX_BACKGROUND_RESTORES),
            latest_duration: Mutex::default(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum RestorePriority {
    /// Only alarms and message timers wait.
    Background,
    Foreground,
    /// With `BUSY_JOB_COUNT` waiting jobs, the restore needs no permit of its partition.
    Busy,
}

#[derive(Clone, Copy)]
pub(crate) enum RestoreTarget {
    Database,
    /// The arguments of [`restore_keys`].
    Keys {
        sequence: Option<Sequence>,
        time_ms: u64,
    },
}

/// A restore that no task has started.
pub(crate) struct QueuedRestore {
    target: RestoreTarget,
    /// The highest priority for which a task exists.
    priority: Option<RestorePriority>,
}

impl Slot {
    /// The restore is queued at the end of the running slice, when its waiting jobs are known.
    pub fn request_restore(&self, target: RestoreTarget) {
        *self.queued_restore.lock() = Some(QueuedRestore { target, priority: None });
    }

    /// Returns the key of the database that the queued restore reads, and whether it reads the latest sequence.
    fn get_queued_restore_key(&self) -> Option<(EntityKey, bool)> {
        Some(match self.queued_restore.lock().as_ref()?.target {
            RestoreTarget::Keys { sequence: None, .. } => (self.key.to_key_store(), true),
            RestoreTarget::Keys { .. } => (self.key.clone(), false),
            RestoreTarget::Database => (self.key.clone(), true),
        })
    }

    /// Cancels the queued restore if each waiting job is abandoned, or is a request that would expire during the restore.
    /// A request is refused only after it has spent at least half of its time in the queue.
    fn cancel_unneeded_restore(&self, queue_time: Instant) {
        let Some(mut state) = self.state.try_lock() else { return };
        let restore_duration = *self.partition.restores.latest_duration.lock();
        let min_deadline = Instant::now() + queue_time.elapsed().min(restore_duration * 3 / 2);
        let is_expiring = |job: &Job| match job {
            Job::Request(request) if request.responder.deadline < min_deadline => true,
            job => job.is_abandoned(),
        };
        if state.deferred_jobs.iter().all(is_expiring)
            && !Mutation::KeepExpiredRestores.is_active()
            && self.queued_restore.lock().take().is_some()
        {
            state.is_restoring = false;
            let error =
                CallError::overloaded("the host gets more first calls than it can restore entities for");
            for job in std::mem::take(&mut state.deferred_jobs) {
                self.get_host().metrics.refused_requests.increment((!job.is_abandoned()).into());
                job.refuse(&error);
            }
        }
    }
}

impl EntityState {
    /// Starts a task for the queued restore, unless it has one with the priority of its waiting jobs.
    pub fn schedule_restore(&self, slot: &Arc<Slot>) {
        let is_background = |job: &Job| match job {
            Job::Alarm(_) => !Mutation::RestoreAlarmsLikeCalls.is_active(),
            Job::Action(..) => slot.is_stepping_dispatcher(),
            _ => false,
        };
        let priority = match self.deferred_jobs.len() {
            _ if self.deferred_jobs.iter().all(is_background) => RestorePriority::Background,
            0..BUSY_JOB_COUNT => RestorePriority::Foreground,
            _ => RestorePriority::Busy,
        };
        if let Some(restore) = &mut *slot.queued_restore.lock()
            && restore.priority < Some(priority)
            && !(restore.priority.is_some() && Mutation::KeepRestorePriority.is_active())
        {
            restore.priority = Some(priority);
            slot.partition.tasks.spawn(run_restore(slot.clone(), priority, Instant::now()));
        }
    }
}

/// Returns `None` if the restore was cancelled, or if another task or the prefetch has performed it.
async fn run_restore(slot: Arc<Slot>, priority: RestorePriority, queue_time: Instant) -> Option<()> {
    let (host, queue, source) = (slot.get_host(), &slot.partition.restores, &slot.partition.owned.source);
    let _background_permit = match priority {
        RestorePriority::Background => queue.background_permits.acquire().await.ok(),
        _ => None,
    };
    let _permit = match priority {
        RestorePriority::Busy => None,
        _ => queue.permits.acquire().await.ok(),
    };
    slot.cancel_unneeded_restore(queue_time);
    let (key, is_latest_sequence) = slot.get_queued_restore_key()?;
    let pool = if is_latest_sequence && source.is_entity_on_disk(&key, u64::MAX) {
        &host.restore_memory.disk_pool
    } else {
        &host.restore_memory.object_store_pool
    };
    let memory = pool.reserve_bytes(|| source.estimate_restore_bytes(&key)).await;
    slot.cancel_unneeded_restore(queue_time);
    let (target, start_time) = (slot.queued_restore.lock().take()?.target, Instant::now());
    let restore = match target {
        RestoreTarget::Database => {
            host.metrics.restores.increment(1);
            Restore::Requested(source.restore_entity(&slot.key).await, memory)
        }
        RestoreTarget::Keys { sequence, time_ms } => {
            Restore::Keys(restore_keys(&slot, sequence, time_ms).await, memory)
        }
    };
    *queue.latest_duration.lock() = start_time.elapsed();
    slot.enqueue(Job::Restored(Box::new(restore)));
    Some(())
}
