//! Delivers the calls from one instance to one entity in the order in which they were made.
//!
//! A call must not wait for the result of the one before it, which may depend on it. So the calls travel
//! concurrently, each names the latest earlier one that has not ended, and the receiver holds it until that
//! one has arrived. If that takes long, the sender tries again with its current knowledge. The receiver's
//! state is therefore only a cache, which a move or a failover need not transfer.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::host::Host;
use crate::responder::CallResult;
use crate::{CallError, ErrorCode, Operation, Outcome, Request, Router};

const PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(100);
const MISSING_PREDECESSOR_MESSAGE: &str = "an earlier call from the same entity has not arrived";
const STREAMS_PER_GENERATION: usize = 128;

/// A call's position among the calls from one instance to one entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallOrder {
    stream_id: u64,
    index: u64,
    /// 0 if every earlier call has ended.
    predecessor_index: u64,
}

struct CallStream {
    id: u64,
    unfinished_indexes: Mutex<BTreeSet<u64>>,
}

/// An instance's streams, by target. A stream lasts as long as it has an unfinished call.
#[derive(Default)]
pub(crate) struct OutgoingStreams(HashMap<EntityKey, Weak<CallStream>>);

/// Dropping it ends the call, so that later ones no longer wait for it.
pub(crate) struct OutgoingCall {
    stream: Arc<CallStream>,
    index: u64,
    key: EntityKey,
    timeout: Duration,
}

impl OutgoingStreams {
    pub fn begin_call(&mut self, host: &Host, key: EntityKey) -> OutgoingCall {
        let stream = self.0.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            if self.0.len() == self.0.capacity() {
                self.0.retain(|_, stream| stream.strong_count() > 0);
            }
            let id = host.environment.generate_random();
            let stream = Arc::new(CallStream { id, unfinished_indexes: Mutex::default() });
            self.0.insert(key.clone(), Arc::downgrade(&stream));
            stream
        });
        let index = host.allocate_id();
        stream.unfinished_indexes.lock().insert(index);
        OutgoingCall { stream, index, key, timeout: Duration::from_millis(host.config.default_timeout_ms) }
    }
}

impl OutgoingCall {
    fn get_order(&self) -> CallOrder {
        let predecessor = self.stream.unfinished_indexes.lock().range(..self.index).next_back().copied();
        CallOrder {
            stream_id: self.stream.id,
            index: self.index,
            predecessor_index: predecessor.unwrap_or(0),
        }
    }

    pub async fn send_request(
        self,
        router: &dyn Router,
        method: String,
        arguments: Bytes,
        call_depth: u32,
        is_read_only: bool,
    ) -> CallResult {
        let start_time = Instant::now();
        while let Some(timeout) = self.timeout.checked_sub(start_time.elapsed()) {
            let (method, arguments, order) = (method.clone(), arguments.clone(), Box::new(self.get_order()));
            let operation = if is_read_only {
                Operation::ReadOnlyCall { method, arguments, order: Some(order) }
            } else {
                Operation::OrderedCall { method, arguments, order }
            };
            let mut request = Request::new(self.key.clone(), operation);
            (request.call_depth, request.timeout_ms) = (call_depth, Some(timeout.as_millis() as u64));
            match router.route_request(request).await {
                Err(error)
                    if error.code == ErrorCode::Unavailable
                        && error.message == MISSING_PREDECESSOR_MESSAGE => {}
                result => return result,
            }
        }
        Err(CallError::not_applied(ErrorCode::DeadlineExceeded, MISSING_PREDECESSOR_MESSAGE))
    }
}

impl Drop for OutgoingCall {
    fn drop(&mut self) {
        self.stream.unfinished_indexes.lock().remove(&self.index);
    }
}

#[derive(Default)]
struct StreamPosition {
    arrived_index: u64,
    /// The greatest index of a call that has ended with an outcome other than `not_applied`.
    applied_index: u64,
    running_count: usize,
}

/// A call that has arrived and has no result yet.
struct RunningCall<'a> {
    position: &'a watch::Sender<StreamPosition>,
    index: u64,
    may_be_applied: bool,
}

impl Drop for RunningCall<'_> {
    fn drop(&mut self) {
        self.position.send_if_modified(|position| {
            if self.may_be_applied {
                position.applied_index = position.applied_index.max(self.index);
            }
            position.running_count -= 1;
            position.running_count == 0
        });
    }
}

/// A partition's streams that were used recently or have a running call. The newer generation is first.
#[derive(Default)]
pub(crate) struct IncomingStreams(Mutex<[HashMap<u64, watch::Sender<StreamPosition>>; 2]>);

impl IncomingStreams {
    fn get_position(&self, stream_id: u64) -> watch::Sender<StreamPosition> {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() == STREAMS_PER_GENERATION {
            // Each running call holds a sender. Without its stream, the next call would wait for its result.
            older.retain(|_, position| position.sender_count() > 1);
            older.extend(newer.drain());
        }
        newer.entry(stream_id).or_insert_with(|| older.remove(&stream_id).unwrap_or_default()).clone()
    }

    /// Runs `submission` once the call's predecessor has arrived. Its first poll must queue or refuse the call.
    pub async fn submit_in_order(
        &self,
        order: CallOrder,
        submission: impl Future<Output = CallResult>,
    ) -> CallResult {
        let position = self.get_position(order.stream_id);
        let mut receiver = position.subscribe();
        let predecessor = receiver.wait_for(|position| position.arrived_index >= order.predecessor_index);
        if tokio::time::timeout(PREDECESSOR_TIMEOUT, predecessor).await.is_err() {
            return Err(CallError::not_applied(ErrorCode::Unavailable, MISSING_PREDECESSOR_MESSAGE));
        }
        position.send_if_modified(|position| {
            position.running_count += 1;
            false
        });
        let mut call = RunningCall { position: &position, index: order.index, may_be_applied: true };
        let mut submission = pin!(submission);
        let first_poll = futures::poll!(&mut submission);
        position.send_modify(|position| position.arrived_index = position.arrived_index.max(order.index));
        let result = match first_poll {
            Poll::Ready(result) => result,
            Poll::Pending => submission.await,
        };
        call.may_be_applied = !result.as_ref().is_err_and(|error| error.outcome == Outcome::NotApplied);
        drop(call);

        // After `NotOwner` the router repeats the call at the next owner, which must not place it after a later one.
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::NotOwner) {
            _ = receiver.wait_for(|position| position.running_count == 0).await;
            if position.borrow().applied_index > order.index {
                let message = "the entity moved after a later call from the same entity had run";
                return Err(CallError::not_applied(ErrorCode::Unavailable, message));
            }
        }
        result
    }
}
