//! Turns the pages of a SQLite commit into deltas and a rolling checksum.

use pindb_protocol::page_delta::{DeltaBuilder, Page};

use crate::error::{Result, StorageError};
use crate::layout::{Layout, PAGE_COUNT_OFFSET, SCHEMA_COOKIE_OFFSET, read_header_field};

pub(super) struct CommitEncoder {
    pub builder: DeltaBuilder,
    /// The rolling checksum of the database with the pages that have been added.
    pub checksum: u64,
    pub changes_schema: bool,
    /// The size that the file's header states.
    pub header_page_count: u32,
    pub added_page_count: usize,
    header_page_index: u32,
}

impl CommitEncoder {
    pub fn new(layout: Layout, committed_checksum: u64, capacity_bytes: usize) -> Self {
        Self {
            builder: DeltaBuilder::with_capacity(capacity_bytes),
            // The commit drops any tail that an unfinished replacement left.
            checksum: committed_checksum ^ layout.tail_checksum,
            changes_schema: layout.file_page_count == 0,
            header_page_count: layout.file_page_count,
            added_page_count: 0,
            header_page_index: layout.file_start,
        }
    }

    pub fn check_size(&self, limit_bytes: u64) -> Result<()> {
        if self.builder.get_encoded_bytes() as u64 > limit_bytes {
            return Err(StorageError::CommitTooLarge { limit_bytes });
        }
        Ok(())
    }

    /// `base` is the committed page with its checksum, or `None` for a page outside the committed file.
    pub fn add_page(&mut self, page_index: u32, base: Option<(&Page, u64)>, page: &Page, checksum: u64) {
        self.checksum ^= checksum ^ base.map_or(0, |(_, old_checksum)| old_checksum);
        self.added_page_count += 1;
        if page_index == self.header_page_index {
            let read_cookie = |page| read_header_field(page, SCHEMA_COOKIE_OFFSET);
            self.header_page_count = read_header_field(page, PAGE_COUNT_OFFSET);
            self.changes_schema |=
                base.is_some_and(|(old_page, _)| read_cookie(old_page) != read_cookie(page));
        }
        // `secure_delete` zeroes each freed page, which a delta without a base encodes in 14 bytes.
        let base = base.filter(|&(_, old_checksum)| checksum != 0 || old_checksum == 0);
        self.builder.add_checksummed_page(page_index, base.map(|(old_page, _)| old_page), page, checksum);
    }
}
