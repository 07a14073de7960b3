//! The registered nodes that have no record in the directory, such as those that a restart of all nodes left dead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pindb_archive::ArchiveError;
use pindb_protocol::{NodeId, SiteId};

use crate::membership::registration::{Registration, format_registration_path, list_registered_nodes};
use crate::retry::retry_until_success;
use crate::{Cluster, NodeState, NodeStatus};

const CONCURRENT_READS: usize = 16;
const RELOAD_INTERVAL: Duration = Duration::from_secs(600);
const ON_DEMAND_LOAD_TIMEOUT: Duration = Duration::from_secs(1);

/// `None` until the first load. The site is `None` for a removed node.
#[derive(Default)]
pub(crate) struct AbsentNodes(Mutex<Option<BTreeMap<NodeId, Option<SiteId>>>>);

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
        tokio::time::sleep(RELOAD_INTERVAL).await;
    }
}

impl Cluster {
    pub(crate) async fn load_absent_nodes(&self) -> Result<(), ArchiveError> {
        let mut node_ids = list_registered_nodes(&self.archive).await?;
        node_ids.retain(|node_id| self.membership.read_directory().get_node(node_id).is_none());
        if let Some(sites) = &*self.absent_nodes.0.lock() {
            node_ids.retain(|node_id| !sites.contains_key(node_id));
        }
        let reads = stream::iter(node_ids).map(|node_id| async move {
            let registration: Option<Registration> =
                self.archive.read_manifest(&format_registration_path(&node_id)).await?;
            let site = registration.filter(|current| !current.is_removed).map(|current| current.site);
            Ok::<_, ArchiveError>((node_id, site))
        });
        let sites: Vec<_> = reads.buffered(CONCURRENT_READS).try_collect().await?;
        self.absent_nodes.0.lock().get_or_insert_default().extend(sites);
        Ok(())
    }

    fn list_absent_nodes(&self) -> Vec<(NodeId, SiteId)> {
        let sites = self.absent_nodes.0.lock().clone().unwrap_or_default();
        let directory = self.membership.read_directory();
        let absent = sites.into_iter().filter(|(node_id, _)| directory.get_node(node_id).is_none());
        absent.filter_map(|(node_id, site)| Some((node_id, site?))).collect()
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
        // In this order, a node that joins between the two listings is not omitted.
        self.load_absent_nodes_once().await.then(|| self.list_absent_nodes().len() + self.list_nodes().len())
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
