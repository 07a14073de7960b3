//! Chooses the standbys of a host's partitions. A choice is kept for as long as possible, since a change moves data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pindb_protocol::{NodeId, PartitionId, PlacementGroup};

use crate::directory::{Directory, NodeEntry};
use crate::membership::Membership;
use crate::node_record::NodeRecord;
use crate::placement::candidates::list_nearby_hosts;
use crate::placement::successors::Assignment;
use crate::routing_table::compute_share;

/// The interval at which a host with too few standbys, or with some in its own site, looks for others.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
/// A partition changes its standby if two sums of weights differ by this multiple of its own, so the gap always narrows.
const MIN_GAP_FACTOR: f64 = 1.5;
/// A standby that lacks CPU time or disk space for this long is replaced, and not chosen for `AVOIDANCE_PERIOD`.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(30);
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(600);
/// If more standbys than this are overloaded, the cluster probably is, and moving data would add to that.
const MAX_AVOIDED_HOSTS: usize = 2;
/// A partition with a hot entity weighs this multiple of one standby's even share. Its standby therefore gets no other
/// partition, and has all its CPU time for the entity's backlog.
const HOT_WEIGHT_FACTOR: f64 = 1.5;
/// A partition counts as hot for this long, so that a changing call rate does not move data back and forth.
const HOT_PERIOD: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct StandbySelection {
    /// The hosts over which partitions are spread.
    hosts: Vec<NodeId>,
    standbys: BTreeMap<PartitionId, NodeId>,
    /// The last time at which each of `hosts` and `standbys` was available.
    available_times: BTreeMap<NodeId, Duration>,
    overload_start_times: BTreeMap<NodeId, Duration>,
    avoidance_end_times: BTreeMap<NodeId, Duration>,
    /// The last time at which each partition had a hot entity, within `HOT_PERIOD`.
    hot_times: BTreeMap<PartitionId, Duration>,
    next_search_time: Duration,
}

impl StandbySelection {
    /// `overloaded_hosts` are the standbys whose latest report says so.
    pub fn record_overloads(&mut self, overloaded_hosts: BTreeSet<NodeId>, now: Duration) {
        self.avoidance_end_times.retain(|_, end_time| now < *end_time);
        self.overload_start_times.retain(|node_id, _| overloaded_hosts.contains(node_id));
        let can_avoid = overloaded_hosts.len() + self.avoidance_end_times.len() <= MAX_AVOIDED_HOSTS
            && 2 * overloaded_hosts.len() < self.hosts.len();
        for node_id in overloaded_hosts {
            let start_time = *self.overload_start_times.entry(node_id.clone()).or_insert(now);
            if can_avoid && now >= start_time + MAX_OVERLOAD_DURATION {
                self.hosts.retain(|host| *host != node_id);
                self.avoidance_end_times.insert(node_id, now + AVOIDANCE_PERIOD);
            }
        }
    }

    /// Returns the standbys of `partitions`, of which `hot_partitions` have a hot entity.
    pub fn select_standbys(
        &mut self,
        membership: &Membership,
        partitions: &[PartitionId],
        hot_partitions: &[PartitionId],
    ) -> Assignment {
        let (directory, now) = (&membership.read_directory(), membership.get_time());
        self.hot_times.retain(|_, time| now < *time + HOT_PERIOD);
        self.hot_times.extend(hot_partitions.iter().map(|&partition| (partition, now)));
        self.select_hosts(membership, directory);
        let find_pinned =
            |&partition| Some((partition, self.find_pin_target(membership, directory, partition)?));
        let pinned: BTreeMap<_, _> = partitions.iter().filter_map(find_pinned).collect();
        let unpinned = partitions.iter().filter(|partition| !pinned.contains_key(partition));
        let weigh_partition = |partition: &PartitionId| {
            let mut weight = compute_share(partition);
            if self.hot_times.contains_key(partition) {
                let group = partitions.iter().filter(|other| other.group == partition.group);
                let even_share = group.map(compute_share).sum::<f64>() / self.hosts.len().max(1) as f64;
                weight = HOT_WEIGHT_FACTOR * even_share.max(weight);
            }
            (*partition, weight)
        };
        self.standbys = spread_partitions(&self.hosts, &self.standbys, unpinned.map(weigh_partition));
        self.separate_hot_entities(directory, hot_partitions);
        self.standbys.extend(pinned);

        let mut assignment = Assignment::new();
        for (&partition, node_id) in &self.standbys {
            self.available_times.entry(node_id.clone()).or_insert(now);
            assignment.entry(node_id.clone()).or_default().push(partition);
        }
        assignment
    }

    fn select_hosts(&mut self, membership: &Membership, directory: &Directory) {
        let (own_site, config, now) = (&membership.context.site, &membership.config, membership.get_time());
        // A standby that restarts finds its disk cache again, so it is replaced only after a delay.
        self.available_times.retain(|node_id, time| {
            if directory.get_node(node_id).is_some_and(NodeEntry::is_available_host) {
                *time = now;
            }
            now <= *time + config.get_rebalance_delay()
        });
        self.hosts.retain(|node_id| self.available_times.contains_key(node_id));
        let is_in_own_site = |node_id: &NodeId| {
            directory.get_node(node_id).is_some_and(|entry| entry.record.site == *own_site)
        };
        let is_satisfied = self.hosts.len() >= config.standby_hosts && !self.hosts.iter().any(is_in_own_site);
        if is_satisfied || now < self.next_search_time && !self.hosts.is_empty() {
            return;
        }
        self.next_search_time = now + SEARCH_INTERVAL;
        let mut candidates = list_nearby_hosts(directory, membership.node_id(), |host| {
            host.node_id() != membership.node_id() && !self.avoidance_end_times.contains_key(host.node_id())
        });
        if candidates.iter().any(|host| host.site != *own_site) {
            candidates.retain(|host| host.site != *own_site);
            self.hosts.retain(|node_id| !is_in_own_site(node_id));
        }
        for node_id in candidates.into_iter().map(|host| host.node_id()) {
            if self.hosts.len() < config.standby_hosts && !self.hosts.contains(node_id) {
                self.hosts.push(node_id.clone());
                self.available_times.insert(node_id.clone(), now);
            }
        }
    }

    /// A pinned partition fails over within its pin's target, if that has another host.
    fn find_pin_target(
        &self,
        membership: &Membership,
        directory: &Directory,
        partition: PartitionId,
    ) -> Option<NodeId> {
        let (_, target) = directory.pins().find_pin(&partition)?;
        let is_target = |host: &NodeRecord| target.matches(host) && host.node_id() != membership.node_id();
        let current = self.standbys.get(&partition).filter(|node_id| {
            self.available_times.contains_key(node_id)
                && directory.get_node(node_id).is_some_and(|entry| is_target(&entry.record))
        });
        let find_other =
            || Some(list_nearby_hosts(directory, membership.node_id(), is_target).first()?.node_id());
        current.or_else(find_other).cloned()
    }

    /// Swaps the standby of a hot partition with another partition's if it has a hot entity of its own.
    fn separate_hot_entities(&mut self, directory: &Directory, hot_partitions: &[PartitionId]) {
        let has_hot_entity =
            |node_id: &NodeId| directory.get_node(node_id).is_some_and(|entry| entry.record.has_hot_entity);
        for partition in hot_partitions {
            let is_alternative = |(other, standby): &(&PartitionId, &NodeId)| {
                other.group == partition.group && !hot_partitions.contains(other) && !has_hot_entity(standby)
            };
            if let Some(current) = self.standbys.get(partition).filter(|standby| has_hot_entity(standby))
                && let Some((other, standby)) = self.standbys.iter().find(is_alternative)
            {
                self.standbys.extend([(*partition, standby.clone()), (*other, current.clone())]);
            }
        }
    }
}

type WeightedPartitions = Vec<(PartitionId, f64)>;

/// Gives each of `hosts` about the same weight of each placement group, with few changes to `previous`. The children of
/// a split start with their parent's standby, which has their layers.
fn spread_partitions(
    hosts: &[NodeId],
    previous: &BTreeMap<PartitionId, NodeId>,
    partitions: impl Iterator<Item = (PartitionId, f64)>,
) -> BTreeMap<PartitionId, NodeId> {
    let (mut lists, mut new_partitions, mut groups) =
        (vec![WeightedPartitions::new(); hosts.len()], Vec::new(), BTreeSet::new());
    for (partition, weight) in partitions.filter(|_| !hosts.is_empty()) {
        let find_parent =
            || previous.iter().find(|(other, _)| other.overlaps(&partition)).map(|entry| entry.1);
        let standby = previous.get(&partition).or_else(find_parent);
        match hosts.iter().position(|host| Some(host) == standby) {
            Some(index) => lists[index].push((partition, weight)),
            None => new_partitions.push((partition, weight)),
        }
        groups.insert(partition.group);
    }
    for (partition, weight) in new_partitions {
        let lightest = find_extreme_lists(&lists, partition.group).0;
        lists[lightest].push((partition, weight));
    }
    for group in groups {
        loop {
            let (lightest, heaviest) = find_extreme_lists(&lists, group);
            let gap = sum_weights(&lists[heaviest], group) - sum_weights(&lists[lightest], group);
            let narrows_gap = |&(partition, weight): &(PartitionId, f64)| {
                partition.group == group && weight > f64::EPSILON && gap >= MIN_GAP_FACTOR * weight
            };
            let Some(index) = lists[heaviest].iter().rposition(narrows_gap) else { break };
            let moved = lists[heaviest].remove(index);
            lists[lightest].push(moved);
        }
    }
    let pairs = std::iter::zip(hosts, lists);
    pairs.flat_map(|(host, list)| list.into_iter().map(|(partition, _)| (partition, host.clone()))).collect()
}

fn sum_weights(list: &WeightedPartitions, group: PlacementGroup) -> f64 {
    list.iter().filter(|(partition, _)| partition.group == group).map(|(_, weight)| weight).sum()
}

/// The indexes of the lists with the lowest and the highest weight of `group`.
fn find_extreme_lists(lists: &[WeightedPartitions], group: PlacementGroup) -> (usize, usize) {
    // Rounding lets the total number of partitions break ties.
    let get_rank =
        |&index: &usize| ((sum_weights(&lists[index], group) * 1e9).round() as u64, lists[index].len());
    ((0..lists.len()).min_by_key(get_rank).unwrap_or(0), (0..lists.len()).max_by_key(get_rank).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_partitions(count: u64) -> impl Iterator<Item = (PartitionId, f64)> {
        [PlacementGroup::DEFAULT, PlacementGroup(1)].into_iter().flat_map(move |group| {
            (0..count).map(move |hash| (PartitionId { group, first_hash: hash, last_hash: hash }, 1.0))
        })
    }

    #[test]
    fn each_group_is_spread_evenly_and_a_new_host_takes_only_its_share() {
        let hosts: Vec<NodeId> = (0..8).map(|index| index.to_string().as_str().into()).collect();
        let before = spread_partitions(&hosts[..7], &BTreeMap::new(), create_partitions(16));
        let after = spread_partitions(&hosts, &before, create_partitions(16));
        for (host, group) in hosts.iter().flat_map(|host| [(host, 0), (host, 1)]) {
            let count = after
                .iter()
                .filter(|(partition, standby)| partition.group.0 == group && *standby == host)
                .count();
            assert_eq!(count, 2, "host {host}, group {group}");
        }
        assert!(
            after.iter().all(|(partition, standby)| *standby == hosts[7] || before[partition] == *standby)
        );
        assert_eq!(spread_partitions(&[], &after, create_partitions(16)), BTreeMap::new());
    }
}
