//! Describes, lists, creates and revokes tokens.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};

use super::apply_shared_change;
use super::error::ApiResult;
use super::extractors::{Administrator, Caller, PathParameters};
use super::request_body::JsonBody;
use crate::node::Node;
use crate::shared_manifest::SharedManifest::Tokens;
use crate::{Permissions, tokens};

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/token", get(describe_token))
        .route("/v1/tokens", get(list_tokens))
        .route("/v1/tokens/{name}", post(create_token).delete(revoke_token))
}

async fn describe_token(State(node): State<Arc<Node>>, Caller(grant): Caller) -> Json<Value> {
    let time_ms = node.context.environment.get_wall_time_ms();
    Json(json!({ "name": grant.get_token_name(), "permissions": **grant, "time_ms": time_ms }))
}

async fn list_tokens(State(node): State<Arc<Node>>, _: Administrator) -> ApiResult<Json<Value>> {
    Ok(Json(json!({ "tokens": tokens::list_tokens(&node).await? })))
}

async fn create_token(
    State(node): State<Arc<Node>>,
    _: Administrator,
    PathParameters(name): PathParameters<String>,
    JsonBody(permissions): JsonBody<Permissions>,
) -> ApiResult<Json<Value>> {
    apply_shared_change(node.clone(), Tokens, async move {
        Ok(json!({ "token": tokens::create_token(&node.archive, &name, &permissions).await? }))
    })
    .await
}

async fn revoke_token(
    State(node): State<Arc<Node>>,
    _: Administrator,
    PathParameters(name): PathParameters<String>,
) -> ApiResult<Json<Value>> {
    apply_shared_change(node.clone(), Tokens, async move {
        tokens::revoke_token(&node.archive, &name).await.map(|()| json!({}))
    })
    .await
}
