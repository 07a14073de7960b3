//! A node or a load balancer as the client sees it: its links, and whether calls should go to it.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::uri::Scheme;
use http::{StatusCode, Uri};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::connection::STREAM_RESET_CODE;
use crate::exchange::Exchange;
use crate::link::{LinkEvent, LinkTask, Transport};
use crate::network::Network;
use crate::outbox::{Outbox, PendingReply, Progress};
use crate::path_monitor::PathMonitor;
use crate::request::Request;
use crate::retry_budget::RetryBudget;
use crate::write_pacer::{SentCalls, WritePacer};
use crate::{Error, ErrorKind, Outcome};

const MIN_RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RECONNECT_INTERVAL: Duration = Duration::from_secs(5);
/// Failed attempts replace a connection at most this often.
const MIN_CONNECTION_AGE: Duration = Duration::from_secs(1);

struct Link {
    id: u64,
    start_time: Instant,
    /// Absent during the handshake.
    transport: Option<Transport>,
    stream_limit: usize,
    open_count: usize,
    has_sent: bool,
    /// It is false after the server has refused a batch. An upgraded node gets a new link.
    allows_batch: bool,
}

#[derive(Default)]
struct State {
    /// The links that are opening, or accept requests. There are several only if the streams of one have not sufficed.
    links: Vec<Link>,
    next_link_id: u64,
    /// When and why the node last failed or became silent. It is `None` if the node has been heard since.
    failure: Option<(Instant, String)>,
    reconnect_interval: Duration,
    outbox: Outbox,
    pacer: WritePacer,
}

pub(crate) struct Node {
    /// The URL as [`parse_url`] returns it.
    pub url: Uri,
    /// Whether the node is one of `ClientConfig::urls`.
    pub is_configured: bool,
    /// Whether a route has named the URL. Any other URL may be a load balancer that repeats requests.
    pub is_advertised: AtomicBool,
    pub network: Arc<Network>,
    /// For the requests whose owner is this node, whichever node they are sent to.
    pub retry_budget: Arc<RetryBudget>,
    /// Like `Network::changes`, but only for this node and the routes that it has lost.
    pub changes: Arc<Notify>,
    pub path: PathMonitor,
    state: Mutex<State>,
    is_flush_scheduled: AtomicBool,
    /// Whether `State::failure` is only silence, so that the node may just be slow. It changes under the lock of `state`.
    is_silent: AtomicBool,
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
        let [is_advertised, is_flush_scheduled, is_silent] = Default::default();
        Arc::new(Self {
            url,
            is_configured,
            is_advertised,
            network,
            retry_budget: RetryBudget::new(),
            changes: Arc::default(),
            path: PathMonitor::new(),
            state: Mutex::default(),
            is_flush_scheduled,
            is_silent,
        })
    }

    pub fn notify_change(&self) {
        self.changes.notify_waiters();
        self.network.changes.notify_waiters();
    }

    pub fn get_failure_time(&self) -> Option<Instant> {
        self.state.lock().failure.as_ref().map(|(time, _)| *time)
    }

    pub fn is_connected(&self) -> bool {
        let state = self.state.lock();
        state.failure.is_none() && state.links.iter().any(|link| link.transport.is_some())
    }

    pub fn is_usable(&self) -> bool {
        self.state.lock().failure.is_none() && self.has_path()
    }

    /// Whether the node is unusable only because it has not answered, which an overloaded node may not either.
    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Acquire) && self.has_path()
    }

    fn has_path(&self) -> bool {
        !self.path.has_failed() && (self.is_configured || !self.network.is_direct_access_failing())
    }

    /// Whether pings on the link `link_id` would detect the node's silence.
    pub fn is_monitored(&self, link_id: u64) -> bool {
        let is_match =
            |link: &Link| link.id == link_id && matches!(link.transport, Some(Transport::Http2(_)));
        self.state.lock().links.iter().any(is_match)
    }

    /// Records a part of a response. A 5xx `status` may come from a proxy that cannot reach the node.
    pub fn record_response(&self, status: StatusCode) {
        if !status.is_server_error() && self.path.record_response() {
            self.notify_change();
        }
    }

    /// Starts a connection to an unusable node in the background, or probes its failed path, unless the last try is too recent.
    pub fn reconnect_if_due(self: &Arc<Self>) {
        let now = Instant::now();
        if self.path.has_failed() && self.get_failure_time().is_none() {
            self.repeat_probe_if_due(now);
        }
        let state = self.state.lock();
        let is_due = state.links.is_empty()
            && state.failure.as_ref().is_none_or(|(time, _)| *time + state.reconnect_interval <= now);
        if is_due && (self.is_configured || self.network.try_start_probe(now)) {
            self.open_link(state);
        }
    }

    /// Closes an HTTP/1.1 link after a timeout. It has no pings, so only a new handshake shows whether the node is silent.
    pub fn record_timeout(self: &Arc<Self>, link_id: u64) {
        self.close_link_if(link_id, |link| matches!(link.transport, Some(Transport::Http1)));
    }

    /// Lets the open requests of an HTTP/2 link finish, and sends further ones on a new connection.
    pub fn replace_connection(self: &Arc<Self>, link_id: u64) {
        self.close_link_if(link_id, |link| {
            matches!(link.transport, Some(Transport::Http2(_)))
                && link.start_time.elapsed() >= MIN_CONNECTION_AGE
        });
    }

    fn close_link_if(self: &Arc<Self>, link_id: u64, predicate: impl Fn(&Link) -> bool) {
        let is_selected = self.state.lock().links.iter().any(|link| link.id == link_id && predicate(link));
        if is_selected {
            self.handle_link_event(link_id, LinkEvent::Closed);
        }
    }

    /// The error of a request that was not sent because of this node's failure.
    pub fn create_connection_error(&self) -> Error {
        self.describe_failure(&self.state.lock())
    }

    fn describe_failure(&self, state: &State) -> Error {
        let reason = state.failure.as_ref().map_or("no connection is open", |(_, reason)| reason);
        let message = format!("cannot reach {}: {reason}", format_url(&self.url, ""));
        Error::new(ErrorKind::Connection, "connection_failed", message, Outcome::NotApplied)
    }

    /// Sends `request` together with those of the other tasks that are ready to run, once the node is connected.
    pub fn send_request(
        self: &Arc<Self>,
        request: Arc<Request>,
        deadline: Instant,
        allows_batch: bool,
    ) -> PendingReply {
        self.path.record_request();
        let reply = self.state.lock().outbox.add_attempt(request, deadline, allows_batch);
        self.schedule_flush();
        reply
    }

    /// The caller must not hold `state`, since a runtime that shuts down drops a new task at once.
    fn schedule_flush(self: &Arc<Self>) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current()
            && !self.is_flush_scheduled.swap(true, AcqRel)
        {
            runtime.spawn(ScheduledFlush(self.clone()).run());
        }
    }

    /// Applies `change`, and sends the attempts that can leave after it.
    fn update_state(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let can_send = state.outbox.can_send();
        drop(state);
        if can_send {
            self.schedule_flush();
        }
    }

    fn open_link(self: &Arc<Self>, mut state: parking_lot::MutexGuard<State>) {
        let (id, start_time) = (state.next_link_id, Instant::now());
        state.next_link_id += 1;
        state.links.push(Link {
            id,
            start_time,
            transport: None,
            stream_limit: 0,
            open_count: 0,
            has_sent: false,
            allows_batch: true,
        });
        drop(state);
        LinkTask::start(self, id);
    }

    /// Assigns the waiting attempts to free streams, and opens a further connection if those run out.
    fn take_exchanges(self: &Arc<Self>) -> Vec<Exchange> {
        let (mut exchanges, mut guard) = (Vec::new(), self.state.lock());
        while guard.outbox.can_send() {
            let State { links, failure, outbox, pacer, .. } = &mut *guard;
            let free_link =
                links.iter_mut().find(|link| failure.is_none() && link.open_count < link.stream_limit);
            let Some(Link { id, transport: Some(transport), open_count, has_sent, allows_batch, .. }) =
                free_link
            else {
                let is_full = |link: &Link| {
                    link.stream_limit > 0 && matches!(link.transport, Some(Transport::Http2(_)))
                };
                if links.is_empty() || (failure.is_none() && links.iter().all(is_full)) {
                    self.open_link(guard);
                }
                break;
            };
            let now = Instant::now();
            let progress = Arc::new(Progress { link_id: *id, activity_time: Mutex::new(now) });
            let attempts = outbox.take_attempts(*allows_batch, &progress);
            let Some(request) = attempts.first().map(|attempt| &attempt.request) else { break };
            (*open_count, *has_sent) = (*open_count + 1, true);
            let upload_permit = request
                .is_upload()
                .then(|| UploadPermit { node: self.clone(), entity_hash: request.entity_hash });
            let stream =
                Stream { node: self.clone(), link_id: *id, calls: pacer.record_write(now, attempts.len()) };
            exchanges.push(Exchange {
                stream,
                transport: transport.clone(),
                upload_permit,
                progress,
                attempts,
            });
        }
        exchanges
    }

    /// The events of a link that has closed are ignored.
    pub fn handle_link_event(self: &Arc<Self>, link_id: u64, event: LinkEvent) {
        let initial_status = (self.is_usable(), self.is_silent());
        self.update_state(|state| {
            let Some(index) = state.links.iter().position(|link| link.id == link_id) else { return };
            match event {
                LinkEvent::Opened(transport) => {
                    state.links[index].transport = Some(transport);
                    state.reconnect_interval = Duration::ZERO;
                    self.end_failure(state);
                }
                LinkEvent::StreamLimit(limit) => state.links[index].stream_limit = limit,
                LinkEvent::Silent => {
                    let now = Instant::now();
                    if state.failure.replace((now, "it does not answer".to_owned())).is_none() {
                        self.is_silent.store(true, Release);
                    }
                }
                LinkEvent::Heard => self.end_failure(state),
                LinkEvent::Closed if !state.links[index].has_sent && state.outbox.can_send() => {
                    self.record_failure(
                        state,
                        "the connection closed before its first request".to_owned(),
                        false,
                    );
                }
                LinkEvent::Closed if state.failure.is_none() => return drop(state.links.remove(index)),
                // Only a new handshake could end the failure.
                LinkEvent::Closed | LinkEvent::Abandoned => state.links.clear(),
                LinkEvent::Failed(error) => self.record_failure(state, error.message, false),
                LinkEvent::TimedOut(error) => {
                    let is_silent = self.is_silent.load(Acquire);
                    self.record_failure(state, error.message, is_silent);
                }
            }
            if !self.is_configured {
                self.network.record_direct_access(state.failure.is_none());
            }
        });
        if (self.is_usable(), self.is_silent()) != initial_status {
            self.notify_change();
        }
    }

    fn end_failure(&self, state: &mut State) {
        // A proxy is never silent, so only the end of a failure shows that the node itself is there.
        if state.failure.take().is_some() {
            self.path.record_response();
        }
        self.is_silent.store(false, Release);
    }

    fn record_failure(&self, state: &mut State, reason: String, is_silent: bool) {
        state.failure = Some((Instant::now(), reason));
        self.is_silent.store(is_silent, Release);
        state.reconnect_interval =
            (2 * state.reconnect_interval).clamp(MIN_RECONNECT_INTERVAL, MAX_RECONNECT_INTERVAL);
        state.links.clear();
        let error = self.describe_failure(state);
        state.outbox.fail_attempts(&error);
    }
}

/// Dropping it allows the next flush, also if its runtime shuts down before it has run.
struct ScheduledFlush(Arc<Node>);

impl ScheduledFlush {
    async fn run(self) {
        // A worker thread runs a new task first. This moves it behind the other ready tasks, which may add attempts.
        let mut has_yielded = false;
        poll_fn(|context| match std::mem::replace(&mut has_yielded, true) {
            true => Poll::Ready(()),
            false => {
                context.waker().wake_by_ref();
                Poll::Pending
            }
        })
        .await;
        let node = self.0.clone();
        let write_time = node.state.lock().pacer.get_write_time(Instant::now());
        if let Some(write_time) = write_time {
            tokio::time::sleep_until(write_time).await;
        }
        drop(self);
        let exchanges: FuturesUnordered<_> = node.take_exchanges().into_iter().map(Exchange::run).collect();
        drop(node);
        // Without tokio's budget, the first poll sends every request, in order.
        tokio::task::unconstrained(exchanges.count()).await;
    }
}

impl Drop for ScheduledFlush {
    fn drop(&mut self) {
        self.0.is_flush_scheduled.store(false, Release);
    }
}

/// Counts as one of a link's open requests until it is dropped.
pub(crate) struct Stream {
    pub node: Arc<Node>,
    link_id: u64,
    calls: SentCalls,
}

impl Stream {
    fn update_link(&self, change: impl FnOnce(&mut Link)) {
        self.node.update_state(|state| {
            state.links.iter_mut().find(|link| link.id == self.link_id).map_or((), change)
        });
    }

    pub fn stop_batches(&self) {
        self.update_link(|link| link.allows_batch = false);
    }

    pub fn record_error(&self, error: &Error) {
        if error.kind != ErrorKind::Connection || error.code == STREAM_RESET_CODE {
            return;
        }
        // A server that closes a connection in good order may well accept the next one.
        let is_graceful = error.outcome == Outcome::NotApplied;
        let event = if is_graceful { LinkEvent::Closed } else { LinkEvent::Failed(error.clone()) };
        self.node.handle_link_event(self.link_id, event);
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.node.state.lock().pacer.record_completion(self.calls);
        self.update_link(|link| link.open_count -= 1);
    }
}

/// Counts as one of an entity's uploads until it is dropped.
pub(crate) struct UploadPermit {
    node: Arc<Node>,
    entity_hash: u64,
}

impl Drop for UploadPermit {
    fn drop(&mut self) {
        self.node.update_state(|state| state.outbox.finish_upload(self.entity_hash));
    }
}
