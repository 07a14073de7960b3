//! Middleware for the routes that only an entity's owner can serve.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use pindb_cluster::Route;
use pindb_runtime::{CallError, ErrorCode, Outcome, Runtime};
use tokio::time::Instant;

use self::replayable_body::ReplayableBody;
use super::deadlines::{has_deadline, wait_for_silent_owner};
use super::error::{ApiError, ApiResult};
use super::execution::attach_owner;
use super::extractors::{EntityTarget, get_entity_route};
use crate::call_router::{Forwarding, REPLY_GRACE_PERIOD, create_not_owner_error};
use crate::node::Node;

mod replayable_body;

/// Names the process that a proxied request is for. Another process at the same URL may have the cluster's secret and
/// tokens, and yet run on a copy of its bucket (C1).
const BOOT_ID_HEADER: &str = "pindb-owner-boot-id";
/// Marks a response whose status the application has chosen. It passes from the owner to a forwarding node only.
pub(super) const APPLICATION_RESPONSE_HEADER: &str = "pindb-application-response";

fn create_moving_error(target: &EntityTarget) -> ApiError {
    ApiError::new(ErrorCode::NoOwner, format!("{} is moving to another host", target.key))
}

pub(super) async fn forward_to_owner(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let is_replacement = !has_deadline(&request);
    route_request(node, &target, request, next).await.map_err(|failure| match is_replacement {
        true => ApiError { error: target.include_earlier_requests(failure.error), ..failure },
        false => failure,
    })
}

/// Repeats a request that has not reached the entity, until its timeout passes.
async fn route_request(
    node: Arc<Node>,
    target: &EntityTarget,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (mut parts, body) = request.into_parts();
    let expected_boot_id = parts.headers.remove(BOOT_ID_HEADER);
    let own_boot_id = HeaderValue::from(node.context.instance.boot_id.0);
    let is_proxied = expected_boot_id.is_some();
    if expected_boot_id.is_some_and(|expected| expected != own_boot_id) {
        return Err(create_moving_error(target));
    }
    let body = ReplayableBody::new(body, node.http_config.max_body_mib << 20, node.memory.clone());
    let (arrival_time, mut deadline) = (Instant::now(), node.router.compute_deadline(target.timeout_ms));
    let mut route = node.router.wait_for_route(&target.key, deadline).await?;
    loop {
        if target.forwarding == Forwarding::Disabled && matches!(route, Route::Remote { .. }) {
            return Err(attach_owner(&node, &target.key, create_not_owner_error(&target.key)));
        }
        if route != Route::Unknown {
            let attempt_body = body.begin_attempt().ok_or_else(|| create_moving_error(target))?;
            let request = Request::from_parts(parts.clone(), attempt_body);
            let (start_time, is_limited) = (Instant::now(), has_deadline(&request));
            if let Some(mut response) = send_request(&node, target, &route, request, &next, deadline).await? {
                if !is_proxied {
                    response.headers_mut().remove(APPLICATION_RESPONSE_HEADER);
                }
                return Ok(response);
            }
            if !is_limited {
                deadline += start_time.elapsed();
            }
        }
        route = node.router.refresh_route(&target.key, &route, arrival_time..deadline).await?;
        let timeout_ms = ((deadline - Instant::now()).as_millis() as u64).max(1);
        set_remaining_timeout(&mut parts, timeout_ms);
    }
}

/// An export without a timeout stays so, because the owner would apply the header to its preparation too.
fn set_remaining_timeout(parts: &mut Parts, timeout_ms: u64) {
    let is_export = parts.method.is_safe() && get_entity_route(parts) == Some("database");
    if !is_export || parts.headers.contains_key("pindb-timeout-ms") {
        parts.headers.insert("pindb-timeout-ms", timeout_ms.into());
    }
}

/// Returns `None` if `request` has had no effect, because `route` does not lead to the owner.
async fn send_request(
    node: &Arc<Node>,
    target: &EntityTarget,
    route: &Route,
    mut request: Request,
    next: &Next,
    deadline: Instant,
) -> ApiResult<Option<Response>> {
    let response = if let Route::Remote { node_id, url, .. } = route {
        let Some(owner) = node.cluster.get_instance(node_id) else { return Ok(None) };
        if node.context.network.accepted_peers().accept_peer(&owner).await.is_err() {
            return Ok(None);
        }
        request.headers_mut().insert(BOOT_ID_HEADER, owner.boot_id.0.into());
        let (cluster, key, route) = (node.cluster.clone(), target.key.clone(), route.clone());
        let replacement =
            async move { cluster.wait_until_owner_has_failed(&key, route, REPLY_GRACE_PERIOD).await };
        let silence = wait_for_silent_owner(node, (node_id, url), &request, deadline);
        let memory = node.forwarded_transfers.reserve_memory(&request)?;
        let response = tokio::select! {
            result = node.owner_proxy.forward_exchange(url, request, replacement) => match result {
                Err(error) if error.outcome == Outcome::NotApplied => {
                    tracing::debug!(entity = %target.key, %error, "cannot reach the owner");
                    return Ok(None);
                }
                result => result?,
            },
            error = silence => return Err(error.into()),
        };
        match memory {
            Some(memory) => response.map(|body| memory.attach_to_body(body)),
            None => response,
        }
    } else {
        next.clone().run(request).await
    };
    let is_misdirected = response.status() == StatusCode::MISDIRECTED_REQUEST
        && !response.headers().contains_key(APPLICATION_RESPONSE_HEADER);
    Ok((!is_misdirected).then_some(response))
}

/// For a handler behind [`forward_to_owner`].
pub(super) fn get_runtime<'a>(node: &'a Node, target: &EntityTarget) -> Result<&'a Runtime, CallError> {
    node.runtime.as_deref().ok_or_else(|| create_not_owner_error(&target.key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_export_gets_a_timeout_only_if_it_had_one() {
        for (method, route, initial_timeout_ms, expected_timeout_ms) in [
            ("GET", "database", None, None),
            ("HEAD", "database", None, None),
            ("GET", "database", Some(900), Some(700)),
            ("PUT", "database", None, Some(700)),
            ("GET", "websocket", None, Some(700)),
        ] {
            let mut request = Request::builder().method(method).uri(format!("/v1/entities/Ledger/a/{route}"));
            if let Some(timeout_ms) = initial_timeout_ms {
                request = request.header("pindb-timeout-ms", timeout_ms);
            }
            let (mut parts, ()) = request.body(()).unwrap().into_parts();
            set_remaining_timeout(&mut parts, 700);
            let expected = expected_timeout_ms.map(HeaderValue::from);
            assert_eq!(parts.headers.remove("pindb-timeout-ms"), expected, "{method} {route}");
        }
    }
}
