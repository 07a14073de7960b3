//! Delays the requests that a starting node cannot answer yet, within their timeouts.

use std::time::Duration;

use axum::http::Request;
use futures::FutureExt;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use tokio::time::{Instant, timeout};

use super::BATCH_PATH;
use super::error::ApiResult;
use super::extractors::{Caller, parse_choice, parse_timeout_ms};
use crate::node::Node;

const MAX_WAIT: Duration = Duration::from_secs(10);

/// A request extension with the time that has been subtracted from the timeout header.
#[derive(Clone, Copy, Default)]
pub(super) struct StartupDelay(pub Duration);

/// Waits for `step`, and subtracts the elapsed time from the timeout of `request`. Fails with `unavailable` after that
/// timeout or `MAX_WAIT`.
pub(crate) async fn wait_for_startup_step<T, B>(
    request: &mut Request<B>,
    default_timeout_ms: u64,
    step: impl Future<Output = T>,
) -> ApiResult<T> {
    let mut step = std::pin::pin!(step);
    if let Some(output) = step.as_mut().now_or_never() {
        return Ok(output);
    }
    let start_time = Instant::now();
    let timeout_ms = parse_timeout_ms(request.headers())?.unwrap_or(default_timeout_ms);
    let Ok(output) = timeout(Duration::from_millis(timeout_ms).min(MAX_WAIT), step).await else {
        return refuse_request(request);
    };
    subtract_waiting_time(request, default_timeout_ms, start_time.elapsed())?;
    Ok(output)
}

/// Fails with `unavailable` if `waiting_time` has used up the timeout of `request`.
pub(crate) fn subtract_waiting_time<B>(
    request: &mut Request<B>,
    default_timeout_ms: u64,
    waiting_time: Duration,
) -> ApiResult<()> {
    if waiting_time.is_zero() {
        return Ok(());
    }
    let timeout_ms = parse_timeout_ms(request.headers())?.unwrap_or(default_timeout_ms);
    let remaining_ms @ 1.. = timeout_ms.saturating_sub(waiting_time.as_millis() as u64) else {
        return refuse_request(request);
    };
    request.headers_mut().insert("pindb-timeout-ms", remaining_ms.into());
    request.extensions_mut().get_or_insert_default::<StartupDelay>().0 += waiting_time;
    Ok(())
}

pub(super) fn create_startup_error() -> CallError {
    CallError::not_applied(ErrorCode::Unavailable, "the node is starting")
}

fn refuse_request<T, B>(request: &Request<B>) -> ApiResult<T> {
    let headers = request.headers();
    // An earlier request with the key may have committed. A batch has its keys in its body, which is unread.
    let is_outcome_unknown = (headers.contains_key("idempotency-key") || request.uri().path() == BATCH_PATH)
        && !parse_choice(headers, "pindb-read-only", [("false", false), ("true", true)])?
        && parse_choice(headers, "pindb-outcome", [("key", true), ("request", false)])?;
    let outcome = if is_outcome_unknown { Outcome::Unknown } else { Outcome::NotApplied };
    Err(CallError { outcome, ..create_startup_error() }.into())
}

/// Whether [`wait_for_cluster_state`] can delay a request.
pub(crate) fn lacks_cluster_state(node: &Node) -> bool {
    !node.cluster.has_joined() || !node.cluster.clock().is_confirmed()
}

/// Waits until the node has the cluster time and the directory, as far as `request` needs them. The request has
/// already waited for `handoff_delay`.
pub(crate) async fn wait_for_cluster_state<B>(
    node: &Node,
    request: &mut Request<B>,
    handoff_delay: Duration,
) -> ApiResult<()> {
    let path = request.uri().path();
    if !path.starts_with("/v1/") {
        return Ok(());
    }
    let is_token_route = path.starts_with("/v1/token");
    // A request to an entity waits for the entity's route instead.
    let needs_directory =
        !(path.starts_with("/v1/entities/") || path == BATCH_PATH) || path.ends_with("/pin");
    let default_timeout_ms = node.http_config.default_timeout_ms;
    subtract_waiting_time(request, default_timeout_ms, handoff_delay)?;
    let has_permanent_token = Caller::authenticate(request.headers(), node)
        .is_ok_and(|Caller(grant)| grant.expiry_time_ms.is_none());
    let clock = node.cluster.clock();
    if (is_token_route || !has_permanent_token) && !clock.is_confirmed() {
        wait_for_startup_step(request, default_timeout_ms, clock.wait_until_synchronized()).await?;
    }
    if needs_directory && Caller::authenticate(request.headers(), node).is_ok() {
        wait_for_startup_step(request, default_timeout_ms, node.cluster.wait_until_joined()).await?;
    }
    Ok(())
}
