//! The interface between a node's services and its peers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pindb_protocol::{NodeId, NodeInstance, SiteId};
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast;

use crate::AcceptedPeers;

/// The largest payload of one message.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
pub(crate) const MAX_QUEUED_CLOSED_PORTS: usize = 64;

/// The receiver of a message within a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Service {
    Relay,
    LogWriter,
    Recovery,
    Probe,
    Cluster,
    Forwarding,
    Administration,
    Streams,
    Replicas,
    Scan,
}

/// Each lane has its own connection and queue, so that one never waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Membership, routing and other small messages.
    Control,
    /// Appends and their acknowledgements.
    Log,
    /// Forwarded calls.
    Calls,
    /// Log tails, routing tables and other large transfers.
    Bulk,
    /// A log's heartbeats, seals and probes.
    Lease,
    /// The application's streamed bodies and WebSockets.
    Streams,
}

/// Indexed by a lane's discriminant, which is its code on the wire.
pub(crate) const LANES: [Lane; 6] =
    [Lane::Control, Lane::Log, Lane::Calls, Lane::Bulk, Lane::Lease, Lane::Streams];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerAddress {
    pub site: SiteId,
    /// The `host:port` of the node's peer listener.
    pub address: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The peer has not received the request and never will.
    #[error("the node is unreachable")]
    NotSent,
    /// The peer may have received the request, or may still receive it.
    #[error("the node did not reply")]
    NoReply,
}

/// Sends the reply to one request, from any thread. Dropping it sends nothing.
pub type Responder = Box<dyn FnOnce(Bytes) + Send + Sync>;

pub trait MessageHandler: Send + Sync + 'static {
    /// Runs on the async runtime, in the task that reads the connection, so it must not block.
    /// `responder` is present if the sender used [`Network::request`].
    fn handle_message(&self, sender: &NodeInstance, payload: Bytes, responder: Option<Responder>);
}

impl<F> MessageHandler for F
where
    F: Fn(&NodeInstance, Bytes, Option<Responder>) + Send + Sync + 'static,
{
    fn handle_message(&self, sender: &NodeInstance, payload: Bytes, responder: Option<Responder>) {
        self(sender, payload, responder);
    }
}

/// Messaging with the other nodes of a cluster. A node can also address itself.
///
/// Two processes exchange nothing until each has accepted the other (C1).
///
/// Services must stay correct when messages are lost, duplicated or reordered. Every method can be called
/// from any thread, never blocks and never calls a handler.
pub trait Network: Send + Sync + 'static {
    /// Queues a message, or drops it if the peer is unreachable or the lane's queue is full.
    fn send(&self, recipient: &NodeId, service: Service, lane: Lane, payload: Bytes);

    /// Like `send`, but prefers the connection on which `recipient` sends to this node. The message then carries
    /// TCP's acknowledgement, which would otherwise be a packet of its own.
    fn send_back(&self, recipient: &NodeId, service: Service, lane: Lane, payload: Bytes) {
        self.send(recipient, service, lane, payload);
    }

    /// Queues a message at once. The future yields its reply.
    fn request(
        &self,
        recipient: &NodeId,
        service: Service,
        lane: Lane,
        payload: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, RequestError>>;

    /// Closes the outgoing connection of `lane`, if the network has connections. Its requests fail, with
    /// [`RequestError::NotSent`] if it was still being opened.
    fn close_connection(&self, _recipient: &NodeId, _lane: Lane) {}

    /// Replaces the handler of `service`. Messages for a service without a handler are dropped.
    fn register_handler(&self, service: Service, handler: Arc<dyn MessageHandler>);

    /// Records where a node listens. A network also learns the address of each node that connects to it,
    /// unless that process is superseded.
    fn set_address(&self, node_id: &NodeId, address: PeerAddress);

    fn get_address(&self, node_id: &NodeId) -> Option<PeerAddress>;

    /// Yields each process whose [`Lane::Lease`] connection to this node has ended, and whose port then refused a
    /// connection. This is only a hint that the process has ended, since a firewall can cause the same.
    fn subscribe_closed_ports(&self) -> broadcast::Receiver<NodeInstance>;

    fn accepted_peers(&self) -> &Arc<AcceptedPeers>;
}
