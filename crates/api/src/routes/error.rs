//! The JSON form of errors, and their log lines.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// An outage fails thousands of requests a second, which must not fill the disk with log lines.
const MIN_WARNING_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) type ApiResult<T> = Result<T, ApiError>;

pub(crate) struct ApiError {
    pub error: CallError,
    /// Present in a 421 response.
    pub owner: Option<OwnerLocation>,
}

#[derive(Serialize)]
pub(crate) struct OwnerLocation {
    pub owner: NodeId,
    pub url: Arc<str>,
}

impl ApiError {
    /// An error of a request that had no effect.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        CallError::not_applied(code, message).into()
    }
}

impl From<CallError> for ApiError {
    fn from(error: CallError) -> Self {
        Self { error, owner: None }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        #[derive(Serialize)]
        struct Body<'a> {
            error: Fields<'a>,
        }
        #[derive(Serialize)]
        struct Fields<'a> {
            code: ErrorCode,
            message: &'a str,
            outcome: Outcome,
            #[serde(skip_serializing_if = "Option::is_none")]
            retry_after_ms: Option<u64>,
            #[serde(skip_serializing_if = "Option::is_none")]
            exception: Option<&'a RawValue>,
            #[serde(flatten)]
            owner: Option<OwnerLocation>,
        }
        #[derive(Deserialize)]
        struct Exception<'a> {
            #[serde(borrow)]
            fields: &'a RawValue,
        }
        let CallError { code, outcome, retry_after_ms, .. } = self.error;
        let message = self.error.get_description();
        let exception = self
            .error
            .get_exception_json()
            .and_then(|json| Some(serde_json::from_str::<Exception>(json).ok()?.fields));
        metrics::counter!("pindb_http_errors_total", "code" => code.as_str()).increment(1);
        let status =
            StatusCode::from_u16(code.get_http_status()).expect("each error code has a valid status");
        let body =
            Body { error: Fields { code, message, outcome, retry_after_ms, exception, owner: self.owner } };
        let mut response = (status, Json(body)).into_response();
        if retry_after_ms.is_some() || status == StatusCode::TOO_MANY_REQUESTS {
            let seconds = retry_after_ms.unwrap_or_default().div_ceil(1000).max(1);
            response.headers_mut().insert(header::RETRY_AFTER, seconds.into());
        }
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response.extensions_mut().insert(LoggedError(self.error));
        response
    }
}

/// Attached to a response, so that the server can log the error with the request's id.
#[derive(Clone)]
pub(crate) struct LoggedError(pub CallError);

impl LoggedError {
    pub fn write_log(&self, request_id: &HeaderValue, path: &str) {
        static LAST_WARNING_TIME: Mutex<Option<Instant>> = Mutex::new(None);
        let (code, outcome, error) =
            (self.0.code.as_str(), self.0.outcome.as_str(), self.0.get_description());
        let request_id = request_id.to_str().unwrap_or_default();
        if self.0.code.get_http_status() < 500 {
            return tracing::debug!(request_id, path, code, outcome, error, "refused a request");
        }
        let mut last_warning_time = LAST_WARNING_TIME.lock();
        if last_warning_time.is_none_or(|time| time.elapsed() >= MIN_WARNING_INTERVAL) {
            *last_warning_time = Some(Instant::now());
            drop(last_warning_time);
            tracing::warn!(request_id, path, code, outcome, error, "a request failed");
        }
    }
}
