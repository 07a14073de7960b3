//! The implementation of [`Turn`] for the Worker, which has operations and WebSockets but no storage.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pindb_executor::ApplicationSleep;
use pindb_protocol::EntityKey;
use pindb_storage::Session;

use super::Invocation;
use super::invocation::HANDLER_CALL_ID;
use crate::instance::OperationKind;
use crate::{
    Answer, CallId, EntityError, Interrupt, Operation, OperationId, OperationOutput, Request, SendOptions,
    StepState, StreamRouter, TaskOutput, TraceContext, TransferMemory, Turn, WebSocketFrame, WebSocketId,
    WebSocketMessage, WebSocketState,
};

fn reject_storage<T>() -> Result<T, EntityError> {
    Err(EntityError::new("the Worker has no storage; call an entity through env"))
}

impl Invocation {
    fn send_frame(&mut self, socket_id: WebSocketId, frame: WebSocketFrame) {
        if let Some(frame) = self.web_sockets.prepare_frame(socket_id, frame) {
            frame.send();
        }
    }
}

impl Turn for Invocation {
    fn get_invocation(&mut self) -> Option<&mut Invocation> {
        Some(self)
    }

    fn get_stream_router(&self) -> Option<Arc<dyn StreamRouter>> {
        self.host.stream_router.get().cloned()
    }

    fn get_key(&self) -> &EntityKey {
        &self.key
    }

    fn get_wall_time_ms(&self) -> u64 {
        self.host.environment.get_application_time_ms()
    }

    fn get_interrupt(&self) -> &Interrupt {
        &self.interrupt
    }

    fn get_trace(&self) -> Option<TraceContext> {
        self.trace
    }

    fn set_trace(&mut self, trace: Option<TraceContext>) {
        self.trace = trace;
    }

    fn needs_result(&self, _: CallId) -> bool {
        true
    }

    fn check_result_size(&mut self, _: CallId, _: usize) -> Result<(), EntityError> {
        Ok(())
    }

    fn respond_to_all(&mut self, answers: &mut [Answer]) {
        if let Some(answer) = answers.iter().find(|answer| answer.call_id == HANDLER_CALL_ID) {
            self.handler_result = Some(answer.result.clone().map(drop));
        }
    }

    fn try_respond_to_all(&mut self, answers: &mut [Answer]) -> Result<(), EntityError> {
        self.respond_to_all(answers);
        Ok(())
    }

    fn call_entity(
        &mut self,
        key: EntityKey,
        method: &str,
        arguments: Bytes,
    ) -> Result<OperationId, EntityError> {
        self.send_request(Request::new(key, Operation::Call { method: method.to_owned(), arguments }))
    }

    fn read_entity(
        &mut self,
        key: EntityKey,
        method: &str,
        arguments: Bytes,
        stale_read: Option<crate::StaleRead>,
    ) -> Result<OperationId, EntityError> {
        self.send_request(crate::stale_reads::create_read_request(key, method, arguments, stale_read))
    }

    fn start_timer(&mut self, delay: Duration) -> Result<OperationId, EntityError> {
        let sleep = ApplicationSleep::new(&*self.host.environment, delay);
        let operation_id =
            self.start_operation(OperationKind::Timer, sleep.wait().map(|()| OperationOutput::Timer))?;
        self.operations
            .entry(operation_id)
            .and_modify(|timer| timer.test_due_time = self.host.compute_test_time(delay));
        Ok(operation_id)
    }

    fn start_task(&mut self, task: BoxFuture<'static, TaskOutput>) -> Result<OperationId, EntityError> {
        self.start_operation(OperationKind::Task, task.map(OperationOutput::Task))
    }

    fn start_read_task(&mut self, task: BoxFuture<'static, TaskOutput>) -> Result<OperationId, EntityError> {
        self.start_task(task)
    }

    fn create_transfer_memory(&self) -> TransferMemory {
        TransferMemory::for_worker(&self.host)
    }

    fn cancel_operation(&mut self, operation_id: OperationId) {
        if let Some(operation) = self.operations.remove(&operation_id)
            && operation.kind != OperationKind::EntityCall
        {
            operation.abort_handle.abort();
        }
    }

    fn detach_operation(&mut self, operation_id: OperationId) {
        self.operations.remove(&operation_id);
    }

    fn set_background_work(&mut self, first_call_id: Option<CallId>) {
        self.has_background_work = first_call_id.is_some();
    }

    fn list_web_sockets(&self, tag: Option<&str>) -> Vec<WebSocketId> {
        self.web_sockets.list_ids(tag)
    }

    fn get_web_socket_state(&mut self, socket_id: WebSocketId) -> Option<&mut WebSocketState> {
        self.web_sockets.get_state(socket_id)
    }

    fn set_web_socket_state(&mut self, socket_id: WebSocketId, tags: Vec<String>, attachment: Bytes) {
        if let Some(state) = self.web_sockets.get_state(socket_id) {
            (state.tags, state.attachment) = (tags, attachment);
        }
    }

    fn send_web_socket_message(&mut self, socket_id: WebSocketId, message: WebSocketMessage) {
        self.send_frame(socket_id, WebSocketFrame::Message(message));
    }

    fn close_web_socket(&mut self, socket_id: WebSocketId, code: u16, reason: &str) {
        self.send_frame(socket_id, WebSocketFrame::Close { code, reason: reason.into() });
    }

    // The Worker is no read-only call, begins each chain of calls, and blocks no events.

    fn get_read_only_call(&self) -> Option<CallId> {
        None
    }

    fn set_read_only_call(&mut self, _: Option<CallId>) {}

    fn has_refused_effect(&mut self) -> bool {
        false
    }

    fn get_call_depth(&self) -> u32 {
        0
    }

    fn set_call_depth(&mut self, _: u32) {}

    fn begin_constructor(&mut self) {}

    fn end_constructor(&mut self) {}

    fn set_waiting_for_constructor(&mut self, _: CallId, _: bool) {}

    fn has_other_started_work(&self, _: CallId) -> bool {
        false
    }

    fn is_retriable_message(&self, _: CallId) -> bool {
        false
    }

    fn set_events_blocked(&mut self, _: bool) {}

    fn set_operation_blocked(&mut self, _: OperationId, _: bool) {}

    fn restart_event_block(&mut self, _: Duration) {}

    fn end_instance(&mut self) {}

    fn keep_instance(&mut self) {}

    fn set_job_author(&mut self, _: Option<u32>) {}

    fn publish_new_call(&mut self) {}

    fn set_web_socket_busy(&mut self, _: WebSocketId, _: bool) {}

    // Without a database there is nothing to commit or roll back.

    fn commit(&mut self) {}

    fn is_transaction_aborted(&self) -> bool {
        false
    }

    fn reset_after_rollback(&mut self) {}

    fn replace_pragmas(&mut self, _: Option<u32>) -> u32 {
        0
    }

    fn roll_back(&mut self) {}

    fn roll_back_failed_writes(&mut self) {}

    fn keep_savepoint_outputs(&mut self) {}

    fn record_requested_write(&mut self) {}

    fn report_cancelled_call(&mut self, _: CallId, _: bool) {}

    fn get_alarm_time_ms(&self) -> Option<u64> {
        None
    }

    fn get_stored_alarm_time_ms(&self) -> Option<u64> {
        None
    }

    fn set_alarm_time_ms(&mut self, _: Option<u64>) {}

    fn get_session(&mut self) -> Result<&Session, EntityError> {
        reject_storage()
    }

    fn begin_savepoint(&mut self) -> Result<(), EntityError> {
        reject_storage()
    }

    fn release_savepoint(&mut self) -> Result<(), EntityError> {
        reject_storage()
    }

    fn roll_back_savepoint(&mut self) -> Result<(), EntityError> {
        reject_storage()
    }

    fn delete_all(&mut self) -> Result<(), EntityError> {
        reject_storage()
    }

    fn erase_results(&mut self) -> Result<(), EntityError> {
        reject_storage()
    }

    fn emit_unchecked_event(&mut self, _: &str) -> Result<(), EntityError> {
        reject_storage()
    }

    fn begin_step(&mut self, _: CallId, _: &str) -> Result<StepState, EntityError> {
        reject_storage()
    }

    fn finish_step(&mut self, _: CallId, _: &str, _: &str) -> Result<(), EntityError> {
        reject_storage()
    }

    fn report_failed_attempt(&mut self, _: CallId, _: &str, _: &str, _: bool) {}

    fn send_message(
        &mut self,
        _: EntityKey,
        _: &str,
        _: &str,
        _: SendOptions<'_>,
    ) -> Result<(), EntityError> {
        reject_storage()
    }

    fn start_sync(&mut self) -> Result<OperationId, EntityError> {
        reject_storage()
    }
}
