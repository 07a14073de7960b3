//! Planned moves and splits, which give up a partition without sealing the log.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pindb_archive::UpdateError;
use pindb_protocol::partition_manifest::{Ownership, PartitionChange, PartitionManifest};
use pindb_protocol::{BatchIndex, Epoch, NodeId, PartitionId};

use super::claim::{build_route_fact, claim_children, start_claims};
use super::owned_log::OwnedLog;
use crate::Cluster;
use crate::directory::Directory;
use crate::fact::Fact;
use crate::messages::{Claim, PrepareMove, send_request};
use crate::placement::successors::Assignment;
use crate::retry::retry_until_success;

const PREPARE_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that a successor which accepted a partition has to serve it, before others may claim it.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(2);

/// Moves partitions to their successors, and returns the successors that did not accept. The moves continue if
/// the future is dropped.
pub(crate) async fn move_partitions(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    assignment: Assignment,
) -> Vec<NodeId> {
    // This leaves little to upload, and little for the successors to read, while calls wait.
    if assignment.is_empty() || owned.log.archive_all().await.is_err() {
        return Vec::new();
    }
    let tasks = assignment.into_iter().map(|(successor, partitions)| {
        let (cluster, task_owned) = (cluster.clone(), owned.clone());
        owned.tasks.spawn(async move {
            let request = PrepareMove { partitions: partitions.clone() };
            let reply = send_request(&cluster.membership.context, &successor, request, PREPARE_TIMEOUT).await;
            if !matches!(reply, Ok(Ok(()))) {
                return Some(successor);
            }
            let move_one = |partition| move_partition(&cluster, &task_owned, partition, &successor);
            join_all(partitions.into_iter().map(move_one)).await;
            None
        })
    });
    join_all(tasks).await.into_iter().filter_map(|output| output.ok()??).collect()
}

async fn move_partition(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    partition: PartitionId,
    successor: &NodeId,
) {
    let membership = &cluster.membership;
    let start_time = membership.get_time();
    let build_change = |epoch, last_batch| PartitionChange::Release { epoch, last_batch };
    let Some((epoch, _)) = release_partition(cluster, owned, partition, build_change).await else { return };
    let release_duration = membership.get_time() - start_time;
    let build_claim = || Claim { partitions: vec![partition], closed_log: None };
    let reply =
        send_request(&membership.context, successor, build_claim(), membership.get_reply_timeout(successor));
    let is_claimed = |directory: &Directory| {
        let entry = directory.routes().find_entry(partition.group, partition.first_hash)?;
        let has_failed = directory.get_node(successor).is_none_or(|entry| entry.get_open_log().is_none());
        (entry.epoch > epoch || has_failed).then_some(entry.epoch > epoch)
    };
    if matches!(reply.await, Ok(Ok(())))
        && tokio::time::timeout(SUCCESSOR_TIMEOUT, membership.wait_for_directory(is_claimed)).await
            == Ok(true)
    {
        // If the successor fails before it publishes the route, other nodes would go on routing to this host.
        let facts = membership.read_directory().describe_route(partition.group, partition.first_hash);
        membership.publish_facts(facts.into_iter().filter(|fact| matches!(fact, Fact::Route(_))).collect());
        let duration = membership.get_time() - start_time;
        tracing::debug!(%partition, %successor, ?release_duration, ?duration, "moved a partition");
        metrics::histogram!("pindb_cluster_move_seconds").record(duration);
        return;
    }
    tracing::warn!(%partition, %successor, "the successor has not claimed a released partition");
    membership.publish_facts(build_route_fact(cluster, partition, epoch, None).into_iter().collect());
    start_claims(cluster, owned, build_claim(), None);
}

/// Splits a partition at `split_hashes` and claims the children. The split continues if the future is dropped.
pub(crate) async fn split_partition(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    partition: PartitionId,
    split_hashes: Vec<u64>,
) {
    let (cluster, task_owned) = (cluster.clone(), owned.clone());
    let task = owned.tasks.spawn(async move {
        let build_change = |epoch, last_batch| PartitionChange::Split { epoch, last_batch, split_hashes };
        let release = release_partition(&cluster, &task_owned, partition, build_change).await;
        if let Some((_, Some(PartitionManifest { ownership: Ownership::Split { children }, .. }))) = release {
            tracing::info!(%partition, child_count = children.len(), "split a partition");
            metrics::counter!("pindb_cluster_splits_total").increment(1);
            claim_children(&cluster, &task_owned, children).await;
        }
    });
    let _ = task.await;
}

/// Stops serving a partition, archives its records and records the change that `build_change` returns.
///
/// Returns the released epoch and the new manifest, which is absent if a claim has already followed. Returns
/// `None` if the partition was not being served, or if the log has ended.
async fn release_partition(
    cluster: &Cluster,
    owned: &OwnedLog,
    partition: PartitionId,
    build_change: impl FnOnce(Epoch, BatchIndex) -> PartitionChange,
) -> Option<(Epoch, Option<PartitionManifest>)> {
    let membership = &cluster.membership;
    let served = owned.lock_for_release(partition)?;
    // Calls on this node now wait for the next route. Other nodes go on forwarding to this one.
    membership
        .apply_private_facts(build_route_fact(cluster, partition, served.epoch, None).into_iter().collect());
    owned.host.close_partition(partition).await.ok()?;
    let change = build_change(served.epoch, owned.log.archive_all().await.ok()?);
    served.source.stop();
    // A release that was sent is irrevocable, so the lock is held until the manifest no longer names this epoch.
    let manifest = retry_until_success(membership, "release a partition", || async {
        match cluster.archive.change_partition_manifest(partition, change.clone()).await {
            Ok(manifest) => Ok(Some(manifest)),
            Err(UpdateError::Rejected(_)) => Ok(None),
            Err(UpdateError::Archive(error)) => Err(error),
        }
    })
    .await;
    owned.unlock_partition(partition);
    Some((served.epoch, manifest))
}
