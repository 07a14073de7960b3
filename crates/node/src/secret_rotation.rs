//! Moves a bucket to the new cluster secret in step 2 of a rotation, and never back.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use pindb_api::reencrypt_secrets;
use pindb_archive::Archive;
use pindb_cluster::{Cluster, NodeState};

use crate::SecurityConfig;
use crate::identity::{BucketIdentity, read_identity, update_identity};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Makes a node that still has the configuration of step 1 act as in step 2, if the rotation has taken effect.
pub(crate) fn apply_recorded_rotation(
    security: &mut SecurityConfig,
    identity: &BucketIdentity,
) -> anyhow::Result<()> {
    if identity.has_retired(&security.cluster_secret) {
        ensure!(
            security.get_secondary_secret().is_some_and(|secret| !identity.has_retired(secret)),
            "cluster {} has another security.cluster_secret; a rotation has replaced this one",
            identity.cluster_id
        );
        tracing::warn!(
            "a rotation has replaced security.cluster_secret; using security.secondary_cluster_secret"
        );
        std::mem::swap(&mut security.cluster_secret, &mut security.secondary_cluster_secret);
    }
    Ok(())
}

/// Runs on every node with a secondary secret. `identity` is the one that the node has started with.
pub(crate) async fn complete_rotation(
    cluster: Arc<Cluster>,
    archive: Archive,
    security: SecurityConfig,
    identity: BucketIdentity,
) {
    let secret = &security.cluster_secret;
    let attempt_rotation = async || {
        if !identity.has_secret(secret) {
            wait_for_majority(&cluster).await?;
            record_rotation(&archive, &security, &identity.secret_fingerprint).await?;
        }
        // Another node may have set an application secret before it could know of the rotation.
        let identity = read_identity(&archive).await?;
        if identity.is_some_and(|identity| identity.has_secret(secret) && !identity.has_retired(secret)) {
            reencrypt_secrets(&archive, &security, secret).await?;
        }
        anyhow::Ok(())
    };
    while let Err(error) = attempt_rotation().await {
        tracing::error!(%error, "cannot complete the rotation of the cluster secret");
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// A node hears of others only if its certificate is trusted, so a mistyped secret never has a majority.
async fn wait_for_majority(cluster: &Cluster) -> anyhow::Result<()> {
    cluster.wait_until_registered().await;
    let unknown_ids = cluster.wait_for_registered_nodes().await?;
    for _ in 0..RETRY_INTERVAL.div_duration_f32(CHECK_INTERVAL) as u32 {
        let mut nodes = cluster.list_nodes();
        nodes.retain(|node| node.state != NodeState::Removed && !unknown_ids.contains(&node.id));
        if 2 * nodes.iter().filter(|node| node.state.is_running()).count() > nodes.len() + unknown_ids.len() {
            return Ok(());
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    anyhow::bail!(
        "at most half of the nodes run and accept this node's security.cluster_secret; check it for a typing error"
    )
}

/// The first put decides the rotation. The fingerprint changes last, since it lets nodes start without the old secret.
async fn record_rotation(
    archive: &Archive,
    security: &SecurityConfig,
    old_fingerprint: &str,
) -> anyhow::Result<()> {
    let new_secret = &security.cluster_secret;
    let is_pending = |identity: &BucketIdentity| {
        identity.secret_fingerprint == old_fingerprint && !identity.has_retired(new_secret)
    };
    let retire_secret = |identity: &mut BucketIdentity| {
        if is_pending(identity) {
            identity.retired_fingerprints.insert(old_fingerprint.into());
        }
    };
    let identity = update_identity(archive, retire_secret).await?;
    ensure!(
        is_pending(&identity) || identity.has_secret(new_secret),
        "the cluster has moved to another secret than this node's security.cluster_secret"
    );
    reencrypt_secrets(archive, security, new_secret).await?;
    let replace_secret = |identity: &mut BucketIdentity| {
        if is_pending(identity) {
            identity.secret_fingerprint = new_secret.compute_fingerprint();
        }
    };
    update_identity(archive, replace_secret).await?;
    tracing::info!("the bucket uses the new cluster secret");
    Ok(())
}
