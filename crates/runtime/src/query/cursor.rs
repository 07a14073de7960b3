//! The part of the key space that a scan has yet to read.

use pindb_protocol::{EntityKey, PlacementGroup};
use serde::{Deserialize, Serialize};

/// Consecutive keys of one class in *scan order*: by hash, then by name. That is also the order of archived data.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ScanRange {
    pub group: PlacementGroup,
    pub first_hash: u64,
    /// The names with `first_hash` up to this one precede the range. No name is empty.
    pub after_name: String,
    pub last_hash: u64,
}

impl ScanRange {
    pub fn contains(&self, key: &EntityKey) -> bool {
        (self.first_hash..=self.last_hash).contains(&key.partition_hash())
            && (key.partition_hash() > self.first_hash || key.name() > self.after_name.as_str())
    }

    /// The part after `key`, which the range contains.
    pub fn start_after_key(&self, key: &EntityKey) -> Self {
        Self { first_hash: key.partition_hash(), after_name: key.name().into(), ..*self }
    }

    /// The part after `hash`, if there is one.
    pub fn start_after_hash(&self, hash: u64) -> Option<Self> {
        (hash < self.last_hash).then(|| Self { first_hash: hash + 1, after_name: String::new(), ..*self })
    }
}

/// The state from which any node can continue a scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanCursor {
    pub(super) ranges: Vec<ScanRange>,
    pub(super) group_count: usize,
    /// Of the columns that the scan has reported.
    pub(super) column_hash: Option<u64>,
    /// The entities that were read.
    pub entity_count: u64,
}

impl ScanCursor {
    /// The start of a scan of `groups`.
    pub fn new(groups: &[PlacementGroup]) -> Self {
        let create_range =
            |&group| ScanRange { group, first_hash: 0, after_name: String::new(), last_hash: u64::MAX };
        let ranges = groups.iter().map(create_range).collect();
        Self { ranges, group_count: groups.len(), column_hash: None, entity_count: 0 }
    }

    /// The fraction of the key space that was read.
    pub fn compute_progress(&self) -> f64 {
        let widths = self.ranges.iter().map(|range| range.last_hash.saturating_sub(range.first_hash) as f64);
        (1.0 - widths.sum::<f64>() / u64::MAX as f64 / self.group_count.max(1) as f64).max(0.0)
    }
}
