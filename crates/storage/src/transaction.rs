//! The database file as one SQLite transaction sees it: pending pages over committed pages.

use bytes::Bytes;
use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::{DeltaBuilder, Page, ZERO_PAGE};

use crate::Database;
use crate::cache::convert_to_bytes;
use crate::error::{Result, StorageError};
use crate::layout::{Layout, PAGE_COUNT_OFFSET, SCHEMA_COOKIE_OFFSET, read_header_field};
use crate::pending_pages::PendingPages;
use crate::sqlite::{VirtualFile, split_at_pages};

/// The storage fields of a commit's log record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PreparedCommit {
    pub deltas: Bytes,
    pub page_count: u32,
    pub checksum: u64,
}

/// What `Database::publish` needs.
pub(crate) struct StagedCommit {
    pub pages: PendingPages,
    pub page_count: u32,
    pub checksum: u64,
    /// `None` makes the next session read the layout from the pages.
    pub layout: Option<Layout>,
    pub changes_schema: bool,
}

pub(crate) struct Transaction {
    database: Database,
    layout: Layout,
    committed_checksum: u64,
    pending: PendingPages,
    file_page_count: u32,
}

impl Transaction {
    pub fn new(database: Database, layout: Layout, committed_checksum: u64) -> Self {
        let file_page_count = layout.file_page_count;
        Self { database, layout, committed_checksum, pending: PendingPages::default(), file_page_count }
    }

    /// `file_page_index` counts from the start of the SQLite file.
    pub fn read_committed_page(&self, file_page_index: u32, output: &mut [u8]) -> Result<()> {
        self.database
            .read_page(self.layout.file_start + file_page_index, |page, _| output.copy_from_slice(page))
    }

    /// SQLite writes the header page even if a pragma sets the value that it already has.
    fn is_unchanged_header_page(&self, page: &Page) -> Result<bool> {
        if self.layout.file_page_count == 0 || self.pending.contains_page(self.layout.file_start) {
            return Ok(false);
        }
        self.database.read_page(self.layout.file_start, |committed, _| page == committed)
    }

    /// Computes the deltas, after SQLite has committed. Returns `None` if it wrote nothing.
    pub fn stage_commit(mut self) -> Result<Option<(PreparedCommit, StagedCommit)>> {
        let cache = self.database.get_cache();
        // The commit drops any tail that an unfinished replacement left.
        let mut checksum = self.committed_checksum ^ self.layout.tail_checksum;
        let layout = Layout { file_page_count: self.file_page_count, tail_checksum: 0, ..self.layout };
        let (old_end, page_count) = (self.layout.get_file_end(), layout.get_file_end());
        // SQLite writes neither its lock-byte page nor a new page that it has freed again.
        for page_index in old_end..page_count {
            if !self.pending.contains_page(page_index) {
                self.pending.write_page(cache, page_index, &ZERO_PAGE)?;
            }
        }

        let snapshots = self.database.list_snapshots();
        let large_page_count = self.pending.count_large_pages();
        let _permit = large_page_count.map(|count| cache.acquire_staging_permit(count));
        // New pages are mostly logged whole, and a large buffer that grows leaves copies of itself behind.
        let new_bytes = large_page_count.map_or(0, |_| convert_to_bytes(page_count - old_end));
        let new_bytes = new_bytes.min(cache.config.max_commit_bytes) as usize;
        let mut builder = DeltaBuilder::with_capacity(1024 + new_bytes + new_bytes / 64);
        let mut changes_schema = self.layout.file_page_count == 0;
        let mut header_page_count = self.layout.file_page_count;
        self.pending.visit_pages(|page_index, page_checksum, page| {
            checksum ^= page_checksum;
            if page_index == layout.file_start {
                header_page_count = read_header_field(page, PAGE_COUNT_OFFSET);
            }
            if page_index >= old_end {
                builder.add_checksummed_page(page_index, None, page, page_checksum);
            } else {
                snapshots.iter().for_each(|snapshot| snapshot.preserve_page(&self.database, page_index));
                self.database.read_page(page_index, |old_page, old_checksum| {
                    checksum ^= old_checksum;
                    // `secure_delete` zeroes each freed page, which a delta without a base encodes in 14 bytes.
                    let is_erased = page_checksum == 0 && old_checksum != 0;
                    builder.add_checksummed_page(
                        page_index,
                        (!is_erased).then_some(old_page),
                        page,
                        page_checksum,
                    );
                    changes_schema |= page_index == layout.file_start
                        && read_header_field(old_page, SCHEMA_COOKIE_OFFSET)
                            != read_header_field(page, SCHEMA_COOKIE_OFFSET);
                })?;
            }
            let limit_bytes = cache.config.max_commit_bytes;
            if builder.get_encoded_bytes() as u64 > limit_bytes {
                return Err(StorageError::CommitTooLarge { limit_bytes });
            }
            Ok(())
        })?;
        if builder.get_encoded_bytes() == 0 {
            return Ok(None);
        }
        if header_page_count != layout.file_page_count {
            return Err(StorageError::InvalidState(
                "the size in the file header differs from the file's size",
            ));
        }
        let staged =
            StagedCommit { pages: self.pending, page_count, checksum, layout: Some(layout), changes_schema };
        Ok(Some((PreparedCommit { deltas: builder.finish(), page_count, checksum }, staged)))
    }
}

impl VirtualFile for Transaction {
    fn get_size_bytes(&self) -> u64 {
        convert_to_bytes(self.file_page_count)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<()> {
        for (file_page_index, page_range, output_range) in split_at_pages(offset, output.len()) {
            let page_index = self.layout.file_start + file_page_index;
            let mut copy =
                |page: &Page, _| output[output_range.clone()].copy_from_slice(&page[page_range.clone()]);
            if self.pending.read_page(page_index, &mut copy)?.is_some() {
                continue;
            }
            if file_page_index < self.layout.file_page_count {
                self.database.read_page(page_index, copy)?;
            } else {
                copy(&ZERO_PAGE, 0);
            }
        }
        Ok(())
    }

    fn write(&mut self, offset: u64, input: &[u8]) -> Result<()> {
        let (Ok(page), 0) = (<&Page>::try_from(input), offset % PAGE_BYTES as u64) else {
            return Err(StorageError::InvalidState("SQLite wrote part of a page"));
        };
        if offset == 0 && self.is_unchanged_header_page(page)? {
            return Ok(());
        }
        let cache = self.database.get_cache();
        let limit_bytes = cache.config.max_database_bytes;
        if offset + PAGE_BYTES as u64 > limit_bytes.max(self.get_size_bytes()) {
            return Err(StorageError::DatabaseTooLarge { limit_bytes });
        }
        let file_page_index = (offset / PAGE_BYTES as u64) as u32;
        self.pending.write_page(cache, self.layout.file_start + file_page_index, page)?;
        self.file_page_count = self.file_page_count.max(file_page_index + 1);
        Ok(())
    }

    fn truncate(&mut self, size_bytes: u64) -> Result<()> {
        // Only a rollback truncates, since neither VACUUM nor auto-vacuum is available.
        if size_bytes < convert_to_bytes(self.layout.file_page_count) {
            return Err(StorageError::InvalidState("SQLite truncated committed pages"));
        }
        self.file_page_count = (size_bytes / PAGE_BYTES as u64) as u32;
        self.pending.truncate(self.layout.file_start + self.file_page_count);
        Ok(())
    }
}
