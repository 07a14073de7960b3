//! The HTTP endpoint that injects faults into the nodes and the object store.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{post, put};
use axum::{Json, Router};
use bytes::Bytes;
use pindb_node::NodeFaults;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;

use crate::clock_endpoint::advance_clock;
use crate::directory::write_private_json;

/// How long a `PUT` waits for a node to apply its faults. A paused node applies them when it resumes.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct FaultTargets {
    pub token: String,
    pub http_client: reqwest::Client,
    /// For the frequent requests of the test clock, which are repeated after a failure.
    pub pooled_http_client: reqwest::Client,
    pub object_store_urls: Vec<String>,
    pub nodes: BTreeMap<String, NodeTarget>,
    pub clock_offset_ms: tokio::sync::Mutex<u64>,
}

pub(crate) struct NodeTarget {
    pub url: String,
    pub fault_path: PathBuf,
}

pub(crate) struct FaultError {
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl FaultError {
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, message: message.to_string() }
    }
}

impl IntoResponse for FaultError {
    fn into_response(self) -> Response {
        let outcome = if self.status.is_client_error() { "not_applied" } else { "unknown" };
        let body = json!({ "error": { "code": self.code, "message": self.message, "outcome": outcome } });
        (self.status, Json(body)).into_response()
    }
}

pub(crate) fn build_fault_router(targets: FaultTargets) -> Router {
    let targets = Arc::new(targets);
    Router::new()
        .route("/object-store", put(forward_to_all_object_stores).get(forward_to_all_object_stores))
        .route("/object-store/{index}", put(forward_to_object_store).get(forward_to_object_store))
        .route("/clock", post(advance_clock))
        .route("/nodes/{id}", put(set_node_faults))
        .layer(middleware::from_fn_with_state(targets.clone(), require_token))
        .with_state(targets)
}

async fn require_token(
    State(targets): State<Arc<FaultTargets>>,
    request: Request,
    next: Next,
) -> Result<Response, FaultError> {
    let token = request
        .headers()
        .get(header::AUTHORIZATION)
        .and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if !token.is_some_and(|token| token.ct_eq(targets.token.as_bytes()).into()) {
        let message = "expected the header `Authorization: Bearer <token>` with the token from cluster.json";
        return Err(FaultError::new(StatusCode::UNAUTHORIZED, "unauthorized", message));
    }
    Ok(next.run(request).await)
}

/// A `PUT` goes to every object store. A `GET` returns the sums of their counters.
async fn forward_to_all_object_stores(
    State(targets): State<Arc<FaultTargets>>,
    method: Method,
    body: Bytes,
) -> Result<Response, FaultError> {
    let urls = targets.object_store_urls.iter();
    let requests = urls.map(|url| send_to_object_store(&targets, url, method.clone(), body.clone()));
    let mut responses =
        futures::future::join_all(requests).await.into_iter().collect::<Result<Vec<_>, _>>()?;
    if method != Method::GET || responses.iter().any(|(status, _)| !status.is_success()) {
        responses.sort_by_key(|(status, _)| status.is_success());
        return Ok(create_json_response(responses.swap_remove(0)));
    }
    let mut sums = BTreeMap::<String, u64>::new();
    for (_, body) in responses {
        let counters: BTreeMap<String, u64> = serde_json::from_slice(&body)
            .map_err(|error| FaultError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error))?;
        counters.into_iter().for_each(|(name, count)| *sums.entry(name).or_default() += count);
    }
    Ok(Json(sums).into_response())
}

async fn forward_to_object_store(
    State(targets): State<Arc<FaultTargets>>,
    Path(index): Path<String>,
    method: Method,
    body: Bytes,
) -> Result<Response, FaultError> {
    let urls = &targets.object_store_urls;
    let Some(url) = index.parse().ok().and_then(|index: usize| urls.get(index)) else {
        let message = format!("there is no object store {index:?}; the indexes are 0 to {}", urls.len() - 1);
        return Err(FaultError::new(StatusCode::NOT_FOUND, "not_found", message));
    };
    send_to_object_store(&targets, url, method, body).await.map(create_json_response)
}

fn create_json_response((status, body): (StatusCode, Bytes)) -> Response {
    (status, [(header::CONTENT_TYPE, "application/json")], body).into_response()
}

async fn send_to_object_store(
    targets: &FaultTargets,
    url: &str,
    method: Method,
    body: Bytes,
) -> Result<(StatusCode, Bytes), FaultError> {
    let convert_error = |error: reqwest::Error| {
        FaultError::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "unavailable",
            format!("the object store does not answer: {error}"),
        )
    };
    let request = targets.http_client.request(method, format!("{url}/_faults"));
    let request =
        request.bearer_auth(&targets.token).header(header::CONTENT_TYPE, "application/json").body(body);
    let response = request.timeout(Duration::from_secs(10)).send().await.map_err(convert_error)?;
    Ok((response.status(), response.bytes().await.map_err(convert_error)?))
}

async fn set_node_faults(
    State(targets): State<Arc<FaultTargets>>,
    Path(node_id): Path<String>,
    body: Bytes,
) -> Result<Json<Value>, FaultError> {
    let reject_request = |message: String| FaultError::new(StatusCode::BAD_REQUEST, "bad_request", message);
    let report_failure =
        |message: String| FaultError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", message);
    let Some(node) = targets.nodes.get(&node_id) else {
        return Err(FaultError::new(
            StatusCode::NOT_FOUND,
            "not_found",
            format!("there is no node {node_id:?}"),
        ));
    };
    let faults: NodeFaults =
        serde_json::from_slice(&body).map_err(|error| reject_request(format!("invalid faults: {error}")))?;
    if let Some(unknown_id) = faults.blocked_nodes.iter().find(|id| !targets.nodes.contains_key(id.as_str()))
    {
        return Err(reject_request(format!("`blocked_nodes` has \"{unknown_id}\", which is not a node")));
    }
    write_private_json(&node.fault_path, &faults).map_err(|error| report_failure(error.to_string()))?;

    // The request is a task of its own, so that it outlives the timeout.
    let reload =
        targets.http_client.post(format!("{}/simulation/reload", node.url)).bearer_auth(&targets.token);
    let is_applied = match tokio::time::timeout(RELOAD_TIMEOUT, tokio::spawn(reload.send())).await {
        Ok(Ok(Ok(response))) if response.status().is_success() => true,
        Ok(Ok(Ok(response))) => {
            let reason = response.text().await.unwrap_or_default();
            return Err(report_failure(format!("{node_id} refused the faults: {reason}")));
        }
        // A node that is down reads the file when it starts.
        _ => false,
    };
    Ok(Json(json!({ "applied": is_applied })))
}
