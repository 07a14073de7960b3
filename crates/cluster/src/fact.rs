//! The units in which the directory is replicated.
//!
//! Applying facts is idempotent and does not depend on their order. No fact is an authority: a stale one costs
//! a forward or a manifest read.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use pindb_protocol::{EntityKey, Epoch, LogId, NodeId, PartitionId, PlacementGroup, SiteId};
use serde::{Deserialize, Serialize};

use crate::node_record::NodeRecord;
use crate::placement::successors::Assignment;
use crate::slow_nodes::SlowNodeList;

/// Two directories are compared by one digest per bucket of facts.
pub(crate) const BUCKET_COUNT: usize = 512;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Fact {
    Node(Arc<NodeRecord>),
    LogClosed { node_id: NodeId, log_id: LogId },
    Group { group: PlacementGroup, root_count: u32 },
    Route(RouteFact),
    Version { topic: String, version: u64 },
    Pins(Arc<PinList>),
    Failover(Arc<FailoverEvent>),
    Standbys(Arc<StandbyList>),
    SlowNodes(Arc<SlowNodeList>),
}

/// The standbys of the partitions on one host's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StandbyList {
    pub owner: NodeId,
    /// The owner's incarnation, and a number that rises with each of its lists.
    pub version: (u64, u64),
    pub log_id: LogId,
    pub standbys: Assignment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RouteFact {
    pub partition: PartitionId,
    /// The number of partitions that the group was created with, so that a route can precede its group.
    pub root_count: u32,
    pub epoch: Epoch,
    /// The owner's log, or `None` if the partition is released.
    pub log_id: Option<LogId>,
}

/// A completed takeover of a failed host's partitions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FailoverEvent {
    /// Unix time at which the last partition had a new owner.
    pub end_time_ms: u64,
    /// The time from the first suspicion to `end_time_ms`.
    pub duration_ms: u64,
    pub host: NodeId,
    /// The closed log, in hexadecimal.
    pub log: String,
    pub partition_count: usize,
}

/// Where an operator pinned an entity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PinTarget {
    Node(NodeId),
    Site(SiteId),
}

impl PinTarget {
    pub(crate) fn matches(&self, record: &NodeRecord) -> bool {
        match self {
            Self::Node(node_id) => node_id == record.node_id(),
            Self::Site(site) => *site == record.site,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PinList {
    pub version: u64,
    pub pins: Vec<(EntityKey, PinTarget)>,
}

impl PinList {
    pub fn find_pin(&self, partition: &PartitionId) -> Option<&(EntityKey, PinTarget)> {
        self.pins.iter().find(|(key, _)| partition.contains(key))
    }
}

impl Fact {
    /// All versions of one fact are in the same bucket.
    pub fn get_bucket(&self) -> usize {
        let hash = match self {
            Self::Node(record) => compute_hash(record.node_id()),
            Self::LogClosed { node_id, .. } => compute_hash(node_id),
            Self::Route(route) => compute_hash((route.partition.group, route.partition.first_hash)),
            Self::Group { .. } | Self::Version { .. } | Self::Pins(_) => 0,
            Self::Failover(_) => 1,
            Self::Standbys(list) => compute_hash(&list.owner),
            Self::SlowNodes(list) => compute_hash(&list.observer),
        };
        (hash % BUCKET_COUNT as u64) as usize
    }

    pub fn compute_digest(&self) -> u64 {
        match self {
            Self::Node(record) => compute_hash((0, record.node_id(), record.get_precedence())),
            Self::LogClosed { log_id, .. } => compute_hash((1, log_id)),
            Self::Group { group, .. } => compute_hash((2, group)),
            Self::Route(route) => compute_hash((3, route.partition, route.epoch, route.log_id)),
            Self::Version { topic, version } => compute_hash((4, topic, version)),
            Self::Pins(list) => compute_hash((5, list.version)),
            Self::Failover(event) => compute_hash((6, event)),
            Self::Standbys(list) => compute_hash((7, &list.owner, list.version)),
            Self::SlowNodes(list) => compute_hash((8, &list.observer, list.version)),
        }
    }
}

/// A hash that is equal on all nodes of one build. Builds that disagree only exchange more facts than needed.
pub(crate) fn compute_hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}
