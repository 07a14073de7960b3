//! Tells a command that reads the bucket how far the archive is behind the hosts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{LogId, NodeId};
use pindb_runtime::CallError;
use pindb_transport::Network;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::node_queries::{NodeQuery, query_node};

/// A running host's log, and the age of its oldest unarchived commit.
pub type ArchiveLag = (LogId, Duration);

#[derive(Serialize, Deserialize)]
pub(crate) struct HostLagQuery;

impl NodeQuery for HostLagQuery {
    const NAME: &str = "host-archive-lag";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Reply = Option<ArchiveLag>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        Ok(node.cluster.get_archive_lag())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterLagQuery;

impl NodeQuery for ClusterLagQuery {
    const NAME: &str = "cluster-archive-lag";
    /// It covers a silent delegate of a site, followed by the site's other silent nodes.
    const TIMEOUT: Duration = HostLagQuery::TIMEOUT.saturating_mul(4);
    type Reply = Vec<ArchiveLag>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        let groups = node.group_possible_hosts();
        Ok(node.query_groups(&HostLagQuery, groups).await.replies.into_values().flatten().collect())
    }
}

impl Node {
    /// Returns groups for [`Self::query_groups`], with each node that runs or has partitions.
    pub(crate) fn group_possible_hosts(&self) -> Vec<Vec<NodeId>> {
        let statuses = self.cluster.list_nodes().into_iter();
        let absent_ids: BTreeSet<NodeId> = statuses
            .filter(|status| !status.state.is_running() && status.partition_count == 0)
            .map(|status| status.id)
            .collect();
        self.group_nodes_by_site(|node_id| !absent_ids.contains(node_id))
    }
}

/// Has `node_id` ask the hosts that it knows. The result omits those that do not answer.
pub async fn query_archive_lag(
    network: &dyn Network,
    node_id: &NodeId,
) -> Result<Vec<ArchiveLag>, CallError> {
    query_node(network, node_id, &ClusterLagQuery).await
}
