//! A module-level queue can run one call's job in the turn of another entity. The job's requests then wait until that call's
//! idempotency key is durable, so that no retry after a failover repeats them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::gate::Output;
use crate::instance::Activity;
use crate::job::Job;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::{CallError, CallId, ErrorCode, OperationOutput};

/// The host's calls with a key or a message that have outlived their first turn, by [`CallId::get_author`].
#[derive(Clone, Default)]
pub(crate) struct WaitingCalls(Arc<Mutex<BTreeMap<u32, WaitingCall>>>);

#[derive(Clone)]
pub(crate) struct WaitingCall {
    call_id: CallId,
    slot: Weak<Slot>,
}

/// Dropping it removes the call.
pub(crate) struct WaitingCallGuard(WaitingCalls, CallId);

impl WaitingCalls {
    pub fn insert_call(&self, slot: &Arc<Slot>, call_id: CallId) -> WaitingCallGuard {
        self.0.lock().insert(call_id.get_author(), WaitingCall { call_id, slot: Arc::downgrade(slot) });
        WaitingCallGuard(self.clone(), call_id)
    }

    /// Omits the calls of `slot`, whose own commits store their keys.
    pub fn find_other_call(&self, slot: &Arc<Slot>, author: u32) -> Option<WaitingCall> {
        self.0.lock().get(&author).filter(|call| call.slot.as_ptr() != Arc::as_ptr(slot)).cloned()
    }
}

impl Drop for WaitingCallGuard {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1.get_author());
    }
}

impl WaitingCall {
    /// Runs `operation` once the call's key is durable.
    pub async fn run_after_key(self, operation: impl Future<Output = OperationOutput>) -> OperationOutput {
        let (sender, receiver) = oneshot::channel();
        match self.slot.upgrade() {
            Some(slot) => slot.enqueue(Job::StoreKey(self.call_id, sender)),
            None => drop(sender),
        }
        if receiver.await.is_ok() {
            return operation.await;
        }
        let message =
            "the request was not sent, because the key of the call that has queued it cannot be stored";
        OperationOutput::EntityCall(Err(CallError::not_applied(ErrorCode::Unavailable, message)))
    }
}

impl EntityState {
    /// Answers `sender` through the output gate, or drops it if the key cannot be stored.
    pub fn record_queued_job(&mut self, slot: &Arc<Slot>, call_id: CallId, sender: oneshot::Sender<()>) {
        if !self.try_store_key(slot, call_id) {
            return;
        }
        let Some(stored) = &self.stored else {
            _ = sender.send(());
            return;
        };
        let task = Box::pin(async { _ = sender.send(()) });
        slot.send_output(stored.metadata.sequence, false, Output::Task(task));
    }

    /// Returns false if the call needs a stored key, and has none.
    fn try_store_key(&mut self, slot: &Arc<Slot>, call_id: CallId) -> bool {
        // A call with an operation of its own waits for no queue, so it has only created a function that others reuse.
        let needs_key = |activity: &Activity| {
            activity.calls.get(&call_id).is_some_and(|call| !call.may_have_had_effect(activity.effect_count))
                && !activity.has_operation_from(call_id)
        };
        let Some(mut instance) = self.instance.take_if(|instance| needs_key(&instance.activity)) else {
            return true;
        };
        self.record_queued_work(slot, &mut instance);
        self.end_group();
        !needs_key(&self.instance.insert(instance).activity)
    }
}
