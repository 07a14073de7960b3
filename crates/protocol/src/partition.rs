//! Placement groups and partitions.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::EntityKey;

/// The entities of one home site, or the default group that spans all sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PlacementGroup(pub u64);

impl PlacementGroup {
    pub const DEFAULT: Self = Self(0);

    pub fn for_site(site: &str) -> Self {
        Self(xxh3_64(site.as_bytes()).max(1))
    }
}

/// An inclusive range of key hashes in one placement group: the unit of ownership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId {
    pub group: PlacementGroup,
    pub first_hash: u64,
    pub last_hash: u64,
}

impl PartitionId {
    pub fn contains(&self, key: &EntityKey) -> bool {
        (self.first_hash..=self.last_hash).contains(&key.partition_hash())
            && key.placement_group() == self.group
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.group == other.group && self.first_hash <= other.last_hash && other.first_hash <= self.last_hash
    }
}

impl fmt::Display for PartitionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:016x}-{:016x}", self.group.0, self.first_hash, self.last_hash)
    }
}
