//! Keeps the calls of one batch to one entity in order, across forwarding, moves and failovers.
//!
//! A batch's task queues its first attempts on this node in order by itself. Every other attempt names the latest earlier
//! call that has not ended, and the owner holds it until that one has arrived, as it does for calls between entities.

use std::sync::Arc;

use parking_lot::Mutex;
use pindb_protocol::EntityKey;
use pindb_runtime::{CallOrder, Fingerprint, LaterCalls, Outcome, Request};
use tokio::sync::Notify;

use super::{CallResult, has_stored_key};

#[derive(Clone, Copy, Default)]
struct CallState {
    entity_hash: u64,
    /// The position among the calls to its entity, from 1.
    number: u64,
    /// Set for a routed call that can write and has an idempotency key.
    key_hash: Option<u128>,
    is_finished: bool,
    /// Whether the call has needed more than a first attempt on this node.
    is_routed: bool,
    /// Whether an attempt that can write has no result yet.
    is_writing: bool,
    ended_attempt_count: u32,
    /// Whether an attempt has succeeded, or may have written.
    has_run: bool,
}

#[derive(Default)]
struct BatchState {
    calls: Vec<CallState>,
    has_routed_call: bool,
}

pub(crate) struct BatchOrder {
    id: u64,
    state: Mutex<BatchState>,
    attempt_ended: Notify,
}

/// Dropping it ends the call, so that later ones no longer wait for it.
pub struct BatchPosition {
    batch: Arc<BatchOrder>,
    index: usize,
    entity_hash: u64,
}

impl BatchOrder {
    /// `id` is random.
    pub fn new(id: u64, call_count: usize) -> Arc<Self> {
        let state = BatchState { calls: Vec::with_capacity(call_count), has_routed_call: false };
        Arc::new(Self { id, state: Mutex::new(state), attempt_ended: Notify::new() })
    }

    pub fn add_call(self: &Arc<Self>, key: &EntityKey) -> BatchPosition {
        let (calls, entity_hash) = (&mut self.state.lock().calls, key.partition_hash());
        let number =
            calls.iter().rfind(|call| call.entity_hash == entity_hash).map_or(0, |call| call.number) + 1;
        calls.push(CallState { entity_hash, number, ..CallState::default() });
        BatchPosition { batch: self.clone(), index: calls.len() - 1, entity_hash }
    }
}

impl BatchPosition {
    fn is_pending_call(&self, call: &CallState) -> bool {
        call.entity_hash == self.entity_hash && !call.is_finished
    }

    /// Begins a first attempt on this node. Returns false if that could overtake an earlier call.
    pub(super) fn begin_local_attempt(&self, request: &Request) -> bool {
        let BatchState { calls, has_routed_call } = &mut *self.batch.state.lock();
        let could_overtake = *has_routed_call
            && calls[..self.index].iter().any(|call| call.is_routed && self.is_pending_call(call));
        calls[self.index].is_writing = !could_overtake && !request.operation.is_read_only();
        !could_overtake
    }

    /// Makes the entity's later calls name their predecessors.
    pub(super) fn begin_routing(&self, request: &Request) {
        let key = request.idempotency_key.as_deref().filter(|_| has_stored_key(request));
        let state = &mut *self.batch.state.lock();
        state.calls[self.index].key_hash = key.map(Fingerprint::hash_key);
        (state.has_routed_call, state.calls[self.index].is_routed) = (true, true);
    }

    /// Returns the order that the attempt must carry, unless the entity has no other call that may be in transit.
    pub(super) fn begin_routed_attempt(&self, request: &Request) -> Option<CallOrder> {
        let calls = &mut self.batch.state.lock().calls;
        calls[self.index].is_writing = !request.operation.is_read_only();
        let predecessor = calls[..self.index].iter().rposition(|call| self.is_pending_call(call));
        let has_successor = || calls[self.index + 1..].iter().any(|call| self.is_pending_call(call));
        // An earlier call that has ended without a reply can still reach the owner, which must then refuse it.
        let follows_routed_call =
            || calls[..self.index].iter().any(|call| call.is_routed && call.entity_hash == self.entity_hash);
        let to_number = |index: usize| calls[index].number;
        (predecessor.is_some() || has_successor() || follows_routed_call()).then(|| {
            CallOrder::new(
                self.batch.id ^ self.entity_hash,
                to_number(self.index),
                predecessor.map_or(0, to_number),
            )
        })
    }

    /// Whether this call's attempt can write, and follows a pending call without a key. That one could not be repeated after
    /// an abandoned attempt, whose outcome is unknown.
    pub(super) fn may_overtake_unkeyed_call(&self) -> bool {
        let calls = &self.batch.state.lock().calls;
        calls[self.index].is_writing
            && calls[..self.index]
                .iter()
                .rev()
                .any(|call| self.is_pending_call(call) && call.key_hash.is_none())
    }

    pub(super) fn end_attempt(&self, result: &CallResult) {
        self.update_call(|call| {
            call.has_run |= result
                .as_ref()
                .err()
                .is_none_or(|error| call.is_writing && error.outcome == Outcome::Unknown);
            (call.is_writing, call.ended_attempt_count) = (false, call.ended_attempt_count + 1);
        });
    }

    fn update_call(&self, update: impl FnOnce(&mut CallState)) {
        let mut state = self.batch.state.lock();
        update(&mut state.calls[self.index]);
        if state.has_routed_call {
            drop(state);
            self.batch.attempt_ended.notify_waiters();
        }
    }

    /// Returns what the repetition of a call with a key must carry. `may_have_run` is from [`Self::was_overtaken`].
    pub(super) fn list_later_calls(&self, may_have_run: bool) -> Option<Box<LaterCalls>> {
        let calls = &self.batch.state.lock().calls;
        let key_hashes: Vec<_> = (calls[self.index + 1..].iter())
            .filter(|call| call.entity_hash == self.entity_hash && (call.has_run || !call.is_finished))
            .filter_map(|call| call.key_hash)
            .collect();
        // Before its first attempt, the later calls wait for this one.
        (calls[self.index].ended_attempt_count > 0 && (may_have_run || !key_hashes.is_empty()))
            .then(|| Box::new(LaterCalls { may_have_run, key_hashes }))
    }

    /// Whether a later call to the entity has run, so that a repetition of this one would follow it. It waits for the
    /// attempts of later writes that are in flight now. Any further attempt waits for this call.
    ///
    /// If this call has a key, the later calls with keys do not count, since the owner looks those up.
    pub(super) async fn was_overtaken(&self) -> bool {
        let has_key = self.batch.state.lock().calls[self.index].key_hash.is_some();
        let get_later_calls = || self.batch.state.lock().calls[self.index + 1..].to_vec();
        let initial_calls = get_later_calls();
        loop {
            // The future is created before the check, so that it misses no later change.
            let attempt_ended = self.batch.attempt_ended.notified();
            let mut calls = get_later_calls().into_iter().zip(&initial_calls).filter(|(call, _)| {
                call.entity_hash == self.entity_hash && !(has_key && call.key_hash.is_some())
            });
            if calls.clone().any(|(call, _)| call.has_run) {
                return true;
            }
            if !calls.any(|(call, initial)| {
                initial.is_writing
                    && !call.is_finished
                    && call.ended_attempt_count == initial.ended_attempt_count
            }) {
                return false;
            }
            attempt_ended.await;
        }
    }
}

impl Drop for BatchPosition {
    fn drop(&mut self) {
        self.update_call(|call| (call.is_finished, call.has_run) = (true, call.has_run || call.is_writing));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use pindb_runtime::{CallError, ErrorCode, Operation};

    use super::*;

    fn create_write(name: &str) -> Request {
        let operation = Operation::Call { method: "append".into(), arguments: Default::default() };
        Request::new(EntityKey::new("Ledger", name).unwrap(), operation)
    }

    #[test]
    fn an_attempt_names_the_latest_pending_call_to_its_entity() {
        let (batch, requests) = (BatchOrder::new(0, 4), ["a", "b", "a", "a"].map(create_write));
        let [first, other, second, third] = requests.each_ref().map(|request| batch.add_call(&request.key));
        let create_order = |index, predecessor| Some(CallOrder::new(first.entity_hash, index, predecessor));
        first.begin_routing(&requests[0]);
        assert!(other.begin_local_attempt(&requests[1]) && !second.begin_local_attempt(&requests[2]));
        assert_eq!(first.begin_routed_attempt(&requests[0]), create_order(1, 0));
        assert_eq!(other.begin_routed_attempt(&requests[1]), None);
        assert_eq!(third.begin_routed_attempt(&requests[3]), create_order(3, 2));
        drop(second);
        assert_eq!(third.begin_routed_attempt(&requests[3]), create_order(3, 1));
        let expected_order = create_order(3, 0);
        drop(first);
        assert_eq!(third.begin_routed_attempt(&requests[3]), expected_order);
    }

    #[test]
    fn a_repeated_call_with_a_key_carries_the_later_keys_of_its_entity() {
        let mut requests = ["a", "b", "a", "a"].map(create_write);
        for (index, request) in requests[..3].iter_mut().enumerate() {
            request.idempotency_key = Some(index.to_string());
        }
        let batch = BatchOrder::new(0, 4);
        let positions = requests.each_ref().map(|request| batch.add_call(&request.key));
        let lose_reply = |index: usize| {
            positions[index].begin_routing(&requests[index]);
            positions[index].begin_routed_attempt(&requests[index]);
            positions[index].end_attempt(&Err(CallError::unknown(ErrorCode::NoOwner, "")));
        };
        (0..3).for_each(lose_reply);
        assert_eq!(positions[0].was_overtaken().now_or_never(), Some(false));
        assert_eq!(positions[0].list_later_calls(false).unwrap().key_hashes, [Fingerprint::hash_key("2")]);
        assert_eq!(positions[2].list_later_calls(false), None);
        lose_reply(3);
        assert_eq!(positions[0].was_overtaken().now_or_never(), Some(true));
    }

    #[test]
    fn a_keyed_attempt_is_awaited_only_while_an_earlier_call_without_a_key_is_pending() {
        let (batch, mut requests) = (BatchOrder::new(0, 4), ["b", "a", "a", "a"].map(create_write));
        requests[2..].iter_mut().for_each(|request| request.idempotency_key = Some("key".into()));
        let [_other, unkeyed, _keyed, last] = requests.each_ref().map(|request| {
            let position = batch.add_call(&request.key);
            position.begin_routing(request);
            position.begin_routed_attempt(request);
            position
        });
        assert!(last.may_overtake_unkeyed_call());
        drop(unkeyed);
        assert!(!last.may_overtake_unkeyed_call());
    }

    #[test]
    fn a_call_was_overtaken_if_a_later_write_in_flight_may_have_been_applied() {
        for (error, expected) in [
            (CallError::not_applied(ErrorCode::NotOwner, ""), false),
            (CallError::unknown(ErrorCode::NoOwner, ""), true),
        ] {
            let (batch, request) = (BatchOrder::new(0, 2), create_write("a"));
            let [first, second] = [(); 2].map(|()| batch.add_call(&request.key));
            assert!(second.begin_local_attempt(&request));
            first.begin_routing(&request);
            let mut check = std::pin::pin!(first.was_overtaken());
            assert_eq!(check.as_mut().now_or_never(), None);
            second.end_attempt(&Err(error));
            second.begin_routed_attempt(&request);
            assert_eq!(check.now_or_never(), Some(expected));
        }
    }
}
