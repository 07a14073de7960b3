//! One event's transaction. It ties responses, operations and messages to their commit.

mod answers;
mod commit;
mod interface;
mod operations;
mod outcome;

use self::operations::Effect;
use crate::instance::{Activity, CallKind, PendingCall};
use crate::panic_guard::catch_entity_panic;
use crate::read_only::InstanceAccess;
use crate::responder::Responder;
use crate::store::Store;
use crate::web_socket::{WebSocketTransaction, WebSockets};
use crate::{CallError, CallId, Entity, EntityError, ErrorCode, Event, TraceContext, Turn};

/// The error of the calls that another handler's rollback has ended. One with the outcome `not_applied` can start again.
pub const ROLLBACK_RESET_MESSAGE: &str =
    "the call's instance has ended, because another handler's writes were rolled back";

/// Unlike a call that only waited, such a call does not start again by itself: it has taken part in the failure.
pub const CANCELLATION_MESSAGE: &str = "another handler has rolled back a turn in which the call ran";

struct Savepoint {
    effect_count: usize,
    alarm_change: Option<Option<u64>>,
    event_bytes: usize,
    outbox: Option<crate::messages::OutboxState>,
    has_erased_results: bool,
    /// The steps of durable calls that have begun inside it.
    steps: Vec<(CallId, String)>,
}

pub(crate) struct ActiveTurn<'a> {
    pub store: Store<'a>,
    pub activity: &'a mut Activity,
    /// The read-only call whose code is running.
    pub read_only_call_id: Option<CallId>,
    web_sockets: WebSocketTransaction<'a>,
    call_depth: u32,
    trace: Option<TraceContext>,
    /// The call that began with this turn. Until it is claimed, its caller may abandon it.
    new_call_id: Option<CallId>,
    /// See [`Turn::set_job_author`].
    job_author: Option<u32>,
    effects: Vec<Effect>,
    savepoints: Vec<Savepoint>,
    /// Once set, nothing more commits, and the instance is dropped after the turn.
    failure: Option<CallError>,
    /// Why the turn's writes could not commit, if the instance lives on. It replaces the errors of the turn's calls.
    refusal: Option<CallError>,
    /// See [`Turn::reset_after_rollback`].
    needs_reset: bool,
    pub has_refused_effect: bool,
}

impl<'a> ActiveTurn<'a> {
    pub fn new(
        mut store: Store<'a>,
        activity: &'a mut Activity,
        web_sockets: &'a mut WebSockets,
        call_depth: u32,
        new_call_id: Option<CallId>,
    ) -> Self {
        store.session.set_connection_state(activity.connection_state);
        store.can_join_group = true;
        let (effects, savepoints) = Default::default();
        Self {
            store,
            activity,
            read_only_call_id: None,
            web_sockets: WebSocketTransaction::new(web_sockets),
            call_depth,
            trace: None,
            new_call_id,
            job_author: None,
            effects,
            savepoints,
            failure: None,
            refusal: None,
            needs_reset: false,
            has_refused_effect: false,
        }
    }

    /// Runs application code, and then [`Self::finish`].
    pub fn deliver_event(mut self, entity: &mut dyn Entity, event: Event<'_>) -> Result<(), CallError> {
        let running_turn = &self.store.slot.running_turn;
        running_turn.begin(self.activity.calls.len(), self.web_sockets.sockets.count_sockets());
        let result = catch_entity_panic(|| entity.handle_event(event, &mut self))
            .map_err(|error| self.apply_refusal(error));
        running_turn.end();
        self.finish(result)?;
        if matches!(self.activity.access, InstanceAccess::Uncommitted(_)) {
            if self.activity.calls.is_empty() {
                self.end_instance();
            } else {
                self.activity.access = InstanceAccess::Uncommitted(Some(Box::new(self.store.detach())));
            }
        }
        Ok(())
    }

    /// Ends the turn with the handler's `result`. After an error the instance must be dropped.
    pub fn finish(&mut self, result: Result<(), CallError>) -> Result<(), CallError> {
        self.check_refused_statement();
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        if self.needs_reset && result.is_ok() {
            return Err(CallError::not_applied(ErrorCode::Unavailable, ROLLBACK_RESET_MESSAGE));
        }
        result.and_then(|()| self.end_transaction()).map_err(|error| self.store.abort(error))?;
        self.activity.connection_state = self.store.session.get_connection_state();
        if let Some(call_id) = self.new_call_id
            && let Some(call) = self.activity.calls.get_mut(&call_id)
        {
            claim_call(Some(call))?;
            if call.is_unstarted_message() {
                return Ok(());
            }
            call.has_waited = true;
            // A stored durable call ends by itself, so the sender's next message does not wait for it.
            if call.durable_run.is_some()
                && let Some(delivery) = call.delivery.take()
                && let Some(responder) = call.responder.take()
            {
                delivery.run_next_message(&self.store, responder);
            }
            if call.kind == CallKind::Method && call.fingerprint.is_none() && !call.is_read_only {
                call.postpone_moves(self.store.slot);
            }
            if let Some(fingerprint) = call.fingerprint.filter(|_| self.activity.calls.len() > 1) {
                self.activity.calls_by_key_hash.insert(fingerprint.key_hash, call_id);
            }
        }
        Ok(())
    }

    fn run_unless_failed(&mut self, action: impl FnOnce(&mut Self) -> Result<(), CallError>) {
        if self.failure.is_none() {
            self.failure = action(self).err().map(|error| self.store.abort(error));
        }
    }

    fn apply_refusal(&self, error: CallError) -> CallError {
        self.refusal.clone().filter(|_| error.code == ErrorCode::ApplicationError).unwrap_or(error)
    }

    fn pop_savepoint(&mut self) -> Result<Savepoint, EntityError> {
        self.savepoints.pop().ok_or_else(|| EntityError::new("no nested transaction is open"))
    }
}

fn claim_call(call: Option<&PendingCall>) -> Result<(), CallError> {
    call.and_then(|call| call.responder.as_ref()).map_or(Ok(()), Responder::claim)
}
