//! The application's recent log entries on all nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use pindb_protocol::NodeId;
use pindb_runtime::CallError;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::extractors::Deployer;
use super::request_body::JsonBody;
use crate::application_logs::{LogEntry, list_entries};
use crate::node::Node;
use crate::node_queries::NodeQuery;

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 10_000;

pub(super) fn create_routes(node: &Node) -> Router<Arc<Node>> {
    node.register_query::<LogQuery>();
    Router::new().route("/v1/logs/query", post(query_logs))
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct LogQuery {
    class: Option<String>,
    name: Option<String>,
    limit: Option<usize>,
    /// For each node, the `time_us` of the last entry that the client has seen.
    cursors: BTreeMap<NodeId, u64>,
}

impl LogQuery {
    fn get_limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_LIMIT).min(MAX_LIMIT)
    }
}

impl NodeQuery for LogQuery {
    const NAME: &str = "logs";
    type Reply = Vec<LogEntry>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        let cursor = self.cursors.get(&node.context.instance.node_id).copied().unwrap_or_default();
        Ok(list_entries(self.get_limit(), |entry| {
            entry.time_us > cursor
                && (self.class.is_none() || self.class == entry.class)
                && (self.name.is_none() || self.name == entry.name)
        }))
    }
}

async fn query_logs(
    State(node): State<Arc<Node>>,
    _: Deployer,
    JsonBody(mut query): JsonBody<LogQuery>,
) -> Json<Value> {
    #[derive(Serialize)]
    struct NodeEntry {
        node: NodeId,
        #[serde(flatten)]
        entry: LogEntry,
    }
    let (mut result, statuses) =
        tokio::join!(node.query_responsive_nodes(&query), node.cluster.list_all_nodes());
    for status in statuses.into_iter().filter(|status| !result.replies.contains_key(&status.id)) {
        result
            .failures
            .entry(status.id)
            .or_insert_with_key(|node_id| format!("node {node_id} is unreachable"));
    }
    let mut entries = Vec::new();
    for (node_id, node_entries) in result.replies {
        query.cursors.extend(node_entries.first().map(|newest| (node_id.clone(), newest.time_us)));
        entries.extend(node_entries.into_iter().map(|entry| NodeEntry { node: node_id.clone(), entry }));
    }
    entries.sort_by_key(|entry| entry.entry.time_us);
    let entries = &entries[entries.len().saturating_sub(query.get_limit())..];
    Json(json!({ "entries": entries, "cursors": query.cursors, "failures": result.failures }))
}
