//! Runs the reads of one snapshot in parallel.
//!
//! A *reader* is a slot like an entity's, with an instance and a database handle of its own. It never sees another
//! snapshot, so neither its fields nor a call that awaits can mix two states.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::ThreadId;

use parking_lot::Mutex;
use pindb_executor::Group;
use pindb_flow_control::MemoryBudget;
use pindb_protocol::{EntityKey, EntityMetadata, PageSource, RestoredEntity, RestoredPages};

use crate::arguments::CheckedArguments;
use crate::host::Host;
use crate::job::{Job, RequestJob};
use crate::partition::Partition;
use crate::responder::CallResult;
use crate::running_job::RunningJob;
use crate::slot::Slot;
use crate::store::StoredEntity;
use crate::submission::{LatePolicy, Submission};
use crate::{CallError, Request};

/// A thread queues about a slice's worth of short reads at its own reader. Further ones go to other readers, which idle
/// processors can run.
const MAX_QUEUED_BYTES: usize = 32 * MemoryBudget::REQUEST_OVERHEAD_BYTES;

struct Reader {
    /// The thread that submitted the latest read. It runs that read too, so its core has the reader cached.
    thread_id: ThreadId,
    slot: Arc<Slot>,
}

impl Reader {
    fn get_queued_bytes(&self) -> usize {
        self.slot.request_bytes.load(Relaxed)
    }
}

pub(super) struct Readers {
    partition: Arc<Partition>,
    metadata: EntityMetadata,
    source: Arc<dyn PageSource>,
    readers: Mutex<Vec<Reader>>,
}

impl Readers {
    pub fn new(host: &Arc<Host>, metadata: EntityMetadata, source: Arc<dyn PageSource>) -> Self {
        // After a recent deletion, a slot would look for the entity's idempotency keys, which no read uses.
        let metadata = EntityMetadata { commit_time_ms: 0, ..metadata };
        Self { partition: Partition::for_snapshot(host.clone()), metadata, source, readers: Mutex::default() }
    }

    pub async fn run_read(&self, request: &Request) -> CallResult {
        let Request { operation, call_depth, .. } = request;
        let submission = Submission {
            handler_id: request.get_handler_id(),
            client_id: request.client_id,
            byte_count: operation.get_payload_bytes(),
            timeout_ms: request.timeout_ms,
            late_policy: LatePolicy::for_operation(operation, *call_depth),
            ..Submission::default()
        };
        let create_job = |responder| {
            Job::Request(RequestJob {
                checked_arguments: CheckedArguments::check_operation(&self.partition.host, operation, None),
                operation: operation.clone(),
                idempotency_key: None,
                later_calls: None,
                is_client_id_shared: request.is_client_id_shared,
                call_depth: *call_depth,
                may_be_awaited: false,
                has_waited_for_handlers: false,
                responder,
            })
        };
        self.select_reader(&request.key)?.submit_request(submission, create_job).await
    }

    /// Prefers the thread's own reader, then an idle one, then a new one, and then the one with the shortest queue.
    fn select_reader(&self, key: &EntityKey) -> Result<Arc<Slot>, CallError> {
        let (thread_id, mut readers) = (std::thread::current().id(), self.readers.lock());
        // A reader that is locked now is running on another thread, and so has a long read or a backlog.
        let is_own = |reader: &Reader| {
            reader.thread_id == thread_id
                && reader.get_queued_bytes() < MAX_QUEUED_BYTES
                && !reader.slot.state.is_locked()
        };
        let is_idle = |reader: &Reader| reader.get_queued_bytes() == 0 && !reader.slot.state.is_locked();
        let max_count = 2 * (self.partition.host.scheduler.get_worker_count() + 1);
        let index = match readers.iter().position(is_own).or_else(|| readers.iter().position(is_idle)) {
            Some(index) => index,
            None if readers.len() < max_count => {
                readers.push(Reader { thread_id, slot: self.create_slot(key)? });
                readers.len() - 1
            }
            None => (0..readers.len()).min_by_key(|index| readers[*index].get_queued_bytes()).unwrap_or(0),
        };
        readers[index].thread_id = thread_id;
        Ok(readers[index].slot.clone())
    }

    fn create_slot(&self, key: &EntityKey) -> Result<Arc<Slot>, CallError> {
        let (metadata, pages) = (self.metadata, RestoredPages::OnDemand(self.source.clone()));
        let database =
            self.partition.host.storage.install(&RestoredEntity { key: key.clone(), metadata, pages })?;
        let slot = Slot::new(key.clone(), self.partition.clone());
        slot.gate.lock().confirm_commit(metadata);
        slot.state.lock().stored = Some(StoredEntity::new(database, metadata));
        Ok(slot)
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        let (partition, readers) = (self.partition.clone(), std::mem::take(self.readers.get_mut()));
        // The caller may hold a lock that reads need, and dropping an instance can take long.
        self.partition.host.scheduler.submit_closure(Group::Short, move || {
            partition.discard();
            for Reader { slot, .. } in &readers {
                RunningJob { key: &slot.key, is_sql: false }.run_as_current(|| slot.release_state());
            }
        });
    }
}
