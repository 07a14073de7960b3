//! A node or a load balancer as the client sees it: its connection, and whether calls should go to it.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::uri::{PathAndQuery, Scheme};
use http::{Request, Response, StatusCode, Uri};
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::connection::{
    Connection, Driver, Monitor, PING_DELAY, PING_TIMEOUT, QueueProbe, STREAM_RESET_CODE, open_connection,
};
use crate::network::Network;
use crate::stream_queue::StreamQueue;
use crate::uploads::{MIN_UPLOAD_BYTES_PER_SECOND, Uploads};
use crate::{Error, ErrorKind, Outcome};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RECONNECT_INTERVAL: Duration = Duration::from_secs(5);
/// Applies until the server has sent its limit. HTTP/2 recommends that servers allow at least this many.
const INITIAL_STREAM_LIMIT: usize = 100;
const MAX_HTTP1_CONNECTIONS: usize = 4096;
/// Failed attempts replace a connection at most this often.
const MIN_CONNECTION_AGE: Duration = Duration::from_secs(1);
/// Bodies up to this size need no upload permit, since those of all of an entity's streams fit a connection's window.
const MAX_SMALL_BODY_BYTES: usize = 4 << 10;
/// Copies of a larger request or response would take a slow link from the attempt that is transferring it.
pub(crate) const MAX_SMALL_TRANSFER_BYTES: usize = 64 << 10;
const MAX_DOWNLOAD_PAUSE: Duration = Duration::from_secs(2);
/// A connection that has received more than this carries responses, and not only answers to pings.
const MIN_BACKLOG_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Progress {
    /// When a part of the response's body last arrived.
    pub receive_time: Option<Instant>,
    pub received_bytes: usize,
    /// The size of the body once it is sent, unless it is small.
    upload_bytes: usize,
    /// The longest period that the upload may get.
    upload_period: Option<Range<Instant>>,
    /// Present once the attempt is sent over HTTP/2.
    queue_probe: Option<QueueProbe>,
    /// Whether a request that was sent after this one became overdue was answered first, despite a backlog.
    pub is_overtaken: bool,
}

impl Progress {
    /// Returns whether the response may be queued behind others that its connection is receiving.
    pub fn probe_backlog(&mut self, overdue_time: Instant) -> bool {
        let Some(probe) = &self.queue_probe else { return false };
        self.is_overtaken = self.received_bytes == 0
            && probe.get_answered_send_time() > Some(overdue_time)
            && probe.has_delayed_ping();
        !self.is_overtaken && probe.probe_backlog(MIN_BACKLOG_BYTES)
    }

    /// Returns whether responses have arrived since the previous call, and have delayed a ping.
    pub fn confirm_backlog(&mut self) -> bool {
        (!self.is_overtaken || self.received_bytes > 0)
            && self.queue_probe.as_mut().is_some_and(|probe| probe.confirm_backlog(MIN_BACKLOG_BYTES))
    }

    fn record_part(&mut self, byte_count: usize) {
        self.receive_time = Some(Instant::now());
        self.received_bytes += byte_count;
    }

    fn compute_transfer_deadline(&self, uploads: &Uploads) -> Option<Instant> {
        if self.received_bytes > MAX_SMALL_TRANSFER_BYTES {
            return Some(self.receive_time? + MAX_DOWNLOAD_PAUSE);
        }
        let (period, mut upload_time) = (self.upload_period.as_ref()?, uploads.estimate_time());
        if self.upload_bytes > MAX_SMALL_TRANSFER_BYTES {
            let min_seconds = self.upload_bytes as f64 / MIN_UPLOAD_BYTES_PER_SECOND;
            upload_time = upload_time.max(Duration::from_secs_f64(min_seconds));
        }
        let silence_deadline = self.queue_probe.as_ref().and_then(QueueProbe::get_silence_deadline);
        Some(period.end.min(period.start + upload_time).min(silence_deadline.unwrap_or(period.end)))
    }
}

#[derive(Default)]
pub(crate) struct AttemptTimes {
    /// Empty while the attempt waits for a connection or a stream, and so can be cancelled without any effect.
    pub send_time: OnceLock<Instant>,
    pub progress: parking_lot::Mutex<Progress>,
}

#[derive(Clone)]
enum Transport {
    Http2(Connection),
    Http1,
}

#[derive(Default)]
enum Link {
    #[default]
    Closed,
    Connecting,
    Open(Transport),
}

#[derive(Default)]
struct State {
    link: Link,
    /// Rises whenever `link` closes, after which the task of that connection can no longer change this state.
    generation: u64,
    /// When and why the node last failed or became silent. It is `None` if the node has been heard since.
    failure: Option<(Instant, String)>,
    reconnect_interval: Duration,
}

impl State {
    fn get_transport(&self) -> Option<(Transport, u64)> {
        match &self.link {
            Link::Open(transport) if self.failure.is_none() => Some((transport.clone(), self.generation)),
            _ => None,
        }
    }

    fn close_link(&mut self) {
        self.link = Link::Closed;
        self.generation += 1;
    }

    fn set_silent(&mut self, is_silent: bool) {
        self.failure = is_silent.then(|| (Instant::now(), "it does not answer".to_owned()));
    }

    fn record_failure(&mut self, error: &Error) {
        self.failure = Some((Instant::now(), error.message.clone()));
        self.reconnect_interval =
            (2 * self.reconnect_interval).clamp(MIN_RECONNECT_INTERVAL, MAX_RECONNECT_INTERVAL);
        self.close_link();
    }
}

pub(crate) struct Node {
    /// The URL as [`parse_url`] returns it.
    pub url: Uri,
    /// Whether the node is one of `ClientConfig::urls`.
    pub is_configured: bool,
    /// Whether a route has named the URL. Any other URL may be a load balancer that repeats requests.
    pub is_advertised: AtomicBool,
    network: Arc<Network>,
    state: watch::Sender<State>,
    queue: StreamQueue,
}

/// Parses a base URL, so that all spellings of it are equal.
pub(crate) fn parse_url(text: &str) -> Result<Uri, Error> {
    let url = reqwest::Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.and_then(|url| (url.origin().ascii_serialization() + url.path().trim_end_matches('/')).parse().ok())
        .ok_or_else(|| Error::invalid_request(format!("{text:?} is not an http:// or https:// URL")))
}

pub(crate) fn uses_tls(url: &Uri) -> bool {
    url.scheme() == Some(&Scheme::HTTPS)
}

pub(crate) fn format_url(base_url: &Uri, path: &str) -> String {
    base_url.to_string().trim_end_matches('/').to_owned() + path
}

impl Node {
    pub fn new(url: Uri, is_configured: bool, network: Arc<Network>) -> Arc<Self> {
        let (state, queue) = (watch::Sender::default(), StreamQueue::new(INITIAL_STREAM_LIMIT));
        Arc::new(Self { url, is_configured, is_advertised: AtomicBool::new(false), network, state, queue })
    }

    pub fn get_failure_time(&self) -> Option<Instant> {
        self.state.borrow().failure.as_ref().map(|(time, _)| *time)
    }

    pub fn is_connected(&self) -> bool {
        self.state.borrow().get_transport().is_some()
    }

    pub fn is_usable(&self) -> bool {
        let state = self.state.borrow();
        state.failure.is_none()
            && (self.is_configured
                || matches!(state.link, Link::Open(_))
                || !self.network.is_direct_access_failing())
    }

    /// Returns `None` unless the attempt's upload or large response counts as being transferred.
    pub fn get_transfer_deadline(&self, progress: &Progress) -> Option<Instant> {
        progress
            .compute_transfer_deadline(&self.network.uploads)
            .filter(|deadline| Instant::now() < *deadline)
    }

    /// Whether the attempt's large transfer may delay the pings. An upload does not explain a failed connection.
    pub fn is_silence_expected(&self, progress: &Progress) -> bool {
        let has_connection_failed = || !self.state.borrow().reconnect_interval.is_zero();
        let is_uploading = progress.upload_bytes > MAX_SMALL_TRANSFER_BYTES && !has_connection_failed();
        let is_downloading = progress.received_bytes > MAX_SMALL_TRANSFER_BYTES;
        (is_uploading || is_downloading) && self.get_transfer_deadline(progress).is_some()
    }

    /// Starts a connection to an unusable node in the background, unless the last one failed too recently.
    pub fn reconnect_if_due(self: &Arc<Self>) {
        let (now, state) = (Instant::now(), self.state.borrow());
        let is_due = matches!(state.link, Link::Closed)
            && state.failure.as_ref().is_none_or(|(time, _)| *time + state.reconnect_interval <= now);
        drop(state);
        if is_due && (self.is_configured || self.network.try_start_probe(now)) {
            self.start_connection();
        }
    }

    /// Closes an HTTP/1.1 link after a timeout. It has no pings, so only a new handshake shows whether the node is silent.
    pub fn record_timeout(&self) {
        let transport = self.state.borrow().get_transport();
        if let Some((Transport::Http1, generation)) = transport {
            self.update_state(generation, State::close_link);
        }
    }

    /// Lets the open requests finish, and sends further ones on a new HTTP/2 connection, unless the present one has
    /// opened after `send_time`.
    pub fn replace_connection(&self, send_time: Instant) {
        let transport = self.state.borrow().get_transport();
        if let Some((Transport::Http2(connection), generation)) = transport
            && connection.open_time <= send_time
            && connection.open_time.elapsed() >= MIN_CONNECTION_AGE
        {
            self.update_state(generation, State::close_link);
        }
    }

    /// The error of a request that was not sent because of this node's failure.
    pub fn create_connection_error(&self) -> Error {
        let state = self.state.borrow();
        let reason = state.failure.as_ref().map_or("no connection is open", |(_, reason)| reason);
        let message = format!("cannot reach {}: {reason}", format_url(&self.url, ""));
        Error::new(ErrorKind::Connection, "connection_failed", message, Outcome::NotApplied)
    }

    /// Sends the result of `build_request`, whose URI is only a path, once its entity's turn has come and the node is connected. If this
    /// future is dropped before it has set `times.send_time`, the request has not left the client.
    pub async fn send_request(
        self: &Arc<Self>,
        entity_hash: u64,
        lifetime: Range<Instant>,
        body_bytes: usize,
        build_request: impl FnOnce(Instant) -> Request<Bytes>,
        times: &AttemptTimes,
    ) -> Result<Response<Bytes>, Error> {
        let mut permit = self.queue.acquire_permit(entity_hash, lifetime.clone()).await;
        let upload_permit = match body_bytes > MAX_SMALL_BODY_BYTES {
            true => Some(Box::pin(permit.acquire_upload_permit()).await),
            false => None,
        };
        let open_transport = self.state.borrow().get_transport();
        let (transport, generation) = match open_transport {
            Some(transport) => transport,
            None => Box::pin(self.wait_for_transport()).await?,
        };
        let send_time = *times.send_time.get_or_init(Instant::now);
        let upload = (body_bytes > MAX_SMALL_BODY_BYTES).then(|| {
            let mut progress = times.progress.lock();
            progress.upload_bytes = body_bytes;
            progress.upload_period = Some(send_time..send_time + (lifetime.end - send_time) * 2 / 3);
            self.network.uploads.start_upload(body_bytes)
        });
        let mut request = build_request(send_time);
        *request.uri_mut() = self.resolve_path(std::mem::take(request.uri_mut()))?;
        let record_progress = |byte_count| times.progress.lock().record_part(byte_count);
        let result = match transport {
            Transport::Http2(connection) => {
                let queue_probe = connection.create_queue_probe();
                times.progress.lock().queue_probe = Some(queue_probe);
                connection.send_request(request, upload_permit, record_progress).await
            }
            Transport::Http1 => {
                drop(upload_permit);
                Box::pin(self.send_over_http1(request, record_progress)).await
            }
        };
        match &result {
            Ok(response) => {
                if let Some(upload) = upload.filter(|_| response.status().is_success()) {
                    upload.record_success(send_time.elapsed());
                }
                permit.is_refused =
                    matches!(response.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::GATEWAY_TIMEOUT)
            }
            Err(error) if error.code == STREAM_RESET_CODE => {}
            // A server that closes a connection in good order may well accept the next one.
            Err(error) if error.outcome == Outcome::NotApplied => {
                self.update_state(generation, State::close_link)
            }
            Err(error) => self.update_state(generation, |state| state.record_failure(error)),
        }
        drop(permit);
        result
    }

    fn resolve_path(&self, path: Uri) -> Result<Uri, Error> {
        let mut parts = path.into_parts();
        if let (prefix @ [_, _, ..], Some(path)) = (self.url.path().as_bytes(), &mut parts.path_and_query) {
            *path = PathAndQuery::try_from([prefix, path.as_str().as_bytes()].concat())
                .map_err(Error::invalid_request)?;
        }
        (parts.scheme, parts.authority) = (self.url.scheme().cloned(), self.url.authority().cloned());
        Uri::from_parts(parts).map_err(Error::invalid_request)
    }

    async fn send_over_http1(
        &self,
        request: Request<Bytes>,
        record_progress: impl Fn(usize),
    ) -> Result<Response<Bytes>, Error> {
        let mut source = self.network.http.execute(request.try_into()?).await?;
        let (status, headers) = (source.status(), std::mem::take(source.headers_mut()));
        let mut body = Vec::new();
        while let Some(chunk) = source.chunk().await? {
            body.extend_from_slice(&chunk);
            record_progress(chunk.len());
        }
        let mut response = Response::new(Bytes::from(body));
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }

    async fn wait_for_transport(self: &Arc<Self>) -> Result<(Transport, u64), Error> {
        let (generation, mut states) = (self.start_connection(), self.state.subscribe());
        let has_result = |state: &State| state.generation != generation || state.get_transport().is_some();
        let transport = states.wait_for(has_result).await.ok().and_then(|state| state.get_transport());
        transport.ok_or_else(|| self.create_connection_error())
    }

    /// Connects unless the link is open or opening. Returns the link's generation.
    fn start_connection(self: &Arc<Self>) -> u64 {
        let mut generation = 0;
        let is_started = self.state.send_if_modified(|state| {
            generation = state.generation;
            matches!(state.link, Link::Closed).then(|| state.link = Link::Connecting).is_some()
        });
        if is_started {
            let task = ConnectionTask { node: Arc::downgrade(self), generation };
            tokio::spawn(task.run(self.url.clone(), self.network.clone()));
        }
        generation
    }

    /// Applies `change` unless the link of `generation` has closed.
    fn update_state(&self, generation: u64, change: impl FnOnce(&mut State)) {
        let was_usable = self.is_usable();
        self.state.send_if_modified(|state| {
            if state.generation != generation {
                return false;
            }
            change(state);
            if !self.is_configured {
                self.network.record_direct_access(matches!(state.link, Link::Open(_)));
            }
            true
        });
        if self.is_usable() != was_usable {
            self.network.changes.notify_waiters();
        }
    }
}

/// Opens and runs one connection. It does not keep its node alive, so dropping the client closes the connection.
struct ConnectionTask {
    node: Weak<Node>,
    generation: u64,
}

impl ConnectionTask {
    fn update_state(&self, change: impl FnOnce(&mut State)) {
        if let Some(node) = self.node.upgrade() {
            node.update_state(self.generation, change);
        }
    }

    fn set_stream_limit(&self, limit: usize) {
        if let Some(node) =
            self.node.upgrade().filter(|node| node.state.borrow().generation == self.generation)
        {
            // With a limit of 0, no request would ever notice the connection's end. h2 holds the one stream back.
            node.queue.set_limit(limit.max(1));
        }
    }

    fn open_link(&self, transport: Transport) {
        let generation = self.generation;
        self.update_state(|state| {
            *state = State { link: Link::Open(transport), generation, ..State::default() }
        });
    }

    async fn run(self, url: Uri, network: Arc<Network>) {
        match self.connect(&url, &network).await {
            Err(error) => {
                self.update_state(|state| state.record_failure(&Error::from_transport(&error, true)))
            }
            Ok(None) => {
                self.set_stream_limit(MAX_HTTP1_CONNECTIONS);
                self.open_link(Transport::Http1);
            }
            Ok(Some((connection, driver, monitor))) => {
                self.open_link(Transport::Http2(connection));
                let mut driver = pin!(driver.run(|limit| self.set_stream_limit(limit)));
                tokio::select! {
                    biased;
                    () = &mut driver => return,
                    () = monitor.run(|is_silent| self.update_state(|state| state.set_silent(is_silent))) => {}
                }
                // New requests get a new connection. The open ones can still be answered on this one.
                self.update_state(State::close_link);
                driver.await;
            }
        }
    }

    /// Returns `None` if the server is to be reached over HTTP/1.1.
    async fn connect(
        &self,
        url: &Uri,
        network: &Network,
    ) -> io::Result<Option<(Connection, Driver, Monitor)>> {
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = url.port_u16().unwrap_or(if uses_tls(url) { 443 } else { 80 });
        // The system's resolver has its own timeouts, and needs 5 s if its first nameserver is down.
        let lookup = self.run_step_with_timeout(network.resolver.resolve_host(host), LOOKUP_TIMEOUT);
        let mut addresses = lookup.await??;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        let socket = self.run_step(TcpStream::connect(&*addresses)).await??;
        socket.set_nodelay(true)?;
        if !uses_tls(url) {
            if network.use_http2
                && let Ok(connection) = self.run_step(open_connection(Box::new(socket))).await?
            {
                return Ok(Some(connection));
            }
            // A server that is exiting or full also closes the connection, so HTTP/1.1 must prove to work.
            let probe = network.http.get(format_url(url, "/healthz")).send();
            return self.run_step(probe).await?.map(|_| None).map_err(io::Error::other);
        }
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let stream = self.run_step(network.tls.connect(name, socket)).await??;
        if stream.get_ref().1.alpn_protocol() != Some(b"h2") {
            return Ok(None);
        }
        self.run_step(open_connection(Box::new(stream))).await?.map(Some).map_err(io::Error::other)
    }

    /// Runs one round trip of the handshake. A slow one makes the node silent, so that calls go elsewhere meanwhile.
    async fn run_step<T>(&self, step: impl Future<Output = T>) -> io::Result<T> {
        self.run_step_with_timeout(step, CONNECT_TIMEOUT).await
    }

    async fn run_step_with_timeout<T>(
        &self,
        step: impl Future<Output = T>,
        timeout: Duration,
    ) -> io::Result<T> {
        let mut step = pin!(step);
        if let Ok(output) = tokio::time::timeout(PING_DELAY + PING_TIMEOUT, &mut step).await {
            return Ok(output);
        }
        self.update_state(|state| state.set_silent(true));
        Ok(tokio::time::timeout(timeout, step).await?)
    }
}

impl Drop for ConnectionTask {
    /// This also runs if the task's runtime shuts down while the client lives on.
    fn drop(&mut self) {
        self.update_state(|state| {
            if !matches!(state.link, Link::Open(Transport::Http1)) {
                state.close_link();
            }
        });
    }
}
