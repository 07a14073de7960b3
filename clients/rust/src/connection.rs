//! The requests on one HTTP/2 connection. Each caller encodes its own, and the connection's driver does the I/O.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, StatusCode, Uri};
use parking_lot::Mutex;
use pindb_http2::{Event, Indexing, Reason, Session, SessionConfig};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::network::Network;
use crate::request::{OWNER_URL_HEADER, Request, Response};
use crate::{Error, ErrorKind, Outcome};

/// The code of a failure that ends one stream and leaves its connection open.
pub(crate) const STREAM_RESET_CODE: &str = "stream_reset";
/// Writes are at least this fraction of the call latency apart. By Little's law, that interval is expected to bring
/// another call only once this many are open, so a connection with fewer never waits (journal/client-routing.md).
const LATENCY_DIVISOR: u32 = 16;
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(2);
/// Output of this size nearly fills a packet, and so is never delayed.
const MIN_UNDELAYED_BYTES: usize = 1024;

const SESSION_CONFIG: SessionConfig = SessionConfig {
    is_server: false,
    max_streams: 0,
    max_header_bytes: 256 << 10,
    kept_headers: Some(&[OWNER_URL_HEADER, "retry-after"]),
    // The windows are large, so that a large response needs no extra round trip.
    stream_window_bytes: 16 << 20,
    connection_window_bytes: 64 << 20,
};

#[derive(Default)]
pub(crate) struct Exchange {
    /// Has the request's send time.
    caller: Option<(oneshot::Sender<Result<Response, Error>>, Instant)>,
    status: Option<StatusCode>,
    headers: Option<Box<HeaderMap>>,
    body: Vec<u8>,
}

impl Exchange {
    /// `is_refused` means that the server says it has not processed the stream.
    fn fail(self, code: &str, message: &str, is_refused: bool) {
        let outcome =
            if is_refused && self.status.is_none() { Outcome::NotApplied } else { Outcome::Unknown };
        if let Some((sender, _)) = self.caller {
            _ = sender.send(Err(Error::new(ErrorKind::Connection, code, message, outcome)));
        }
    }
}

/// What a connection's requests share with its driver.
pub(crate) struct ConnectionState {
    pub session: Session<Exchange>,
    /// Why no stream can be opened. The connection then ends with its last stream.
    pub closure_reason: Option<String>,
    /// Since when the client has expected bytes from the server and received none.
    pub quiet_since: Option<Instant>,
    /// `None` once the driver has been woken.
    pub driver: Option<Waker>,
    /// Whether the driver has a timer for `next_write_time`.
    pub is_write_delayed: bool,
    next_write_time: Option<Instant>,
    /// The lowest recent latency of a request.
    latency: Option<Duration>,
}

impl ConnectionState {
    pub fn new() -> Self {
        Self {
            session: Session::new(SESSION_CONFIG),
            closure_reason: None,
            quiet_since: None,
            driver: None,
            is_write_delayed: false,
            next_write_time: None,
            latency: None,
        }
    }

    fn wake_driver(&mut self) {
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }

    /// Returns the time until which further requests should join the output.
    pub fn get_write_delay_end(&self, now: Instant) -> Option<Instant> {
        let output_bytes = self.session.count_output_bytes() + self.session.count_queued_bytes();
        self.next_write_time.filter(|time| now < *time && output_bytes < MIN_UNDELAYED_BYTES)
    }

    pub fn take_output(&mut self, now: Instant) -> Vec<u8> {
        let latency = self.latency.filter(|_| self.session.count_streams() >= LATENCY_DIVISOR as usize);
        self.next_write_time =
            latency.map(|latency| now + (latency / LATENCY_DIVISOR).min(MAX_WRITE_INTERVAL));
        self.session.take_output(|_| {})
    }

    /// Fails the streams after `last_stream_id`, and all later requests.
    pub fn fail_streams(&mut self, last_stream_id: u32, message: String, is_refused: bool) {
        for stream_id in self.session.list_stream_ids().into_iter().filter(|id| *id > last_stream_id) {
            if let Some(exchange) = self.session.close_stream(stream_id, Reason::CANCEL) {
                exchange.fail("connection_failed", &message, is_refused);
            }
        }
        self.closure_reason.get_or_insert(message);
    }

    pub fn handle_event(&mut self, event: Event<Exchange>, now: Instant) {
        match event {
            Event::Head { stream_id, head, is_end, .. } => {
                if let Some(exchange) = self.session.get_state(stream_id) {
                    exchange.status = head.status;
                    exchange.headers = (!head.headers.is_empty()).then(|| head.headers.into());
                }
                if is_end {
                    self.complete_exchange(stream_id, Bytes::new(), now);
                }
            }
            Event::Data { stream_id, bytes, is_end } => {
                self.session.release_data(stream_id, bytes.len());
                if is_end {
                    self.complete_exchange(stream_id, bytes, now);
                } else if let Some(exchange) = self.session.get_state(stream_id) {
                    exchange.body.extend_from_slice(&bytes);
                }
            }
            Event::Reset { state, reason } => {
                let message = format!("the stream was reset with code {}", reason.0);
                state.fail(STREAM_RESET_CODE, &message, reason == Reason::REFUSED_STREAM);
            }
            Event::GoAway { last_stream_id, reason } => self.fail_streams(
                last_stream_id,
                format!("the server sent GOAWAY with code {}", reason.0),
                true,
            ),
            Event::None | Event::Settings | Event::Pong { .. } => {}
        }
    }

    fn complete_exchange(&mut self, stream_id: u32, mut body: Bytes, now: Instant) {
        let Some(mut exchange) = self.session.close_stream(stream_id, Reason::CANCEL) else { return };
        let Some(status) = exchange.status else {
            return exchange.fail(STREAM_RESET_CODE, "the response has no status", false);
        };
        if !exchange.body.is_empty() {
            exchange.body.extend_from_slice(&body);
            body = exchange.body.into();
        }
        if let Some((sender, send_time)) = exchange.caller {
            let latency = now - send_time;
            self.latency = Some(
                self.latency
                    .map_or(latency, |lowest| latency.min(lowest + lowest / 64 + Duration::from_micros(1))),
            );
            _ = sender.send(Ok(Response { status, headers: exchange.headers, body }));
        }
    }
}

/// When it is dropped, the connection ends with its last stream.
pub(crate) struct Connection(pub Arc<Mutex<ConnectionState>>);

impl Drop for Connection {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.closure_reason.get_or_insert_default();
        state.wake_driver();
    }
}

/// Resets a stream whose caller has stopped waiting.
struct CancellationGuard<'a> {
    state: &'a Mutex<ConnectionState>,
    stream_id: u32,
}

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.session.close_stream(self.stream_id, Reason::CANCEL);
        state.wake_driver();
    }
}

impl Connection {
    /// Fails with the outcome `not_applied` if the server has stopped accepting streams, or has refused this one.
    pub async fn send_request(
        &self,
        base_url: &Uri,
        network: &Network,
        request: &Request,
        now: Instant,
        deadline: Instant,
    ) -> Result<Response, Error> {
        let (sender, receiver) = oneshot::channel();
        let stream_id = {
            let create_error =
                |code, message| Error::new(ErrorKind::Connection, code, message, Outcome::NotApplied);
            let state = &mut *self.0.lock();
            if let Some(reason) = &state.closure_reason {
                return Err(create_error("connection_failed", reason.as_str()));
            }
            let session = &mut state.session;
            if session.get_peer_max_streams().is_some_and(|limit| session.count_streams() >= limit) {
                return Err(create_error(STREAM_RESET_CODE, "the server has lowered its stream limit"));
            }
            let stream_id = (session
                .open_stream(Exchange { caller: Some((sender, now)), ..Exchange::default() }))
            .ok_or_else(|| create_error("connection_failed", "the stream ids are exhausted"))?;
            session.send_headers(stream_id, request.body.is_empty(), |block| {
                let authority = base_url.authority().map_or("", |authority| authority.as_str());
                block.add_field(":method", request.method.as_str().as_bytes(), Indexing::NameAndValue);
                block.add_field(
                    ":scheme",
                    base_url.scheme_str().unwrap_or_default().as_bytes(),
                    Indexing::NameAndValue,
                );
                block.add_field(":authority", authority.as_bytes(), Indexing::NameAndValue);
                match base_url.path() {
                    "/" => block.add_field(":path", request.path.as_str().as_bytes(), Indexing::Name),
                    prefix => block.add_field(
                        ":path",
                        [prefix, request.path.as_str()].concat().as_bytes(),
                        Indexing::Name,
                    ),
                }
                request.visit_headers(network, deadline - now, |name, value, indexing| {
                    block.add_field(name, value, indexing)
                });
            });
            if !request.body.is_empty() {
                session.send_data(stream_id, &request.body, true);
            }
            state.quiet_since.get_or_insert(now);
            // Tokio's timers round up to a millisecond, so the next request usually ends a delay before the timer does.
            if !state.is_write_delayed || state.get_write_delay_end(now).is_none() {
                state.wake_driver();
            }
            stream_id
        };
        let guard = CancellationGuard { state: &self.0, stream_id };
        let result = receiver.await.expect("only the guard removes a stream without a result");
        std::mem::forget(guard);
        result
    }
}
