//! Answers read-only requests from the final state of a closed partition, while its move waits for the object store.
//!
//! The databases pass to a second [`Partition`], which has no alarms and whose log refuses every commit.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::{CommitLog, EntityKey, OwnedPartition, RetainedPartition};

use crate::host::Host;
use crate::partition::Partition;
use crate::slot::Slot;
use crate::store::StoredEntity;
use crate::{CallError, Operation};

/// The partition's close fills it.
pub(crate) type RetainedSlots = Mutex<Vec<Arc<Slot>>>;

pub(crate) struct RetainedDatabases {
    closed_partition: Arc<Partition>,
    slots: Arc<RetainedSlots>,
    read_only_partition: Option<Arc<Partition>>,
}

impl RetainedDatabases {
    /// Returns `None` if `partition` is closed, and so may have dropped a database with unarchived commits.
    pub fn new(partition: Arc<Partition>) -> Option<Self> {
        let slots = Arc::default();
        *partition.retained_slots.lock() = Arc::downgrade(&slots);
        (!partition.is_closed()).then(|| Self {
            closed_partition: partition,
            slots,
            read_only_partition: None,
        })
    }
}

fn transfer_databases(closed_slots: &[Arc<Slot>], partition: &Arc<Partition>) -> Result<(), CallError> {
    for closed_slot in closed_slots {
        let Some(stored) = closed_slot.state.lock().take_database() else { continue };
        let slot = partition.get_slot(&closed_slot.key)?;
        slot.advance_gate(Ok(()), |gate| gate.confirm_commit(stored.metadata));
        slot.state.lock().stored = Some(StoredEntity { page_release: None, ..stored });
    }
    Ok(())
}

impl RetainedPartition for RetainedDatabases {
    fn serve_reads(&mut self, log: Arc<dyn CommitLog>) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let Partition { host, owned, .. } = &*self.closed_partition;
            let partition = Partition::new(host.clone(), OwnedPartition { log, ..owned.clone() });
            partition.is_read_only.store(true, Ordering::Relaxed);
            let (target, closed_slots) =
                (self.read_only_partition.insert(partition.clone()).clone(), self.slots.lock().clone());
            if host.tasks.run_blocking(move || transfer_databases(&closed_slots, &target)).await.is_ok() {
                host.read_only_partitions.lock().push(partition);
            }
        })
    }
}

impl Drop for RetainedDatabases {
    fn drop(&mut self) {
        if let Some(partition) = &self.read_only_partition {
            partition.host.read_only_partitions.lock().retain(|other| !Arc::ptr_eq(other, partition));
            partition.discard();
        }
        *self.closed_partition.retained_slots.lock() = Default::default();
        self.closed_partition.release_slots(std::mem::take(&mut *self.slots.lock()));
    }
}

impl Host {
    pub fn get_read_only_slot(&self, key: &EntityKey, operation: &Operation) -> Result<Arc<Slot>, CallError> {
        let can_run = matches!(operation, Operation::Sql { .. })
            || self.find_class(key.class()).is_ok_and(|class| !class.application.has_shared_state());
        if !can_run {
            return Err(CallError::not_owner());
        }
        let partitions = self.read_only_partitions.lock();
        let partition = partitions.iter().rfind(|partition| partition.owned.partition.contains(key));
        partition.ok_or_else(CallError::not_owner)?.get_slot(key)
    }
}
