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

/// The low bits of an encoded alarm, which hold any time of a JavaScript `Date`.
const ALARM_TIME_MASK: u64 = (1 << 53) - 1;
/// The high bits of an alarm that stands for unfinished durable calls. The low bits are then the time of the entity's own
/// alarm, or 0 without one. Only `ProtocolVersion::V3` and later can read it.
const DURABLE_CALLS_TAG: u64 = 0x5a5 << 53;

/// What is known about an entity after a commit without opening its database.
/// The default value describes an entity that was never written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntityMetadata {
    pub sequence: Sequence,
    /// The database size in pages. It is 0 after a deletion, which keeps `sequence` rising.
    pub page_count: u32,
    /// The rolling checksum: the XOR of the checksums of all pages.
    pub checksum: u64,
    /// Unix time of the entity's next alarm, a result of [`Self::encode_alarm`], or [`Self::FIRST_KEY_STORE_COMMIT`].
    pub alarm_time_ms: Option<u64>,
    /// The owner's Unix time at the commit. It never decreases within an entity.
    pub commit_time_ms: u64,
}

impl EntityMetadata {
    /// The `alarm_time_ms` of a commit that gives an empty key store its first pages. A key store has no alarm.
    pub const FIRST_KEY_STORE_COMMIT: Option<u64> = Some(u64::MAX);

    /// Whether this commit of `key` deletes the pages of a key store.
    pub fn clears_key_store(&self, key: &EntityKey) -> bool {
        key.is_key_store() && self.page_count == 0
    }

    /// Whether this commit of `key` needs none of its predecessors. The archive forgets a cleared key store, so such a
    /// commit may follow any lower sequence (journal/key-stores.md).
    pub fn resets_key_store(&self, key: &EntityKey) -> bool {
        self.clears_key_store(key) || key.is_key_store() && self.alarm_time_ms == Self::FIRST_KEY_STORE_COMMIT
    }

    /// Whether this commit of `key` can be applied to the state at sequence `previous`.
    pub fn can_follow(&self, key: &EntityKey, previous: Sequence) -> bool {
        self.sequence == previous.next() || self.sequence > previous && self.resets_key_store(key)
    }

    /// Whether the entity has a database.
    pub fn exists(&self) -> bool {
        self.page_count > 0 && !self.has_only_staged_pages()
    }

    /// Returns `alarm_time_ms` for an entity that its owner must run at `due_time_ms`. The time 0 stands for unfinished
    /// durable calls, and `own_alarm` is then the entity's own alarm, if that is known.
    pub fn encode_alarm(due_time_ms: u64, own_alarm: Option<Option<u64>>) -> u64 {
        match (due_time_ms, own_alarm.map(Option::unwrap_or_default)) {
            (0, Some(time_ms @ ..=ALARM_TIME_MASK)) => DURABLE_CALLS_TAG | time_ms,
            // Such a time is 400 million years ahead.
            _ if due_time_ms & !ALARM_TIME_MASK == DURABLE_CALLS_TAG => {
                DURABLE_CALLS_TAG + ALARM_TIME_MASK + 1
            }
            _ => due_time_ms,
        }
    }

    /// The argument `own_alarm` of [`Self::encode_alarm`], if it was encoded.
    pub fn decode_own_alarm(&self) -> Option<Option<u64>> {
        let encoded = self.alarm_time_ms.filter(|encoded| encoded & !ALARM_TIME_MASK == DURABLE_CALLS_TAG)?;
        Some(Some(encoded & ALARM_TIME_MASK).filter(|time_ms| *time_ms > 0))
    }

    /// The argument `due_time_ms` of [`Self::encode_alarm`].
    pub fn decode_due_time_ms(&self) -> Option<u64> {
        self.decode_own_alarm().map_or(self.alarm_time_ms, |_| Some(0))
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
