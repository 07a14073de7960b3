//! A request, and the HTTP form of each of its attempts.

use std::time::Duration;

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};

use crate::key_clock::KeyClock;
use crate::network::Network;
use crate::{Error, Idempotency};

/// Requests that address no entity share the queue of this hash.
pub(crate) const NO_ENTITY_HASH: u64 = 0;

const IDEMPOTENCY_KEY_HEADER: HeaderName = HeaderName::from_static("idempotency-key");
const TIMEOUT_HEADER: HeaderName = HeaderName::from_static("pindb-timeout-ms");
const READ_ONLY_HEADER: HeaderName = HeaderName::from_static("pindb-read-only");
const OUTCOME_HEADER: HeaderName = HeaderName::from_static("pindb-outcome");
const READ_HEADER: HeaderName = HeaderName::from_static("pindb-read");
const ENCODED_SLASH_HEADER: HeaderName = HeaderName::from_static("pindb-encoded-slash");
/// The server's deadline is earlier by at most this, so that its error, with an exact outcome, arrives in time.
const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(250);
/// The timeout header keeps this many significant bits, so that its value repeats and HPACK encodes it in one byte.
const TIMEOUT_PRECISION_BITS: u32 = 6;

pub(crate) struct Request {
    method: Method,
    pub path: Uri,
    idempotency_key: Option<HeaderValue>,
    /// Whether the caller chose the key, so that an earlier request may have had it.
    pub has_caller_key: bool,
    /// Whether the request may be sent again after an unknown outcome.
    pub is_repeatable: bool,
    pub can_have_effect: bool,
    /// JSON, or empty.
    pub body: Bytes,
    /// Whether the server is told to refuse any effect.
    pub is_read_only: bool,
    pub is_quorum_read: bool,
}

fn compute_timeout_ms(remaining_time: Duration) -> u64 {
    let timeout_ms =
        (remaining_time - MAX_RESPONSE_MARGIN.min(remaining_time / 10)).as_millis().max(1) as u64;
    let shift = (timeout_ms.ilog2() + 1).saturating_sub(TIMEOUT_PRECISION_BITS);
    timeout_ms >> shift << shift
}

/// The header with which the server detects that a proxy has decoded `path`, which can then name another entity.
pub(crate) fn create_path_header(path: &str) -> Option<(HeaderName, HeaderValue)> {
    let has_encoded_slash = path.split('?').next()?.contains("%2F");
    has_encoded_slash.then_some((ENCODED_SLASH_HEADER, const { HeaderValue::from_static("true") }))
}

fn encode_idempotency_key(key: String) -> Result<HeaderValue, Error> {
    let mut value = HeaderValue::from_maybe_shared(Bytes::from(key))
        .map_err(|_| Error::invalid_request("the idempotency key contains a control character"))?;
    // A key is used once, so it must not evict useful entries from HPACK's table.
    value.set_sensitive(true);
    Ok(value)
}

impl Request {
    /// For `Idempotency::GeneratedKey`, [`Self::generate_key`] must follow.
    pub fn new(method: Method, path: String, idempotency: &Idempotency) -> Result<Self, Error> {
        let key = match idempotency {
            // HTTP/1.1 removes the white space around a value, and HTTP/2 forbids it.
            Idempotency::Key(key) | Idempotency::NewKey(key) => {
                Some(key.trim_matches([' ', '\t']).to_owned())
            }
            Idempotency::GeneratedKey | Idempotency::ReadOnly | Idempotency::None => None,
        };
        Ok(Self {
            method,
            path: Uri::try_from(path)
                .map_err(|error| Error::invalid_request(format!("the request's path is invalid: {error}")))?,
            idempotency_key: key.map(encode_idempotency_key).transpose()?,
            has_caller_key: matches!(idempotency, Idempotency::Key(_)),
            is_repeatable: *idempotency != Idempotency::None,
            can_have_effect: *idempotency != Idempotency::ReadOnly,
            body: Bytes::new(),
            is_read_only: false,
            is_quorum_read: false,
        })
    }

    pub fn generate_key(&mut self, clock: &KeyClock) -> Result<(), Error> {
        self.idempotency_key = Some(encode_idempotency_key(clock.generate_key())?);
        Ok(())
    }

    pub fn get_idempotency_key(&self) -> Option<String> {
        Some(String::from_utf8_lossy(self.idempotency_key.as_ref()?.as_bytes()).into_owned())
    }

    pub fn build_attempt(&self, network: &Network, remaining_time: Duration) -> http::Request<Bytes> {
        let mut headers = HeaderMap::with_capacity(6);
        headers.insert(AUTHORIZATION, network.authorization.clone());
        headers.insert(TIMEOUT_HEADER, compute_timeout_ms(remaining_time).into());
        if let Some(key) = &self.idempotency_key {
            headers.insert(IDEMPOTENCY_KEY_HEADER, key.clone());
            if !self.has_caller_key {
                headers.insert(OUTCOME_HEADER, const { HeaderValue::from_static("request") });
            }
        }
        if self.is_read_only {
            headers.insert(READ_ONLY_HEADER, const { HeaderValue::from_static("true") });
        }
        if self.is_quorum_read {
            headers.insert(READ_HEADER, const { HeaderValue::from_static("quorum") });
        }
        headers.extend(create_path_header(self.path.path()));
        if !self.body.is_empty() {
            headers.insert(CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
            headers.insert(CONTENT_LENGTH, self.body.len().into());
        }
        let (mut head, body) = http::Request::new(self.body.clone()).into_parts();
        (head.method, head.uri, head.headers) = (self.method.clone(), self.path.clone(), headers);
        http::Request::from_parts(head, body)
    }
}
