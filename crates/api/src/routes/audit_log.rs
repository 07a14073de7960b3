//! Middleware that logs every administrative request with its token and its result.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use pindb_runtime::Outcome;

use super::extractors::Caller;
use crate::node::Node;
use crate::request_log::LoggedError;

/// Anyone can have the token of a public web page, so its refused requests must not fill the disk.
const REFUSAL_INTERVAL_MS: u64 = 50;

/// A route that can write is administrative unless it is listed here, so a new route is logged by default.
fn is_administrative(method: &Method, route: &str) -> bool {
    let route = route.strip_prefix("/v1/entities/{class}/{name}/").unwrap_or(route);
    match route.trim_start_matches("foreign-keys-off/") {
        "call/{method}" | "sql" | "query" | "migrate" | "v2/pipeline" | "v3/pipeline" | "v3/cursor" => false,
        "/v1/batch" | "/v1/logs/query" | "/v1/probe" | "/v1/query" => false,
        "/v1/deployments/check" | "/v1/deployments/trial" => false,
        "database" => true,
        _ => !method.is_safe(),
    }
}

/// Writes its log line when it is dropped, which also happens if the client disconnects.
struct AuditRecord {
    caller: Caller,
    method: Method,
    uri: Uri,
    status: Option<StatusCode>,
    error: Option<LoggedError>,
    is_suppressed: bool,
}

impl Drop for AuditRecord {
    fn drop(&mut self) {
        if self.is_suppressed {
            return;
        }
        let outcome = match (&self.error, self.status) {
            (Some(LoggedError(error)), _) => error.outcome.as_str(),
            (None, Some(status)) if status.is_success() => "applied",
            _ => Outcome::Unknown.as_str(),
        };
        tracing::info!(
            target: "pindb::audit",
            token = self.caller.0.get_token_name(),
            method = self.method.as_str(),
            path = self.uri.path_and_query().map(|path| path.as_str()),
            status = self.status.map(|status| status.as_u16()),
            code = self.error.as_ref().map(|error| error.0.get_client_code().as_str()),
            outcome,
            "administrative request"
        );
    }
}

pub(super) async fn log_request(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    static LAST_REFUSAL_INTERVAL: AtomicU64 = AtomicU64::new(0);
    let caller = (request.extensions().get::<MatchedPath>())
        .filter(|route| is_administrative(request.method(), route.as_str()))
        .and_then(|_| Caller::authenticate(request.headers(), &node).ok());
    let Some(caller) = caller else { return next.run(request).await };
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let record = &mut AuditRecord { caller, method, uri, status: None, error: None, is_suppressed: false };
    let response = next.run(request).await;
    record.status = Some(response.status());
    record.error = response.extensions().get().cloned();
    if response.status().is_client_error() {
        let interval = node.context.environment.get_wall_time_ms() / REFUSAL_INTERVAL_MS;
        record.is_suppressed = LAST_REFUSAL_INTERVAL.swap(interval, Ordering::Relaxed) == interval;
    }
    response
}
