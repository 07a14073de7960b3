//! Deployments, rollbacks and the application's secrets.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};

use super::apply_shared_change;
use super::error::ApiResult;
use super::extractors::{Deployer, PathParameters, QueryParameters};
use super::request_body::{JsonBody, RequestBody};
use crate::Secret;
use crate::deployments::{BundleSource, DeploymentManifest, DeploymentOptions};
use crate::node::Node;
use crate::shared_manifest::SharedManifest::Deployments;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/deployments", get(list_deployments).post(create_deployment))
        .route("/v1/deployments/rollback", post(roll_back))
        .route("/v1/deployments/promote", post(promote_deployment))
        .route("/v1/deployments/abort", post(abort_deployment))
        .route("/v1/secrets", get(list_secrets))
        .route("/v1/secrets/{name}", put(set_secret).delete(delete_secret))
}

async fn read_propagated_manifest(node: &Arc<Node>) -> ApiResult<DeploymentManifest> {
    let manifest = node.deployments.read_manifest().await?;
    Deployments.propagate_if_unpublished(node, manifest.version).await?;
    Ok(manifest)
}

async fn list_deployments(State(node): State<Arc<Node>>, _: Deployer) -> ApiResult<Json<Value>> {
    Ok(Json(json!({ "deployments": read_propagated_manifest(&node).await?.deployments })))
}

async fn deploy_code(
    node: Arc<Node>,
    source: BundleSource,
    options: DeploymentOptions,
) -> ApiResult<Json<Value>> {
    apply_shared_change(node.clone(), Deployments, async move {
        Ok(json!(node.deployments.create_deployment(&node, source, options).await?))
    })
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DeploymentQuery {
    #[serde(default)]
    force: bool,
    percent: Option<u8>,
}

impl From<DeploymentQuery> for DeploymentOptions {
    fn from(DeploymentQuery { force, percent }: DeploymentQuery) -> Self {
        Self { is_forced: force, percent, is_dry_run: false }
    }
}

async fn create_deployment(
    State(node): State<Arc<Node>>,
    _: Deployer,
    QueryParameters(query): QueryParameters<DeploymentQuery>,
    body: RequestBody,
) -> ApiResult<Json<Value>> {
    deploy_code(node, BundleSource::Upload(body.bytes), query.into()).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RollbackQuery {
    id: Option<u64>,
    #[serde(default)]
    force: bool,
}

async fn roll_back(
    State(node): State<Arc<Node>>,
    _: Deployer,
    QueryParameters(RollbackQuery { id, force }): QueryParameters<RollbackQuery>,
) -> ApiResult<Json<Value>> {
    deploy_code(node, BundleSource::Rollback(id), DeploymentQuery { force, percent: None }.into()).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PromotionQuery {
    percent: Option<u8>,
}

async fn promote_deployment(
    State(node): State<Arc<Node>>,
    _: Deployer,
    QueryParameters(PromotionQuery { percent }): QueryParameters<PromotionQuery>,
) -> ApiResult<Json<Value>> {
    deploy_code(node, BundleSource::Promotion, DeploymentQuery { force: false, percent }.into()).await
}

async fn abort_deployment(State(node): State<Arc<Node>>, _: Deployer) -> ApiResult<Json<Value>> {
    deploy_code(node, BundleSource::Abort, DeploymentOptions::default()).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SecretQuery {
    #[serde(default)]
    force: bool,
}

async fn list_secrets(State(node): State<Arc<Node>>, _: Deployer) -> ApiResult<Json<Value>> {
    let names: Vec<_> = read_propagated_manifest(&node).await?.secrets.into_keys().collect();
    Ok(Json(json!({ "secrets": names })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SecretBody {
    value: Secret,
}

async fn set_secret(
    State(node): State<Arc<Node>>,
    _: Deployer,
    PathParameters(name): PathParameters<String>,
    QueryParameters(query): QueryParameters<SecretQuery>,
    JsonBody(body): JsonBody<SecretBody>,
) -> ApiResult<Json<Value>> {
    apply_shared_change(node.clone(), Deployments, async move {
        node.deployments.set_secret(&name, body.value.expose(), query.force).await.map(|()| json!({}))
    })
    .await
}

async fn delete_secret(
    State(node): State<Arc<Node>>,
    _: Deployer,
    PathParameters(name): PathParameters<String>,
    QueryParameters(query): QueryParameters<SecretQuery>,
) -> ApiResult<Json<Value>> {
    apply_shared_change(node.clone(), Deployments, async move {
        node.deployments.delete_secret(&name, query.force).await.map(|()| json!({}))
    })
    .await
}
