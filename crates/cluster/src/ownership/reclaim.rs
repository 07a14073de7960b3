//! Returns partitions to their previous hosts after a restart of all nodes.
//!
//! Such a host has the partitions' data in its disk cache. Opening a partition also reads the index of each segment of
//! its previous log, and a host that opens all partitions of one log together shares those reads among them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::{LogManifest, PartitionId, PlacementGroup};
use tokio::task::JoinHandle;

use super::claim::start_claims;
use super::owned_log::OwnedLog;
use super::sweep::{CLUSTER_CLAIM_INTERVAL, MAX_CLUSTER_CLAIMS, RECLAIM_TIMEOUT};
use super::warm_up::read_manifest;
use crate::Cluster;
use crate::directory::Directory;
use crate::membership::registration::{Registration, update_registration};
use crate::messages::Claim;
use crate::retry::retry_until_success;

const REGISTRATION_INTERVAL: Duration = Duration::from_secs(1);

/// What the earlier processes of this node left behind.
pub(crate) struct PreviousOwnership {
    /// The partitions in the node's registration.
    pub partitions: Vec<PartitionId>,
    /// Each task yields a closed log.
    pub recoveries: Vec<JoinHandle<Option<Option<Arc<LogManifest>>>>>,
}

/// Keeps the host's partitions in its registration, since its segments name only those that it has written to.
pub(crate) async fn register_partitions(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    let (mut registered, mut previous) = (None, Vec::new());
    loop {
        membership.sleep_with_jitter(REGISTRATION_INTERVAL).await;
        let partitions = owned.list_served_partitions();
        if partitions == previous && cluster.is_ready() && registered.as_ref() != Some(&partitions) {
            let update = |registration: &mut Registration| registration.partitions = partitions.clone();
            if update_registration(membership, &cluster.archive, update).await.is_ok() {
                registered = Some(partitions.clone());
            }
        }
        previous = partitions;
    }
}

/// A partition whose route names a log is served, or is left to the failover of that log.
fn select_unrouted(cluster: &Cluster, mut partitions: Vec<PartitionId>) -> Vec<PartitionId> {
    let directory = cluster.membership.read_directory();
    let find_log = |partition: &PartitionId| {
        directory.routes().find_entry(partition.group, partition.first_hash)?.log_id()
    };
    partitions.retain(|partition| find_log(partition).is_none());
    partitions
}

/// Reads the partitions' manifests and indexes while the previous log is recovered. In a large cluster that would
/// exceed the object store's request limit.
pub(crate) async fn warm_up_previous_partitions(cluster: Arc<Cluster>, partitions: Vec<PartitionId>) {
    let has_default_group =
        |directory: &Directory| directory.routes().get_group(PlacementGroup::DEFAULT).map(drop);
    cluster.membership.wait_for_directory(has_default_group).await;
    if cluster.count_partitions() <= MAX_CLUSTER_CLAIMS {
        let cluster = &cluster;
        let warm_ups = select_unrouted(cluster, partitions).into_iter().map(|partition| async move {
            let manifest = read_manifest(cluster, partition).await?;
            cluster.archive.warm_up_partition(&manifest, &[]).await.ok().map(drop)
        });
        join_all(warm_ups).await;
    }
}

/// In a large cluster, hosts take turns in the order of their ranks, so that their claims stay within the object
/// store's request limit.
pub(crate) fn start_reclaiming(cluster: &Arc<Cluster>, owned: &Arc<OwnedLog>, previous: PreviousOwnership) {
    let membership = &cluster.membership;
    let (unserved_count, turn_fraction) = {
        let directory = membership.read_directory();
        let hosts = directory.iter_nodes().filter(|entry| entry.record.is_host);
        let rank = hosts.take_while(|entry| entry.record.node_id() != membership.node_id()).count();
        (directory.count_unserved_routes(), rank as f64 / directory.count_hosts().max(1) as f64)
    };
    if cluster.is_ready() {
        return;
    }
    let total_duration = CLUSTER_CLAIM_INTERVAL * unserved_count.saturating_sub(MAX_CLUSTER_CLAIMS) as u32;
    if !total_duration.is_zero() {
        // Prefetches take several reads per partition, so they get turns of their own after the sweep.
        cluster.archive.defer_prefetch((total_duration + RECLAIM_TIMEOUT).mul_f64(2.0 + 4.0 * turn_fraction));
    }
    for recovery in previous.recoveries {
        let turn = tokio::time::sleep(total_duration.mul_f64(turn_fraction));
        let (cluster, task_owned, registered) = (cluster.clone(), owned.clone(), previous.partitions.clone());
        owned.tasks.spawn(async move {
            turn.await;
            if let Ok(Some(Some(log))) = recovery.await {
                claim_partitions_of_log(&cluster, &task_owned, log, registered).await;
            }
        });
    }
}

async fn claim_partitions_of_log(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    log: Arc<LogManifest>,
    registered: Vec<PartitionId>,
) {
    let claim_partitions = |partitions| {
        let partitions = select_unrouted(cluster, partitions);
        if cluster.membership.is_active() {
            start_claims(
                cluster,
                owned,
                Claim { previous_log: Some(log.clone()), ..Claim::new(partitions) },
                None,
            );
        }
    };
    claim_partitions(registered);
    let list_partitions = || cluster.archive.list_written_partitions(&log);
    claim_partitions(
        retry_until_success(&cluster.membership, "list a log's partitions", list_partitions).await,
    );
}
