//! The HTTP API. Each module defines the routes of one topic.

use std::sync::Arc;

use axum::http::{Method, StatusCode, Uri};
use axum::{Json, Router};
use pindb_runtime::{CallError, ErrorCode, Outcome};
use serde_json::{Value, json};

pub use self::activity::ClusterActivity;
pub(crate) use self::batch::{BATCH_PATH, Batch, call_batch};
pub(crate) use self::calls::{call_method, parse_call, split_call_path};
pub(crate) use self::entity_listing::find_first_entity;
pub(crate) use self::error::{ApiError, ApiResult, count_error};
pub(crate) use self::execution::PreparedRequest;
pub(crate) use self::extractors::{Caller, ClientId, parse_timeout_ms};
use self::headers::Header;
pub(crate) use self::headers::{CallHeader, CallHeaders};
pub(crate) use self::startup_wait::{
    lacks_cluster_state, subtract_waiting_time, wait_for_cluster_state, wait_for_startup_step,
};
pub(crate) use self::web_socket_handshake::create_upgrade_headers;
pub(crate) use self::web_sockets::spawn_web_socket;
use crate::node::Node;
use crate::shared_manifest::SharedManifest;

mod activity;
mod audit_log;
mod batch;
mod calls;
mod changes;
mod console;
mod databases;
mod deadlines;
mod deployments;
mod dry_run;
mod entities;
mod entity_listing;
mod error;
mod execution;
mod extractors;
mod headers;
mod health;
mod hrana;
mod logs;
mod opaque_token;
mod owner_routes;
mod partition_routes;
mod placement;
mod quarantine;
mod query;
mod recoveries;
mod request_body;
mod startup_wait;
mod test_clock;
mod tokens;
mod unfinished_work;
mod web_socket_handshake;
mod web_sockets;

pub(crate) fn create_router(node: &Arc<Node>) -> Router {
    let forward_to_owner = axum::middleware::from_fn_with_state(node.clone(), owner_routes::forward_to_owner);
    Router::new()
        .merge(
            databases::create_routes(node).merge(web_sockets::create_routes()).route_layer(forward_to_owner),
        )
        .merge(entity_listing::create_routes(node))
        .merge(query::create_routes())
        .merge(changes::create_routes(node))
        .merge(hrana::create_routes())
        .merge(logs::create_routes(node))
        .merge(entities::create_routes(node))
        .merge(batch::create_routes())
        .merge(deployments::create_routes())
        .merge(dry_run::create_routes())
        .merge(test_clock::create_routes(node))
        .merge(tokens::create_routes())
        .merge(partition_routes::create_routes())
        .merge(placement::create_routes())
        .merge(quarantine::create_routes())
        .merge(unfinished_work::create_routes())
        .merge(recoveries::create_routes())
        .merge(activity::create_routes(node))
        .merge(console::create_routes())
        .merge(health::create_routes(node))
        .route_layer(axum::middleware::from_fn_with_state(node.clone(), deadlines::enforce_deadline))
        .route_layer(axum::middleware::from_fn_with_state(node.clone(), audit_log::log_request))
        .fallback(reject_unknown_path)
        .method_not_allowed_fallback(reject_method)
        .layer(axum::middleware::map_request(async |request: axum::extract::Request| {
            let encoded_slash = Header::find(request.headers(), "pindb-encoded-slash");
            extractors::check_path_encoding(request.uri().path(), encoded_slash).map(|()| request)
        }))
        .with_state(node.clone())
}

async fn reject_unknown_path(caller: Result<Caller, ApiError>, uri: Uri) -> ApiError {
    match caller {
        Err(error) if uri.path().starts_with("/v1") => error,
        _ if uri.path().starts_with("/v1/entities/") => {
            let hint = "if the name has a slash, use /v1/entities/{class}~base64url/{name in base64url}";
            ApiError::new(ErrorCode::NotFound, format!("no route matches {}; {hint}", uri.path()))
        }
        _ => ApiError::new(ErrorCode::NotFound, format!("no route matches {}", uri.path())),
    }
}

async fn reject_method(_: Caller, method: Method, uri: Uri) -> (StatusCode, ApiError) {
    let message = format!("{} does not support the method {method}", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, ApiError::new(ErrorCode::BadRequest, message))
}

/// Runs `change` and makes all nodes reload `manifest`, even if the client disconnects in between. The
/// response is the object that `change` returns, with the nodes that have not yet reloaded.
async fn apply_shared_change(
    node: Arc<Node>,
    manifest: SharedManifest,
    change: impl Future<Output = Result<Value, CallError>> + Send + 'static,
) -> ApiResult<Json<Value>> {
    let task = tokio::spawn(async move {
        let result = change.await;
        if let Err(error @ CallError { outcome: Outcome::NotApplied, .. }) = result {
            // An earlier attempt may have removed the item, and crashed before it told the other nodes.
            if error.code == ErrorCode::NotFound {
                manifest.propagate_change(&node).await?;
            }
            return Err(error.into());
        }
        let pending_nodes = manifest.propagate_change(&node).await?.failures;
        let mut body = result?;
        body["pending_nodes"] = json!(pending_nodes);
        Ok(Json(body))
    });
    task.await.map_err(|error| CallError::unknown(ErrorCode::Unavailable, error.to_string()))?
}
