//! Lets a backup pause the messages between entities on all hosts, through one node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{BatchIndex, LogId, NodeId};
use pindb_runtime::CallError;
use pindb_transport::Network;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::node_queries::{NodeQuery, query_node};

#[derive(Clone, Copy, Serialize, Deserialize)]
enum PauseAction {
    Begin,
    Renew,
    End,
}

/// The reply says whether the node is a host whose pause has had no gap.
#[derive(Serialize, Deserialize)]
struct HostPauseQuery {
    pause_id: u64,
    action: PauseAction,
}

impl NodeQuery for HostPauseQuery {
    const NAME: &str = "host-delivery-pause";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Reply = bool;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        let Some(runtime) = &node.runtime else { return Ok(false) };
        Ok(match self.action {
            PauseAction::Begin => {
                runtime.pause_deliveries(self.pause_id).await;
                true
            }
            PauseAction::Renew => runtime.renew_delivery_pause(self.pause_id),
            PauseAction::End => runtime.resume_deliveries(self.pause_id),
        })
    }
}

/// Forwards `query` to all hosts. The reply has those that answer true.
#[derive(Serialize, Deserialize)]
struct ClusterPauseQuery {
    query: HostPauseQuery,
}

impl NodeQuery for ClusterPauseQuery {
    const NAME: &str = "cluster-delivery-pause";
    /// It covers a silent delegate of a site, followed by the site's other silent nodes.
    const TIMEOUT: Duration = HostPauseQuery::TIMEOUT.saturating_mul(4);
    type Reply = BTreeSet<NodeId>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        let replies = node.query_groups(&self.query, node.group_possible_hosts()).await.replies;
        Ok(replies.into_iter().filter_map(|(node_id, is_paused)| is_paused.then_some(node_id)).collect())
    }
}

#[derive(Serialize, Deserialize)]
struct HostUploadQuery;

impl NodeQuery for HostUploadQuery {
    const NAME: &str = "host-log-upload";
    const TIMEOUT: Duration = Duration::from_secs(10);
    type Reply = Option<(LogId, BatchIndex)>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        Ok(node.cluster.archive_appended_commits().await)
    }
}

#[derive(Serialize, Deserialize)]
struct ClusterUploadQuery {
    node_ids: BTreeSet<NodeId>,
}

impl NodeQuery for ClusterUploadQuery {
    const NAME: &str = "cluster-log-upload";
    const TIMEOUT: Duration = HostUploadQuery::TIMEOUT.saturating_mul(3);
    type Reply = BTreeMap<NodeId, (LogId, BatchIndex)>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        let groups = node.group_nodes_by_site(|node_id| self.node_ids.contains(node_id));
        let replies = node.query_groups(&HostUploadQuery, groups).await.replies;
        Ok(replies.into_iter().filter_map(|(node_id, log)| Some((node_id, log?))).collect())
    }
}

pub(crate) fn register_queries(node: &Node) {
    node.register_query::<HostPauseQuery>();
    node.register_query::<ClusterPauseQuery>();
    node.register_query::<HostUploadQuery>();
    node.register_query::<ClusterUploadQuery>();
}

/// One pause, as a process that is no node controls it. Each result omits the hosts that have failed or not answered.
pub struct DeliveryPauseClient {
    pub network: Arc<dyn Network>,
    /// The node that asks the hosts.
    pub node_id: NodeId,
    pub pause_id: u64,
}

impl DeliveryPauseClient {
    async fn send_action(&self, action: PauseAction) -> Result<BTreeSet<NodeId>, CallError> {
        let query = ClusterPauseQuery { query: HostPauseQuery { pause_id: self.pause_id, action } };
        query_node(&*self.network, &self.node_id, &query).await
    }

    /// Returns the paused hosts.
    pub async fn begin_pause(&self) -> Result<BTreeSet<NodeId>, CallError> {
        self.send_action(PauseAction::Begin).await
    }

    pub async fn renew_pause(&self) -> Result<(), CallError> {
        self.send_action(PauseAction::Renew).await.map(drop)
    }

    /// Returns the hosts whose pause has had no gap.
    pub async fn end_pause(&self) -> Result<BTreeSet<NodeId>, CallError> {
        self.send_action(PauseAction::End).await
    }

    /// Has the hosts archive their present commits. Returns each one's log and archived index.
    pub async fn upload_logs(
        &self,
        node_ids: BTreeSet<NodeId>,
    ) -> Result<BTreeMap<NodeId, (LogId, BatchIndex)>, CallError> {
        query_node(&*self.network, &self.node_id, &ClusterUploadQuery { node_ids }).await
    }
}
