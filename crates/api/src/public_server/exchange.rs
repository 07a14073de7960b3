//! Converts between HTTP messages and those of the Worker.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use h2::ext::Protocol;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::ext::ReasonPhrase;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use pindb_flow_control::MemoryCharge;
use pindb_runtime::{
    BodyError, CallError, ErrorCode, MessageBody, WorkerRequest, WorkerResponse, detach_small_chunk,
};
use tokio::time::{Instant, timeout};

use super::http2::{STREAM_WINDOW_BYTES, TunnelReceiver};
use super::quota::QuotaShare;
use super::request_limits::{check_head_size, read_small_body};
use super::revocable_body::{BodyGuard, create_revocable_body};
use super::{Client, PublicServer};
use crate::draining_body::{ClientBody, DrainingBody};
use crate::method_metrics::REQUEST_DURATION;
use crate::routes::{count_error, create_upgrade_headers, spawn_web_socket};

/// A body of a known length up to this is read before the Worker starts, which saves it a turn.
const MAX_BUFFERED_BODY_BYTES: u64 = 64 << 10;
/// A `HeaderMap` panics past 24,576 names, and both this module and hyper add to the Worker's headers.
const MAX_RESPONSE_HEADER_COUNT: usize = 16_384;
/// Replaces any value that the client has sent.
const CLIENT_ADDRESS_HEADER: &str = "cf-connecting-ip";
/// The headers that describe one connection or the framing of one message, which only the server may set.
const CONNECTION_HEADERS: [&str; 8] = [
    "connection",
    "content-length",
    "keep-alive",
    "proxy-connection",
    "sec-websocket-accept",
    "sec-websocket-extensions",
    "transfer-encoding",
    "upgrade",
];

/// Counts a request of a connection until its response or its WebSocket ends.
struct ActiveRequest {
    client: Arc<Client>,
    /// An HTTP/2 stream can hold a response or a WebSocket as a connection can, so it counts as one.
    stream_share: Option<QuotaShare>,
}

impl ActiveRequest {
    /// An HTTP/2 client that does not read closes its window, and so never blocks the socket.
    fn track_output(&self, bytes: Bytes) -> Bytes {
        if self.stream_share.is_some() { self.client.connection.track_output(bytes) } else { bytes }
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        self.client.request_count.send_modify(|count| *count -= 1);
    }
}

struct UnsentBody {
    bytes: Bytes,
    _charge: MemoryCharge,
    _request: ActiveRequest,
}

impl AsRef<[u8]> for UnsentBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What the response to a request depends on.
struct RequestProperties {
    is_head: bool,
    version: Version,
    upgrade: Option<Upgrade>,
}

/// A valid WebSocket handshake.
enum Upgrade {
    /// With the `Sec-WebSocket-Key`.
    Http1(OnUpgrade, HeaderValue),
    Http2(TunnelReceiver),
}

/// The response to a request that the Worker has not answered. It says no more than its status.
fn create_error_response(status: StatusCode, is_head: bool) -> Response {
    let text = status.canonical_reason().unwrap_or_default();
    let mut response = (status, text).into_response();
    // hyper omits the body only in HTTP/1.
    if is_head {
        response.headers_mut().insert(header::CONTENT_LENGTH, text.len().into());
        *response.body_mut() = Body::empty();
    }
    if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
        response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
    }
    response
}

fn select_status(error: &CallError) -> StatusCode {
    match error.code {
        ErrorCode::NotFound => StatusCode::NOT_FOUND,
        ErrorCode::Overloaded | ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

/// The code under which the alerts and the console count a response with `status` as a failure.
fn find_failure_code(status: StatusCode) -> Option<ErrorCode> {
    match status {
        StatusCode::TOO_MANY_REQUESTS => Some(ErrorCode::Overloaded),
        StatusCode::SERVICE_UNAVAILABLE => Some(ErrorCode::Unavailable),
        StatusCode::GATEWAY_TIMEOUT => Some(ErrorCode::DeadlineExceeded),
        _ => status.is_server_error().then_some(ErrorCode::Internal),
    }
}

impl PublicServer {
    pub(super) async fn serve_request(
        self: Arc<Self>,
        request: Request<impl ClientBody>,
        client: Arc<Client>,
    ) -> Response {
        let start_time = Instant::now();
        client.request_count.send_modify(|count| *count += 1);
        let request = DrainingBody::wrap_request(request);
        let is_head = request.method() == Method::HEAD;
        let response = self
            .run_worker(request, ActiveRequest { client, stream_share: None })
            .await
            .unwrap_or_else(|status| create_error_response(status, is_head));
        let class = ["1xx", "2xx", "3xx", "4xx", "5xx"][usize::from(response.status().as_u16() / 100) - 1];
        metrics::counter!("pindb_worker_responses_total", "status" => class).increment(1);
        REQUEST_DURATION.record_call(start_time.elapsed(), None);
        if let Some(code) = find_failure_code(response.status()) {
            count_error(code);
        }
        response
    }

    async fn run_worker(
        &self,
        request: Request<impl ClientBody>,
        mut active_request: ActiveRequest,
    ) -> Result<Response, StatusCode> {
        let (node, address) = (&self.node, active_request.client.address);
        let share = self.requests.try_acquire(address).ok_or(StatusCode::TOO_MANY_REQUESTS)?;
        let (mut parts, body) = request.into_parts();
        check_head_size(&parts)?;
        if parts.version == Version::HTTP_2 {
            active_request.stream_share =
                Some(self.connections.try_acquire(address).ok_or(StatusCode::TOO_MANY_REQUESTS)?);
        }
        let url = self.format_url(&mut parts).ok_or(StatusCode::BAD_REQUEST)?;
        let properties = RequestProperties {
            is_head: parts.method == Method::HEAD,
            version: parts.version,
            upgrade: take_upgrade(&mut parts)?,
        };
        let is_too_large = Arc::new(AtomicBool::new(false));
        let body = match parts.method {
            _ if properties.upgrade.is_some() => MessageBody::Empty,
            Method::CONNECT => return Err(StatusCode::NOT_IMPLEMENTED),
            _ => self.convert_request_body(body, parts.version, is_too_large.clone()).await?,
        };
        let (body, body_guard) = match body {
            MessageBody::Stream(stream, length) => {
                let (stream, guard) = create_revocable_body(stream);
                (MessageBody::Stream(stream, length), Some(Arc::new(guard)))
            }
            body => (body, None),
        };
        parts.headers.remove(CLIENT_ADDRESS_HEADER);
        let mut headers = list_headers(&parts.headers);
        headers.push((CLIENT_ADDRESS_HEADER.to_owned(), address.to_string()));
        let request = WorkerRequest {
            method: parts.method.as_str().to_owned(),
            url,
            headers,
            body,
            client_id: share.client_id,
        };
        let runtime = node.runtime.as_ref().expect("only a host has the listener");
        let (invocation, response) =
            runtime.create_fetch_invocation(request).map_err(|error| select_status(&error))?;
        let invocation_guards = (share, body_guard.clone());
        node.connection_limits.spawn_tracked(async move {
            invocation.await;
            drop(invocation_guards);
        });
        match timeout(Duration::from_millis(node.http_config.public_timeout_ms), response).await {
            Ok(Ok(Ok(response))) => self.convert_response(response, properties, active_request, body_guard),
            _ if is_too_large.load(Ordering::Relaxed) => Err(StatusCode::PAYLOAD_TOO_LARGE),
            Ok(Ok(Err(error))) => Err(select_status(&error)),
            Ok(Err(_)) => Err(StatusCode::INTERNAL_SERVER_ERROR),
            Err(_) => Err(StatusCode::GATEWAY_TIMEOUT),
        }
    }

    /// Also gives an HTTP/2 request the `Host` header that it would have in HTTP/1.1.
    fn format_url(&self, parts: &mut Parts) -> Option<String> {
        // Parsing keeps a `Host` header with a slash from changing the path.
        let authority = match parts.uri.authority() {
            Some(authority) => authority.clone(),
            None => Authority::try_from(parts.headers.get(header::HOST)?.as_bytes()).ok()?,
        };
        parts.headers.insert(header::HOST, authority.as_str().try_into().ok()?);
        let scheme = if self.tls_acceptor.is_some() { "https" } else { "http" };
        let path =
            parts.uri.path_and_query().map(|path| path.as_str()).filter(|path| path.starts_with('/'))?;
        let url = url::Url::parse(&format!("{scheme}://{authority}{path}")).ok()?;
        (!authority.as_str().contains('@')).then(|| url.into())
    }

    async fn convert_request_body(
        &self,
        body: impl ClientBody,
        version: Version,
        is_too_large: Arc<AtomicBool>,
    ) -> Result<MessageBody, StatusCode> {
        let (max_bytes, read_timeout) =
            (self.node.http_config.public_max_body_mib << 20, self.get_read_timeout());
        let (length, mut charge) = (body.size_hint().exact(), self.node.memory.charge_bytes(0));
        match length {
            Some(0) => return Ok(MessageBody::Empty),
            Some(byte_count) if byte_count > max_bytes as u64 => return Err(StatusCode::PAYLOAD_TOO_LARGE),
            Some(..=MAX_BUFFERED_BODY_BYTES) => {
                let bytes = timeout(read_timeout, read_small_body(body, charge)).await;
                return bytes.map_err(|_| StatusCode::REQUEST_TIMEOUT)?.map(MessageBody::Bytes);
            }
            _ => {}
        }
        // The client may fill its window whether or not the Worker reads.
        if version == Version::HTTP_2 && !charge.try_add_public_bytes(STREAM_WINDOW_BYTES as usize) {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        let chunks = Limited::new(body, max_bytes).into_data_stream().map_ok(detach_small_chunk).map_err(
            move |error| {
                _ = &charge;
                is_too_large.store(error.is::<LengthLimitError>(), Ordering::Relaxed);
                BodyError::new(format!("cannot read the request's body: {error}"))
            },
        );
        let read_chunk = move |mut chunks: pindb_runtime::BodyStream| async move {
            let chunk = timeout(read_timeout, chunks.try_next()).await;
            let chunk =
                chunk.map_err(|_| BodyError::new("the client has stopped sending the request's body"))??;
            Ok(chunk.map(|chunk| (chunk, chunks)))
        };
        Ok(MessageBody::Stream(futures::stream::try_unfold(chunks.boxed(), read_chunk).boxed(), length))
    }

    /// A streamed response keeps `body_guard`, because it can depend on the request's body. No `Bytes` may own that
    /// guard: h2 drops them while it holds the lock that dropping a request's body takes.
    fn convert_response(
        &self,
        WorkerResponse { status, status_text, headers, body }: WorkerResponse,
        RequestProperties { is_head, version, upgrade }: RequestProperties,
        active_request: ActiveRequest,
        body_guard: Option<Arc<BodyGuard>>,
    ) -> Result<Response, StatusCode> {
        let mut response = Response::new(Body::empty());
        // A subclass of `Response` can report any status.
        let statuses = if matches!(body, MessageBody::WebSocket(_)) { 101..=101 } else { 200..=599 };
        *response.status_mut() = (status.try_into().ok().filter(|_| statuses.contains(&status)))
            .ok_or_else(|| reject_response(&format!("its status is {status}")))?;
        if headers.len() > MAX_RESPONSE_HEADER_COUNT {
            return Err(reject_response(&format!("it has more than {MAX_RESPONSE_HEADER_COUNT} headers")));
        }
        if let Ok(reason) = ReasonPhrase::try_from(status_text)
            && !reason.as_bytes().is_empty()
        {
            response.extensions_mut().insert(reason);
        }
        for (name, value) in headers {
            let describes_omitted_body = is_head && name == "content-length" && value.parse::<u64>().is_ok();
            if CONNECTION_HEADERS.contains(&name.as_str()) && !describes_omitted_body {
                continue;
            }
            let header =
                HeaderName::try_from(&name).ok().zip(HeaderValue::from_maybe_shared(Bytes::from(value)).ok());
            let appended =
                header.and_then(|(name, value)| response.headers_mut().try_append(name, value).ok());
            appended.ok_or_else(|| reject_response(&format!("the header {name} is invalid")))?;
        }
        match body {
            MessageBody::Empty => {}
            MessageBody::Bytes(bytes) if is_head => {
                response.headers_mut().entry(header::CONTENT_LENGTH).or_insert(bytes.len().into());
            }
            MessageBody::Bytes(bytes) => {
                *response.body_mut() = Body::from(self.charge_output(bytes, active_request)?)
            }
            MessageBody::Stream(chunks, length) => {
                if let Some(length) = length {
                    response.headers_mut().entry(header::CONTENT_LENGTH).or_insert(length.into());
                }
                if version == Version::HTTP_10 && length.is_none() {
                    active_request.client.has_unframed_response.store(true, Ordering::Relaxed);
                }
                if !is_head {
                    // An error discards what hyper has buffered, so it must first flush the head and the earlier chunks.
                    let chunks =
                        chunks.or_else(|error| tokio::task::yield_now().map(|()| Err::<Bytes, _>(error)));
                    *response.body_mut() = Body::from_stream(chunks.map_ok(move |chunk| {
                        _ = &body_guard;
                        active_request.track_output(chunk)
                    }));
                }
            }
            MessageBody::WebSocket(connection) => {
                let upgrade = upgrade
                    .ok_or_else(|| reject_response("it has a webSocket, but the request is no upgrade"))?;
                let permit =
                    self.node.connection_limits.admit_web_socket().map_err(|error| select_status(&error))?;
                let (node, permit) = (self.node.clone(), permit.with_attachment(active_request));
                let token_end = None::<std::future::Pending<_>>;
                return Ok(match upgrade {
                    Upgrade::Http1(upgrade, key) => {
                        let stream = upgrade.map(|result| result.ok().map(TokioIo::new));
                        spawn_web_socket(node, stream, *connection, permit, token_end);
                        (create_upgrade_headers(&key), response).into_response()
                    }
                    Upgrade::Http2(receiver) => {
                        spawn_web_socket(node, receiver.receive_tunnel(), *connection, permit, token_end);
                        (StatusCode::OK, response).into_response()
                    }
                });
            }
        }
        Ok(response)
    }

    /// Counts a large body in the node's request share until it is sent.
    fn charge_output(&self, bytes: Bytes, request: ActiveRequest) -> Result<Bytes, StatusCode> {
        let is_small = bytes.len() as u64 <= MAX_BUFFERED_BODY_BYTES;
        if is_small && request.stream_share.is_none() {
            return Ok(bytes);
        }
        let mut charge = self.node.memory.charge_bytes(0);
        if !is_small && !charge.try_add_public_bytes(bytes.len()) {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        let bytes = request.track_output(bytes);
        Ok(Bytes::from_owner(UnsentBody { bytes, _charge: charge, _request: request }))
    }
}

fn reject_response(reason: &str) -> StatusCode {
    let (class, name) = (pindb_runtime::WORKER_CLASS, "fetch");
    tracing::error!(target: "pindb::application", class, name, "cannot send the response, because {reason}");
    StatusCode::INTERNAL_SERVER_ERROR
}

/// Presents an HTTP/2 handshake (RFC 8441) as one of HTTP/1.1, which is what applications test for.
fn take_upgrade(parts: &mut Parts) -> Result<Option<Upgrade>, StatusCode> {
    let Parts { method, headers, extensions, .. } = parts;
    let is_http2 = extensions.get::<Protocol>().is_some_and(|protocol| protocol.as_str() == "websocket");
    if is_http2 {
        *method = Method::GET;
    } else if !headers
        .get(header::UPGRADE)
        .is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"websocket"))
    {
        return Ok(None);
    }
    headers.insert(header::UPGRADE, HeaderValue::from_static("websocket"));
    let is_valid = *method == Method::GET
        && headers.get(header::SEC_WEBSOCKET_VERSION).is_some_and(|version| version == "13");
    let upgrade = match headers.get(header::SEC_WEBSOCKET_KEY) {
        _ if is_http2 => extensions.remove().map(Upgrade::Http2),
        key => extensions.remove().zip(key.cloned()).map(|(upgrade, key)| Upgrade::Http1(upgrade, key)),
    };
    upgrade.filter(|_| is_valid).ok_or(StatusCode::BAD_REQUEST).map(Some)
}

/// HTTP/2 splits the `Cookie` header, whose parts must be joined with a semicolon and not with a comma.
fn list_headers(headers: &HeaderMap) -> Vec<(String, String)> {
    let join_values = |name: &HeaderName| {
        let values = Vec::from_iter(
            headers.get_all(name).iter().map(|value| String::from_utf8_lossy(value.as_bytes())),
        );
        (name.as_str().to_owned(), values.join(if name == header::COOKIE { "; " } else { ", " }))
    };
    headers.keys().map(join_values).collect()
}
