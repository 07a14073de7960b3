//! Commit metadata before protocol version 4, whose flags are implied by special alarms and checksums.
//!
//! New commits get this format only while the cluster has a node of version 3. The encoder also copies stored values.

use serde::Deserialize;

use super::{CommitFlags, EntityMetadata, MetadataFormat};
use crate::page_delta::{Page, compute_page_checksum};
use crate::{MARKER_MAGIC, PAGE_BYTES, Sequence};

/// The low bits of an encoded alarm, which hold any time of a JavaScript `Date`.
const ALARM_TIME_MASK: u64 = (1 << 53) - 1;
/// The high bits of an encoded alarm with `HAS_DURABLE_CALLS`. The low bits are the entity's own alarm, or 0 without one.
const DURABLE_CALLS_TAG: u64 = 0x5a5 << 53;
/// The encoded alarm with `HAS_DURABLE_CALLS` and `HAS_UNKNOWN_ALARM`.
const UNKNOWN_ALARM: u64 = 0;
/// The encoded alarm with `CREATES_KEY_STORE`.
const KEY_STORE_CREATION: u64 = u64::MAX;
/// These bits are all set in the checksum of a commit with `HAS_STAGED_PAGES`, and by chance in one of 4,096 others.
const STAGING_CHECKSUM_BITS: u64 = 0xfff;
/// A commit with `HAS_STAGED_PAGES` has more pages than this.
const STAGING_CHUNK_PAGES: u32 = 256;

/// The last page of a commit with `HAS_ONLY_STAGED_PAGES`. Padding cancels the checksums of all other pages, so the
/// commit's checksum is that of this page alone.
static EMPTY_MARKER_PAGE: Page = {
    let mut page = [0; PAGE_BYTES];
    page.split_at_mut(MARKER_MAGIC.len()).0.copy_from_slice(MARKER_MAGIC);
    page
};

/// Whether `checksum` implies `HAS_STAGED_PAGES` in a database of more than one chunk.
pub fn has_staging_bits(checksum: u64) -> bool {
    checksum & STAGING_CHECKSUM_BITS == STAGING_CHECKSUM_BITS
}

/// Version 0.2.0 staged whole chunks and a marker, and left no sign of that in the metadata. So this is the index of
/// the page that tells such a commit from a database of the same size.
pub fn find_possible_marker_index(metadata: &EntityMetadata) -> Option<u32> {
    let EntityMetadata { format, page_count, .. } = *metadata;
    (format == MetadataFormat::V1
        && page_count > STAGING_CHUNK_PAGES
        && page_count % STAGING_CHUNK_PAGES == 1)
        .then(|| page_count - 1)
}

/// Whether `page` is the commit's last one, and a marker whose region has all other pages. Then there is no database.
pub fn is_marker_of_all_pages(metadata: &EntityMetadata, page: &Page) -> bool {
    // The field before the region's checksum has 4 bytes.
    let region_checksum = page.strip_prefix(MARKER_MAGIC).and_then(|fields| fields[4..].first_chunk());
    region_checksum.is_some_and(|checksum| {
        u64::from_be_bytes(*checksum) ^ compute_page_checksum(metadata.page_count - 1, page)
            == metadata.checksum
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Format1Metadata {
    pub sequence: Sequence,
    pub page_count: u32,
    pub checksum: u64,
    pub alarm_time_ms: Option<u64>,
    pub commit_time_ms: u64,
}

impl From<Format1Metadata> for EntityMetadata {
    fn from(stored: Format1Metadata) -> Self {
        let Format1Metadata { sequence, page_count, checksum, alarm_time_ms, commit_time_ms } = stored;
        let (mut flags, alarm_time_ms) = match alarm_time_ms {
            Some(UNKNOWN_ALARM) => (CommitFlags::HAS_DURABLE_CALLS | CommitFlags::HAS_UNKNOWN_ALARM, None),
            // The time stays, since an entity's alarm can have this value too.
            Some(KEY_STORE_CREATION) => (CommitFlags::CREATES_KEY_STORE, alarm_time_ms),
            Some(encoded) if encoded & !ALARM_TIME_MASK == DURABLE_CALLS_TAG => (
                CommitFlags::HAS_DURABLE_CALLS,
                Some(encoded & ALARM_TIME_MASK).filter(|time_ms| *time_ms > 0),
            ),
            _ => (CommitFlags::empty(), alarm_time_ms),
        };
        flags.set(CommitFlags::PURGE, page_count > 0);
        if page_count > 0 && checksum == compute_page_checksum(page_count - 1, &EMPTY_MARKER_PAGE) {
            flags |= CommitFlags::HAS_ONLY_STAGED_PAGES;
        } else if page_count > STAGING_CHUNK_PAGES && has_staging_bits(checksum) {
            flags |= CommitFlags::HAS_STAGED_PAGES;
        }
        Self {
            sequence,
            merged_count: 0,
            page_count,
            checksum,
            alarm_time_ms,
            message_time_ms: None,
            commit_time_ms,
            flags,
            format: MetadataFormat::V1,
        }
    }
}

impl From<EntityMetadata> for Format1Metadata {
    fn from(metadata: EntityMetadata) -> Self {
        let EntityMetadata { sequence, page_count, checksum, commit_time_ms, flags, .. } = metadata;
        assert_eq!(
            metadata.merged_count, 0,
            "format 1 cannot hold the range that ends at sequence {sequence}"
        );
        let alarm_time_ms = if flags.contains(CommitFlags::CREATES_KEY_STORE) {
            Some(KEY_STORE_CREATION)
        } else if flags.contains(CommitFlags::HAS_DURABLE_CALLS) {
            match metadata.get_known_alarm().map(Option::unwrap_or_default) {
                Some(time_ms @ ..=ALARM_TIME_MASK) => Some(DURABLE_CALLS_TAG | time_ms),
                _ => Some(UNKNOWN_ALARM),
            }
        } else {
            metadata.alarm_time_ms.map(|time_ms| match time_ms & !ALARM_TIME_MASK {
                // Such a time is 400 million years ahead.
                DURABLE_CALLS_TAG => DURABLE_CALLS_TAG + ALARM_TIME_MASK + 1,
                _ => time_ms,
            })
        };
        Self { sequence, page_count, checksum, alarm_time_ms, commit_time_ms }
    }
}
