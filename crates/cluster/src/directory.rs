//! One node's copy of the cluster's soft state: nodes, routes, pins and published versions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pindb_protocol::{LogId, NodeId, PartitionId, PlacementGroup, SiteId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::fact::{BUCKET_COUNT, Fact, FailoverEvent, PinList, RouteFact, StandbyList, compute_hash};
use crate::node_record::{NodeRecord, NodeState};
use crate::routing::CallPath;
use crate::routing_table::{RouteEntry, RoutingTable};
use crate::slow_nodes::{SlowNode, SlowNodeList, Symptom};

const MAX_FAILOVER_EVENTS: usize = 200;

/// How the other sites look from this node's site. It is measured by the coordinator, and stays in the site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SiteView {
    /// Whether the coordinator has tried to synchronize with every other coordinator.
    pub is_complete: bool,
    pub round_trips: BTreeMap<SiteId, Duration>,
    pub unreachable_sites: BTreeSet<SiteId>,
}

pub(crate) struct NodeEntry {
    pub record: Arc<NodeRecord>,
    /// The monotonic time at which the node last became available or opened a log.
    pub available_since: Duration,
    closed_log_id: Option<LogId>,
    is_site_reachable: bool,
}

impl NodeEntry {
    pub fn get_state(&self) -> NodeState {
        let state = self.record.state;
        if state.is_running() && !self.is_site_reachable { NodeState::Down } else { state }
    }

    pub fn get_open_log(&self) -> Option<LogId> {
        self.record.log_id.filter(|&log_id| Some(log_id) != self.closed_log_id)
    }

    /// Whether the node can be given work. A node whose log was recovered by others has probably failed.
    pub fn is_available(&self) -> bool {
        self.get_state() == NodeState::Active && self.get_open_log() == self.record.log_id
    }

    pub fn is_available_host(&self) -> bool {
        self.is_available() && self.record.log_id.is_some()
    }
}

#[derive(Default)]
struct LogEntry {
    /// Present while this is the open log of a known node.
    writer: Option<Arc<NodeRecord>>,
    route_count: usize,
}

#[derive(Default)]
pub(crate) struct Directory {
    nodes: Vec<NodeEntry>,
    /// The index of each node in `nodes`, by id and by site.
    node_indexes: FxHashMap<NodeId, usize>,
    sites: BTreeMap<SiteId, BTreeMap<NodeId, usize>>,
    host_count: usize,
    /// For each relay, the number of open logs that name it.
    relayed_log_counts: FxHashMap<NodeId, usize>,
    logs: FxHashMap<LogId, LogEntry>,
    routes: RoutingTable,
    /// The number of routes whose log has a writer.
    served_route_count: usize,
    open_log_count: usize,
    versions: BTreeMap<String, u64>,
    pins: Arc<PinList>,
    /// Each host's latest list, by its id and by the list's log.
    standby_lists: BTreeMap<NodeId, Arc<StandbyList>>,
    standby_lists_by_log: FxHashMap<LogId, Arc<StandbyList>>,
    /// Each observer's latest list.
    slow_node_lists: BTreeMap<NodeId, Arc<SlowNodeList>>,
    /// The latest events. Several nodes can report one failover.
    failovers: BTreeSet<Arc<FailoverEvent>>,
    site_view: Arc<SiteView>,
    site_view_hash: OnceLock<u64>,
    last_join_time: Duration,
    /// The paths that are not direct. They are not replicated.
    pub call_paths: BTreeMap<NodeId, CallPath>,
    available_hosts: OnceLock<BTreeMap<PlacementGroup, Vec<Arc<NodeRecord>>>>,
}

impl Directory {
    /// Returns whether `fact` changed the directory.
    pub fn apply_fact(&mut self, fact: &Fact, now: Duration) -> bool {
        match fact {
            Fact::Node(record) => self.insert_node(record, now),
            Fact::LogClosed { node_id, log_id } => self.close_log(node_id, *log_id),
            Fact::Group { group, root_count } => self.routes.insert_group(*group, *root_count),
            Fact::Route(route) => self.insert_route(route),
            Fact::Version { topic, version } => {
                let is_newer = *version > self.get_version(topic);
                if is_newer {
                    self.versions.insert(topic.clone(), *version);
                }
                is_newer
            }
            Fact::Failover(event) => {
                self.failovers.insert(event.clone())
                    && (self.failovers.len() <= MAX_FAILOVER_EVENTS
                        || self.failovers.pop_first().as_ref() != Some(event))
            }
            Fact::Standbys(list) => self.insert_standby_list(list),
            Fact::SlowNodes(list) => {
                let is_newer =
                    self.slow_node_lists.get(&list.observer).is_none_or(|known| known.version < list.version);
                if is_newer {
                    self.slow_node_lists.insert(list.observer.clone(), list.clone());
                }
                is_newer
            }
            Fact::Pins(pins) => {
                let is_newer = pins.version > self.pins.version;
                if is_newer {
                    self.pins = pins.clone();
                }
                is_newer
            }
        }
    }

    fn insert_node(&mut self, record: &Arc<NodeRecord>, now: Duration) -> bool {
        let node_id = record.node_id();
        let index = self.node_indexes.get(node_id).copied().unwrap_or(self.nodes.len());
        let previous = self.nodes.get(index);
        if previous.is_some_and(|previous| previous.record.get_precedence() >= record.get_precedence()) {
            return false;
        }
        let continued = previous.filter(|previous| {
            previous.record.instance == record.instance && previous.record.log_id == record.log_id
        });
        if previous.is_none_or(|previous| previous.record.instance != record.instance) {
            self.last_join_time = now;
        }
        let entry = NodeEntry {
            record: record.clone(),
            available_since: continued
                .filter(|previous| previous.is_available())
                .map_or(now, |previous| previous.available_since),
            closed_log_id: continued.and_then(|previous| previous.closed_log_id),
            is_site_reachable: !self.site_view.unreachable_sites.contains(&record.site),
        };
        let previous_site = previous.map(|previous| previous.record.site.clone());
        if previous_site.as_ref() != Some(&record.site) {
            if let Some(members) = previous_site.and_then(|site| self.sites.get_mut(&site)) {
                members.remove(node_id);
            }
            self.sites.entry(record.site.clone()).or_default().insert(node_id.clone(), index);
        }
        if index == self.nodes.len() {
            self.node_indexes.insert(node_id.clone(), index);
            self.nodes.push(entry);
            self.count_node(index, true);
        } else {
            self.update_node(index, |previous| *previous = entry);
        }
        true
    }

    fn insert_standby_list(&mut self, list: &Arc<StandbyList>) -> bool {
        if list.version <= self.get_standby_version(&list.owner) {
            return false;
        }
        if let Some(previous) = self.standby_lists.insert(list.owner.clone(), list.clone()) {
            self.standby_lists_by_log.remove(&previous.log_id);
        }
        self.standby_lists_by_log.insert(list.log_id, list.clone());
        true
    }

    pub fn get_standby_version(&self, owner: &NodeId) -> (u64, u64) {
        self.standby_lists.get(owner).map_or((0, 0), |list| list.version)
    }

    /// The standby that the writer of `log_id`, open or closed, chose for `partition`, if that host is available.
    pub fn find_standby(&self, log_id: LogId, partition: PartitionId) -> Option<&Arc<NodeRecord>> {
        let mut standbys = self.standby_lists_by_log.get(&log_id)?.standbys.iter();
        let (node_id, _) = standbys.find(|(_, partitions)| partitions.contains(&partition))?;
        self.get_node(node_id).filter(|entry| entry.is_available_host()).map(|entry| &entry.record)
    }

    fn close_log(&mut self, node_id: &NodeId, log_id: LogId) -> bool {
        let index = self.node_indexes.get(node_id).copied();
        let index = index.filter(|&index| self.nodes[index].get_open_log() == Some(log_id));
        index.map(|index| self.update_node(index, |entry| entry.closed_log_id = Some(log_id))).is_some()
    }

    fn update_node(&mut self, index: usize, update: impl FnOnce(&mut NodeEntry)) {
        self.count_node(index, false);
        update(&mut self.nodes[index]);
        self.count_node(index, true);
    }

    /// Adds a node to the state that is derived from all nodes, or removes it.
    fn count_node(&mut self, index: usize, is_added: bool) {
        let (record, open_log) = (self.nodes[index].record.clone(), self.nodes[index].get_open_log());
        let adjust_count = |count: &mut usize| *count = if is_added { *count + 1 } else { *count - 1 };
        if record.is_host {
            adjust_count(&mut self.host_count);
        }
        if let Some(log_id) = open_log {
            adjust_count(&mut self.open_log_count);
            for relay in &record.relays {
                adjust_count(self.relayed_log_counts.entry(relay.clone()).or_default());
            }
            self.update_log(log_id, |log| log.writer = is_added.then_some(record));
        }
        self.available_hosts.take();
    }

    fn insert_route(&mut self, route: &RouteFact) -> bool {
        let Some(previous) = self.routes.insert_route(route) else { return false };
        if let Some(log_id) = previous.log_id() {
            self.update_log(log_id, |log| log.route_count -= 1);
        }
        if let Some(log_id) = route.log_id {
            self.update_log(log_id, |log| log.route_count += 1);
        }
        true
    }

    fn update_log(&mut self, log_id: LogId, update: impl FnOnce(&mut LogEntry)) {
        let count_served = |log: &LogEntry| if log.writer.is_some() { log.route_count } else { 0 };
        let log = self.logs.entry(log_id).or_default();
        self.served_route_count -= count_served(log);
        update(log);
        self.served_route_count += count_served(log);
        if log.writer.is_none() && log.route_count == 0 {
            self.logs.remove(&log_id);
        }
    }

    pub fn set_site_view(&mut self, view: Arc<SiteView>, now: Duration) {
        for site in view.unreachable_sites.symmetric_difference(&self.site_view.unreachable_sites) {
            for (_, &index) in self.sites.get(site).into_iter().flatten() {
                let entry = &mut self.nodes[index];
                entry.is_site_reachable = !view.unreachable_sites.contains(site);
                entry.available_since = now;
            }
            self.available_hosts.take();
        }
        self.site_view_hash.take();
        self.site_view = view;
    }

    pub fn site_view_hash(&self) -> u64 {
        *self.site_view_hash.get_or_init(|| compute_hash(&self.site_view))
    }

    pub fn site_view(&self) -> &Arc<SiteView> {
        &self.site_view
    }

    pub fn routes(&self) -> &RoutingTable {
        &self.routes
    }

    pub fn pins(&self) -> &Arc<PinList> {
        &self.pins
    }

    /// The monotonic time at which a node last started.
    pub fn last_join_time(&self) -> Duration {
        self.last_join_time
    }

    pub fn get_version(&self, topic: &str) -> u64 {
        self.versions.get(topic).copied().unwrap_or(0)
    }

    pub fn get_node(&self, node_id: &NodeId) -> Option<&NodeEntry> {
        self.node_indexes.get(node_id).map(|&index| &self.nodes[index])
    }

    pub fn is_available_since(&self, node_id: &NodeId, time: Duration) -> bool {
        self.get_node(node_id).is_some_and(|entry| entry.is_available() && entry.available_since <= time)
    }

    /// Whether the node is available, but was not for the whole period since `time`.
    pub fn has_returned_since(&self, node_id: &NodeId, time: Duration) -> bool {
        self.get_node(node_id).is_some_and(|entry| entry.is_available() && entry.available_since > time)
    }

    /// Omits the lists of processes that have ended, which nothing would update.
    pub fn iter_slow_nodes(&self) -> impl Iterator<Item = &SlowNode> {
        let is_current = |list: &&Arc<SlowNodeList>| {
            self.get_node(&list.observer).is_some_and(|entry| {
                entry.record.incarnation == list.version.0 && entry.get_state().is_running()
            })
        };
        self.slow_node_lists.values().filter(is_current).flat_map(|list| &list.nodes)
    }

    /// Whether the host has reported that it is on probation, during which it refuses moves.
    pub fn is_host_on_probation(&self, node_id: &NodeId) -> bool {
        self.iter_slow_nodes().any(|slow| slow.symptom == Symptom::Host && slow.node == *node_id)
    }

    pub fn iter_failovers(&self) -> impl Iterator<Item = &FailoverEvent> {
        self.failovers.iter().map(Arc::as_ref)
    }

    /// Ordered by site, then by id.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.sites.values().flatten().map(|(_, &index)| &self.nodes[index])
    }

    pub fn iter_sites(&self) -> impl Iterator<Item = &SiteId> {
        self.sites.keys()
    }

    pub fn iter_site_nodes(&self, site: &SiteId) -> impl Iterator<Item = &NodeEntry> {
        self.sites.get(site).into_iter().flatten().map(|(_, &index)| &self.nodes[index])
    }

    /// The node that serves `entry`, unless its log is closed or replaced.
    pub fn get_owner(&self, entry: &RouteEntry) -> Option<&Arc<NodeRecord>> {
        self.logs.get(&entry.log_id()?)?.writer.as_ref()
    }

    pub fn is_log_open(&self, log_id: LogId) -> bool {
        self.logs.get(&log_id).is_some_and(|log| log.writer.is_some())
    }

    /// The node whose latest log, open or closed, is `log_id`.
    pub fn find_writer(&self, log_id: LogId) -> Option<NodeId> {
        self.nodes
            .iter()
            .find(|entry| entry.record.log_id == Some(log_id))
            .map(|entry| entry.record.node_id().clone())
    }

    pub fn count_hosts(&self) -> usize {
        self.host_count
    }

    pub fn count_relayed_logs(&self, relay: &NodeId) -> usize {
        self.relayed_log_counts.get(relay).copied().unwrap_or(0)
    }

    pub fn count_open_logs(&self) -> usize {
        self.open_log_count
    }

    pub fn count_routes(&self, log_id: LogId) -> usize {
        self.logs.get(&log_id).map_or(0, |log| log.route_count)
    }

    pub fn count_unserved_routes(&self) -> usize {
        self.routes.count_entries() - self.served_route_count
    }

    /// Whether the cluster is past its start.
    pub fn is_mostly_served(&self) -> bool {
        self.served_route_count > self.count_unserved_routes()
    }

    /// The available hosts in which `group` is at home, ordered by site, then by id.
    pub fn get_home_hosts(&self, group: PlacementGroup) -> &[Arc<NodeRecord>] {
        let hosts = self.available_hosts.get_or_init(|| {
            let mut hosts: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for site in self.iter_sites() {
                let entries = self.iter_site_nodes(site).filter(|entry| entry.is_available_host());
                let site_hosts = Vec::from_iter(entries.map(|entry| entry.record.clone()));
                hosts.entry(PlacementGroup::DEFAULT).or_default().extend_from_slice(&site_hosts);
                hosts.entry(PlacementGroup::for_site(site.as_str())).or_default().extend(site_hosts);
            }
            hosts
        });
        hosts.get(&group).map_or(&[], Vec::as_slice)
    }

    /// The home hosts of `group` or, if there are none, all available hosts.
    pub fn get_candidate_hosts(&self, group: PlacementGroup) -> &[Arc<NodeRecord>] {
        match self.get_home_hosts(group) {
            [] => self.get_home_hosts(PlacementGroup::DEFAULT),
            hosts => hosts,
        }
    }

    /// The facts that another node needs to route `hash`.
    pub fn describe_route(&self, group: PlacementGroup, hash: u64) -> Vec<Fact> {
        let Some(table) = self.routes.get_group(group) else { return Vec::new() };
        let entry = table.get_entry(table.find_index(hash));
        let owner = self.get_owner(&entry).cloned().map(Fact::Node);
        owner.into_iter().chain(table.build_fact(entry).map(Fact::Route)).collect()
    }

    /// Visits facts from which an equal directory can be built.
    fn visit_facts(&self, mut visit: impl FnMut(Fact)) {
        for entry in &self.nodes {
            visit(Fact::Node(entry.record.clone()));
            if let Some(log_id) = entry.closed_log_id {
                visit(Fact::LogClosed { node_id: entry.record.node_id().clone(), log_id });
            }
        }
        for table in self.routes.iter_groups() {
            visit(Fact::Group { group: table.group(), root_count: table.root_count() });
            table.iter().filter_map(|entry| table.build_fact(entry)).map(Fact::Route).for_each(&mut visit);
        }
        for (topic, &version) in &self.versions {
            visit(Fact::Version { topic: topic.clone(), version });
        }
        self.failovers.iter().cloned().map(Fact::Failover).for_each(&mut visit);
        self.standby_lists.values().cloned().map(Fact::Standbys).for_each(&mut visit);
        self.slow_node_lists.values().cloned().map(Fact::SlowNodes).for_each(&mut visit);
        if self.pins.version > 0 {
            visit(Fact::Pins(self.pins.clone()));
        }
    }

    pub fn compute_digests(&self) -> Vec<u64> {
        let mut digests = vec![0; BUCKET_COUNT];
        self.visit_facts(|fact| digests[fact.get_bucket()] ^= fact.compute_digest());
        digests
    }

    pub fn collect_facts(&self, mut is_included: impl FnMut(&Fact) -> bool) -> Vec<Fact> {
        let mut facts = Vec::new();
        self.visit_facts(|fact| facts.extend(is_included(&fact).then_some(fact)));
        facts
    }
}
