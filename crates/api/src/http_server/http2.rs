//! Serves an HTTP/2 connection and all of its requests in one task.
//!
//! A request needs no task of its own, and the responses that are ready together share one write.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::{Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http_body_util::BodyExt;
use hyper::body::Frame;
use pindb_executor::SLICE_DURATION;
use pindb_http2::{BufferedSocket, ConnectionError, Event, Head, Indexing, Reason, Session, SessionConfig};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use super::connection::Connection;
use super::http2_body::{BodySender, IncomingBody, Release};
use super::{Closure, HttpServer, MAX_HEADER_BYTES};

const SESSION_CONFIG: SessionConfig = SessionConfig {
    is_server: true,
    // A client's credits. The official clients give half to one entity, which is enough to keep it busy.
    max_streams: 4096,
    max_header_bytes: MAX_HEADER_BYTES,
    kept_headers: None,
    stream_window_bytes: 1 << 20,
    connection_window_bytes: 8 << 20,
};
/// A connection starts its new requests and looks at the clock after this many frames.
const FRAMES_PER_STEP: usize = 32;
/// A connection reads nothing while this many bytes of frames are unsent or, if memory is short, of bodies unread.
const MAX_BACKLOG_BYTES: usize = 256 << 10;
const KEEPALIVE_PING: u64 = 0;
const SHUTDOWN_PING: u64 = 1;

type BodyFrame = Option<Result<Frame<Bytes>, axum::Error>>;

#[derive(Default)]
struct Exchange {
    /// Cancels the wait for the response, or for its body's next frame.
    abort_handle: Option<AbortHandle>,
    request_body: Option<BodySender>,
    /// Present while the session holds the body's previous frame.
    response_body: Option<Body>,
    is_head: bool,
}

/// A request whose whole body may be in the next frame.
struct IncompleteRequest {
    stream_id: u32,
    head: Head,
    content_length: Option<u64>,
}

enum Signal {
    Close(Closure),
    PingDue,
    PongDue,
}

struct Driver<'a, S, H, F> {
    server: &'a HttpServer,
    socket: BufferedSocket<S>,
    session: Session<Exchange>,
    serve_request: H,
    responses: FuturesUnordered<Abortable<F>>,
    response_frames: FuturesUnordered<Abortable<BoxFuture<'static, (u32, Body, BodyFrame)>>>,
    /// A set polls only the members that were woken.
    signals: FuturesUnordered<BoxFuture<'a, Signal>>,
    releases: (UnboundedSender<Release>, UnboundedReceiver<Release>),
    expects_pong: bool,
    /// Whether the final `GOAWAY` was sent, so that the connection ends with its last stream.
    is_draining: bool,
}

impl HttpServer {
    pub(super) async fn serve_http2(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: &Connection,
    ) {
        let mut driver = Driver {
            server: self,
            socket: BufferedSocket::new(stream),
            session: Session::new(SESSION_CONFIG),
            serve_request: |stream_id: u32, request: Request<IncomingBody>| {
                self.serve_request(request, connection).map(move |response| (stream_id, response))
            },
            responses: FuturesUnordered::new(),
            response_frames: FuturesUnordered::new(),
            signals: FuturesUnordered::from_iter([self
                .wait_for_closure(connection)
                .map(Signal::Close)
                .boxed()]),
            releases: unbounded_channel(),
            expects_pong: false,
            is_draining: false,
        };
        driver.schedule_signal(self.idle_timeout, Signal::PingDue);
        let mut memory = self.node.memory.charge_bytes(0);
        let mut poll_slice = |context: &mut Context<'_>| {
            let poll = driver.poll_slice(context);
            let Driver { session, socket, .. } = &driver;
            let unsent_bytes = session.count_output_bytes() + session.count_queued_bytes();
            connection.set_unsent_bytes(unsent_bytes + usize::from(socket.has_output()));
            memory.set_byte_count(
                unsent_bytes + session.count_unconsumed_bytes() + socket.count_buffered_bytes(),
            );
            poll
        };
        // tokio's own budget would end a poll after 128 responses, before they are written.
        while let Ok(true) = tokio::task::unconstrained(poll_fn(&mut poll_slice)).await {
            tokio::task::yield_now().await;
        }
        _ = driver.socket.stream.shutdown().now_or_never();
    }
}

impl<S, H, F> Driver<'_, S, H, F>
where
    S: AsyncRead + AsyncWrite + Unpin,
    H: Fn(u32, Request<IncomingBody>) -> F,
    F: Future<Output = (u32, Response)>,
{
    /// Is ready with true when the connection has used its share of the event loop, and with false when it has ended.
    fn poll_slice(&mut self, context: &mut Context<'_>) -> Poll<io::Result<bool>> {
        if !self.handle_signals(context) {
            return Poll::Ready(Ok(false));
        }
        let start_time = Instant::now();
        loop {
            let could_read = self.can_read();
            let has_input = could_read && self.read_frames(context)?;
            self.advance_exchanges(context);
            if has_input && start_time.elapsed() < SLICE_DURATION {
                continue;
            }
            let has_work = self.write_output(context)? || has_input || (!could_read && self.can_read());
            if !has_work {
                let has_ended =
                    self.is_draining && self.session.count_streams() == 0 && !self.socket.has_output();
                return if has_ended { Poll::Ready(Ok(false)) } else { Poll::Pending };
            }
            if start_time.elapsed() >= SLICE_DURATION {
                return Poll::Ready(Ok(true));
            }
        }
    }

    fn schedule_signal(&self, delay: Duration, signal: Signal) {
        self.signals.push(tokio::time::sleep(delay).map(|()| signal).boxed());
    }

    /// Returns whether the connection stays open.
    fn handle_signals(&mut self, context: &mut Context<'_>) -> bool {
        while let Poll::Ready(Some(signal)) = self.signals.poll_next_unpin(context) {
            match signal {
                Signal::Close(Closure::Immediate) => return false,
                Signal::Close(Closure::Graceful) => {
                    // The answer to the ping follows the last request that the client sent in ignorance.
                    self.session.announce_shutdown();
                    self.session.send_ping(SHUTDOWN_PING);
                }
                Signal::PingDue => {
                    self.expects_pong = true;
                    self.session.send_ping(KEEPALIVE_PING);
                    self.schedule_signal(self.server.read_timeout, Signal::PongDue);
                }
                Signal::PongDue if self.expects_pong => return false,
                Signal::PongDue => self.schedule_signal(self.server.idle_timeout, Signal::PingDue),
            }
        }
        true
    }

    fn can_read(&self) -> bool {
        let unconsumed_bytes = self.session.count_unconsumed_bytes();
        self.session.count_output_bytes() <= MAX_BACKLOG_BYTES
            && (unconsumed_bytes <= MAX_BACKLOG_BYTES
                || self.server.node.memory.has_space(0, unconsumed_bytes))
    }

    /// Returns whether more frames may be ready.
    fn read_frames(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let (mut incomplete_request, mut frame_count) = (None, 0);
        // The extra frame is the body of the last request.
        while frame_count < FRAMES_PER_STEP + usize::from(incomplete_request.is_some()) {
            match self.socket.consume_input(|input| self.session.handle_input(input)) {
                Ok(Some(event)) => {
                    self.handle_event(event, &mut incomplete_request, context);
                    frame_count += 1;
                }
                Ok(None) if self.socket.poll_read(context)?.is_pending() => break,
                Ok(None) => {}
                Err(error @ ConnectionError(reason, message)) => {
                    self.session.send_goaway(reason, message);
                    self.write_output(context)?;
                    return Err(io::Error::other(error));
                }
            }
        }
        if let Some(request) = incomplete_request {
            self.start_streamed_request(request, context);
        }
        Ok(frame_count >= FRAMES_PER_STEP)
    }

    fn handle_event(
        &mut self,
        event: Event<Exchange>,
        incomplete_request: &mut Option<IncompleteRequest>,
        context: &mut Context<'_>,
    ) {
        if let Some(request) = incomplete_request.take() {
            match event {
                Event::Data { stream_id, bytes, is_end: true } if stream_id == request.stream_id => {
                    self.session.release_data(stream_id, bytes.len());
                    return self.start_request(
                        stream_id,
                        request.head,
                        IncomingBody::Complete(bytes),
                        context,
                    );
                }
                _ => self.start_streamed_request(request, context),
            }
        }
        match event {
            Event::Head { stream_id, head, is_end: true, .. } => {
                self.start_request(stream_id, head, IncomingBody::Complete(Bytes::new()), context)
            }
            Event::Head { stream_id, head, content_length, .. } => {
                *incomplete_request = Some(IncompleteRequest { stream_id, head, content_length })
            }
            Event::Data { stream_id, bytes, is_end } => {
                let sender =
                    self.session.get_state(stream_id).and_then(|exchange| exchange.request_body.as_ref());
                if !sender.is_some_and(|sender| sender.send_bytes(&bytes, is_end)) {
                    self.session.release_data(stream_id, bytes.len());
                }
                self.close_if_finished(stream_id);
            }
            Event::Reset { state, .. } => state.abort_handle.iter().for_each(AbortHandle::abort),
            Event::Pong { payload: SHUTDOWN_PING } => {
                self.session.send_goaway(Reason::NO_ERROR, "");
                self.is_draining = true;
            }
            Event::Pong { .. } => self.expects_pong = false,
            Event::None | Event::Settings | Event::GoAway { .. } => {}
        }
    }

    fn start_streamed_request(&mut self, request: IncompleteRequest, context: &mut Context<'_>) {
        let IncompleteRequest { stream_id, head, content_length } = request;
        let Some(exchange) = self.session.get_state(stream_id) else { return };
        let sender = BodySender::new(stream_id, content_length, self.releases.0.clone());
        let body = exchange.request_body.insert(sender).create_body();
        self.start_request(stream_id, head, body, context);
    }

    fn start_request(&mut self, stream_id: u32, head: Head, body: IncomingBody, context: &mut Context<'_>) {
        if head.is_too_large {
            return self.send_response(
                stream_id,
                StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE.into_response(),
                context,
            );
        }
        let Some((request, exchange)) = head.into_request(body).zip(self.session.get_state(stream_id)) else {
            return drop(self.session.close_stream(stream_id, Reason::PROTOCOL_ERROR));
        };
        exchange.is_head = request.method() == Method::HEAD;
        let (abort_handle, registration) = AbortHandle::new_pair();
        exchange.abort_handle = Some(abort_handle);
        self.responses.push(Abortable::new((self.serve_request)(stream_id, request), registration));
    }

    fn advance_exchanges(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some(result)) = self.responses.poll_next_unpin(context) {
            if let Ok((stream_id, response)) = result {
                self.send_response(stream_id, response, context);
            }
        }
        while !self.response_frames.is_empty()
            && let Poll::Ready(Some(result)) = self.response_frames.poll_next_unpin(context)
        {
            if let Ok((stream_id, body, frame)) = result {
                self.send_body_frame(stream_id, body, frame);
            }
        }
        while let Poll::Ready(Some(Release { stream_id, byte_count })) = self.releases.1.poll_recv(context) {
            self.session.release_data(stream_id, byte_count);
            self.close_if_finished(stream_id);
        }
    }

    fn send_response(&mut self, stream_id: u32, response: Response, context: &mut Context<'_>) {
        let Some(exchange) = self.session.get_state(stream_id) else { return };
        let (status, headers, body) = (response.status(), response.headers(), response.body());
        let has_body = !exchange.is_head && !body.is_end_stream();
        self.session.send_headers(stream_id, !has_body, |block| {
            block.add_field(":status", status.as_str().as_bytes(), Indexing::NameAndValue);
            let mut implied_length = body.size_hint().exact().filter(|_| status != StatusCode::NO_CONTENT);
            for (name, value) in headers {
                match *name {
                    header::CONNECTION | header::TRANSFER_ENCODING | header::UPGRADE => continue,
                    header::CONTENT_LENGTH => implied_length = None,
                    _ => {}
                }
                let indexing = if value.is_sensitive() { Indexing::Name } else { Indexing::NameAndValue };
                block.add_field(name.as_str(), value.as_bytes(), indexing);
            }
            if let Some(length) = implied_length {
                block.add_field(
                    "content-length",
                    itoa::Buffer::new().format(length).as_bytes(),
                    Indexing::Name,
                );
            }
        });
        if !has_body {
            return self.close_if_finished(stream_id);
        }
        let mut body = response.into_body();
        match Pin::new(&mut body).poll_frame(context) {
            Poll::Ready(frame) => self.send_body_frame(stream_id, body, frame),
            Poll::Pending => self.request_body_frame(stream_id, body),
        }
    }

    fn request_body_frame(&mut self, stream_id: u32, mut body: Body) {
        let Some(exchange) = self.session.get_state(stream_id) else { return };
        let read_frame = async move {
            let frame = body.frame().await;
            (stream_id, body, frame)
        };
        let (frame, abort_handle) = abortable(read_frame.boxed());
        exchange.abort_handle = Some(abort_handle);
        self.response_frames.push(frame);
    }

    fn send_body_frame(&mut self, stream_id: u32, body: Body, frame: BodyFrame) {
        let (bytes, is_end) = match frame {
            Some(Ok(frame)) => (frame.into_data().unwrap_or_default(), body.is_end_stream()),
            Some(Err(_)) => return drop(self.session.close_stream(stream_id, Reason::INTERNAL_ERROR)),
            None => (Bytes::new(), true),
        };
        let is_sent = self.session.send_data(stream_id, &bytes, is_end);
        if is_end {
            self.close_if_finished(stream_id);
        } else if is_sent {
            self.request_body_frame(stream_id, body);
        } else if let Some(exchange) = self.session.get_state(stream_id) {
            exchange.response_body = Some(body);
        }
    }

    /// A stream outlasts its response while the request's body is still being read.
    fn close_if_finished(&mut self, stream_id: u32) {
        let exchange = self.session.get_state_if_sent(stream_id);
        if exchange.is_some_and(|exchange| exchange.request_body.as_ref().is_none_or(BodySender::is_finished))
        {
            self.session.close_stream(stream_id, Reason::NO_ERROR);
        }
    }

    /// Returns whether there may be more to write at once.
    fn write_output(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        if self.socket.poll_flush(context)?.is_pending() || !self.session.has_output() {
            return Ok(false);
        }
        let mut drained_ids = Vec::new();
        self.socket.set_output(self.session.take_output(|stream_id| drained_ids.push(stream_id)));
        let is_flushed = self.socket.poll_flush(context)?.is_ready();
        for &stream_id in &drained_ids {
            match self.session.get_state(stream_id).and_then(|exchange| exchange.response_body.take()) {
                Some(body) => self.request_body_frame(stream_id, body),
                None => self.close_if_finished(stream_id),
            }
        }
        Ok(!drained_ids.is_empty() || (is_flushed && self.session.has_output()))
    }
}
