//! Finds the owner of an entity: from memory, then from other nodes, and last from the partition's manifest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::partition_manifest::Ownership;
use pindb_protocol::{EntityKey, Epoch, NodeId, PartitionId, PlacementGroup};

use crate::Cluster;
use crate::directory::Directory;
use crate::fact::Fact;
use crate::groups::read_group;
use crate::messages::{Claim, Locate, send_message, send_request};
use crate::routing_table::RouteEntry;

/// The longest wait of `refresh_route`, and the shortest interval between lookups of one partition.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(250);
/// Every this many lookups in a row, the manifest is read. A normal failover ends before the first.
const MANIFEST_LOOKUP_PERIOD: u64 = 6;
/// A node that hears its coordinator asks no relay in earlier lookups. The route is about to arrive, and after a
/// site's loss every node would connect to the relays of all its hosts.
const FIRST_RELAY_LOOKUP: u64 = 5;

/// The number of partitions that a node looks up at a time, and its shortest interval between manifest reads.
/// Without these limits, an outage of many hosts would multiply into requests from every node for every partition.
const MAX_RECENT_LOOKUPS: usize = 128;
const MANIFEST_LOOKUP_INTERVAL: Duration = Duration::from_millis(500);
/// The reply timeout for a host that is known to have survived a move, so that one slow reply ends no long transfer.
const FORMER_OWNER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Route {
    Local { epoch: Epoch },
    Remote { node_id: NodeId, url: Arc<str>, epoch: Epoch, path: CallPath },
    Unknown,
}

/// How this node's calls reach another node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum CallPath {
    #[default]
    Direct,
    /// Calls wait until those on the previous path have arrived or failed.
    Changing,
    Relay(NodeId),
}

impl CallPath {
    pub fn get_relay(&self) -> Option<&NodeId> {
        if let Self::Relay(relay) = self { Some(relay) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RouteError {
    #[error("the entity's home site {site:?} has never had a host")]
    UnknownSite { site: String },
}

#[derive(Default)]
pub(crate) struct RecentLookups {
    /// The time of each partition's last lookup, and the number of lookups in a row.
    partitions: Mutex<BTreeMap<PartitionId, (Duration, u64)>>,
    next_manifest_time: Mutex<Duration>,
    /// The group that was last found not to exist, and when. It is locked during each read of a group's manifest.
    missing_group: tokio::sync::Mutex<Option<(PlacementGroup, Duration)>>,
}

impl Cluster {
    /// Answers from memory.
    pub fn get_route(&self, key: &EntityKey) -> Route {
        self.find_route(&self.membership.read_directory(), key)
    }

    /// Changes the route of every entity on `owner`.
    pub fn set_call_path(&self, owner: &NodeId, path: CallPath) {
        self.membership.set_call_path(owner, path);
    }

    /// The time within which a running node answers a request that needs no I/O.
    pub fn get_reply_timeout(&self, node_id: &NodeId) -> Duration {
        self.membership.get_reply_timeout(node_id)
    }

    /// The partition that contains `key`, from memory.
    pub fn get_partition(&self, key: &EntityKey) -> Option<PartitionId> {
        let directory = self.membership.read_directory();
        Some(directory.routes().find_entry(key.placement_group(), key.partition_hash())?.partition)
    }

    pub(crate) fn find_route(&self, directory: &Directory, key: &EntityKey) -> Route {
        let entry = directory.routes().find_entry(key.placement_group(), key.partition_hash());
        match entry.and_then(|entry| Some((directory.get_owner(&entry)?, entry.epoch))) {
            Some((owner, epoch)) if owner.instance == self.membership.context.instance => {
                Route::Local { epoch }
            }
            Some((owner, epoch)) if owner.node_id() != self.membership.node_id() => {
                let path = directory.call_paths.get(owner.node_id()).cloned().unwrap_or_default();
                Route::Remote { node_id: owner.node_id().clone(), url: owner.url.clone(), epoch, path }
            }
            _ => Route::Unknown,
        }
    }

    /// Looks for a better route than `stale`. Returns it at once, or `stale` again within 250 ms. `arrival_time`
    /// orders the calls that wait.
    pub async fn refresh_route(
        self: &Arc<Self>,
        key: &EntityKey,
        stale: &Route,
        arrival_time: tokio::time::Instant,
    ) -> Result<Route, RouteError> {
        let (group, hash) = (key.placement_group(), key.partition_hash());
        let entry = self.membership.read_directory().routes().find_entry(group, hash);
        match (entry, key.home_site()) {
            (Some(entry), _) if self.get_route(key) == *stale => self.start_lookup(entry, hash),
            (None, Some(site)) if self.is_group_missing(group).await => {
                return Err(RouteError::UnknownSite { site: site.into() });
            }
            _ => {}
        }
        Ok(self.wait_for_route_change(key, stale, arrival_time, LOOKUP_INTERVAL).await)
    }

    /// Whether `node_id` runs and has an open log. A failover closes that log first, and a handover does not.
    pub fn is_host_running(&self, node_id: &NodeId) -> bool {
        let directory = self.membership.read_directory();
        directory
            .get_node(node_id)
            .is_some_and(|entry| entry.get_state().is_running() && entry.get_open_log().is_some())
    }

    /// Returns once the remote host of `route` has lost `key`, and does not answer or does not know that. A host that has
    /// handed the entity over finishes its exchanges by itself. Each check follows a pause of `interval`.
    pub async fn wait_until_owner_has_failed(
        self: &Arc<Self>,
        key: &EntityKey,
        mut route: Route,
        interval: Duration,
    ) {
        let Route::Remote { node_id: host, .. } = route.clone() else { return std::future::pending().await };
        let is_routed_to_host =
            |route: &Route| matches!(route, Route::Remote { node_id, .. } if *node_id == host);
        let membership = &self.membership;
        let mut timeout = membership.get_reply_timeout(&host);
        loop {
            if is_routed_to_host(&route) {
                self.wait_until_route_changes(key, &route, tokio::time::Instant::now()).await;
            }
            tokio::time::sleep(interval).await;
            let request = Locate { group: key.placement_group(), hash: key.partition_hash() };
            let Ok(facts) = send_request(&membership.context, &host, request, timeout).await else { return };
            timeout = timeout.max(FORMER_OWNER_TIMEOUT);
            let claims_entity =
                facts.iter().any(|fact| matches!(fact, Fact::Node(owner) if *owner.node_id() == host));
            membership.apply_facts(facts);
            route = self.get_route(key);
            if claims_entity && !is_routed_to_host(&route) {
                return;
            }
        }
    }

    /// A starting node knows no group. It reads one manifest at a time, so that the calls which wait for a route
    /// cannot delay its own requests to the object store.
    async fn is_group_missing(&self, group: PlacementGroup) -> bool {
        let membership = &self.membership;
        let lookup = async {
            let mut missing_group = self.recent_lookups.missing_group.lock().await;
            // A complete directory lacks an existing group only briefly, so any recent miss answers for all groups.
            if let Some((last_group, time)) = *missing_group
                && membership.get_time() < time + LOOKUP_INTERVAL
                && (last_group == group || self.is_ready())
            {
                return true;
            }
            let is_missing = matches!(read_group(self, group).await, Ok(None));
            if is_missing {
                *missing_group = Some((group, membership.get_time()));
            }
            is_missing
        };
        tokio::select! {
            biased;
            () = membership.wait_for_directory(|directory| directory.routes().get_group(group).map(drop)) => false,
            is_missing = lookup => is_missing,
        }
    }

    pub(crate) fn start_lookup(self: &Arc<Self>, entry: RouteEntry, hash: u64) {
        let now = self.membership.get_time();
        let mut lookups = self.recent_lookups.partitions.lock();
        if lookups.get(&entry.partition).is_some_and(|&(time, _)| now < time + LOOKUP_INTERVAL) {
            return;
        }
        lookups.retain(|_, (time, _)| now < *time + 12 * LOOKUP_INTERVAL);
        let attempt = lookups.get(&entry.partition).map_or(1, |(_, count)| count + 1);
        if attempt == 1 && lookups.len() == MAX_RECENT_LOOKUPS {
            return;
        }
        lookups.insert(entry.partition, (now, attempt));
        let mut next_manifest_time = self.recent_lookups.next_manifest_time.lock();
        let reads_manifest = attempt.is_multiple_of(MANIFEST_LOOKUP_PERIOD) && *next_manifest_time <= now;
        if reads_manifest {
            *next_manifest_time = now + MANIFEST_LOOKUP_INTERVAL;
        }
        let cluster = self.clone();
        self.membership.context.tasks.spawn(async move {
            if reads_manifest {
                return cluster.look_up_manifest(entry.partition, hash).await;
            }
            let writer =
                entry.log_id().and_then(|log_id| cluster.membership.read_directory().find_writer(log_id));
            if let Some(writer) = writer {
                let membership = &cluster.membership;
                let has_coordinator =
                    membership.get_silence() < membership.config.get_heartbeat_interval() * 5 / 4;
                let asks_relay = attempt >= FIRST_RELAY_LOOKUP || !has_coordinator;
                cluster.ask_for_route(&writer, asks_relay, entry.partition.group, hash).await;
            }
        });
    }

    /// A host knows where it moved a partition, and its relays know who took over after its failure.
    async fn ask_for_route(&self, host: &NodeId, asks_relay: bool, group: PlacementGroup, hash: u64) {
        let membership = &self.membership;
        let relays = if asks_relay { self.get_relays_of(host) } else { Vec::new() };
        let relay =
            relays.get(membership.context.environment.generate_random() as usize % relays.len().max(1));
        let requests = [host].into_iter().chain(relay).map(|node_id| async move {
            let timeout = membership.get_reply_timeout(node_id);
            if let Ok(facts) =
                send_request(&membership.context, node_id, Locate { group, hash }, timeout).await
            {
                membership.apply_facts(facts);
            }
        });
        futures::future::join_all(requests).await;
    }

    async fn look_up_manifest(&self, partition: PartitionId, hash: u64) {
        let membership = &self.membership;
        metrics::counter!("pindb_cluster_manifest_lookups_total").increment(1);
        let Ok(manifest) = self.archive.read_partition_manifest(partition).await else { return };
        // A partition that was never claimed is left to the sweep, which waits for the cluster's hosts.
        let Some(manifest) = manifest else { return };
        let find_entry = || membership.read_directory().routes().find_entry(partition.group, hash);
        let stale_entry = find_entry();
        if let Ownership::Owned { node_id, .. } = &manifest.ownership {
            self.ask_for_route(node_id, true, partition.group, hash).await;
        }
        if find_entry() != stale_entry {
            return;
        }
        let directory = membership.read_directory();
        // After a restart of all nodes, the owner's new process has the data on its disk.
        if let Ownership::Owned { node_id, .. } = &manifest.ownership
            && stale_entry.is_none_or(|entry| entry.log_id().is_none())
            && directory.get_node(node_id).is_some_and(|entry| entry.record.is_host && entry.is_available())
        {
            return send_message(&membership.context, node_id, Claim::new(vec![partition]));
        }
        // The host claims the partition if it is released, or if its log is closed or silent (R9).
        let hosts = directory.get_candidate_hosts(partition.group);
        let index = membership.context.environment.generate_random() as usize % hosts.len().max(1);
        if let Some(host) = hosts.get(index) {
            send_message(&membership.context, host.node_id(), Claim::new(vec![partition]));
        }
    }
}
