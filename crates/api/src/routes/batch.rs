//! `POST /v1/batch`: many calls in one request. Each is routed, admitted and answered like a request of its own.

use std::convert::Infallible;
use std::io::Write;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{Extensions, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hyper::body::Frame;
use pindb_cluster::Route;
use pindb_flow_control::MemoryCharge;
use pindb_protocol::EntityKey;
use pindb_runtime::{ErrorCode, TraceParent};
use tokio::task::unconstrained;

use self::parser::{BatchCall, parse_calls};
use super::error::{ApiError, ApiResult};
use super::execution::{PreparedRequest, is_logged};
use super::extractors::{Caller, ClientId, EntityTarget};
use super::headers::{CallHeader, CallHeaders, UNBUFFERED_HEADERS, limit_timeout_ms};
use super::request_body::RequestBody;
use super::startup_wait::{StartupDelay, create_startup_error};
use crate::Scope;
use crate::call_router::{BatchOrder, BatchPosition};
use crate::draining_body::ClientBody;
use crate::http_server::{ReadDelay, UnpacedBody};
use crate::node::Node;
use crate::request_log::{RequestIdentity, RequestTimings};

mod parser;

pub(crate) const BATCH_PATH: &str = "/v1/batch";
/// A frame starts with this much capacity for each waiting call, which a typical line fits.
const LINE_BYTES: usize = 128;
const MAX_INITIAL_FRAME_BYTES: usize = 4 << 10;
/// A frame ends once it has this much, because its bytes are charged only when the server has taken it.
const MAX_FRAME_BYTES: usize = 256 << 10;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new().route("/v1/batch", post(call_batch_through_router))
}

async fn call_batch_through_router(State(node): State<Arc<Node>>, request: Request) -> ApiResult<Response> {
    let client_id = request.extensions().get().copied().unwrap_or_default();
    let identity = request.extensions().get().cloned().expect("the server identifies each request");
    let StartupDelay(startup_delay) = request.extensions().get().copied().unwrap_or_default();
    let caller = Caller::authenticate(request.headers(), &node)?;
    let batch = Batch::new(
        &node,
        caller,
        client_id,
        identity,
        &CallHeaders::collect(request.headers()),
        request.extensions(),
    )?;
    Ok(call_batch(Batch { startup_delay, ..batch }, request.into_body()).await)
}

/// What the calls of a batch share.
pub(crate) struct Batch {
    node: Arc<Node>,
    /// The token and the headers.
    template: EntityTarget<()>,
    identity: RequestIdentity,
    startup_delay: Duration,
    read_delay: ReadDelay,
    allows_line_parts: bool,
}

struct Answer {
    index: usize,
    /// Absent if the call was refused before it was routed.
    execution: Option<Execution>,
    result: ApiResult<pindb_runtime::Response>,
}

struct Execution {
    key: EntityKey,
    timings: RequestTimings,
}

/// It needs no router, so the server can call it directly.
pub(crate) fn call_batch(batch: Batch, mut body: impl ClientBody) -> BoxFuture<'static, Response> {
    Box::pin(async move {
        let node = &batch.node;
        let RequestBody { bytes: body, delay } = match RequestBody::read(&mut body, node).await {
            Ok(body) => body,
            Err(error) => return error.into_response(),
        };
        let calls = match parse_calls(&body) {
            Ok(calls) => calls,
            Err(error) => return error.into_response(),
        };
        let order = BatchOrder::new(node.context.environment.generate_random(), calls.len());
        let start_call = |(index, call)| {
            let call = batch.prepare_call(call, &body, delay);
            // A stale read may precede any call.
            let ordered_call = call.as_ref().ok().filter(|call| !call.has_staleness_bound);
            let position = ordered_call.map(|call| order.add_call(&call.request.key));
            run_call(node.clone(), index, call, position)
        };
        // The set first polls its futures in this order, and a call's first poll queues it at its entity.
        let calls: FuturesUnordered<_> = calls.into_iter().enumerate().map(start_call).collect();
        // Any call's arguments keep the whole body alive.
        let _charge = node.memory.charge_bytes(body.len());
        let mut answers = AnswerStream { batch, calls, first_frame: None, must_yield: false, _charge };
        // The head waits for the first answers, so that both share a write.
        let first_frame = std::future::poll_fn(|context| answers.poll_lines(context)).await;
        let mut response = if answers.calls.is_empty() {
            Response::new(Body::from(first_frame))
        } else {
            let unpaced_body = UnpacedBody { allows_line_parts: answers.batch.allows_line_parts };
            let mut response =
                Response::new(Body::new(AnswerStream { first_frame: Some(first_frame), ..answers }));
            response.headers_mut().extend(UNBUFFERED_HEADERS);
            response.extensions_mut().insert(unpaced_body);
            response
        };
        response
            .headers_mut()
            .insert(header::CONTENT_TYPE, const { HeaderValue::from_static("application/x-ndjson") });
        response
    })
}

#[expect(clippy::manual_async_fn, reason = "the future of an `async fn` would have two copies of `call`")]
fn run_call(
    node: Arc<Node>,
    index: usize,
    mut call: ApiResult<PreparedRequest>,
    position: Option<BatchPosition>,
) -> impl Future<Output = Answer> {
    async move {
        match call {
            Ok(ref mut call) => {
                let (result, timings) = call.execute(&node, position).await;
                Answer {
                    index,
                    execution: Some(Execution { key: call.request.key.clone(), timings }),
                    result,
                }
            }
            Err(error) => Answer { index, execution: None, result: Err(error) },
        }
    }
}

impl Batch {
    /// The result refers to no header, and so keeps no read buffer alive.
    pub fn new(
        node: &Arc<Node>,
        caller: Caller,
        client_id: ClientId,
        identity: RequestIdentity,
        headers: &CallHeaders,
        extensions: &Extensions,
    ) -> ApiResult<Self> {
        let mut template = EntityTarget::from_headers(caller, headers)?;
        template.permissions.require_scope(Scope::Call)?;
        if template.idempotency_key.is_some() {
            let message = "a batch takes no idempotency-key header; give each call an idempotency_key";
            return Err(ApiError::new(ErrorCode::BadRequest, message));
        }
        template.client_id = client_id;
        let read_delay = extensions.get().copied().unwrap_or_default();
        let allows_line_parts = headers.get(CallHeader::LineParts).parse_flag()?;
        Ok(Self {
            node: node.clone(),
            template,
            identity,
            startup_delay: Duration::ZERO,
            read_delay,
            allows_line_parts,
        })
    }

    /// `call` borrows from `body`.
    fn prepare_call(
        &self,
        call: ApiResult<BatchCall>,
        body: &Bytes,
        body_delay: ReadDelay,
    ) -> ApiResult<PreparedRequest> {
        let call = call?;
        let key = EntityKey::new(&call.class, &call.name)
            .map_err(|error| ApiError::new(ErrorCode::BadRequest, error.to_string()))?;
        let mut target = self.template.select_entity(key)?;
        target.idempotency_key = call.idempotency_key;
        target.max_staleness_ms = call.max_staleness_ms.or(target.max_staleness_ms);
        target.min_sequence = call.min_sequence.or(target.min_sequence);
        target.is_read_only |= call.read_only.unwrap_or(false) || call.max_staleness_ms.is_some();
        target.is_quorum_read |= call.quorum_read.unwrap_or(false);
        if let Some(traceparent) = &call.traceparent {
            target.trace_parent = TraceParent::from_header(|| Some(traceparent));
        }
        // The header's timeout has been shortened already.
        if let Some(timeout_ms) = call.timeout_ms {
            let delay_ms = self.startup_delay.as_millis() as u64;
            let remaining_ms @ 1.. = limit_timeout_ms(timeout_ms).saturating_sub(delay_ms) else {
                return Err(target.include_earlier_requests(create_startup_error()).into());
            };
            target.timeout_ms = Some(self.read_delay.shorten_timeout_ms(remaining_ms)?);
        }
        let arguments = call.arguments.map(|json| body.slice_ref(json.into_text().as_bytes()));
        let mut call = target.into_call(call.method, arguments.unwrap_or_default())?;
        body_delay.apply_to_call(&mut call.request, &self.node)?;
        Ok(call)
    }

    fn write_line(&self, frame: &mut Vec<u8>, answer: &Answer) -> std::io::Result<()> {
        frame.extend_from_slice(b"{\"index\":");
        frame.extend_from_slice(itoa::Buffer::new().format(answer.index).as_bytes());
        // A call that has run on this node's replica needs no other route.
        if let Some(Execution { key, timings }) = &answer.execution
            && !(timings.is_local && answer.result.is_ok())
            && let Route::Remote { url, .. } = self.node.cluster.get_route(key)
        {
            frame.extend_from_slice(b",\"owner_url\":");
            serde_json::to_writer(&mut *frame, &*url)?;
        }
        let value_start = frame.len();
        match &answer.result {
            Ok(response) => {
                frame.reserve(response.body.len() + LINE_BYTES);
                frame.extend_from_slice(b",\"result\":");
                frame.extend_from_slice(&response.body);
                frame.extend_from_slice(b",\"sequence\":");
                frame.extend_from_slice(itoa::Buffer::new().format(response.sequence.0).as_bytes());
            }
            Err(error) => {
                frame.extend_from_slice(b",\"error\":");
                error.write_batch_error(frame);
            }
        }
        // A Rust entity can return JSON with line breaks, which are white space there.
        if frame[value_start..].contains(&b'\n') {
            frame[value_start..].iter_mut().filter(|byte| **byte == b'\n').for_each(|byte| *byte = b' ');
        }
        if let Some(execution) = answer.execution.as_ref().filter(|_| self.template.is_timing_requested) {
            write!(frame, ",\"server_timing\":\"{}\"", execution.timings.format_phases())?;
        }
        frame.write_all(b"}\n")
    }

    fn log_call(&self, answer: &Answer) {
        let Some(Execution { key, timings }) = &answer.execution else { return };
        let error = answer.result.as_ref().err();
        let status = error.map(ApiError::get_status).unwrap_or_default();
        if is_logged(&self.node, status, timings) {
            let path = format_args!("{BATCH_PATH}[{}] {key}", answer.index);
            self.identity.write_log_line(&path, status, error.map(|error| &error.error), Some(*timings));
        }
    }
}

/// The response's body. Dropping it abandons the calls that have no answer.
struct AnswerStream<Call> {
    batch: Batch,
    calls: FuturesUnordered<Call>,
    first_frame: Option<Bytes>,
    /// Set after a full frame, so that the connection can write it.
    must_yield: bool,
    _charge: MemoryCharge,
}

impl<Call: Future<Output = Answer>> AnswerStream<Call> {
    /// Returns the lines of the answers that are ready. They are empty only if no call is left.
    fn poll_lines(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        if std::mem::take(&mut self.must_yield) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut frame = Vec::new();
        // An exhausted tokio budget could postpone a call that precedes another one.
        while let Poll::Ready(Some(answer)) = unconstrained(self.calls.next()).poll_unpin(context) {
            if frame.is_empty() {
                frame.reserve(MAX_INITIAL_FRAME_BYTES.min((self.calls.len() + 1) * LINE_BYTES));
            }
            self.batch.write_line(&mut frame, &answer).expect("writing to a Vec cannot fail");
            self.batch.log_call(&answer);
            if frame.len() >= MAX_FRAME_BYTES {
                frame.shrink_to_fit();
                self.must_yield = true;
                break;
            }
        }
        if frame.is_empty() && !self.calls.is_empty() { Poll::Pending } else { Poll::Ready(frame.into()) }
    }
}

impl<Call: Future<Output = Answer>> hyper::body::Body for AnswerStream<Call> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let lines = self.first_frame.take().map_or_else(|| self.poll_lines(context), Poll::Ready);
        lines.map(|lines| (!lines.is_empty()).then(|| Ok(Frame::data(lines))))
    }

    fn is_end_stream(&self) -> bool {
        self.first_frame.is_none() && self.calls.is_empty()
    }
}
