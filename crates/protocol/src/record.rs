//! One commit of one entity.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::page_delta::{Page, compute_page_checksum};
use crate::{EntityKey, Epoch, PartitionId, Sequence};

/// The page size of every entity database.
pub const PAGE_BYTES: usize = 4096;

/// The start of a page that marks a region outside the SQLite file. The last byte is the format version.
pub const MARKER_MAGIC: &[u8; 16] = b"pindb marker\0\0\0\x01";

/// The marker of a region whose other pages have the rolling checksum 0.
static EMPTY_MARKER_PAGE: Page = {
    let mut page = [0; PAGE_BYTES];
    page.split_at_mut(MARKER_MAGIC.len()).0.copy_from_slice(MARKER_MAGIC);
    page
};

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

impl EntityMetadata {
    /// Whether the entity has a database.
    pub fn exists(&self) -> bool {
        self.page_count > 0 && !self.has_only_staged_pages()
    }

    /// Whether all pages belong to an unfinished import, restore or fork to a name that has no database.
    ///
    /// Such a commit ends with a marker page, and is padded so that the checksums of all other pages cancel out.
    /// The rolling checksum then equals that of the marker alone.
    pub fn has_only_staged_pages(&self) -> bool {
        let marker_index = self.page_count.checked_sub(1);
        marker_index.is_some_and(|index| self.checksum == compute_page_checksum(index, &EMPTY_MARKER_PAGE))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogRecord {
    pub key: EntityKey,
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub metadata: EntityMetadata,
    /// Encoded byte-range page deltas against the previous sequence, after the commit's events if it has any.
    pub deltas: Bytes,
}
