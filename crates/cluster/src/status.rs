//! The cluster as operators see it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use pindb_protocol::{BatchIndex, CommitLog, LogId, NodeId, SiteId};
use serde::{Deserialize, Serialize};

use crate::fact::FailoverEvent;
use crate::messages::{GetLoad, GetStandbyStatus, Ping, RequestBody, send_request};
use crate::node_record::{NodeState, Role};
use crate::{Cluster, StandbyStatus};

const MAX_HOT_ENTITIES: usize = 10;
const CONCURRENT_LOAD_REQUESTS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub site: SiteId,
    pub roles: Vec<Role>,
    pub url: String,
    pub state: NodeState,
    pub is_coordinator: bool,
    /// The number of partitions that the node serves.
    pub partition_count: usize,
    /// The relays of the node's log.
    pub relays: Vec<NodeId>,
    /// The number of hosts that use the node as a relay.
    pub relayed_log_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostLoad {
    pub calls_per_second: f64,
    /// The busiest entities, in descending order.
    pub hot_entities: Vec<EntityLoad>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntityLoad {
    pub class: String,
    pub name: String,
    pub calls_per_second: f64,
}

impl Cluster {
    /// Recent failovers, newest first.
    pub fn list_failovers(&self) -> Vec<FailoverEvent> {
        let mut events: Vec<FailoverEvent> =
            self.membership.read_directory().iter_failovers().cloned().collect();
        // Of several reports about one log, the longest started nearest to the failure.
        events.sort_by_key(|event| (event.log.clone(), Reverse(event.duration_ms)));
        events.dedup_by(|event, previous| event.log == previous.log);
        events.sort_by_key(|event| Reverse(event.end_time_ms));
        events
    }

    /// The measured round trip from this node's site to each other site.
    pub fn get_site_round_trips(&self) -> BTreeMap<SiteId, Duration> {
        self.membership.read_directory().site_view().round_trips.clone()
    }

    /// This host's log, and the age of its oldest unarchived commit.
    pub fn get_archive_lag(&self) -> Option<(LogId, Duration)> {
        self.get_owned_log().map(|owned| (owned.log.log_id(), owned.log.get_archive_lag()))
    }

    /// Uploads this host's log until each commit that was appended before the call is archived. Returns the log and its
    /// archived index, or `None` if the host has no log or that has ended.
    pub async fn archive_appended_commits(&self) -> Option<(LogId, BatchIndex)> {
        let (owned, start_time) = (self.get_owned_log()?, tokio::time::Instant::now());
        loop {
            let archived_index = owned.log.archive_all().await.ok()?;
            // A commit that waits in the queue has no batch yet.
            if start_time.elapsed() >= owned.log.get_archive_lag() {
                return Some((owned.log.log_id(), archived_index));
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn count_partitions(&self) -> usize {
        self.membership.read_directory().routes().count_entries()
    }

    /// Includes the partitions of a host that is down while its log is still open, as in a blocked recovery.
    pub fn count_unowned_partitions(&self) -> usize {
        let directory = self.membership.read_directory();
        let down_nodes = directory.iter_nodes().filter(|entry| !entry.get_state().is_running());
        let open_logs = down_nodes.filter_map(|entry| entry.get_open_log());
        directory.count_unserved_routes()
            + open_logs.map(|log_id| directory.count_routes(log_id)).sum::<usize>()
    }

    /// This host's recent traffic.
    pub fn get_load(&self) -> HostLoad {
        let mut load = HostLoad::default();
        for partition in self.get_owned_log().into_iter().flat_map(|owned| owned.host.get_partition_loads()) {
            load.calls_per_second += partition.calls_per_second;
            load.hot_entities.extend(partition.hot_entities.iter().map(|(key, calls_per_second)| {
                EntityLoad {
                    class: key.class().into(),
                    name: key.name().into(),
                    calls_per_second: *calls_per_second,
                }
            }));
        }
        load.hot_entities.sort_by(|left, right| right.calls_per_second.total_cmp(&left.calls_per_second));
        load.hot_entities.truncate(MAX_HOT_ENTITIES);
        load
    }

    /// Asks every running host for its load. Hosts that do not answer are left out.
    pub async fn collect_loads(&self) -> BTreeMap<NodeId, HostLoad> {
        self.ask_hosts(GetLoad).await
    }

    /// Asks every running host about the standbys of its partitions. Hosts that do not answer are left out.
    pub async fn collect_standby_statuses(&self) -> BTreeMap<NodeId, StandbyStatus> {
        self.ask_hosts(GetStandbyStatus).await
    }

    /// Whether the node answers within twice the time that a running node needs.
    pub async fn ping_node(&self, node_id: &NodeId) -> bool {
        let timeout = 2 * self.membership.get_reply_timeout(node_id);
        send_request(&self.membership.context, node_id, Ping, timeout).await.is_ok()
    }

    async fn ask_hosts<R: RequestBody + Copy>(&self, request: R) -> BTreeMap<NodeId, R::Reply> {
        let membership = &self.membership;
        let nodes = self.list_nodes().into_iter();
        let hosts: Vec<NodeStatus> =
            nodes.filter(|node| node.state.is_running() && node.partition_count > 0).collect();
        let requests = futures::stream::iter(hosts).map(|host| async move {
            let timeout = membership.get_reply_timeout(&host.id);
            let reply = send_request(&membership.context, &host.id, request, timeout).await.ok()?;
            Some((host.id, reply))
        });
        requests.buffer_unordered(CONCURRENT_LOAD_REQUESTS).filter_map(std::future::ready).collect().await
    }

    /// Every node in the directory that was not removed, ordered by id.
    pub fn list_nodes(&self) -> Vec<NodeStatus> {
        // This node has no route for a partition that it has closed and not yet handed over.
        let held_count = self.get_owned_log().map_or(0, |owned| owned.list_held_partitions().len());
        let directory = self.membership.read_directory();
        let entries = directory.iter_nodes().filter(|entry| entry.get_state() != NodeState::Removed);
        let statuses = entries.map(|entry| {
            let record = &entry.record;
            let is_own_drain =
                record.node_id() == self.membership.node_id() && record.state == NodeState::Draining;
            let route_count = entry.get_open_log().map_or(0, |log_id| directory.count_routes(log_id));
            let roles = [record.is_host.then_some(Role::Host), record.is_relay.then_some(Role::Relay)];
            NodeStatus {
                id: record.node_id().clone(),
                site: record.site.clone(),
                roles: roles.into_iter().flatten().collect(),
                url: record.url.to_string(),
                state: entry.get_state(),
                is_coordinator: record.is_coordinator && entry.get_state().is_running(),
                partition_count: if is_own_drain { route_count.max(held_count) } else { route_count },
                relays: entry.get_open_log().map_or_else(Vec::new, |_| record.relays.clone()),
                relayed_log_count: directory.count_relayed_logs(record.node_id()),
            }
        });
        let mut statuses: Vec<NodeStatus> = statuses.collect();
        statuses.sort_by(|left, right| left.id.cmp(&right.id));
        statuses
    }
}

pub(crate) async fn update_gauges(cluster: Arc<Cluster>) {
    let membership = &cluster.membership;
    loop {
        let owned_count = cluster.get_owned_log().map_or(0, |owned| owned.list_served_partitions().len());
        let (absent_count, absent_sites) = cluster.summarize_absent_nodes();
        let (unreachable_site_count, down_count) = {
            let directory = membership.read_directory();
            let site_nodes = directory.iter_site_nodes(&membership.context.site);
            let down_count = site_nodes.filter(|entry| entry.get_state() == NodeState::Down).count();
            (directory.site_view().unreachable_sites.union(&absent_sites).count(), down_count + absent_count)
        };
        metrics::gauge!("pindb_cluster_owned_partitions").set(owned_count as f64);
        let StandbyStatus { ready_partition_count, lag_ms } = cluster.get_standby_status();
        metrics::gauge!("pindb_standby_ready_partitions").set(ready_partition_count as f64);
        metrics::gauge!("pindb_standby_lag_seconds").set(lag_ms as f64 / 1e3);
        metrics::gauge!("pindb_cluster_unowned_partitions").set(cluster.count_unowned_partitions() as f64);
        metrics::gauge!("pindb_cluster_unreachable_sites").set(unreachable_site_count as f64);
        metrics::gauge!("pindb_cluster_down_site_nodes").set(down_count as f64);
        metrics::gauge!("pindb_cluster_is_coordinator").set(u8::from(membership.get_coordinator().is_ok()));
        tokio::time::sleep(membership.config.get_node_timeout()).await;
    }
}
