//! The control of a local cluster's test clock. A node without one has no such route.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::put;
use axum::{Json, Router};
use pindb_runtime::TestActivity;

use super::extractors::Administrator;
use super::request_body::JsonBody;
use crate::node::Node;

pub(super) fn create_routes(node: &Node) -> Router<Arc<Node>> {
    match node.context.environment.get_test_clock() {
        Some(_) => Router::new().route("/simulation/clock", put(set_offset)),
        None => Router::new(),
    }
}

/// The work that a new offset makes due starts at the next request, by which time every node has that offset.
async fn set_offset(
    State(node): State<Arc<Node>>,
    _: Administrator,
    JsonBody(offset_ms): JsonBody<u64>,
) -> Json<TestActivity> {
    let has_risen =
        node.context.environment.get_test_clock().is_some_and(|clock| clock.raise_offset(offset_ms));
    // The alarms of a partition without an owner are unknown.
    let is_complete = node.cluster.count_unowned_partitions() == 0;
    let cron_delay_ms = node.get_cron_delay_ms();
    let mut activity =
        node.runtime.as_ref().map(|runtime| runtime.describe_test_activity(!has_risen)).unwrap_or_default();
    activity.add_delay((!is_complete).then_some(0));
    activity.add_delay(cron_delay_ms);
    Json(activity)
}
