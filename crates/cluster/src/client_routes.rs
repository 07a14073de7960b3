//! The routes that clients hold: the URLs of each partition's owner and standby.

use std::sync::Arc;

use pindb_protocol::{EntityKey, NodeId, PartitionId, PlacementGroup};

use crate::Cluster;
use crate::directory::Directory;
use crate::node_record::{NodeRecord, NodeState};
use crate::routing_table::RouteEntry;

/// The route of a hash range that ends where the next one starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientRoute {
    pub first_hash: u64,
    pub owner_url: Option<Arc<str>>,
    pub standby_url: Option<Arc<str>>,
}

fn find_standby<'a>(directory: &'a Directory, entry: &RouteEntry) -> Option<&'a Arc<NodeRecord>> {
    directory.find_standby(entry.log_id()?, entry.partition)
}

impl Cluster {
    /// The routes of `group` in hash order, from memory. There are none if this node does not know the group.
    pub fn list_client_routes(&self, group: PlacementGroup) -> Vec<ClientRoute> {
        let directory = self.membership.read_directory();
        let entries = directory.routes().get_group(group).into_iter().flat_map(|table| table.iter());
        entries
            .map(|entry| ClientRoute {
                first_hash: entry.partition.first_hash,
                owner_url: directory.get_owner(&entry).map(|owner| owner.url.clone()),
                standby_url: find_standby(&directory, &entry).map(|standby| standby.url.clone()),
            })
            .collect()
    }

    /// The URLs of the active hosts in this node's site, in the order of their ids.
    pub fn list_site_host_urls(&self) -> Vec<Arc<str>> {
        let directory = self.membership.read_directory();
        let active_nodes = directory.iter_nodes().filter(|entry| entry.get_state() == NodeState::Active);
        let mut hosts = Vec::from_iter(
            active_nodes
                .map(|entry| &entry.record)
                .filter(|record| record.is_host && record.site == self.membership.context.site),
        );
        hosts.sort_by_key(|record| record.node_id());
        hosts.into_iter().map(|record| record.url.clone()).collect()
    }

    /// The standby of a partition that this host owns.
    pub fn get_partition_standby(&self, partition: PartitionId) -> Option<NodeId> {
        let log_id = self.get_owned_log()?.log_id();
        Some(self.membership.read_directory().find_standby(log_id, partition)?.node_id().clone())
    }

    /// The id and the URL of the standby of the partition that contains `key`, from memory.
    pub fn get_standby(&self, key: &EntityKey) -> Option<(NodeId, Arc<str>)> {
        let directory = self.membership.read_directory();
        let entry = directory.routes().find_entry(key.placement_group(), key.partition_hash())?;
        find_standby(&directory, &entry).map(|standby| (standby.node_id().clone(), standby.url.clone()))
    }
}
