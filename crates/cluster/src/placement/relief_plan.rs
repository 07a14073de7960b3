//! Chooses the partitions that a saturated host gives away, and reserves their receivers' capacity.

use std::collections::{BTreeSet, VecDeque};

use futures::future::join_all;
use pindb_protocol::{NodeId, PartitionId, ProtocolVersion};
use tokio::sync::OnceCell;

use super::candidates::list_nearby_hosts;
use super::capacity::{
    HYSTERESIS_FRACTION, Urgency, compute_headroom_cores, compute_min_idle_fraction,
    compute_saturation_idle_fraction, estimate_call_core_seconds,
};
use super::successors::Assignment;
use crate::Cluster;
use crate::membership::Membership;
use crate::messages::{Demand, GetSpareCores, ReserveCapacity, ReserveUrgentCapacity, send_request};
use crate::ownership::owned_log::OwnedLog;

/// A partition with a lower fraction of the host's calls is not worth a move.
const MIN_CALL_FRACTION: f64 = 0.015;
/// An offer adds this fraction of the donor's cores to its idle cores. The receiver subtracts `IDLE_TOLERANCE_FRACTION`,
/// so without its headroom it must still have a tenth of the cores more idle after the move than the donor had before.
const MIN_IDLE_GAP_FRACTION: f64 = 0.15;
/// A host without idle cores cannot measure what its calls need, and assumes this multiple of what they get.
const UNMEASURED_DEMAND_FACTOR: f64 = 1.25;
/// A partition that its standby refuses is offered to the least busy of this many nearby hosts.
const NEARBY_HOST_COUNT: usize = 16;

struct ReliefPlan<'a> {
    membership: &'a Membership,
    core_count: f64,
    /// Whether this host has almost no idle time, or late calls. Busy hosts are often exhausted for a moment without either.
    is_overloaded: bool,
    /// This host's idle cores after the moves of `assignment`. They are negative while it cannot keep up.
    idle_cores: f64,
    /// The movable partitions without a receiver, the busiest first.
    partitions: Vec<(PartitionId, Demand)>,
    /// The hosts that did not answer, or accept no partitions.
    excluded_hosts: BTreeSet<NodeId>,
    assignment: Assignment,
}

/// Offers the busiest partitions first, until this host would have its headroom again. Each is offered to its standby,
/// which has the data, and then to the nearby hosts in turn, the least busy first, for as long as any accepts. If an overloaded host has found too
/// few receivers by then, it repeats the offers for hosts that would become saturated.
pub(super) async fn plan_relief(cluster: &Cluster, owned: &OwnedLog, urgency: Urgency) -> Assignment {
    let (membership, config) = (&cluster.membership, &cluster.membership.config);
    let (mut plan, stable_time) = (ReliefPlan::new(cluster, owned, urgency), membership.get_stable_time());
    let mut goals = vec![(Urgency::Normal, compute_headroom_cores(config, owned.host.get_cpu_usage()))];
    let cluster_version = membership.context.network.accepted_peers().get_cluster_version();
    if urgency == Urgency::Urgent && plan.is_overloaded && cluster_version >= ProtocolVersion::V5 {
        goals.push((urgency, compute_min_idle_fraction(config, urgency) * plan.core_count));
    }
    let find_standby = |partition| {
        let directory = membership.read_directory();
        let standby = directory.find_standby(owned.log_id(), partition)?.node_id();
        directory.is_available_since(standby, stable_time).then(|| standby.clone())
    };
    let nearby_hosts = OnceCell::new();
    for (offer_urgency, goal_cores) in goals {
        plan.offer_partitions(offer_urgency, goal_cores, find_standby).await;
        let mut previous_idle_cores = f64::NEG_INFINITY;
        while previous_idle_cores < plan.idle_cores
            && plan.idle_cores < goal_cores
            && !plan.partitions.is_empty()
        {
            previous_idle_cores = plan.idle_cores;
            let mut hosts = nearby_hosts.get_or_init(|| rank_nearby_hosts(membership)).await.iter();
            plan.offer_partitions(offer_urgency, goal_cores, |_| hosts.next().cloned()).await;
        }
    }
    plan.assignment
}

/// The least busy comes first.
async fn rank_nearby_hosts(membership: &Membership) -> Vec<NodeId> {
    let hosts = {
        let (directory, own_id) = (membership.read_directory(), membership.node_id());
        let stable_time = membership.get_stable_time();
        let hosts = list_nearby_hosts(&directory, own_id, |host| {
            host.node_id() != own_id && directory.is_available_since(host.node_id(), stable_time)
        });
        Vec::from_iter(hosts.into_iter().take(NEARBY_HOST_COUNT).map(|host| host.node_id().clone()))
    };
    let mut hosts = fetch_spare_cores(membership, hosts).await;
    hosts.sort_by(|left, right| right.1.total_cmp(&left.1));
    hosts.into_iter().map(|(host, _)| host).collect()
}

/// Returns the unreserved idle cores of those of `hosts` that answer.
pub(super) async fn fetch_spare_cores(membership: &Membership, hosts: Vec<NodeId>) -> Vec<(NodeId, f64)> {
    let requests = hosts.into_iter().map(|host| async move {
        let timeout = membership.get_reply_timeout(&host);
        let cores = send_request(&membership.context, &host, GetSpareCores, timeout).await.ok()?.ok()?;
        Some((host, cores))
    });
    join_all(requests).await.into_iter().flatten().collect()
}

impl<'a> ReliefPlan<'a> {
    fn new(cluster: &'a Cluster, owned: &OwnedLog, urgency: Urgency) -> Self {
        let (membership, config) = (&cluster.membership, &cluster.membership.config);
        let (load, now) = (owned.host.get_cpu_load(), membership.get_time());
        let mut idle_cores = match urgency {
            Urgency::Normal => owned.host.get_cpu_usage().idle_cores,
            Urgency::Urgent => load.obtainable_cores.max(load.idle_cores),
        };
        let mut demand_cores = load.process_cores;
        let is_overloaded = load.obtainable_cores < HYSTERESIS_FRACTION * load.core_count;
        if is_overloaded {
            demand_cores *= UNMEASURED_DEMAND_FACTOR;
            idle_cores -= demand_cores - load.process_cores;
        }
        let (mut loads, pins) =
            (owned.host.get_partition_loads(), membership.read_directory().pins().clone());
        let total_rate: f64 = loads.iter().map(|load| load.calls_per_second).sum();
        let call_core_seconds = estimate_call_core_seconds(demand_cores, total_rate);
        loads.retain(|load| {
            load.calls_per_second > MIN_CALL_FRACTION * total_rate
                && pins.find_pin(&load.partition).is_none()
                && !owned.was_skipped_recently(load.partition, now)
        });
        loads.sort_by(|left, right| right.calls_per_second.total_cmp(&left.calls_per_second));
        // A hot entity's move delays the most calls, so it stays if the other partitions suffice to end the saturation.
        let is_hot = |(_, rate): &(_, f64)| *rate >= config.hot_entity_calls_per_second;
        let cold_loads = loads.iter().filter(|load| !load.hot_entities.iter().any(is_hot));
        let cold_cores: f64 = cold_loads.map(|load| load.calls_per_second * call_core_seconds).sum();
        if idle_cores + cold_cores >= compute_saturation_idle_fraction(config) * load.core_count {
            loads.retain(|load| !load.hot_entities.iter().any(is_hot));
        }
        let partitions = loads.iter().map(|load| {
            let entity_count = owned.count_entities(load.partition) as u32;
            (load.partition, Demand { cores: load.calls_per_second * call_core_seconds, entity_count })
        });
        Self {
            membership,
            core_count: load.core_count,
            is_overloaded,
            idle_cores,
            partitions: partitions.collect(),
            excluded_hosts: BTreeSet::new(),
            assignment: Assignment::new(),
        }
    }

    /// Offers each partition at most once, until this host would have `goal_cores` idle. The offers that would suffice
    /// are sent together, and further ones replace those that are refused.
    async fn offer_partitions(
        &mut self,
        urgency: Urgency,
        goal_cores: f64,
        mut choose_receiver: impl FnMut(PartitionId) -> Option<NodeId>,
    ) {
        let (membership, mut unoffered) = (self.membership, VecDeque::from(self.partitions.clone()));
        while self.idle_cores < goal_cores && !unoffered.is_empty() {
            let (mut offers, mut idle_cores) = (Vec::new(), self.idle_cores);
            while idle_cores < goal_cores
                && let Some((partition, demand)) = unoffered.pop_front()
            {
                let Some(receiver) =
                    choose_receiver(partition).filter(|id| !self.excluded_hosts.contains(id))
                else {
                    continue;
                };
                let donor_idle_cores = idle_cores + MIN_IDLE_GAP_FRACTION * self.core_count;
                let request = ReserveCapacity { demands: vec![demand], donor_idle_cores };
                offers.push(async move {
                    (partition, demand, send_offer(membership, &receiver, request, urgency).await, receiver)
                });
                idle_cores += demand.cores;
            }
            for (partition, demand, is_granted, receiver) in join_all(offers).await {
                match is_granted {
                    Some(true) => {
                        self.assignment.entry(receiver).or_default().push(partition);
                        self.partitions.retain(|(other, _)| *other != partition);
                        self.idle_cores += demand.cores;
                    }
                    Some(false) => {}
                    None => drop(self.excluded_hosts.insert(receiver)),
                }
            }
        }
    }
}

/// Returns whether `receiver` grants the request's demand, or `None` if it does not answer or accepts no partitions.
async fn send_offer(
    membership: &Membership,
    receiver: &NodeId,
    request: ReserveCapacity,
    urgency: Urgency,
) -> Option<bool> {
    // The messages of a host that lacks CPU time are late.
    let timeout = membership.get_reply_timeout(receiver).max(membership.config.get_heartbeat_interval());
    let reply = match urgency {
        Urgency::Normal => send_request(&membership.context, receiver, request, timeout).await,
        Urgency::Urgent => {
            send_request(&membership.context, receiver, ReserveUrgentCapacity(request), timeout).await
        }
    };
    Some(reply.ok()?.ok()? == [true])
}
