//! A host of protocol version 3 answers reads of a partition that it has split until it is told to stop.

use std::sync::Arc;

use pindb_archive::ArchiveError;
use pindb_protocol::ProtocolVersion;
use pindb_protocol::partition_manifest::PartitionManifest;

use crate::Cluster;
use crate::failover::close_if_silent;
use crate::messages::{EndSplitReads, send_request};

/// Precedes the claim of the released `manifest`. Returns `false` if that is the first manifest of a split's child, and
/// another process may still answer reads of the parent.
pub(super) async fn end_split_reads(
    cluster: &Arc<Cluster>,
    manifest: &PartitionManifest,
) -> Result<bool, ArchiveError> {
    let (membership, child) = (&cluster.membership, manifest.partition);
    let is_upgraded =
        membership.context.network.accepted_peers().get_cluster_version() >= ProtocolVersion::V4;
    let Some(range) = manifest.log_ranges.last().filter(|range| range.partition != child && !is_upgraded)
    else {
        return Ok(true);
    };
    let log = cluster.archive.read_log_manifest(range.log_id).await?;
    let Some(log) = log.filter(|log| !log.is_closed() && log.writer != membership.context.instance) else {
        return Ok(true);
    };
    let node_id = &log.writer.node_id;
    let timeout = membership.get_reply_timeout(node_id);
    Ok(send_request(&membership.context, node_id, EndSplitReads { child }, timeout).await
        == Ok(log.writer.boot_id)
        || close_if_silent(cluster, range.log_id).await.is_some())
}
