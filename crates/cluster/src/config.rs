//! The `cluster` section of a node's configuration.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterConfig {
    /// The number of hosts in the whole cluster at its first start. It sizes the default placement group.
    pub initial_hosts: usize,
    /// The number of hosts in this node's site at its first start. It sizes the site's placement group.
    pub initial_site_hosts: usize,
    /// The target number of partitions per host, in the default group and again in the site's group.
    pub group_partitions_per_host: usize,
    /// With fewer than `initial_hosts` hosts, partitions are first claimed after no node has joined for this
    /// long.
    pub startup_wait_ms: u64,
    /// The longest interval between two messages from a coordinator to one of its subscribers.
    pub heartbeat_ms: u64,
    /// The silence after which a node, a coordinator or a site counts as down. Failover does not wait for it.
    pub node_timeout_ms: u64,
    /// How long a node must be up before partitions and ensembles move to it without need.
    pub rebalance_delay_ms: u64,
    /// The interval between rounds of rebalancing, splitting and returning partitions to their home site.
    pub rebalance_interval_ms: u64,
    /// The call rate from which an entity is hot. Hot entities on one host are moved apart.
    pub hot_entity_calls_per_second: f64,
    /// A host whose cores are busier than this for `rebalance_delay_ms` moves partitions to less busy hosts, and sooner if
    /// they are nearly all busy. With 100 it never does, which suits nodes that share their cores.
    pub saturation_percent: u8,
    /// A node whose latency exceeds its distance by this much can count as slow, if its peers are four times as fast. With
    /// 0 no node does.
    pub slow_latency_ms: u64,
    /// The number of hosts over which the standbys of this host's partitions are spread. With 0, a successor reads
    /// all data from the object store after the failure.
    pub standby_hosts: usize,
    /// The longest time that a node spends on handing off its work, and then again on requests in progress, before it exits.
    pub shutdown_timeout_ms: u64,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            initial_hosts: 1,
            initial_site_hosts: 1,
            group_partitions_per_host: 16,
            startup_wait_ms: 3_000,
            heartbeat_ms: 500,
            node_timeout_ms: 2_000,
            rebalance_delay_ms: 10_000,
            rebalance_interval_ms: 2_000,
            hot_entity_calls_per_second: 2_000.0,
            saturation_percent: 75,
            slow_latency_ms: 100,
            standby_hosts: 8,
            shutdown_timeout_ms: 20_000,
        }
    }
}

impl ClusterConfig {
    pub(crate) fn get_heartbeat_interval(&self) -> Duration {
        Duration::from_millis(self.heartbeat_ms.max(1))
    }

    pub(crate) fn get_node_timeout(&self) -> Duration {
        Duration::from_millis(self.node_timeout_ms).max(2 * self.get_heartbeat_interval())
    }

    pub(crate) fn get_rebalance_delay(&self) -> Duration {
        Duration::from_millis(self.rebalance_delay_ms)
    }

    pub(crate) fn get_rebalance_interval(&self) -> Duration {
        Duration::from_millis(self.rebalance_interval_ms.max(1))
    }
}
