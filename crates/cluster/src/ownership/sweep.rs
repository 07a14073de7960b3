//! Claims the partitions that have no owner: new ones, and those that a failover or a move left behind.
//!
//! Entry `i` of a group is assigned to available host `i % host_count`, so hosts with equal directories divide
//! the work without a message. The assignment rotates while no partition gains an owner.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{Epoch, PartitionId};
use pindb_transport::NodeContext;

use super::claim::start_claims;
use super::owned_log::OwnedLog;
use super::reclaim::{PreviousOwnership, register_partitions, start_reclaiming};
use crate::Cluster;
use crate::directory::{Directory, NodeEntry};
use crate::membership::Membership;
use crate::messages::Claim;
use crate::node_record::NodeRecord;
use crate::routing_table::{Ownership, RouteEntry};

/// The time that a failover or a move in progress is given to claim a partition itself.
const GRACE_PERIOD: Duration = Duration::from_millis(1_500);
/// The grace period is longer by up to this much while other partitions keep gaining owners. After a site's loss
/// the claims are only waiting for the object store, and competing claims would delay them further.
const MAX_GRACE_EXTENSION: Duration = Duration::from_secs(3);
const ROTATION_INTERVAL: Duration = Duration::from_secs(4);
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(8);
/// The hosts share this limit, so that a starting fleet does not overwhelm the object store.
pub(super) const MAX_CLUSTER_CLAIMS: usize = 2_048;
/// Paces a larger number of claims at 3,000 a second. Amazon S3 allows 3,500 puts a second under one prefix, and
/// each refused put costs a read and another put.
pub(super) const CLUSTER_CLAIM_INTERVAL: Duration = Duration::from_micros(333);
const MAX_HOST_CLAIMS: usize = 64;
/// On a throttled object store, a partition without an owner is probably being claimed by another host, and competing
/// claims would take that host's share of the request limit.
const MAX_THROTTLED_CLAIMS: usize = 2;
const THROTTLED_STALL_DURATION: Duration = Duration::from_secs(60);
/// After a restart, hosts have reclaimed what they can once no log has opened and no route has changed for this long.
pub(super) const RECLAIM_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn sweep_partitions(
    cluster: Arc<Cluster>,
    owned: Arc<OwnedLog>,
    previous: Option<PreviousOwnership>,
) {
    let membership = &cluster.membership;
    // Without registered partitions, the hosts reclaim few. The wait would take the claims that calls cause for reclaims.
    let expects_reclaims = previous.as_ref().is_some_and(|previous| !previous.partitions.is_empty());
    if let Some(previous) = previous {
        start_reclaiming(&cluster, &owned, previous);
    }
    wait_for_hosts(&cluster, expects_reclaims).await;
    owned.tasks.spawn(register_partitions(cluster.clone(), owned.clone()));
    // The time of each partition's next attempt, and the delay after that.
    let mut due_times: BTreeMap<(PartitionId, Epoch), (Duration, Duration)> = BTreeMap::new();
    let (mut previous_count, mut progress_time) = (0, membership.get_time());
    let mut was_fully_served = false;
    loop {
        let now = membership.get_time();
        let entries = {
            let directory = membership.read_directory();
            let unserved_count = directory.count_unserved_routes();
            if unserved_count != previous_count {
                (previous_count, progress_time) = (unserved_count, now);
            }
            let rotation = (now - progress_time).div_duration_f64(ROTATION_INTERVAL) as usize;
            match unserved_count {
                0 => Vec::new(),
                _ => list_assigned_entries(&directory, &membership.context, rotation),
            }
        };
        let previous_due_times = std::mem::take(&mut due_times);
        let host_count = membership.read_directory().count_open_logs().max(1);
        let claim_limit = MAX_CLUSTER_CLAIMS.div_ceil(host_count).min(MAX_HOST_CLAIMS);
        // A claim that is stuck does not hold up the others.
        let (max_claim_count, stall_duration) = match cluster.archive.is_throttled() {
            true => (claim_limit.min(MAX_THROTTLED_CLAIMS), THROTTLED_STALL_DURATION),
            false => (claim_limit, ROTATION_INTERVAL),
        };
        let capacity =
            max_claim_count.saturating_sub(owned.count_claims_since(now.saturating_sub(stall_duration)));
        let mut partitions = Vec::new();
        let is_failover_progressing = now < progress_time + GRACE_PERIOD / 2
            && previous_count > MAX_HOST_CLAIMS
            && membership.read_directory().is_mostly_served();
        // In an overload, the route of a claim takes seconds to arrive.
        let extension = if (is_failover_progressing || membership.is_overloaded()) && was_fully_served {
            MAX_GRACE_EXTENSION
        } else {
            Duration::ZERO
        };
        was_fully_served |= previous_count == 0;
        let schedule_entry = |entry: RouteEntry| {
            let key = (entry.partition, entry.epoch);
            let delay = if entry.ownership == Ownership::Unknown { Duration::ZERO } else { GRACE_PERIOD };
            (previous_due_times.get(&key).copied().unwrap_or((now + delay, MIN_RETRY_INTERVAL)), key)
        };
        for ((mut due_time, mut delay), key) in
            entries.into_iter().map(schedule_entry).collect::<BTreeSet<_>>()
        {
            if due_time + extension <= now
                && partitions.len() < capacity
                && cluster.get_accepting_log().is_some()
            {
                partitions.push(key.0);
                (due_time, delay) = (now + delay, MAX_RETRY_INTERVAL.min(2 * delay));
            }
            due_times.insert(key, (due_time, delay));
        }
        if !partitions.is_empty() {
            start_claims(&cluster, &owned, Claim::new(partitions), None);
        }
        let mut interval = membership.config.get_heartbeat_interval();
        if previous_count > MAX_CLUSTER_CLAIMS {
            interval = interval.max(CLUSTER_CLAIM_INTERVAL * (claim_limit * host_count) as u32);
        }
        tokio::time::sleep(interval).await;
    }
}

/// Returns at once, unless a large cluster is starting. Its claims need the object store's whole request limit, and the
/// reads of all standbys together would exceed it too. Each host therefore starts at a random time after the claims.
pub(super) async fn wait_for_seeding_turn(membership: &Membership) {
    let unserved_count = membership.read_directory().count_unserved_routes();
    if unserved_count > MAX_CLUSTER_CLAIMS {
        let claims_duration = CLUSTER_CLAIM_INTERVAL * unserved_count as u32;
        let all_served =
            membership.wait_for_directory(|directory| (directory.count_unserved_routes() == 0).then_some(()));
        let _ = tokio::time::timeout(4 * claims_duration, all_served).await;
        let percent = (membership.context.environment.generate_random() % 150) as u32;
        tokio::time::sleep(claims_duration * percent / 100).await;
    }
}

/// Keeps the first hosts of a starting cluster from claiming everything, or what others are about to reclaim.
async fn wait_for_hosts(cluster: &Cluster, expects_reclaims: bool) {
    let membership = &cluster.membership;
    let startup_wait = Duration::from_millis(membership.config.startup_wait_ms);
    let is_settled = || {
        let directory = membership.read_directory();
        let quiet_duration = membership.get_time().saturating_sub(directory.last_join_time());
        let is_opening_log =
            |entry: &NodeEntry| entry.record.is_host && entry.is_available() && !entry.is_available_host();
        directory.count_open_logs() >= membership.config.initial_hosts
            || directory.is_mostly_served()
            || quiet_duration >= 2 * startup_wait
            || quiet_duration >= startup_wait && !directory.iter_nodes().any(is_opening_log)
    };
    let (mut previous_counts, mut progress_time) = ((0, 0), membership.get_time());
    let mut is_reclaiming = || {
        let (directory, now) = (membership.read_directory(), membership.get_time());
        let counts = (directory.count_unserved_routes(), directory.count_open_logs());
        if std::mem::replace(&mut previous_counts, counts) != counts {
            progress_time = now;
        }
        expects_reclaims && counts.0 > 0 && now < progress_time + RECLAIM_TIMEOUT
    };
    while is_reclaiming() || !is_settled() {
        tokio::time::sleep(startup_wait / 30).await;
    }
}

/// This node's index in `hosts`, or as the error the index that it would have.
fn find_host_rank(hosts: &[Arc<NodeRecord>], context: &NodeContext) -> Result<usize, usize> {
    hosts.binary_search_by_key(&(&context.site, &context.instance.node_id), |host| {
        (&host.site, host.node_id())
    })
}

fn list_assigned_entries(directory: &Directory, context: &NodeContext, rotation: usize) -> Vec<RouteEntry> {
    let mut entries = Vec::new();
    for table in directory.routes().iter_groups() {
        let hosts = directory.get_candidate_hosts(table.group());
        let Ok(rank) = find_host_rank(hosts, context) else { continue };
        let first_index = (rank + rotation + table.group().0 as u32 as usize) % hosts.len();
        let assigned =
            (first_index..table.entry_count()).step_by(hosts.len()).map(|index| table.get_entry(index));
        entries.extend(assigned.filter(|entry| directory.get_owner(entry).is_none()));
    }
    entries
}
