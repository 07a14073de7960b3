//! Turns the hand-over of a slow host into a failover if it does not end in time.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{Mutation, NodeId};
use pindb_replication::monitor_request;

use crate::Cluster;
use crate::node_record::NodeState;
use crate::ownership::owned_log::OwnedLog;
use crate::ownership::release::is_object_store_usable;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Whether this host is on probation, and still has a partition that a host without probation could take.
fn is_hand_over_pending(cluster: &Cluster, owned: &OwnedLog) -> bool {
    if !cluster.is_on_probation() || owned.list_held_partitions().is_empty() {
        return false;
    }
    let directory = cluster.membership.read_directory();
    let is_slow =
        |node_id: &NodeId| node_id == cluster.membership.node_id() || directory.is_host_on_probation(node_id);
    // A very slow host takes the others for down, so only their own records count.
    let mut records = directory.iter_nodes().map(|entry| &entry.record);
    records.any(|record| record.is_host && record.state == NodeState::Active && !is_slow(record.node_id()))
}

/// A failover needs the object store and the relays, so the log ends only while both answer. If the store fails only
/// for this host, its relays seal the log instead.
pub(crate) async fn end_log_if_hand_over_stalls(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    let timeout = Duration::from_millis(membership.config.shutdown_timeout_ms);
    let mut start_time = membership.get_time();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if !is_hand_over_pending(&cluster, &owned) || Mutation::KeepStalledSlowHost.is_active() {
            start_time = membership.get_time();
        }
        if membership.get_time() <= start_time + timeout {
            continue;
        }
        let wait_for_store = async {
            let mut has_failed = false;
            while !is_object_store_usable(&cluster, &owned).await {
                has_failed = true;
            }
            has_failed
        };
        if monitor_request(&owned.log, wait_for_store).await {
            start_time = membership.get_time();
        } else if owned.confirm_quorum().await && is_hand_over_pending(&cluster, &owned) {
            tracing::warn!(?timeout, "this slow host has not handed its partitions over; ending its log");
            return owned.log.end();
        }
    }
}
