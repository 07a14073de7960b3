//! Unfinished durable calls and undelivered messages: their lists, and what an operator does with failed messages.

use std::sync::Arc;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::{StreamExt, stream};
use pindb_protocol::EntityKey;
use pindb_runtime::{
    EntityDescription, ErrorCode, MessageRequest, MessageSelection, Operation, Request, UnfinishedWork,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::entity_listing::{ListParameters, read_page};
use super::error::{ApiError, ApiResult};
use super::execution::{encode_response, execute_operation};
use super::extractors::{Caller, EntityTarget, QueryParameters, check_limit};
use crate::call_router::Forwarding;
use crate::node::Node;
use crate::{Permissions, Scope};

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 1000;
const MAX_CONCURRENT_INSPECTIONS: usize = 128;
/// An entity that is busy for longer is listed with an error.
const INSPECTION_TIMEOUT_MS: u64 = 2000;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/durable-calls", get(list_durable_calls))
        .route("/v1/messages", get(list_senders))
        .route("/v1/entities/{class}/{name}/messages", get(list_messages))
        .route("/v1/entities/{class}/{name}/messages/retry", post(retry_messages))
        .route("/v1/entities/{class}/{name}/messages/discard", post(discard_messages))
}

/// Returns `None` if the entity's work has ended since it was listed.
async fn describe_work(node: Arc<Node>, key: EntityKey, work: UnfinishedWork) -> Option<Value> {
    let mut request = Request::new(key.clone(), Operation::Inspect);
    // At depth 0, an inspection would pass the queue, and lack the pending steps during a long turn.
    (request.call_depth, request.timeout_ms) = (1, Some(INSPECTION_TIMEOUT_MS));
    let response = node
        .router
        .route_request(&mut request, Forwarding::Enabled, None)
        .await
        .map_err(|error| error.to_string());
    let description = response.and_then(|response| {
        serde_json::from_slice::<EntityDescription>(&response.body).map_err(|error| error.to_string())
    });
    let (field, value) = match (description, work) {
        (Err(error), _) => ("error", json!(error)),
        (Ok(description), UnfinishedWork::DurableCalls) => {
            ("durable_calls", json!(Some(description.durable_calls).filter(|calls| !calls.is_empty())?))
        }
        (Ok(description), UnfinishedWork::Messages) => {
            ("messages", json!(Some(description.messages).filter(|messages| messages.backlog_count > 0)?))
        }
    };
    Some(json!({ "class": key.class(), "name": key.name(), field: value }))
}

async fn list_work(
    node: &Arc<Node>,
    permissions: &Permissions,
    mut parameters: ListParameters,
    headers: &HeaderMap,
    work: UnfinishedWork,
) -> ApiResult<Json<Value>> {
    permissions.require_scope(Scope::SqlRead)?;
    parameters.limit = Some(check_limit(parameters.limit.unwrap_or(DEFAULT_LIMIT), MAX_LIMIT)?);
    let (entities, next_cursor) = read_page(node, permissions, parameters, headers, Some(work)).await?;
    let descriptions = Vec::from_iter(entities.into_keys().map(|key| describe_work(node.clone(), key, work)));
    let entities: Vec<_> = stream::iter(descriptions).buffered(MAX_CONCURRENT_INSPECTIONS).collect().await;
    Ok(Json(
        json!({ "entities": Vec::from_iter(entities.into_iter().flatten()), "next_cursor": next_cursor }),
    ))
}

async fn list_durable_calls(
    State(node): State<Arc<Node>>,
    Caller(permissions): Caller,
    QueryParameters(parameters): QueryParameters<ListParameters>,
    headers: HeaderMap,
) -> ApiResult<Json<Value>> {
    list_work(&node, &permissions, parameters, &headers, UnfinishedWork::DurableCalls).await
}

async fn list_senders(
    State(node): State<Arc<Node>>,
    Caller(permissions): Caller,
    QueryParameters(parameters): QueryParameters<ListParameters>,
    headers: HeaderMap,
) -> ApiResult<Json<Value>> {
    list_work(&node, &permissions, parameters, &headers, UnfinishedWork::Messages).await
}

async fn respond_with_request(
    node: &Node,
    target: &EntityTarget,
    request: MessageRequest,
) -> ApiResult<Response> {
    let (result, _) = execute_operation(node, target, Operation::Messages(Box::new(request))).await;
    Ok(encode_response("result", &result?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LimitParameter {
    limit: Option<usize>,
}

async fn list_messages(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    QueryParameters(LimitParameter { limit }): QueryParameters<LimitParameter>,
) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::SqlRead)?;
    respond_with_request(
        &node,
        &target,
        MessageRequest::List { limit: check_limit(limit.unwrap_or(DEFAULT_LIMIT), MAX_LIMIT)? },
    )
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SelectionParameters {
    id: Option<String>,
    method: Option<String>,
}

fn select_messages(target: &EntityTarget, parameters: SelectionParameters) -> ApiResult<MessageSelection> {
    target.permissions.require_scope(Scope::Sql)?;
    match (parameters.id, parameters.method) {
        (None, None) => Ok(MessageSelection::Failed),
        (Some(id), None) => Ok(MessageSelection::Id(id)),
        (None, Some(method)) => Ok(MessageSelection::Method(method)),
        (Some(_), Some(_)) => Err(ApiError::new(ErrorCode::BadRequest, "id and method exclude each other")),
    }
}

async fn retry_messages(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    QueryParameters(parameters): QueryParameters<SelectionParameters>,
) -> ApiResult<Response> {
    respond_with_request(&node, &target, MessageRequest::Retry(select_messages(&target, parameters)?)).await
}

async fn discard_messages(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    QueryParameters(parameters): QueryParameters<SelectionParameters>,
) -> ApiResult<Response> {
    respond_with_request(&node, &target, MessageRequest::Discard(select_messages(&target, parameters)?)).await
}
