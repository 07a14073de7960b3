//! Bounds the turns that can wait for pages from the object store, each of which keeps its thread.
//!
//! A turn that has started cannot give its thread up, so an entity whose database lacks pages needs a permit for each
//! slice. Without one its jobs are deferred, as during a restore.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::HostConfig;
use crate::activation::Restore;
use crate::job::Job;
use crate::slot::Slot;
use crate::state::EntityState;

#[derive(Default)]
pub(crate) enum PageFaultPermit {
    #[default]
    None,
    /// A task waits for the permit, and delivers it as [`Restore::PageFaultPermit`].
    Requested,
    Held(#[expect(dead_code, reason = "dropping it returns the permit")] Box<OwnedSemaphorePermit>),
}

/// No slice starts while `host.max_threads` are blocked, so a quarter of them is left to cached entities.
pub(crate) fn create_page_fault_permits(config: &HostConfig) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(
        (config.max_threads - config.max_threads.div_ceil(4)).clamp(1, Semaphore::MAX_PERMITS),
    ))
}

impl EntityState {
    /// Whether jobs are deferred until a restore has ended or a permit has arrived.
    pub fn is_waiting_for_pages(&self) -> bool {
        self.is_restoring || matches!(self.page_fault_permit, PageFaultPermit::Requested)
    }

    /// Returns whether `job`, which nothing else defers, may run. Otherwise a permit has been requested. An open transaction
    /// needs none, because its next statement must not wait behind the jobs that it defers.
    pub fn try_acquire_page_fault_permit(&mut self, slot: &Arc<Slot>, job: &Job) -> bool {
        if !(job.needs_database() || matches!(job, Job::Completion(..)))
            || matches!(self.page_fault_permit, PageFaultPermit::Held(_))
            || self.exclusive_work.is_some()
            || !self.stored.as_ref().is_some_and(|stored| stored.database.has_remote_pages())
        {
            return true;
        }
        let permits = slot.get_host().restore_memory.page_fault_permits.clone();
        if let Ok(permit) = permits.clone().try_acquire_owned() {
            self.page_fault_permit = PageFaultPermit::Held(Box::new(permit));
            return true;
        }
        // The entity may have been woken for an isolate, for which others wait too.
        self.release_reservation();
        self.page_fault_permit = PageFaultPermit::Requested;
        let waiting_slot = slot.clone();
        slot.partition.tasks.spawn(async move {
            let permit = permits.acquire_owned().await.expect("the semaphore is never closed");
            waiting_slot.enqueue(Job::Restored(Box::new(Restore::PageFaultPermit(permit))));
        });
        false
    }

    /// Follows each slice. The jobs that have waited for the permit keep it until they have run.
    pub fn release_page_fault_permit(&mut self, has_resumable_job: bool) {
        if !has_resumable_job && matches!(self.page_fault_permit, PageFaultPermit::Held(_)) {
            self.page_fault_permit = PageFaultPermit::None;
        }
    }
}
