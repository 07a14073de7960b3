//! Raises the cluster's protocol version once every registered node has been upgraded.

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::{Archive, ArchiveError};
use pindb_cluster::{Cluster, format_registration_path};
use pindb_protocol::{NodeId, ProtocolVersion};
use pindb_transport::AcceptedPeers;

use crate::backup::SETTING_PATHS;
use crate::identity::{read_identity, update_identity};

const VERSION_TOPIC: &str = "protocol";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The delay after the bucket has shown a registered node that is not upgraded, and is not in the directory.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Returns once the cluster has the version of this build.
pub(crate) async fn follow_cluster_version(
    cluster: Arc<Cluster>,
    archive: Archive,
    peers: Arc<AcceptedPeers>,
    node_id: NodeId,
) {
    let published_version = cluster.watch_version(VERSION_TOPIC);
    loop {
        let version = peers.get_cluster_version();
        metrics::gauge!("pindb_cluster_protocol_version").set(version.0);
        cluster.publish_version(VERSION_TOPIC, version.0.into());
        if version == ProtocolVersion::CURRENT {
            return raise_version_records(&cluster, &archive, &node_id).await;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
        let result = if *published_version.borrow() > version.0.into() {
            read_identity(&archive)
                .await
                .map(|identity| identity.map_or(version, |identity| identity.protocol_version))
        } else if cluster.should_raise_cluster_version() {
            raise_cluster_version(&cluster, &archive).await
        } else {
            continue;
        };
        match result {
            Ok(stored_version) if stored_version > version => {
                tracing::info!(version = %stored_version, "every node is upgraded; using the new protocol version");
                peers.raise_cluster_version(stored_version.min(ProtocolVersion::CURRENT));
            }
            Ok(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            Err(error) => tracing::warn!(%error, "cannot update the cluster's protocol version"),
        }
    }
}

/// Records the settings that were stored before the upgrade, and this node's registration.
async fn raise_version_records(cluster: &Cluster, archive: &Archive, node_id: &NodeId) {
    archive.enable_version_records();
    cluster.wait_until_registered().await;
    for path in std::iter::once(format_registration_path(node_id).as_str()).chain(SETTING_PATHS) {
        while let Err(error) = archive.raise_version_record(path).await {
            tracing::warn!(path, %error, "cannot raise the manifest's version record");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// The first put keeps earlier builds from starting. The second read finds a node that started before that put.
async fn raise_cluster_version(
    cluster: &Cluster,
    archive: &Archive,
) -> Result<ProtocolVersion, ArchiveError> {
    let required = cluster.read_lowest_version().await?;
    update_identity(archive, |identity| identity.format_version = required.max(identity.format_version))
        .await?;
    let confirmed = cluster.read_lowest_version().await?.min(required);
    if confirmed > ProtocolVersion::V1 {
        archive.record_upgrade_time().await?;
    }
    let identity = update_identity(archive, |identity| {
        identity.protocol_version = confirmed.max(identity.protocol_version)
    });
    Ok(identity.await?.protocol_version)
}
