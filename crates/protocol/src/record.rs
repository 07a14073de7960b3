//! One commit of one entity.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{EntityKey, Epoch, PartitionId, Sequence};

/// The page size of every entity database.
pub const PAGE_BYTES: usize = 4096;

/// What is known about an entity after a commit without opening its database.
/// The default value describes an entity that was never written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntityMetadata {
    pub sequence: Sequence,
    /// The database size in pages. It is 0 after a deletion, which keeps `sequence` rising.
    pub page_count: u32,
    /// The rolling checksum: the XOR of the checksums of all pages.
    pub checksum: u64,
    /// Unix time of the entity's next alarm.
    pub alarm_time_ms: Option<u64>,
    /// The owner's Unix time at the commit. It never decreases within an entity.
    pub commit_time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogRecord {
    pub key: EntityKey,
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub metadata: EntityMetadata,
    /// Encoded byte-range page deltas against the previous sequence.
    pub deltas: Bytes,
}
