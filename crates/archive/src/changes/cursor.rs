//! Shards, cursors and the encoding of cursors.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use pindb_protocol::partition_manifest::LogPosition;
use pindb_protocol::{BatchIndex, PartitionId, PlacementGroup};
use serde::{Deserialize, Serialize};

use super::PartitionDirectory;
use crate::error::{ArchiveError, Result};
use crate::format::frame::{decode_value, encode_value, get_content_bytes};
use crate::format::segment::Section;

const FORMAT_VERSION: u8 = 1;
/// Enough for about 400,000 partitions.
const MAX_UNCOMPRESSED_BYTES: usize = 8 << 20;
const INITIAL_BYTES_PER_CHANGE: u64 = 256;

/// One of `count` equal ranges of the key hashes in every placement group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    index: u32,
    pub(super) count: u32,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// The first and the last hash.
    pub(super) fn get_bounds(self) -> (u64, u64) {
        let get_start = |index: u32| (u128::from(index) << 64) / u128::from(self.count);
        (get_start(self.index) as u64, (get_start(self.index + 1) - 1) as u64)
    }

    pub(super) fn overlaps(self, partition: &PartitionId) -> bool {
        let (first_hash, last_hash) = self.get_bounds();
        partition.overlaps(&PartitionId { first_hash, last_hash, ..*partition })
    }
}

impl FromStr for Shard {
    type Err = ArchiveError;

    fn from_str(text: &str) -> Result<Self> {
        text.split_once('/')
            .and_then(|(index, count)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? }))
            .filter(|shard| shard.index < shard.count)
            .ok_or_else(|| {
                ArchiveError::Invalid(format!(
                    "shard must be INDEX/COUNT with INDEX below COUNT, such as 0/4, but is {text:?}"
                ))
            })
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

/// How far the feed has read one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    /// Every commit whose last fragment precedes this has been delivered.
    pub next: LogPosition,
    /// Present if a page ended inside the section that holds `next`.
    pub offset: Option<SectionOffset>,
    /// Where the retention window began, until a cursor that starts there reaches the end of the partition. A commit that
    /// began before it may have lost its first fragments, and is then left out.
    pub origin: Option<LogPosition>,
    /// The period in which a visit last read the partition's manifest.
    pub manifest_period: u8,
}

impl From<LogPosition> for Position {
    fn from(next: LogPosition) -> Self {
        Self { next, ..Self::default() }
    }
}

/// The first undelivered piece of a section. A merge copies a section unchanged, so the offset outlasts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SectionOffset {
    /// The section's first batch, last batch and size. A duplicate upload can replace it by a different section.
    identity: (BatchIndex, BatchIndex, u64),
    pub block_offset: u64,
    /// Counts each piece of the block once for each commit of its record.
    pub commit_index: usize,
}

impl SectionOffset {
    pub fn new(section: &Section, block_offset: u64, commit_index: usize) -> Self {
        let Section { header, blocks, .. } = section;
        let identity = (header.first_batch, header.last_batch, blocks.end.saturating_sub(blocks.start));
        Self { identity, block_offset, commit_index }
    }

    pub fn is_in_section(&self, section: &Section) -> bool {
        self.identity == Self::new(section, 0, 0).identity && self.block_offset < self.identity.2
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeCursor {
    pub(super) shard: Shard,
    /// The partitions that overlap `shard`. `None` stands for the oldest retained position.
    pub(super) positions: BTreeMap<PartitionId, Option<Position>>,
    /// Pages visit the partitions in a cycle. The next page begins with the first one from this group and hash on.
    pub(super) next_visit: (PlacementGroup, u64),
    /// The compressed log bytes for each change of the last page. They tell the next page how much to fetch.
    pub(super) bytes_per_change: u64,
}

/// Partitions are stored as differences from their predecessors. Those repeat, and so compress to almost nothing.
#[derive(Serialize, Deserialize)]
struct EncodedCursor {
    shard: Shard,
    next_visit: (PlacementGroup, u64),
    bytes_per_change: u64,
    partition_differences: Vec<[u64; 3]>,
    /// Boxed, so that a short input cannot cause a large allocation.
    positions: Vec<Option<Box<Position>>>,
}

const ZERO_PARTITION: PartitionId = PartitionId { group: PlacementGroup(0), first_hash: 0, last_hash: 0 };

impl ChangeCursor {
    pub(super) fn new(shard: Shard) -> Self {
        Self {
            shard,
            positions: BTreeMap::new(),
            next_visit: (PlacementGroup::DEFAULT, 0),
            bytes_per_change: INITIAL_BYTES_PER_CHANGE,
        }
    }

    pub(super) fn add_missing_groups(
        &mut self,
        directory: &dyn PartitionDirectory,
        position: Option<Position>,
    ) {
        for group in directory.list_groups() {
            let first_entry = self.positions.range(PartitionId { group, ..ZERO_PARTITION }..).next();
            if first_entry.is_none_or(|(partition, _)| partition.group != group) {
                let roots = directory.list_root_partitions(group).into_iter();
                self.positions
                    .extend(roots.filter(|root| self.shard.overlaps(root)).map(|root| (root, position)));
            }
        }
    }

    /// Restricts the cursor to `shard`, which must lie within its own.
    pub fn narrow_to_shard(&mut self, shard: Shard) -> Result<()> {
        let (own_bounds, bounds) = (self.shard.get_bounds(), shard.get_bounds());
        if bounds.0 < own_bounds.0 || own_bounds.1 < bounds.1 {
            let message = format!("shard {shard} is not a part of the cursor's shard {}", self.shard);
            return Err(ArchiveError::Invalid(message));
        }
        self.shard = shard;
        self.positions.retain(|partition, _| shard.overlaps(partition));
        Ok(())
    }

    pub fn encode(&self) -> Bytes {
        let differences = self.positions.keys().scan(ZERO_PARTITION, |previous, partition| {
            let previous = std::mem::replace(previous, *partition);
            Some([
                partition.group.0.wrapping_sub(previous.group.0),
                partition.first_hash.wrapping_sub(previous.last_hash),
                partition.last_hash.wrapping_sub(partition.first_hash),
            ])
        });
        let encoded = EncodedCursor {
            shard: self.shard,
            next_visit: self.next_visit,
            bytes_per_change: self.bytes_per_change,
            partition_differences: differences.collect(),
            positions: self.positions.values().map(|position| position.map(Box::new)).collect(),
        };
        encode_value(FORMAT_VERSION, &encoded)
    }

    /// Returns `None` unless `frame` is a result of [`Self::encode`].
    pub fn decode(frame: &[u8]) -> Option<Self> {
        get_content_bytes(frame).filter(|&byte_count| byte_count <= MAX_UNCOMPRESSED_BYTES)?;
        let EncodedCursor { shard, next_visit, bytes_per_change, partition_differences, positions } =
            decode_value(FORMAT_VERSION, frame).ok()?;
        let partitions = partition_differences.into_iter().scan(ZERO_PARTITION, |partition, differences| {
            partition.group.0 = partition.group.0.wrapping_add(differences[0]);
            partition.first_hash = partition.last_hash.wrapping_add(differences[1]);
            partition.last_hash = partition.first_hash.wrapping_add(differences[2]);
            Some(*partition)
        });
        let positions =
            partitions.zip(positions.iter().map(|position| position.as_deref().copied())).collect();
        (shard.index < shard.count).then_some(Self { shard, positions, next_visit, bytes_per_change })
    }
}

#[cfg(test)]
mod tests {
    use pindb_protocol::{Epoch, LogId};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// 2,400 hosts in 40 sites.
    struct Fleet;

    impl PartitionDirectory for Fleet {
        fn list_groups(&self) -> Vec<PlacementGroup> {
            let sites = (0..40).map(|index| PlacementGroup::for_site(&index.to_string()));
            sites.chain([PlacementGroup::DEFAULT]).collect()
        }

        fn list_root_partitions(&self, group: PlacementGroup) -> Vec<PartitionId> {
            let count = 16 * if group == PlacementGroup::DEFAULT { 2400 } else { 60 };
            let bounds = (0..count).map(|index| Shard { index, count }.get_bounds());
            bounds.map(|(first_hash, last_hash)| PartitionId { group, first_hash, last_hash }).collect()
        }

        fn get_latest_claim(&self, _: PartitionId) -> Option<(Epoch, LogId)> {
            None
        }
    }

    #[test]
    fn the_cursor_of_a_large_fleet_is_small_when_divided() {
        let (mut cursor, mut random) = (ChangeCursor::new(Shard::WHOLE), StdRng::seed_from_u64(0));
        cursor.add_missing_groups(&Fleet, None);
        for position in cursor.positions.values_mut() {
            // A log with 200 batches a second reaches this index after two months.
            let batch = BatchIndex(random.random_range(1..1 << 30));
            *position = Some(LogPosition { epoch: Epoch(random.random_range(1..20)), batch }.into());
        }
        for (shard, max_bytes) in [("0/1", 500_000), ("1/16", 32_000), ("9/128", 4500)] {
            cursor.narrow_to_shard(shard.parse().unwrap()).unwrap();
            let encoded = cursor.encode();
            println!("shard {shard}: {} partitions, {} bytes", cursor.positions.len(), encoded.len());
            assert!(encoded.len() <= max_bytes);
            assert!(ChangeCursor::decode(&encoded).as_ref() == Some(&cursor));
            assert_eq!(ChangeCursor::decode(&encoded[..encoded.len() - 1]), None);
        }
        assert!(cursor.narrow_to_shard("1/16".parse().unwrap()).is_err());
    }
}
