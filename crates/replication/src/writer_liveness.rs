//! Asks a log's relays whether its writer is alive, without sealing anything.

use std::time::Duration;

use futures::StreamExt;
use pindb_protocol::{LogManifest, NodeId, WRITE_QUORUM};
use pindb_transport::NodeContext;

use crate::probe_messages::{ProbeReply, ProbeRequest, send_probes};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(PartialEq, Eq)]
pub(crate) enum WriterLiveness {
    /// A seal quorum has heard nothing for the failure timeout.
    Silent,
    /// A member has heard the writer, which may still have its quorum.
    Heard,
    /// Enough members for a write quorum did not answer. This node may be the one that is cut off.
    Unknown { unreachable_nodes: Vec<NodeId> },
}

/// Asks twice, because just after a partition heals, a probe can overtake the writer's next heartbeat.
pub(crate) async fn probe_writer_liveness(context: &NodeContext, manifest: &LogManifest) -> WriterLiveness {
    let liveness = probe_members(context, manifest).await;
    if liveness != WriterLiveness::Silent {
        return liveness;
    }
    tokio::time::sleep(Duration::from_millis(manifest.failure_timeout_ms / 3)).await;
    probe_members(context, manifest).await
}

async fn probe_members(context: &NodeContext, manifest: &LogManifest) -> WriterLiveness {
    let mut remaining_nodes: Vec<_> =
        manifest.ensemble.members.iter().map(|member| member.node_id.clone()).collect();
    let request = ProbeRequest::Silence { log_id: manifest.log_id };
    let mut replies = send_probes(context, &remaining_nodes, &request, PROBE_TIMEOUT);
    let mut is_heard = false;
    while let Some((node_id, reply)) = replies.next().await {
        if matches!(reply, ProbeReply::Silence(silence) if silence >= Duration::from_millis(manifest.failure_timeout_ms))
        {
            remaining_nodes.retain(|remaining| *remaining != node_id);
        } else {
            is_heard = true;
        }
        if remaining_nodes.len() < WRITE_QUORUM {
            return WriterLiveness::Silent;
        }
    }
    if is_heard {
        WriterLiveness::Heard
    } else {
        WriterLiveness::Unknown { unreachable_nodes: remaining_nodes }
    }
}
