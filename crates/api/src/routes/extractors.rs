//! Extractors for the token, the path, the query and the headers, which all fail with an [`ApiError`].

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use axum::http::{HeaderMap, header};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use pindb_protocol::EntityKey;
use pindb_runtime::{CallError, ErrorCode, Operation, Request, StaleRead, TraceParent};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::error::{ApiError, ApiResult};
use super::execution::PreparedRequest;
use super::headers::{CallHeader, CallHeaders, Header};
use crate::Scope;
use crate::call_router::Forwarding;
use crate::node::Node;
use crate::tokens::Grant;

/// The permissions of the request's valid bearer token. Every route under `/v1` needs this extractor, or
/// one that contains it. It also refuses a read-only request to a route that can write.
pub(crate) struct Caller(pub Arc<Grant>);

impl FromRequestParts<Arc<Node>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> ApiResult<Self> {
        let caller = Self::authenticate(&parts.headers, node)?;
        if !can_be_read_only(parts) && is_read_only(&parts.headers)? {
            let message = format!(
                "{} {} can write, but the header pindb-read-only is true or pindb-max-staleness-ms is present",
                parts.method,
                parts.uri.path()
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        Ok(caller)
    }
}

impl Caller {
    pub fn authenticate(headers: &HeaderMap, node: &Node) -> ApiResult<Self> {
        let Some(token) = find_token(headers) else {
            return Err(ApiError::new(
                ErrorCode::Unauthorized,
                "the request needs the header `Authorization: Bearer <token>`",
            ));
        };
        Ok(Self(node.tokens.verify_token(token.trim(), &*node.context.environment)?))
    }
}

/// A browser cannot set a WebSocket's headers, so it offers the subprotocol `bearer.<token>` instead.
fn find_token(headers: &HeaderMap) -> Option<&str> {
    let Some(authorization) = headers.get(header::AUTHORIZATION) else {
        let protocols = headers.get(header::SEC_WEBSOCKET_PROTOCOL)?.to_str().ok()?;
        return protocols.split(',').find_map(|protocol| protocol.trim().strip_prefix("bearer."));
    };
    let (scheme, token) = authorization.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

macro_rules! define_scope_extractor {
    ($(#[$attribute:meta])* $name:ident, $scope:expr) => {
        $(#[$attribute])*
        pub(crate) struct $name;

        impl FromRequestParts<Arc<Node>> for $name {
            type Rejection = ApiError;

            async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> ApiResult<Self> {
                Caller::from_request_parts(parts, node).await?.0.require_scope($scope)?;
                Ok(Self)
            }
        }
    };
}

define_scope_extractor! {
    /// A caller with the `admin` scope.
    Administrator, Scope::Admin
}
define_scope_extractor! {
    /// A caller with the `deploy` scope.
    Deployer, Scope::Deploy
}

macro_rules! define_parameter_extractor {
    ($name:ident, $inner:ident) => {
        pub(crate) struct $name<T>(pub T);

        impl<T: DeserializeOwned + Send> FromRequestParts<Arc<Node>> for $name<T> {
            type Rejection = ApiError;

            async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> ApiResult<Self> {
                match $inner::from_request_parts(parts, node).await {
                    Ok($inner(parameters)) => Ok(Self(parameters)),
                    Err(rejection) => Err(ApiError::new(ErrorCode::BadRequest, rejection.body_text())),
                }
            }
        }
    };
}

define_parameter_extractor!(PathParameters, Path);
define_parameter_extractor!(QueryParameters, Query);

/// A request extension that identifies the connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct ClientId(pub u64);

/// The entity in a path with `{class}` and `{name}`, which the token covers, and the request's headers.
/// The handler checks the scope. With `()` as its key, it is the template for a batch's calls.
pub(crate) struct EntityTarget<Key = EntityKey> {
    pub key: Key,
    pub permissions: Arc<Grant>,
    pub forwarding: Forwarding,
    pub timeout_ms: Option<u64>,
    pub idempotency_key: Option<String>,
    pub is_read_only: bool,
    pub client_id: ClientId,
    pub is_timing_requested: bool,
    /// Whether an outcome also covers the earlier requests with `idempotency_key`.
    is_outcome_per_key: bool,
    pub is_quorum_read: bool,
    sender_time_ms: Option<u64>,
    /// With it, the request is read-only.
    pub max_staleness_ms: Option<u64>,
    pub min_sequence: Option<u64>,
    pub trace_parent: TraceParent,
}

/// After `<class>~base64url`, the name is encoded. That form survives the libSQL clients, which decode `%2F` in a URL.
fn parse_entity_key(class: &str, name: &str) -> Result<EntityKey, String> {
    let Some(class) = class.strip_suffix("~base64url") else {
        return EntityKey::new(class, name).map_err(|error| error.to_string());
    };
    let decoded_name = (BASE64_URL_SAFE_NO_PAD.decode(name.trim_end_matches('=')).ok())
        .and_then(|bytes| String::from_utf8(bytes).ok())
        .ok_or("the name after ~base64url must be UTF-8 text in base64url")?;
    EntityKey::new(class, &decoded_name).map_err(|error| error.to_string())
}

impl EntityTarget<()> {
    pub fn from_headers(Caller(permissions): Caller, headers: &CallHeaders) -> ApiResult<Self> {
        let forwarding_choices = [("true", Forwarding::Enabled), ("false", Forwarding::Disabled)];
        let max_staleness_ms =
            headers.get(CallHeader::MaxStalenessMs).parse_value("an integer that is not negative")?;
        Ok(Self {
            key: (),
            permissions,
            forwarding: headers.get(CallHeader::Forward).parse_choice(forwarding_choices)?,
            timeout_ms: headers.get(CallHeader::TimeoutMs).parse_timeout_ms()?,
            idempotency_key: headers
                .get(CallHeader::IdempotencyKey)
                .parse_value("UTF-8 text that is not empty")?,
            is_read_only: headers.get(CallHeader::ReadOnly).parse_flag()? || max_staleness_ms.is_some(),
            client_id: ClientId::default(),
            is_timing_requested: headers.get(CallHeader::Timing).parse_flag()?,
            is_outcome_per_key: headers
                .get(CallHeader::Outcome)
                .parse_choice([("key", true), ("request", false)])?,
            is_quorum_read: headers
                .get(CallHeader::Read)
                .parse_choice([("lease", false), ("quorum", true)])?,
            sender_time_ms: headers.get(CallHeader::TimeMs).parse_value("a Unix time in milliseconds")?,
            max_staleness_ms,
            min_sequence: headers
                .get(CallHeader::MinSequence)
                .parse_value("an integer that is not negative")?,
            trace_parent: TraceParent::from_header(|| {
                headers.get(CallHeader::Traceparent).value?.to_str().ok()
            }),
        })
    }

    /// The result has no idempotency key.
    pub fn select_entity(&self, key: EntityKey) -> ApiResult<EntityTarget> {
        self.permissions.require_entity(&key)?;
        Ok(EntityTarget {
            key,
            permissions: self.permissions.clone(),
            forwarding: self.forwarding,
            timeout_ms: self.timeout_ms,
            idempotency_key: None,
            is_read_only: self.is_read_only,
            client_id: self.client_id,
            is_timing_requested: self.is_timing_requested,
            is_outcome_per_key: self.is_outcome_per_key,
            is_quorum_read: self.is_quorum_read,
            sender_time_ms: self.sender_time_ms,
            max_staleness_ms: self.max_staleness_ms,
            min_sequence: self.min_sequence,
            trace_parent: self.trace_parent,
        })
    }
}

impl EntityTarget {
    pub fn new(caller: Caller, class: &str, name: &str, headers: &CallHeaders) -> ApiResult<Self> {
        let key =
            parse_entity_key(class, name).map_err(|message| ApiError::new(ErrorCode::BadRequest, message))?;
        let template = EntityTarget::from_headers(caller, headers)?;
        let target = template.select_entity(key)?;
        Ok(Self { idempotency_key: template.idempotency_key, ..target })
    }

    /// For an error that does not come from the router, which applies [`CallError::include_earlier_requests`] itself.
    pub fn include_earlier_requests(&self, error: CallError) -> CallError {
        let is_per_key = self.idempotency_key.is_some() && !self.is_read_only && self.is_outcome_per_key;
        if is_per_key { error.include_earlier_requests() } else { error }
    }

    pub fn prepare_request(&self, operation: Operation) -> PreparedRequest {
        PreparedRequest {
            request: self.create_request(operation),
            forwarding: self.forwarding,
            is_timing_requested: self.is_timing_requested,
            has_staleness_bound: self.max_staleness_ms.is_some(),
            hides_stack: self.permissions.hides_stack(),
        }
    }

    /// Fails if the token does not allow `method`.
    pub fn into_call(mut self, method: String, arguments: Bytes) -> ApiResult<PreparedRequest> {
        self.permissions.require_method(&method)?;
        let idempotency_key = self.idempotency_key.take();
        let mut call = self.prepare_request(match self.is_read_only {
            true => Operation::ReadOnlyCall { method, arguments, order: None },
            false => Operation::Call { method, arguments },
        });
        call.request.idempotency_key = idempotency_key;
        Ok(call)
    }

    pub fn create_request(&self, operation: Operation) -> Request {
        let mut request = Request::new(self.key.clone(), operation);
        request.idempotency_key = self.idempotency_key.clone();
        request.is_outcome_per_request = !self.is_outcome_per_key;
        request.timeout_ms = self.timeout_ms;
        request.is_quorum_read = self.is_quorum_read;
        request.sender_time_ms = self.sender_time_ms;
        request.client_id = self.client_id.0;
        request.trace = self.trace_parent.select_trace();
        let max_staleness_ms = self.max_staleness_ms.filter(|_| !self.is_quorum_read).unwrap_or(0);
        request.stale_read = StaleRead::new(max_staleness_ms, self.min_sequence.unwrap_or(0))
            .filter(|_| request.operation.is_read_only());
        request
    }
}

impl FromRequestParts<Arc<Node>> for EntityTarget {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> ApiResult<Self> {
        #[derive(Deserialize)]
        struct EntityPath {
            class: String,
            name: String,
        }
        let caller = Caller::from_request_parts(parts, node).await?;
        let PathParameters(EntityPath { class, name }) =
            PathParameters::from_request_parts(parts, node).await?;
        let mut target = Self::new(caller, &class, &name, &CallHeaders::collect(&parts.headers))?;
        target.client_id = parts.extensions.get().copied().unwrap_or_default();
        Ok(target)
    }
}

/// Whether the route never writes, or obeys [`EntityTarget::is_read_only`].
fn can_be_read_only(parts: &Parts) -> bool {
    const OTHER_PATHS: [&str; 6] = [
        super::BATCH_PATH,
        "/v1/changes",
        "/v1/query",
        "/v1/logs/query",
        "/v1/deployments/check",
        "/v1/deployments/trial",
    ];
    match get_entity_route(parts) {
        Some("call" | "sql" | "query") => true,
        Some("websocket") => false,
        _ => parts.method.is_safe() || OTHER_PATHS.contains(&parts.uri.path()),
    }
}

fn is_read_only(headers: &HeaderMap) -> ApiResult<bool> {
    Ok(Header::find(headers, "pindb-read-only").parse_flag()?
        || headers.contains_key("pindb-max-staleness-ms"))
}

/// The path segment after `/v1/entities/{class}/{name}`.
pub(super) fn get_entity_route(parts: &Parts) -> Option<&str> {
    parts.uri.path().split('/').nth(5)
}

/// Fails if the client has sent a path with `%2F` and this one has none. A proxy has then decoded it, and turned a name such
/// as `x/../victim` into another entity's.
pub(super) fn check_path_encoding(path: &str, encoded_slash: Header) -> ApiResult<()> {
    if encoded_slash.parse_flag()? && !path.to_ascii_uppercase().contains("%2F") {
        let message = "a proxy has decoded %2F in the request's path; it must pass paths unchanged \
            (in nginx, give proxy_pass no path)";
        return Err(ApiError::new(ErrorCode::BadRequest, message));
    }
    Ok(())
}

pub(super) fn check_limit(limit: usize, max_limit: usize) -> ApiResult<usize> {
    if (1..=max_limit).contains(&limit) {
        return Ok(limit);
    }
    Err(ApiError::new(ErrorCode::BadRequest, format!("limit must be 1 to {max_limit}, but is {limit}")))
}

pub(crate) fn parse_timeout_ms(headers: &HeaderMap) -> ApiResult<Option<u64>> {
    Header::find(headers, "pindb-timeout-ms").parse_timeout_ms()
}

/// The first of `choices` is the default.
pub(super) fn parse_choice<T: Copy>(
    headers: &HeaderMap,
    name: &'static str,
    choices: [(&str, T); 2],
) -> ApiResult<T> {
    Header::find(headers, name).parse_choice(choices)
}
