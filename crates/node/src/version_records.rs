//! Stores the version records that a cluster of a protocol version below 3, or an interrupted process, has left out.

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::Archive;
use pindb_cluster::{Cluster, format_registration_path};
use pindb_protocol::NodeId;

use crate::backup::SETTING_PATHS;

const RETRY_INTERVAL: Duration = Duration::from_secs(30);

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
