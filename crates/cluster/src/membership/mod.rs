//! Replication of the directory: from a node to its site's coordinator, to the other coordinators, to their
//! nodes. A node talks to one coordinator, and a coordinator to its own site and to one node of each other site.

pub(crate) mod acceptance;
mod change_feed;
mod coordinator;
mod election;
mod isolation;
mod peers;
pub(crate) mod registration;
mod subscription;
mod takeover;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use pindb_archive::{Archive, ArchiveError};
use pindb_protocol::{Mutation, NodeId};
use pindb_transport::NodeContext;
use tokio::sync::{Notify, watch};

pub(crate) use self::coordinator::Coordinator;
pub use self::election::read_coordinator_addresses;
pub(crate) use self::election::{publish_closed_log, run_membership};
use crate::config::ClusterConfig;
use crate::directory::{Directory, SiteView};
use crate::fact::Fact;
use crate::messages::NotCoordinator;
use crate::node_record::{NodeRecord, NodeState};
use crate::routing::CallPath;

/// Older facts are dropped from a full outbox. They are still in the directory, so the next synchronization
/// delivers them.
const MAX_OUTBOX_FACTS: usize = 16_384;

const MIN_REPLY_TIMEOUT: Duration = Duration::from_millis(250);
/// A longer round trip to a site includes queueing. A coordinator that is elected in an overload measures only such ones.
const MAX_IDLE_ROUND_TRIP: Duration = Duration::from_millis(350);

/// Deletes the nodes, boot ids and coordinators from a bucket that no node uses.
pub async fn delete_membership(archive: &Archive) -> Result<(), ArchiveError> {
    for directory in [registration::NODE_DIRECTORY, acceptance::BOOT_DIRECTORY, election::DIRECTORY] {
        archive.delete_directory(directory).await?;
    }
    Ok(())
}

pub(crate) struct Membership {
    pub context: NodeContext,
    pub config: ClusterConfig,
    directory: RwLock<Directory>,
    directory_changes: Notify,
    /// `None` until the node is registered.
    own_record: Mutex<Option<Arc<NodeRecord>>>,
    /// Facts that the coordinator has not acknowledged.
    outbox: Mutex<VecDeque<Fact>>,
    outbox_changed: Notify,
    /// Present while this node is a coordinator.
    coordinator: Mutex<Option<Arc<Coordinator>>>,
    /// The highest incarnation of each node whose address came from a coordinator manifest.
    listed_incarnations: Mutex<BTreeMap<NodeId, u64>>,
    version_watchers: Mutex<BTreeMap<String, watch::Sender<u64>>>,
    /// The monotonic time of the last poll or poll reply from any node.
    contact_time: Mutex<Duration>,
    /// A moving average over this node's polls, queueing included.
    recent_round_trip: Mutex<Duration>,
    /// The same without the distance to each poll's site.
    recent_queue_time: Mutex<Duration>,
    /// Notified when a peer reports a later process with this node's id.
    successor_reported: Notify,
    is_superseded: watch::Sender<bool>,
}

impl Membership {
    pub fn new(context: NodeContext, config: ClusterConfig) -> Self {
        Self {
            context,
            config,
            directory: RwLock::default(),
            directory_changes: Notify::new(),
            own_record: Mutex::default(),
            outbox: Mutex::default(),
            outbox_changed: Notify::new(),
            coordinator: Mutex::default(),
            listed_incarnations: Mutex::default(),
            version_watchers: Mutex::default(),
            contact_time: Mutex::default(),
            recent_round_trip: Mutex::default(),
            recent_queue_time: Mutex::default(),
            successor_reported: Notify::new(),
            is_superseded: watch::Sender::new(false),
        }
    }

    pub fn node_id(&self) -> &NodeId {
        &self.context.instance.node_id
    }

    pub fn get_time(&self) -> Duration {
        self.context.environment.get_monotonic_time()
    }

    /// The time `cluster.rebalance_delay_ms` ago. A node that has been available since then counts as stable.
    pub fn get_stable_time(&self) -> Duration {
        self.get_time().saturating_sub(self.config.get_rebalance_delay())
    }

    /// Sleeps for 0.75 to 1.25 times `duration`.
    pub async fn sleep_with_jitter(&self, duration: Duration) {
        let permille = 750 + (self.context.environment.generate_random() % 500) as u32;
        tokio::time::sleep(duration * permille / 1000).await;
    }

    pub fn read_directory(&self) -> RwLockReadGuard<'_, Directory> {
        self.directory.read()
    }

    /// Evaluates `check` after each change of the directory, until it returns a value.
    pub async fn wait_for_directory<T>(&self, mut check: impl FnMut(&Directory) -> Option<T>) -> T {
        loop {
            let change = self.directory_changes.notified();
            if let Some(value) = check(&self.directory.read()) {
                return value;
            }
            change.await;
        }
    }

    pub fn get_coordinator(&self) -> Result<Arc<Coordinator>, NotCoordinator> {
        self.coordinator.lock().clone().ok_or(NotCoordinator)
    }

    pub fn get_own_record(&self) -> Option<Arc<NodeRecord>> {
        self.own_record.lock().clone()
    }

    pub fn is_active(&self) -> bool {
        self.get_own_record().is_some_and(|record| record.state == NodeState::Active)
    }

    pub fn set_own_record(&self, record: NodeRecord) {
        *self.own_record.lock() = Some(Arc::new(record));
        self.publish_own_record();
    }

    /// Publishes the node's record if `update` changes it.
    pub fn update_own_record(&self, update: impl FnOnce(&mut NodeRecord)) {
        let is_changed = self.own_record.lock().as_mut().is_some_and(|record| {
            let previous = record.clone();
            update(Arc::make_mut(record));
            *record != previous
        });
        if is_changed {
            self.publish_own_record();
        }
    }

    fn publish_own_record(&self) {
        let fact = self.own_record.lock().as_mut().map(|record| {
            Arc::make_mut(record).version += 1;
            Fact::Node(record.clone())
        });
        self.publish_facts(fact.into_iter().collect());
    }

    /// Applies facts and sends them to the whole cluster.
    pub fn publish_facts(&self, facts: Vec<Fact>) {
        self.merge_facts(facts.clone());
        let coordinator = self.coordinator.lock();
        if let Some(coordinator) = &*coordinator {
            coordinator.feed.append_facts(facts, true, self.get_time());
        } else {
            let mut outbox = self.outbox.lock();
            outbox.extend(facts);
            let excess_count = outbox.len().saturating_sub(MAX_OUTBOX_FACTS);
            outbox.drain(..excess_count);
            self.outbox_changed.notify_one();
        }
    }

    /// Applies facts that another node published.
    pub fn apply_facts(&self, facts: Vec<Fact>) {
        let new_facts = self.merge_facts(facts);
        if let Ok(coordinator) = self.get_coordinator() {
            coordinator.feed.append_facts(new_facts, false, self.get_time());
        }
    }

    /// Publishes those of `facts` that are new to this node.
    fn republish_facts(&self, facts: Vec<Fact>) {
        self.publish_facts(self.merge_facts(facts));
    }

    /// Applies facts that other nodes need not learn.
    pub fn apply_private_facts(&self, facts: Vec<Fact>) {
        self.merge_facts(facts);
    }

    /// Publishes that this node has stopped, and gives up the coordinator role.
    pub async fn leave_cluster(&self) {
        self.update_own_record(|record| record.state = NodeState::Stopped);
        if let Ok(coordinator) = self.get_coordinator() {
            coordinator.resign(self, self.get_own_record().map(Fact::Node).as_slice());
        }
        // Lets the record leave the send queue. If it is lost, the node is shown as down instead.
        tokio::time::sleep(self.config.get_heartbeat_interval() / 5).await;
    }

    /// Returns the facts that changed the directory.
    fn merge_facts(&self, mut facts: Vec<Fact>) -> Vec<Fact> {
        if facts.is_empty() {
            return facts;
        }
        let now = self.get_time();
        let mut directory = self.directory.write();
        facts.retain(|fact| {
            let is_new = directory.apply_fact(fact, now);
            // Under the lock, so that an older address cannot overwrite a newer one.
            if is_new && let Fact::Node(record) = fact {
                self.context.network.accepted_peers().record_latest_process(&record.instance);
                self.context.network.set_address(record.node_id(), record.get_address());
            }
            is_new
        });
        drop(directory);
        for fact in &facts {
            match fact {
                Fact::Node(record) if record.node_id() == self.node_id() => self.check_own_record(record),
                Fact::Version { topic, version } => self.raise_version(topic, *version),
                _ => {}
            }
        }
        if !facts.is_empty() {
            self.directory_changes.notify_waiters();
        }
        facts
    }

    fn check_own_record(&self, record: &NodeRecord) {
        if self.get_own_record().is_some_and(|own| own.incarnation < record.incarnation) {
            self.successor_reported.notify_one();
        } else if record.state == NodeState::Down {
            self.publish_own_record();
        }
    }

    fn raise_version(&self, topic: &str, version: u64) {
        let mut watchers = self.version_watchers.lock();
        watchers.entry(topic.into()).or_default().send_modify(|current| *current = version.max(*current));
    }

    pub fn watch_version(&self, topic: &str) -> watch::Receiver<u64> {
        self.version_watchers.lock().entry(topic.into()).or_default().subscribe()
    }

    fn set_site_view(&self, view: Arc<SiteView>) {
        self.directory.write().set_site_view(view, self.get_time());
        self.directory_changes.notify_waiters();
    }

    pub fn set_call_path(&self, owner: &NodeId, path: CallPath) {
        match path {
            CallPath::Direct => self.directory.write().call_paths.remove(owner),
            path => self.directory.write().call_paths.insert(owner.clone(), path),
        };
        self.directory_changes.notify_waiters();
    }

    /// The time since this node last heard from the cluster service of another.
    pub fn get_silence(&self) -> Duration {
        self.get_time().saturating_sub(*self.contact_time.lock())
    }

    /// The caller must have read that from this node's own bucket (C2).
    pub fn mark_superseded(&self) {
        if !self.is_superseded.send_replace(true) {
            tracing::error!(node = %self.node_id(), "another process registered this id, or the node was removed");
        }
    }

    pub async fn wait_until_superseded(&self) {
        let mut is_superseded = self.is_superseded.subscribe();
        is_superseded.wait_for(|&is_superseded| is_superseded).await.expect("self holds the sender");
    }

    /// The measured round trip to the node's site, or zero if it is unknown.
    pub fn get_idle_round_trip(&self, node_id: &NodeId) -> Duration {
        let directory = self.directory.read();
        let site = directory.get_node(node_id).map(|entry| &entry.record.site);
        site.and_then(|site| directory.site_view().round_trips.get(site)).copied().unwrap_or_default()
    }

    fn record_round_trip(&self, source: &NodeId, round_trip: Duration) {
        let distance = match Mutation::CountDistanceAsCongestion.is_active() {
            true => Duration::ZERO,
            false => self.get_idle_round_trip(source).min(MAX_IDLE_ROUND_TRIP),
        };
        let queue_time = round_trip.saturating_sub(distance);
        for (average, sample) in
            [(&self.recent_round_trip, round_trip), (&self.recent_queue_time, queue_time)]
        {
            let mut average = average.lock();
            *average = (3 * *average + sample) / 4;
        }
    }

    /// The time within which a running node answers a request that needs no I/O.
    pub fn get_reply_timeout(&self, node_id: &NodeId) -> Duration {
        // A first request also waits for the TCP and TLS handshakes.
        let idle_timeout = MIN_REPLY_TIMEOUT + 4 * self.get_idle_round_trip(node_id);
        idle_timeout.max(3 * *self.recent_round_trip.lock())
    }

    /// Like [`Self::is_congested`], but it allows for the distance to the farthest site, whichever this node polls.
    pub fn is_overloaded(&self) -> bool {
        let idle_round_trip = self.directory.read().site_view().round_trips.values().max().copied();
        *self.recent_round_trip.lock()
            > MIN_REPLY_TIMEOUT + idle_round_trip.unwrap_or_default().min(MAX_IDLE_ROUND_TRIP)
    }

    /// Whether messages are so slow that a short silence says nothing about a node's health.
    pub fn is_congested(&self) -> bool {
        *self.recent_queue_time.lock() > MIN_REPLY_TIMEOUT
    }
}
