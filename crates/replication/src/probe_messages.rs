//! Requests that observe a relay and change nothing in the protocol's state.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use pindb_protocol::{LogId, NodeId, WireMessage};
use pindb_transport::{Lane, NodeContext, Service};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) enum ProbeRequest {
    /// Asks for one write and one fdatasync.
    Sync,
    /// Asks how long ago the relay heard from the log's writer.
    Silence { log_id: LogId },
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum ProbeReply {
    Synced,
    Silence(Duration),
}

impl WireMessage for ProbeRequest {}
impl WireMessage for ProbeReply {}

/// Sends `request` to all `relays` at once, and yields the replies as they arrive.
pub(crate) fn send_probes(
    context: &NodeContext,
    relays: &[NodeId],
    request: &ProbeRequest,
    timeout: Duration,
) -> impl Stream<Item = (NodeId, ProbeReply)> + use<> {
    let payload = request.encode();
    relays
        .iter()
        .map(|relay| {
            let reply = context.network.request(relay, Service::Probe, Lane::Lease, payload.clone(), timeout);
            let relay = relay.clone();
            async move { Some((relay, ProbeReply::decode(&reply.await.ok()?).ok()?)) }
        })
        .collect::<FuturesUnordered<_>>()
        .filter_map(std::future::ready)
}
