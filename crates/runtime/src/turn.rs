//! The implementation of [`Turn`]: it ties responses, operations and messages to their transaction.

use std::collections::Bound;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, BoxFuture};
use pindb_protocol::EntityKey;
use pindb_storage::{Session, SqlPermissions};

use crate::gate::Output;
use crate::idempotency::Progress;
use crate::instance::{Activity, CallKind, OperationKind, PendingCall, PendingOperation};
use crate::job::Job;
use crate::responder::Responder;
use crate::store::Store;
use crate::web_socket::WebSockets;
use crate::{
    CallError, CallId, EntityError, ErrorCode, Interrupt, OperationId, OperationOutput, Response, TaskOutput,
    Turn, WebSocketFrame, WebSocketId, WebSocketMessage, WebSocketState, migrations,
};

/// Something that leaves the entity if the open transaction commits.
enum Effect {
    Operation(OperationId, BoxFuture<'static, ()>),
    WebSocketFrame(WebSocketId, WebSocketFrame),
}

struct Savepoint {
    effect_count: usize,
    alarm_change: Option<Option<u64>>,
}

pub(crate) struct ActiveTurn<'a> {
    pub store: Store<'a>,
    pub activity: &'a mut Activity,
    /// The read-only call whose code is running.
    pub read_only_call_id: Option<CallId>,
    web_sockets: &'a mut WebSockets,
    call_depth: u32,
    /// The call that began with this turn. Until it is claimed, its caller may abandon it.
    new_call_id: Option<CallId>,
    effects: Vec<Effect>,
    savepoints: Vec<Savepoint>,
    /// Once set, nothing more commits, and the instance is dropped after the turn.
    failure: Option<CallError>,
}

impl<'a> ActiveTurn<'a> {
    pub fn new(
        store: Store<'a>,
        activity: &'a mut Activity,
        web_sockets: &'a mut WebSockets,
        call_depth: u32,
        new_call_id: Option<CallId>,
    ) -> Self {
        let (effects, savepoints) = Default::default();
        Self {
            store,
            activity,
            read_only_call_id: None,
            web_sockets,
            call_depth,
            new_call_id,
            effects,
            savepoints,
            failure: None,
        }
    }

    /// Ends the turn with the handler's `result`. After an error the instance must be dropped.
    pub fn finish(mut self, result: Result<(), CallError>) -> Result<(), CallError> {
        self.check_refused_statement();
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        result.and_then(|()| self.end_transaction(None)).map_err(|error| self.store.abort(error))?;
        if let Some(call_id) = self.new_call_id
            && let Some(call) = self.activity.calls.get(&call_id)
        {
            claim_call(Some(call))?;
            self.activity
                .calls_by_key_hash
                .extend(call.fingerprint.map(|fingerprint| (fingerprint.key_hash, call_id)));
        }
        Ok(())
    }

    fn run_unless_failed(&mut self, action: impl FnOnce(&mut Self) -> Result<(), CallError>) {
        if self.failure.is_none() {
            self.failure = action(self).err().map(|error| self.store.abort(error));
        }
    }

    /// Commits, and sends the transaction's effects to the output gate.
    fn end_transaction(&mut self, answered_call_id: Option<CallId>) -> Result<(), CallError> {
        if !self.savepoints.is_empty() {
            return Err(EntityError::new("a transaction cannot commit while a nested one is open").into());
        }
        let has_started_calls = self.record_started_calls(answered_call_id)?;
        let new_call = self.new_call_id.and_then(|call_id| self.activity.calls.get(&call_id));
        if !self.effects.is_empty() {
            claim_call(new_call)?;
        }
        let has_alarm_change = self.store.transaction.alarm_change.is_some();
        self.store.commit(|| claim_call(new_call))?;
        assert!(
            self.store.has_committed || !has_started_calls,
            "an inserted row did not change the database"
        );
        if has_alarm_change && let Some(alarm) = &mut self.activity.running_alarm {
            alarm.is_superseded = true;
        }
        self.activity.effect_count += u64::from(self.store.has_committed || !self.effects.is_empty());
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Operation(_, task) => self.store.send_output(Output::Task(task)),
                Effect::WebSocketFrame(socket_id, frame) => {
                    if let Some(frame) = self.web_sockets.prepare_frame(socket_id, frame) {
                        self.store.send_output(Output::WebSocketFrame(frame));
                    }
                }
            }
        }
        Ok(())
    }

    /// Records the idempotency keys of the unanswered calls for which this transaction is the first effect, so
    /// that a retry after a failover does not repeat it. Returns whether there were any.
    fn record_started_calls(&mut self, answered_call_id: Option<CallId>) -> Result<bool, CallError> {
        let mut fingerprints = (self.activity.calls.iter().rev())
            .take_while(|(_, call)| call.initial_effect_count == self.activity.effect_count)
            .filter(|(call_id, _)| Some(**call_id) != answered_call_id)
            .filter_map(|(_, call)| call.fingerprint)
            .peekable();
        if fingerprints.peek().is_none() || (self.effects.is_empty() && !self.store.has_changes()) {
            return Ok(false);
        }
        fingerprints
            .try_for_each(|fingerprint| fingerprint.insert_row(&mut self.store, Progress::Started))?;
        Ok(true)
    }

    fn answer_call(&mut self, call_id: CallId, result: Result<Bytes, EntityError>) -> Result<(), CallError> {
        let Some(call) = self.activity.calls.get(&call_id) else { return self.end_transaction(None) };
        let slot = self.store.slot;
        slot.get_host()
            .check_response_size(result.as_ref().map_or_else(|error| error.message.len(), Bytes::len))?;
        let had_effect = call.initial_effect_count != self.activity.effect_count;
        let later_ids = (Bound::Excluded(OperationId(call_id.0)), Bound::Unbounded);
        let has_unfinished_work = self.activity.operations.range(later_ids).next().is_some();
        if has_unfinished_work {
            claim_call(Some(call))?;
        }
        if let Some(fingerprint) = call.fingerprint {
            let has_effect =
                had_effect || has_unfinished_work || !self.effects.is_empty() || self.store.has_changes();
            if had_effect {
                fingerprint.delete_row(&mut self.store)?;
            }
            match &result {
                Ok(body) if has_effect || self.store.stored.exists() => {
                    fingerprint.insert_row(&mut self.store, Progress::Succeeded(body))?;
                }
                Err(error) if has_effect => {
                    fingerprint.insert_row(&mut self.store, Progress::Failed(&error.message))?
                }
                _ => {}
            }
        }
        if call.kind == CallKind::Alarm && result.is_ok() {
            self.store.transaction.alarm_change = Some(self.get_alarm_time_ms());
        }
        self.end_transaction(Some(call_id))?;

        let call = self.activity.calls.remove(&call_id).expect("the call was found above");
        let has_effect = has_unfinished_work || call.initial_effect_count != self.activity.effect_count;
        self.clean_up_call(&call, result.as_ref().err());
        let result = match result {
            Ok(body) => Ok(Response { body, sequence: self.store.get_sequence() }),
            Err(error) if has_effect => Err(CallError::from(error).into_unknown()),
            Err(error) => Err(error.into()),
        };
        for responder in call.responder.into_iter().chain(call.retries) {
            if !has_effect {
                responder.release_claim();
            }
            self.store.send_output(Output::Response(responder, result.clone()));
        }
        Ok(())
    }

    fn clean_up_call(&mut self, call: &PendingCall, error: Option<&EntityError>) {
        let slot = self.store.slot;
        if let Some(fingerprint) = call.fingerprint {
            self.activity.calls_by_key_hash.remove(&fingerprint.key_hash);
        }
        if call.kind == CallKind::Alarm
            && self.activity.running_alarm.take().is_some_and(|alarm| alarm.is_superseded)
        {
            // The next alarm may have come due, and been skipped, while this handler ran.
            slot.partition.alarms.schedule(&slot.key, self.store.get_alarm_time_ms());
        }
        match (call.kind, error) {
            (CallKind::WebSocketOpen(socket_id), Some(_)) => self.web_sockets.remove(socket_id),
            (CallKind::Alarm, Some(error)) => {
                tracing::warn!(entity = %slot.key, %error, "an alarm handler failed")
            }
            _ => {}
        }
    }

    /// Registers an operation, and returns the future that runs it and reports its completion.
    fn register_operation(
        &mut self,
        kind: OperationKind,
        operation: impl Future<Output = OperationOutput> + Send + 'static,
    ) -> Result<(OperationId, BoxFuture<'static, ()>), EntityError> {
        let slot = self.store.slot.clone();
        let limit = slot.get_host().config.max_operations_per_entity;
        if self.activity.operations.len() >= limit {
            return Err(EntityError::new(format!(
                "the entity already has {limit} unfinished calls, timers and tasks"
            )));
        }
        let operation_id = OperationId(slot.get_host().allocate_id());
        let (abort_handle, registration) = AbortHandle::new_pair();
        self.activity.operations.insert(
            operation_id,
            PendingOperation {
                call_depth: self.call_depth,
                read_only_call_id: self.read_only_call_id,
                abort_handle,
                kind,
            },
        );
        let task = async move {
            if let Ok(output) = Abortable::new(operation, registration).await {
                slot.enqueue(Job::Completion(operation_id, output));
            }
        };
        Ok((operation_id, task.boxed()))
    }

    fn start_gated_operation(
        &mut self,
        kind: OperationKind,
        operation: impl Future<Output = OperationOutput> + Send + 'static,
    ) -> Result<OperationId, EntityError> {
        let (operation_id, task) = self.register_operation(kind, operation)?;
        self.effects.push(Effect::Operation(operation_id, task));
        Ok(operation_id)
    }

    fn discard_effects(&mut self, first_index: usize) {
        for effect in self.effects.drain(first_index..) {
            if let Effect::Operation(operation_id, _) = effect {
                self.store.slot.enqueue(Job::Completion(operation_id, OperationOutput::RolledBack));
            }
        }
    }

    fn pop_savepoint(&mut self) -> Result<Savepoint, EntityError> {
        self.savepoints.pop().ok_or_else(|| EntityError::new("no nested transaction is open"))
    }
}

fn claim_call(call: Option<&PendingCall>) -> Result<(), CallError> {
    call.and_then(|call| call.responder.as_ref()).map_or(Ok(()), Responder::claim)
}

impl Turn for ActiveTurn<'_> {
    fn get_key(&self) -> &EntityKey {
        &self.store.slot.key
    }

    fn get_wall_time_ms(&self) -> u64 {
        self.store.slot.get_host().environment.get_wall_time_ms()
    }

    fn get_interrupt(&self) -> &Interrupt {
        &self.store.interrupt
    }

    fn get_read_only_call(&self) -> Option<CallId> {
        self.read_only_call_id
    }

    fn set_read_only_call(&mut self, call_id: Option<CallId>) {
        self.check_refused_statement();
        self.read_only_call_id = call_id;
        self.store
            .session
            .set_permissions(SqlPermissions { can_write: call_id.is_none(), ..Default::default() });
    }

    fn get_session(&mut self) -> Result<&Session, EntityError> {
        match &self.failure {
            Some(failure) => Err(failure.into()),
            None => Ok(self.store.begin().inspect_err(|error| self.failure = Some(error.clone()))?),
        }
    }

    fn commit(&mut self) {
        self.run_unless_failed(|turn| turn.end_transaction(None));
    }

    fn respond(&mut self, call_id: CallId, result: Result<Bytes, EntityError>) {
        self.check_refused_statement();
        let read_only_error =
            self.activity.calls.get_mut(&call_id).and_then(|call| call.read_only_error.take());
        let result = read_only_error.map_or(result, |error| Err(*error));
        self.run_unless_failed(|turn| turn.answer_call(call_id, result));
    }

    fn roll_back(&mut self) {
        self.run_unless_failed(|turn| {
            turn.activity.is_stale |= turn.store.get_failure().is_some() || turn.store.has_changes();
            turn.store.get_failure().filter(|failure| failure.code != ErrorCode::SqlError).map_or(Ok(()), Err)
        });
        self.store.roll_back();
        self.savepoints.clear();
        self.discard_effects(0);
    }

    fn begin_savepoint(&mut self) -> Result<(), EntityError> {
        self.get_session()?.begin_savepoint()?;
        let alarm_change = self.store.transaction.alarm_change;
        self.savepoints.push(Savepoint { effect_count: self.effects.len(), alarm_change });
        Ok(())
    }

    fn release_savepoint(&mut self) -> Result<(), EntityError> {
        self.pop_savepoint()?;
        Ok(self.get_session()?.release_savepoint()?)
    }

    fn roll_back_savepoint(&mut self) -> Result<(), EntityError> {
        let savepoint = self.pop_savepoint()?;
        self.store.transaction.alarm_change = savepoint.alarm_change;
        self.discard_effects(savepoint.effect_count);
        Ok(self.get_session()?.rollback_savepoint()?)
    }

    fn delete_all(&mut self) -> Result<(), EntityError> {
        self.check_effect("delete its data")?;
        self.begin_savepoint()?;
        match migrations::reset_schema(&self.store.session, &self.store.class.definition.migrations) {
            Ok(()) => self.release_savepoint(),
            Err(error) => self.roll_back_savepoint().and(Err(error.into())),
        }
    }

    fn get_alarm_time_ms(&self) -> Option<u64> {
        let is_running = self.activity.running_alarm.as_ref().is_some_and(|alarm| !alarm.is_superseded);
        let committed_time_ms = self.store.stored.metadata.alarm_time_ms.filter(|_| !is_running);
        self.store.transaction.alarm_change.unwrap_or(committed_time_ms)
    }

    fn set_alarm_time_ms(&mut self, time_ms: Option<u64>) {
        if self.check_effect("change its alarm").is_ok() {
            self.store.transaction.alarm_change = Some(time_ms);
        }
    }

    fn call_entity(
        &mut self,
        key: EntityKey,
        method: &str,
        arguments: Bytes,
    ) -> Result<OperationId, EntityError> {
        let host = self.store.slot.get_host();
        let limit = host.config.max_call_depth;
        if self.call_depth >= limit {
            return Err(EntityError::new(format!("the call passes the call depth limit of {limit}")));
        }
        let router = host
            .router
            .load_full()
            .ok_or_else(|| EntityError::new("this host cannot call other entities"))?;
        let call = self.store.slot.partition.outgoing_streams.begin_call(host, &self.store.slot.key, key);
        let (method, call_depth) = (method.to_owned(), self.call_depth + 1);
        let is_read_only = self.read_only_call_id.is_some();
        let operation = async move {
            let result = call.send_request(&**router, method, arguments, call_depth, is_read_only).await;
            OperationOutput::EntityCall(result.map(|response| response.body))
        };
        self.start_gated_operation(OperationKind::EntityCall, operation)
    }

    fn start_timer(&mut self, delay: Duration) -> Result<OperationId, EntityError> {
        let operation = async move {
            tokio::time::sleep(delay).await;
            OperationOutput::Timer
        };
        let (operation_id, task) = self.register_operation(OperationKind::Timer, operation)?;
        self.store.slot.partition.tasks.spawn(task);
        Ok(operation_id)
    }

    fn start_task(&mut self, task: BoxFuture<'static, TaskOutput>) -> Result<OperationId, EntityError> {
        self.check_effect("send a request that can have an effect")?;
        self.start_read_task(task)
    }

    fn start_read_task(&mut self, task: BoxFuture<'static, TaskOutput>) -> Result<OperationId, EntityError> {
        self.start_gated_operation(OperationKind::Task, task.map(OperationOutput::Task))
    }

    fn cancel_operation(&mut self, operation_id: OperationId) {
        if let Some(operation) = self.activity.operations.remove(&operation_id)
            && operation.kind != OperationKind::EntityCall
        {
            operation.abort_handle.abort();
        }
    }

    fn set_events_blocked(&mut self, is_blocked: bool) {
        let blocked_since_id = self.activity.blocked_since_id;
        self.activity.blocked_since_id =
            is_blocked.then(|| blocked_since_id.unwrap_or_else(|| self.store.slot.get_host().allocate_id()));
    }

    fn list_web_sockets(&self, tag: Option<&str>) -> Vec<WebSocketId> {
        self.web_sockets.list_ids(tag)
    }

    fn get_web_socket_state(&mut self, socket_id: WebSocketId) -> Option<&mut WebSocketState> {
        self.web_sockets.get_state(socket_id)
    }

    fn send_web_socket_message(&mut self, socket_id: WebSocketId, message: WebSocketMessage) {
        if self.check_effect("send a WebSocket message").is_err() {
            return;
        }
        self.effects.push(Effect::WebSocketFrame(socket_id, WebSocketFrame::Message(message)));
    }

    fn close_web_socket(&mut self, socket_id: WebSocketId, code: u16, reason: &str) {
        if self.check_effect("close a WebSocket").is_err() {
            return;
        }
        self.effects
            .push(Effect::WebSocketFrame(socket_id, WebSocketFrame::Close { code, reason: reason.into() }));
    }
}
