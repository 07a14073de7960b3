//! The JSON form of errors.

use std::cell::RefCell;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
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
    /// Whether the response omits the application's stack trace. The log always has it.
    pub hides_stack: bool,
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
        Self { error, owner: None, cluster_time_ms: None, hides_stack: false }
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
    thread_local!(static COUNTERS: RefCell<Vec<(ErrorCode, metrics::Counter)>> = RefCell::default());
    COUNTERS.with_borrow_mut(|counters| {
        let index = counters.iter().position(|counter| counter.0 == code).unwrap_or_else(|| {
            counters.push((code, metrics::counter!("pindb_http_errors_total", "code" => code.as_str())));
            counters.len() - 1
        });
        counters[index].1.increment(1);
    });
}

pub(super) fn create_json_response(status: StatusCode, body: Body) -> Response {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
    response
}

/// Both JSON forms of an `overloaded` error. An overload repeats one error, whose encoding would be a large part of its cost.
struct EncodedRefusal {
    error: CallError,
    body: Bytes,
    batch_error: Vec<u8>,
}

thread_local!(static LATEST_REFUSAL: RefCell<Option<EncodedRefusal>> = const { RefCell::new(None) });

impl ApiError {
    pub fn get_status(&self) -> StatusCode {
        StatusCode::from_u16(self.error.code.get_http_status()).expect("each error code has a valid status")
    }

    /// Every 429 has a delay.
    fn get_retry_after_ms(&self) -> Option<u64> {
        let is_refusal = self.get_status() == StatusCode::TOO_MANY_REQUESTS;
        self.error.retry_after_ms.or(is_refusal.then_some(DEFAULT_RETRY_AFTER_MS))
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
            message: match self.hides_stack {
                true => self.error.get_description_without_stack(),
                false => self.error.get_description(),
            },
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

    /// Includes what a response has in its status and `Retry-After`.
    fn encode_batch_error(&self, line: &mut Vec<u8>) {
        let (status, retry_after_ms) = (Some(self.get_status().as_u16()), self.get_retry_after_ms());
        serde_json::to_writer(line, &ErrorFields { status, retry_after_ms, ..self.collect_fields() })
            .expect("the fields are valid JSON");
    }

    /// Returns `None` unless this is an `overloaded` error without further fields.
    fn read_encoded_refusal<T>(&self, read: impl FnOnce(&EncodedRefusal) -> T) -> Option<T> {
        let Self {
            error: CallError { code: ErrorCode::Overloaded, .. },
            owner: None,
            cluster_time_ms: None,
            ..
        } = self
        else {
            return None;
        };
        LATEST_REFUSAL.with_borrow_mut(|latest| {
            latest.take_if(|refusal| refusal.error != self.error);
            Some(read(latest.get_or_insert_with(|| {
                let mut batch_error = Vec::new();
                self.encode_batch_error(&mut batch_error);
                EncodedRefusal { error: self.error.clone(), body: self.encode_body().into(), batch_error }
            })))
        })
    }

    /// Appends the `error` of a batch's line, and counts the error.
    pub fn write_batch_error(&self, line: &mut Vec<u8>) {
        count_error(self.error.get_client_code());
        if self.read_encoded_refusal(|refusal| line.extend_from_slice(&refusal.batch_error)).is_none() {
            self.encode_batch_error(line);
        }
    }

    /// Counts the error. Unlike `into_response`, it attaches no [`LoggedError`].
    pub fn create_response(&self) -> Response {
        count_error(self.error.get_client_code());
        let body = self.read_encoded_refusal(|refusal| refusal.body.clone());
        let body = body.unwrap_or_else(|| self.encode_body().into());
        let mut response = create_json_response(self.get_status(), body.into());
        if let Some(retry_after_ms) = self.get_retry_after_ms() {
            let seconds = match retry_after_ms {
                ..=1000 => const { HeaderValue::from_static("1") },
                _ => retry_after_ms.div_ceil(1000).into(),
            };
            response.headers_mut().insert(header::RETRY_AFTER, seconds);
        }
        if response.status() == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = self.create_response();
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
    async fn a_refusal_never_gets_the_encoding_of_another() {
        let first = CallError::overloaded("first");
        let variants = [
            CallError::overloaded("second"),
            first.clone().with_retry_after_ms(1001),
            CallError { outcome: Outcome::Unknown, ..first.clone() },
        ];
        for error in variants.iter().flat_map(|variant| [&first, &first, variant]) {
            let CallError { message, outcome, retry_after_ms, .. } = error;
            let mut expected = json!({ "code": "overloaded", "message": message, "outcome": outcome, "retry_after_ms": retry_after_ms });
            let (error, mut line) = (ApiError::from(error.clone()), Vec::new());
            let (head, body) = error.create_response().into_parts();
            assert_eq!(head.headers[header::RETRY_AFTER], retry_after_ms.unwrap().div_ceil(1000).to_string());
            let body = axum::body::to_bytes(body, 1024).await.unwrap();
            assert_eq!(serde_json::from_slice::<Value>(&body).unwrap()["error"], expected);
            error.write_batch_error(&mut line);
            expected["status"] = json!(429);
            assert_eq!(serde_json::from_slice::<Value>(&line).unwrap(), expected);
        }
    }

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
