//! Outgoing HTTP requests.

use std::error::Error;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pindb_executor::APPLICATION_RESOLVER;
use pindb_runtime::{CallError, TaskOutput, TransferMemory};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use reqwest::redirect::Policy;
use rquickjs::{Array, Ctx, IntoJs, Object, TypedArray, Value};

use super::scope::{count_outgoing_message, with_turn};
use super::{HostObject, copy_bytes, copy_strings};
use crate::JavaScriptConfig;

const MAX_REDIRECT_COUNT: usize = 20;
/// The memory of a request in progress, beyond its URL, headers and body.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;

pub(crate) type FetchOutput = Result<FetchResponse, FetchError>;

pub(crate) struct FetchError {
    pub reason: String,
    /// Whether the node's request share had no space for the request or the response.
    pub is_overloaded: bool,
}

impl FetchError {
    fn from_refusal(effect: &str, refusal: &CallError) -> Self {
        Self { reason: format!("{effect}, because {}", refusal.message), is_overloaded: true }
    }
}

impl From<String> for FetchError {
    fn from(reason: String) -> Self {
        Self { reason, is_overloaded: false }
    }
}

struct FetchRequest {
    method: String,
    url: String,
    /// Each item is a name and a value.
    headers: Vec<Vec<String>>,
    body: Option<Vec<u8>>,
    follows_redirects: bool,
}

pub(crate) struct FetchResponse {
    head: reqwest::Response,
    body: Vec<u8>,
    /// Counts the request and `body` until the response is in the isolate's heap.
    _memory: TransferMemory,
}

pub(crate) struct FetchClient {
    /// The clients that do not and that do follow redirects. Each is created on first use.
    clients: [OnceLock<reqwest::Client>; 2],
    timeout: Duration,
    max_response_mib: usize,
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
    host.define(
        "startFetch",
        move |ctx: Ctx<'js>,
              method: String,
              url: String,
              headers: Vec<Array<'js>>,
              body: Option<TypedArray<'js, u8>>,
              follows_redirects: bool| {
            let mut byte_count = url.len();
            let headers = headers.iter().map(|header| copy_strings(header, &mut byte_count));
            let headers = headers.collect::<rquickjs::Result<_>>()?;
            byte_count += body.as_ref().map_or(0, TypedArray::len);
            count_outgoing_message(byte_count);
            let is_read = matches!(method.as_str(), "GET" | "HEAD");
            let mut memory = with_turn(&ctx, |turn| Ok(turn.create_transfer_memory()))?;
            let request = (memory.reserve_bytes(REQUEST_OVERHEAD_BYTES + byte_count))
                .map(|()| FetchRequest {
                    method,
                    url,
                    headers,
                    body: body.as_ref().map(copy_bytes),
                    follows_redirects,
                })
                .map_err(|error| FetchError::from_refusal("the request was not sent", &error));
            let client = client.clone();
            let output = async move { client.send_request(request?, memory).await };
            let task = Box::pin(async move { Box::<FetchOutput>::new(output.await) as TaskOutput });
            with_turn(&ctx, |turn| {
                Ok(if is_read { turn.start_read_task(task) } else { turn.start_task(task) }?.0)
            })
        },
    )
}

struct FetchResolver;

impl Resolve for FetchResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            Ok(Box::new(APPLICATION_RESOLVER.resolve_host(name.as_str()).await?.into_iter()) as Addrs)
        })
    }
}

impl FetchClient {
    pub fn new(config: &JavaScriptConfig) -> Self {
        Self {
            clients: Default::default(),
            timeout: Duration::from_millis(config.fetch_timeout_ms),
            max_response_mib: config.max_fetch_response_mib,
        }
    }

    /// A failure is not cached, because its cause, such as a lack of file descriptors, may end.
    fn get_client(&self, follows_redirects: bool) -> reqwest::Result<&reqwest::Client> {
        let cached_client = &self.clients[usize::from(follows_redirects)];
        if let Some(client) = cached_client.get() {
            return Ok(client);
        }
        let policy = if follows_redirects { Policy::limited(MAX_REDIRECT_COUNT) } else { Policy::none() };
        let builder = reqwest::Client::builder().redirect(policy).referer(false).dns_resolver(FetchResolver);
        let client = builder.timeout(self.timeout).user_agent("pindb").build()?;
        Ok(cached_client.get_or_init(|| client))
    }

    async fn send_request(&self, request: FetchRequest, mut memory: TransferMemory) -> FetchOutput {
        let client = self.get_client(request.follows_redirects).map_err(|error| describe_causes(&error))?;
        let method = request.method.parse().map_err(|error| describe_causes(&error))?;
        let mut builder = client.request(method, request.url);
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
        if request.body.as_ref().map_or(expects_body, Vec::is_empty) {
            builder = builder.header(CONTENT_LENGTH, 0);
        }
        if let Some(body) = request.body {
            builder = builder.body(body);
        }

        // A URL may hold a secret, and the message may reach a client.
        let describe_failure = |error: reqwest::Error| describe_causes(&error.without_url());
        let mut head = builder.send().await.map_err(describe_failure)?;
        let mut body = Vec::new();
        while let Some(chunk) = head.chunk().await.map_err(describe_failure)? {
            if body.len() + chunk.len() > self.max_response_mib.saturating_mul(1 << 20) {
                return Err(format!(
                    "the response exceeds javascript.max_fetch_response_mib = {}",
                    self.max_response_mib
                )
                .into());
            }
            // Transfers that waited for memory with a part of their bodies could block each other.
            (memory.reserve_bytes(chunk.len()))
                .map_err(|error| FetchError::from_refusal("the response was dropped", &error))?;
            body.extend_from_slice(&chunk);
        }
        Ok(FetchResponse { head, body, _memory: memory })
    }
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
        let headers = (self.head.headers().iter())
            .map(|(name, value)| vec![name.to_string(), decode_value(value.as_bytes())]);
        let object = Object::new(ctx.clone())?;
        object.set("url", self.head.url().as_str())?;
        object.set("status", self.head.status().as_u16())?;
        object.set("statusText", self.head.status().canonical_reason())?;
        object.set("headers", headers.collect::<Vec<_>>())?;
        object.set("body", TypedArray::<u8>::new_copy(ctx.clone(), self.body)?)?;
        Ok(object.into_value())
    }
}
