//! Tells a command that reads the bucket how far the archive is behind the hosts.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::NodeId;
use pindb_runtime::CallError;
use pindb_transport::Network;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::node_queries::{NodeQuery, query_node};

#[derive(Serialize, Deserialize)]
pub struct ArchiveLag {
    /// The age of the oldest unarchived write of the nodes that answered.
    pub max_age: Duration,
    /// Whether every running node answered, and every partition has a running owner.
    pub is_complete: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HostLagQuery;

impl NodeQuery for HostLagQuery {
    const NAME: &str = "host-archive-lag";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Reply = Duration;

    async fn answer(self, node: Arc<Node>) -> Result<Duration, CallError> {
        Ok(node.cluster.get_archive_lag())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterLagQuery;

impl NodeQuery for ClusterLagQuery {
    const NAME: &str = "cluster-archive-lag";
    type Reply = ArchiveLag;

    async fn answer(self, node: Arc<Node>) -> Result<ArchiveLag, CallError> {
        let result = node.query_all_nodes(&HostLagQuery).await;
        let has_silent_node = (node.cluster.list_nodes().iter())
            .any(|status| status.state.is_running() && result.failures.contains_key(&status.id));
        Ok(ArchiveLag {
            max_age: result.replies.into_values().max().unwrap_or_default(),
            is_complete: !has_silent_node && node.cluster.count_unowned_partitions() == 0,
        })
    }
}

/// Has `node_id` ask every node of its cluster.
pub async fn query_archive_lag(network: &dyn Network, node_id: &NodeId) -> Result<ArchiveLag, CallError> {
    query_node(network, node_id, &ClusterLagQuery).await
}
