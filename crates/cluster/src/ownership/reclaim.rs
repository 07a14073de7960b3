//! Returns partitions to their previous hosts after a restart of a large cluster.
//!
//! The object store's request limits bound such a restart. Opening a partition reads the index of each segment of
//! its previous log, so a host that opens all partitions of one log together shares those reads among them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{LogId, PartitionId, PlacementGroup};

use super::claim::start_claims;
use super::owned_log::OwnedLog;
use super::sweep::{CLUSTER_CLAIM_INTERVAL, MAX_CLUSTER_CLAIMS, find_host_rank};
use crate::Cluster;
use crate::failover::close_if_silent;
use crate::membership::registration::{Registration, update_registration};
use crate::messages::Claim;
use crate::retry::retry_until_success;

/// The time after the last host's turn in which its routes reach the other hosts.
const COMPLETION_DELAY: Duration = Duration::from_secs(2);
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(5);

/// Keeps the host's partitions in its registration, since its segments name only those that it has written to.
pub(crate) async fn register_partitions(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    let (mut registered, mut previous) = (Vec::new(), Vec::new());
    loop {
        membership.sleep_with_jitter(REGISTRATION_INTERVAL).await;
        let partitions = owned.list_served_partitions();
        let is_settled = partitions == previous && cluster.is_ready();
        if is_settled && partitions != registered && cluster.count_partitions() > MAX_CLUSTER_CLAIMS {
            let update = |registration: &mut Registration| registration.partitions = partitions.clone();
            if update_registration(membership, &cluster.archive, update).await.is_ok() {
                registered = partitions.clone();
            }
        }
        previous = partitions;
    }
}

/// Hosts take turns in the order of their ranks. Returns after the last turn, and leaves the rest to the sweep.
pub(crate) async fn reclaim_partitions(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    registration: Registration,
) {
    let Registration { log_ids, partitions, .. } = registration;
    let membership = &cluster.membership;
    let is_cluster_large = cluster.count_partitions() > MAX_CLUSTER_CLAIMS;
    let (total_duration, turn_fraction) = {
        let directory = membership.read_directory();
        let unserved_count = directory.count_unserved_routes();
        if log_ids.is_empty() || directory.is_mostly_served() || !is_cluster_large {
            return;
        }
        let hosts = directory.get_home_hosts(PlacementGroup::DEFAULT);
        let rank = find_host_rank(hosts, &membership.context).unwrap_or_else(|rank| rank);
        (CLUSTER_CLAIM_INTERVAL * unserved_count as u32, rank as f64 / hosts.len().max(1) as f64)
    };
    // Prefetches take several reads per partition, so they get turns of their own after the sweep.
    cluster.archive.defer_prefetch((total_duration + COMPLETION_DELAY).mul_f64(2.0 + 4.0 * turn_fraction));
    for log_id in log_ids {
        let turn = tokio::time::sleep(total_duration.mul_f64(turn_fraction));
        let claims = claim_partitions_of_log(cluster.clone(), owned.clone(), log_id, partitions.clone());
        owned.tasks.spawn(async move {
            turn.await;
            claims.await;
        });
    }
    let all_served =
        membership.wait_for_directory(|directory| (directory.count_unserved_routes() == 0).then_some(()));
    let _ = tokio::time::timeout(total_duration + COMPLETION_DELAY, all_served).await;
}

async fn claim_partitions_of_log(
    cluster: Arc<Cluster>,
    owned: Arc<OwnedLog>,
    log_id: LogId,
    registered: Vec<PartitionId>,
) {
    let Some(log) = close_if_silent(&cluster, log_id).await else { return };
    let list_partitions = || cluster.archive.list_written_partitions(&log);
    let written = retry_until_success(&cluster.membership, "list a log's partitions", list_partitions).await;
    let partitions = written.into_iter().chain(registered).collect::<BTreeSet<_>>().into_iter().collect();
    start_claims(&cluster, &owned, Claim { partitions, previous_log: Some(log), release: None }, None);
}
