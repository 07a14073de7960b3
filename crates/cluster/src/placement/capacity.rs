//! A host's spare CPU capacity, and the check that keeps an optional move from overloading its receiver.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;

use super::partition_sizes::measure_partitions;
use super::successors::Assignment;
use crate::Cluster;
use crate::messages::{NotAccepting, ReserveCores, send_request};
use crate::ownership::owned_log::OwnedLog;

/// By this time a move has ended, and the measured CPU usage includes its load.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(5);
const MAX_RESERVATIONS: usize = 256;
/// A host accepts an optional move if this many cores stay idle, or about as many as the donor has.
const MIN_IDLE_CORES: f64 = 0.5;
const IDLE_CORES_TOLERANCE: f64 = 0.1;
/// Bounds the CPU time that is attributed to a call on a host whose cores are busy with something else.
const MAX_CALL_CORE_SECONDS: f64 = 1e-3;

/// The cores that were promised to moves, each with its expiry time.
#[derive(Default)]
pub(crate) struct Reservations(Mutex<VecDeque<(Duration, f64)>>);

/// The idle cores that are not reserved.
pub(crate) fn get_spare_cores(cluster: &Cluster) -> Result<f64, NotAccepting> {
    let idle_cores = cluster.get_accepting_log().ok_or(NotAccepting)?.host.get_cpu_usage().idle_cores;
    let (mut reservations, now) = (cluster.reservations.0.lock(), cluster.membership.get_time());
    reservations.retain(|&(expiry_time, _)| now < expiry_time);
    Ok((idle_cores - reservations.iter().map(|(_, cores)| cores).sum::<f64>()).max(0.0))
}

/// Returns whether each of the request's demands was granted.
pub(crate) fn reserve_cores(cluster: &Cluster, request: &ReserveCores) -> Vec<bool> {
    let required_cores = MIN_IDLE_CORES.min(request.donor_idle_cores - IDLE_CORES_TOLERANCE);
    let expiry_time = cluster.membership.get_time() + RESERVATION_LIFETIME;
    let try_reserve = |&cores: &f64| {
        let has_capacity =
            get_spare_cores(cluster).is_ok_and(|spare| (spare - cores).max(0.0) >= required_cores);
        let mut reservations = cluster.reservations.0.lock();
        let is_granted = has_capacity && reservations.len() < MAX_RESERVATIONS;
        reservations.extend(is_granted.then_some((expiry_time, cores)));
        is_granted
    };
    request.demanded_cores.iter().map(try_reserve).collect()
}

/// Returns the part of `assignment` for which the receivers have reserved capacity.
pub(crate) async fn reserve_capacity(
    cluster: &Cluster,
    owned: &OwnedLog,
    assignment: Assignment,
) -> Assignment {
    if assignment.is_empty() {
        return assignment;
    }
    let membership = &cluster.membership;
    let (sizes, usage) = (&measure_partitions(owned), owned.host.get_cpu_usage());
    let total_rate: f64 = sizes.values().map(|size| f64::from(size.calls_per_second)).sum();
    let call_core_seconds = MAX_CALL_CORE_SECONDS.min(usage.busy_cores / total_rate.max(1.0));
    let requests = assignment.into_iter().map(|(receiver, partitions)| async move {
        let rates =
            partitions.iter().map(|partition| sizes.get(partition).map_or(0, |size| size.calls_per_second));
        let request = ReserveCores {
            demanded_cores: rates.map(|rate| f64::from(rate) * call_core_seconds).collect(),
            donor_idle_cores: usage.idle_cores,
        };
        let timeout = membership.config.get_node_timeout();
        let grants = send_request(&membership.context, &receiver, request, timeout).await.ok()?;
        let granted: Vec<_> = std::iter::zip(partitions, grants)
            .filter_map(|(partition, is_granted)| is_granted.then_some(partition))
            .collect();
        (!granted.is_empty()).then_some((receiver, granted))
    });
    join_all(requests).await.into_iter().flatten().collect()
}
