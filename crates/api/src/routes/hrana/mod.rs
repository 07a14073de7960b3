//! Hrana over HTTP, versions 2 and 3 with JSON: the protocol of the libSQL clients.
//!
//! A pipeline becomes one request to the entity's owner. The baton holds the stream's state, so any node can
//! serve the next pipeline.

mod pipeline;
mod requests;
mod responses;

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use pindb_flow_control::MemoryCharge;
use pindb_protocol::Sequence;
use pindb_runtime::{
    CallError, ErrorCode, Operation, SqlCommand, SqlStep, SqlStreamRequest, SqlStreamResponse,
    check_foreign_keys_restored, starts_with_rollback,
};
use serde::de::DeserializeOwned;
use serde_json::json;

use self::pipeline::Pipeline;
use self::requests::{CursorBody, PipelineBody, StreamRequest};
use self::responses::StepResult;
use super::error::{ApiError, ApiResult};
use super::execution::execute_operation;
use super::extractors::EntityTarget;
use super::request_body::{JsonBody, RequestBody};
use crate::Scope;
use crate::node::Node;
use crate::request_log::LoggedError;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    let report_version_support = async |_: EntityTarget| StatusCode::OK;
    Router::new()
        .route("/v1/entities/{class}/{name}/v2", get(report_version_support))
        .route("/v1/entities/{class}/{name}/v3", get(report_version_support))
        .route("/v1/entities/{class}/{name}/v2/pipeline", post(execute_pipeline::<true>))
        .route("/v1/entities/{class}/{name}/v3/pipeline", post(execute_pipeline::<true>))
        .route("/v1/entities/{class}/{name}/v3/cursor", post(execute_cursor::<true>))
        .route("/v1/entities/{class}/{name}/foreign-keys-off/v2", get(report_version_support))
        .route("/v1/entities/{class}/{name}/foreign-keys-off/v3", get(report_version_support))
        .route("/v1/entities/{class}/{name}/foreign-keys-off/v2/pipeline", post(execute_pipeline::<false>))
        .route("/v1/entities/{class}/{name}/foreign-keys-off/v3/pipeline", post(execute_pipeline::<false>))
        .route("/v1/entities/{class}/{name}/foreign-keys-off/v3/cursor", post(execute_cursor::<false>))
        .route_layer(middleware::map_response(convert_error_response))
}

/// Hrana clients expect `message` and `code` at the top level of an error body. pindb's clients read `error`.
async fn convert_error_response(response: Response) -> Response {
    let Some(error) = response.extensions().get::<LoggedError>() else { return response };
    let mut body = responses::encode_error(error.0.clone().into());
    body["error"] = json!({ "code": error.0.get_client_code().as_str(), "message": error.0.message, "outcome": error.0.outcome });
    let (mut parts, _) = response.into_parts();
    parts.headers.remove(header::CONTENT_LENGTH);
    (parts, Json(body)).into_response()
}

/// A parsed statement takes many times its text, so a large body whose steps would not fit is refused unparsed.
fn parse_body<T: DeserializeOwned>(node: &Node, body: RequestBody) -> ApiResult<T> {
    const MAX_UNCHECKED_BYTES: usize = 1 << 20;
    let charge_steps = || {
        let statement_count = String::from_utf8_lossy(&body.bytes).matches(r#""stmt""#).count();
        let byte_count = statement_count * size_of::<SqlStep>();
        node.memory.try_charge_waiting_request(byte_count).ok_or_else(CallError::out_of_memory)
    };
    let _charge = (body.bytes.len() > MAX_UNCHECKED_BYTES).then(charge_steps).transpose()?;
    Ok(JsonBody::parse(body)?.0)
}

/// `HAS_FOREIGN_KEYS` is the setting with which a new stream starts.
async fn execute_pipeline<const HAS_FOREIGN_KEYS: bool>(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    version: Version,
    body: RequestBody,
) -> ApiResult<Response> {
    let body: PipelineBody = parse_body(&node, body)?;
    let mut pipeline = Pipeline::new(body.baton, HAS_FOREIGN_KEYS, node.http_config.max_body_mib << 20)?;
    let kinds: Vec<_> =
        body.requests.into_iter().map(|request| pipeline.add_request(request)).collect::<ApiResult<_>>()?;
    if let Some(error) = refuse_lost_pragma(&node, &target, &mut pipeline).await? {
        let encode = move || responses::encode_refused_pipeline(error, kinds.len());
        let response = responses::create_response(version, encode, node.memory.charge_bytes(0)).await;
        return Ok(([("content-type", "application/json")], response).into_response());
    }
    let (results, sequence, memory) = run_steps(&node, &target, &mut pipeline).await?;
    let head = json!({ "baton": pipeline.encode_baton(), "base_url": null });
    let headers = [("content-type", "application/json".into()), ("pindb-sequence", sequence.to_string())];
    let encode = move || responses::encode_pipeline(&head, kinds, results);
    Ok((headers, responses::create_response(version, encode, memory).await).into_response())
}

async fn execute_cursor<const HAS_FOREIGN_KEYS: bool>(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    version: Version,
    body: RequestBody,
) -> ApiResult<Response> {
    let body: CursorBody = parse_body(&node, body)?;
    let mut pipeline = Pipeline::new(body.baton, HAS_FOREIGN_KEYS, node.http_config.max_body_mib << 20)?;
    pipeline.add_request(StreamRequest::Batch { batch: body.batch })?;
    if let Some(error) = refuse_lost_pragma(&node, &target, &mut pipeline).await? {
        return Ok(responses::encode_refused_cursor(error).into_response());
    }
    let (results, _, memory) = run_steps(&node, &target, &mut pipeline).await?;
    let head = json!({ "baton": pipeline.encode_baton(), "base_url": null });
    let headers = [("content-type", "text/plain; charset=utf-8")];
    let encode = move || responses::encode_cursor(&head, results);
    Ok((headers, responses::create_response(version, encode, memory).await).into_response())
}

/// Whether the client expects no open transaction after `request`. Otherwise its next statements would each commit.
fn can_leave_stream(request: &SqlStreamRequest) -> bool {
    !request.is_in_transaction || starts_with_rollback(&request.steps)
}

/// Also returns the charge for the results' memory.
async fn run_steps(
    node: &Node,
    target: &EntityTarget,
    pipeline: &mut Pipeline,
) -> ApiResult<(Vec<StepResult>, Sequence, MemoryCharge)> {
    target.permissions.require_scope(Scope::SqlRead)?;
    let request = Arc::new(SqlStreamRequest {
        stream_id: pipeline.stream.id,
        is_in_transaction: pipeline.stream.is_in_transaction,
        read_only: !target.permissions.has_scope(Scope::Sql),
        steps: std::mem::take(&mut pipeline.steps),
    });
    let response = match execute_operation(node, target, Operation::SqlStream(request.clone())).await.0 {
        // After an HTTP error, libSQL's Rust client sends the same baton forever.
        Err(ApiError { error, .. })
            if error.code == ErrorCode::StreamExpired && can_leave_stream(&request) =>
        {
            let results = pipeline.close_with_error(&request.steps, &error);
            let memory =
                node.memory.charge_bytes(size_of_val(&*results) + results.len() * error.message.len());
            return Ok((results, Sequence::default(), memory));
        }
        result => result?,
    };
    drop(request);
    let results = pipeline.apply_response(SqlStreamResponse::decode_with_row_type(&response)?);
    let memory = node.memory.charge_bytes(response.body.len() + responses::count_overhead_bytes(&results));
    Ok((results, response.sequence, memory))
}

/// Returns an error if `pipeline` can leave foreign keys off, after rolling back its stream's transaction.
///
/// A library can discard that error and continue its migration. So the response has the status 200 and fails the `close`
/// request too. libSQL's Rust client then sends [`pipeline::REFUSED_BATON`] with each later request of its connection.
async fn refuse_lost_pragma(
    node: &Node,
    target: &EntityTarget,
    pipeline: &mut Pipeline,
) -> ApiResult<Option<CallError>> {
    target.permissions.require_scope(Scope::SqlRead)?;
    let refusal =
        pipeline.has_foreign_keys.then(|| check_foreign_keys_restored(&pipeline.steps).err()).flatten();
    if refusal.is_some() && pipeline.stream.is_in_transaction {
        pipeline.steps.splice(1.., [SqlStep { condition: None, command: SqlCommand::Close }]);
        // If this rollback fails, the transaction's timeout ends it.
        _ = run_steps(node, target, pipeline).await;
    }
    Ok(refusal)
}

#[cfg(test)]
mod tests {

    use super::*;

    #[tokio::test]
    async fn a_converted_error_keeps_its_status_and_headers() {
        let refusal = ApiError::from(pindb_runtime::CallError::overloaded("full")).into_response();
        let (parts, body) = convert_error_response(refusal).await.into_parts();
        assert_eq!(parts.status, StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(parts.headers[header::RETRY_AFTER], "1");
        assert!(parts.extensions.get::<LoggedError>().is_some());
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&body).unwrap()["code"], "OVERLOADED");
    }
}
