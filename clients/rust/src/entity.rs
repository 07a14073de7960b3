//! Requests to one entity.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::non_finite_floats::encode_json;
use crate::request::{Request, Staleness, encode_batch_prefix, encode_unique_value};
use crate::reserved_keys::Checked;
use crate::routes::RouteKey;
use crate::{Client, Error, Idempotency, Outcome, RequestOptions, SqlResponse, Statement, StatementResult};

/// Valid names and keys need far less. A proxy may reset the stream of a longer head, which would cause retries.
const MAX_HEAD_BYTES: usize = 8192;
const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b':');

pub(crate) fn encode_text(text: &str) -> Cow<'_, str> {
    utf8_percent_encode(text, ESCAPED_CHARACTERS).into()
}

fn encode_name(text: &str) -> Result<Cow<'_, str>, Error> {
    if matches!(text, "" | "." | "..") {
        return Err(Error::invalid_request(format!("{text:?} cannot be a class, entity or method name")));
    }
    Ok(encode_text(text))
}

/// Percent-encodes one segment of a URL path. URL parsers remove `.` and `..`, so those are refused.
pub fn encode_path_segment(text: &str) -> Result<String, Error> {
    encode_name(text).map(Cow::into_owned)
}

/// Returns `/v1/entities/{class}/{name}`. The name is in base64url if a URL parser or a proxy that decodes the path
/// could turn it into another name.
pub fn format_entity_path(class: &str, name: &str) -> Result<String, Error> {
    let (separator, encoded_name) = match matches!(name, "." | "..") || name.contains(['/', '\\', '%']) {
        true => ("~base64url/", BASE64_URL_SAFE_NO_PAD.encode(name).into()),
        false => ("/", encode_name(name)?),
    };
    Ok(["/v1/entities/", &encode_name(class)?, separator, &encoded_name].concat())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallResponse<T> {
    pub result: T,
    /// The entity's commit count after the call.
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The id of the host that owns the entity.
    pub owner: String,
    pub url: String,
    pub epoch: u64,
    /// The ids of the owner's relays.
    pub relays: Vec<String>,
    /// The placement group, first hash and last hash of the entity's partition, in hexadecimal.
    pub partition: Option<String>,
    /// The id of the host that is the first choice to succeed the owner.
    pub standby: Option<String>,
    pub standby_url: Option<String>,
}

impl Location {
    /// Returns the first and the last hash of `partition`.
    pub fn parse_hash_range(&self) -> Option<(u64, u64)> {
        let mut hashes =
            self.partition.as_ref()?.split('-').skip(1).map(|text| u64::from_str_radix(text, 16).ok());
        hashes.next()?.zip(hashes.next()?)
    }
}

/// A handle to one entity.
#[derive(Clone)]
pub struct Entity {
    pub(crate) client: Client,
    class: String,
    name: String,
    pub(crate) path: String,
    pub(crate) key: RouteKey,
    /// 0 if reads are linearizable.
    max_staleness_ms: u64,
    min_sequence: u64,
    /// Empty if there is none.
    traceparent: String,
}

impl Entity {
    pub(crate) fn new(client: Client, class: &str, name: &str) -> Result<Self, Error> {
        let (path, key) = (format_entity_path(class, name)?, RouteKey::new(class, name));
        Ok(Self {
            client,
            class: class.to_owned(),
            name: name.to_owned(),
            path,
            key,
            max_staleness_ms: 0,
            min_sequence: 0,
            traceparent: String::new(),
        })
    }

    /// Returns a handle whose read-only requests may miss the writes that other clients made within `max_staleness`.
    /// A host in this client's site answers them. They include every commit that this client has seen.
    #[must_use]
    pub fn with_max_staleness(&self, max_staleness: Duration) -> Self {
        Self { max_staleness_ms: max_staleness.as_millis().min(u32::MAX.into()) as u64, ..self.clone() }
    }

    /// Returns a handle whose stale reads also include the commit `min_sequence`, which another client has seen.
    #[must_use]
    pub fn with_min_sequence(&self, min_sequence: u64) -> Self {
        Self { min_sequence, ..self.clone() }
    }

    /// Returns a handle whose requests carry the W3C trace context of the caller's span, or none if it is empty.
    #[must_use]
    pub fn with_traceparent(&self, traceparent: impl Into<String>) -> Self {
        Self { traceparent: traceparent.into(), ..self.clone() }
    }

    fn record_sequence(&self, sequence: u64) {
        self.client.shared.sequences.record_sequence(self.key.hash, sequence);
    }

    /// Calls `method`, which is applied at most once however many attempts it takes.
    /// `arguments` is a tuple, a sequence or `()`.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        arguments: impl Serialize,
    ) -> Result<T, Error> {
        Ok(self.call_with_options(method, arguments, &RequestOptions::default()).await?.result)
    }

    /// Calls `method` without a commit. It fails with `forbidden` if it tries to write, and a retry runs it again.
    pub async fn read<T: DeserializeOwned>(
        &self,
        method: &str,
        arguments: impl Serialize,
    ) -> Result<T, Error> {
        Ok(self.call_with_options(method, arguments, &Idempotency::ReadOnly.into()).await?.result)
    }

    pub async fn call_with_options<T: DeserializeOwned>(
        &self,
        method: &str,
        arguments: impl Serialize,
        options: &RequestOptions,
    ) -> Result<CallResponse<T>, Error> {
        let body = encode_json(&arguments).map_err(Error::invalid_request)?;
        let body = if body == b"null" { b"[]".to_vec() } else { body };
        let mut request =
            self.create_request(Method::POST, ["/call/", &encode_name(method)?], Some(body), options)?;
        request.batch_prefix = Some(encode_batch_prefix(&self.class, &self.name, method));
        let CallResponse { result: Checked(result), sequence } =
            self.deliver_request(request, options).await?;
        self.record_sequence(sequence);
        Ok(CallResponse { result, sequence })
    }

    /// Runs `statements` as one transaction, at most once.
    pub async fn execute_sql(&self, statements: &[Statement]) -> Result<Vec<StatementResult>, Error> {
        Ok(self.execute_sql_with_options(statements, &RequestOptions::default()).await?.results)
    }

    /// Runs `statements` that do not write, as [`Entity::read`] does for a method.
    pub async fn query_sql(&self, statements: &[Statement]) -> Result<Vec<StatementResult>, Error> {
        Ok(self.execute_sql_with_options(statements, &Idempotency::ReadOnly.into()).await?.results)
    }

    pub async fn execute_sql_with_options(
        &self,
        statements: &[Statement],
        options: &RequestOptions,
    ) -> Result<SqlResponse, Error> {
        let suffix = if options.idempotency == Idempotency::ReadOnly { "query" } else { "sql" };
        let response =
            self.send(Method::POST, suffix, Some(Statement::encode_request(statements)?), options).await;
        response.inspect(|response: &SqlResponse| self.record_sequence(response.sequence))
    }

    pub async fn get_location(&self) -> Result<Location, Error> {
        self.send(Method::GET, "location", None, &Idempotency::ReadOnly.into()).await
    }

    /// Applies the pending migrations, and returns whether there were any.
    pub async fn apply_migrations(&self, timeout: Duration) -> Result<bool, Error> {
        // Like a read, the request is harmless to repeat and takes no key.
        let options = RequestOptions { timeout: Some(timeout), ..Idempotency::ReadOnly.into() };
        let response: serde_json::Value = self.send(Method::POST, "migrate", None, &options).await?;
        Ok(response["result"]["migrated"] == true)
    }

    async fn send<T: DeserializeOwned>(
        &self,
        method: Method,
        suffix: &str,
        body: Option<Vec<u8>>,
        options: &RequestOptions,
    ) -> Result<T, Error> {
        self.deliver_request(self.create_request(method, ["/", suffix], body, options)?, options).await
    }

    fn create_request(
        &self,
        method: Method,
        [separator, suffix]: [&str; 2],
        body: Option<Vec<u8>>,
        options: &RequestOptions,
    ) -> Result<Request, Error> {
        let mut request =
            Request::new(method, [&self.path, separator, suffix].concat(), &options.idempotency)?;
        let key_bytes = match &options.idempotency {
            Idempotency::Key(key) | Idempotency::NewKey(key) => key.len(),
            _ => 0,
        };
        let head_bytes = request.path.len() + key_bytes + self.traceparent.len();
        if head_bytes > MAX_HEAD_BYTES {
            return Err(Error::invalid_request(format!(
                "the path, the key and the traceparent have {head_bytes} bytes, but at most {MAX_HEAD_BYTES} are allowed"
            )));
        }
        request.entity_hash = self.key.hash;
        // Only calls and SQL have a body, and only they can be restricted.
        request.is_read_only = body.is_some() && options.idempotency == Idempotency::ReadOnly;
        request.is_quorum_read = options.is_quorum_read;
        if !self.traceparent.is_empty() {
            request.traceparent = Some(encode_unique_value("traceparent", self.traceparent.trim().into())?);
        }
        if self.max_staleness_ms > 0 && request.is_read_only && !request.is_quorum_read {
            let min_sequence =
                self.client.shared.sequences.get_sequence(self.key.hash).max(self.min_sequence);
            request.staleness = Some(Staleness { max_ms: self.max_staleness_ms, min_sequence });
        }
        request.body = body.unwrap_or_default().into();
        Ok(request)
    }

    async fn deliver_request<T: DeserializeOwned>(
        &self,
        request: Request,
        options: &RequestOptions,
    ) -> Result<T, Error> {
        let mut request = Arc::new(request);
        let timeout = options.timeout.unwrap_or(self.client.get_config().timeout);
        let (clock, start_time) = (&self.client.shared.key_clock, Instant::now());
        let has_generated_key = options.idempotency == Idempotency::GeneratedKey;
        let (mut remaining_time, mut is_key_replaced) = (timeout, false);
        loop {
            if has_generated_key {
                Arc::make_mut(&mut request).generate_key(clock)?;
            }
            let result = self.client.send_with_retries(&request, Some(self), remaining_time).await;
            // The cluster was restored from a backup that lacks a commit which this client has seen.
            if result.as_ref().is_err_and(|error: &Error| {
                error.message.starts_with("min_sequence") && error.code == "bad_request"
            }) && let Some(Staleness { min_sequence, .. }) = &mut Arc::make_mut(&mut request).staleness
                && *min_sequence > self.min_sequence
            {
                self.client.shared.sequences.remove_sequence(self.key.hash);
                (*min_sequence, remaining_time) =
                    (self.min_sequence, timeout.saturating_sub(start_time.elapsed()));
                continue;
            }
            let Err(Error { cluster_time_ms: Some(time_ms), outcome, .. }) = result else { return result };
            clock.set_cluster_time(time_ms.get());
            // A new key is safe only if no attempt with the old one has run.
            if !has_generated_key || outcome != Outcome::NotApplied || is_key_replaced {
                return result;
            }
            (remaining_time, is_key_replaced) = (timeout.saturating_sub(start_time.elapsed()), true);
        }
    }
}
