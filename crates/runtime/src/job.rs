//! The work items in an entity's inbox.

use std::sync::Arc;

use pindb_flow_control::Flow;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::activation::Restore;
use crate::arguments::CheckedArguments;
use crate::handlers::compute_handler_id;
use crate::interrupt::Interruption;
use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::web_socket::WebSocketSender;
use crate::{CallError, CallOrder, Operation, OperationId, OperationOutput, WebSocketEvent, WebSocketId};

pub(crate) struct RequestJob {
    pub operation: Operation,
    pub idempotency_key: Option<String>,
    pub later_calls: Option<Box<crate::LaterCalls>>,
    pub checked_arguments: Option<CheckedArguments>,
    pub call_depth: u32,
    pub is_client_id_shared: bool,
    /// Whether an outdated instance may be waiting for this call, or for a later one from the same entity.
    pub may_be_awaited: bool,
    /// Whether the request's latest wait was [`crate::sql::HandlerWait::Blocking`].
    pub has_waited_for_handlers: bool,
    pub responder: Responder,
}

impl RequestJob {
    /// A request of depth 0 without an idempotency key.
    pub fn new(operation: Operation, responder: Responder) -> Self {
        Self {
            operation,
            idempotency_key: None,
            later_calls: None,
            checked_arguments: None,
            call_depth: 0,
            is_client_id_shared: false,
            may_be_awaited: false,
            has_waited_for_handlers: false,
            responder,
        }
    }
}

pub(crate) struct WebSocketJob {
    pub socket_id: WebSocketId,
    pub event: WebSocketEvent,
    /// Present with the `Open` event.
    pub sender: Option<WebSocketSender>,
    /// Absent with the `Close` event.
    pub responder: Option<Responder>,
}

/// A request whose input or output cannot be serialized.
pub(crate) type Action = Box<dyn FnOnce(&mut EntityState, &Arc<Slot>, Responder) + Send>;

pub(crate) enum Job {
    Request(RequestJob),
    Action(Action, Responder),
    /// The rest of a request that has begun, such as that of a SQL stream, which lets other jobs run between two of its
    /// transactions.
    ContinueStream(Action, Responder),
    /// The rest of a deletion that has waited for messages or receipts. It has the precedence of its request.
    ResumeDeletion(Action, Responder),
    WebSocket(Box<WebSocketJob>),
    /// The permit bounds the partition's alarms that wait for a worker or a restore.
    Alarm(Option<OwnedSemaphorePermit>),
    Completion(OperationId, OperationOutput),
    Restored(Box<Restore>),
    ContinueReplacement,
    ContinueDeletion,
    CheckTimeouts,
    /// The partition waits for the token before it closes.
    PrepareClose(TaskTrackerToken),
    /// Another entity runs a job of the call. See [`crate::queued_jobs`].
    StoreKey(crate::CallId, tokio::sync::oneshot::Sender<()>),
}

impl Job {
    pub fn needs_database(&self) -> bool {
        match self {
            Self::Request(_)
            | Self::Action(..)
            | Self::ContinueStream(..)
            | Self::ResumeDeletion(..)
            | Self::WebSocket(_)
            | Self::Alarm(_) => true,
            Self::Completion(..)
            | Self::Restored(_)
            | Self::ContinueReplacement
            | Self::ContinueDeletion
            | Self::CheckTimeouts
            | Self::PrepareClose(_)
            | Self::StoreKey(..) => false,
        }
    }

    pub fn get_call_order(&self) -> Option<CallOrder> {
        let Self::Request(request) = self else { return None };
        request.operation.get_call_order()
    }

    pub fn get_method(&self) -> Option<&str> {
        let Self::Request(request) = self else { return None };
        match &request.operation {
            Operation::Call { method, .. }
            | Operation::OrderedCall { method, .. }
            | Operation::ReadOnlyCall { method, .. } => Some(method),
            Operation::Deliver(delivery) => Some(delivery.get_method()),
            _ => None,
        }
    }

    /// Whether the job is an entity's call or message. The Worker calls as a client.
    pub fn is_from_entity(&self) -> bool {
        matches!(self, Self::Request(request)
            if request.call_depth > 0 || matches!(request.operation, Operation::Deliver(_)))
    }

    /// The argument of [`crate::Entity::poll_reserve`], if the job delivers an event to application code.
    pub fn get_handler_name(&self) -> Option<&str> {
        match self {
            Self::Alarm(_) => Some("alarm"),
            Self::WebSocket(_) => Some("webSocketMessage"),
            Self::Completion(..) => Some(""),
            _ => self.get_method(),
        }
    }

    pub fn is_read_only_call(&self) -> bool {
        matches!(self, Self::Request(RequestJob { operation: Operation::ReadOnlyCall { .. }, .. }))
    }

    pub fn is_sql(&self) -> bool {
        let Self::Request(request) = self else { return false };
        matches!(request.operation, Operation::Sql { .. } | Operation::SqlStream(_))
    }

    pub fn get_interruption(&self) -> Option<Interruption> {
        let interruption = match self {
            Self::Request(RequestJob { operation: Operation::Inspect, call_depth: 0, .. }) => {
                Interruption::Inspection
            }
            Self::Request(RequestJob { operation: Operation::Delete | Operation::DeleteDamaged, .. })
            | Self::ResumeDeletion(..) => Interruption::Deletion,
            _ => return None,
        };
        (!self.is_abandoned()).then_some(interruption)
    }

    /// Returns `None` for a job that continues earlier work.
    pub fn get_flow(&self, slot: &Slot) -> Option<Flow> {
        match self {
            Self::Alarm(_) => {
                Some(slot.get_host().create_flow(compute_handler_id(slot.key.class(), "alarm"), 0, false))
            }
            _ => self.get_responder().map(|responder| responder.flow),
        }
    }

    pub fn is_abandoned(&self) -> bool {
        self.get_responder().is_some_and(Responder::is_abandoned)
    }

    pub fn get_responder(&self) -> Option<&Responder> {
        match self {
            Self::Request(request) => Some(&request.responder),
            Self::Action(_, responder)
            | Self::ContinueStream(_, responder)
            | Self::ResumeDeletion(_, responder) => Some(responder),
            Self::WebSocket(job) => job.responder.as_ref(),
            _ => None,
        }
    }

    /// Refuses a job that has not started, or the continuation of a SQL stream's request. `error` must not depend on unconfirmed state.
    pub fn refuse(self, error: &CallError) {
        let responder = match self {
            Self::Request(request) => Some(request.responder),
            Self::Action(_, responder)
            | Self::ContinueStream(_, responder)
            | Self::ResumeDeletion(_, responder) => Some(responder),
            Self::WebSocket(job) => job.responder,
            _ => None,
        };
        if let Some(responder) = responder {
            let error = if responder.is_claimed() { error.clone().into_unknown() } else { error.clone() };
            responder.send(Err(error));
        }
    }
}
