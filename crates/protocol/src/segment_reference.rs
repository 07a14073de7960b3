//! How a manifest names a segment.

use serde::{Deserialize, Serialize};

use crate::BatchIndex;

/// One immutable segment, which holds the batches `first_batch..=last_batch` of one log.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentReference {
    /// Random, so that no two uploads have the same object name.
    pub id: u64,
    pub first_batch: BatchIndex,
    pub last_batch: BatchIndex,
    pub object_bytes: u64,
    /// A reader starts with the bytes from this offset to the end of the object.
    pub index_offset: u64,
    /// 0 for an uploaded segment. A merged segment is one level above its inputs.
    pub merge_level: u8,
}
