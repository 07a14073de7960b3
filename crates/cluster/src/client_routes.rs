//! The routes that clients hold: the URLs of each partition's owner and standby.

use std::sync::Arc;

use pindb_protocol::{EntityKey, PlacementGroup};

use crate::Cluster;
use crate::directory::Directory;
use crate::routing_table::RouteEntry;

/// The route of a hash range that ends where the next one starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientRoute {
    pub first_hash: u64,
    pub owner_url: Option<Arc<str>>,
    pub standby_url: Option<Arc<str>>,
}

/// The URL of the host that is the first choice to succeed the owner of `entry`. No partition has one yet.
fn find_standby_url(_directory: &Directory, _entry: &RouteEntry) -> Option<Arc<str>> {
    None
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
                standby_url: find_standby_url(&directory, &entry),
            })
            .collect()
    }

    /// The URL of the standby of the partition that contains `key`, from memory.
    pub fn get_standby_url(&self, key: &EntityKey) -> Option<Arc<str>> {
        let directory = self.membership.read_directory();
        let entry = directory.routes().find_entry(key.placement_group(), key.partition_hash())?;
        find_standby_url(&directory, &entry)
    }
}
