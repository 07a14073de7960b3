//! The replies of a node that runs no relay. An earlier process with its id may be a member of open logs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pindb_protocol::{
    BatchIndex, MemberStatus, NodeInstance, RecoveryReply, RecoveryRequest, SealReply, WireMessage,
};
use pindb_transport::{NodeContext, Responder, Service};

use crate::probe_messages::{ProbeReply, ProbeRequest};

/// Makes recoveries count this node as a lost member (R7), so that they do not wait for it.
pub fn answer_as_lost_relay(context: &NodeContext) {
    context.network.register_handler(Service::Recovery, Arc::new(handle_recovery_request));
    context.network.register_handler(Service::Probe, Arc::new(handle_probe_request));
}

fn handle_recovery_request(_: &NodeInstance, payload: Bytes, responder: Option<Responder>) {
    if let (Ok(RecoveryRequest::Seal { .. }), Some(respond)) = (RecoveryRequest::decode(&payload), responder)
    {
        // The earlier process may have granted a lease just now.
        let reply = SealReply {
            status: MemberStatus::Lost,
            last_index: BatchIndex(0),
            time_since_lease: Duration::ZERO,
        };
        respond(RecoveryReply::Sealed(reply).encode());
    }
}

fn handle_probe_request(_: &NodeInstance, payload: Bytes, responder: Option<Responder>) {
    if let (Ok(ProbeRequest::Silence { .. }), Some(respond)) = (ProbeRequest::decode(&payload), responder) {
        respond(ProbeReply::Silence(Duration::MAX).encode());
    }
}
