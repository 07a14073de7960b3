//! The first start on a bucket whose protocol version is below the lowest that this build serves.

use std::time::Duration;

use anyhow::{Context, ensure};
use pindb_api::Deployments;
use pindb_archive::Archive;
use pindb_protocol::ProtocolVersion;
use tokio::time::Instant;

use crate::bucket_probe::BucketProbe;
use crate::identity::{BucketIdentity, read_identity, update_identity};

/// The bucket has only the coordinators' addresses, and this node may have been one. A running cluster with the default
/// `cluster.node_timeout_ms` elects another within this time.
const SILENCE_DURATION: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Raises the bucket's version to [`ProtocolVersion::MINIMUM`], or fails if its cluster is still running or its code is unsafe.
/// An earlier process that the probe misses is refused and superseded, like any that is below the cluster's version.
pub(crate) async fn raise_to_minimum_version(probe: &BucketProbe<'_>) -> anyhow::Result<BucketIdentity> {
    let end_time = Instant::now() + SILENCE_DURATION;
    while Instant::now() < end_time {
        // A node of this build answers only after the raise, so the identity must be read after the probe.
        let nodes = probe.ask_coordinators().await?;
        if let Some(identity) = read_identity(probe.archive).await?
            && identity.protocol_version >= ProtocolVersion::MINIMUM
        {
            return Ok(identity);
        }
        ensure!(
            nodes.is_empty(),
            "node {} is running at {}, and its cluster's protocol version is below {}, the lowest that this build can \
             join. Stop every node before you start this build, or first upgrade every node to pindb 0.5.0",
            nodes[0].node_id,
            nodes[0].address,
            ProtocolVersion::MINIMUM
        );
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
    Deployments::check_upgrade(probe.archive, probe.security).await.context(
        "the deployed code has not passed the check that precedes an upgrade, so the earlier release can still start. \
         To correct the code, upgrade to pindb 0.5.0 and deploy there",
    )?;
    store_minimum_version(probe.archive).await
}

async fn store_minimum_version(archive: &Archive) -> anyhow::Result<BucketIdentity> {
    tracing::info!(version = %ProtocolVersion::MINIMUM, "no earlier node answers; raising the protocol version");
    archive.record_upgrade_time().await?;
    let raise_versions = |identity: &mut BucketIdentity| {
        identity.format_version = identity.format_version.max(ProtocolVersion::MINIMUM);
        identity.protocol_version = identity.protocol_version.max(ProtocolVersion::MINIMUM);
    };
    Ok(update_identity(archive, raise_versions).await?)
}
