//! Bounds the time from a claim's put until the partition is served.
//!
//! The manifest then names a live log, so no other host can claim the partition by itself.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pindb_archive::PartitionArchive;
use pindb_protocol::LogManifest;
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_replication::monitor_request;
use tokio::time::timeout;

use super::owned_log::OwnedLog;
use super::release::hand_over;
use crate::Cluster;
use crate::messages::Release;
use crate::placement::successors::SuccessorPlan;
use crate::retry::retry_until_success;

const CLAIM_STALL_DURATION: Duration = Duration::from_secs(10);
/// It doubles with each timeout on one log, so that an open which is only slow ends on some host.
const FIRST_OPEN_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_OPEN_TIMEOUT_DOUBLINGS: u32 = 4;

/// Awaits a claim or a release, whose put may have been applied. If this host cannot reach the object store and its relays can,
/// they recover its log, as they do when its uploads stall.
pub(super) async fn monitor_claim<T>(owned: &OwnedLog, claim: impl Future<Output = T>) -> T {
    let mut claim = pin!(claim);
    match timeout(CLAIM_STALL_DURATION, &mut claim).await {
        Ok(outcome) => outcome,
        Err(_) => monitor_request(&owned.log, claim).await,
    }
}

/// Opens a claimed partition. Returns `None` if that took too long, and the partition went to another host.
pub(super) async fn open_or_hand_over(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    manifest: &PartitionManifest,
    known_logs: &[LogManifest],
) -> Option<Arc<PartitionArchive>> {
    let (membership, partition) = (&cluster.membership, manifest.partition);
    let attempt_open = || async {
        let standby = cluster.followers.get_standby(partition);
        match cluster.archive.open_partition_with_standby(manifest, known_logs, standby.as_deref()).await {
            Err(error) if !error.is_damage() => Err(error),
            result => Ok(result),
        }
    };
    loop {
        let doubling_count = owned.open_timeout_count.load(Ordering::Relaxed).min(MAX_OPEN_TIMEOUT_DOUBLINGS);
        let open_timeout = FIRST_OPEN_TIMEOUT * (1 << doubling_count);
        // Damage restarts the timeout, since no other host could open the partition either.
        let open_in_time = || async {
            let mut open = pin!(retry_until_success(membership, "open a claimed partition", attempt_open));
            // A throttled open gets up to the longest timeout, since another host would have to repeat its reads.
            for _ in 0..1 << (MAX_OPEN_TIMEOUT_DOUBLINGS - doubling_count) {
                match timeout(open_timeout, &mut open).await {
                    Ok(result) => return result.map(Some),
                    Err(_) if cluster.archive.is_throttled() => {}
                    Err(_) => break,
                }
            }
            Ok(None)
        };
        if let Some(source) = retry_until_success(membership, "open a damaged partition", open_in_time).await
        {
            cluster.followers.remove_follower(partition);
            return Some(source);
        }
        owned.open_timeout_count.fetch_max(doubling_count + 1, Ordering::Relaxed);
        let mut plan = SuccessorPlan::new(membership.node_id().clone(), owned.log_id(), Default::default());
        if let Some((successor, _)) = plan.assign_partitions(membership, &[partition]).await.pop_first() {
            tracing::error!(%partition, %successor, ?open_timeout, "cannot open a claimed partition; handing it over");
            // The epoch has no record, and the archived index is at least what it was at the claim.
            let last_batch = cluster.archive.get_archived_index(owned.log_id());
            let release = Release { epoch: manifest.epoch, last_batch };
            let (cluster, task_owned) = (cluster.clone(), owned.clone());
            owned.tasks.spawn(async move {
                hand_over(&cluster, &task_owned, partition, release, &successor, None).await
            });
            return None;
        }
    }
}
