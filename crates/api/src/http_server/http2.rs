//! Serves an HTTP/2 connection and all of its requests in one task.
//!
//! A request needs no task of its own, and the responses that are ready together share one write.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::{HeaderName, HeaderValue, Method, Request, StatusCode, header};
use axum::response::Response;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use h2::ext::Protocol;
use h2::server::SendResponse;
use h2::{Ping, PingPong, Reason, RecvStream, SendStream};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use pindb_executor::SLICE_DURATION;
use pindb_flow_control::MemoryBudget;
use pindb_runtime::{CallError, ErrorCode};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

use self::exchanges::Exchanges;
use self::read_lag::{CallIdentity, CatchUpQueue, ReadLag};
use super::admission::{Account, is_repeatable};
use super::connection::Connection;
use super::{
    Closure, HttpServer, MAX_HEADER_BYTES, SHORT_IDLE_TIMEOUT, UnpacedBody, create_memory_refusal,
    get_buffered_bytes,
};
use crate::draining_body::DrainingBody;
use crate::request_log::{REQUEST_ID, RequestIdentity};
use crate::routes::{ApiError, CallHeaders, count_error};

mod exchanges;
mod extended_connect;
mod read_lag;

/// A client that runs out of streams queues requests where their delay is invisible, so the memory budget binds first.
const MAX_STREAMS_PER_CONNECTION: u32 = 32_768;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// A connection looks at the clock once it has read this much, which is a few dozen calls.
const READ_QUOTA_BYTES: usize = 4 << 10;
/// The exchanges that all connections have read but may not have polled. Once they have half of this, each read is cut
/// to `SMALL_READ_QUOTA_BYTES`, so that the backlog of many connections also stays in their sockets.
pub(super) const BACKLOG_BUDGET_BYTES: usize = 32 << 20;
/// About as many calls as a connection starts before it looks at the clock.
const SMALL_READ_QUOTA_BYTES: usize = 512;
/// Responses wait this long for those that are still to be encoded. A client takes a long pause for a failure.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(30);

impl HttpServer {
    pub(super) async fn serve_http2(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: &Arc<Connection>,
    ) {
        let handshake = h2::server::Builder::new()
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_window_size(CONNECTION_WINDOW_BYTES / 8)
            .enable_connect_protocol()
            .handshake::<_, Bytes>(stream);
        let Ok(Ok(mut session)) = tokio::time::timeout(self.read_timeout, handshake).await else { return };
        let ping_pong = session.ping_pong().expect("the first call returns the handle");
        let has_exchanges = AtomicBool::new(false);
        // A set polls only the members that were woken.
        let mut closures = FuturesUnordered::from_iter([
            self.wait_for_closure(connection).boxed(),
            self.ping_until_failure(ping_pong).map(|()| Closure::Immediate).boxed(),
        ]);
        let has_exchanges = &has_exchanges;
        let lag = &Mutex::new(ReadLag::new(connection.client_id, CatchUpQueue::get_for_current_loop()));
        let (mut exchanges, mut write_deadline) = (Exchanges::new(), Instant::now());
        let mut backlog_charge = None;
        // Is ready with true when the connection has used its share of the event loop, and with false when it has ended.
        let mut poll_session = |context: &mut Context<'_>| {
            has_exchanges.store(!exchanges.is_empty(), Relaxed);
            while let Poll::Ready(Some(closure)) = closures.poll_next_unpin(context) {
                let Closure::Graceful = closure else { return Poll::Ready(false) };
                // This waits for the client to answer a ping, and has no timeout of its own.
                session.graceful_shutdown();
                closures
                    .push(wait_until_silent(connection, has_exchanges).map(|()| Closure::Immediate).boxed());
            }
            let start_time = Instant::now();
            let end_time = start_time + SLICE_DURATION;
            loop {
                let has_backlog = !exchanges.advance(end_time, context);
                if !has_backlog {
                    drop(backlog_charge.take());
                } else if end_time < write_deadline {
                    return Poll::Ready(true);
                }
                write_deadline = end_time + MAX_WRITE_DELAY;
                // A connection with a backlog only writes.
                let can_read = !has_backlog && lag.lock().can_read(start_time, context.waker());
                let is_quota_strict = self.backlog_memory.is_low();
                let quota_bytes = if is_quota_strict { SMALL_READ_QUOTA_BYTES } else { READ_QUOTA_BYTES };
                connection.is_read_quota_strict.store(is_quota_strict, Relaxed);
                connection.read_quota.store(if can_read { quota_bytes } else { 0 }, Relaxed);
                let (initial_bytes, mut new_exchange_count) = (connection.read_bytes.load(Relaxed), 0);
                while let Poll::Ready(accepted) = session.poll_accept(context) {
                    let Some(Ok((request, responder))) = accepted else { return Poll::Ready(false) };
                    let current_lag = lag.lock();
                    if current_lag.should_repeat_refusal(&request) && !connection.output.is_backlogged() {
                        _ = repeat_refusal(request, responder, &connection.output);
                    } else {
                        let call = current_lag.identify_call(&request);
                        exchanges.push(self.serve_stream(request, responder, connection, lag, call));
                        new_exchange_count += 1;
                    }
                }
                if has_backlog {
                    return Poll::Ready(true);
                }
                let is_drained = connection.read_quota.load(Relaxed) > 0;
                let byte_count = connection.read_bytes.load(Relaxed) - initial_bytes;
                lag.lock().record_read(start_time, byte_count, is_drained);
                if !exchanges.advance(end_time, context) {
                    let backlog_bytes = new_exchange_count * MemoryBudget::REQUEST_OVERHEAD_BYTES;
                    backlog_charge = Some(self.backlog_memory.charge_bytes(backlog_bytes));
                    return Poll::Ready(true);
                }
                if is_drained || !can_read {
                    return Poll::Pending;
                }
                if Instant::now() >= end_time {
                    return Poll::Ready(true);
                }
            }
        };
        // tokio's own budget would end a poll after 128 responses, before they are written.
        while tokio::task::unconstrained(poll_fn(&mut poll_session)).await {
            tokio::task::yield_now().await;
        }
    }

    /// Detects a client that has vanished.
    async fn ping_until_failure(&self, mut ping_pong: PingPong) {
        loop {
            tokio::time::sleep(self.idle_timeout).await;
            if !matches!(
                tokio::time::timeout(self.read_timeout, ping_pong.ping(Ping::opaque())).await,
                Ok(Ok(_))
            ) {
                return;
            }
        }
    }

    async fn serve_stream(
        &self,
        request: Request<RecvStream>,
        mut responder: SendResponse<Bytes>,
        connection: &Arc<Connection>,
        lag: &Mutex<ReadLag>,
        call: Option<Box<CallIdentity>>,
    ) -> Result<(), h2::Error> {
        const REQUEST_BYTES: usize = MemoryBudget::REQUEST_OVERHEAD_BYTES;
        let caller = self.authenticate(&request);
        let (is_anonymous, is_read) = (caller.is_err(), is_repeatable(&request));
        let is_refused = !is_anonymous
            && (connection.output.is_backlogged()
                || (is_read && !connection.reads.has_read_space(REQUEST_BYTES)));
        let is_handshake = !is_refused
            && request.method() == Method::CONNECT
            && request.extensions().get::<Protocol>().is_some();
        let request_charge = if is_anonymous || is_refused {
            let head_bytes = count_head_bytes(&request);
            let held_bytes = REQUEST_BYTES
                + if is_handshake {
                    extended_connect::estimate_handshake_bytes(head_bytes)
                } else {
                    head_bytes
                };
            if !connection.anonymous.has_anonymous_space(held_bytes) {
                responder.send_reset(Reason::REFUSED_STREAM);
                return Ok(());
            }
            Some(connection.anonymous.charge_bytes(held_bytes))
        } else {
            is_read.then(|| connection.reads.charge_bytes(REQUEST_BYTES))
        };
        if is_handshake {
            let account = if is_anonymous { &connection.anonymous } else { &connection.output };
            let exchange =
                self.serve_extended_connect(request, responder, connection, account, request_charge);
            return exchange.boxed().await.map_err(|_| Reason::CANCEL.into());
        }
        let is_head = request.method() == Method::HEAD;
        let declared_bytes =
            request.headers().get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
        let create_body = |stream| IncomingBody { stream, remaining_bytes: declared_bytes };
        let response = if is_refused {
            drop(DrainingBody::wrap_request(request.map(create_body)));
            create_memory_refusal()
        } else {
            tokio::select! {
                biased;
                // A request that was cancelled before it was read is not started.
                result = poll_fn(|context| responder.poll_reset(context)) => return result.map(drop),
                response = self.serve_request(request.map(create_body), connection, caller) => response,
            }
        };
        drop(request_charge);
        if let Some(call) = call.filter(|_| !is_refused && response.status() == StatusCode::TOO_MANY_REQUESTS)
        {
            lag.lock().record_refusal(Instant::now(), *call);
        }
        let is_backlog_refusal = is_read
            && response.status() == StatusCode::TOO_MANY_REQUESTS
            && connection.output.exceeds_guarantee(0);
        let is_expendable = is_anonymous || is_refused || is_backlog_refusal;
        let account = if is_expendable { &connection.anonymous } else { &connection.output };
        if is_expendable && !account.has_anonymous_space(get_buffered_bytes(&response)) {
            responder.send_reset(Reason::ENHANCE_YOUR_CALM);
            return Ok(());
        }
        let (mut head, body) = response.into_parts();
        if let Some(byte_count) = body.size_hint().exact().filter(|_| head.status != StatusCode::NO_CONTENT) {
            head.headers.entry(header::CONTENT_LENGTH).or_insert_with(|| byte_count.into());
        }
        let has_body = !is_head && !body.is_end_stream();
        let is_paced = head.extensions.get::<UnpacedBody>().is_none();
        let stream = responder.send_response(Response::from_parts(head, ()), !has_body)?;
        if has_body { send_body(stream, body, account, is_paced).await } else { Ok(()) }
    }
}

/// The size of the target and the headers after decompression.
fn count_head_bytes<B>(request: &Request<B>) -> usize {
    let target_bytes = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let count_field_bytes = |(name, value): (&HeaderName, &HeaderValue)| {
        size_of::<(HeaderName, HeaderValue)>() + name.as_str().len() + value.len()
    };
    target_bytes + request.headers().iter().map(count_field_bytes).sum::<usize>()
}

/// Answers a lagging connection's call without a future, a route or an encoder of JSON.
fn repeat_refusal(
    request: Request<RecvStream>,
    mut responder: SendResponse<Bytes>,
    account: &Arc<Account>,
) -> Result<(), h2::Error> {
    static BODY: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let message =
            "the connection sends calls faster than the node reads them, and an earlier one was refused";
        ApiError::from(CallError::overloaded(message)).encode_body()
    });
    let request_id =
        RequestIdentity::from_headers(&CallHeaders::collect(request.headers())).format_request_id();
    let request = request.map(|stream| IncomingBody { stream, remaining_bytes: None });
    // A body that has arrived needs no task to drain it.
    let mut body = DrainingBody::wrap_request(request).into_body();
    while !body.is_end_stream() && matches!(body.frame().now_or_never(), Some(Some(Ok(_)))) {}
    count_error(ErrorCode::Overloaded);
    let mut head = Response::new(());
    *head.status_mut() = StatusCode::TOO_MANY_REQUESTS;
    head.headers_mut().extend([
        (header::CONTENT_TYPE, HeaderValue::from_static("application/json")),
        (header::RETRY_AFTER, HeaderValue::from_static("1")),
        (REQUEST_ID, request_id),
    ]);
    responder.send_response(head, false)?.send_data(account.charge_output(Bytes::from_static(&BODY)), true)
}

/// Returns once the connection has no request in progress, and has transferred nothing for `SHORT_IDLE_TIMEOUT`.
async fn wait_until_silent(connection: &Connection, has_exchanges: &AtomicBool) {
    loop {
        let transferred_bytes = connection.count_transferred_bytes();
        tokio::time::sleep(SHORT_IDLE_TIMEOUT).await;
        if connection.count_transferred_bytes() == transferred_bytes
            && !has_exchanges.load(Relaxed)
            && !connection.has_unsent_output()
        {
            return;
        }
    }
}

async fn send_body(
    mut stream: SendStream<Bytes>,
    mut body: axum::body::Body,
    account: &Arc<Account>,
    is_paced: bool,
) -> Result<(), h2::Error> {
    loop {
        let poll_frame = |context: &mut Context<'_>| match Pin::new(&mut body).poll_frame(context) {
            Poll::Ready(frame) => Poll::Ready(Ok(frame)),
            Poll::Pending => stream.poll_reset(context).map(|reason| Err(h2::Error::from(reason?))),
        };
        let bytes = match poll_fn(poll_frame).await? {
            Some(Ok(frame)) => frame.into_data().unwrap_or_default(),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        };
        stream.send_data(account.charge_output(bytes), body.is_end_stream())?;
        if body.is_end_stream() {
            return Ok(());
        }
        if !is_paced {
            continue;
        }
        // The stream has capacity again once the client's window exceeds what is buffered.
        stream.reserve_capacity(1);
        while stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context)).await.ok_or(Reason::STREAM_CLOSED)??;
        }
    }
}

struct IncomingBody {
    stream: RecvStream,
    /// According to the `Content-Length` header, which h2 enforces.
    remaining_bytes: Option<u64>,
}

impl Body for IncomingBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Some(bytes) = ready!(self.stream.poll_data(context)?) else { return Poll::Ready(None) };
        _ = self.stream.flow_control().release_capacity(bytes.len());
        self.remaining_bytes = self.remaining_bytes.map(|count| count.saturating_sub(bytes.len() as u64));
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining_bytes.map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}
