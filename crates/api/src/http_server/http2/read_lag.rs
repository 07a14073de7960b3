//! Keeps some HTTP/2 connections timely on an event loop that cannot read all attempts of a retry storm.
//!
//! With equal shares of the loop, every connection falls behind, and each admitted call has aged in a socket. So the
//! connections that lag and get refusals catch up one at a time. docs/internals/operations.md states the rule.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::task::Waker;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::http::{HeaderValue, Method, Request, Uri, header};
use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};
use tokio::time::Instant;

use crate::routes::split_call_path;

/// A connection lags once it has had unread input for this long, which is half of the default `host.max_queue_ms`.
const MAX_READ_DELAY: Duration = Duration::from_millis(100);
/// A full share of a queue lasts twice this long by default, so one lagging connection can still keep its entity busy.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(25);
/// A connection that has not caught up after this long moves to the end of its `CatchUpQueue`.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(1);
/// A sender that waits for its TCP window lets the socket run empty, and then fills it with more than this.
const MAX_TIMELY_INPUT_BYTES: usize = 32 << 10;

/// One event loop's lagging connections with refusals. Only the first that has input is read.
#[derive(Default)]
pub(super) struct CatchUpQueue(Mutex<VecDeque<QueuedConnection>>);

struct QueuedConnection {
    id: u64,
    waker: Waker,
    has_input: bool,
}

impl CatchUpQueue {
    /// An event loop moves between threads, so a thread-local variable cannot hold its queue.
    pub fn get_for_current_loop() -> Arc<Self> {
        static QUEUES: LazyLock<Mutex<HashMap<Id, Arc<CatchUpQueue>>>> = LazyLock::new(Mutex::default);
        QUEUES.lock().entry(Handle::current().id()).or_default().clone()
    }
}

/// The parts of a call that decide whether it gets an earlier call's refusal.
pub(super) struct CallIdentity {
    uri: Uri,
    authorization: HeaderValue,
}

pub(super) struct ReadLag {
    connection_id: u64,
    queue: Arc<CatchUpQueue>,
    is_queued: bool,
    /// When a read first left input unread, since the connection last caught up.
    start_time: Option<Instant>,
    is_lagging: bool,
    /// What has been read since the socket was last empty.
    input_bytes: usize,
    catch_up_deadline: Option<Instant>,
    /// The `Authorization` header of each refused path, until `refusal_end_time`.
    refused_calls: HashMap<Box<str>, HeaderValue>,
    refusal_end_time: Option<Instant>,
}

/// Returns `None` unless `request` is a call whose response needs no CORS headers.
fn get_call_authorization<B>(request: &Request<B>) -> Option<&HeaderValue> {
    let is_call = request.method() == Method::POST && split_call_path(request.uri().path()).is_some();
    let headers = request.headers();
    headers.get(header::AUTHORIZATION).filter(|_| is_call && !headers.contains_key(header::ORIGIN))
}

fn wake_first_connection(connections: &VecDeque<QueuedConnection>) {
    if let Some(connection) = connections.iter().find(|connection| connection.has_input) {
        connection.waker.wake_by_ref();
    }
}

impl ReadLag {
    pub fn new(connection_id: u64, queue: Arc<CatchUpQueue>) -> Self {
        Self {
            connection_id,
            queue,
            is_queued: false,
            start_time: None,
            is_lagging: false,
            input_bytes: 0,
            catch_up_deadline: None,
            refused_calls: HashMap::new(),
            refusal_end_time: None,
        }
    }

    /// Whether the connection may be read at `now`. If not, `waker` is woken once it may.
    pub fn can_read(&mut self, now: Instant, waker: &Waker) -> bool {
        if !self.is_queued && self.refused_calls.is_empty() {
            return true;
        }
        if self.refusal_end_time.take_if(|time| now >= *time).is_some() {
            self.refused_calls.clear();
        }
        let mut connections = self.queue.0.lock();
        // The newest has the least to catch up.
        if !std::mem::replace(&mut self.is_queued, true) {
            connections.push_front(QueuedConnection {
                id: self.connection_id,
                waker: waker.clone(),
                has_input: true,
            });
        }
        let index = self.find_index(&connections);
        connections[index].has_input = true;
        if connections.range(..index).any(|connection| connection.has_input) {
            return false;
        }
        if now >= *self.catch_up_deadline.get_or_insert(now + MAX_CATCH_UP_DURATION) {
            self.catch_up_deadline = None;
            connections.rotate_left(index + 1);
            // This wakes the connection itself if no other has input.
            wake_first_connection(&connections);
            return false;
        }
        true
    }

    fn find_index(&self, connections: &VecDeque<QueuedConnection>) -> usize {
        let index = connections.iter().position(|connection| connection.id == self.connection_id);
        index.expect("is_queued is true")
    }

    /// Follows each read of `byte_count` bytes. `is_drained` means that the read has left the socket empty.
    pub fn record_read(&mut self, now: Instant, byte_count: usize, is_drained: bool) {
        self.input_bytes += byte_count;
        if !is_drained {
            self.is_lagging = now >= *self.start_time.get_or_insert(now) + MAX_READ_DELAY;
            return;
        }
        let input_bytes = std::mem::take(&mut self.input_bytes);
        if self.start_time.is_some() && (1..=MAX_TIMELY_INPUT_BYTES).contains(&input_bytes) {
            // Dropping the old value removes the connection from the queue.
            *self = Self::new(self.connection_id, self.queue.clone());
        } else if self.is_queued {
            let mut connections = self.queue.0.lock();
            let index = self.find_index(&connections);
            connections[index].has_input = false;
            wake_first_connection(&connections);
        }
    }

    /// Returns `None` unless a refusal of `request` would be repeated.
    pub fn identify_call<B>(&self, request: &Request<B>) -> Option<Box<CallIdentity>> {
        let authorization = self.is_lagging.then(|| get_call_authorization(request))??.clone();
        Some(Box::new(CallIdentity { uri: request.uri().clone(), authorization }))
    }

    pub fn record_refusal(&mut self, now: Instant, call: CallIdentity) {
        if self.is_lagging {
            self.refusal_end_time.get_or_insert(now + REFUSAL_LIFETIME);
            self.refused_calls.insert(call.uri.path().into(), call.authorization);
        }
    }

    /// Whether `request` is refused without being routed. Stale calls thus leave an entity's time to timely ones.
    pub fn should_repeat_refusal<B>(&self, request: &Request<B>) -> bool {
        let Some(expected) = self.refused_calls.get(request.uri().path()) else { return false };
        // A proxy's connection carries several users' tokens, so the comparison takes constant time.
        get_call_authorization(request)
            .is_some_and(|actual| verify_slices_are_equal(expected.as_bytes(), actual.as_bytes()).is_ok())
    }
}

impl Drop for ReadLag {
    fn drop(&mut self) {
        if self.is_queued {
            let mut connections = self.queue.0.lock();
            connections.retain(|connection| connection.id != self.connection_id);
            wake_first_connection(&connections);
        }
    }
}

#[cfg(test)]
mod tests;
