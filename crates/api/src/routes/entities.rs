//! The operations on one entity that are a single request to its owner, and its location.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::{delete, get, post};
use axum::{Json, RequestExt, Router};
use pindb_cluster::Route;
use pindb_runtime::Operation;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::calls::call_method_through_router;
use super::error::ApiResult;
use super::execution::respond_with_operation;
use super::extractors::{EntityTarget, QueryParameters, parse_choice};
use super::owner_routes::forward_to_owner;
use super::request_body::RequestBody;
use crate::Scope;
use crate::node::Node;

pub(super) fn create_routes(node: &Arc<Node>) -> Router<Arc<Node>> {
    let forward_query = axum::middleware::from_fn_with_state(node.clone(), forward_cancellable_query);
    Router::new()
        .route("/v1/entities/{class}/{name}/call/{method}", post(call_method_through_router))
        .route("/v1/entities/{class}/{name}/sql", post(execute_sql))
        .route("/v1/entities/{class}/{name}/query", post(execute_query).route_layer(forward_query))
        .route("/v1/entities/{class}/{name}/location", get(get_location))
        .route("/v1/entities/{class}/{name}/migrate", post(migrate_entity))
        .route("/v1/entities/{class}/{name}/results", delete(erase_results))
        .route("/v1/entities/{class}/{name}", get(inspect_entity).delete(delete_entity))
}

async fn execute_sql(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    body: RequestBody,
) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::SqlRead)?;
    let read_only = target.is_read_only || !target.permissions.has_scope(Scope::Sql);
    let operation = Operation::Sql { body: body.bytes.clone(), read_only };
    respond_with_operation(&node, &target, operation, "results").await
}

async fn execute_query(
    node: State<Arc<Node>>,
    mut target: EntityTarget,
    body: RequestBody,
) -> ApiResult<Response> {
    target.is_read_only = true;
    execute_sql(node, target, body).await
}

/// A cancellable query gets its own connection to the owner, which closes when the client disconnects or this node
/// ends. One with bounded staleness may run on this node instead.
async fn forward_cancellable_query(
    node: State<Arc<Node>>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    if !parse_choice(request.headers(), "pindb-cancellable", [("false", false), ("true", true)])?
        || request.headers().contains_key("pindb-max-staleness-ms")
    {
        return Ok(next.run(request).await);
    }
    let target = request.extract_parts_with_state(&node.0).await?;
    Box::pin(forward_to_owner(node, target, request, next)).await
}

async fn inspect_entity(State(node): State<Arc<Node>>, target: EntityTarget) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::SqlRead)?;
    respond_with_operation(&node, &target, Operation::Inspect, "result").await
}

async fn migrate_entity(State(node): State<Arc<Node>>, target: EntityTarget) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::Deploy)?;
    respond_with_operation(&node, &target, Operation::Migrate, "result").await
}

#[derive(Deserialize)]
struct DeletionParameters {
    #[serde(default)]
    force: bool,
}

async fn delete_entity(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    QueryParameters(DeletionParameters { force }): QueryParameters<DeletionParameters>,
) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::Sql)?;
    let operation = if force { Operation::DeleteDamaged } else { Operation::Delete };
    respond_with_operation(&node, &target, operation, "result").await
}

async fn erase_results(State(node): State<Arc<Node>>, target: EntityTarget) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::Sql)?;
    respond_with_operation(&node, &target, Operation::EraseResults, "result").await
}

#[derive(Deserialize)]
struct LocationParameters {
    /// The response waits until the owner has another URL, or until the deadline.
    former_owner: Option<String>,
    /// The request fails unless the owner answers this node.
    #[serde(default)]
    probe_owner: bool,
}

async fn get_location(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    QueryParameters(LocationParameters { former_owner, probe_owner }): QueryParameters<LocationParameters>,
) -> ApiResult<Json<Value>> {
    node.deployments.check_class(target.key.class())?;
    let deadline = node.router.compute_deadline(target.timeout_ms);
    let parse_url = |url: &str| url::Url::parse(url.trim_end_matches('/')).ok();
    let former_owner = former_owner.as_deref().and_then(parse_url);
    let mut route = node.router.wait_for_route(&target.key, deadline).await?;
    while let Route::Remote { url, .. } = &route
        && former_owner.is_some()
        && parse_url(url) == former_owner
        && node.router.refresh_route(&target.key, &route, Instant::now()..deadline).await.is_ok()
    {
        route = node.router.wait_for_route(&target.key, deadline).await?;
    }
    if probe_owner {
        Box::pin(node.router.confirm_owner_responds(&target.key, &route, deadline)).await?;
    }
    let (relays, owner, url, epoch) = match route {
        Route::Local { epoch } => {
            (node.cluster.get_relays(), node.context.instance.node_id.clone(), node.url.clone(), epoch)
        }
        Route::Remote { node_id, url, epoch, .. } => {
            (node.cluster.get_relays_of(&node_id), node_id, url, epoch)
        }
        Route::Unknown => unreachable!("wait_for_route returns a known route"),
    };
    let partition = node.cluster.get_partition(&target.key).map(|partition| partition.to_string());
    let (standby, standby_url) = node.cluster.get_standby(&target.key).unzip();
    Ok(Json(json!({
        "owner": owner,
        "url": url,
        "epoch": epoch,
        "relays": relays,
        "partition": partition,
        "standby": standby,
        "standby_url": standby_url,
    })))
}
