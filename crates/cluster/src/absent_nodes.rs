//! The registered nodes that have no record in the directory, such as those that a restart of all nodes left dead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use pindb_archive::ArchiveError;
use pindb_protocol::{NodeId, SiteId};

use crate::membership::registration::{Registration, format_registration_path, list_registered_nodes};
use crate::retry::retry_until_success;
use crate::{Cluster, NodeState, NodeStatus};

const CONCURRENT_READS: usize = 16;
const RELOAD_INTERVAL: Duration = Duration::from_secs(600);
const DAMAGED_RELOAD_INTERVAL: Duration = Duration::from_secs(5);
const ON_DEMAND_LOAD_TIMEOUT: Duration = Duration::from_secs(1);

/// `None` until the first load.
#[derive(Default)]
pub(crate) struct AbsentNodes(Mutex<Option<Registrations>>);

#[derive(Clone, Default)]
struct Registrations {
    /// The site is `None` for a removed node.
    sites: BTreeMap<NodeId, Option<SiteId>>,
    /// The nodes that are known to be relays, and are not drained.
    relay_ids: BTreeSet<NodeId>,
    /// The nodes whose registration was damaged at the last load, so that their site is unknown.
    damaged_ids: Vec<NodeId>,
}

pub(crate) async fn track_absent_nodes(cluster: Arc<Cluster>) {
    let membership = &cluster.membership;
    // While nodes are joining, every node would read most registrations.
    let settling_time = membership.config.get_node_timeout();
    for _ in 0..8 {
        tokio::time::sleep(settling_time).await;
        if membership.read_directory().last_join_time() + settling_time <= membership.get_time() {
            break;
        }
    }
    loop {
        retry_until_success(membership, "list the registered nodes", || cluster.load_absent_nodes()).await;
        let has_damage = !cluster.get_absent_registrations().damaged_ids.is_empty();
        tokio::time::sleep(if has_damage { DAMAGED_RELOAD_INTERVAL } else { RELOAD_INTERVAL }).await;
    }
}

impl Cluster {
    /// A damaged registration does not fail the load, and the next load reads it again.
    pub(crate) async fn load_absent_nodes(&self) -> Result<(), ArchiveError> {
        let mut node_ids = list_registered_nodes(&self.archive).await?;
        node_ids.retain(|node_id| self.membership.read_directory().get_node(node_id).is_none());
        if let Some(Registrations { sites, .. }) = &*self.absent_nodes.0.lock() {
            node_ids.retain(|node_id| !sites.contains_key(node_id));
        }
        let reads = stream::iter(node_ids).map(|node_id| async move {
            (self.archive.read_manifest::<Registration>(&format_registration_path(&node_id)).await, node_id)
        });
        let mut reads = reads.buffered(CONCURRENT_READS);
        let (mut sites, mut relay_ids, mut damaged_ids) = (Vec::new(), Vec::new(), Vec::new());
        while let Some((result, node_id)) = reads.next().await {
            match result {
                Ok(registration) => {
                    if registration.as_ref().is_some_and(|current| current.is_relay && !current.is_drained) {
                        relay_ids.push(node_id.clone());
                    }
                    let site = registration.filter(|current| !current.is_removed).map(|current| current.site);
                    sites.push((node_id, site));
                }
                Err(error) if error.is_damage() => {
                    tracing::warn!(
                        %node_id,
                        %error,
                        "the node's registration is damaged; it counts as a relay in another site until that is repaired"
                    );
                    damaged_ids.push(node_id);
                }
                Err(error) => return Err(error),
            }
        }
        let mut registrations = self.absent_nodes.0.lock();
        let registrations = registrations.get_or_insert_default();
        registrations.sites.extend(sites);
        registrations.relay_ids.extend(relay_ids);
        registrations.damaged_ids = damaged_ids;
        Ok(())
    }

    /// Omits the nodes that have entered the directory since the load.
    fn get_absent_registrations(&self) -> Registrations {
        let mut registrations = self.absent_nodes.0.lock().clone().unwrap_or_default();
        let directory = self.membership.read_directory();
        registrations.sites.retain(|node_id, _| directory.get_node(node_id).is_none());
        registrations.damaged_ids.retain(|node_id| directory.get_node(node_id).is_none());
        registrations
    }

    pub(crate) fn list_absent_nodes(&self) -> Vec<(NodeId, SiteId)> {
        let sites = self.get_absent_registrations().sites;
        sites.into_iter().filter_map(|(node_id, site)| Some((node_id, site?))).collect()
    }

    /// Returns the site of each absent node that is known to be a relay.
    pub(crate) fn list_absent_relay_sites(&self) -> Vec<SiteId> {
        let Registrations { sites, relay_ids, .. } = self.get_absent_registrations();
        sites
            .into_iter()
            .filter(|(node_id, _)| relay_ids.contains(node_id))
            .filter_map(|(_, site)| site)
            .collect()
    }

    /// Whether an absent node is in another site, or may be because its registration is damaged.
    pub(crate) fn has_absent_remote_nodes(&self) -> bool {
        let Registrations { sites, damaged_ids, .. } = self.get_absent_registrations();
        !damaged_ids.is_empty() || sites.values().flatten().any(|site| *site != self.membership.context.site)
    }

    /// Returns the number of absent nodes in this node's site, and the other sites that have an absent node and no
    /// running one.
    pub(crate) fn summarize_absent_nodes(&self) -> (usize, BTreeSet<SiteId>) {
        let sites = self.list_absent_nodes().into_iter().map(|(_, site)| site);
        let (own_sites, mut other_sites): (Vec<_>, Vec<_>) =
            sites.partition(|site| *site == self.membership.context.site);
        let directory = self.membership.read_directory();
        other_sites
            .retain(|site| !directory.iter_site_nodes(site).any(|entry| entry.get_state().is_running()));
        (own_sites.len(), other_sites.into_iter().collect())
    }

    /// Returns whether the absent nodes are known.
    async fn load_absent_nodes_once(&self) -> bool {
        self.absent_nodes.0.lock().is_some() || self.load_absent_nodes().await.is_ok()
    }

    /// Excludes the removed nodes. It is `None` if the registrations cannot be read.
    pub(crate) async fn count_registered_nodes(&self) -> Option<usize> {
        self.load_absent_nodes_once().await.then(|| {
            // In this order, a node that joins between the two listings is not omitted.
            let Registrations { sites, damaged_ids, .. } = self.get_absent_registrations();
            sites.values().flatten().count() + damaged_ids.len() + self.list_nodes().len()
        })
    }

    /// [`Self::list_nodes`] and the absent nodes, which are down and whose roles and URL are unknown.
    pub async fn list_all_nodes(&self) -> Vec<NodeStatus> {
        let _ = tokio::time::timeout(ON_DEMAND_LOAD_TIMEOUT, self.load_absent_nodes_once()).await;
        let absent_nodes = self.list_absent_nodes();
        let mut statuses = self.list_nodes();
        statuses.extend(absent_nodes.into_iter().map(|(id, site)| NodeStatus {
            id,
            site,
            roles: Vec::new(),
            url: String::new(),
            state: NodeState::Down,
            is_coordinator: false,
            partition_count: 0,
            relays: Vec::new(),
            relayed_log_count: 0,
        }));
        statuses.sort_by(|left, right| left.id.cmp(&right.id));
        // A node can join between the two listings.
        statuses.dedup_by(|status, previous| status.id == previous.id);
        statuses
    }
}
