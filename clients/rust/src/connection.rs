//! One HTTP/2 connection: its handshake, its requests, and the pings that tell whether the server is silent.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Ping, Reason, SendStream};
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use crate::pings::Pings;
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
/// The longest time that a ping may wait in the queues of a link, if no upload of its connection precedes it.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(3);
/// The flow control windows are large, so that a large response needs no extra round trip.
const STREAM_WINDOW_BYTES: u32 = 16 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

#[derive(Clone)]
pub(crate) struct Connection {
    pub open_time: Instant,
    sender: SendRequest<Bytes>,
    activity: Arc<Mutex<Activity>>,
    pings: Arc<Mutex<Pings>>,
}

/// Reads and writes a connection's socket.
pub(crate) struct Driver {
    connection: h2::client::Connection<Socket>,
    pings: Arc<Mutex<Pings>>,
}

/// Detects a silent server. It must be polled by the task of the [`Driver`], which all activity wakes.
pub(crate) struct Monitor {
    activity: Arc<Mutex<Activity>>,
    pings: Arc<Mutex<Pings>>,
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
    let pings = Arc::new(Mutex::new(Pings::new(ping_pong, PING_TIMEOUT + 2 * start_time.elapsed())));
    let monitor = Monitor { activity: activity.clone(), pings: pings.clone() };
    let driver = Driver { connection, pings: pings.clone() };
    Ok((Connection { open_time: Instant::now(), sender, activity, pings }, driver, monitor))
}

/// Counts a request as open until it is dropped.
struct OpenRequest<'a> {
    activity: &'a Mutex<Activity>,
    latency: Option<Duration>,
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.activity.lock().record_request_end(self.latency);
    }
}

fn convert_stream_error(error: h2::Error) -> Error {
    // h2 reports a GOAWAY only to the streams after the last one that the server may have processed.
    // REFUSED_STREAM proves nothing, because HAProxy also sends it for a request that it has forwarded.
    let converted = Error::from_transport(&error, error.is_remote() && error.is_go_away());
    if error.is_reset() { Error { code: STREAM_RESET_CODE.to_owned(), ..converted } } else { converted }
}

/// Holds `_permit` until the flow control windows have taken all of `body`, or the stream has ended.
async fn upload_body(stream: &mut SendStream<Bytes>, mut body: Bytes, _permit: OwnedSemaphorePermit) {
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

/// What one attempt can learn about the queues of its connection.
pub(crate) struct QueueProbe {
    activity: Arc<Mutex<Activity>>,
    pings: Arc<Mutex<Pings>>,
    /// What the connection had received when the attempt was sent.
    initial_bytes: u64,
    /// The same at the latest call of `confirm_backlog`.
    checked_bytes: u64,
}

impl QueueProbe {
    pub fn get_answered_send_time(&self) -> Option<Instant> {
        self.activity.lock().answered_send_time
    }

    /// Returns whether the connection has received over `min_bytes`, and a response may be queued behind further ones.
    pub fn probe_backlog(&self, min_bytes: usize) -> bool {
        let activity = self.activity.lock();
        let is_receiving = activity.received_bytes - self.initial_bytes > min_bytes as u64
            && activity.quiet_since.is_some_and(|time| time.elapsed() < MAX_SILENCE);
        drop(activity);
        is_receiving && self.pings.lock().probe_backlog()
    }

    /// Returns whether over `min_bytes` have arrived since the previous call, and have delayed a ping.
    pub fn confirm_backlog(&mut self, min_bytes: usize) -> bool {
        let byte_count = self.activity.lock().received_bytes - self.checked_bytes;
        self.checked_bytes += byte_count;
        byte_count > min_bytes as u64 && self.probe_backlog(min_bytes) && self.has_delayed_ping()
    }

    /// Returns whether data has recently arrived after the timeout of a ping.
    pub fn has_delayed_ping(&self) -> bool {
        let receive_time = self.activity.lock().quiet_since;
        receive_time
            .and_then(|time| self.pings.lock().get_delayed_ping_time(time))
            .is_some_and(|time| time.elapsed() < MAX_SILENCE)
    }

    /// Returns the time after which no upload explains the server's silence, if that is known.
    pub fn get_silence_deadline(&self) -> Option<Instant> {
        let ping_time = self.pings.lock().get_undelayed_ping_time()?;
        Some(ping_time.max(self.activity.lock().quiet_since?) + MAX_QUEUE_DELAY)
    }
}

impl Connection {
    pub fn create_queue_probe(&self) -> QueueProbe {
        let initial_bytes = self.activity.lock().received_bytes;
        QueueProbe {
            activity: self.activity.clone(),
            pings: self.pings.clone(),
            initial_bytes,
            checked_bytes: initial_bytes,
        }
    }

    /// Fails with the outcome `not_applied` if the server has stopped accepting streams. `record_progress` gets the
    /// size of each part of the response's body.
    pub async fn send_request(
        mut self,
        request: Request<Bytes>,
        upload_permit: Option<OwnedSemaphorePermit>,
        record_progress: impl Fn(usize),
    ) -> Result<Response<Bytes>, Error> {
        let ((head, body), start_time) = (request.into_parts(), Instant::now());
        let had_open_requests = self.activity.lock().record_request_start(start_time);
        if !had_open_requests {
            self.pings.lock().record_idle_connection();
        }
        if upload_permit.is_some() {
            self.pings.lock().record_upload_start();
        }
        let mut open_request = OpenRequest { activity: &self.activity, latency: None };
        let (mut response, mut stream) = (self.sender)
            .send_request(Request::from_parts(head, ()), body.is_empty())
            .map_err(|error| Error::from_transport(&error, true))?;
        // Sending fails only if the stream has ended, in which case `response` has the reason.
        let mut early_result = None;
        if let Some(permit) = upload_permit {
            tokio::select! {
                biased;
                () = Box::pin(upload_body(&mut stream, body, permit)) => {}
                result = &mut response => early_result = Some(result),
            }
        } else if !body.is_empty() {
            _ = stream.send_data(body, true);
        }
        let result = match early_result {
            Some(result) => result,
            None => response.await,
        };
        let (head, mut body) = result.map_err(convert_stream_error)?.into_parts();
        let convert_error = |error| Error { outcome: Outcome::Unknown, ..convert_stream_error(error) };
        let mut bytes = body.data().await.transpose().map_err(convert_error)?.unwrap_or_default();
        if !body.is_end_stream() {
            let mut buffer = Vec::from(bytes);
            record_progress(buffer.len());
            while let Some(chunk) = body.data().await.transpose().map_err(convert_error)? {
                _ = body.flow_control().release_capacity(chunk.len());
                buffer.extend_from_slice(&chunk);
                record_progress(chunk.len());
            }
            bytes = buffer.into();
        }
        open_request.latency = Some(start_time.elapsed());
        drop(open_request);
        let mut activity = self.activity.lock();
        activity.answered_send_time = activity.answered_send_time.max(Some(start_time));
        Ok(Response::from_parts(head, bytes))
    }
}

impl Driver {
    /// Runs until the connection has closed, and calls `set_stream_limit` with each new limit of the server.
    pub async fn run(mut self, set_stream_limit: impl Fn(usize)) {
        let mut reported_limit = None;
        poll_fn(|context| {
            let poll = Pin::new(&mut self.connection).poll(context).map(drop);
            self.pings.lock().poll_answer(context);
            let limit = self.connection.max_concurrent_send_streams();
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
    pub async fn run(self, set_silent: impl Fn(bool)) {
        loop {
            let quiet_since = self.wait_for_activity(|activity| activity.quiet_since).await;
            tokio::time::sleep_until(quiet_since + PING_DELAY).await;
            let detect_bytes =
                |activity: &Activity| (activity.quiet_since != Some(quiet_since)).then_some(());
            if detect_bytes(&self.activity.lock()).is_some() {
                continue;
            }
            self.send_ping().await;
            let timeout = self.pings.lock().timeout;
            if tokio::time::timeout(timeout, self.wait_for_activity(detect_bytes)).await.is_err() {
                set_silent(true);
                if tokio::time::timeout(MAX_SILENCE, self.wait_for_activity(detect_bytes)).await.is_err() {
                    return;
                }
                set_silent(false);
            }
        }
    }

    /// Returns once the ping has been written, so that a lagging client does not blame the server.
    async fn send_ping(&self) {
        self.pings.lock().send_ping();
        tokio::task::yield_now().await;
        self.wait_for_activity(|activity| activity.delayed_writer.is_none().then_some(())).await;
    }

    async fn wait_for_activity<T>(&self, check: impl Fn(&Activity) -> Option<T>) -> T {
        poll_fn(|_| check(&self.activity.lock()).map_or(Poll::Pending, Poll::Ready)).await
    }
}
