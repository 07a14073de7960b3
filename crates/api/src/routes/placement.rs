//! The cluster's status, and the operator's commands for nodes and pinned entities.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::http::Method;
use axum::routing::{delete, get, put};
use axum::{Json, Router};
use pindb_cluster::{AdministrationError, PinTarget};
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, ErrorCode};
use serde_json::{Value, json};

use super::activity::detect_isolation;
use super::error::{ApiError, ApiResult};
use super::extractors::{Administrator, EntityTarget, PathParameters};
use super::request_body::JsonBody;
use crate::node::Node;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/nodes/{id}", delete(remove_node))
        .route("/v1/nodes/{id}/drain", get(get_drain_progress).put(set_drained).delete(set_drained))
        .route("/v1/entities/{class}/{name}/pin", put(pin_entity).delete(unpin_entity))
}

impl From<AdministrationError> for ApiError {
    fn from(error: AdministrationError) -> Self {
        let message = error.to_string();
        match error {
            AdministrationError::UnknownNode(_) => Self::new(ErrorCode::NotFound, message),
            AdministrationError::NodeRunning(_)
            | AdministrationError::HostUnavailable(_)
            | AdministrationError::SiteUnavailable(_) => Self::new(ErrorCode::BadRequest, message),
            AdministrationError::TooManyPins => Self::new(ErrorCode::TooLarge, message),
            AdministrationError::NodeUnreachable(_) | AdministrationError::Archive(_) => {
                CallError::unknown(ErrorCode::Unavailable, message).into()
            }
        }
    }
}

async fn get_status(State(node): State<Arc<Node>>, _: Administrator) -> Json<Value> {
    let cluster = &node.cluster;
    let (nodes, loads, standbys, is_isolated) = tokio::join!(
        cluster.list_all_nodes(),
        cluster.collect_loads(),
        cluster.collect_standby_statuses(),
        detect_isolation(&node)
    );
    let round_trips = cluster.get_site_round_trips().into_iter();
    let round_trips_ms: BTreeMap<_, _> =
        round_trips.map(|(site, time)| (site, time.as_micros() as f64 / 1e3)).collect();
    let pins = cluster.list_pins().into_iter();
    let pins: Vec<_> = pins
        .map(|(key, target)| json!({ "class": key.class(), "name": key.name(), "target": target }))
        .collect();
    Json(json!({
        "node": node.context.instance.node_id,
        "is_isolated": is_isolated,
        "partition_count": cluster.count_partitions(),
        "unowned_partition_count": cluster.count_unowned_partitions(),
        "nodes": nodes,
        "loads": loads,
        "standbys": standbys,
        "round_trips_ms": round_trips_ms,
        "pins": pins,
        "deployments": node.deployments.list_loaded_deployments(),
        "slow_nodes": cluster.list_slow_nodes(),
        "failovers": cluster.list_failovers(),
    }))
}

async fn get_drain_progress(
    State(node): State<Arc<Node>>,
    _: Administrator,
    PathParameters(node_id): PathParameters<NodeId>,
) -> ApiResult<Json<Value>> {
    Ok(Json(json!({ "relayed_log_count": node.cluster.read_relayed_log_count(&node_id).await? })))
}

async fn set_drained(
    State(node): State<Arc<Node>>,
    _: Administrator,
    method: Method,
    PathParameters(node_id): PathParameters<NodeId>,
) -> ApiResult<Json<Value>> {
    node.cluster.set_node_drained(&node_id, method == Method::PUT).await?;
    Ok(Json(json!({})))
}

async fn remove_node(
    State(node): State<Arc<Node>>,
    _: Administrator,
    PathParameters(node_id): PathParameters<NodeId>,
) -> ApiResult<Json<Value>> {
    // A node that is cut off from its peers counts as down, but may still answer on its client port.
    if let Some(url) = node.cluster.find_node_url(&node_id).await?
        && node.owner_proxy.is_node_answering(&node_id, &url).await
    {
        return Err(AdministrationError::NodeRunning(node_id).into());
    }
    node.cluster.remove_node(&node_id).await?;
    Ok(Json(json!({})))
}

/// Responds once the entity has moved.
async fn pin_entity(
    State(node): State<Arc<Node>>,
    _: Administrator,
    EntityTarget { key, timeout_ms, .. }: EntityTarget,
    JsonBody(target): JsonBody<PinTarget>,
) -> ApiResult<Json<Value>> {
    let deadline = node.router.compute_deadline(timeout_ms);
    node.router.wait_for_route(&key, deadline).await?;
    node.cluster.set_entity_pin(&key, Some(target.clone())).await?;
    let owner = tokio::time::timeout_at(deadline, node.cluster.wait_until_placed(&key, &target)).await;
    let create_error = |_| {
        CallError::unknown(ErrorCode::DeadlineExceeded, format!("{key} is pinned, but has not moved yet"))
    };
    Ok(Json(json!({ "owner": owner.map_err(create_error)? })))
}

async fn unpin_entity(
    State(node): State<Arc<Node>>,
    _: Administrator,
    entity: EntityTarget,
) -> ApiResult<Json<Value>> {
    node.cluster.set_entity_pin(&entity.key, None).await?;
    Ok(Json(json!({})))
}
