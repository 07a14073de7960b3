//! One owned partition at one epoch: its entity table and its lifecycle.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use pindb_executor::{Group, TaskScope, yield_if_long};
use pindb_protocol::{EntityKey, LogEnded, Mutation, OwnedPartition, PartitionLoad};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::CallError;
use crate::alarms::AlarmQueue;
use crate::call_order::{IncomingStreams, OutgoingStreams};
use crate::drain::Drain;
use crate::host::Host;
use crate::idempotency::compute_key_store_base_sequence;
use crate::messages::PartitionMessages;
use crate::purge::PurgeQueue;
use crate::restore_queue::RestoreQueue;
use crate::seeded_hasher::SeededHasher;
use crate::slot::Slot;

pub(crate) struct EntityTable {
    pub slots: HashMap<EntityKey, Arc<Slot>, SeededHasher>,
    /// The slots that were called since the load was last measured.
    pub called_slots: Vec<Weak<Slot>>,
    /// The slots that `drop_idle_entities` does not know yet.
    pub new_slots: Vec<Weak<Slot>>,
}

impl EntityTable {
    fn take_slots(&mut self) -> HashMap<EntityKey, Arc<Slot>, SeededHasher> {
        let hasher = self.slots.hasher().clone();
        std::mem::replace(&mut self.slots, HashMap::with_hasher(hasher))
    }
}

pub(crate) struct Partition {
    pub host: Arc<Host>,
    pub owned: OwnedPartition,
    /// Whether the slots are readers of a snapshot. Their outputs need no proof of ownership, and they never commit.
    pub is_snapshot: bool,
    pub table: Mutex<EntityTable>,
    pub alarms: AlarmQueue,
    pub messages: PartitionMessages,
    pub purges: PurgeQueue,
    pub incoming_streams: IncomingStreams,
    pub outgoing_streams: OutgoingStreams,
    pub restores: RestoreQueue,
    pub load: Mutex<PartitionLoad>,
    /// The rolling checksums of databases whose `HAS_STAGED_PAGES`, as format 1 implies it, was a false positive.
    pub unstaged_checksums: Mutex<BTreeSet<u64>>,
    /// At least the sequence of every commit that has cleared one of the partition's key stores, in any epoch.
    pub key_store_base_sequence: AtomicU64,
    /// See [`pindb_protocol::KeyExpiry::floor_ms`].
    pub key_floor_ms: u64,
    /// Cancelled when the partition closes.
    pub tasks: TaskScope,
    pub drain: Arc<Drain>,
    /// Also counts the quorum rounds of outputs without a commit.
    unconfirmed_commits: TaskTracker,
    /// Held for reading while a commit registers itself, and for writing while the partition closes.
    commit_lock: RwLock<()>,
    is_closed: AtomicBool,
    is_discarded: AtomicBool,
}

impl Partition {
    pub fn new(host: Arc<Host>, owned: OwnedPartition) -> Arc<Self> {
        let load =
            PartitionLoad { partition: owned.partition, calls_per_second: 0.0, hot_entities: Vec::new() };
        let slots = HashMap::with_hasher(SeededHasher::new(&*host.environment));
        Arc::new(Self {
            tasks: host.tasks.child(),
            key_store_base_sequence: AtomicU64::new(compute_key_store_base_sequence(owned.epoch).0),
            key_floor_ms: owned.source.get_key_floor_ms(),
            host,
            owned,
            is_snapshot: false,
            table: Mutex::new(EntityTable { slots, called_slots: Vec::new(), new_slots: Vec::new() }),
            alarms: AlarmQueue::default(),
            messages: PartitionMessages::default(),
            purges: PurgeQueue::default(),
            incoming_streams: IncomingStreams::default(),
            outgoing_streams: OutgoingStreams::default(),
            restores: RestoreQueue::default(),
            load: Mutex::new(load),
            unstaged_checksums: Mutex::default(),
            drain: Arc::default(),
            unconfirmed_commits: TaskTracker::new(),
            commit_lock: RwLock::new(()),
            is_closed: AtomicBool::new(false),
            is_discarded: AtomicBool::new(false),
        })
    }

    /// A closed partition appends no record and answers no read.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }

    pub fn get_slot(self: &Arc<Self>, key: &EntityKey) -> Result<Arc<Slot>, CallError> {
        let mut table = self.table.lock();
        if self.is_closed() {
            return Err(CallError::not_owner());
        }
        if let Some(slot) = table.slots.get(key) {
            return Ok(slot.clone());
        }
        let slot = Slot::new(key.clone(), self.clone());
        table.slots.insert(key.clone(), slot.clone());
        table.new_slots.push(Arc::downgrade(&slot));
        Ok(slot)
    }

    /// Registers a commit that is about to be appended. The token lives until the commit is confirmed.
    pub fn begin_commit(&self) -> Result<TaskTrackerToken, CallError> {
        let _guard = self.commit_lock.read();
        if self.is_closed() { Err(CallError::not_owner()) } else { Ok(self.unconfirmed_commits.token()) }
    }

    /// Follows [`Drain::start`]. Returns `false` if it has cancelled the drain, and the partition stays open.
    pub async fn close_after_draining(self: &Arc<Self>, is_cancellable: bool) -> Result<bool, LogEnded> {
        let drain_timeout = Duration::from_millis(self.host.config.partition_drain_timeout_ms);
        let is_cancellable = is_cancellable && !Mutation::NeverCancelDrain.is_active();
        let is_drained = tokio::select! {
            biased;
            () = self.drain.wait_for_work(drain_timeout) => true,
            () = self.drain.wait_for_long_work(), if is_cancellable => false,
        };
        let can_close = || !(is_cancellable && self.drain.running_work.has_work());
        if is_drained && can_close() {
            self.record_queued_work().await;
            // A call that registers its work after this check cannot commit.
            self.close_if(can_close);
        }
        if !self.is_closed() {
            self.drain.cancel(&self.tasks);
            return Ok(false);
        }
        self.unconfirmed_commits.wait().await;
        if self.is_discarded.load(Ordering::SeqCst) { Err(LogEnded) } else { Ok(true) }
    }

    /// Closes the partition because its log has ended (R3).
    pub fn discard(&self) {
        self.is_discarded.store(true, Ordering::SeqCst);
        self.close_if(|| true);
    }

    fn close_if(&self, can_close: impl FnOnce() -> bool) {
        let guard = self.commit_lock.write();
        if !can_close() || self.is_closed.swap(true, Ordering::SeqCst) {
            return;
        }
        drop(guard);
        self.unconfirmed_commits.close();
        self.tasks.cancel();
        let slots = self.table.lock().take_slots();
        let slots: Vec<_> = slots.into_values().collect();
        let is_discarded = self.is_discarded.load(Ordering::SeqCst);
        self.host.scheduler.submit_closure(Group::Short, move || {
            for slot in &slots {
                if is_discarded {
                    slot.gate.lock().fail();
                }
                slot.release_state();
                yield_if_long();
            }
        });
    }
}
