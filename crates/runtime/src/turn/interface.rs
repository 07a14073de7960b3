//! The implementation of [`Turn`], which application code calls.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pindb_protocol::EntityKey;
use pindb_storage::{Session, SqlPermissions};
use tokio::time::Instant;

use super::operations::Effect;
use super::{ActiveTurn, Savepoint};
use crate::durable::RESUME_MARKER;
use crate::idempotency::begin_erasure;
use crate::instance::OperationKind;
use crate::memory::TransferMemory;
use crate::read_only::InstanceAccess;
use crate::{
    Answer, CallId, EntityError, ErrorCode, Interrupt, OperationId, OperationOutput, SendOptions, StepState,
    StreamRouter, TaskOutput, TraceContext, Turn, WebSocketFrame, WebSocketId, WebSocketMessage,
    WebSocketState, migrations,
};

impl ActiveTurn<'_> {
    /// Fails if the running code may call no entity.
    fn get_router(&self) -> Result<Arc<Arc<dyn crate::Router>>, EntityError> {
        let host = self.store.slot.get_host();
        let limit = host.config.max_call_depth;
        if self.call_depth >= limit {
            return Err(EntityError::new(format!("the call passes the call depth limit of {limit}")));
        }
        host.router.load_full().ok_or_else(|| EntityError::new("this host cannot call other entities"))
    }
}

impl Turn for ActiveTurn<'_> {
    fn get_key(&self) -> &EntityKey {
        &self.store.slot.key
    }

    fn get_stream_router(&self) -> Option<Arc<dyn StreamRouter>> {
        self.store.slot.get_host().stream_router.get().cloned()
    }

    fn get_wall_time_ms(&self) -> u64 {
        self.store.slot.get_host().environment.get_application_time_ms()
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

    fn begin_constructor(&mut self) {
        self.activity.access = match self.read_only_call_id {
            Some(_) => InstanceAccess::Provisional,
            None => InstanceAccess::ReadWrite,
        };
    }

    fn end_constructor(&mut self) {
        self.store.session.forget_write_statements();
        self.store.transaction.has_requested_write = false;
    }

    fn set_waiting_for_constructor(&mut self, call_id: CallId, is_waiting: bool) {
        let Some(call) = self.activity.calls.get_mut(&call_id) else { return };
        call.is_waiting_for_constructor = is_waiting;
        if !is_waiting && call.delivery.is_some() {
            // A message's run begins with its method. Events were blocked, so the turn has no other new call.
            call.initial_effect_count = self.activity.effect_count;
            self.new_call_id = Some(call_id);
        }
    }

    fn has_other_started_work(&self, call_id: CallId) -> bool {
        // A durable call is resumed.
        let mut other_calls = (self.activity.calls.iter()).filter(|(other_id, call)| {
            **other_id != call_id && call.durable_run.is_none() && !call.is_read_only
        });
        other_calls
            .any(|(_, call)| call.delivery.is_some() || call.may_have_had_effect(self.activity.effect_count))
            || self.activity.first_background_call_id.is_some()
            || self.web_sockets.sockets.has_instance_socket()
    }

    fn is_retriable_message(&self, call_id: CallId) -> bool {
        let call = self.activity.calls.get(&call_id);
        call.is_some_and(|call| {
            call.delivery.is_some() && !call.may_have_had_effect(self.activity.effect_count)
        })
    }

    fn record_requested_write(&mut self) {
        self.store.transaction.has_requested_write |= self.read_only_call_id.is_none();
    }

    fn has_refused_effect(&mut self) -> bool {
        self.check_refused_statement();
        self.has_refused_effect
    }

    fn get_call_depth(&self) -> u32 {
        self.call_depth
    }

    fn set_call_depth(&mut self, call_depth: u32) {
        self.call_depth = call_depth;
    }

    fn get_trace(&self) -> Option<TraceContext> {
        self.trace
    }

    fn set_trace(&mut self, trace: Option<TraceContext>) {
        self.trace = trace;
    }

    fn get_session(&mut self) -> Result<&Session, EntityError> {
        match &self.failure {
            Some(failure) => Err(failure.into()),
            None => Ok(self
                .store
                .begin_for_application()
                .inspect_err(|error| self.failure = Some(error.clone()))?),
        }
    }

    fn needs_result(&self, call_id: CallId) -> bool {
        self.activity.calls.get(&call_id).is_none_or(|call| call.needs_result())
    }

    fn check_result_size(&mut self, call_id: CallId, byte_count: usize) -> Result<(), EntityError> {
        let Err(error) = self.store.slot.get_host().check_response_limit(byte_count) else { return Ok(()) };
        let error = EntityError::new(error.message).with_code(error.code);
        if let Some(call) = self.activity.calls.get_mut(&call_id) {
            call.forced_error.get_or_insert_with(|| error.clone().into());
        }
        Err(error)
    }

    fn commit(&mut self) {
        self.run_unless_failed(|turn| turn.end_transaction().map(drop));
    }

    fn respond_to_all(&mut self, answers: &mut [Answer]) {
        self.check_refused_statement();
        for answer in answers.iter_mut() {
            let call = self.activity.calls.get_mut(&answer.call_id);
            if let Some(error) = call.and_then(|call| call.forced_error.take()) {
                answer.result = Err(*error);
            }
        }
        self.run_unless_failed(|turn| turn.answer_calls(answers));
    }

    fn try_respond_to_all(&mut self, answers: &mut [Answer]) -> Result<(), EntityError> {
        use ErrorCode::{ArchiveBacklog, NoQuorum, Overloaded, SqlError, TooLarge};
        if self.failure.is_some() {
            return Ok(());
        }
        let snapshot = self.activity.create_durable_snapshot(self.new_call_id);
        self.respond_to_all(answers);
        let is_interrupted = self.store.interrupt.get_reason().is_some();
        let Some(refusal) = self.failure.take_if(|error| {
            !is_interrupted
                && matches!(error.code, SqlError | TooLarge | ArchiveBacklog | NoQuorum | Overloaded)
        }) else {
            return Ok(());
        };
        self.activity.restore_durable_snapshot(self.new_call_id, snapshot);
        self.activity.is_stale = true;
        self.roll_back();
        Err(EntityError::new(&self.refusal.insert(refusal).message))
    }

    fn is_transaction_aborted(&self) -> bool {
        self.store.get_failure().is_some()
    }

    fn keep_instance(&mut self) {
        self.activity.is_stale = false;
    }

    fn set_job_author(&mut self, author: Option<u32>) {
        self.job_author = author;
    }

    fn publish_new_call(&mut self) {
        if let Some(call_id) = self.new_call_id
            && let Some(call) = self.activity.calls.get_mut(&call_id)
            && (call.fingerprint.is_some() || call.delivery.is_some())
        {
            let (slot, calls) = (self.store.slot, &self.store.slot.get_host().instances.waiting_calls);
            call.waiting_guard.get_or_insert_with(|| calls.insert_call(slot, call_id));
        }
    }

    fn reset_after_rollback(&mut self) {
        self.needs_reset = true;
    }

    fn roll_back(&mut self) {
        self.run_unless_failed(|turn| {
            turn.activity.is_stale |= turn.store.get_failure().is_some() || turn.store.has_changes();
            match turn.store.get_failure() {
                Some(failure) if failure.code == ErrorCode::TooLarge => turn.refusal = Some(failure),
                Some(failure) if failure.code != ErrorCode::SqlError => return Err(failure),
                _ => {}
            }
            Ok(())
        });
        self.store.roll_back();
        self.savepoints.clear();
        self.web_sockets.roll_back(0);
        self.discard_effects(0);
    }

    fn roll_back_failed_writes(&mut self) {
        if matches!(self.activity.access, InstanceAccess::Uncommitted(_)) {
            return;
        }
        let syncs = self.effects.extract_if(.., |effect| matches!(effect, Effect::Sync(..))).collect();
        let is_stale = self.activity.is_stale;
        self.roll_back();
        (self.effects, self.activity.is_stale) = (syncs, is_stale);
    }

    fn begin_savepoint(&mut self) -> Result<(), EntityError> {
        self.get_session()?.begin_savepoint()?;
        let alarm_change = self.store.transaction.alarm_change;
        let event_bytes = self.store.transaction.events.len();
        self.savepoints.push(Savepoint {
            effect_count: self.effects.len(),
            alarm_change,
            event_bytes,
            outbox: self.store.transaction.outbox,
            has_erased_results: self.store.transaction.has_erased_results,
            steps: Vec::new(),
        });
        Ok(())
    }

    fn release_savepoint(&mut self) -> Result<(), EntityError> {
        let savepoint = self.pop_savepoint()?;
        self.web_sockets.release_savepoint(self.savepoints.len() + 1);
        if let Some(parent) = self.savepoints.last_mut() {
            parent.steps.extend(savepoint.steps);
        }
        Ok(self.get_session()?.release_savepoint()?)
    }

    fn roll_back_savepoint(&mut self) -> Result<(), EntityError> {
        let savepoint = self.pop_savepoint()?;
        self.store.transaction.alarm_change = savepoint.alarm_change;
        self.store.transaction.has_erased_results = savepoint.has_erased_results;
        self.store.transaction.outbox = savepoint.outbox;
        self.store.transaction.events.truncate(savepoint.event_bytes);
        self.discard_effects(savepoint.effect_count);
        self.web_sockets.roll_back(self.savepoints.len() + 1);
        savepoint.steps.iter().for_each(|(call_id, name)| self.forget_step(*call_id, name));
        Ok(self.get_session()?.rollback_savepoint()?)
    }

    fn keep_savepoint_outputs(&mut self) {
        if let Some(savepoint) = self.savepoints.last_mut() {
            savepoint.effect_count = self.effects.len();
            self.web_sockets.release_savepoint(self.savepoints.len());
        }
    }

    fn delete_all(&mut self) -> Result<(), EntityError> {
        self.check_effect("delete its data")?;
        self.begin_savepoint()?;
        let session = &self.store.session;
        let result = migrations::reset_schema(session, self.store.class);
        match result.and_then(|()| begin_erasure(&mut self.store)) {
            Ok(()) => self.release_savepoint(),
            Err(error) => self.roll_back_savepoint().and(Err(error.into())),
        }
    }

    fn erase_results(&mut self) -> Result<(), EntityError> {
        self.check_effect("erase its stored results")?;
        self.get_session()?;
        self.record_requested_write();
        Ok(begin_erasure(&mut self.store)?)
    }

    fn get_alarm_time_ms(&self) -> Option<u64> {
        let is_running = self.activity.running_alarm.as_ref().is_some_and(|alarm| !alarm.is_superseded);
        let committed_time_ms = self.get_committed_alarm_time_ms().filter(|_| !is_running);
        self.store.transaction.alarm_change.unwrap_or(committed_time_ms)
    }

    fn get_stored_alarm_time_ms(&self) -> Option<u64> {
        self.store.transaction.alarm_change.unwrap_or(self.get_committed_alarm_time_ms())
    }

    fn set_alarm_time_ms(&mut self, time_ms: Option<u64>) {
        if self.check_effect("change its alarm").is_ok() {
            self.record_requested_write();
            self.store.transaction.alarm_change = Some(time_ms.map(|time_ms| time_ms.max(RESUME_MARKER + 1)));
        }
    }

    fn emit_unchecked_event(&mut self, json: &str) -> Result<(), EntityError> {
        self.check_effect("emit an event")?;
        self.store.add_event(json)
    }

    fn begin_step(&mut self, call_id: CallId, name: &str) -> Result<StepState, EntityError> {
        let state = self.read_step(call_id, name)?;
        if let Some(savepoint) = self.savepoints.last_mut() {
            savepoint.steps.push((call_id, name.into()));
        }
        Ok(state)
    }

    fn report_failed_attempt(&mut self, call_id: CallId, name: &str, error: &str, is_retried: bool) {
        self.record_failed_attempt(call_id, name, error, is_retried);
    }

    fn finish_step(&mut self, call_id: CallId, name: &str, result: &str) -> Result<(), EntityError> {
        self.write_step(call_id, name, result)
    }

    fn report_cancelled_call(&mut self, call_id: CallId, is_caused_by_other_call: bool) {
        self.mark_run_interrupted(call_id, is_caused_by_other_call);
    }

    fn call_entity(
        &mut self,
        key: EntityKey,
        method: &str,
        arguments: Bytes,
    ) -> Result<OperationId, EntityError> {
        let router = self.get_router()?;
        let call =
            self.store.slot.partition.outgoing_streams.begin_call(self.store.slot, key, self.call_depth + 1);
        let (method, trace) = (method.to_owned(), self.trace);
        let is_read_only = self.is_read_only();
        if self.read_only_call_id.is_none() {
            // If the callee must write, a constructor that runs with write access has to repeat the call.
            self.activity.access.record_withheld_effect();
        }
        let operation = async move {
            let result = call.send_request(&**router, method, arguments, is_read_only, trace).await;
            OperationOutput::EntityCall(result.map(|response| response.body))
        };
        self.start_gated_operation(OperationKind::EntityCall, operation)
    }

    fn read_entity(
        &mut self,
        key: EntityKey,
        method: &str,
        arguments: Bytes,
        stale_read: Option<crate::StaleRead>,
    ) -> Result<OperationId, EntityError> {
        let router = self.get_router()?;
        let mut request = crate::stale_reads::create_read_request(key, method, arguments, stale_read);
        (request.call_depth, request.trace) = (self.call_depth + 1, self.trace);
        let operation = async move {
            OperationOutput::EntityCall(router.route_request(request).await.map(|response| response.body))
        };
        self.start_gated_operation(OperationKind::EntityCall, operation)
    }

    fn send_message(
        &mut self,
        receiver: EntityKey,
        method: &str,
        arguments: &str,
        options: SendOptions<'_>,
    ) -> Result<(), EntityError> {
        self.check_effect("send a message")?;
        self.get_session()?;
        self.add_message(receiver, method, arguments, options)
    }

    fn start_timer(&mut self, delay: Duration) -> Result<OperationId, EntityError> {
        let operation_id = self.allocate_operation_id()?;
        let sleep = pindb_executor::ApplicationSleep::new(&*self.store.slot.get_host().environment, delay);
        let operation = sleep.clone().wait().map(|()| OperationOutput::Timer);
        let task = self.register_operation(operation_id, OperationKind::Timer, operation);
        self.activity.operations.entry(operation_id).and_modify(|timer| {
            timer.due_time = Instant::now().checked_add(delay);
            timer.test_due_time = self.store.slot.get_host().compute_test_time(delay);
        });
        self.store.slot.partition.tasks.spawn(task.map(move |()| drop(sleep)));
        Ok(operation_id)
    }

    fn start_task(&mut self, task: BoxFuture<'static, TaskOutput>) -> Result<OperationId, EntityError> {
        self.check_request_effect()?;
        self.start_read_task(task)
    }

    fn start_read_task(&mut self, task: BoxFuture<'static, TaskOutput>) -> Result<OperationId, EntityError> {
        self.start_gated_operation(OperationKind::Task, task.map(OperationOutput::Task))
    }

    fn start_wait(&mut self, wait: BoxFuture<'static, TaskOutput>) -> Result<OperationId, EntityError> {
        let operation_id = self.allocate_operation_id()?;
        let task =
            self.register_operation(operation_id, OperationKind::Timer, wait.map(OperationOutput::Task));
        self.store.slot.partition.tasks.spawn(task);
        Ok(operation_id)
    }

    fn create_transfer_memory(&self) -> TransferMemory {
        TransferMemory::new(self.store.slot.get_host(), Arc::downgrade(self.store.slot))
    }

    fn start_sync(&mut self) -> Result<OperationId, EntityError> {
        let operation_id = self.allocate_operation_id()?;
        let task =
            self.register_operation(operation_id, OperationKind::Task, async { OperationOutput::Synced });
        self.effects.push(Effect::Sync(operation_id, self.trace_quorum_wait(task)));
        Ok(operation_id)
    }

    fn cancel_operation(&mut self, operation_id: OperationId) {
        if let Some(operation) = self.activity.operations.remove(&operation_id)
            && operation.kind != OperationKind::EntityCall
        {
            operation.abort_handle.abort();
        }
    }

    fn detach_operation(&mut self, operation_id: OperationId) {
        self.activity.operations.remove(&operation_id);
    }

    fn replace_pragmas(&mut self, pragmas: Option<u32>) -> u32 {
        self.store.session.replace_pragmas(pragmas)
    }

    fn set_events_blocked(&mut self, is_blocked: bool) {
        self.activity.block_deadline.take_if(|_| !is_blocked);
        let blocked_since_id = self.activity.blocked_since_id;
        self.activity.blocked_since_id =
            is_blocked.then(|| blocked_since_id.unwrap_or_else(|| self.store.slot.get_host().allocate_id()));
    }

    fn set_operation_blocked(&mut self, operation_id: OperationId, is_blocked: bool) {
        if let Some(operation) = self.activity.operations.get_mut(&operation_id) {
            operation.is_blocked = Some(is_blocked);
        }
    }

    fn restart_event_block(&mut self, timeout: Duration) {
        self.activity.blocked_since_id = Some(self.store.slot.get_host().allocate_id());
        self.activity.block_deadline = Some(Instant::now() + timeout);
    }

    fn end_instance(&mut self) {
        self.activity.is_stale = true;
        self.activity.operations.clear();
        self.activity.first_background_call_id = None;
    }

    fn set_background_work(&mut self, first_call_id: Option<CallId>) {
        self.activity.first_background_call_id = first_call_id;
        // A move must also wait for this turn's commit, so only `finish_turn` ends the tracking.
        if first_call_id.is_some() {
            self.activity.track_background_work(self.store.slot, true);
        }
    }

    fn list_web_sockets(&self, tag: Option<&str>) -> Vec<WebSocketId> {
        self.web_sockets.sockets.list_ids(tag)
    }

    fn get_web_socket_state(&mut self, socket_id: WebSocketId) -> Option<&mut WebSocketState> {
        self.web_sockets.get_state(socket_id, self.savepoints.len())
    }

    fn set_web_socket_state(&mut self, socket_id: WebSocketId, tags: Vec<String>, attachment: Bytes) {
        if self.check_effect("change the state of a WebSocket").is_ok()
            && let Some(state) = self.get_web_socket_state(socket_id)
        {
            (state.tags, state.attachment) = (tags, attachment);
        }
    }

    fn set_web_socket_busy(&mut self, socket_id: WebSocketId, is_busy: bool) {
        let socket_ids = &mut self.activity.busy_socket_ids;
        _ = if is_busy { socket_ids.insert(socket_id) } else { socket_ids.remove(&socket_id) };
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
