//! Runs a request on its entity's owner, records its metrics, and encodes its response.

use std::pin::pin;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use pindb_cluster::Route;
use pindb_protocol::{EntityKey, NodeId};
use pindb_runtime::{CallError, ErrorCode, Operation, Request, TimingReport};
use tokio::time::Instant;

use super::error::{ApiError, ApiResult, OwnerLocation, create_json_response};
use super::extractors::EntityTarget;
use crate::call_router::{BatchPosition, Forwarding};
use crate::method_metrics::REQUEST_DURATION;
use crate::node::Node;
use crate::request_log::{LoggedError, RequestTimings, is_failure};

/// A request that its token allows, with the options that only this node needs.
pub(crate) struct PreparedRequest {
    pub request: Request,
    pub forwarding: Forwarding,
    pub is_timing_requested: bool,
    pub has_staleness_bound: bool,
    pub hides_stack: bool,
}

impl PreparedRequest {
    /// A call of a batch keeps its `position`.
    pub async fn execute(
        &mut self,
        node: &Node,
        position: Option<BatchPosition>,
    ) -> (ApiResult<pindb_runtime::Response>, RequestTimings) {
        let (start_time, method_metrics) = (Instant::now(), node.router.get_method_metrics(&self.request));
        let (result, report) = {
            let routing = pin!(node.router.route_request(&mut self.request, self.forwarding, position));
            TimingReport::collect_from(routing).await
        };
        let end_time = Instant::now();
        let is_local = matches!(report, Some(TimingReport::Local { .. }));
        let owner_timings = report.map(|report| report.compute_timings(end_time));
        let timings = RequestTimings { total_duration: end_time - start_time, owner_timings, is_local };
        REQUEST_DURATION.record_call(timings.total_duration, None);
        method_metrics
            .counts
            .record_call(timings.total_duration, result.as_ref().err().map(|error| error.code));
        let convert_error = |error| ApiError {
            hides_stack: self.hides_stack,
            ..add_error_details(node, &self.request.key, error)
        };
        (result.map_err(convert_error), timings)
    }

    /// The response has no extensions for the log. A successful `result` becomes its body's `field`.
    pub fn create_response(
        &self,
        node: &Node,
        field: &str,
        result: &ApiResult<pindb_runtime::Response>,
        timings: &RequestTimings,
    ) -> Response {
        let mut response = match result {
            Ok(response) => encode_response(field, response),
            Err(error) => error.create_response(),
        };
        if self.is_timing_requested {
            response.headers_mut().insert("server-timing", timings.format_header());
        }
        if timings.is_local && result.is_ok() && !self.has_staleness_bound {
            return response;
        }
        let route = node.cluster.get_route(&self.request.key);
        if let Route::Remote { url, .. } = &route
            && let Ok(url) = HeaderValue::from_str(url)
        {
            response.headers_mut().insert("pindb-owner-url", url);
        }
        if self.has_staleness_bound && timings.owner_timings.is_some() && !response.status().is_server_error()
        {
            match &route {
                Route::Remote { node_id, .. } if !timings.is_local => {
                    set_serving_node(&mut response, node_id)
                }
                _ => set_serving_node(&mut response, &node.context.instance.node_id),
            }
        }
        response
    }
}

/// Runs `operation` on the entity's owner.
pub(super) async fn execute_operation(
    node: &Node,
    target: &EntityTarget,
    operation: Operation,
) -> (ApiResult<pindb_runtime::Response>, RequestTimings) {
    target.prepare_request(operation).execute(node, None).await
}

pub(super) async fn respond_with_operation(
    node: &Node,
    target: &EntityTarget,
    operation: Operation,
    field: &str,
) -> ApiResult<Response> {
    let mut request = target.prepare_request(operation);
    let (result, timings) = request.execute(node, None).await;
    let mut response = request.create_response(node, field, &result, &timings);
    if is_logged(node, response.status(), &timings) {
        response.extensions_mut().insert(timings);
    }
    if let Err(ApiError { error, .. }) = result {
        response.extensions_mut().insert(LoggedError(error));
    }
    Ok(response)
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

fn set_serving_node(response: &mut Response, node_id: &NodeId) {
    if let Ok(node_id) = HeaderValue::try_from(node_id.to_string()) {
        response.headers_mut().insert("pindb-served-by", node_id);
    }
}

/// Returns `{"<field>": <the response's JSON body>, "sequence": …}`.
pub(super) fn encode_response(field: &str, response: &pindb_runtime::Response) -> Response {
    let mut digits = itoa::Buffer::new();
    let sequence = digits.format(response.sequence.0).as_bytes();
    // A vector without spare capacity becomes `Bytes` without another allocation.
    let json = [b"{\"", field.as_bytes(), b"\":", &response.body, b",\"sequence\":", sequence, b"}"].concat();
    create_json_response(StatusCode::OK, Body::from(json))
}
