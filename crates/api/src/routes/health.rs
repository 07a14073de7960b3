//! The state of this node, the list of nodes, and the routes for measurement and simulation.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use pindb_flow_control::MemoryBudget;
use pindb_runtime::ErrorCode;
use serde_json::{Value, json};

use super::activity::detect_isolation;
use super::error::{ApiError, ApiResult};
use super::extractors::{Administrator, Caller};
use crate::node::Node;
use crate::owner_proxy::NODE_ID_HEADER;
use crate::process_metrics::render_metrics;

/// Shorter than the default timeout of a Kubernetes probe.
const SERVING_TIMEOUT: Duration = Duration::from_millis(900);

pub(super) fn create_routes(node: &Node) -> Router<Arc<Node>> {
    let routes = Router::new()
        .route("/healthz", get(([(NODE_ID_HEADER, node.context.instance.node_id.to_string())], "ok\n")))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(get_metrics))
        .route("/v1/nodes", get(list_nodes))
        .route("/v1/probe", post(probe_floor));
    if node.reload_faults.is_some() {
        routes.route("/simulation/reload", post(reload_faults))
    } else {
        routes
    }
}

/// A node without partitions must leave a load balancer too, since it could forward no request.
async fn is_cut_off(node: &Node) -> bool {
    node.cluster.is_in_idle_minority()
        || (node.cluster.has_lost_contact()
            && tokio::time::timeout(SERVING_TIMEOUT, detect_isolation(node)).await.unwrap_or(true))
}

async fn check_readiness(State(node): State<Arc<Node>>) -> (StatusCode, String) {
    let reason = if node.is_shutting_down.load(Ordering::Relaxed) {
        "the node is shutting down"
    } else if node.deployments.is_suspended() {
        "the host has not loaded the current deployment; its log has the reason"
    } else if !node.was_ready.load(Ordering::Relaxed) && !node.cluster.is_ready() {
        "some partitions have no serving owner"
    } else if !node.memory.has_space(2 * MemoryBudget::REQUEST_OVERHEAD_BYTES, 0) {
        "the node has no memory for another request"
    } else if is_cut_off(&node).await {
        "the node does not reach the rest of the cluster"
    } else if let Some(runtime) = &node.runtime
        && tokio::time::timeout(SERVING_TIMEOUT, runtime.wait_until_serving()).await.is_err()
    {
        "the host runs no turns, or does not reach its relays"
    } else {
        // A later failover anywhere in the cluster must not take every node out of a load balancer.
        node.was_ready.store(true, Ordering::Relaxed);
        // The first deploy needs a ready node to pass a load balancer.
        let suffix = if node.deployments.has_application() { "" } else { ", but no application is deployed" };
        return (StatusCode::OK, format!("ready{suffix}\n"));
    };
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}

async fn get_metrics(State(node): State<Arc<Node>>) -> impl IntoResponse {
    metrics::gauge!("pindb_node_message_bytes").set(node.memory.get_used_bytes() as f64);
    let recorder = node.metrics.clone();
    let text = node.context.tasks.run_blocking(move || render_metrics(&recorder)).await;
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text)
}

async fn list_nodes(State(node): State<Arc<Node>>, _: Caller) -> Json<Value> {
    Json(json!({ "node": node.context.instance.node_id, "nodes": node.cluster.list_all_nodes().await }))
}

async fn probe_floor(State(node): State<Arc<Node>>, _: Administrator) -> ApiResult<Json<Value>> {
    let result = pindb_replication::probe_floor(&node.context, &node.cluster.get_relays()).await;
    let elapsed = result.map_err(|error| ApiError::new(ErrorCode::NoQuorum, error.to_string()))?;
    Ok(Json(json!({ "elapsed_us": elapsed.as_micros() as u64 })))
}

async fn reload_faults(State(node): State<Arc<Node>>, _: Administrator) -> ApiResult<Json<Value>> {
    let result = node.reload_faults.iter().try_for_each(|reload| reload());
    result.map_err(|error| ApiError::new(ErrorCode::BadRequest, format!("{error:#}")))?;
    Ok(Json(json!({})))
}
