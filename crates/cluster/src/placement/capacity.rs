//! A host's spare CPU capacity, and the check that keeps an optional move from overloading its receiver.

use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::{CpuUsage, Mutation};

use super::partition_sizes::{PartitionSize, measure_partitions};
use super::successors::Assignment;
use crate::Cluster;
use crate::config::ClusterConfig;
use crate::messages::{Demand, NotAccepting, ReserveCapacity, send_request};
use crate::ownership::owned_log::OwnedLog;

/// By this time a move has ended, and the measured CPU usage includes its load.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(5);
const MAX_RESERVATIONS: usize = 256;
/// A host accepts an optional move if it keeps its headroom, or about as many idle cores as the donor has.
const MIN_HEADROOM_CORES: f64 = 0.65;
/// A host with its headroom is this far below `cluster.saturation_percent`, so it does not pass on what it accepted.
const HEADROOM_MARGIN_PERCENT: f64 = 15.0;
/// Two hosts are about equally busy if their idle cores differ by this fraction of the receiver's cores.
const IDLE_TOLERANCE_FRACTION: f64 = 0.05;
/// Bounds the CPU time that is attributed to a call on a host whose cores are busy with something else.
const MAX_CALL_CORE_SECONDS: f64 = 1e-3;
/// A period of saturation or exhaustion ends only when this further fraction of the cores is idle.
pub(super) const HYSTERESIS_FRACTION: f64 = 0.05;

/// Optional moves bring a host this many entities a second, after a burst, so that their restores delay no call.
const RESTORED_ENTITIES_PER_SECOND: f64 = 2_500.0;
/// A larger partition counts as this many entities. They stay in the disk cache, so only their download takes time.
const MAX_RESTORED_ENTITIES: u32 = 4_000;
const RESTORE_BURST: Duration = Duration::from_millis(1_500);
/// It admits two of the largest partitions at once, which a failover gives a standby too.
const URGENT_RESTORE_BURST: Duration = Duration::from_secs(3);
const FAILOVER_SETTLING_TIME: Duration = Duration::from_secs(8);
/// For this long after it has given partitions away, a host accepts no optional move that is not urgent.
pub(super) const RECEIVING_DELAY: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    Normal,
    /// The donor's cores are exhausted.
    Urgent,
}

#[derive(Default)]
pub(crate) struct Reservations {
    /// The cores that were promised to moves, each with its expiry time.
    cores: Vec<(Duration, f64)>,
    /// The time by which the entities of the granted moves are restored.
    restore_end_time: Duration,
    /// Until this time, only urgent moves are granted.
    normal_grant_start_time: Duration,
}

impl Reservations {
    /// A successor's measured CPU usage does not show its new load yet.
    pub fn suspend_grants(&mut self, now: Duration) {
        self.restore_end_time = self.restore_end_time.max(now + FAILOVER_SETTLING_TIME);
    }

    /// Follows this host's own relief. Urgent moves resume soon, or brief shortages on many hosts would leave no receiver.
    pub fn suspend_grants_after_relief(&mut self, now: Duration) {
        self.suspend_grants(now);
        self.normal_grant_start_time = now + RECEIVING_DELAY;
    }

    fn compute_spare_cores(&mut self, idle_cores: f64, now: Duration) -> f64 {
        self.cores.retain(|&(expiry_time, _)| now < expiry_time);
        (idle_cores - self.cores.iter().map(|(_, cores)| cores).sum::<f64>()).max(0.0)
    }

    /// Returns whether each of `demands` was granted, which it is if `required_cores` stay idle.
    fn grant_demands(
        &mut self,
        demands: &[Demand],
        idle_cores: f64,
        required_cores: f64,
        urgency: Urgency,
        now: Duration,
    ) -> Vec<bool> {
        let burst = if urgency == Urgency::Urgent { URGENT_RESTORE_BURST } else { RESTORE_BURST };
        let try_grant = |&Demand { cores, entity_count }: &Demand| {
            let is_granted = (self.compute_spare_cores(idle_cores, now) - cores).max(0.0) >= required_cores
                && self.restore_end_time <= now + burst
                && (urgency == Urgency::Urgent || now >= self.normal_grant_start_time)
                && self.cores.len() < MAX_RESERVATIONS;
            if is_granted {
                self.cores.push((now + RESERVATION_LIFETIME, cores));
                let restored_count = f64::from(entity_count.min(MAX_RESTORED_ENTITIES));
                let restore_duration = Duration::from_secs_f64(restored_count / RESTORED_ENTITIES_PER_SECOND);
                self.restore_end_time = self.restore_end_time.max(now) + restore_duration;
            }
            is_granted
        };
        demands.iter().map(try_grant).collect()
    }
}

pub(super) fn count_cores(usage: CpuUsage) -> f64 {
    usage.busy_cores + usage.idle_cores
}

/// Returns the percentage points by which `usage` exceeds `cluster.saturation_percent`.
pub(super) fn compute_excess_percent(cluster: &Cluster, usage: CpuUsage) -> f64 {
    let busy_fraction = usage.busy_cores / count_cores(usage).max(f64::MIN_POSITIVE);
    100.0 * busy_fraction - f64::from(cluster.membership.config.saturation_percent)
}

/// The number of cores that this host tries to keep idle.
pub(super) fn compute_headroom_cores(config: &ClusterConfig, usage: CpuUsage) -> f64 {
    let idle_percent = 100.0 - f64::from(config.saturation_percent) + HEADROOM_MARGIN_PERCENT;
    MIN_HEADROOM_CORES.max(idle_percent / 100.0 * count_cores(usage))
}

/// A host is saturated if a lower fraction of its cores is idle.
pub(super) fn compute_saturation_idle_fraction(config: &ClusterConfig) -> f64 {
    1.0 - f64::from(config.saturation_percent) / 100.0
}

/// A host's cores are exhausted if its calls can obtain a lower fraction of them.
pub(super) fn compute_exhaustion_idle_fraction(config: &ClusterConfig) -> f64 {
    compute_saturation_idle_fraction(config) / 2.0
}

/// A move of this urgency leaves at least this fraction of the receiver's cores idle, so that the receiver has no reason
/// for a move of the same urgency.
pub(super) fn compute_min_idle_fraction(config: &ClusterConfig, urgency: Urgency) -> f64 {
    let saturation_fraction = compute_saturation_idle_fraction(config);
    match urgency {
        Urgency::Normal => saturation_fraction,
        Urgency::Urgent => {
            saturation_fraction.min(compute_exhaustion_idle_fraction(config) + HYSTERESIS_FRACTION)
        }
    }
}

/// The number of cores that must stay idle after an optional move from a host with `donor_idle_cores`.
fn compute_required_cores(
    config: &ClusterConfig,
    usage: CpuUsage,
    donor_idle_cores: f64,
    urgency: Urgency,
) -> f64 {
    compute_headroom_cores(config, usage)
        .min(donor_idle_cores - IDLE_TOLERANCE_FRACTION * count_cores(usage))
        .max(compute_min_idle_fraction(config, urgency) * count_cores(usage))
}

/// The usage by which this host is judged as a receiver. It rises with the recent load, and falls with the average. An
/// urgent move may also take the cores of low-priority work, which its donor has already taken from its own.
fn get_cpu_usage(cluster: &Cluster, urgency: Urgency) -> Result<CpuUsage, NotAccepting> {
    let host = &cluster.get_receiving_log().ok_or(NotAccepting)?.host;
    let (usage, load) = (host.get_cpu_usage(), host.get_cpu_load());
    let idle_cores = match urgency {
        Urgency::Normal => usage.idle_cores.min(load.obtainable_cores),
        Urgency::Urgent => load.obtainable_cores,
    };
    Ok(CpuUsage { busy_cores: count_cores(usage) - idle_cores, idle_cores })
}

/// The idle cores that are not reserved.
pub(crate) fn get_spare_cores(cluster: &Cluster) -> Result<f64, NotAccepting> {
    let idle_cores = get_cpu_usage(cluster, Urgency::Normal)?.idle_cores;
    Ok(cluster.reservations.lock().compute_spare_cores(idle_cores, cluster.membership.get_time()))
}

pub(crate) fn handle_reservation(
    cluster: &Cluster,
    request: &ReserveCapacity,
    urgency: Urgency,
) -> Result<Vec<bool>, NotAccepting> {
    let (membership, usage) = (&cluster.membership, get_cpu_usage(cluster, urgency)?);
    let required_cores = match Mutation::GrantEveryReservation.is_active() {
        true => 0.0,
        false => compute_required_cores(&membership.config, usage, request.donor_idle_cores, urgency),
    };
    let (mut reservations, now) = (cluster.reservations.lock(), membership.get_time());
    Ok(reservations.grant_demands(&request.demands, usage.idle_cores, required_cores, urgency, now))
}

/// Returns the CPU time of one call on a host whose process takes `process_cores` for `calls_per_second`.
pub(super) fn estimate_call_core_seconds(process_cores: f64, calls_per_second: f64) -> f64 {
    MAX_CALL_CORE_SECONDS.min(process_cores / calls_per_second.max(1.0))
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
    let call_core_seconds = estimate_call_core_seconds(owned.host.get_cpu_load().process_cores, total_rate);
    let requests = assignment.into_iter().map(|(receiver, partitions)| async move {
        let build_demand = |partition| {
            let PartitionSize { entity_count, calls_per_second } =
                sizes.get(partition).copied().unwrap_or_default();
            Demand { cores: f64::from(calls_per_second) * call_core_seconds, entity_count }
        };
        let demands = partitions.iter().map(build_demand).collect();
        let request = ReserveCapacity { demands, donor_idle_cores: usage.idle_cores };
        let timeout = membership.config.get_node_timeout();
        let grants = send_request(&membership.context, &receiver, request, timeout).await.ok()?.ok()?;
        let granted: Vec<_> = std::iter::zip(partitions, grants)
            .filter_map(|(partition, is_granted)| is_granted.then_some(partition))
            .collect();
        (!granted.is_empty()).then_some((receiver, granted))
    });
    join_all(requests).await.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_grants(
        reservations: &mut Reservations,
        demand: Demand,
        donor_idle_cores: f64,
        seconds: u64,
    ) -> usize {
        let usage = CpuUsage { busy_cores: 0.5, idle_cores: 1.5 };
        let required_cores =
            compute_required_cores(&ClusterConfig::default(), usage, donor_idle_cores, Urgency::Normal);
        let grants = reservations.grant_demands(
            &[demand; 8],
            1.5,
            required_cores,
            Urgency::Normal,
            Duration::from_secs(seconds),
        );
        grants.into_iter().filter(|&is_granted| is_granted).count()
    }

    #[test]
    fn donors_share_the_idle_cores_until_their_reservations_expire() {
        let (reservations, demand) = (&mut Reservations::default(), Demand { cores: 0.2, entity_count: 0 });
        assert_eq!(count_grants(reservations, demand, 2.0, 0), 3);
        assert_eq!(count_grants(reservations, demand, 2.0, 1), 0);
        assert_eq!(count_grants(reservations, demand, 0.5, 1), 1, "this donor is busier than the receiver");
        assert_eq!(count_grants(reservations, demand, 2.0, 6), 3);
    }

    #[test]
    fn a_small_receiver_keeps_its_minimum_headroom_at_a_high_threshold() {
        let config = ClusterConfig { saturation_percent: 85, ..ClusterConfig::default() };
        let usage = CpuUsage { busy_cores: 0.5, idle_cores: 1.5 };
        assert_eq!(compute_required_cores(&config, usage, 2.0, Urgency::Normal), 0.65);
    }

    #[test]
    fn a_receiver_keeps_two_fifths_of_its_cores_idle_by_default() {
        let usage = CpuUsage { busy_cores: 1.0, idle_cores: 3.0 };
        assert_eq!(compute_required_cores(&ClusterConfig::default(), usage, 4.0, Urgency::Normal), 1.6);
    }

    #[test]
    fn only_an_urgent_move_may_saturate_its_receiver_and_none_exhausts_it() {
        let usage = CpuUsage { busy_cores: 1.0, idle_cores: 3.0 };
        let compute = |urgency| compute_required_cores(&ClusterConfig::default(), usage, 0.0, urgency);
        assert_eq!([Urgency::Normal, Urgency::Urgent].map(compute), [1.0, 0.7]);
    }

    #[test]
    fn a_relieved_host_accepts_urgent_moves_long_before_others() {
        let (mut reservations, demand) = (Reservations::default(), Demand { cores: 0.1, entity_count: 0 });
        reservations.suspend_grants_after_relief(Duration::ZERO);
        let grants = [1, 10, 120].map(|seconds| {
            [Urgency::Normal, Urgency::Urgent].map(|urgency| {
                reservations.grant_demands(&[demand], 2.0, 1.0, urgency, Duration::from_secs(seconds))[0]
            })
        });
        assert_eq!(grants, [[false, false], [false, true], [true, true]]);
    }

    #[test]
    fn large_partitions_arrive_a_few_at_a_time() {
        let (reservations, demand) =
            (&mut Reservations::default(), Demand { cores: 0.0, entity_count: 2_500 });
        assert_eq!(
            [0, 0, 1, 2].map(|seconds| count_grants(reservations, demand, 2.0, seconds)),
            [2, 0, 1, 1]
        );
        let demand = Demand { cores: 0.0, entity_count: 37_500 };
        assert_eq!(
            [10, 10, 11, 12].map(|seconds| count_grants(reservations, demand, 2.0, seconds)),
            [1, 0, 1, 1]
        );
    }
}
