//! The operations on one entity that are a single request to its owner, and its location.

use std::io::Write;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Json, RequestExt, Router};
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use pindb_cluster::Route;
use pindb_protocol::{EntityKey, NodeId};
use pindb_runtime::{CallError, ErrorCode, Operation, TimingReport};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::error::{ApiError, ApiResult, OwnerLocation};
use super::extractors::{Caller, ClientId, EntityTarget, QueryParameters, check_path_encoding, parse_choice};
use super::owner_routes::forward_to_owner;
use super::request_body::RequestBody;
use crate::Scope;
use crate::call_router::BatchPosition;
use crate::draining_body::ClientBody;
use crate::node::Node;
use crate::request_log::{RequestTimings, is_failure};

pub(crate) static REQUEST_DURATION: LazyLock<metrics::Histogram> =
    LazyLock::new(|| metrics::histogram!("pindb_request_duration_seconds"));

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

/// The encoded class, name and method in the path of a call.
pub(crate) fn split_call_path(path: &str) -> Option<[&str; 3]> {
    let (class, rest) = path.strip_prefix("/v1/entities/")?.split_once('/')?;
    let (name, rest) = rest.split_once('/')?;
    let method = rest.strip_prefix("call/").filter(|method| !method.is_empty() && !method.contains('/'))?;
    Some([class, name, method])
}

fn parse_call<B>(node: &Node, request: &Request<B>) -> ApiResult<(EntityTarget, String)> {
    check_path_encoding(request)?;
    let caller = Caller::authenticate(request.headers(), node)?;
    let segments = split_call_path(request.uri().path()).unwrap_or_default();
    let [Ok(class), Ok(name), Ok(method)] = segments.map(|segment| percent_decode_str(segment).decode_utf8())
    else {
        return Err(ApiError::new(
            ErrorCode::BadRequest,
            "the class, name and method must be percent-encoded UTF-8",
        ));
    };
    Ok((EntityTarget::new(caller, &class, &name, request.headers())?, method.into_owned()))
}

async fn call_method_through_router(State(node): State<Arc<Node>>, request: Request) -> ApiResult<Response> {
    let client_id = request.extensions().get().copied().unwrap_or_default();
    call_method(&node, client_id, request).await
}

/// It uses no extractor that needs the router, so the server can call it directly.
pub(crate) fn call_method(
    node: &Node,
    client_id: ClientId,
    request: Request<impl ClientBody>,
) -> impl Future<Output = ApiResult<Response>> {
    // The headers refer to the connection's read buffer, which a waiting call must not keep alive.
    let (call, body) = (parse_call(node, &request), request.into_body());
    async move {
        let (mut target, method) = call?;
        target.client_id = client_id;
        let arguments = RequestBody::read(body, node).await?.bytes;
        let operation = create_call_operation(&target, method, arguments)?;
        respond_with_operation(node, &target, operation, "result").await
    }
}

/// Fails if the token does not allow `method`.
pub(super) fn create_call_operation(
    target: &EntityTarget,
    method: String,
    arguments: Bytes,
) -> ApiResult<Operation> {
    target.permissions.require_method(&method)?;
    Ok(match target.is_read_only {
        true => Operation::ReadOnlyCall { method, arguments, order: None },
        false => Operation::Call { method, arguments },
    })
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

async fn get_location(State(node): State<Arc<Node>>, target: EntityTarget) -> ApiResult<Json<Value>> {
    node.deployments.check_class(target.key.class())?;
    let deadline = node.router.compute_deadline(target.timeout_ms);
    let (relays, owner, url, epoch) = match node.router.wait_for_route(&target.key, deadline).await? {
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

/// Runs `operation` on the entity's owner.
pub(super) fn execute_operation(
    node: &Node,
    target: &EntityTarget,
    operation: Operation,
) -> impl Future<Output = (ApiResult<pindb_runtime::Response>, RequestTimings)> {
    execute_at_position(node, target, operation, None)
}

/// Like [`execute_operation`], for a call that keeps its `position` in a batch.
pub(super) async fn execute_at_position(
    node: &Node,
    target: &EntityTarget,
    operation: Operation,
    position: Option<BatchPosition>,
) -> (ApiResult<pindb_runtime::Response>, RequestTimings) {
    let start_time = Instant::now();
    let method_metrics;
    let routing = pin!({
        let request = target.create_request(operation);
        method_metrics = node.router.get_method_metrics(&request);
        node.router.route_request(request, target.forwarding, position)
    });
    let (result, report) = TimingReport::collect_from(routing).await;
    let end_time = Instant::now();
    let is_local = matches!(report, Some(TimingReport::Local { .. }));
    let owner_timings = report.map(|report| report.compute_timings(end_time));
    let timings = RequestTimings { total_duration: end_time - start_time, owner_timings, is_local };
    REQUEST_DURATION.record(timings.total_duration);
    method_metrics.record_call(timings.total_duration, result.as_ref().err().map(|error| error.code));
    (result.map_err(|error| add_error_details(node, &target.key, error)), timings)
}

/// Adds cluster time to the refusal of an idempotency key's time, and otherwise is [`attach_owner`].
fn add_error_details(node: &Node, key: &EntityKey, error: CallError) -> ApiError {
    let is_time_refused = matches!(error.code, ErrorCode::KeyExpired | ErrorCode::ClockSkew);
    let cluster_time_ms = is_time_refused.then(|| node.context.environment.get_wall_time_ms());
    ApiError { cluster_time_ms, ..attach_owner(node, key, error) }
}

/// Names the owner in a `not_owner` error.
pub(super) fn attach_owner(node: &Node, key: &EntityKey, error: CallError) -> ApiError {
    let route = (error.code == ErrorCode::NotOwner).then(|| node.cluster.get_route(key));
    let Some(Route::Remote { node_id, url, .. }) = route else { return error.into() };
    ApiError { owner: Some(OwnerLocation { owner: node_id, url }), ..error.into() }
}

/// Whether an operation has failed or was slow.
pub(super) fn is_logged(node: &Node, status: StatusCode, timings: &RequestTimings) -> bool {
    is_failure(status) || timings.total_duration >= Duration::from_millis(node.http_config.slow_request_ms)
}

async fn respond_with_operation(
    node: &Node,
    target: &EntityTarget,
    operation: Operation,
    field: &str,
) -> ApiResult<Response> {
    let (result, timings) = execute_operation(node, target, operation).await;
    let mut response = match result {
        Ok(response) => encode_response(field, response),
        Err(error) => error.into_response(),
    };
    if target.is_timing_requested {
        response.headers_mut().insert("server-timing", timings.format_header());
    }
    if is_logged(node, response.status(), &timings) {
        response.extensions_mut().insert(timings);
    }
    let route = node.cluster.get_route(&target.key);
    if let Route::Remote { url, .. } = &route
        && let Ok(url) = HeaderValue::from_str(url)
    {
        response.headers_mut().insert("pindb-owner-url", url);
    }
    if target.max_staleness_ms.is_some()
        && timings.owner_timings.is_some()
        && !response.status().is_server_error()
    {
        match &route {
            Route::Remote { node_id, .. } if !timings.is_local => set_serving_node(&mut response, node_id),
            _ => set_serving_node(&mut response, &node.context.instance.node_id),
        }
    }
    Ok(response)
}

fn set_serving_node(response: &mut Response, node_id: &NodeId) {
    if let Ok(node_id) = HeaderValue::try_from(node_id.to_string()) {
        response.headers_mut().insert("pindb-served-by", node_id);
    }
}

/// Returns `{"<field>": <the response's JSON body>, "sequence": …}`.
pub(super) fn encode_response(field: &str, response: pindb_runtime::Response) -> Response {
    let mut json = Vec::with_capacity(response.body.len() + 48);
    for part in [b"{\"", field.as_bytes(), b"\":", &response.body] {
        json.extend_from_slice(part);
    }
    write!(json, ",\"sequence\":{}}}", response.sequence).expect("writing to a Vec cannot fail");
    let mut response = Response::new(Body::from(json));
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
