//! The moves and splits that a host decides on for its own partitions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::{EntityKey, NodeId, PartitionId, PlacementGroup};

use super::capacity::reserve_capacity;
use super::partition_sizes::measure_partitions;
use super::return_limits::{ReturnLimits, SpareShares};
use super::successors::{Assignment, SuccessorPlan};
use crate::Cluster;
use crate::directory::Directory;
use crate::fact::compute_hash;
use crate::node_record::NodeRecord;
use crate::ownership::owned_log::OwnedLog;
use crate::ownership::release::{MoveKind, move_partitions, split_partition};
use crate::routing_table::compute_share;

const MAX_ACTIONS_PER_ROUND: usize = 8;
/// For this long, a host that did not accept a move is the last choice.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq, Eq)]
enum Action {
    Move(NodeId),
    Split(Vec<u64>),
}

pub(crate) struct HotEntity {
    partition: PartitionId,
    pub key: EntityKey,
    calls_per_second: f64,
}

pub(crate) async fn run_host_policy(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let membership = &cluster.membership;
    let config = &membership.config;
    // The last time at which this host had fewer than two hot entities.
    let mut separated_time = membership.get_time();
    let mut refused_round_count = 0;
    let mut refusal_times = BTreeMap::new();
    let mut return_limits = ReturnLimits::default();
    loop {
        let now = membership.get_time();
        let record = membership.get_own_record().expect("a host is registered before it opens a log");
        let hot_entities = list_hot_entities(&owned, config.hot_entity_calls_per_second);
        if hot_entities.len() < 2 {
            separated_time = now;
        }
        // The flag clears at half the rate at which it is set, since each change is sent to every node.
        let has_hot_entity = !hot_entities.is_empty()
            || record.has_hot_entity
                && !list_hot_entities(&owned, config.hot_entity_calls_per_second / 2.0).is_empty();
        membership.update_own_record(|record| record.has_hot_entity = has_hot_entity);
        let pin_version = membership.read_directory().pins().version;
        let is_active = should_keep_partitions(&cluster);
        let mut has_split = false;
        if is_active {
            let stable_time = now.saturating_sub(config.get_rebalance_delay());
            let partitions = owned.list_served_partitions();
            let (actions, returns) = {
                // A partition that was just claimed is still being restored.
                let mut settled_partitions = owned.list_partitions_claimed_before(stable_time);
                settled_partitions.retain(|&partition| !owned.was_skipped_recently(partition, now));
                let previous_owners = owned.previous_owners.lock().clone();
                let policy = Policy {
                    previous_owners,
                    refusal_times: &refusal_times,
                    directory: &membership.read_directory(),
                    host: &record,
                    stable_time,
                    group_partitions_per_host: config.group_partitions_per_host,
                    hot_entities: if separated_time < stable_time { &hot_entities } else { &[] },
                };
                let displaced = partitions.iter().filter(|partition| policy.should_return(partition));
                let groups = displaced.map(|partition| partition.group).collect();
                let spare_shares = return_limits.update_shares(policy.directory, groups, now);
                // Each attempt that a long call prevents has held the partition's requests. A pin ends that call.
                let mut movable_partitions = partitions.clone();
                movable_partitions.retain(|partition| {
                    policy.directory.pins().find_pin(partition).is_some()
                        || !owned.was_skipped_recently(*partition, now)
                });
                (
                    policy.plan_actions(&movable_partitions),
                    policy.plan_returns(settled_partitions, spare_shares, refused_round_count),
                )
            };
            has_split = actions.values().any(|action| matches!(action, Action::Split(_)));
            let granted_returns = reserve_capacity(&cluster, &owned, returns.clone()).await;
            refused_round_count = if granted_returns == returns { 0 } else { refused_round_count + 1 };
            let refusals = execute_actions(&cluster, &owned, actions, granted_returns).await;
            refusal_times.retain(|_, time| now < *time + REFUSAL_LIFETIME);
            refusal_times.extend(refusals.into_iter().map(|node_id| (node_id, now)));
        } else if !cluster.is_shutting_down() {
            hand_off_partitions(&cluster, &owned).await;
        }
        let is_changed = |directory: &Directory| {
            (directory.pins().version != pin_version || should_keep_partitions(&cluster) != is_active)
                .then_some(())
        };
        // A task is cancelled only while it waits, and every other step of this loop can be ready at once.
        tokio::time::sleep(Duration::from_millis(1)).await;
        // A split is often the first step of a move.
        let interval =
            if has_split { config.get_heartbeat_interval() } else { config.get_rebalance_interval() };
        tokio::select! {
            biased;
            () = membership.wait_for_directory(is_changed) => {}
            () = membership.sleep_with_jitter(interval) => {}
        }
    }
}

pub(crate) fn should_keep_partitions(cluster: &Cluster) -> bool {
    cluster.membership.is_active() && !cluster.is_on_probation()
}

/// Moves every partition away, for as long as some host accepts them and the node is drained or on probation.
pub(crate) async fn hand_off_partitions(cluster: &Arc<Cluster>, owned: &Arc<OwnedLog>) {
    let membership = &cluster.membership;
    let mut plan =
        SuccessorPlan::new(membership.node_id().clone(), owned.log_id(), measure_partitions(owned));
    while !owned.tasks.is_cancelled() && (cluster.is_shutting_down() || !should_keep_partitions(cluster)) {
        let has_locked_partitions = owned.count_locked_partitions() > 0;
        let partitions = owned.list_served_partitions();
        for &partition in &partitions {
            let hosts = owned.list_hosts_with_data(partition);
            plan.prefer_hosts(&membership.read_directory(), partition, hosts);
        }
        let assignment = plan.assign_partitions(membership, &partitions).await;
        if assignment.is_empty() && !has_locked_partitions {
            return;
        }
        move_partitions(cluster, owned, assignment, MoveKind::Required)
            .await
            .into_iter()
            .for_each(|host| plan.exclude_host(host));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// The hottest comes first.
pub(crate) fn list_hot_entities(owned: &OwnedLog, min_calls_per_second: f64) -> Vec<HotEntity> {
    let mut entities = Vec::new();
    for load in owned.host.get_partition_loads() {
        let hot = load.hot_entities.into_iter().filter(|&(_, rate)| rate >= min_calls_per_second);
        entities.extend(hot.map(|(key, calls_per_second)| HotEntity {
            partition: load.partition,
            key,
            calls_per_second,
        }));
    }
    entities.sort_by(|left, right| right.calls_per_second.total_cmp(&left.calls_per_second));
    entities
}

/// Returns the successors that did not accept.
async fn execute_actions(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    mut actions: BTreeMap<PartitionId, Action>,
    returns: Assignment,
) -> Vec<NodeId> {
    actions.retain(|partition, _| !returns.values().flatten().any(|returning| returning == partition));
    let kind = if actions.is_empty() { MoveKind::Optional } else { MoveKind::Required };
    let (mut assignment, mut splits) = (returns, Vec::new());
    for (partition, action) in actions {
        match action {
            Action::Move(successor) => assignment.entry(successor).or_default().push(partition),
            Action::Split(hashes) => splits.push(split_partition(cluster, owned, partition, hashes)),
        }
    }
    futures::join!(move_partitions(cluster, owned, assignment, kind), join_all(splits)).0
}

struct Policy<'a> {
    directory: &'a Directory,
    host: &'a NodeRecord,
    /// Hosts that became available later are given only pinned partitions.
    stable_time: Duration,
    group_partitions_per_host: usize,
    previous_owners: BTreeMap<PartitionId, NodeId>,
    /// When each host last did not accept a move.
    refusal_times: &'a BTreeMap<NodeId, Duration>,
    /// Entities that have shared this host for long enough to be separated.
    hot_entities: &'a [HotEntity],
}

impl Policy<'_> {
    fn plan_actions(&self, partitions: &[PartitionId]) -> BTreeMap<PartitionId, Action> {
        let plan_action = |partition: &PartitionId| match self.directory.pins().find_pin(partition) {
            Some(_) => self.apply_pin(partition),
            None => self.separate_hot_entity(partition).or_else(|| self.split_wide_partition(partition)),
        };
        let actions = partitions.iter().filter_map(|partition| Some((*partition, plan_action(partition)?)));
        let mut actions = Vec::from_iter(actions);
        actions.sort_by_key(|(_, action)| match action {
            Action::Move(successor) => self.refusal_times.get(successor),
            Action::Split(_) => None,
        });
        actions.into_iter().take(MAX_ACTIONS_PER_ROUND).collect()
    }

    /// Chooses the host for the entity with `hash`. Hosts that have refused a move take turns after all others.
    fn choose_successor<'a>(
        &self,
        hash: u64,
        hosts: impl Iterator<Item = &'a Arc<NodeRecord>>,
    ) -> Option<NodeId> {
        let hosts = hosts.filter(|host| !self.directory.is_host_on_probation(host.node_id()));
        let successor = hosts.min_by_key(|host| {
            (
                self.refusal_times.get(host.node_id()),
                host.has_hot_entity,
                compute_hash((hash, host.node_id())),
            )
        });
        successor.map(|host| host.node_id().clone())
    }

    /// Splits a pinned entity's hash from its neighbours, then moves it.
    fn apply_pin(&self, partition: &PartitionId) -> Option<Action> {
        let (key, target) = self.directory.pins().find_pin(partition)?;
        let hash = key.partition_hash();
        if partition.first_hash < partition.last_hash {
            let bounds = [
                (partition.first_hash < hash).then_some(hash),
                (hash < partition.last_hash).then(|| hash + 1),
            ];
            return Some(Action::Split(bounds.into_iter().flatten().collect()));
        }
        if target.matches(self.host) {
            return None;
        }
        let hosts = self.directory.get_home_hosts(PlacementGroup::DEFAULT).iter();
        self.choose_successor(hash, hosts.filter(|host| target.matches(host))).map(Action::Move)
    }

    fn list_stable_hosts(&self, group: PlacementGroup) -> Vec<&Arc<NodeRecord>> {
        let hosts = self.directory.get_home_hosts(group).iter();
        hosts.filter(|host| self.directory.is_available_since(host.node_id(), self.stable_time)).collect()
    }

    fn is_at_home(&self, partition: &PartitionId) -> bool {
        [PlacementGroup::DEFAULT, PlacementGroup::for_site(self.host.site.as_str())]
            .contains(&partition.group)
    }

    fn should_return(&self, partition: &PartitionId) -> bool {
        !self.is_at_home(partition) && self.directory.pins().find_pin(partition).is_none()
    }

    /// The moves of partitions to their home site, whose hosts may refuse them.
    fn plan_returns(
        &self,
        mut partitions: Vec<PartitionId>,
        mut spare_shares: SpareShares,
        rotation: usize,
    ) -> Assignment {
        partitions.retain(|partition| self.should_return(partition));
        let first_index = rotation % partitions.len().max(1);
        partitions.rotate_left(first_index);
        let returns = partitions.into_iter().filter_map(|partition| {
            let successor = self.choose_home_host(&partition, &spare_shares, rotation)?;
            spare_shares
                .entry((partition.group, successor.clone()))
                .and_modify(|share| *share -= compute_share(&partition));
            Some((partition, successor))
        });
        let mut assignment = Assignment::new();
        for (partition, successor) in returns.take(MAX_ACTIONS_PER_ROUND) {
            assignment.entry(successor).or_default().push(partition);
        }
        assignment
    }

    fn choose_home_host(
        &self,
        partition: &PartitionId,
        spare_shares: &SpareShares,
        rotation: usize,
    ) -> Option<NodeId> {
        let mut hosts = self.list_stable_hosts(partition.group);
        // While a site is coming back, its first hosts would otherwise be given everything.
        if 2 * hosts.len() <= self.directory.get_home_hosts(partition.group).len() {
            return None;
        }
        let route_index =
            self.directory.routes().get_group(partition.group)?.find_index(partition.first_hash);
        let previous_owner = self.previous_owners.get(partition);
        // A previous owner that has just returned has the data, so the partition waits until that host is stable.
        if previous_owner.is_some_and(|node_id| self.directory.has_returned_since(node_id, self.stable_time))
        {
            return None;
        }
        hosts.retain(|host| {
            spare_shares.get(&(partition.group, host.node_id().clone())).is_none_or(|&share| share > 0.0)
        });
        let index =
            hosts.iter().position(|host| Some(host.node_id()) == previous_owner).unwrap_or(route_index);
        Some(hosts[(index + rotation).checked_rem(hosts.len())?].node_id().clone())
    }

    /// Moves the least hot entity that is not pinned to a host without one, after a split if it has a hot neighbour.
    fn separate_hot_entity(&self, partition: &PartitionId) -> Option<Action> {
        let is_movable = |entity: &&HotEntity| self.directory.pins().find_pin(&entity.partition).is_none();
        let entity =
            self.hot_entities.iter().rfind(is_movable).filter(|entity| entity.partition == *partition)?;
        let hash = entity.key.partition_hash();
        // A partition is away from home because its site lacks capacity.
        let own_group = PlacementGroup::for_site(self.host.site.as_str());
        let group = if self.is_at_home(partition) { partition.group } else { own_group };
        let hosts = self.list_stable_hosts(group).into_iter();
        let hosts = hosts.filter(|host| !host.has_hot_entity && host.node_id() != self.host.node_id());
        let successor = self.choose_successor(hash, hosts)?;
        let neighbours = self.hot_entities.iter().filter(|other| other.partition == *partition);
        Some(
            match neighbours.map(|other| other.key.partition_hash()).find(|&other_hash| other_hash != hash) {
                Some(other_hash) => Action::Split(vec![hash.midpoint(other_hash) + 1]),
                None => Action::Move(successor),
            },
        )
    }

    /// Halves a partition that is about twice as wide as the number of hosts calls for.
    fn split_wide_partition(&self, partition: &PartitionId) -> Option<Action> {
        let target_count =
            self.directory.get_home_hosts(partition.group).len() * self.group_partitions_per_host;
        (compute_share(partition) * target_count as f64 > 1.9)
            .then(|| Action::Split(vec![partition.first_hash.midpoint(partition.last_hash) + 1]))
    }
}
