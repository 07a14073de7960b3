//! Errors, and what they say about a request's effect.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use http::StatusCode;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::RawJson;

/// What is known about the effect of a failed request, over all of its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// No attempt had or will have an effect.
    NotApplied,
    /// An attempt may have taken effect, or may still do so.
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The request or the client's configuration is malformed (status 400).
    InvalidRequest,
    /// The token is invalid or lacks the scope (401, 403).
    Unauthorized,
    /// The class, method or path does not exist (404), or a cursor has expired (410).
    NotFound,
    /// The request is past a size limit (413).
    TooLarge,
    /// The application or the SQL failed (422).
    Application,
    /// The entity is overloaded, or the archive has a backlog (429).
    Overloaded,
    /// There is no owner or no quorum (421, 502, 503).
    Unavailable,
    /// The deadline passed, at the client or the server (504).
    Timeout,
    /// The connection could not be opened, or broke.
    Connection,
    /// Any other status, or a response that cannot be decoded.
    Internal,
}

impl ErrorKind {
    /// Whether the same request can succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Overloaded | Self::Unavailable | Self::Timeout | Self::Connection)
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message} (code: {code}, outcome: {})", if *outcome == Outcome::Unknown { "unknown" } else { "not_applied" })]
#[non_exhaustive]
pub struct Error {
    pub kind: ErrorKind,
    /// The server's error code, such as `sql_error`, or the client's own.
    pub code: String,
    pub message: String,
    pub outcome: Outcome,
    /// For an `application_error`, the thrown value: its `name`, its `message` and its own fields, such as `code`.
    /// It lacks any field that `Value` cannot hold, such as one that is nested over 127 levels deep.
    pub exception: Option<Box<Value>>,
    /// The text of the thrown value, with all of its fields.
    pub raw_exception: Option<Box<RawJson>>,
    /// The delay that the server asked for.
    pub retry_after: Option<Duration>,
    /// The key that the request carried. Sending the request again with it applies it at most once.
    pub idempotency_key: Option<String>,
    /// The cluster's Unix time, if it has refused the time in the request's key.
    pub(crate) cluster_time_ms: Option<NonZeroU64>,
}

#[derive(Deserialize)]
struct ErrorResponse {
    error: ErrorBody,
}

#[derive(Deserialize)]
struct ErrorBody {
    code: String,
    message: String,
    outcome: Outcome,
    exception: Option<RawJson>,
    retry_after_ms: Option<u64>,
    cluster_time_ms: Option<NonZeroU64>,
}

fn decode_exception(json: &RawJson) -> Option<Value> {
    json.to_value().ok().or_else(|| {
        let fields: BTreeMap<String, RawJson> = serde_json::from_str(json.get()).ok()?;
        Some(fields.into_iter().filter_map(|(name, field)| Some((name, field.to_value().ok()?))).collect())
    })
}

impl Error {
    pub fn new(kind: ErrorKind, code: &str, message: impl Into<String>, outcome: Outcome) -> Self {
        Self {
            kind,
            code: code.to_owned(),
            message: message.into(),
            outcome,
            exception: None,
            raw_exception: None,
            retry_after: None,
            idempotency_key: None,
            cluster_time_ms: None,
        }
    }

    /// Decodes an error response. A body that pindb did not write, such as a proxy's, has an unknown outcome.
    pub fn from_response(status: u16, body: &[u8]) -> Self {
        let kind = match status {
            400 => ErrorKind::InvalidRequest,
            401 | 403 => ErrorKind::Unauthorized,
            404 | 410 => ErrorKind::NotFound,
            413 => ErrorKind::TooLarge,
            422 => ErrorKind::Application,
            429 => ErrorKind::Overloaded,
            421 | 502 | 503 => ErrorKind::Unavailable,
            504 => ErrorKind::Timeout,
            _ => ErrorKind::Internal,
        };
        match serde_json::from_slice(body) {
            Ok(ErrorResponse { error }) => Self {
                exception: error.exception.as_ref().and_then(decode_exception).map(Box::new),
                raw_exception: error.exception.map(Box::new),
                retry_after: error.retry_after_ms.map(Duration::from_millis),
                cluster_time_ms: error.cluster_time_ms,
                ..Self::new(kind, &error.code, error.message, error.outcome)
            },
            Err(_) => {
                let text = String::from_utf8_lossy(&body[..body.len().min(200)]);
                Self::new(
                    kind,
                    "invalid_response",
                    format!("status {status}: {}", text.trim()),
                    Outcome::Unknown,
                )
            }
        }
    }

    /// Like [`Error::from_response`], and takes the delay from `Retry-After` if the body has no more exact one.
    pub(crate) fn from_http_response(status: StatusCode, retry_after: Option<Duration>, body: &[u8]) -> Self {
        let error = Self::from_response(status.as_u16(), body);
        Self { retry_after: error.retry_after.or(retry_after), ..error }
    }

    /// Describes a transport failure. Only a connection that never opened is known to have sent nothing.
    pub fn from_transport(error: &dyn std::error::Error, is_connect_failure: bool) -> Self {
        let causes: Vec<String> =
            std::iter::successors(Some(error), |&error| error.source()).map(ToString::to_string).collect();
        let outcome = if is_connect_failure { Outcome::NotApplied } else { Outcome::Unknown };
        Self::new(ErrorKind::Connection, "connection_failed", causes.join(": "), outcome)
    }

    pub fn from_timeout(timeout: Duration) -> Self {
        let message = format!("no response within {} ms", timeout.as_millis());
        Self::new(ErrorKind::Timeout, "timeout", message, Outcome::Unknown)
    }

    pub(crate) fn invalid_request(message: impl ToString) -> Self {
        Self::new(ErrorKind::InvalidRequest, "bad_request", message.to_string(), Outcome::NotApplied)
    }

    pub fn invalid_response(error: serde_json::Error) -> Self {
        let message = format!("cannot decode the response: {error}");
        Self::new(ErrorKind::Internal, "invalid_response", message, Outcome::Unknown)
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        let converted = Self::from_transport(&error, error.is_connect());
        if error.is_builder() { Self::invalid_request(converted.message) } else { converted }
    }
}
