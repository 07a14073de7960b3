//! The JSON form of errors.

use std::sync::Arc;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use pindb_client::RawJson;
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use serde::{Deserialize, Serialize};

use crate::request_log::LoggedError;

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
            reason: Option<&'a str>,
            #[serde(skip_serializing_if = "Option::is_none")]
            retry_after_ms: Option<u64>,
            #[serde(skip_serializing_if = "Option::is_none")]
            exception: Option<RawJson>,
            #[serde(skip_serializing_if = "Option::is_none")]
            cluster_time_ms: Option<u64>,
            #[serde(flatten)]
            owner: Option<OwnerLocation>,
        }
        #[derive(Deserialize)]
        struct Exception {
            fields: RawJson,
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
        let reason = self.error.is_damage().then_some("damaged_data");
        let body = Body {
            error: Fields {
                code,
                message,
                outcome,
                reason,
                retry_after_ms,
                exception,
                cluster_time_ms: self.cluster_time_ms,
                owner: self.owner,
            },
        };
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

#[cfg(test)]
mod tests {
    use pindb_archive::ArchiveError;
    use pindb_protocol::RestoreError;
    use serde_json::{Value, json};

    use super::*;
    use crate::shared_manifest::convert_read_error;

    #[tokio::test]
    async fn an_internal_error_tells_damaged_data_from_a_bug() {
        for (error, expected_reason) in [
            (convert_read_error(ArchiveError::NotFound("segments/1".into())), json!("damaged_data")),
            (RestoreError::Corrupt("checksum mismatch".into()).into(), json!("damaged_data")),
            (CallError::unknown(ErrorCode::Internal, "the reply is empty"), Value::Null),
        ] {
            let body = axum::body::to_bytes(ApiError::from(error).into_response().into_body(), 1024).await;
            let error = &serde_json::from_slice::<Value>(&body.unwrap()).unwrap()["error"];
            assert_eq!((&error["code"], &error["reason"]), (&json!("internal"), &expected_reason));
        }
    }
}
