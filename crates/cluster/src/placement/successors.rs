//! Chooses the hosts that take over the partitions of another: their standbys, or else so that the slowest successor
//! is done soonest.
//!
//! See journal/site-loss.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pindb_protocol::{LogId, NodeId, PartitionId, PlacementGroup};

use super::candidates::{Offer, SUFFICIENT_OFFER_COUNT, collect_offers, list_candidates};
use super::partition_sizes::{PartitionSize, PartitionSizes};
use crate::directory::{Directory, NodeEntry};
use crate::fact::PinList;
use crate::membership::Membership;
use crate::node_record::NodeRecord;

/// A site with fewer live hosts than this shares the default group's partitions with other sites.
const MIN_SITE_HOSTS: usize = 8;
/// A partition leaves its site if the best host there would need longer than this to catch up, and also
/// `MAX_HOME_SLOWDOWN` times as long as the best host anywhere.
const MAX_HOME_CATCH_UP_SECONDS: f64 = 1.0;
const MAX_HOME_SLOWDOWN: f64 = 1.25;
/// After a site's loss the object store's request rate is the limit, and each successor reads the log's indexes.
const SUCCESSORS_AFTER_SITE_LOSS: usize = 16;

/// The CPU time of an entity's restore and first call, the part of it on the activation worker, and a later call's.
const FIRST_CALL_CORE_SECONDS: f64 = 400e-6;
const ACTIVATION_SECONDS: f64 = 250e-6;
const CALL_CORE_SECONDS: f64 = 200e-6;
/// Claiming and opening a partition costs as much as this many first calls.
const PARTITION_OVERHEAD_ENTITIES: f64 = 20.0;
/// The calls of this period are waiting when a successor starts.
const BACKLOG_SECONDS: f64 = 2.0;
/// A saturated host still shows this much idle time.
const UNUSABLE_CORES: f64 = 0.15;
/// A busy host makes room for new work by batching more.
const MIN_SPARE_CORES: f64 = 0.15;
/// A partition with less than this fraction of the mean work does not justify a further successor.
const SMALL_PARTITION_FRACTION: f64 = 0.25;

pub(crate) type Assignment = BTreeMap<NodeId, Vec<PartitionId>>;

#[derive(Clone, Copy, Default)]
struct Work {
    entity_count: f64,
    calls_per_second: f64,
}

impl Work {
    fn add_partition(self, size: PartitionSize) -> Self {
        Self {
            entity_count: self.entity_count + f64::from(size.entity_count) + PARTITION_OVERHEAD_ENTITIES,
            calls_per_second: self.calls_per_second + f64::from(size.calls_per_second),
        }
    }

    fn compute_core_seconds(self) -> f64 {
        self.entity_count * FIRST_CALL_CORE_SECONDS
            + self.calls_per_second * BACKLOG_SECONDS * CALL_CORE_SECONDS
    }
}

struct Candidate {
    host: Arc<NodeRecord>,
    site_group: PlacementGroup,
    spare_cores: f64,
    /// `None` until the host is given a partition.
    assigned: Option<Work>,
}

impl Candidate {
    fn new(Offer { host, spare_cores }: Offer) -> Self {
        Self { site_group: PlacementGroup::for_site(host.site.as_str()), host, spare_cores, assigned: None }
    }

    fn add_partition(&mut self, size: PartitionSize) {
        self.assigned = Some(self.assigned.unwrap_or_default().add_partition(size));
    }

    /// The time in which the host could call each entity and clear the backlog, if it also got `size`.
    fn estimate_catch_up_seconds(&self, size: PartitionSize) -> f64 {
        let work = self.assigned.unwrap_or_default().add_partition(size);
        let cores = (self.spare_cores - UNUSABLE_CORES - work.calls_per_second * CALL_CORE_SECONDS)
            .max(MIN_SPARE_CORES);
        (work.compute_core_seconds() / cores).max(work.entity_count * ACTIVATION_SECONDS)
    }
}

/// The successors of one log's partitions, for a failover or a hand-off.
pub(crate) struct SuccessorPlan {
    previous_owner: NodeId,
    log_id: LogId,
    /// The group of the previous owner's site.
    site_group: Option<PlacementGroup>,
    sizes: PartitionSizes,
    candidates: Vec<Candidate>,
    excluded_hosts: BTreeSet<NodeId>,
    successors: BTreeMap<PartitionId, NodeId>,
}

impl SuccessorPlan {
    pub fn new(previous_owner: NodeId, log_id: LogId, sizes: PartitionSizes) -> Self {
        Self {
            previous_owner,
            log_id,
            site_group: None,
            sizes,
            candidates: Vec::new(),
            excluded_hosts: BTreeSet::new(),
            successors: BTreeMap::new(),
        }
    }

    /// Frees the partitions of a host that did not accept them.
    pub fn exclude_host(&mut self, node_id: NodeId) {
        self.candidates.retain(|candidate| *candidate.host.node_id() != node_id);
        self.successors.retain(|_, successor| *successor != node_id);
        self.excluded_hosts.insert(node_id);
    }

    /// Gives `partition` to the first of `hosts` that is available, unless it has a successor.
    pub fn prefer_hosts(&mut self, directory: &Directory, partition: PartitionId, hosts: Vec<NodeId>) {
        let is_eligible = |node_id: &NodeId| {
            *node_id != self.previous_owner
                && !self.excluded_hosts.contains(node_id)
                && directory.get_node(node_id).is_some_and(NodeEntry::is_available_host)
        };
        if let Some(node_id) = hosts.into_iter().find(is_eligible)
            && directory.pins().find_pin(&partition).is_none()
        {
            self.successors.entry(partition).or_insert(node_id);
        }
    }

    /// A partition keeps its successor until that is excluded. The result is empty if no host accepts partitions.
    pub async fn assign_partitions(
        &mut self,
        membership: &Membership,
        partitions: &[PartitionId],
    ) -> Assignment {
        for &partition in partitions {
            if let Some(standby) = membership.read_directory().find_standby(self.log_id, partition)
                && !self.excluded_hosts.contains(standby.node_id())
            {
                self.successors.entry(partition).or_insert_with(|| standby.node_id().clone());
            }
        }
        if self.candidates.is_empty()
            && partitions.iter().any(|partition| !self.successors.contains_key(partition))
        {
            self.find_candidates(membership, partitions).await;
        }
        let pins = membership.read_directory().pins().clone();
        self.assign_to_candidates(partitions, &pins)
    }

    async fn find_candidates(&mut self, membership: &Membership, partitions: &[PartitionId]) {
        let (site, pins, hosts) = {
            let directory = membership.read_directory();
            let is_eligible = |host: &NodeRecord| {
                host.log_id != Some(self.log_id) && !self.excluded_hosts.contains(host.node_id())
            };
            let site = directory.get_node(&self.previous_owner).map(|entry| entry.record.site.clone());
            (
                site,
                directory.pins().clone(),
                list_candidates(&directory, &self.previous_owner, partitions, is_eligible),
            )
        };
        let mut offers = collect_offers(membership, &hosts).await;
        let is_home = |host: &NodeRecord| Some(&host.site) == site.as_ref();
        let is_site_lost =
            hosts.iter().any(|host| is_home(host)) && !offers.iter().any(|offer| is_home(&offer.host));
        if is_site_lost && partitions.iter().all(|partition| pins.find_pin(partition).is_none()) {
            // The site's other hosts are failed over at the same time. If each plan chose freely, all would
            // choose the same idle hosts.
            offers.truncate(SUFFICIENT_OFFER_COUNT);
            offers.sort_by(|left, right| right.spare_cores.total_cmp(&left.spare_cores));
            offers.truncate(SUCCESSORS_AFTER_SITE_LOSS);
        }
        self.site_group = site.map(|site| PlacementGroup::for_site(site.as_str()));
        self.candidates = offers.into_iter().map(Candidate::new).collect();
        for (partition, standby) in &self.successors {
            if let Some(candidate) =
                self.candidates.iter_mut().find(|candidate| candidate.host.node_id() == standby)
            {
                candidate.add_partition(self.sizes.get(partition).copied().unwrap_or_default());
            }
        }
    }

    /// Places the largest partition first.
    fn assign_to_candidates(&mut self, partitions: &[PartitionId], pins: &PinList) -> Assignment {
        let unassigned = partitions.iter().filter(|partition| !self.successors.contains_key(partition));
        let mut unassigned: Vec<(PartitionId, PartitionSize, f64)> = unassigned
            .map(|&partition| {
                let size = self.sizes.get(&partition).copied().unwrap_or_default();
                (partition, size, Work::default().add_partition(size).compute_core_seconds())
            })
            .collect();
        unassigned.sort_by(|left, right| right.2.total_cmp(&left.2));
        let mean_core_seconds = unassigned.iter().map(|entry| entry.2).sum::<f64>() / unassigned.len() as f64;
        for (partition, size, core_seconds) in unassigned {
            let is_small = core_seconds < SMALL_PARTITION_FRACTION * mean_core_seconds;
            let Some(index) = self.choose_candidate(partition, size, is_small, pins) else { break };
            let candidate = &mut self.candidates[index];
            candidate.add_partition(size);
            self.successors.insert(partition, candidate.host.node_id().clone());
        }
        let mut assignment = Assignment::new();
        for (&partition, successor) in partitions.iter().filter_map(|id| self.successors.get_key_value(id)) {
            assignment.entry(successor.clone()).or_default().push(partition);
        }
        assignment
    }

    fn choose_candidate(
        &self,
        partition: PartitionId,
        size: PartitionSize,
        is_small: bool,
        pins: &PinList,
    ) -> Option<usize> {
        let find_best = |is_match: &dyn Fn(&Candidate) -> bool| {
            let matches = self.candidates.iter().enumerate().filter(|(_, candidate)| is_match(candidate));
            // Small partitions are dealt out to the hosts that read the log's indexes anyway.
            let get_turn = |candidate: &Candidate| match candidate.assigned {
                _ if !is_small => 0,
                Some(_) => self.successors.values().filter(|&id| id == candidate.host.node_id()).count(),
                None => usize::MAX,
            };
            matches
                .map(|(index, candidate)| {
                    (index, candidate.estimate_catch_up_seconds(size), get_turn(candidate))
                })
                .min_by(|left, right| left.2.cmp(&right.2).then(left.1.total_cmp(&right.1)))
                .map(|(index, seconds, _)| (index, seconds))
        };
        if let Some((_, target)) = pins.find_pin(&partition)
            && let Some((index, _)) = find_best(&|candidate| target.matches(&candidate.host))
        {
            return Some(index);
        }
        let home_group = match partition.group {
            PlacementGroup::DEFAULT => self.site_group.filter(|&group| {
                self.candidates.iter().filter(|candidate| candidate.site_group == group).count()
                    >= MIN_SITE_HOSTS
            }),
            group => Some(group),
        };
        let (best_index, best_seconds) = find_best(&|_| true)?;
        let max_home_seconds = MAX_HOME_CATCH_UP_SECONDS.max(MAX_HOME_SLOWDOWN * best_seconds);
        match find_best(&|candidate| Some(candidate.site_group) == home_group) {
            Some((index, seconds)) if seconds <= max_home_seconds => Some(index),
            _ => Some(best_index),
        }
    }
}

#[cfg(test)]
mod tests {
    use pindb_protocol::{BootId, NodeInstance};

    use super::*;
    use crate::NodeState;

    const FULL: PartitionSize = PartitionSize { entity_count: 1_875, calls_per_second: 25 };

    /// Returns the indexes into `sizes` that each host gets. The partitions belong to the site `home`.
    fn assign_sizes(hosts: &[(&str, f64)], sizes: &[PartitionSize]) -> Vec<Vec<u64>> {
        let group = PlacementGroup::for_site("home");
        let partitions: Vec<_> = (0..sizes.len() as u64)
            .map(|hash| PartitionId { group, first_hash: hash, last_hash: hash })
            .collect();
        let sizes = partitions.iter().copied().zip(sizes.iter().copied()).collect();
        let mut plan = SuccessorPlan::new("owner".into(), LogId(1), sizes);
        let node_ids: Vec<NodeId> = (0..hosts.len()).map(|index| index.to_string().as_str().into()).collect();
        for (node_id, &(site, spare_cores)) in node_ids.iter().zip(hosts) {
            let host = Arc::new(NodeRecord {
                instance: NodeInstance { node_id: node_id.clone(), boot_id: BootId(1) },
                incarnation: 1,
                version: 1,
                state: NodeState::Active,
                site: site.into(),
                is_host: true,
                is_relay: true,
                is_coordinator: false,
                has_hot_entity: false,
                url: "".into(),
                peer_address: String::new(),
                log_id: None,
                relays: Vec::new(),
            });
            plan.candidates.push(Candidate::new(Offer { host, spare_cores }));
        }
        let assignment = plan.assign_to_candidates(&partitions, &PinList::default());
        let list_indexes =
            |node_id| assignment.get(node_id).into_iter().flatten().map(|id| id.first_hash).collect();
        node_ids.iter().map(list_indexes).collect()
    }

    fn count_partitions(hosts: &[(&str, f64)], sizes: &[PartitionSize]) -> Vec<usize> {
        assign_sizes(hosts, sizes).iter().map(Vec::len).collect()
    }

    #[test]
    fn a_site_keeps_only_what_it_can_restore_quickly() {
        let hosts = [("home", 0.9), ("home", 0.9), ("other", 0.9), ("other", 0.9), ("other", 0.9)];
        assert_eq!(count_partitions(&hosts, &[FULL; 5]), [1; 5]);
        let small = PartitionSize { entity_count: 100, calls_per_second: 25 };
        assert_eq!(count_partitions(&hosts, &[small; 6]), [3, 3, 0, 0, 0]);
    }

    #[test]
    fn shares_follow_spare_capacity() {
        assert_eq!(count_partitions(&[("home", 0.0), ("other", 0.7), ("other", 1.4)], &[FULL; 6]), [0, 2, 4]);
    }

    #[test]
    fn a_hot_partition_is_alone_on_a_small_host_but_not_on_a_large_one() {
        let sizes = [FULL, FULL, FULL, PartitionSize { calls_per_second: 3_000, ..FULL }];
        assert_eq!(assign_sizes(&[("home", 0.9), ("home", 1.0)], &sizes), [vec![0, 1, 2], vec![3]]);
        assert_eq!(count_partitions(&[("home", 8.0), ("home", 16.0)], &sizes), [2, 2]);
    }

    #[test]
    fn empty_partitions_add_no_successor() {
        let sizes = [FULL, FULL, PartitionSize::default(), PartitionSize::default()];
        assert_eq!(count_partitions(&[("home", 1.0); 4], &sizes), [2, 2, 0, 0]);
    }
}
