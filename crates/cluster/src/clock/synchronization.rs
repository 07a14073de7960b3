//! The periodic comparison of this node's wall clock with those of a few peers.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pindb_protocol::{NodeId, ProtocolVersion};

use super::offset_bounds::{OffsetBounds, TOLERANCE_US};
use super::{ClusterClock, measure_local_offset_us};
use crate::Cluster;
use crate::membership::Membership;
use crate::messages::{GetTime, send_request};

/// With the local clock this makes seven samples, of which three may be wrong.
const PEER_COUNT: usize = 6;
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Half of the peers suffice to confirm cluster time. The others are asked if that has not happened within this time.
const OTHER_PEERS_DELAY: Duration = Duration::from_millis(200);
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(10);
/// The interval while the local clock differs from cluster time or peers do not answer, and of the check for that.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const STARTUP_INTERVAL: Duration = Duration::from_millis(50);

/// Selects running nodes: one of each site, nearest first, then a second of each, and so on. The selection is
/// stable, so it reuses connections, and it differs between nodes, so none is asked by all.
fn select_peers(membership: &Membership) -> Vec<NodeId> {
    let (directory, own_id) = (membership.read_directory(), membership.node_id());
    let hasher = foldhash::quality::FixedState::default();
    let accepted_peers = membership.context.network.accepted_peers();
    let mut candidates = Vec::new();
    for site in directory.iter_sites() {
        let running =
            directory.iter_site_nodes(site).filter(|entry| entry.get_state().is_running()).filter(|entry| {
                accepted_peers.get_version(entry.record.instance.boot_id) != Some(ProtocolVersion::V1)
            });
        let mut node_ids =
            Vec::from_iter(running.map(|entry| entry.record.node_id()).filter(|&node_id| node_id != own_id));
        node_ids.sort_by_cached_key(|node_id| hasher.hash_one((own_id, node_id)));
        let round_trip = directory.site_view().round_trips.get(site);
        candidates.extend((0..PEER_COUNT).zip(node_ids).map(|(rank, node_id)| (rank, round_trip, node_id)));
    }
    candidates.sort_unstable();
    candidates.into_iter().take(PEER_COUNT).map(|(.., node_id)| node_id.clone()).collect()
}

/// Samples the local clock and those of `peers`. With `can_return_early`, it returns once a majority confirms cluster time.
async fn collect_samples(
    membership: &Membership,
    clock: &ClusterClock,
    peers: &[NodeId],
    can_return_early: bool,
) -> Vec<OffsetBounds> {
    let is_synchronized = clock.synchronized.initialized();
    let mut replies = FuturesUnordered::from_iter(peers.iter().enumerate().map(|(index, peer)| async move {
        if is_synchronized && index >= peers.len().div_ceil(2) {
            tokio::time::sleep(OTHER_PEERS_DELAY).await;
        }
        let start_time = membership.get_time();
        let time_us = send_request(&membership.context, peer, GetTime, REPLY_TIMEOUT).await.ok()?;
        Some(OffsetBounds::from_reading(time_us, start_time..membership.get_time()))
    }));
    let mut samples = vec![OffsetBounds::from_offset(measure_local_offset_us(&*clock.local))];
    while let Some(sample) = replies.next().await {
        samples.extend(sample);
        let agreeing_count =
            samples.iter().filter(|sample| sample.contains_offset(clock.get_offset_us())).count();
        if can_return_early && 2 * agreeing_count > peers.len() + 1 {
            break;
        }
    }
    samples
}

/// Returns the object store's sample if it is further from `offset_us` than the sample of a peer is wide.
fn find_contradicting_store_sample(clock: &ClusterClock, offset_us: i64) -> Option<OffsetBounds> {
    let margin_us = REPLY_TIMEOUT.as_micros() as i64 + 2 * TOLERANCE_US;
    clock
        .object_store_sample
        .get()
        .copied()
        .filter(|sample| !sample.widen_by(margin_us).contains_offset(offset_us))
}

/// Whether `samples` would contradict `store_sample` even if every registered node answered. The first nodes to start
/// can be a minority that shares a wrong time source.
async fn can_overrule_store(cluster: &Cluster, samples: &[OffsetBounds], store_sample: OffsetBounds) -> bool {
    let contradicting_count = samples.iter().filter(|sample| !sample.overlaps(store_sample)).count();
    let is_decisive =
        |clock_count: usize| 2 * contradicting_count > clock_count || samples.len() >= clock_count;
    if is_decisive(PEER_COUNT + 1) {
        return true;
    }
    if !is_decisive(cluster.list_nodes().len()) {
        return false;
    }
    let unknown_ids = cluster.wait_for_registered_nodes().await;
    unknown_ids.is_ok_and(|unknown_ids| is_decisive(cluster.list_nodes().len() + unknown_ids.len()))
}

/// Returns whether two peers answered. Without enough samples, cluster time keeps running on the monotonic clock.
/// `is_starting` means that no earlier call returned true.
async fn update_offset(cluster: &Cluster, is_starting: bool) -> bool {
    let (membership, clock) = (&cluster.membership, &cluster.clock);
    let can_return_early =
        !is_starting || find_contradicting_store_sample(clock, clock.get_offset_us()).is_none();
    let mut samples = collect_samples(membership, clock, &select_peers(membership), can_return_early).await;
    let node_sample_count = samples.len();
    let has_two_peers = node_sample_count > 2;
    if !has_two_peers && !clock.synchronized.initialized() {
        samples.extend(clock.object_store_sample.get());
    }
    let Some(median) = OffsetBounds::compute_median(&samples) else { return false };
    // Cluster time steps only if it must. A correct local clock is more exact than an estimate over the network.
    let offset_us = median.select_offset_us([clock.get_offset_us(), measure_local_offset_us(&*clock.local)]);
    if is_starting
        && let Some(store_sample) = find_contradicting_store_sample(clock, offset_us)
        && !can_overrule_store(cluster, &samples[..node_sample_count], store_sample).await
    {
        return false;
    }
    let step_us = offset_us.saturating_sub(clock.offset_us.swap(offset_us, Ordering::Relaxed));
    if step_us != 0 {
        tracing::warn!(step_ms = step_us / 1000, "stepped cluster time to the median of the peers' clocks");
    }
    _ = clock.synchronized.set(());
    has_two_peers
}

pub(crate) async fn synchronize_clock(cluster: Arc<Cluster>) {
    let (membership, clock) = (&cluster.membership, &cluster.clock);
    let mut is_starting = true;
    let measure_skew_us = || measure_local_offset_us(&*clock.local).saturating_sub(clock.get_offset_us());
    let (mut due_time, mut has_two_peers) = (membership.get_time() + SYNCHRONIZATION_INTERVAL, false);
    loop {
        let is_due = membership.get_time() >= due_time;
        if is_due || !has_two_peers || measure_skew_us().saturating_abs() > TOLERANCE_US {
            // A starting node first learns its peers, since their clocks are read more exactly than the object store's.
            let knows_peers = membership.read_directory().iter_nodes().nth(2).is_some();
            has_two_peers = knows_peers && update_offset(&cluster, is_starting).await;
            is_starting &= !has_two_peers;
        }
        let is_synchronized = clock.synchronized.initialized();
        if is_due {
            due_time = membership.get_time() + SYNCHRONIZATION_INTERVAL;
        }
        if is_due && !is_synchronized {
            tracing::warn!(
                "this node hosts no entities until another machine confirms or corrects its clock"
            );
        }
        metrics::gauge!("pindb_clock_offset_seconds").set(measure_skew_us() as f64 / 1e6);
        metrics::gauge!("pindb_clock_synchronized").set(f64::from(is_synchronized));
        tokio::time::sleep(if is_synchronized { RETRY_INTERVAL } else { STARTUP_INTERVAL }).await;
    }
}
