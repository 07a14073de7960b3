//! The owners of hashes, for requests that address a range of keys.

use std::sync::Arc;

use pindb_protocol::{NodeId, PartitionId, PlacementGroup};

use crate::Cluster;

impl Cluster {
    /// The partition that contains `hash`, and its owner if it has one. Both come from memory.
    pub fn find_hash_owner(&self, group: PlacementGroup, hash: u64) -> Option<(PartitionId, Option<NodeId>)> {
        let directory = self.membership.read_directory();
        let entry = directory.routes().find_entry(group, hash)?;
        Some((entry.partition, directory.get_owner(&entry).map(|owner| owner.node_id().clone())))
    }

    /// Looks in the background for a later owner of `hash` than [`Self::find_hash_owner`] names.
    pub fn refresh_hash_owner(self: &Arc<Self>, group: PlacementGroup, hash: u64) {
        let entry = self.membership.read_directory().routes().find_entry(group, hash);
        entry.into_iter().for_each(|entry| self.start_lookup(entry, hash));
    }
}
