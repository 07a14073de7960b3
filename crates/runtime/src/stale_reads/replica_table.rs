//! A host's replicas: their creation, their memory budget, their pulls and their removal.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use metrics::{counter, gauge};
use parking_lot::{Mutex, RwLock};
use pindb_protocol::{EntityKey, Mutation, NodeId, PAGE_BYTES, decode_versioned, encode_versioned};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Freshness;
use super::page_set::PageSet;
use super::pull_messages::{EntityPull, EntityUpdate, MESSAGE_VERSION, Pull};
use super::replica::{Miss, PullSchedule, Replica, ReplicaState, compute_pull_interval};
use super::snapshot::Snapshot;
use crate::host::Host;
use crate::seeded_hasher::SeededHasher;

/// The memory of a replica beside its pages.
const REPLICA_OVERHEAD_BYTES: u64 = 1024;
/// Urgent pulls wait for a multiple of this, so that they share a request.
const URGENT_INTERVAL: Duration = Duration::from_millis(2);
/// More entities of one owner take several requests, so that none holds a thread for more than a few milliseconds.
const MAX_PULL_ENTITIES: usize = 4096;
const MAX_NEW_BYTES_PER_PULL: u64 = 4 << 20;
const PULL_TIMEOUT: Duration = Duration::from_secs(2);
const READER_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// When the budget is nearly used, `host.replica_idle_seconds` is divided by this.
const PRESSURE_DIVISOR: u32 = 8;

/// How a host's replicas reach the owners of their entities.
pub trait OwnerLink: Send + Sync + 'static {
    /// Returns the owner from memory, unless that is unknown or this node.
    fn find_remote_owner(&self, key: &EntityKey) -> Option<NodeId>;

    /// Returns the result of the owner's [`crate::Runtime::answer_pull`], if it arrives within `timeout`.
    fn send_pull(
        &self,
        owner: &NodeId,
        payload: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Option<Bytes>>;
}

pub(super) struct ReplicaTable {
    host: Arc<Host>,
    pub link: OnceLock<Arc<dyn OwnerLink>>,
    replicas: RwLock<HashMap<EntityKey, Arc<Replica>, SeededHasher>>,
    replica_count: AtomicU64,
    max_bytes: u64,
    /// An entry is outdated unless its time is the replica's `PullSchedule::Due`.
    pull_queue: Mutex<BTreeMap<Instant, Vec<Arc<Replica>>>>,
    queue_changed: Notify,
    /// Pulls are due at multiples of their intervals after this time.
    start_time: Instant,
}

impl ReplicaTable {
    pub fn new(host: Arc<Host>) -> Arc<Self> {
        Arc::new(Self {
            link: OnceLock::new(),
            replicas: RwLock::new(HashMap::with_hasher(SeededHasher::new(&*host.environment))),
            replica_count: AtomicU64::new(0),
            max_bytes: (host.config.get_cache_mib() << 20) / 100 * host.config.replica_cache_percent,
            pull_queue: Mutex::default(),
            queue_changed: Notify::new(),
            start_time: Instant::now(),
            host,
        })
    }

    pub fn count_replicas(&self) -> u64 {
        self.replica_count.load(Relaxed)
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.host.storage.get_shared_page_bytes() + self.count_replicas() * REPLICA_OVERHEAD_BYTES
    }

    fn get_free_bytes(&self) -> u64 {
        self.max_bytes.saturating_sub(self.get_used_bytes())
    }

    /// One replica takes at most half of the budget.
    fn get_max_page_count(&self) -> u32 {
        (self.max_bytes / 2 / PAGE_BYTES as u64).min(u32::MAX.into()) as u32
    }

    /// Records a read, which creates the replica or keeps it, and returns its snapshot if that meets `freshness`.
    pub fn find_snapshot(
        &self,
        key: &EntityKey,
        max_staleness_ms: u64,
        freshness: &Freshness,
    ) -> Result<Arc<Snapshot>, Miss> {
        let (interval, now) = (compute_pull_interval(max_staleness_ms), freshness.request_time);
        if let Some(replica) = self.replicas.read().get(key) {
            let mut state = replica.state.lock();
            if state.record_read(interval, now) {
                self.pull_soon(replica, &mut state);
            }
            return state.find_snapshot(freshness);
        }
        if let Some(interval) = interval.filter(|_| self.link.get().is_some() && self.get_free_bytes() > 0) {
            let mut replicas = self.replicas.write();
            let replica =
                replicas.entry(key.clone()).or_insert_with(|| Replica::new(key.clone(), interval, now));
            self.pull_soon(replica, &mut replica.state.lock());
            self.replica_count.store(replicas.len() as u64, Relaxed);
        }
        Err(Miss::NoReplica)
    }

    pub fn has_replica(&self, key: &EntityKey) -> bool {
        self.replicas.read().contains_key(key)
    }

    pub fn request_pages(&self, key: &EntityKey, pages: &PageSet) {
        let Some(replica) = self.replicas.read().get(key).cloned() else { return };
        let mut state = replica.state.lock();
        if state.request_pages(pages, self.get_max_page_count()) {
            self.pull_soon(&replica, &mut state);
        }
    }

    fn pull_soon(&self, replica: &Arc<Replica>, state: &mut ReplicaState) {
        match &mut state.schedule {
            PullSchedule::Running { is_next_urgent } => *is_next_urgent = true,
            PullSchedule::Due(time) if *time > Instant::now() + URGENT_INTERVAL => {
                self.schedule_pull(replica, state, URGENT_INTERVAL);
            }
            PullSchedule::Due(_) | PullSchedule::Removed => {}
        }
    }

    fn schedule_pull(&self, replica: &Arc<Replica>, state: &mut ReplicaState, interval: Duration) {
        let interval_ms = interval.as_millis() as u64;
        let elapsed_count = self.start_time.elapsed().as_millis() as u64 / interval_ms;
        let due_time = self.start_time + Duration::from_millis((elapsed_count + 1) * interval_ms);
        state.schedule = PullSchedule::Due(due_time);
        let mut queue = self.pull_queue.lock();
        if queue.first_key_value().is_none_or(|(first_time, _)| due_time < *first_time) {
            self.queue_changed.notify_one();
        }
        queue.entry(due_time).or_default().push(replica.clone());
    }

    fn finish_pull(&self, replica: &Arc<Replica>) {
        let mut state = replica.state.lock();
        if let PullSchedule::Running { is_next_urgent } = state.schedule {
            let interval = if is_next_urgent { URGENT_INTERVAL } else { state.interval };
            self.schedule_pull(replica, &mut state, interval);
        }
    }

    pub async fn run_pulls(self: Arc<Self>, link: Arc<dyn OwnerLink>) {
        loop {
            let due_time = self.pull_queue.lock().first_key_value().map(|(due_time, _)| *due_time);
            match due_time {
                None => self.queue_changed.notified().await,
                Some(time) if Instant::now() < time => {
                    _ = tokio::time::timeout_at(time, self.queue_changed.notified()).await;
                }
                Some(time) => {
                    let replicas = self.pull_queue.lock().remove(&time).unwrap_or_default();
                    let (table, link) = (self.clone(), link.clone());
                    self.host.tasks.run_blocking(move || table.send_pulls(&*link, time, replicas)).await;
                }
            }
        }
    }

    fn send_pulls(self: &Arc<Self>, link: &dyn OwnerLink, due_time: Instant, replicas: Vec<Arc<Replica>>) {
        let max_page_count = self.get_max_page_count();
        let mut pulls_by_owner = BTreeMap::<NodeId, Vec<(Arc<Replica>, EntityPull)>>::new();
        for replica in replicas {
            let Some(entity) = replica.begin_pull(due_time, max_page_count) else { continue };
            match link.find_remote_owner(&replica.key) {
                Some(owner) => pulls_by_owner.entry(owner).or_default().push((replica, entity)),
                None => self.finish_pull(&replica),
            }
        }
        for (owner, mut pulls) in pulls_by_owner {
            while !pulls.is_empty() {
                let (replicas, entities): (Vec<_>, _) =
                    pulls.drain(pulls.len().saturating_sub(MAX_PULL_ENTITIES)..).unzip();
                let max_new_bytes = self.get_free_bytes().min(MAX_NEW_BYTES_PER_PULL);
                let payload =
                    encode_versioned(MESSAGE_VERSION, &Pull { entities, max_new_bytes, max_page_count });
                counter!("pindb_host_replica_pulls_total").increment(1);
                counter!("pindb_host_replica_pull_bytes_total").increment(payload.len() as u64);
                let (table, send_time) = (self.clone(), Instant::now());
                let reply = link.send_pull(&owner, payload, PULL_TIMEOUT);
                self.host.tasks.spawn(async move {
                    let (reply, tasks) = (reply.await.unwrap_or_default(), table.host.tasks.clone());
                    tasks.run_blocking(move || table.apply_reply(&replicas, &reply, send_time)).await;
                });
            }
        }
    }

    fn apply_reply(&self, replicas: &[Arc<Replica>], reply: &[u8], send_time: Instant) {
        counter!("pindb_host_replica_pull_bytes_total").increment(reply.len() as u64);
        let updates: Vec<Option<EntityUpdate>> = decode_versioned(MESSAGE_VERSION, reply).unwrap_or_default();
        let mut updates = updates.into_iter();
        for replica in replicas {
            if let Some(update) = updates.next().flatten() {
                replica.apply_update(update, send_time, &self.host.storage, || self.get_free_bytes() > 0);
            }
            self.finish_pull(replica);
        }
    }

    /// Runs once a second.
    pub fn remove_unused_replicas(&self, now: Instant) {
        let divisor = if self.get_free_bytes() < self.max_bytes / 8 { PRESSURE_DIVISOR } else { 1 };
        let idle_timeout = Duration::from_secs(self.host.config.replica_idle_seconds) / divisor;
        // Reads need the table, so it is locked for writing only for each removal.
        let replicas = Vec::from_iter(self.replicas.read().values().cloned());
        for replica in replicas {
            let mut state = replica.state.lock();
            let idle_duration = now - state.read_time;
            if idle_duration > READER_IDLE_TIMEOUT {
                state.release_readers();
            }
            if idle_duration > idle_timeout && !Mutation::L4KeepUnusedReplicas.is_active() {
                state.schedule = PullSchedule::Removed;
                drop(state);
                let mut replicas = self.replicas.write();
                replicas.remove(&replica.key);
                self.replica_count.store(replicas.len() as u64, Relaxed);
            }
        }
        gauge!("pindb_host_replicas").set(self.count_replicas() as f64);
        gauge!("pindb_host_replica_bytes").set(self.get_used_bytes() as f64);
    }
}
