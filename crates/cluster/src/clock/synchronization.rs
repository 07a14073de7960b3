//! The periodic comparison of this node's wall clock with those of a few peers.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pindb_protocol::NodeId;

use super::offset_bounds::{OffsetBounds, TOLERANCE_US};
use super::{ClusterClock, measure_local_offset_us};
use crate::Cluster;
use crate::membership::Membership;
use crate::messages::{GetTime, send_request};

/// With the local clock this makes seven samples, of which three may be wrong.
const PEER_COUNT: usize = 6;
/// The number of peers that decide against the object store's clock. In a larger cluster they stand for all running nodes.
const MAX_VOTING_PEERS: usize = 64;
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The maximum width of a peer's sample.
const MAX_SAMPLE_WIDTH_US: i64 = REPLY_TIMEOUT.as_micros() as i64 + 2 * TOLERANCE_US;
/// Half of the peers suffice to confirm cluster time. The others are asked if that has not happened within this time.
const OTHER_PEERS_DELAY: Duration = Duration::from_millis(200);
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(10);
/// The interval while the local clock differs from cluster time or peers do not answer, and of the check for that.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const STARTUP_INTERVAL: Duration = Duration::from_millis(50);

/// Selects running nodes: one of each site, nearest first, then a second of each, and so on. The selection is
/// stable, so it reuses connections, and it differs between nodes, so none is asked by all.
fn select_peers(membership: &Membership, max_count: usize) -> Vec<NodeId> {
    let (directory, own_id) = (membership.read_directory(), membership.node_id());
    let hasher = foldhash::quality::FixedState::default();
    let mut candidates = Vec::new();
    for site in directory.iter_sites() {
        let running = directory.iter_site_nodes(site).filter(|entry| entry.get_state().is_running());
        let mut node_ids =
            Vec::from_iter(running.map(|entry| entry.record.node_id()).filter(|&node_id| node_id != own_id));
        node_ids.sort_by_cached_key(|node_id| hasher.hash_one((own_id, node_id)));
        let round_trip = directory.site_view().round_trips.get(site);
        candidates.extend((0..max_count).zip(node_ids).map(|(rank, node_id)| (rank, round_trip, node_id)));
    }
    candidates.sort_unstable();
    candidates.into_iter().take(max_count).map(|(.., node_id)| node_id.clone()).collect()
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
    let sample = *clock.object_store_sample.lock();
    sample.filter(|sample| !sample.widen_by(MAX_SAMPLE_WIDTH_US).contains_offset(offset_us))
}

/// Cluster time steps only if it must. A correct local clock is more exact than an estimate over the network.
fn compute_offset_us(clock: &ClusterClock, samples: &[OffsetBounds]) -> Option<i64> {
    let median = OffsetBounds::compute_median(samples)?;
    Some(median.select_offset_us([clock.get_offset_us(), measure_local_offset_us(&*clock.local)]))
}

/// Returns the median offset of the running nodes. If the object store contradicts it, most registered nodes must
/// contradict the store, since the nodes that start first or are cut off can be a minority with one wrong time source.
async fn find_majority_offset_us(cluster: &Cluster) -> Option<i64> {
    let (membership, clock) = (&cluster.membership, &cluster.clock);
    let mut peers = select_peers(membership, usize::MAX);
    let running_count = peers.len() + 1;
    let hasher = foldhash::quality::FixedState::default();
    peers.sort_by_cached_key(|node_id| hasher.hash_one((membership.node_id(), node_id)));
    peers.truncate(MAX_VOTING_PEERS);
    let samples = collect_samples(membership, clock, &peers, false).await;
    let offset_us = compute_offset_us(clock, &samples)?;
    let Some(store_sample) = find_contradicting_store_sample(clock, offset_us) else {
        return Some(offset_us);
    };
    let contradicting_count = samples.iter().filter(|sample| !sample.overlaps(store_sample)).count();
    let is_decisive = |node_count: usize| {
        2 * contradicting_count * running_count > node_count * (peers.len() + 1)
            || samples.len() >= node_count
    };
    // The first test needs no request to the object store.
    (is_decisive(cluster.list_nodes().len()) && is_decisive(cluster.count_registered_nodes().await?))
        .then_some(offset_us)
}

/// Returns whether two peers answered. Without enough samples, cluster time keeps running on the monotonic clock.
/// `is_starting` means that no earlier call returned true.
async fn update_offset(cluster: &Cluster, is_starting: bool) -> bool {
    let (membership, clock) = (&cluster.membership, &cluster.clock);
    let can_return_early =
        !is_starting || find_contradicting_store_sample(clock, clock.get_offset_us()).is_none();
    let peers = select_peers(membership, PEER_COUNT);
    let mut samples = collect_samples(membership, clock, &peers, can_return_early).await;
    let has_two_peers = samples.len() > 2;
    if !has_two_peers && !clock.synchronized.initialized() {
        samples.extend(*clock.object_store_sample.lock());
    }
    let Some(mut offset_us) = compute_offset_us(clock, &samples) else { return false };
    let is_large_step =
        offset_us.saturating_sub(clock.get_offset_us()).saturating_abs() > MAX_SAMPLE_WIDTH_US;
    if (is_starting || is_large_step) && find_contradicting_store_sample(clock, offset_us).is_some() {
        let Some(majority_offset_us) = find_majority_offset_us(cluster).await else {
            clock.store_contradicted.notify_one();
            tokio::time::sleep(RETRY_INTERVAL).await;
            return false;
        };
        offset_us = majority_offset_us;
    }
    let step_us = offset_us.saturating_sub(clock.offset_us.swap(offset_us, Ordering::Relaxed));
    if step_us != 0 {
        tracing::warn!(step_ms = step_us / 1000, "stepped cluster time to the median of the peers' clocks");
    }
    _ = clock.synchronized.set(());
    has_two_peers
}

/// Reads the object store's clock again while it contradicts the peers. The earlier sample is wrong if the store's clock
/// was corrected, or if the monotonic clock has stopped, as on a paused virtual machine.
async fn resample_object_store(cluster: Arc<Cluster>) {
    loop {
        cluster.clock.store_contradicted.notified().await;
        tracing::warn!(
            "the object store's clock contradicts the peers' clocks, and too few registered nodes answer to overrule \
             it; correct the wrong clocks, or start or remove the nodes that are down"
        );
        if let Err(error) = cluster.clock.sample_object_store(&cluster.archive).await {
            tracing::warn!(%error, "cannot read the object store's clock");
        }
        tokio::time::sleep(SYNCHRONIZATION_INTERVAL).await;
    }
}

pub(crate) async fn synchronize_clock(cluster: Arc<Cluster>) {
    let (membership, clock) = (&cluster.membership, &cluster.clock);
    membership.context.tasks.spawn(resample_object_store(cluster.clone()));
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
