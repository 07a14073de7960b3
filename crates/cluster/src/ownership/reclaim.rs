//! Returns partitions to their previous hosts after a restart of all nodes.
//!
//! Such a host has the partitions' data in its disk cache. Opening a partition also reads the index of each segment of
//! its previous log, and a host that opens all partitions of one log together shares those reads among them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pindb_archive::CatchUpMode;
use pindb_protocol::partition_manifest::Ownership;
use pindb_protocol::{LogManifest, PartitionId, PlacementGroup};
use tokio::task::JoinHandle;

use super::claim::start_claims;
use super::owned_log::OwnedLog;
use super::sweep::{CLUSTER_CLAIM_INTERVAL, MAX_CLUSTER_CLAIMS, RECLAIM_TIMEOUT};
use super::warm_up::read_manifest;
use crate::Cluster;
use crate::directory::Directory;
use crate::membership::registration::{Registration, update_registration};
use crate::messages::{Claim, FollowedPartition, UpdateStandby};
use crate::placement::host_policy::list_hot_entities;
use crate::retry::retry_until_success;
use crate::standby::follower::apply_update;

const REGISTRATION_INTERVAL: Duration = Duration::from_secs(1);

/// The partitions and logs of the earlier processes of this node.
pub(crate) struct PreviousOwnership {
    /// The partitions in the node's registration.
    pub partitions: Vec<PartitionId>,
    /// Each task yields the result of `recover_own_log`, or an outer `None` if it was cancelled.
    pub recoveries: Vec<JoinHandle<Option<Option<Arc<LogManifest>>>>>,
}

/// Keeps the host's partitions in its registration, since its segments name only those that it has written to.
pub(crate) async fn register_partitions(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    let (mut registered, mut registered_keys, mut previous) = (None, Vec::new(), Vec::new());
    loop {
        membership.sleep_with_jitter(REGISTRATION_INTERVAL).await;
        let partitions = owned.list_served_partitions();
        let hot_entities = list_hot_entities(&owned, membership.config.hot_entity_calls_per_second);
        let hot_keys = Vec::from_iter(hot_entities.into_iter().map(|entity| entity.key));
        let is_outdated = registered.as_ref() != Some(&partitions)
            || hot_keys.iter().any(|key| !registered_keys.contains(key));
        if is_outdated && partitions == previous && cluster.is_ready() && !membership.is_congested() {
            let update = |registration: &mut Registration| {
                (registration.partitions, registration.hot_keys) = (partitions.clone(), hot_keys.clone());
            };
            if update_registration(membership, &cluster.archive, update).await.is_ok() {
                (registered, registered_keys) = (Some(partitions.clone()), hot_keys);
            }
        }
        previous = partitions;
    }
}

/// Returns those of `partitions` whose route names no log. Any other one is served, or is left to the failover of that log.
fn select_unrouted_partitions(cluster: &Cluster, mut partitions: Vec<PartitionId>) -> Vec<PartitionId> {
    let directory = cluster.membership.read_directory();
    let find_log = |partition: &PartitionId| {
        directory.routes().find_entry(partition.group, partition.first_hash)?.log_id()
    };
    partitions.retain(|partition| find_log(partition).is_none());
    partitions
}

/// Makes this host the standby of the partitions that are still on its previous log, so that their indexes and the pages
/// of hot entities are ready when that log is closed. In a large cluster the reads would exceed the object store's
/// request limit.
pub(crate) async fn follow_previous_partitions(
    cluster: Arc<Cluster>,
    registration: Registration,
) -> Option<()> {
    let (cluster, Registration { log_ids, partitions, hot_keys, .. }) = (&cluster, &registration);
    let count_default_partitions =
        |directory: &Directory| Some(directory.routes().get_group(PlacementGroup::DEFAULT)?.entry_count());
    // The sites' groups, which may not be known yet, have as many partitions again.
    if 2 * cluster.membership.wait_for_directory(count_default_partitions).await > MAX_CLUSTER_CLAIMS {
        return None;
    }
    let log = &Arc::new(cluster.archive.read_log_manifest(*log_ids.last()?).await.ok()??);
    let updates =
        select_unrouted_partitions(cluster, partitions.clone()).into_iter().map(|partition| async move {
            let manifest = read_manifest(cluster, partition).await?;
            matches!(manifest.ownership, Ownership::Owned { log_id, .. } if log_id == log.log_id).then(|| {
                let busy_keys = hot_keys.iter().filter(|key| partition.contains(key)).cloned().collect();
                let partitions = vec![Arc::new(FollowedPartition { manifest, busy_keys })];
                apply_update(cluster, UpdateStandby { log: log.clone(), partitions }, CatchUpMode::Move)
            })
        });
    join_all(updates).await;
    Some(())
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
        let partitions = select_unrouted_partitions(cluster, partitions);
        if cluster.membership.is_active() {
            start_claims(
                cluster,
                owned,
                Claim { previous_log: Some(log.clone()), ..Claim::new(partitions) },
                None,
            );
        }
    };
    claim_partitions(registered.clone());
    let list_partitions = || cluster.archive.list_written_partitions(&log);
    let mut written =
        retry_until_success(&cluster.membership, "list a log's partitions", list_partitions).await;
    written.retain(|partition| !registered.contains(partition));
    claim_partitions(written);
}
