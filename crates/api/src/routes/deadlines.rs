//! Ends the requests by their deadlines that no entity's owner ends.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, ErrorCode};
use tokio::time::Instant;

use super::BATCH_PATH;
use super::error::ApiResult;
use super::extractors::parse_timeout_ms;
use crate::call_router::REPLY_GRACE_PERIOD;
use crate::node::Node;

/// Both the timeout of a probe of an owner, and the pause between two of them.
const PROBE_DURATION: Duration = Duration::from_secs(1);

/// Whether the route's requests get their deadline from the call router or the runtime, or have none.
fn is_exempt(route: &str) -> bool {
    match route.strip_prefix("/v1/entities/{class}/{name}") {
        Some(suffix) => !matches!(suffix, "/pin" | "/quarantine"),
        None => !route.starts_with("/v1/") || route == BATCH_PATH,
    }
}

/// Whether a request to `route` with `method` has no effect.
fn is_read(method: &Method, route: &str) -> bool {
    (method.is_safe() && !route.ends_with("/websocket"))
        || route == "/v1/changes"
        || route.ends_with("/query")
}

fn create_deadline_error(request: &Request) -> CallError {
    let message = "the request's deadline passed";
    match request.extensions().get::<MatchedPath>() {
        Some(route) if is_read(request.method(), route.as_str()) => {
            CallError::not_applied(ErrorCode::DeadlineExceeded, message)
        }
        _ => CallError::unknown(ErrorCode::DeadlineExceeded, message),
    }
}

/// The grace period lets a handler that watches the deadline itself report what it was waiting for.
pub(super) async fn enforce_deadline(
    State(node): State<Arc<Node>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if request.extensions().get::<MatchedPath>().is_none_or(|route| is_exempt(route.as_str())) {
        return Ok(next.run(request).await);
    }
    let deadline = node.router.compute_deadline(parse_timeout_ms(request.headers())?) + REPLY_GRACE_PERIOD;
    let error = create_deadline_error(&request);
    Ok(tokio::time::timeout_at(deadline, next.run(request)).await.map_err(|_| error)?)
}

/// The timeout of an import, restore or fork limits only its wait for an owner.
pub(super) fn has_deadline(request: &Request) -> bool {
    request.method().is_safe() || request.uri().path().ends_with("/query")
}

/// Yields the error for a proxied `request` once `deadline` has passed and its owner is silent. An owner that answers
/// applies the deadline itself.
pub(super) fn wait_for_silent_owner<'a>(
    node: &'a Node,
    (owner, url): (&'a NodeId, &'a str),
    request: &Request,
    deadline: Instant,
) -> impl Future<Output = CallError> + use<'a> {
    let has_deadline = has_deadline(request);
    let error = create_deadline_error(request);
    async move {
        if !has_deadline {
            return std::future::pending().await;
        }
        tokio::time::sleep_until(deadline + REPLY_GRACE_PERIOD).await;
        while tokio::time::timeout(PROBE_DURATION, node.owner_proxy.is_node_answering(owner, url)).await
            == Ok(true)
        {
            tokio::time::sleep(PROBE_DURATION).await;
        }
        error
    }
}
