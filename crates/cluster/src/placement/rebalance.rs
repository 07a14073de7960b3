//! Evens out the hosts' shares of each placement group.
//!
//! A coordinator fills only the hosts of its own site, so no host is filled twice. A donor can be asked by
//! several coordinators, and checks each request against its own current share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::{LogId, NodeId, PlacementGroup, SiteId};
use rustc_hash::FxHashMap;

use super::capacity::reserve_capacity;
use super::successors::Assignment;
use crate::Cluster;
use crate::directory::Directory;
use crate::fact::compute_hash;
use crate::messages::{Donate, send_request};
use crate::ownership::release::{MoveKind, move_partitions};
use crate::routing_table::{GroupTable, RouteEntry, compute_share};

const MAX_MOVES_PER_RECEIVER: usize = 8;
const MAX_MOVES_PER_ROUND: usize = 64;
const DONATE_TIMEOUT: Duration = Duration::from_secs(10);
/// A partition moves if the two shares differ by this multiple of its own, so a move always narrows the gap.
const MIN_GAP_FACTOR: f64 = 1.5;

pub(crate) async fn run_rebalancer(cluster: Arc<Cluster>) {
    let membership = &cluster.membership;
    let context = &membership.context;
    let site_group = PlacementGroup::for_site(context.site.as_str());
    let (mut return_state, mut change_time) = (None, Duration::ZERO);
    loop {
        membership.sleep_with_jitter(membership.config.get_rebalance_interval()).await;
        if membership.get_coordinator().is_err() {
            continue;
        }
        let (now, stable_time) = (membership.get_time(), membership.get_stable_time());
        let state = hash_pending_returns(&membership.read_directory(), site_group, &context.site);
        if std::mem::replace(&mut return_state, state) != state {
            change_time = now;
        }
        // Partitions that return from other sites will fill the emptiest hosts, which may well have their data. They
        // first wait for the delay, and one that then stays away for as long again cannot move for now.
        let are_partitions_returning =
            state.is_some() && now < change_time + 2 * membership.config.get_rebalance_delay();
        let seed = context.environment.generate_random();
        let requests =
            [Some(PlacementGroup::DEFAULT), (!are_partitions_returning).then_some(site_group)]
                .into_iter()
                .flatten()
                .flat_map(|group| {
                    plan_donations(&membership.read_directory(), group, &context.site, stable_time, seed)
                })
                .map(|(donor, request)| async move {
                    send_request(context, &donor, request, DONATE_TIMEOUT).await
                });
        join_all(requests.collect::<Vec<_>>()).await;
    }
}

/// Returns a hash of the site's partitions that are in other sites and of its hosts, or `None` if all partitions are at home.
fn hash_pending_returns(directory: &Directory, group: PlacementGroup, site: &SiteId) -> Option<u64> {
    let is_displaced = |entry: &RouteEntry| {
        directory.get_owner(entry).is_some_and(|owner| owner.site != *site)
            && directory.pins().find_pin(&entry.partition).is_none()
    };
    let entries = directory.routes().get_group(group)?.iter().filter(is_displaced);
    let partitions = Vec::from_iter(entries.map(|entry| entry.partition));
    let log_ids = Vec::from_iter(directory.get_home_hosts(group).iter().map(|host| host.log_id));
    (!partitions.is_empty()).then(|| compute_hash((partitions, log_ids)))
}

/// Returns the fraction of the group's hash range that each log owns.
pub(super) fn compute_log_shares(table: &GroupTable) -> FxHashMap<Option<LogId>, f64> {
    let mut log_shares = FxHashMap::default();
    for entry in table.iter() {
        *log_shares.entry(entry.log_id()).or_default() += compute_share(&entry.partition);
    }
    log_shares
}

struct HostShare<'a> {
    node_id: &'a NodeId,
    share: f64,
    /// The number of partitions that the host can still receive in this round.
    capacity: usize,
}

fn plan_donations(
    directory: &Directory,
    group: PlacementGroup,
    site: &SiteId,
    stable_time: Duration,
    seed: u64,
) -> BTreeMap<NodeId, Donate> {
    let mut requests = BTreeMap::new();
    let Some(table) = directory.routes().get_group(group) else { return requests };
    let log_shares = compute_log_shares(table);
    let hosts = directory.get_home_hosts(group).iter().map(|host| {
        let is_receiver = host.site == *site && directory.is_available_since(host.node_id(), stable_time);
        HostShare {
            node_id: host.node_id(),
            share: log_shares.get(&host.log_id).copied().unwrap_or(0.0),
            capacity: if is_receiver { MAX_MOVES_PER_RECEIVER } else { 0 },
        }
    });
    let mut hosts: Vec<HostShare> = hosts.collect();
    hosts.sort_by_cached_key(|host| compute_hash((seed, host.node_id)));
    let partition_share = 1.0 / table.entry_count() as f64;
    // Shares are compared in eighths of a partition, so that the random order breaks ties, not rounding errors.
    let get_rank = |host: &HostShare| (8.0 * host.share / partition_share).round() as i64;
    let mean_share = 1.0 / hosts.len() as f64;
    for _ in 0..MAX_MOVES_PER_ROUND {
        let receivers =
            (0..hosts.len()).filter(|&index| hosts[index].capacity > 0 && hosts[index].share < mean_share);
        let receiver = receivers.min_by_key(|&index| get_rank(&hosts[index]));
        let donor = receiver.and_then(|_| (0..hosts.len()).max_by_key(|&index| get_rank(&hosts[index])));
        let Some((receiver, donor)) = receiver.zip(donor) else { break };
        if hosts[donor].share - hosts[receiver].share < MIN_GAP_FACTOR * partition_share {
            break;
        }
        let request =
            requests.entry(hosts[donor].node_id.clone()).or_insert(Donate { group, receivers: Vec::new() });
        request.receivers.push((hosts[receiver].node_id.clone(), hosts[receiver].share));
        hosts[donor].share -= partition_share;
        hosts[receiver].share += partition_share;
        hosts[receiver].capacity -= 1;
    }
    requests
}

/// Moves partitions to the receivers whose share is lower by a sufficient gap: those whose data a receiver has, or else
/// the least busy ones.
pub(crate) async fn donate_partitions(cluster: &Arc<Cluster>, request: Donate) {
    let membership = &cluster.membership;
    let Some(owned) = cluster.get_accepting_log() else { return };
    let Ok(_guard) = owned.donation_lock.try_lock() else { return };
    // The partitions of a host that just failed stay where they are, since it may soon be able to take them back.
    let stable_time = membership.get_stable_time();
    let previous_owners = owned.previous_owners.lock().clone();
    let has_just_returned = |node_id| membership.read_directory().has_returned_since(node_id, stable_time);
    if owned.get_last_claim_time() > stable_time || previous_owners.values().any(has_just_returned) {
        return;
    }
    let loads = owned.host.get_partition_loads();
    let rates: BTreeMap<_, _> = loads.iter().map(|load| (load.partition, load.calls_per_second)).collect();
    let get_rate = |partition| rates.get(&partition).copied().unwrap_or(0.0);
    let mut partitions = owned.list_served_partitions();
    partitions.retain(|partition| partition.group == request.group);
    let mut own_share: f64 = partitions.iter().map(compute_share).sum();
    let pins = membership.read_directory().pins().clone();
    partitions.retain(|partition| {
        partition.first_hash < partition.last_hash
            && pins.find_pin(partition).is_none()
            && !owned.was_skipped_recently(*partition, membership.get_time())
            && get_rate(*partition) < membership.config.hot_entity_calls_per_second
    });
    partitions.sort_by(|&left, &right| get_rate(left).total_cmp(&get_rate(right)));
    let mut assignment = Assignment::new();
    for (receiver, receiver_share) in request.receivers {
        let narrows_gap =
            |&index: &usize| own_share - receiver_share >= MIN_GAP_FACTOR * compute_share(&partitions[index]);
        let get_rank = |&index: &usize| {
            let is_previous_owner = previous_owners.get(&partitions[index]) == Some(&receiver);
            (!is_previous_owner, !owned.list_hosts_with_data(partitions[index]).contains(&receiver))
        };
        if let Some(index) = (0..partitions.len()).filter(narrows_gap).min_by_key(get_rank) {
            let partition = partitions.remove(index);
            own_share -= compute_share(&partition);
            assignment.entry(receiver).or_default().push(partition);
        }
    }
    let assignment = reserve_capacity(cluster, &owned, assignment).await;
    move_partitions(cluster, &owned, assignment, MoveKind::Optional).await;
}
