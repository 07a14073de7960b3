//! Outgoing HTTP requests.

use std::error::Error;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_compression::tokio::bufread::{BrotliDecoder, GzipDecoder};
use futures::{StreamExt, TryStreamExt};
use pindb_executor::DESCRIPTOR_BUDGET;
use pindb_runtime::{BodyError, BodyStream, Span, SpanKind, SpanOutcome, TraceContext, TransferMemory};
use reqwest::header::{CONTENT_ENCODING, CONTENT_LENGTH, HeaderMap, TRANSFER_ENCODING};
use reqwest::redirect::Policy;
use rquickjs::{Array, Ctx, IntoJs, Object, Value};
use tokio::io::AsyncRead;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tokio_util::io::{ReaderStream, StreamReader};

use self::destinations::DestinationFilter;
use self::pool_quota::{IDLE_TIMEOUT, PoolQuota, PoolReservation};
use self::streamed_response::{ChunkForwarder, OpenResponses, ResponseCounter, STREAM_WINDOW_BYTES};
use super::body::{BodySource, HostBody};
use super::scope::{count_outgoing_message, with_turn};
use super::tasks::{TaskError, TaskKind, start_task};
use super::{HostObject, copy_strings};
use crate::JavaScriptConfig;

mod destinations;
mod pool_quota;
mod redirects;
mod streamed_response;

/// Large, so that unread responses do not block the others of an HTTP/2 connection.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
/// The memory of a request in progress, beyond its URL, headers and body.
const REQUEST_OVERHEAD_BYTES: usize = 12 << 10;
/// A response that declares at most this length arrives with its body, so that reading the body ends no turn.
const MAX_BUFFERED_BYTES: u64 = 1 << 20;
const DECODED_CHUNK_BYTES: usize = 32 << 10;

struct FetchRequest {
    method: String,
    url: String,
    /// Each item is a name and a value.
    headers: Vec<Vec<String>>,
    body: HostBody,
    /// The length of a streamed `body`, if it is known.
    length: Option<u64>,
    /// Whether the application has given `body` as a stream, although it may be buffered.
    is_body_from_stream: bool,
    follows_redirects: bool,
    /// Whether the response's body stays encoded.
    keeps_encoding: bool,
}

impl FetchRequest {
    /// Also replaces the `traceparent` header. The span omits the URL's path and query, which may hold secrets.
    fn start_span(&mut self, parent: TraceContext, class: &str) -> Option<Span> {
        let span = Span::start(Some(parent), SpanKind::Client, class, format_args!("fetch"));
        let traceparent = span.as_ref().map_or(parent, Span::get_context).to_string();
        self.headers
            .retain(|header| header.first().is_none_or(|name| !name.eq_ignore_ascii_case("traceparent")));
        self.headers.push(vec!["traceparent".into(), traceparent]);
        let (span, url) = (span?, reqwest::Url::parse(&self.url).ok()?);
        let span = span.with_http_method(&self.method).with_text("server.address", url.host_str()?);
        Some(span.with_integer("server.port", url.port_or_known_default()?))
    }
}

struct FetchResponse {
    url: reqwest::Url,
    status: reqwest::StatusCode,
    headers: HeaderMap,
    length: Option<u64>,
    body: ResponseBody,
}

enum ResponseBody {
    Buffered(HostBody),
    Streamed(BodySource),
}

/// What a request holds for as long as it uses its connection.
type ConnectionPermits = (Vec<OwnedSemaphorePermit>, Option<PoolReservation>);

pub(crate) struct FetchClient {
    /// By whether they follow redirects, and then by whether they keep idle connections. Each is created on first use.
    clients: [[OnceLock<reqwest::Client>; 2]; 2],
    pool_quota: Arc<PoolQuota>,
    timeout: Duration,
    max_response_mib: usize,
    filter: DestinationFilter,
}

pub(super) fn install_functions<'js>(
    host: &HostObject<'js>,
    client: Arc<FetchClient>,
) -> rquickjs::Result<()> {
    host.define("getStatusText", |status: u16| {
        reqwest::StatusCode::from_u16(status)
            .ok()
            .and_then(|status| status.canonical_reason())
            .unwrap_or_default()
    })?;
    let open_responses = OpenResponses::default();
    host.define("startFetch", move |ctx: Ctx<'js>, message: Object<'js>, follows_redirects: bool| {
        let counter = open_responses.create_counter(&ctx);
        let (method, url): (String, String) = (message.get("method")?, message.get("url")?);
        let mut byte_count = url.len();
        let headers: Vec<Array<'js>> = message.get("headers")?;
        let headers = headers.iter().map(|header| copy_strings(header, &mut byte_count));
        let headers = headers.collect::<rquickjs::Result<_>>()?;
        let (body, length) = (message.get("body")?, message.get("length")?);
        let (is_body_from_stream, keeps_encoding) =
            (message.get("isBodyFromStream")?, message.get("keepsEncoding")?);
        if let HostBody::Bytes(bytes) = &body {
            byte_count += bytes.len();
        }
        count_outgoing_message(&ctx, byte_count);
        let kind = if matches!(method.as_str(), "GET" | "HEAD") { TaskKind::Read } else { TaskKind::Effect };
        let mut memory = with_turn(&ctx, |turn| Ok(turn.create_transfer_memory()))?;
        let request = (memory.reserve_bytes(REQUEST_OVERHEAD_BYTES + byte_count))
            .map(|()| FetchRequest {
                method,
                url,
                headers,
                body,
                length,
                is_body_from_stream,
                follows_redirects,
                keeps_encoding,
            })
            .map_err(|error| TaskError::from_refusal("the request was not sent", &error));
        let trace =
            with_turn(&ctx, |turn| Ok(turn.get_trace().map(|parent| (parent, turn.get_key().clone()))))?;
        let client = client.clone();
        start_task(&ctx, kind, async move {
            let result = async {
                let mut request = request?;
                let span = trace.and_then(|(parent, key)| request.start_span(parent, key.class()));
                let result = client.send_request(request, memory, counter).await;
                match (span, &result) {
                    (Some(span), Ok(response)) => span.end_with_http_status(response.status.as_u16()),
                    (Some(span), Err(_)) => span.end(SpanOutcome::Failed("fetch_failed")),
                    (None, _) => {}
                }
                result
            }
            .await;
            result.map_err(|error| TaskError { message: format!("fetch failed: {}", error.message), ..error })
        })
    })
}

impl FetchClient {
    pub fn new(config: &JavaScriptConfig) -> Self {
        Self {
            clients: Default::default(),
            pool_quota: PoolQuota::from_config(config),
            timeout: Duration::from_millis(config.fetch_timeout_ms),
            max_response_mib: config.max_fetch_response_mib,
            filter: DestinationFilter { allows_link_local: config.fetch_allows_link_local },
        }
    }

    /// A failure is not cached, because its cause, such as a lack of file descriptors, may end.
    fn get_client(&self, follows_redirects: bool, is_pooled: bool) -> reqwest::Result<&reqwest::Client> {
        let cached_client = &self.clients[usize::from(follows_redirects)][usize::from(is_pooled)];
        if let Some(client) = cached_client.get() {
            return Ok(client);
        }
        let policy = if follows_redirects {
            redirects::extend_policy(
                self.filter.create_redirect_policy(),
                is_pooled.then(|| self.pool_quota.clone()),
            )
        } else {
            Policy::none()
        };
        let builder = reqwest::Client::builder()
            .redirect(policy)
            .referer(false)
            .dns_resolver(self.filter)
            .pool_max_idle_per_host(if is_pooled { self.pool_quota.max_count_per_server } else { 0 })
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let client = builder.user_agent("pindb").build()?;
        Ok(cached_client.get_or_init(|| client))
    }

    async fn send_request(
        &self,
        request: FetchRequest,
        memory: TransferMemory,
        counter: ResponseCounter,
    ) -> Result<FetchResponse, TaskError> {
        let method = request.method.parse().map_err(|error| describe_causes(&error))?;
        let url = reqwest::Url::parse(&request.url).map_err(|error| describe_causes(&error))?;
        self.filter.check_url(&url).map_err(str::to_owned)?;
        let permits = DESCRIPTOR_BUDGET.try_admit_fetch(memory.belongs_to_worker()).ok_or_else(|| TaskError {
            message: "the request was not sent, because fetch has used its share of the node's file descriptors".into(),
            is_overloaded: true,
        })?;
        let reservation = self.pool_quota.try_reserve_connection(&url);
        let client = (self.get_client(request.follows_redirects, reservation.is_some()))
            .map_err(|error| describe_causes(&error))?;
        let mut builder = client.request(method, url);
        for header in request.headers {
            // The body alone determines the framing.
            if let [name, value] = header.as_slice()
                && CONTENT_LENGTH != name.as_str()
                && TRANSFER_ENCODING != name.as_str()
            {
                builder = builder.header(name, value.as_bytes());
            }
        }
        let expects_body = matches!(request.method.as_str(), "POST" | "PUT" | "PATCH");
        let is_streamed = matches!(request.body, HostBody::Stream(_));
        builder = match (request.body, request.length) {
            (HostBody::Empty, _) if expects_body => builder.header(CONTENT_LENGTH, 0),
            (HostBody::Empty, _) => builder,
            (HostBody::Bytes(bytes), _) if bytes.is_empty() => builder.header(CONTENT_LENGTH, 0),
            (HostBody::Bytes(bytes), _) => builder.body(bytes),
            (HostBody::Stream(stream), None) => builder.body(reqwest::Body::wrap_stream(stream)),
            (HostBody::Stream(stream), Some(length)) => {
                builder.header(CONTENT_LENGTH, length).body(reqwest::Body::wrap_stream(stream))
            }
        };
        let receive_response = async {
            let posts_stream = request.is_body_from_stream && request.method == "POST";
            let (response, reservation) = redirects::send_request(builder, posts_stream, reservation)
                .await
                .map_err(describe_failure)?;
            if request.follows_redirects {
                redirects::check_final_response(&response, is_streamed).map_err(str::to_owned)?;
            }
            self.receive_response(response, request.keeps_encoding, memory, (permits, reservation), counter)
                .await
        };
        timeout(self.timeout, receive_response).await.map_err(|_| create_timeout_error(self.timeout))?
    }

    async fn receive_response(
        &self,
        mut response: reqwest::Response,
        keeps_encoding: bool,
        memory: TransferMemory,
        permits: ConnectionPermits,
        counter: ResponseCounter,
    ) -> Result<FetchResponse, TaskError> {
        let (url, status, length) = (response.url().clone(), response.status(), response.content_length());
        let mut headers = std::mem::take(response.headers_mut());
        let mut chunks = response.bytes_stream().map(|chunk| chunk.map_err(describe_failure)).boxed();
        if !keeps_encoding && length != Some(0) && status != reqwest::StatusCode::PARTIAL_CONTENT {
            chunks = decode_content(&mut headers, chunks);
        }
        let limit = ("javascript.max_fetch_response_mib", self.max_response_mib);
        let body = if length.is_some_and(|length| length <= MAX_BUFFERED_BYTES) {
            ResponseBody::Buffered(BodySource::read_to_end(chunks, memory, limit).await?)
        } else {
            let forwarder = ChunkForwarder {
                chunk_timeout: self.timeout,
                buffer_memory: memory.create_sibling(),
                _permits: permits,
            };
            let stream = forwarder.start(chunks, length.is_some(), counter)?;
            ResponseBody::Streamed(BodySource { stream, memory: Some(memory), limit: Some(limit) })
        };
        let length = length.filter(|_| headers.contains_key(CONTENT_LENGTH));
        Ok(FetchResponse { url, status, headers, length, body })
    }
}

/// Decodes gzip and Brotli, and then removes the headers that describe the encoded body.
fn decode_content(headers: &mut HeaderMap, chunks: BodyStream) -> BodyStream {
    let create_reader = |chunks: BodyStream| StreamReader::new(chunks.map_err(std::io::Error::other));
    let encoding = headers.get(CONTENT_ENCODING).map(|value| value.as_bytes().to_ascii_lowercase());
    let decoder: Box<dyn AsyncRead + Send + Unpin> = match encoding.as_deref() {
        Some(b"br") => Box::new(BrotliDecoder::new(create_reader(chunks))),
        Some(b"gzip") => {
            let mut decoder = GzipDecoder::new(create_reader(chunks));
            decoder.multiple_members(true);
            Box::new(decoder)
        }
        _ => return chunks,
    };
    headers.remove(CONTENT_ENCODING);
    headers.remove(CONTENT_LENGTH);
    let chunks = ReaderStream::with_capacity(decoder, DECODED_CHUNK_BYTES);
    chunks.map_err(|error| BodyError::new(format!("cannot decode the response: {error}"))).boxed()
}

fn create_timeout_error(timeout: Duration) -> BodyError {
    BodyError::new(format!("the operation timed out (javascript.fetch_timeout_ms = {})", timeout.as_millis()))
}

/// A URL may hold a secret, and the message may reach a client.
fn describe_failure(error: reqwest::Error) -> BodyError {
    BodyError::new(describe_causes(&error.without_url()))
}

fn describe_causes(error: &(dyn Error + 'static)) -> String {
    std::iter::successors(Some(error), |error| (*error).source())
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(": ")
}

/// Converts to the argument of `unpackResponse` in `builtins/http.ts`.
impl<'js> IntoJs<'js> for FetchResponse {
    fn into_js(self, ctx: &Ctx<'js>) -> rquickjs::Result<Value<'js>> {
        // A value that is not UTF-8 is read as Latin-1.
        let decode_value = |bytes: &[u8]| {
            str::from_utf8(bytes)
                .map_or_else(|_| encoding_rs::mem::decode_latin1(bytes).into_owned(), str::to_owned)
        };
        let headers =
            (self.headers.iter()).map(|(name, value)| vec![name.to_string(), decode_value(value.as_bytes())]);
        let object = Object::new(ctx.clone())?;
        object.set("url", self.url.as_str())?;
        object.set("status", self.status.as_u16())?;
        object.set("statusText", self.status.canonical_reason())?;
        object.set("headers", headers.collect::<Vec<_>>())?;
        object.set("length", self.length)?;
        match self.body {
            ResponseBody::Buffered(body) => object.set("body", body)?,
            ResponseBody::Streamed(source) => object.set("body", source)?,
        }
        Ok(object.into_value())
    }
}
