//! Serves an HTTP/2 connection and all of its requests in one task.
//!
//! A request needs no task of its own, and the responses that are ready together share one write.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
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
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use pindb_executor::SLICE_DURATION;
use pindb_flow_control::MemoryBudget;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;
use tokio::time::Instant;

use self::exchanges::Exchanges;
use self::load_shedder::CallIdentity;
use self::reader::Reader;
pub(crate) use self::refusals::ReadDelay;
use self::refusals::{TURN_LAG, send_refusal};
use self::session_stream::SessionStream;
use self::wakeup_flag::WakeupFlag;
use super::admission::{Account, is_repeatable};
use super::connection::Connection;
use super::{
    Closure, HttpServer, MAX_HEADER_BYTES, SHORT_IDLE_TIMEOUT, UnpacedBody, create_memory_refusal,
    get_buffered_bytes,
};
use crate::draining_body::DrainingBody;

mod exchanges;
mod extended_connect;
mod hot_paths;
mod load_shedder;
mod read_lag;
mod read_queue;
mod reader;
mod refusals;
mod session_stream;
#[cfg(test)]
mod storm_tests;
mod wakeup_flag;

/// A client that runs out of streams queues requests where their delay is invisible, so the memory budget binds first.
const MAX_STREAMS_PER_CONNECTION: u32 = 32_768;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// A connection looks at the clock once it has read this much, which is a few dozen calls.
const READ_QUOTA_BYTES: usize = 4 << 10;
/// Replaces `READ_QUOTA_BYTES` after a read without a new request, which has continued a large body.
const BODY_READ_QUOTA_BYTES: usize = 16 << 10;
/// A connection without a valid token reads this much in a turn, because h2's table of unread frames never shrinks.
const ANONYMOUS_READ_QUOTA_BYTES: usize = 1 << 10;
/// Responses wait this long for those that are still to be encoded. A client takes a long pause for a failure.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(30);

impl HttpServer {
    pub(super) async fn serve_http2(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: &Arc<Connection>,
    ) {
        let stream = SessionStream::new(stream, self.tls_acceptor.is_some());
        let handshake = h2::server::Builder::new()
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_window_size(CONNECTION_WINDOW_BYTES / 8)
            .enable_connect_protocol()
            .handshake::<_, Bytes>(&stream);
        let Ok(Ok(mut session)) = tokio::time::timeout(self.read_timeout, handshake).await else { return };
        let ping_pong = session.ping_pong().expect("the first call returns the handle");
        let (has_exchanges, ping_request) = (&AtomicBool::new(false), &Notify::new());
        let reader = &Mutex::new(Reader::for_current_loop());
        // A set polls only the members that were woken.
        let mut closures = FuturesUnordered::from_iter([
            self.wait_for_closure(connection).boxed(),
            self.ping_until_failure(ping_pong, ping_request, reader, connection).boxed(),
        ]);
        let (mut exchanges, session_flag) = (Exchanges::new(), WakeupFlag::new());
        let mut write_deadline = Instant::now();
        // Is ready with true when the connection has used its share of the event loop, and with false when it has ended.
        let mut poll_session = |context: &mut Context<'_>| {
            session_flag.unregister_task();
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
            if stream.has_input() {
                reader.lock().record_input(start_time);
            }
            // A connection with a backlog only writes.
            let mut has_backlog = !exchanges.advance(end_time, context);
            if has_backlog {
                reader.lock().skip_turn(start_time);
                if end_time < write_deadline {
                    connection.is_delayed.store(true, Relaxed);
                    return Poll::Ready(true);
                }
            }
            write_deadline = end_time + MAX_WRITE_DELAY;
            // Further requests could only be reset, and h2 would keep their streams until the socket has space.
            let is_paused = connection.is_write_blocked()
                && !connection.anonymous.has_anonymous_space(MemoryBudget::REQUEST_OVERHEAD_BYTES);
            if is_paused {
                reader.lock().skip_turn(start_time);
            }
            let can_read = !has_backlog && !is_paused && stream.has_input();
            let has_turn = can_read && reader.lock().start_turn(start_time, context);
            if has_turn {
                TURN_LAG.with(|lag| lag.set(reader.lock().lag.get_lag(start_time)));
            }
            let is_authenticated = || connection.is_authenticated.load(Relaxed);
            let first_quota_bytes =
                if is_authenticated() { READ_QUOTA_BYTES } else { ANONYMOUS_READ_QUOTA_BYTES };
            let (mut quota_bytes, mut is_cut_short) = (if has_turn { first_quota_bytes } else { 0 }, false);
            loop {
                stream.set_read_quota(quota_bytes);
                let (mut has_requests, mut has_new_exchanges) = (false, false);
                loop {
                    session_flag.clear();
                    let Poll::Ready(accepted) = session.poll_accept(&mut session_flag.get_context()) else {
                        break;
                    };
                    let Some(Ok((mut request, responder))) = accepted else { return Poll::Ready(false) };
                    has_requests = true;
                    match self.screen_request(&mut request, &mut reader.lock(), connection, start_time) {
                        Ok(call) => {
                            exchanges.push(self.serve_stream(request, responder, connection, reader, call));
                            has_new_exchanges = true;
                        }
                        Err(refusal) => _ = send_refusal(refusal, request, responder, &connection.output),
                    }
                }
                if quota_bytes > 0 {
                    let byte_count = quota_bytes - stream.get_read_quota();
                    is_cut_short = byte_count == quota_bytes;
                    reader.lock().lag.record_read(start_time, byte_count, !is_cut_short);
                } else if !has_new_exchanges {
                    break;
                }
                has_backlog = !exchanges.advance(end_time, context);
                let can_continue = quota_bytes > 0
                    && is_cut_short
                    && !has_backlog
                    && is_authenticated()
                    && Instant::now() < end_time;
                quota_bytes = match (can_continue, has_requests) {
                    (true, true) => READ_QUOTA_BYTES,
                    (true, false) => BODY_READ_QUOTA_BYTES,
                    (false, _) if session_flag.is_set() => 0,
                    (false, _) => break,
                };
            }
            if let Poll::Ready(Err(_)) = stream.poll_output(context, connection) {
                return Poll::Ready(false);
            }
            let mut reader = reader.lock();
            if has_turn {
                reader.end_turn(start_time, Instant::now(), is_cut_short, has_backlog, context);
                if reader.lag.should_send_ping(start_time) {
                    ping_request.notify_one();
                }
            }
            let is_lagging = stream.has_input() && reader.lag.is_lagging(start_time);
            connection.is_delayed.store(has_backlog || is_lagging, Relaxed);
            session_flag.register_task(context.waker());
            // h2 does not read while it cannot buffer a control frame, and the writable socket will wake this task.
            let is_session_blocked = !stream.is_read_requested() && connection.is_write_blocked();
            let has_missed_input = match is_paused {
                true => !connection.is_write_blocked(),
                false => stream.has_new_input() && !reader.is_waiting() && !is_session_blocked,
            };
            if has_backlog || has_missed_input || session_flag.is_set() {
                Poll::Ready(true)
            } else {
                Poll::Pending
            }
        };
        let session_loop = async {
            // tokio's own budget would end a poll after 128 responses, before they are written.
            while tokio::task::unconstrained(poll_fn(&mut poll_session)).await {
                tokio::task::yield_now().await;
            }
        };
        TURN_LAG.scope(Cell::default(), session_loop).await;
    }

    /// Measures the read lag on each `ping_request`, and otherwise detects a client that has vanished.
    async fn ping_until_failure(
        &self,
        mut ping_pong: PingPong,
        ping_request: &Notify,
        reader: &Mutex<Reader>,
        connection: &Connection,
    ) -> Closure {
        loop {
            let idle_time = Instant::now() + self.idle_timeout;
            _ = tokio::time::timeout_at(idle_time, ping_request.notified()).await;
            let (ping_time, mut pong) = (Instant::now(), pin!(ping_pong.ping(Ping::opaque())));
            let mut deadline = idle_time + self.read_timeout;
            loop {
                match tokio::time::timeout_at(deadline, &mut pong).await {
                    Ok(Ok(_)) => break reader.lock().lag.record_pong(ping_time),
                    // The answer may be behind the unread input.
                    Err(_) if connection.is_delayed.load(Relaxed) => deadline += self.read_timeout,
                    _ => return Closure::Immediate,
                }
            }
        }
    }

    async fn serve_stream(
        &self,
        request: Request<RecvStream>,
        mut responder: SendResponse<Bytes>,
        connection: &Arc<Connection>,
        reader: &Mutex<Reader>,
        call: Option<Box<CallIdentity>>,
    ) -> Result<(), h2::Error> {
        const REQUEST_BYTES: usize = MemoryBudget::REQUEST_OVERHEAD_BYTES;
        let caller = self.authenticate(&request);
        let (is_anonymous, is_read) = (caller.is_err(), is_repeatable(&request));
        if !is_anonymous {
            connection.is_authenticated.store(true, Relaxed);
        }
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
        if !is_refused && response.status() == StatusCode::TOO_MANY_REQUESTS {
            reader.lock().record_refusal(Instant::now(), call);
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
        let unpaced_body = head.extensions.get::<UnpacedBody>().copied();
        // A head that must wait for the socket is followed by an empty frame, which holds the charge for the stream.
        let has_data = has_body || connection.is_write_blocked();
        let mut stream = responder.send_response(Response::from_parts(head, ()), !has_data)?;
        match (has_body, has_data) {
            (true, _) => send_body(stream, body, account, unpaced_body).await,
            (false, true) => stream.send_data(account.charge_output(Bytes::new()), true),
            (false, false) => Ok(()),
        }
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

/// Returns once the connection has no request in progress, and has transferred nothing for `SHORT_IDLE_TIMEOUT`.
async fn wait_until_silent(connection: &Connection, has_exchanges: &AtomicBool) {
    loop {
        let transferred_bytes = connection.count_transferred_bytes();
        tokio::time::sleep(SHORT_IDLE_TIMEOUT).await;
        if connection.count_transferred_bytes() == transferred_bytes
            && !has_exchanges.load(Relaxed)
            && !connection.is_delayed.load(Relaxed)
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
    mut unpaced_body: Option<UnpacedBody>,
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
            None => return stream.send_data(account.charge_output(Bytes::new()), true),
        };
        if let Some(unpaced_body) = unpaced_body.take_if(|body| body.needs_line_parts(&bytes)) {
            let chunks = futures::stream::iter([Ok(bytes)]).chain(body.into_data_stream());
            body = unpaced_body.buffer_body(axum::body::Body::from_stream(chunks), account.clone());
            continue;
        }
        stream.send_data(account.charge_output(bytes), body.is_end_stream())?;
        if body.is_end_stream() {
            return Ok(());
        }
        if unpaced_body.is_some() {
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
