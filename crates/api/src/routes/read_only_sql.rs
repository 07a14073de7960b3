//! SQL that cannot write, whatever the token allows.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::post;
use pindb_runtime::Operation;

use super::entities::{encode_response, execute_operation};
use super::error::ApiResult;
use super::extractors::EntityTarget;
use super::request_body::RequestBody;
use crate::Scope;
use crate::node::Node;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new().route("/v1/entities/{class}/{name}/query", post(execute_query))
}

async fn execute_query(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    body: RequestBody,
) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::SqlRead)?;
    let operation = Operation::Sql { body: body.bytes.clone(), read_only: true };
    Ok(encode_response("results", execute_operation(&node, &target, operation).await?))
}
