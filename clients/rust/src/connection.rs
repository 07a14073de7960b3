//! One HTTP/2 connection: its handshake, its requests, and the pings that tell whether the server is silent.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Ping, PingPong, Reason, RecvStream, SendStream};
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::socket::{Activity, ByteStream, Socket};
use crate::{Error, Outcome};

/// The code of a failure that ends one stream and leaves its connection open.
pub(crate) const STREAM_RESET_CODE: &str = "stream_reset";
/// A connection on which requests have waited this long without any bytes from the server gets a ping.
pub(crate) const PING_DELAY: Duration = Duration::from_millis(100);
/// The server is silent if nothing arrives within this time and two round trips after a ping.
pub(crate) const PING_TIMEOUT: Duration = Duration::from_millis(150);
/// A connection that stays silent this long is replaced, since a firewall may have dropped it.
const MAX_SILENCE: Duration = Duration::from_secs(2);
/// The flow control windows are large, so that a large response needs no extra round trip.
const STREAM_WINDOW_BYTES: u32 = 16 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

#[derive(Clone)]
pub(crate) struct Connection {
    sender: SendRequest<Bytes>,
    activity: Arc<Mutex<Activity>>,
}

/// Reads and writes a connection's socket.
pub(crate) struct Driver(h2::client::Connection<Socket>);

/// Detects a silent server. It must be polled by the task of the [`Driver`], which all activity wakes.
pub(crate) struct Monitor {
    activity: Arc<Mutex<Activity>>,
    ping_pong: PingPong,
    ping_timeout: Duration,
    has_unanswered_ping: bool,
}

/// Returns once the server has answered a ping, which follows its `SETTINGS`.
pub(crate) async fn open_connection(
    stream: Box<dyn ByteStream>,
) -> Result<(Connection, Driver, Monitor), h2::Error> {
    let activity = Arc::new(Mutex::new(Activity::default()));
    let (sender, mut connection) = h2::client::Builder::new()
        .enable_push(false)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        // A server that resumes after a pause answers any number of cancelled streams, which is no fault.
        .max_local_error_reset_streams(None)
        .handshake(Socket::new(stream, activity.clone()))
        .await?;
    let mut ping_pong = connection.ping_pong().expect("the connection is new");
    let start_time = Instant::now();
    tokio::select! {
        biased;
        result = &mut connection => return Err(result.err().unwrap_or_else(|| Reason::CONNECT_ERROR.into())),
        result = ping_pong.ping(Ping::opaque()) => result?,
    };
    let ping_timeout = PING_TIMEOUT + 2 * start_time.elapsed().min(PING_DELAY + PING_TIMEOUT);
    let monitor = Monitor { activity: activity.clone(), ping_pong, ping_timeout, has_unanswered_ping: false };
    Ok((Connection { sender, activity }, Driver(connection), monitor))
}

/// Counts a request as open until it is dropped.
struct OpenRequest {
    activity: Arc<Mutex<Activity>>,
    is_answered: bool,
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.activity.lock().record_request_end(self.is_answered);
    }
}

pub(crate) struct Http2Body {
    stream: RecvStream,
    request: OpenRequest,
}

impl Http2Body {
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, Error> {
        let convert_error = |error| Error { outcome: Outcome::Unknown, ..convert_stream_error(error) };
        let chunk = self.stream.data().await.transpose().map_err(convert_error)?;
        _ = self.stream.flow_control().release_capacity(chunk.as_ref().map_or(0, Bytes::len));
        self.request.is_answered = chunk.is_none() || self.stream.is_end_stream();
        Ok(chunk)
    }
}

fn convert_stream_error(error: h2::Error) -> Error {
    // h2 reports a GOAWAY only to the streams after the last one that the server may have processed.
    // REFUSED_STREAM proves nothing, because HAProxy also sends it for a request that it has forwarded.
    let converted = Error::from_transport(&error, error.is_remote() && error.is_go_away());
    if error.is_reset() { Error { code: STREAM_RESET_CODE.to_owned(), ..converted } } else { converted }
}

/// Returns once the flow control windows have taken all of `body`, or the stream has ended.
async fn upload_body(stream: &mut SendStream<Bytes>, mut body: Bytes) {
    while !body.is_empty() {
        stream.reserve_capacity(body.len());
        if stream.capacity() == 0
            && !matches!(poll_fn(|context| stream.poll_capacity(context)).await, Some(Ok(_)))
        {
            return;
        }
        let chunk = body.split_to(stream.capacity().min(body.len()));
        if stream.send_data(chunk, body.is_empty()).is_err() {
            return;
        }
    }
}

impl Connection {
    /// Fails with the outcome `not_applied` if the server has stopped accepting streams. `upload_permit` is dropped once
    /// the flow control windows have taken the body.
    pub async fn send_request(
        mut self,
        request: Request<Bytes>,
        upload_permit: Option<impl Send>,
    ) -> Result<Response<Http2Body>, Error> {
        let (head, body) = request.into_parts();
        self.activity.lock().record_request_start();
        let request = OpenRequest { activity: self.activity, is_answered: false };
        let (mut response, mut stream) = (self.sender)
            .send_request(Request::from_parts(head, ()), body.is_empty())
            .map_err(|error| Error::from_transport(&error, true))?;
        // Sending fails only if the stream has ended, in which case `response` has the reason.
        let mut early_result = None;
        if let Some(_permit) = upload_permit {
            tokio::select! {
                biased;
                () = upload_body(&mut stream, body) => {}
                result = &mut response => early_result = Some(result),
            }
        } else if !body.is_empty() {
            _ = stream.send_data(body, true);
        }
        let result = match early_result {
            Some(result) => result,
            None => response.await,
        };
        Ok(result.map_err(convert_stream_error)?.map(|stream| Http2Body { stream, request }))
    }
}

impl Driver {
    /// Runs until the connection has closed, and calls `set_stream_limit` with each new limit of the server.
    pub async fn run(mut self, set_stream_limit: impl Fn(usize)) {
        let mut reported_limit = None;
        poll_fn(|context| {
            let poll = Pin::new(&mut self.0).poll(context).map(drop);
            let limit = self.0.max_concurrent_send_streams();
            if reported_limit.replace(limit) != Some(limit) {
                set_stream_limit(limit);
            }
            poll
        })
        .await;
    }
}

impl Monitor {
    /// Calls `set_silent` whenever the server becomes silent or is heard again. Returns after `MAX_SILENCE`.
    pub async fn run(mut self, set_silent: impl Fn(bool)) {
        loop {
            let quiet_since = self.wait_for_activity(|activity| activity.quiet_since).await;
            tokio::time::sleep_until(quiet_since + PING_DELAY).await;
            let detect_bytes =
                |activity: &Activity| (activity.quiet_since != Some(quiet_since)).then_some(());
            if detect_bytes(&self.activity.lock()).is_some() {
                continue;
            }
            self.send_ping().await;
            if tokio::time::timeout(self.ping_timeout, self.wait_for_activity(detect_bytes)).await.is_err() {
                set_silent(true);
                if tokio::time::timeout(MAX_SILENCE, self.wait_for_activity(detect_bytes)).await.is_err() {
                    return;
                }
                set_silent(false);
            }
        }
    }

    /// h2 allows one ping at a time, and an unanswered one serves as well. This returns once the driver has run, so that
    /// a lagging client does not blame the server.
    async fn send_ping(&mut self) {
        if !self.has_unanswered_ping
            || futures::poll!(poll_fn(|context| self.ping_pong.poll_pong(context))).is_ready()
        {
            self.has_unanswered_ping = self.ping_pong.send_ping(Ping::opaque()).is_ok();
        }
        tokio::task::yield_now().await;
    }

    async fn wait_for_activity<T>(&self, check: impl Fn(&Activity) -> Option<T>) -> T {
        poll_fn(|_| check(&self.activity.lock()).map_or(Poll::Pending, Poll::Ready)).await
    }
}
