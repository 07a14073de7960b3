//! The recent activity of the cluster or of one node, merged from the nodes' metric histories, and whether this node
//! can reach the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use pindb_cluster::NodeStatus;
use pindb_protocol::NodeId;
use pindb_runtime::CallError;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::error::ApiResult;
use super::extractors::{Administrator, Caller, QueryParameters};
use crate::Scope;
use crate::metric_history::{ActivitySample, MAX_SAMPLE_COUNT, MergeableSample, SAMPLE_INTERVAL_MS};
use crate::node::Node;
use crate::node_queries::{NodeQuery, query_node};

/// The number of samples that one request collects from all nodes together. A large cluster returns a shorter
/// history.
const MAX_COLLECTED_SAMPLES: usize = 20_000;
/// The time that nodes get to record an interval before it is reported.
const SAMPLE_DELAY_MS: u64 = 250;
const OBJECT_STORE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBED_NODE_COUNT: usize = 8;

pub(super) fn create_routes(node: &Node) -> Router<Arc<Node>> {
    node.register_query::<HistoryQuery>();
    Router::new().route("/v1/activity", get(get_activity)).route("/v1/connectivity", get(check_connectivity))
}

/// The response of `GET /v1/activity`.
#[derive(Serialize, Deserialize)]
pub struct ClusterActivity {
    /// The Unix time at which `history` ends.
    #[serde(default)]
    pub time_ms: u64,
    pub interval_ms: u64,
    /// The totals of the selected nodes, oldest first.
    pub history: Vec<ActivitySample>,
    /// The latest sample of each selected node.
    pub nodes: BTreeMap<NodeId, ActivitySample>,
    /// The running nodes that gave no reply, each with the reason.
    pub failures: BTreeMap<NodeId, String>,
    /// Why the responding node could not read from the object store just now.
    pub object_store_error: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct HistoryQuery {
    sample_count: usize,
}

impl NodeQuery for HistoryQuery {
    const NAME: &str = "metric-history";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Reply = Vec<MergeableSample>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        Ok(node.metric_history.list_samples(self.sample_count))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ActivityParameters {
    node: Option<NodeId>,
    #[serde(default)]
    since_ms: u64,
}

/// An idle cluster sends too few requests for its metrics to show an outage.
async fn probe_object_store(node: &Node) -> Option<String> {
    match tokio::time::timeout(OBJECT_STORE_TIMEOUT, node.archive.get_object("identity")).await {
        Ok(result) => result.err().map(|error| error.to_string()),
        Err(_) => Some(format!("no response within {OBJECT_STORE_TIMEOUT:?}")),
    }
}

async fn check_connectivity(State(node): State<Arc<Node>>, Caller(grant): Caller) -> ApiResult<Json<Value>> {
    grant.require_scope(Scope::SqlRead)?;
    Ok(Json(json!({ "is_isolated": detect_isolation(&node).await })))
}

/// The list of nodes cannot show isolation: a node that is not a coordinator keeps the last states that it received.
pub(super) async fn detect_isolation(node: &Node) -> bool {
    let mut peers = node.cluster.list_nodes();
    peers.retain(|peer| peer.state.is_running() && peer.id != node.context.instance.node_id);
    peers.shuffle(&mut rand::rng());
    peers.truncate(PROBED_NODE_COUNT);
    let query = HistoryQuery { sample_count: 0 };
    let probes: Vec<_> =
        peers.iter().map(|peer| Box::pin(query_node(&*node.context.network, &peer.id, &query))).collect();
    !probes.is_empty() && futures::future::select_ok(probes).await.is_err()
}

async fn get_activity(
    State(node): State<Arc<Node>>,
    _: Administrator,
    QueryParameters(parameters): QueryParameters<ActivityParameters>,
) -> Json<ClusterActivity> {
    let is_selected = |status: &NodeStatus| {
        status.state.is_running() && parameters.node.as_ref().is_none_or(|node_id| *node_id == status.id)
    };
    let selected: BTreeSet<_> =
        node.cluster.list_nodes().into_iter().filter(is_selected).map(|status| status.id).collect();
    let max_sample_count = (MAX_COLLECTED_SAMPLES / selected.len().max(1)).clamp(1, MAX_SAMPLE_COUNT);
    let end_ms = node.context.environment.get_wall_time_ms().saturating_sub(SAMPLE_DELAY_MS);
    let span_ms = end_ms
        .saturating_sub(parameters.since_ms)
        .clamp(SAMPLE_INTERVAL_MS, max_sample_count as u64 * SAMPLE_INTERVAL_MS);
    // A node's newest sample may lie after `end_ms`.
    let query = HistoryQuery { sample_count: (span_ms / SAMPLE_INTERVAL_MS) as usize + 2 };
    let groups = node.group_nodes_by_site(|node_id| selected.contains(node_id));
    let (result, object_store_error) =
        tokio::join!(node.query_groups(&query, groups), probe_object_store(&node));

    let mut totals = BTreeMap::<u64, MergeableSample>::new();
    for sample in result.replies.values().flatten() {
        totals.entry(sample.activity.time_ms).or_default().merge(sample);
    }
    let replies = result.replies.into_iter();
    Json(ClusterActivity {
        time_ms: end_ms,
        interval_ms: SAMPLE_INTERVAL_MS,
        history: totals
            .range(end_ms.saturating_sub(span_ms)..=end_ms)
            .map(|(_, total)| total.to_activity())
            .collect(),
        nodes: replies
            .filter_map(|(node_id, samples)| Some((node_id, samples.first()?.to_activity())))
            .collect(),
        failures: result.failures,
        object_store_error,
    })
}
