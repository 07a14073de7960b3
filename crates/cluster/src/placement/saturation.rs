//! Moves partitions off a host whose cores stay busy, to hosts that remain clearly less busy after the move.
//!
//! Each move narrows the difference between two hosts, so a cluster whose hosts are about equally busy moves nothing,
//! however busy they are. See journal/saturated-hosts.md.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::{NodeId, PartitionId};

use super::candidates::list_nearby_hosts;
use super::capacity::{Reservations, compute_excess_percent, compute_headroom_cores, count_cores};
use super::successors::Assignment;
use crate::Cluster;
use crate::membership::Membership;
use crate::messages::{Demand, GetSpareCores, ReserveCapacity, send_request};
use crate::ownership::owned_log::OwnedLog;
use crate::ownership::release::{MoveKind, move_partitions};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A period of saturation ends only when the usage falls this many percentage points below the threshold.
const HYSTERESIS_PERCENT: f64 = 5.0;
const MAX_MOVES_PER_ROUND: usize = 4;
/// A partition with a lower fraction of the host's calls is not worth a move.
const MIN_CALL_FRACTION: f64 = 0.015;
/// An offer adds this fraction of the donor's cores to its idle cores. The receiver subtracts `IDLE_TOLERANCE_FRACTION`,
/// so without its headroom it must have a tenth of the cores more idle than the donor after the move.
const MIN_IDLE_GAP_FRACTION: f64 = 0.15;
/// The delay between rounds doubles up to this many times while no host accepts a partition.
const MAX_DELAY_DOUBLINGS: u32 = 2;
/// For this long after it has given partitions away, a host accepts no optional move.
const RECEIVING_DELAY: Duration = Duration::from_secs(120);
/// A partition that its standby refuses is offered to the least busy of this many nearby hosts.
const NEARBY_HOST_COUNT: usize = 16;
/// With fewer idle cores than this, a host would need many seconds for the first calls after a failover.
const EXHAUSTED_IDLE_CORES: f64 = 0.2;
/// A host without idle cores compares itself with its relays at this interval.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn relieve_saturation(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    // A host with a new log owns nothing, so it may accept moves even if it was saturated before.
    *cluster.reservations.lock() = Reservations::default();
    let (mut start_time, mut refused_round_count) = (membership.get_time(), 0);
    loop {
        membership.sleep_with_jitter(CHECK_INTERVAL).await;
        let now = membership.get_time();
        let excess_percent = compute_excess_percent(&cluster, owned.host.get_cpu_usage());
        if excess_percent < -HYSTERESIS_PERCENT {
            (start_time, refused_round_count) = (now, 0);
            continue;
        }
        // The first calls to claimed partitions keep a host busy only for a while.
        start_time = start_time.max(owned.get_last_claim_time());
        let delay =
            membership.config.get_rebalance_delay() * (1 << MAX_DELAY_DOUBLINGS.min(refused_round_count));
        if excess_percent <= 0.0 || now < start_time + delay || cluster.get_accepting_log().is_none() {
            continue;
        }
        let Ok(_guard) = owned.donation_lock.try_lock() else { continue };
        let assignment = plan_moves(&cluster, &owned).await;
        if assignment.is_empty() {
            refused_round_count += 1;
        } else {
            let partitions = Vec::from_iter(assignment.values().flatten().copied());
            let receivers = Vec::from_iter(assignment.keys().map(NodeId::as_str));
            tracing::info!(
                partition_count = partitions.len(),
                ?receivers,
                "moving partitions off this saturated host"
            );
            cluster.reservations.lock().suspend_grants_until(now + RECEIVING_DELAY);
            move_partitions(&cluster, &owned, assignment, MoveKind::Optional).await;
            let moved =
                partitions.into_iter().filter(|&partition| owned.get_served_epoch(partition).is_none());
            metrics::counter!("pindb_cluster_saturation_moves_total").increment(moved.count() as u64);
            refused_round_count = 0;
        }
        start_time = membership.get_time();
    }
}

/// Returns the unreserved idle cores of those of `hosts` that answer.
async fn fetch_spare_cores(membership: &Membership, hosts: Vec<NodeId>) -> Vec<(NodeId, f64)> {
    let requests = hosts.into_iter().map(|host| async move {
        let timeout = membership.get_reply_timeout(&host);
        let cores = send_request(&membership.context, &host, GetSpareCores, timeout).await.ok()?.ok()?;
        Some((host, cores))
    });
    join_all(requests).await.into_iter().flatten().collect()
}

/// Offers the busiest partitions first, until this host would have its headroom again. Each is offered to its standby,
/// which has the data, and then to the least busy nearby host that has had no offer yet.
async fn plan_moves(cluster: &Cluster, owned: &OwnedLog) -> Assignment {
    let (membership, usage) = (&cluster.membership, owned.host.get_cpu_usage());
    let stable_time = membership.get_stable_time();
    let nearby_hosts = {
        let (directory, own_id) = (membership.read_directory(), membership.node_id());
        let hosts = list_nearby_hosts(&directory, own_id, |host| {
            host.node_id() != own_id && directory.is_available_since(host.node_id(), stable_time)
        });
        Vec::from_iter(hosts.into_iter().take(NEARBY_HOST_COUNT).map(|host| host.node_id().clone()))
    };
    let mut nearby_hosts = fetch_spare_cores(membership, nearby_hosts).await;
    nearby_hosts.sort_by(|left, right| right.1.total_cmp(&left.1));
    let mut nearby_hosts = nearby_hosts.into_iter();
    let find_standby = |partition| {
        let directory = membership.read_directory();
        let standby = directory.find_standby(owned.log_id(), partition)?.node_id();
        directory.is_available_since(standby, stable_time).then(|| standby.clone())
    };
    let (mut assignment, mut idle_cores, mut move_count) = (Assignment::new(), usage.idle_cores, 0);
    for (partition, call_fraction) in list_movable_partitions(cluster, owned) {
        if move_count == MAX_MOVES_PER_ROUND
            || idle_cores >= compute_headroom_cores(&membership.config, usage)
        {
            break;
        }
        if owned.was_skipped_recently(partition, membership.get_time()) {
            continue;
        }
        let cores = call_fraction * usage.busy_cores;
        let demand = Demand { cores, entity_count: owned.count_entities(partition) as u32 };
        let donor_idle_cores = idle_cores + cores + MIN_IDLE_GAP_FRACTION * count_cores(usage);
        let offer_partition = |receiver: Option<NodeId>| async move {
            let (receiver, request) =
                (receiver?, ReserveCapacity { demands: vec![demand], donor_idle_cores });
            let timeout = membership.get_reply_timeout(&receiver);
            let grants = send_request(&membership.context, &receiver, request, timeout).await.ok()?.ok()?;
            (grants == [true]).then_some(receiver)
        };
        let receiver = match offer_partition(find_standby(partition)).await {
            None => offer_partition(nearby_hosts.next().map(|(host, _)| host)).await,
            standby => standby,
        };
        if let Some(receiver) = receiver {
            assignment.entry(receiver).or_default().push(partition);
            (idle_cores, move_count) = (idle_cores + cores, move_count + 1);
        }
    }
    assignment
}

/// Returns each partition with its fraction of the host's calls, in descending order. A hot entity stays, since its move
/// would delay the most calls.
fn list_movable_partitions(cluster: &Cluster, owned: &OwnedLog) -> Vec<(PartitionId, f64)> {
    let (loads, pins) =
        (owned.host.get_partition_loads(), cluster.membership.read_directory().pins().clone());
    let total_rate: f64 = loads.iter().map(|load| load.calls_per_second).sum();
    let is_hot = |(_, rate): &(_, f64)| *rate >= cluster.membership.config.hot_entity_calls_per_second;
    let mut partitions: Vec<_> = loads
        .iter()
        .filter(|load| load.calls_per_second > MIN_CALL_FRACTION * total_rate)
        .filter(|load| pins.find_pin(&load.partition).is_none() && !load.hot_entities.iter().any(is_hot))
        .map(|load| (load.partition, load.calls_per_second / total_rate))
        .collect();
    partitions.sort_by(|left, right| right.1.total_cmp(&left.1));
    partitions
}

/// Keeps `OwnedLog::should_decline_warm_up` current. The relays are the sample of other hosts, since they are connected.
pub(crate) async fn compare_load_with_relays(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    loop {
        let usage = owned.host.get_cpu_usage();
        if usage.idle_cores >= EXHAUSTED_IDLE_CORES || compute_excess_percent(&cluster, usage) <= 0.0 {
            owned.should_decline_warm_up.store(false, Ordering::Relaxed);
            tokio::time::sleep(CHECK_INTERVAL).await;
            continue;
        }
        let spare_cores = fetch_spare_cores(membership, cluster.get_relays()).await;
        let idle_host_count =
            spare_cores.iter().filter(|(_, cores)| 2.0 * cores >= count_cores(usage)).count();
        owned.should_decline_warm_up.store(2 * idle_host_count > spare_cores.len(), Ordering::Relaxed);
        tokio::time::sleep(COMPARISON_INTERVAL).await;
    }
}
