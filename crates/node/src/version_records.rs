//! Stores the version records that an earlier build or an interrupted process has left out, and deletes the replicas
//! that they supersede.

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::Archive;
use pindb_cluster::{Cluster, format_registration_path};
use pindb_protocol::NodeId;

use crate::backup::SETTING_PATHS;

const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Deletes what version 0.4.0 has left in a bucket.
pub(crate) async fn delete_manifest_replicas(cluster: &Cluster, archive: &Archive) {
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        if !cluster.is_first_running_node() {
            continue;
        }
        match archive.to_background().delete_manifest_replicas().await {
            Ok(()) => return,
            Err(error) => tracing::warn!(%error, "cannot delete the replicas of manifests"),
        }
    }
}

/// Records the stored settings, and this node's registration.
pub(crate) async fn raise_version_records(cluster: Arc<Cluster>, archive: Archive, node_id: NodeId) {
    cluster.wait_until_registered().await;
    for path in std::iter::once(format_registration_path(&node_id).as_str()).chain(SETTING_PATHS) {
        while let Err(error) = archive.raise_version_record(path).await {
            tracing::warn!(path, %error, "cannot raise the manifest's version record");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}
