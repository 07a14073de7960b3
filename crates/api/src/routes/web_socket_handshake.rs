//! Passes a WebSocket handshake between the client and the entity's `fetch` handler.

use axum::extract::ws::WebSocketUpgrade;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use pindb_runtime::{CallError, ErrorCode};
use serde::Deserialize;

use crate::owner_proxy::ORIGINAL_HOST_HEADER;

/// A browser that sends its token as a subprotocol also offers this one, because it requires that one is selected.
const DEFAULT_PROTOCOL: &str = "pindb";

/// The headers that describe the connection, which only the server may set.
const CONNECTION_HEADERS: [HeaderName; 6] = [
    header::CONNECTION,
    header::CONTENT_LENGTH,
    header::SEC_WEBSOCKET_ACCEPT,
    header::SEC_WEBSOCKET_EXTENSIONS,
    header::TRANSFER_ENCODING,
    header::UPGRADE,
];

/// Returns the URL and headers that the client sent, without its token.
pub(super) fn describe_request(
    node_url: &str,
    uri: &Uri,
    mut headers: HeaderMap,
) -> (String, Vec<(String, String)>) {
    headers.remove(header::AUTHORIZATION);
    if let Some(host) = headers.remove(ORIGINAL_HOST_HEADER) {
        headers.insert(header::HOST, host);
        headers.remove("pindb-forward");
    }
    let (scheme, node_host) = node_url.split_once("://").unwrap_or(("http", node_url));
    // Parsing keeps a `Host` header with a slash from changing the path.
    let host =
        headers.get(header::HOST).and_then(|host| axum::http::uri::Authority::try_from(host.as_bytes()).ok());
    let host = host.as_ref().map_or(node_host, |host| host.as_str());
    let url = format!("{scheme}://{host}{}", uri.path_and_query().map_or("/", |path| path.as_str()));
    let pairs = headers.iter().filter_map(|(name, value)| {
        let value = String::from_utf8_lossy(value.as_bytes());
        if name != header::SEC_WEBSOCKET_PROTOCOL {
            return Some((name.to_string(), value.into_owned()));
        }
        let is_application_protocol =
            |protocol: &&str| protocol.trim() != DEFAULT_PROTOCOL && !protocol.trim().starts_with("bearer.");
        let protocols: Vec<_> = value.split(',').filter(is_application_protocol).collect();
        (!protocols.is_empty()).then(|| (name.to_string(), protocols.join(",")))
    });
    (url, pairs.collect())
}

/// The response of the `fetch` handler. Any status other than 101 refuses the connection.
pub(super) struct HandshakeResponse {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
    /// Replaces `body` if that is streamed. See [`pindb_runtime::StreamRouter::import_body`].
    pub body_handle: Option<String>,
}

impl HandshakeResponse {
    /// Parses the entity's result for the open event. A result of another shape accepts the connection.
    pub fn parse(json: &[u8]) -> Result<Self, CallError> {
        #[derive(Deserialize)]
        struct Fields {
            status: u16,
            headers: Vec<(String, String)>,
            base64_body: String,
            body_handle: Option<String>,
        }
        let convert = |fields: Fields| {
            let mut headers = HeaderMap::new();
            for (name, value) in fields.headers {
                let name = HeaderName::try_from(name)?;
                if !CONNECTION_HEADERS.contains(&name) {
                    headers.try_append(name, HeaderValue::from_bytes(value.as_bytes())?)?;
                }
            }
            let body = BASE64_STANDARD.decode(fields.base64_body)?;
            anyhow::Ok(Self {
                status: fields.status.try_into()?,
                headers,
                body,
                body_handle: fields.body_handle,
            })
        };
        let acceptance =
            Fields { status: 101, headers: Vec::new(), base64_body: String::new(), body_handle: None };
        convert(serde_json::from_slice(json).unwrap_or(acceptance)).map_err(|error| {
            CallError::unknown(
                ErrorCode::ApplicationError,
                format!("fetch() returned an invalid response: {error}"),
            )
        })
    }

    /// Selects the default subprotocol if the client offered it and the entity selected none.
    pub fn accept_upgrade(mut self, upgrade: WebSocketUpgrade, key: &HeaderValue) -> Response {
        if let Some(protocol) = upgrade.protocols([DEFAULT_PROTOCOL]).selected_protocol() {
            self.headers.entry(header::SEC_WEBSOCKET_PROTOCOL).or_insert(protocol.clone());
        }
        (self.status, self.headers, create_upgrade_headers(key)).into_response()
    }
}

/// Returns the response headers that accept a handshake whose `Sec-WebSocket-Key` is `key`.
pub(crate) fn create_upgrade_headers(key: &HeaderValue) -> [(HeaderName, String); 3] {
    [
        (header::CONNECTION, "upgrade".to_owned()),
        (header::UPGRADE, "websocket".to_owned()),
        (header::SEC_WEBSOCKET_ACCEPT, tungstenite::handshake::derive_accept_key(key.as_bytes())),
    ]
}
