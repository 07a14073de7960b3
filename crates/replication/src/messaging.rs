//! Maps the protocol's messages to the network's services and lanes.

use std::sync::Arc;

use bytes::Bytes;
use pindb_protocol::{NodeId, NodeInstance, RelayMessage, WireMessage, WriterMessage};
use pindb_transport::{Lane, NodeContext, Responder, Service};

/// Passes the decoded messages of `service` to `handle`, until `receiver` is dropped or the context's tasks
/// are cancelled.
pub(crate) fn register_service<R: Send + Sync + 'static, M: WireMessage + 'static>(
    context: &NodeContext,
    service: Service,
    receiver: &Arc<R>,
    handle: fn(Arc<R>, &NodeInstance, M, Option<Responder>),
) {
    let (receiver, tasks) = (Arc::downgrade(receiver), context.tasks.clone());
    let handler = move |sender: &NodeInstance, payload: Bytes, responder: Option<Responder>| {
        let Some(receiver) = receiver.upgrade().filter(|_| !tasks.is_cancelled()) else { return };
        match M::decode_shared(&payload) {
            Ok(message) => handle(receiver, sender, message, responder),
            Err(error) => tracing::warn!(sender = %sender.node_id, ?service, %error, "dropped a message"),
        }
    };
    context.network.register_handler(service, Arc::new(handler));
}

fn select_lane(is_control: bool) -> Lane {
    if is_control { Lane::Lease } else { Lane::Log }
}

pub(crate) fn send_to_relays(context: &NodeContext, recipients: &[NodeId], message: &RelayMessage) {
    let (lane, payload) = (select_lane(message.is_control()), message.encode());
    for recipient in recipients {
        context.network.send(recipient, Service::Relay, lane, payload.clone());
    }
}

pub(crate) fn send_to_writer(context: &NodeContext, writer: &NodeId, message: &WriterMessage) {
    context.network.send_back(
        writer,
        Service::LogWriter,
        select_lane(message.is_control()),
        message.encode(),
    );
}
