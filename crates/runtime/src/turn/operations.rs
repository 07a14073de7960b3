//! The entity calls, timers and tasks that a turn starts.

use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, BoxFuture};

use super::ActiveTurn;
use crate::instance::{OperationKind, PendingOperation};
use crate::job::Job;
use crate::{EntityError, OperationId, OperationOutput, Span, SpanOutcome, WebSocketFrame, WebSocketId};

/// Something that leaves the entity if the open transaction commits.
pub(super) enum Effect {
    Operation(OperationId, BoxFuture<'static, ()>),
    /// An operation of read-only code. It passes the output gate, but changes nothing outside the entity.
    ReadOnlyOperation(OperationId, BoxFuture<'static, ()>),
    /// The completion of a sync. It passes the output gate, but nothing outside the entity observes it.
    Sync(OperationId, BoxFuture<'static, ()>),
    WebSocketFrame(WebSocketId, WebSocketFrame),
}

impl ActiveTurn<'_> {
    pub(super) fn allocate_operation_id(&self) -> Result<OperationId, EntityError> {
        let host = self.store.slot.get_host();
        let limit = host.config.max_operations_per_entity;
        if self.activity.operations.len() >= limit {
            return Err(EntityError::new(format!(
                "the entity already has {limit} unfinished calls, timers and tasks"
            )));
        }
        Ok(OperationId(host.allocate_id()))
    }

    /// Registers an operation, and returns the future that runs it and reports its completion.
    pub(super) fn register_operation(
        &mut self,
        operation_id: OperationId,
        kind: OperationKind,
        operation: impl Future<Output = OperationOutput> + Send + 'static,
    ) -> BoxFuture<'static, ()> {
        let slot = self.store.slot.clone();
        let (abort_handle, registration) = AbortHandle::new_pair();
        self.activity.operations.insert(
            operation_id,
            Box::new(PendingOperation {
                call_depth: self.call_depth,
                read_only_call_id: self.read_only_call_id,
                abort_handle,
                kind,
                due_time: None,
                test_due_time: None,
                is_blocked: None,
                origin_call_id: self.activity.origin_call_id,
            }),
        );
        // An async block would have space for `operation` twice.
        let task = Abortable::new(operation, registration).map(move |result| {
            if let Ok(output) = result {
                slot.enqueue(Job::Completion(operation_id, output));
            }
        });
        task.boxed()
    }

    pub(super) fn start_gated_operation(
        &mut self,
        kind: OperationKind,
        operation: impl Future<Output = OperationOutput> + Send + 'static,
    ) -> Result<OperationId, EntityError> {
        let operation_id = self.allocate_operation_id()?;
        let (slot, author) = (self.store.slot, self.job_author.filter(|_| !self.is_read_only()));
        let task = match author
            .and_then(|author| slot.get_host().instances.waiting_calls.find_other_call(slot, author))
        {
            Some(call) => self.register_operation(operation_id, kind, call.run_after_key(operation.boxed())),
            None => self.register_operation(operation_id, kind, operation),
        };
        let task = self.trace_quorum_wait(task);
        self.effects.push(match self.is_read_only() {
            true => Effect::ReadOnlyOperation(operation_id, task),
            false => Effect::Operation(operation_id, task),
        });
        Ok(operation_id)
    }

    /// Adds a span that lasts until the output gate lets `task` start.
    pub(super) fn trace_quorum_wait(&self, task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let Some(span) = Span::start_quorum_wait(self.trace, self.store.slot.key.class()) else {
            return task;
        };
        Box::pin(async move {
            span.end(SpanOutcome::Succeeded);
            task.await;
        })
    }

    pub(super) fn discard_effects(&mut self, first_index: usize) {
        for effect in self.effects.drain(first_index..) {
            if let Effect::Operation(operation_id, _)
            | Effect::ReadOnlyOperation(operation_id, _)
            | Effect::Sync(operation_id, _) = effect
            {
                self.store.slot.enqueue(Job::Completion(operation_id, OperationOutput::RolledBack));
            }
        }
    }
}
