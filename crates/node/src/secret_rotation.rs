//! Moves a bucket to the new cluster secret in step 2 of a rotation, and retires the old one.
//!
//! The keys of step 2 are those of step 1 exchanged, and 0.3.0 moves the bucket without retiring a secret. The bucket
//! therefore cannot show the direction of a rotation. Only a node that has itself gone from step 1 to step 2 retires.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use pindb_api::reencrypt_secrets;
use pindb_archive::Archive;
use pindb_cluster::{Cluster, NodeState, read_registered_address};
use pindb_protocol::NodeId;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;

use crate::SecurityConfig;
use crate::data_directory::{DirectoryRecord, read_record, write_record};
use crate::identity::{BucketIdentity, read_identity, update_identity};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Fewer nodes that accept each other cannot acknowledge a write, and may share a typing error.
const MIN_AGREEING_NODE_COUNT: usize = 3;

/// The `security.cluster_secret` with which the data directory was used before the current rotation's step 2.
#[derive(Serialize, Deserialize)]
struct UsedSecret {
    fingerprint: String,
}

impl DirectoryRecord for UsedSecret {
    const FILE_NAME: &str = "secret-fingerprint.json";

    fn compute_checksum(&self) -> u32 {
        crc32c::crc32c(self.fingerprint.as_bytes())
    }
}

/// Returns whether the node's secondary secret was its `security.cluster_secret` before, as in step 2.
pub(crate) fn record_used_secret(
    directory: &Path,
    security: &SecurityConfig,
    identity: &BucketIdentity,
) -> anyhow::Result<bool> {
    let previous = read_record::<UsedSecret>(directory)?.map(|record| record.fingerprint);
    let fingerprint = security.cluster_secret.compute_fingerprint();
    // A secret that the bucket does not have yet may be mistyped, and a crash may interrupt its rotation.
    if previous
        .as_ref()
        .is_none_or(|previous| *previous != fingerprint && identity.secret_fingerprint == fingerprint)
        && let Err(error) = write_record(directory, UsedSecret { fingerprint })
    {
        tracing::warn!(%error, "cannot record the fingerprint of security.cluster_secret");
    }
    Ok(security.get_secondary_secret().is_some_and(|secret| Some(secret.compute_fingerprint()) == previous))
}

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

/// Runs on every node with a secondary secret. `identity` is the one that the node has started with, and
/// `retires_secondary` the result of [`record_used_secret`].
pub(crate) async fn complete_rotation(
    cluster: Arc<Cluster>,
    archive: Archive,
    security: SecurityConfig,
    identity: BucketIdentity,
    retires_secondary: bool,
) {
    let (secret, secondary) = (&security.cluster_secret, &security.secondary_cluster_secret);
    let attempt_rotation = async || {
        if !identity.has_secret(secret) || retires_secondary && !identity.has_retired(secondary) {
            wait_for_majority(&cluster, &archive).await?;
            record_rotation(&archive, &security, retires_secondary).await?;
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
/// Nodes whose processes have ended refuse no secret, and are not counted against it.
async fn wait_for_majority(cluster: &Cluster, archive: &Archive) -> anyhow::Result<()> {
    cluster.wait_until_registered().await;
    let unknown_ids = cluster.wait_for_registered_nodes().await?;
    let (mut running_ids, mut absent_ids) = (Vec::new(), Vec::new());
    for _ in 0..RETRY_INTERVAL.div_duration_f32(CHECK_INTERVAL) as u32 {
        (running_ids, absent_ids) = (Vec::new(), unknown_ids.clone());
        for node in cluster.list_nodes() {
            if node.state != NodeState::Removed && !unknown_ids.contains(&node.id) {
                if node.state.is_running() { &mut running_ids } else { &mut absent_ids }.push(node.id);
            }
        }
        if running_ids.len() > absent_ids.len() {
            return Ok(());
        }
        if running_ids.len() >= MIN_AGREEING_NODE_COUNT {
            break;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
    if running_ids.len() >= MIN_AGREEING_NODE_COUNT {
        // A replacement may listen at the address of the node that it has replaced.
        let addresses =
            &read_addresses(archive, &absent_ids).await? - &read_addresses(archive, &running_ids).await?;
        let connections = addresses
            .iter()
            .map(|address| tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)));
        let results = futures::future::join_all(connections).await;
        if running_ids.len() > results.iter().filter(|result| matches!(result, Ok(Ok(_)))).count() {
            return Ok(());
        }
    }
    anyhow::bail!(
        "only {} of {} nodes run and accept this node's security.cluster_secret; check it for a typing error",
        running_ids.len(),
        running_ids.len() + absent_ids.len()
    )
}

async fn read_addresses(archive: &Archive, node_ids: &[NodeId]) -> anyhow::Result<BTreeSet<String>> {
    let reads = node_ids.iter().map(|node_id| read_registered_address(archive, node_id));
    Ok(try_join_all(reads).await?.into_iter().flatten().collect())
}

/// A retirement decides the rotation. The fingerprint changes last, since it lets nodes start without the old secret.
async fn record_rotation(
    archive: &Archive,
    security: &SecurityConfig,
    retires_secondary: bool,
) -> anyhow::Result<()> {
    let (new_secret, old_secret) = (&security.cluster_secret, &security.secondary_cluster_secret);
    let is_pending =
        |identity: &BucketIdentity| identity.has_secret(old_secret) && !identity.has_retired(new_secret);
    let retire_secret = |identity: &mut BucketIdentity| {
        if retires_secondary
            && !identity.has_retired(new_secret)
            && (identity.has_secret(old_secret) || identity.has_secret(new_secret))
        {
            identity.retired_fingerprints.insert(old_secret.compute_fingerprint());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_file_of_version_0_4_0_is_read() {
        let fingerprint = "4794f5d3640190e5c5956b53464b0ab9a30054f4bc116e0e5ace8085feb9bc84";
        let content =
            format!(r#"{{"format_version":1,"fingerprint":"{fingerprint}","checksum":3319374420}}"#);
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("secret-fingerprint.json"), content).unwrap();
        assert_eq!(read_record::<UsedSecret>(directory.path()).unwrap().unwrap().fingerprint, fingerprint);
    }
}
