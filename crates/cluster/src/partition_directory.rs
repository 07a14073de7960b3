//! The routing table, as the change feed uses it.

use pindb_archive::{ArchiveError, PartitionDirectory};
use pindb_protocol::{Epoch, LogId, PartitionId, PlacementGroup};

use crate::Cluster;
use crate::groups::load_groups;

impl Cluster {
    /// Makes [`PartitionDirectory::list_groups`] include every group that exists now.
    pub async fn load_all_groups(&self) -> Result<(), ArchiveError> {
        load_groups(self).await.map(drop)
    }
}

impl PartitionDirectory for Cluster {
    fn list_groups(&self) -> Vec<PlacementGroup> {
        self.membership.read_directory().routes().iter_groups().map(|table| table.group()).collect()
    }

    fn list_root_partitions(&self, group: PlacementGroup) -> Vec<PartitionId> {
        let directory = self.membership.read_directory();
        let Some(table) = directory.routes().get_group(group) else { return Vec::new() };
        let find_next = |root: &PartitionId| Some(table.find_root(root.last_hash.checked_add(1)?));
        std::iter::successors(Some(table.find_root(0)), find_next).collect()
    }

    fn get_latest_claim(&self, partition: PartitionId) -> Option<(Epoch, LogId)> {
        let entry =
            self.membership.read_directory().routes().find_entry(partition.group, partition.first_hash)?;
        Some((entry.epoch, entry.log_id().filter(|_| entry.partition == partition)?))
    }
}
