//! Requests to an entity, and their responses. Nodes forward both.

use std::sync::Arc;

use bytes::Bytes;
use pindb_protocol::{EntityKey, Sequence};
use serde::{Deserialize, Serialize};

use crate::handlers::compute_handler_id;
use crate::submission::LatePolicy;
use crate::{
    CallOrder, Delivery, MessageRequest, SqlStreamRequest, StaleRead, TraceContext, Version4Delivery,
};

/// Nodes exchange an operation by its index, so new operations go last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum Operation {
    /// `arguments` is a JSON array, or empty for no arguments. The response is the method's result.
    Call {
        method: String,
        arguments: Bytes,
    },
    /// `body` is `{"statements": [{"sql": …, "params": […]}]}`. The response is the array of results.
    Sql {
        body: Bytes,
        read_only: bool,
    },
    /// The response is read with [`crate::SqlStreamResponse::decode`].
    SqlStream(Arc<SqlStreamRequest>),
    /// The response is an [`crate::EntityDescription`].
    Inspect,
    /// Applies the pending migrations of an entity that exists. The response is `{"migrated": bool}`.
    Migrate,
    /// Deletes the database, the alarm and the stored results. The response is `{"deleted": bool}`.
    Delete,
    /// A `Call` from another entity.
    OrderedCall {
        method: String,
        arguments: Bytes,
        order: Box<CallOrder>,
    },
    /// A `Call`, or with `order` an `OrderedCall`, that fails with `forbidden` if its code attempts an effect.
    ReadOnlyCall {
        method: String,
        arguments: Bytes,
        order: Option<Box<CallOrder>>,
    },
    /// Like `Delete`, even if damage keeps the entity's idempotency keys from being read.
    DeleteDamaged,
    /// Erases the stored results, and keeps the keys and the data. The response is `{}`.
    EraseResults,
    /// A `Deliver` in a cluster of protocol version 4.
    DeliverVersion4(Box<Version4Delivery>),
    Messages(Box<MessageRequest>),
    /// Messages from another entity. It needs protocol version 5.
    Deliver(Box<Delivery>),
}

impl Operation {
    /// Whether this is a call or an SQL batch that the owner keeps from having any effect, so that it can be repeated.
    pub fn is_read_only(&self) -> bool {
        matches!(self, Self::ReadOnlyCall { .. } | Self::Sql { read_only: true, .. })
    }

    pub fn get_method(&self) -> Option<&str> {
        let is_call =
            matches!(self, Self::Call { .. } | Self::OrderedCall { .. } | Self::ReadOnlyCall { .. });
        is_call.then(|| self.get_handler_name())
    }

    /// The method of a call, or the kind of any other operation.
    pub fn get_handler_name(&self) -> &str {
        match self {
            Self::Call { method, .. }
            | Self::OrderedCall { method, .. }
            | Self::ReadOnlyCall { method, .. } => method,
            Self::Sql { .. } | Self::SqlStream(_) => "/sql",
            // Messages have a share of their own, beside the calls of their methods.
            Self::Deliver(_) | Self::DeliverVersion4(_) => "/deliver",
            Self::Messages(_) => "/messages",
            Self::Migrate => "/migrate",
            Self::Inspect | Self::Delete | Self::DeleteDamaged => "/",
            Self::EraseResults => "/results",
        }
    }

    pub(crate) fn get_call_order(&self) -> Option<CallOrder> {
        match self {
            Self::OrderedCall { order, .. } | Self::ReadOnlyCall { order: Some(order), .. } => Some(**order),
            _ => None,
        }
    }

    pub fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Call { arguments: body, .. }
            | Self::OrderedCall { arguments: body, .. }
            | Self::ReadOnlyCall { arguments: body, .. }
            | Self::Sql { body, .. } => body.len(),
            Self::SqlStream(request) => request.get_payload_bytes(),
            Self::Deliver(delivery) => delivery.get_payload_bytes(),
            Self::DeliverVersion4(delivery) => Delivery::from((**delivery).clone()).get_payload_bytes(),
            Self::Messages(_)
            | Self::Inspect
            | Self::Migrate
            | Self::Delete
            | Self::DeleteDamaged
            | Self::EraseResults => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Request {
    pub key: EntityKey,
    pub operation: Operation,
    /// Only calls and `Sql` accept one, and the read-only ones ignore it.
    pub idempotency_key: Option<String>,
    /// The time from arrival to the deadline. `None` selects the host's default.
    pub timeout_ms: Option<u64>,
    /// Whether a read is confirmed with the relays even if the lease is valid.
    pub is_quorum_read: bool,
    /// The sender's Unix time, which guards the lease against a clock that missed a pause.
    pub sender_time_ms: Option<u64>,
    /// The number of entity calls between a client and this request.
    pub call_depth: u32,
    /// Identifies the connection or the node that the request came from. Clients take turns at a busy host.
    #[serde(skip)]
    pub client_id: u64,
    /// Whether `client_id` covers many clients whose requests have no order, as the Worker's does.
    #[serde(skip)]
    pub is_client_id_shared: bool,
    /// Only a read-only operation obeys it. Protocol version 3 has no such field, so nodes send it beside the request.
    #[serde(skip)]
    pub stale_read: Option<StaleRead>,
    /// Present if the request is traced. Nodes send it beside the request too.
    #[serde(skip)]
    pub trace: Option<TraceContext>,
    /// Whether the router reports the outcome of this request alone. By default it also covers earlier ones with the key.
    #[serde(skip)]
    pub is_outcome_per_request: bool,
    /// Present if this repeats a batch's call that has an idempotency key. Nodes send it beside the request too.
    #[serde(skip)]
    pub later_calls: Option<Box<crate::LaterCalls>>,
}

impl Request {
    pub fn new(key: EntityKey, operation: Operation) -> Self {
        Self {
            key,
            operation,
            idempotency_key: None,
            timeout_ms: None,
            is_quorum_read: false,
            sender_time_ms: None,
            call_depth: 0,
            client_id: 0,
            is_client_id_shared: false,
            stale_read: None,
            trace: None,
            is_outcome_per_request: false,
            later_calls: None,
        }
    }

    /// Whether a refusal would waste no work that has been done already.
    pub fn starts_new_work(&self) -> bool {
        LatePolicy::for_operation(&self.operation, self.call_depth) == LatePolicy::Refuse
    }

    /// Identifies the class and the method, or the kind of any other operation.
    pub fn get_handler_id(&self) -> u64 {
        compute_handler_id(self.key.class(), self.operation.get_handler_name())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// One JSON value, unless the operation says otherwise.
    pub body: Bytes,
    /// The entity's sequence after the request.
    pub sequence: Sequence,
}
