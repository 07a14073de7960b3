//! Moves partitions off a host whose cores stay busy, to hosts that remain clearly less busy after the move.
//!
//! Each move narrows the difference between two hosts, so a cluster whose hosts are about equally busy moves nothing,
//! however busy they are. See journal/saturated-hosts.md.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::{Mutation, NodeId, PartitionHost};

use super::capacity::{
    HYSTERESIS_FRACTION, Reservations, Urgency, compute_excess_percent, compute_exhaustion_idle_fraction,
    compute_saturation_idle_fraction, count_cores,
};
use super::relief_plan::{fetch_spare_cores, plan_relief};
use super::successors::Assignment;
use crate::Cluster;
use crate::ownership::claim::FIRST_CALL_PERIOD;
use crate::ownership::owned_log::OwnedLog;
use crate::ownership::release::{MoveKind, move_partitions};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A host with exhausted cores waits for this fraction of `cluster.rebalance_delay_ms`.
const URGENT_DELAY_FRACTION: f64 = 0.125;
/// The delay between rounds doubles up to this many times while no host accepts a partition.
const MAX_DELAY_DOUBLINGS: u32 = 2;
/// With fewer idle cores than this, a host would need many seconds for the first calls after a failover.
const EXHAUSTED_IDLE_CORES: f64 = 0.2;
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A host without idle cores compares itself with its relays at this interval.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);
/// The calls are a bulk load if at least this fraction of them creates an entity.
const BULK_LOAD_CREATION_FRACTION: f64 = 0.25;

/// Times a period in which too few of the host's cores are idle.
#[derive(Default)]
struct ShortageTimer {
    start_time: Option<Duration>,
    refused_round_count: u32,
}

impl ShortageTimer {
    /// `missing_fraction` is the fraction of the cores by which the host misses its threshold.
    fn handle_sample(&mut self, now: Duration, missing_fraction: f64) {
        if missing_fraction > 0.0 {
            self.start_time.get_or_insert(now);
        } else if missing_fraction < -HYSTERESIS_FRACTION {
            *self = Self::default();
        }
    }

    /// Whether the shortage has lasted for `delay`, and its backoff, since `earliest_start_time`.
    fn is_due(&self, now: Duration, earliest_start_time: Duration, delay: Duration) -> bool {
        let delay = delay * (1 << MAX_DELAY_DOUBLINGS.min(self.refused_round_count));
        self.start_time.is_some_and(|start_time| now >= start_time.max(earliest_start_time) + delay)
    }

    fn finish_round(&mut self, is_refused: bool) {
        self.start_time = None;
        self.refused_round_count = if is_refused { self.refused_round_count + 1 } else { 0 };
    }
}

pub(crate) async fn relieve_saturation(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let (membership, config) = (&cluster.membership, &cluster.membership.config);
    // A host with a new log owns nothing, so it may accept moves even if it was saturated before.
    *cluster.reservations.lock() = Reservations::default();
    if config.saturation_percent >= 100 {
        return;
    }
    let (mut saturation, mut exhaustion) = (ShortageTimer::default(), ShortageTimer::default());
    loop {
        membership.sleep_with_jitter(CHECK_INTERVAL).await;
        let (now, usage, load) =
            (membership.get_time(), owned.host.get_cpu_usage(), owned.host.get_cpu_load());
        if load.core_count == 0.0 {
            continue;
        }
        let saturation_excess = compute_saturation_idle_fraction(config) - usage.idle_cores / load.core_count;
        let exhaustion_excess =
            compute_exhaustion_idle_fraction(config) - load.obtainable_cores / load.core_count;
        if saturation_excess.max(exhaustion_excess) > 0.0 && is_keeping_up_with_bulk_load(&*owned.host) {
            (saturation, exhaustion) = Default::default();
            continue;
        }
        saturation.handle_sample(now, saturation_excess);
        exhaustion.handle_sample(now, exhaustion_excess);
        // The first calls to claimed partitions keep a host busy only for a while.
        let (claim_time, delay) = (owned.get_last_claim_time(), config.get_rebalance_delay());
        let urgency = if exhaustion_excess > 0.0
            // With many idle cores, late calls wait for something that no move would hasten.
            && load.idle_cores < compute_saturation_idle_fraction(config) * load.core_count
            && exhaustion.is_due(now, claim_time + FIRST_CALL_PERIOD, delay.mul_f64(URGENT_DELAY_FRACTION))
            && !Mutation::IgnoreExhaustedCores.is_active()
        {
            Urgency::Urgent
        } else if saturation_excess > 0.0 && saturation.is_due(now, claim_time, delay) {
            Urgency::Normal
        } else {
            continue;
        };
        if cluster.get_accepting_log().is_none() {
            continue;
        }
        let Ok(_guard) = owned.donation_lock.try_lock() else { continue };
        let is_refused = !run_round(&cluster, &owned, urgency).await;
        // An urgent round includes the offers of a normal one.
        saturation.finish_round(is_refused);
        if urgency == Urgency::Urgent {
            exhaustion.finish_round(is_refused);
        }
    }
}

/// A bulk load without refusals waits for its answers, and so would saturate the host whatever partitions it kept.
fn is_keeping_up_with_bulk_load(host: &dyn PartitionHost) -> bool {
    let rates = host.get_request_rates();
    let sum_call_rates = || host.get_partition_loads().iter().map(|load| load.calls_per_second).sum::<f64>();
    (rates.refusals_per_second == 0.0 || Mutation::IgnoreBulkLoadRefusals.is_active())
        && rates.creations_per_second > 0.0
        && rates.creations_per_second >= BULK_LOAD_CREATION_FRACTION * sum_call_rates()
        && !Mutation::MoveDuringBulkLoad.is_active()
}

/// Returns whether any host has accepted a partition.
async fn run_round(cluster: &Arc<Cluster>, owned: &Arc<OwnedLog>, urgency: Urgency) -> bool {
    let load = owned.host.get_cpu_load();
    let assignment = plan_relief(cluster, owned, urgency).await;
    if assignment.is_empty() {
        return false;
    }
    let partitions = Vec::from_iter(assignment.values().flatten().copied());
    tracing::info!(
        partition_count = partitions.len(),
        receivers = ?Vec::from_iter(assignment.keys().map(NodeId::as_str)),
        is_urgent = urgency == Urgency::Urgent,
        idle_cores = format_args!("{:.2}", load.idle_cores),
        process_cores = format_args!("{:.2}", load.process_cores),
        "moving partitions off this saturated host"
    );
    cluster.reservations.lock().suspend_grants_after_relief(cluster.membership.get_time());
    let kind = if urgency == Urgency::Urgent { MoveKind::Urgent } else { MoveKind::Optional };
    // The partitions of one assignment move together, and none should wait for another's download.
    let (mut prepared, mut unprepared) = (Assignment::new(), Assignment::new());
    for (receiver, partitions) in assignment {
        for partition in partitions {
            let has_data = owned.is_seeded_standby(partition, &receiver);
            let assignment = if has_data { &mut prepared } else { &mut unprepared };
            assignment.entry(receiver.clone()).or_default().push(partition);
        }
    }
    let assignments = [prepared, unprepared].into_iter().filter(|assignment| !assignment.is_empty());
    join_all(assignments.map(|assignment| move_partitions(cluster, owned, assignment, kind))).await;
    let moved = partitions.into_iter().filter(|&partition| owned.get_served_epoch(partition).is_none());
    metrics::counter!("pindb_cluster_saturation_moves_total").increment(moved.count() as u64);
    true
}

/// Keeps `OwnedLog::should_decline_warm_up` current. The relays are the sample of other hosts, since they are connected.
pub(crate) async fn compare_load_with_relays(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    loop {
        let usage = owned.host.get_cpu_usage();
        if usage.idle_cores >= EXHAUSTED_IDLE_CORES || compute_excess_percent(&cluster, usage) <= 0.0 {
            owned.should_decline_warm_up.store(false, Ordering::Relaxed);
            tokio::time::sleep(IDLE_CHECK_INTERVAL).await;
            continue;
        }
        let spare_cores = fetch_spare_cores(membership, cluster.get_relays()).await;
        let idle_host_count =
            spare_cores.iter().filter(|(_, cores)| 2.0 * cores >= count_cores(usage)).count();
        owned.should_decline_warm_up.store(2 * idle_host_count > spare_cores.len(), Ordering::Relaxed);
        tokio::time::sleep(COMPARISON_INTERVAL).await;
    }
}
