//! Requests and responses, independent of the HTTP version.

use std::time::Duration;

use bytes::Bytes;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderValue, Method, StatusCode};
use pindb_http2::Indexing;

use crate::network::Network;
use crate::{Error, Idempotency};

/// Requests that address no entity share the queue of this hash.
pub(crate) const NO_ENTITY_HASH: u64 = 0;
pub(crate) const OWNER_URL_HEADER: &str = "pindb-owner-url";

/// The server's deadline is earlier by at most this, so that its error, with an exact outcome, arrives in time.
const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(250);
/// The timeout header keeps this many significant bits, so that its value repeats and HPACK encodes it in one byte.
const TIMEOUT_PRECISION_BITS: u32 = 6;

pub(crate) struct Request {
    pub method: Method,
    pub path: PathAndQuery,
    pub idempotency_key: Option<String>,
    /// Whether the caller chose the key, so that an earlier request may have had it.
    pub has_caller_key: bool,
    /// Whether the request may be sent again after an unknown outcome.
    pub is_repeatable: bool,
    /// JSON, or empty.
    pub body: Bytes,
    /// Whether the server is told to refuse any effect.
    pub is_read_only: bool,
    pub is_quorum_read: bool,
}

pub(crate) struct Response {
    pub status: StatusCode,
    /// Absent if the response has no header that the client reads.
    pub headers: Option<Box<HeaderMap>>,
    pub body: Bytes,
}

impl Response {
    pub fn get_owner_url(&self) -> Option<&HeaderValue> {
        self.headers.as_ref()?.get(OWNER_URL_HEADER)
    }
}

fn compute_timeout_ms(remaining_time: Duration) -> u64 {
    let timeout_ms =
        (remaining_time - MAX_RESPONSE_MARGIN.min(remaining_time / 10)).as_millis().max(1) as u64;
    let shift = (timeout_ms.ilog2() + 1).saturating_sub(TIMEOUT_PRECISION_BITS);
    timeout_ms >> shift << shift
}

impl Request {
    pub fn new(method: Method, path: String, idempotency: &Idempotency) -> Result<Self, Error> {
        let idempotency_key = match idempotency {
            Idempotency::GeneratedKey => Some(format!("{:032x}", rand::random::<u128>())),
            Idempotency::Key(key) | Idempotency::NewKey(key) => {
                HeaderValue::from_str(key).map_err(|_| {
                    Error::invalid_request("the idempotency key contains a control character")
                })?;
                // HTTP/1.1 removes the white space around a value, and HTTP/2 forbids it.
                Some(key.trim_matches([' ', '\t']).to_owned())
            }
            Idempotency::ReadOnly | Idempotency::None => None,
        };
        Ok(Self {
            method,
            path: PathAndQuery::try_from(path)
                .map_err(|error| Error::invalid_request(format!("the request's path is invalid: {error}")))?,
            idempotency_key,
            has_caller_key: matches!(idempotency, Idempotency::Key(_)),
            is_repeatable: *idempotency != Idempotency::None,
            body: Bytes::new(),
            is_read_only: false,
            is_quorum_read: false,
        })
    }

    /// Calls `visit_header` with the name and the value of each header of an attempt.
    #[inline]
    pub fn visit_headers(
        &self,
        network: &Network,
        remaining_time: Duration,
        mut visit_header: impl FnMut(&'static str, &[u8], Indexing),
    ) {
        let mut digits = itoa::Buffer::new();
        visit_header("authorization", network.authorization.as_bytes(), Indexing::NameAndValue);
        if let Some(key) = &self.idempotency_key {
            visit_header("idempotency-key", key.as_bytes(), Indexing::Name);
        }
        if !self.body.is_empty() {
            visit_header("content-type", b"application/json", Indexing::NameAndValue);
            visit_header("content-length", digits.format(self.body.len()).as_bytes(), Indexing::Name);
        }
        if self.is_read_only {
            visit_header("pindb-read-only", b"true", Indexing::NameAndValue);
        }
        if self.is_quorum_read {
            visit_header("pindb-read", b"quorum", Indexing::NameAndValue);
        }
        let timeout_ms = digits.format(compute_timeout_ms(remaining_time));
        visit_header("pindb-timeout-ms", timeout_ms.as_bytes(), Indexing::NameAndValue);
    }
}
