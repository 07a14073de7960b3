//! The two steps of a dry run: the checks of a bundle, and then a scan for each of its classes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use axum::routing::post;
use axum::{Extension, Json, Router};
use pindb_runtime::query::{ScanPlan, ScanTask};
use serde::Deserialize;
use serde_json::{Value, json};

use super::deployments::DeploymentQuery;
use super::error::ApiResult;
use super::extractors::{Deployer, QueryParameters, parse_timeout_ms};
use super::opaque_token::{decode_token, encode_token};
use super::query::{ScanPermits, stream_scan};
use super::request_body::{JsonBody, RequestBody};
use crate::node::Node;

/// The default of `host.max_migration_cpu_ms`.
const DEFAULT_TIMEOUT_MS: u64 = 600_000;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/deployments/check", post(check_deployment))
        .route("/v1/deployments/trial", post(try_migrations).route_layer(Extension(ScanPermits::default())))
}

async fn check_deployment(
    State(node): State<Arc<Node>>,
    _: Deployer,
    QueryParameters(query): QueryParameters<DeploymentQuery>,
    body: RequestBody,
) -> ApiResult<Json<Value>> {
    let (trials, missing_classes) =
        node.deployments.check_deployment(&node, body.bytes, query.into()).await?;
    let tokens = trials.iter().map(|(class, trial)| (class, encode_token(&(class, trial))));
    Ok(Json(json!({ "trials": BTreeMap::from_iter(tokens), "missing_classes": missing_classes })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TrialBody {
    trial: String,
    cursor: Option<String>,
}

async fn try_migrations(
    State(node): State<Arc<Node>>,
    Extension(permits): Extension<ScanPermits>,
    _: Deployer,
    headers: HeaderMap,
    JsonBody(body): JsonBody<TrialBody>,
) -> ApiResult<Response> {
    let (class, trial) = decode_token("trial", &body.trial)?;
    let timeout = Duration::from_millis(parse_timeout_ms(&headers)?.unwrap_or(DEFAULT_TIMEOUT_MS));
    let plan = ScanPlan { class, name_prefix: String::new(), task: ScanTask::Migrations(trial), timeout };
    stream_scan(&node, &permits, plan, body.cursor, None).await
}
