//! A coordinator's subscriptions to the other coordinators, and the round trips that they measure.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use pindb_archive::{Archive, ArchiveError};
use pindb_executor::TaskScope;
use pindb_protocol::{NodeId, SiteId};
use tokio::sync::{Notify, Semaphore, watch};

use super::Membership;
use super::change_feed::ChangeFeed;
use super::election::{list_sites, read_coordinator};
use super::subscription::{Subscription, SubscriptionError};
use crate::directory::SiteView;
use crate::messages::{Ping, Subscriber, send_request};

/// Limits how often a new coordinator is sent the same missing facts.
const MAX_CONCURRENT_SYNCHRONIZATIONS: usize = 4;
/// A round trip is the minimum of this many samples, which removes queueing delays.
const ROUND_TRIP_SAMPLE_COUNT: usize = 64;
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(30);
const REPAIR_INTERVAL: Duration = Duration::from_secs(10);

struct Peer {
    site: SiteId,
    /// The highest term in which the peer is known to have been a coordinator.
    term: watch::Sender<u64>,
    /// `None` until the first attempt to synchronize has ended.
    is_connected: Option<bool>,
    round_trips: VecDeque<Duration>,
}

pub(super) struct Peers {
    term: u64,
    tasks: TaskScope,
    peers: Mutex<BTreeMap<NodeId, Peer>>,
    /// The monotonic time at which each site was last heard, or first known.
    site_times: Mutex<BTreeMap<SiteId, Duration>>,
    is_discovered: AtomicBool,
    connections_changed: Notify,
    synchronization_permits: Semaphore,
}

impl Peers {
    pub fn new(term: u64, tasks: TaskScope) -> Self {
        Self {
            term,
            tasks,
            peers: Mutex::default(),
            site_times: Mutex::default(),
            is_discovered: AtomicBool::new(false),
            connections_changed: Notify::new(),
            synchronization_permits: Semaphore::new(MAX_CONCURRENT_SYNCHRONIZATIONS),
        }
    }

    pub fn add_peer(
        self: &Arc<Self>,
        membership: &Arc<Membership>,
        node_id: &NodeId,
        site: &SiteId,
        term: u64,
    ) {
        let mut peers = self.peers.lock();
        if node_id == membership.node_id() {
            return;
        }
        if let Some(peer) = peers.get(node_id) {
            // Only a higher `term` notifies the task that follows the peer. Each site counts its own terms.
            if peer.site == *site {
                peer.term.send_if_modified(|known| std::mem::replace(known, term.max(*known)) < term);
            }
            return;
        }
        let (term, mut terms) = watch::channel(term);
        let peer = Peer { site: site.clone(), term, is_connected: None, round_trips: VecDeque::new() };
        peers.insert(node_id.clone(), peer);
        let (this, membership, node_id) = (self.clone(), membership.clone(), node_id.clone());
        self.tasks.spawn(async move {
            // In a later term the peer may be a new process, which will not answer the request that is in flight.
            loop {
                tokio::select! {
                    biased;
                    Ok(()) = terms.changed() => {}
                    () = this.follow_peer(&membership, &node_id) => break,
                }
            }
            this.peers.lock().remove(&node_id);
            this.connections_changed.notify_one();
        });
    }

    pub fn list_connected_peers(&self) -> Vec<NodeId> {
        let peers = self.peers.lock();
        let connected = peers.iter().filter(|(_, peer)| peer.is_connected == Some(true));
        connected.map(|(node_id, _)| node_id.clone()).collect()
    }

    fn is_site_connected(&self, site: &SiteId) -> bool {
        self.peers.lock().values().any(|peer| peer.site == *site && peer.is_connected == Some(true))
    }

    fn subscribe<'a>(&self, membership: &'a Membership, node_id: &'a NodeId) -> Subscription<'a> {
        let subscriber = Subscriber::Coordinator { site: membership.context.site.clone(), term: self.term };
        Subscription::new(membership, node_id, subscriber)
    }

    /// Returns when the peer is no longer a coordinator, or is unreachable and was replaced.
    async fn follow_peer(&self, membership: &Membership, node_id: &NodeId) {
        let mut subscription = self.subscribe(membership, node_id);
        loop {
            let site = self.peers.lock()[node_id].site.clone();
            let result = self.poll_peer(membership, node_id, &site, &mut subscription).await;
            let published_site =
                membership.read_directory().get_node(node_id).map(|entry| entry.record.site.clone());
            if let Some(peer) = self.peers.lock().get_mut(node_id) {
                // After a successful poll the directory has the record of the peer's current process.
                if let Some(new_site) =
                    published_site.filter(|published| result.is_ok() && *published != site)
                {
                    (peer.site, peer.round_trips) = (new_site, VecDeque::new());
                    peer.term.send_if_modified(|term| {
                        *term = 0;
                        false
                    });
                }
                if peer.is_connected.replace(result.is_ok()) != Some(result.is_ok()) {
                    tracing::debug!(peer = %node_id, ?result, "the connection to a coordinator has changed");
                    self.connections_changed.notify_one();
                }
                if let Ok(round_trip) = result {
                    peer.round_trips.push_front(round_trip);
                    peer.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT);
                }
            }
            match result {
                Ok(_) => {}
                Err(SubscriptionError::NotCoordinator) => return,
                Err(SubscriptionError::Unreachable(_)) if self.is_site_connected(&site) => return,
                Err(SubscriptionError::Unreachable(_)) => {
                    tokio::time::sleep(membership.config.get_heartbeat_interval() / 2).await;
                }
            }
        }
    }

    async fn poll_peer(
        &self,
        membership: &Membership,
        node_id: &NodeId,
        site: &SiteId,
        subscription: &mut Subscription<'_>,
    ) -> Result<Duration, SubscriptionError> {
        let mut round_trip = subscription.poll_facts().await?;
        self.site_times.lock().insert(site.clone(), membership.get_time());
        if !subscription.is_synchronized() {
            // The first poll includes the handshake, and hosts choose their relays by the first estimate.
            for _ in 0..2 {
                let start_time = membership.get_time();
                send_request(&membership.context, node_id, Ping, membership.config.get_node_timeout())
                    .await?;
                round_trip = round_trip.min(membership.get_time().saturating_sub(start_time));
            }
            // The permit is only an optimization, and must not make a peer wait for one that stopped answering.
            let wait_time = membership.config.get_node_timeout() / 2;
            let _permit = tokio::time::timeout(wait_time, self.synchronization_permits.acquire()).await;
            subscription.synchronize().await?;
        }
        Ok(round_trip)
    }

    /// Finds coordinators in the object store. Those elected later announce themselves by polling.
    pub async fn discover_peers(self: &Arc<Self>, membership: &Arc<Membership>, archive: &Archive) {
        loop {
            let delay = match self.add_listed_peers(membership, archive).await {
                Ok(()) => {
                    self.is_discovered.store(true, Ordering::Relaxed);
                    self.connections_changed.notify_one();
                    DISCOVERY_INTERVAL
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot list the coordinators");
                    membership.config.get_heartbeat_interval()
                }
            };
            membership.sleep_with_jitter(delay).await;
        }
    }

    async fn add_listed_peers(
        self: &Arc<Self>,
        membership: &Arc<Membership>,
        archive: &Archive,
    ) -> Result<(), ArchiveError> {
        let sites = list_sites(archive).await?;
        let reads = sites.iter().filter(|site| !self.is_site_connected(site)).map(|site| async {
            match read_coordinator(membership, archive, site).await {
                Ok(Some(manifest)) => self.add_peer(membership, &manifest.node_id, site, manifest.term),
                // That site's coordinator announces itself, and its next election replaces the manifest.
                Err(error) if error.is_damage() => tracing::warn!(%error, "cannot read a site's coordinator"),
                result => drop(result?),
            }
            Ok(())
        });
        try_join_all(reads).await.map(drop)
    }

    /// Compares directories with a random peer, which delivers the facts whose direct path was broken.
    pub async fn repair_directory(&self, membership: &Membership) {
        let (mut repair_time, mut previous_unserved_count) = (membership.get_time(), 0);
        loop {
            membership.sleep_with_jitter(2 * membership.config.get_heartbeat_interval()).await;
            let unserved_count = membership.read_directory().count_unserved_routes();
            let is_stalled = std::mem::replace(&mut previous_unserved_count, unserved_count)
                == unserved_count
                && unserved_count > 0;
            let is_urgent =
                is_stalled || !membership.read_directory().site_view().unreachable_sites.is_empty();
            let peers = self.list_connected_peers();
            if peers.is_empty() || !(is_urgent || repair_time + REPAIR_INTERVAL < membership.get_time()) {
                continue;
            }
            let node_id = &peers[membership.context.environment.generate_random() as usize % peers.len()];
            if self.subscribe(membership, node_id).synchronize().await.is_ok() {
                repair_time = membership.get_time();
            }
        }
    }

    pub async fn maintain_site_view(&self, membership: &Membership, feed: &ChangeFeed) {
        loop {
            let view = self.build_site_view(membership);
            if **membership.read_directory().site_view() != view {
                membership.set_site_view(Arc::new(view));
                feed.wake_members();
            }
            let interval = membership.config.get_heartbeat_interval();
            let _ = tokio::time::timeout(interval, self.connections_changed.notified()).await;
        }
    }

    fn build_site_view(&self, membership: &Membership) -> SiteView {
        let now = membership.get_time();
        let directory = membership.read_directory();
        let mut view = SiteView::clone(directory.site_view());
        let peers = self.peers.lock();
        view.is_complete |= self.is_discovered.load(Ordering::Relaxed)
            && peers.values().all(|peer| peer.is_connected.is_some());
        for peer in peers.values() {
            let Some(&measured) = peer.round_trips.iter().min() else { continue };
            let published = view.round_trips.entry(peer.site.clone()).or_insert(measured);
            if published.abs_diff(measured) > Duration::from_millis(1).max(*published / 10) {
                *published = measured;
            }
        }
        let mut site_times = self.site_times.lock();
        let timeout = membership.config.get_node_timeout();
        view.unreachable_sites = directory
            .iter_sites()
            .filter(|&site| *site != membership.context.site)
            .filter(|&site| *site_times.entry(site.clone()).or_insert(now) + timeout < now)
            .filter(|&site| directory.iter_site_nodes(site).any(|entry| entry.record.state.is_running()))
            .cloned()
            .collect();
        view
    }
}
