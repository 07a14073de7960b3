//! The JSON form of errors.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use pindb_client::RawJson;
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use serde::{Deserialize, Serialize};

use crate::request_log::LoggedError;

const DEFAULT_RETRY_AFTER_MS: u64 = 1000;

pub(crate) type ApiResult<T> = Result<T, ApiError>;

pub(crate) struct ApiError {
    pub error: CallError,
    /// Present in a 421 response.
    pub owner: Option<OwnerLocation>,
    /// Present if the time in an idempotency key was refused, so that a client can correct its next key.
    pub cluster_time_ms: Option<u64>,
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
        Self { error, owner: None, cluster_time_ms: None }
    }
}

#[derive(Serialize)]
struct ErrorFields<'a> {
    /// Only in a batch, whose response has one status for all calls.
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<u16>,
    code: ErrorCode,
    message: &'a str,
    outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    exception: Option<RawJson>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cluster_time_ms: Option<u64>,
    #[serde(flatten)]
    owner: Option<&'a OwnerLocation>,
}

#[derive(Serialize)]
struct ErrorBody<'a> {
    error: ErrorFields<'a>,
}

/// A lookup in the metrics registry would be a large part of a refusal's cost.
pub(crate) fn count_error(code: ErrorCode) {
    thread_local!(static COUNTERS: RefCell<HashMap<ErrorCode, metrics::Counter>> = RefCell::default());
    let register_counter = || metrics::counter!("pindb_http_errors_total", "code" => code.as_str());
    COUNTERS.with_borrow_mut(|counters| counters.entry(code).or_insert_with(register_counter).increment(1));
}

impl ApiError {
    pub fn get_status(&self) -> StatusCode {
        StatusCode::from_u16(self.error.code.get_http_status()).expect("each error code has a valid status")
    }

    /// Every 429 has a delay.
    fn get_retry_after_ms(&self) -> Option<u64> {
        let is_refusal = self.get_status() == StatusCode::TOO_MANY_REQUESTS;
        self.error.retry_after_ms.or(is_refusal.then_some(DEFAULT_RETRY_AFTER_MS))
    }

    /// Also counts the error in the metrics.
    fn report_fields(&self) -> ErrorFields<'_> {
        count_error(self.error.get_client_code());
        self.collect_fields()
    }

    fn collect_fields(&self) -> ErrorFields<'_> {
        #[derive(Deserialize)]
        struct Exception {
            fields: RawJson,
        }
        let CallError { outcome, retry_after_ms, .. } = self.error;
        let parse_exception = |json| Some(serde_json::from_str::<Exception>(json).ok()?.fields);
        ErrorFields {
            status: None,
            code: self.error.get_client_code(),
            message: self.error.get_description(),
            outcome,
            reason: self.error.is_damage().then_some("damaged_data"),
            retry_after_ms,
            exception: self.error.get_exception_json().and_then(parse_exception),
            cluster_time_ms: self.cluster_time_ms,
            owner: self.owner.as_ref(),
        }
    }

    /// Returns the body of the error's response, without counting the error.
    pub fn encode_body(&self) -> Vec<u8> {
        serde_json::to_vec(&ErrorBody { error: self.collect_fields() }).expect("the fields are valid JSON")
    }

    /// Appends the `error` of a batch's line, which includes what a response has in its status and `Retry-After`.
    pub fn write_batch_error(&self, line: &mut Vec<u8>) -> serde_json::Result<()> {
        let (status, retry_after_ms) = (Some(self.get_status().as_u16()), self.get_retry_after_ms());
        serde_json::to_writer(line, &ErrorFields { status, retry_after_ms, ..self.report_fields() })
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.get_status();
        let mut response = (status, Json(ErrorBody { error: self.report_fields() })).into_response();
        if let Some(retry_after_ms) = self.get_retry_after_ms() {
            response.headers_mut().insert(header::RETRY_AFTER, retry_after_ms.div_ceil(1000).max(1).into());
        }
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response.extensions_mut().insert(LoggedError(self.error));
        response
    }
}

#[cfg(test)]
mod tests {
    use pindb_archive::ArchiveError;
    use pindb_protocol::RestoreError;
    use serde_json::{Value, json};

    use super::*;
    use crate::shared_manifest::convert_read_error;

    #[tokio::test]
    async fn the_code_of_an_error_tells_damaged_data_from_a_bug() {
        for (error, expected_reason) in [
            (convert_read_error(ArchiveError::NotFound("segments/1".into())), json!("damaged_data")),
            (RestoreError::Corrupt("checksum mismatch".into()).into(), json!("damaged_data")),
            (CallError::unknown(ErrorCode::Internal, "the reply is empty"), Value::Null),
        ] {
            let body = axum::body::to_bytes(ApiError::from(error).into_response().into_body(), 1024).await;
            let error = &serde_json::from_slice::<Value>(&body.unwrap()).unwrap()["error"];
            assert_eq!(
                (&error["code"], &error["reason"]),
                (&json!(expected_reason.as_str().unwrap_or("internal")), &expected_reason)
            );
        }
    }
}
