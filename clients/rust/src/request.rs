//! A request, the HTTP form of its attempts, and the reply to one.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Uri};
use tokio::time::Instant;

use crate::key_clock::KeyClock;
use crate::node::Node;
use crate::outbox::{MAX_BATCH_BYTES, OutgoingAttempt};
use crate::{Error, Idempotency};

/// Requests that address no entity share the queue of this hash.
pub(crate) const NO_ENTITY_HASH: u64 = 0;

const IDEMPOTENCY_KEY_HEADER: HeaderName = HeaderName::from_static("idempotency-key");
const TIMEOUT_HEADER: HeaderName = HeaderName::from_static("pindb-timeout-ms");
const READ_ONLY_HEADER: HeaderName = HeaderName::from_static("pindb-read-only");
const OUTCOME_HEADER: HeaderName = HeaderName::from_static("pindb-outcome");
const READ_HEADER: HeaderName = HeaderName::from_static("pindb-read");
const MAX_STALENESS_HEADER: HeaderName = HeaderName::from_static("pindb-max-staleness-ms");
const MIN_SEQUENCE_HEADER: HeaderName = HeaderName::from_static("pindb-min-sequence");
const TRACEPARENT_HEADER: HeaderName = HeaderName::from_static("traceparent");
const LINE_PARTS_HEADER: HeaderName = HeaderName::from_static("pindb-line-parts");
const ENCODED_SLASH_HEADER: HeaderName = HeaderName::from_static("pindb-encoded-slash");
/// The response header in which a node that does not own the entity names its owner.
const OWNER_URL_HEADER: HeaderName = HeaderName::from_static("pindb-owner-url");
/// More than the options and punctuation of a call in a batch, and its share of the enclosing object.
const MAX_OPTION_BYTES: usize = 128;
/// The server's deadline is earlier by at most this, so that its error, with an exact outcome, arrives in time.
const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(250);
/// The timeout header keeps this many significant bits, so that calls share a value and HPACK encodes it in one byte.
const TIMEOUT_PRECISION_BITS: u32 = 6;

/// The bounds of a read that need not be linearizable.
#[derive(Clone, Copy)]
pub(crate) struct Staleness {
    pub max_ms: u64,
    pub min_sequence: u64,
}

#[derive(Clone)]
pub(crate) struct Request {
    method: Method,
    pub path: String,
    pub entity_hash: u64,
    /// For a call, its JSON object in a batch up to the value of `arguments`.
    pub batch_prefix: Option<Vec<u8>>,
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
    pub staleness: Option<Staleness>,
    pub traceparent: Option<HeaderValue>,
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
    encode_unique_value("idempotency key", key)
}

pub(crate) fn encode_unique_value(name: &str, text: String) -> Result<HeaderValue, Error> {
    let mut value = HeaderValue::from_maybe_shared(Bytes::from(text))
        .map_err(|_| Error::invalid_request(format!("the {name} contains a control character")))?;
    // The value is used once, so it must not evict useful entries from HPACK's table.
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
            path,
            entity_hash: NO_ENTITY_HASH,
            batch_prefix: None,
            idempotency_key: key.map(encode_idempotency_key).transpose()?,
            has_caller_key: matches!(idempotency, Idempotency::Key(_)),
            is_repeatable: *idempotency != Idempotency::None,
            can_have_effect: *idempotency != Idempotency::ReadOnly,
            body: Bytes::new(),
            is_read_only: false,
            is_quorum_read: false,
            staleness: None,
            traceparent: None,
        })
    }

    pub fn generate_key(&mut self, clock: &KeyClock) -> Result<(), Error> {
        self.idempotency_key = Some(encode_idempotency_key(clock.generate_key())?);
        Ok(())
    }

    pub fn get_idempotency_key(&self) -> Option<String> {
        Some(String::from_utf8_lossy(self.idempotency_key.as_ref()?.as_bytes()).into_owned())
    }

    /// Whether the body needs several frames.
    pub fn is_upload(&self) -> bool {
        self.body.len() > MAX_BATCH_BYTES
    }

    /// Returns the size of the request in a batch, if it is a call.
    pub fn get_batch_bytes(&self) -> Option<usize> {
        let key_bytes = self.idempotency_key.as_ref().map_or(0, HeaderValue::len);
        let trace_bytes =
            self.traceparent.as_ref().map_or(0, |value| r#","traceparent":"""#.len() + value.len());
        Some(self.batch_prefix.as_ref()?.len() + self.body.len() + key_bytes + trace_bytes + MAX_OPTION_BYTES)
    }

    /// `timeout_ms` is `None` if it equals that of the batch.
    fn write_batch_entry(&self, body: &mut Vec<u8>, timeout_ms: Option<u64>) -> std::io::Result<()> {
        body.extend_from_slice(self.batch_prefix.as_deref().unwrap_or_default());
        body.extend_from_slice(&self.body);
        for (prefix, value) in
            [(r#","idempotency_key":"#, &self.idempotency_key), (r#","traceparent":"#, &self.traceparent)]
        {
            if let Some(value) = value {
                body.extend_from_slice(prefix.as_bytes());
                serde_json::to_writer(&mut *body, &String::from_utf8_lossy(value.as_bytes()))?;
            }
        }
        if let Some(timeout_ms) = timeout_ms {
            write!(body, r#","timeout_ms":{timeout_ms}"#)?;
        }
        if self.is_read_only {
            body.extend_from_slice(br#","read_only":true"#);
        }
        if self.is_quorum_read {
            body.extend_from_slice(br#","quorum_read":true"#);
        }
        if let Some(Staleness { max_ms, min_sequence }) = self.staleness {
            write!(body, r#","max_staleness_ms":{max_ms},"min_sequence":{min_sequence}"#)?;
        }
        body.write_all(b"}")
    }

    pub fn build_attempt(
        &self,
        node: &Node,
        remaining_time: Duration,
    ) -> Result<http::Request<Bytes>, Error> {
        let timeout_ms = compute_timeout_ms(remaining_time);
        let mut request =
            build_http_request(node, self.method.clone(), &self.path, self.body.clone(), timeout_ms)?;
        let headers = request.headers_mut();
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
        if let Some(Staleness { max_ms, min_sequence }) = self.staleness {
            headers.insert(MAX_STALENESS_HEADER, max_ms.into());
            headers.insert(MIN_SEQUENCE_HEADER, min_sequence.into());
        }
        if let Some(traceparent) = &self.traceparent {
            headers.insert(TRACEPARENT_HEADER, traceparent.clone());
        }
        headers.extend(create_path_header(&self.path));
        Ok(request)
    }
}

/// Returns [`Request::batch_prefix`].
pub(crate) fn encode_batch_prefix(class: &str, name: &str, method: &str) -> Vec<u8> {
    let mut prefix = Vec::with_capacity(class.len() + name.len() + method.len() + 48);
    for (field, text) in [(r#"{"class":"#, class), (r#","name":"#, name), (r#","method":"#, method)] {
        prefix.extend_from_slice(field.as_bytes());
        serde_json::to_writer(&mut prefix, text).expect("writing to a Vec cannot fail");
    }
    prefix.extend_from_slice(br#","arguments":"#);
    prefix
}

/// The outcome of a call with a caller's key is always `unknown`, so all calls can share `Pindb-Outcome: request`.
pub(crate) fn build_batch(
    node: &Node,
    attempts: &[OutgoingAttempt],
    now: Instant,
) -> Result<http::Request<Bytes>, Error> {
    let latest_deadline = attempts.iter().map(|attempt| attempt.deadline).max().unwrap_or(now);
    let batch_timeout_ms = compute_timeout_ms(latest_deadline - now);
    let mut body =
        Vec::with_capacity(attempts.iter().filter_map(|attempt| attempt.request.get_batch_bytes()).sum());
    for (index, attempt) in attempts.iter().enumerate() {
        body.extend_from_slice(if index == 0 { br#"{"calls":["# } else { b"," });
        let timeout_ms =
            Some(compute_timeout_ms(attempt.deadline - now)).filter(|ms| *ms != batch_timeout_ms);
        attempt.request.write_batch_entry(&mut body, timeout_ms).expect("writing to a Vec cannot fail");
    }
    body.extend_from_slice(b"]}");
    let mut request = build_http_request(node, Method::POST, "/v1/batch", body.into(), batch_timeout_ms)?;
    request.headers_mut().insert(OUTCOME_HEADER, const { HeaderValue::from_static("request") });
    request.headers_mut().insert(LINE_PARTS_HEADER, const { HeaderValue::from_static("true") });
    Ok(request)
}

fn build_http_request(
    node: &Node,
    method: Method,
    path: &str,
    body: Bytes,
    timeout_ms: u64,
) -> Result<http::Request<Bytes>, Error> {
    let mut headers = HeaderMap::with_capacity(6);
    headers.insert(AUTHORIZATION, node.network.authorization.clone());
    headers.insert(TIMEOUT_HEADER, timeout_ms.into());
    if !body.is_empty() {
        headers.insert(CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
        headers.insert(CONTENT_LENGTH, body.len().into());
    }
    let path = PathAndQuery::try_from([node.url.path().trim_end_matches('/'), path].concat())
        .map_err(|error| Error::invalid_request(format!("the request's path is invalid: {error}")))?;
    let mut uri = node.url.clone().into_parts();
    uri.path_and_query = Some(path);
    let (mut head, body) = http::Request::new(body).into_parts();
    (head.method, head.headers) = (method, headers);
    head.uri = Uri::from_parts(uri).map_err(Error::invalid_request)?;
    Ok(http::Request::from_parts(head, body))
}

/// A response, or a call's line in the response to a batch.
#[derive(Clone, Default)]
pub(crate) struct Reply {
    pub status: StatusCode,
    pub body: Bytes,
    /// Present if the answering node is not the entity's owner.
    pub owner_url: Option<String>,
    /// The `Retry-After` header.
    pub retry_after: Option<Duration>,
    /// Whether the server takes no batches, as a node of an earlier release or a proxy with rules for paths may not.
    pub is_batch_refusal: bool,
}

impl Reply {
    pub fn from_response(head: &http::response::Parts, body: Bytes) -> Self {
        Self {
            status: head.status,
            body,
            owner_url: head.headers.get(OWNER_URL_HEADER).and_then(|url| Some(url.to_str().ok()?.to_owned())),
            retry_after: parse_retry_after(&head.headers),
            is_batch_refusal: false,
        }
    }
}

pub(crate) fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    Duration::try_from_secs_f64(headers.get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?).ok()
}
