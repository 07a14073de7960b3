//! The database file as one SQLite transaction sees it: pending pages over committed pages.
//!
//! A small commit has no pending pages. Each page is encoded as SQLite writes it, and publishing applies the deltas to
//! the committed pages in place. If a write does not fit that pattern, the deltas so far become pending pages.
//! A small commit for a group only copies its pages, and falls back in the same way.

mod encoder;
mod grouped_pages;

use std::sync::Arc;

use bytes::Bytes;
use pindb_protocol::page_delta::{Page, ZERO_PAGE, compute_page_checksum, iterate_deltas};
use pindb_protocol::{CommitFlags, PAGE_BYTES};

use self::encoder::CommitEncoder;
use crate::Database;
use crate::cache::{Cache, PinnedTable, convert_to_bytes};
use crate::error::{Result, StorageError};
use crate::layout::{Layout, write_empty_head};
use crate::page_group::WrittenPage;
use crate::pending_pages::{MAX_SMALL_PAGES, PendingPages};
use crate::sqlite::{VirtualFile, split_at_pages};

const INITIAL_DELTA_CAPACITY_BYTES: usize = 1024;

/// The storage fields of a commit's log record.
/// The default value deletes the database.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PreparedCommit {
    pub deltas: Bytes,
    pub page_count: u32,
    pub checksum: u64,
    /// The flags that describe the pages.
    pub flags: CommitFlags,
}

pub(crate) enum StagedPages {
    Whole(PendingPages),
    Deltas(PinnedTable, Bytes),
}

impl StagedPages {
    pub fn list_page_indexes(&self) -> Vec<u32> {
        match self {
            Self::Whole(pages) => pages.list_page_indexes(),
            Self::Deltas(_, deltas) => iterate_deltas(deltas)
                .map(|delta| delta.expect("the commit's own deltas are valid").page_index)
                .collect(),
        }
    }
}

/// What `Database::publish` needs.
pub(crate) struct StagedCommit {
    pub pages: StagedPages,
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
    /// Present while SQLite writes a small commit. `pending` is then empty.
    small_commit: Option<(CommitEncoder, PinnedTable)>,
    /// Present while SQLite writes a small commit for a group, in ascending order. `pending` is then empty.
    groupable_pages: Option<Vec<WrittenPage>>,
    /// Whether the transaction has begun in a group, which may have been published since. `committed_checksum` is then
    /// unknown.
    follows_group: bool,
    file_page_count: u32,
    size_limit_bytes: u64,
    /// Whether the commit gets `CommitFlags::NEEDS_PURGE`.
    pub needs_purge: bool,
}

impl Transaction {
    pub fn new(database: Database, layout: Layout, committed_checksum: u64) -> Self {
        Self {
            size_limit_bytes: database.get_size_limit_bytes(),
            needs_purge: false,
            database,
            layout,
            committed_checksum,
            pending: PendingPages::default(),
            small_commit: None,
            groupable_pages: None,
            follows_group: false,
            file_page_count: layout.file_page_count,
        }
    }

    /// Lets the file grow to the size of the largest export.
    pub fn with_export_limit(self) -> Self {
        Self { size_limit_bytes: self.get_cache().config.get_export_limit_bytes(), ..self }
    }

    pub fn get_cache(&self) -> &Arc<Cache> {
        self.database.get_cache()
    }

    /// Called before SQLite writes the commit's pages.
    pub fn begin_commit(&mut self, is_for_group: bool) -> Result<()> {
        let is_unchanged = self.pending.is_empty() && self.file_page_count == self.layout.file_page_count;
        if !is_unchanged || self.layout.has_staged_head || self.database.has_snapshots() {
            return Ok(());
        }
        if is_for_group {
            self.begin_groupable_commit();
            return Ok(());
        }
        self.leave_group()?;
        let encoder = CommitEncoder::new(self.layout, self.committed_checksum, INITIAL_DELTA_CAPACITY_BYTES);
        self.small_commit = Some((encoder, PinnedTable::new(self.database.get_page_table())));
        Ok(())
    }

    /// Returns whether the page has become part of the small commit.
    fn try_encode_page(&mut self, file_page_index: u32, page: &Page) -> bool {
        let Some((encoder, table)) = &mut self.small_commit else { return false };
        let page_index = self.layout.file_start + file_page_index;
        if encoder.added_page_count == MAX_SMALL_PAGES || !encoder.builder.can_add_page(page_index) {
            return false;
        }
        let checksum = compute_page_checksum(page_index, page);
        if file_page_index < self.layout.file_page_count {
            return table.read_resident_page(page_index, |old_page, old_checksum| {
                encoder.add_page(page_index, Some((old_page, old_checksum)), page, checksum);
            });
        }
        let can_append =
            file_page_index == self.file_page_count && self.database.get_cache().has_memory_for_commit();
        if can_append {
            encoder.add_page(page_index, None, page, checksum);
        }
        can_append
    }

    /// Converts the deltas of the small commit, if there is one, to pending pages.
    #[cold]
    fn abandon_small_commit(&mut self) -> Result<()> {
        self.abandon_groupable_commit()?;
        let Some((encoder, _table)) = self.small_commit.take() else { return Ok(()) };
        iterate_deltas(&encoder.builder.finish()).try_for_each(|delta| {
            let (delta, mut page) = (delta.expect("the commit's own deltas are valid"), ZERO_PAGE);
            if !delta.has_zero_base {
                page = self.database.read_page(delta.page_index, |page, _| *page)?;
            }
            delta.apply_unverified(&mut page).expect("the commit's own deltas are valid");
            self.pending.write_page(self.database.get_cache(), delta.page_index, &page).map(drop)
        })
    }

    /// Whether `page_index` may have a delta in the small commit.
    fn may_be_encoded(&self, page_index: u32) -> bool {
        self.small_commit.as_ref().is_some_and(|(encoder, _)| !encoder.builder.can_add_page(page_index))
            || self.may_be_groupable(page_index)
    }

    /// `file_page_index` counts from the start of the SQLite file.
    pub fn read_committed_page(&self, file_page_index: u32, output: &mut [u8]) -> Result<()> {
        self.read_base_page(self.layout.file_start + file_page_index, |page| output.copy_from_slice(page))
    }

    /// SQLite writes the header page even if a pragma sets the value that it already has.
    fn is_unchanged_header_page(&self, page: &Page) -> Result<bool> {
        if self.layout.file_page_count == 0
            || self.pending.contains_page(self.layout.file_start)
            || self.may_be_encoded(self.layout.file_start)
        {
            return Ok(false);
        }
        self.read_base_page(self.layout.file_start, |committed| page == committed)
    }

    /// Computes the deltas, after SQLite has committed. Returns `None` if it wrote nothing.
    pub fn stage_commit(mut self) -> Result<Option<(PreparedCommit, StagedCommit)>> {
        self.leave_group()?;
        self.abandon_groupable_commit()?;
        if !self.pending.is_empty() {
            self.erase_staged_head()?;
        }
        let (encoder, table) = match self.small_commit.take() {
            Some((encoder, table)) => (encoder, Some(table)),
            None => (self.encode_pending_pages()?, None),
        };
        if encoder.builder.get_encoded_bytes() == 0 {
            return Ok(None);
        }
        self.finish_commit(encoder, table).map(Some)
    }

    /// Creates a commit that only erases the pages of an unfinished replacement.
    pub fn stage_cleanup(mut self) -> Result<(PreparedCommit, StagedCommit)> {
        self.erase_staged_head()?;
        let encoder = self.encode_pending_pages()?;
        self.finish_commit(encoder, None)
    }

    /// The staged pages may hold rows that this commit, or a later one, deletes from the file.
    fn erase_staged_head(&mut self) -> Result<()> {
        if self.layout.has_staged_head {
            let head_checksum =
                write_empty_head(&mut self.pending, self.database.get_cache(), self.layout.file_start)?;
            // The head's old pages are not read, so the encoder adds the new ones without a base.
            self.committed_checksum ^= self.layout.head_checksum;
            self.layout = Layout { head_checksum, has_staged_head: false, ..self.layout };
        }
        Ok(())
    }

    fn finish_commit(
        self,
        encoder: CommitEncoder,
        table: Option<PinnedTable>,
    ) -> Result<(PreparedCommit, StagedCommit)> {
        encoder.check_size(self.database.get_cache().config.max_commit_bytes)?;
        let CommitEncoder { builder, checksum, changes_schema, header_page_count, .. } = encoder;
        if header_page_count != self.file_page_count {
            return Err(StorageError::InvalidState(
                "the size in the file header differs from the file's size",
            ));
        }
        let layout = Layout { file_page_count: self.file_page_count, tail_checksum: 0, ..self.layout };
        let (deltas, page_count, flags) = (builder.finish(), layout.get_file_end(), self.get_flags());
        let pages = table
            .map_or(StagedPages::Whole(self.pending), |table| StagedPages::Deltas(table, deltas.clone()));
        let staged = StagedCommit { pages, page_count, checksum, layout: Some(layout), changes_schema };
        Ok((PreparedCommit { deltas, page_count, checksum, flags }, staged))
    }

    fn get_flags(&self) -> CommitFlags {
        if self.needs_purge { CommitFlags::NEEDS_PURGE } else { CommitFlags::empty() }
    }

    fn is_committed_page(&self, page_index: u32) -> bool {
        (self.layout.file_start..self.layout.get_file_end()).contains(&page_index)
    }

    fn encode_page(
        &self,
        encoder: &mut CommitEncoder,
        page_index: u32,
        page: &Page,
        checksum: u64,
    ) -> Result<()> {
        if !self.is_committed_page(page_index) {
            encoder.add_page(page_index, None, page, checksum);
            return Ok(());
        }
        self.database.read_page(page_index, |old_page, old_checksum| {
            encoder.add_page(page_index, Some((old_page, old_checksum)), page, checksum);
        })
    }

    #[inline(never)]
    fn encode_pending_pages(&mut self) -> Result<CommitEncoder> {
        let cache = self.database.get_cache();
        let (old_end, page_count) =
            (self.layout.get_file_end(), self.layout.file_start + self.file_page_count);
        // SQLite writes neither its lock-byte page nor a new page that it has freed again.
        for page_index in old_end..page_count {
            if !self.pending.contains_page(page_index) {
                self.pending.write_page(cache, page_index, &ZERO_PAGE)?;
            }
        }

        let snapshots = self.database.list_snapshots();
        let large_page_count = self.pending.count_large_pages();
        let _permit = large_page_count.map(|count| cache.acquire_staging_permit(count));
        // A large buffer that grows leaves copies of itself behind, whereas unused capacity takes no memory.
        let page_bytes =
            large_page_count.map_or(0, convert_to_bytes).min(cache.config.max_commit_bytes) as usize;
        let capacity_bytes = INITIAL_DELTA_CAPACITY_BYTES + page_bytes + page_bytes / 64;
        let mut encoder = CommitEncoder::new(self.layout, self.committed_checksum, capacity_bytes);
        self.pending.visit_pages(|page_index, checksum, page| {
            if self.is_committed_page(page_index) {
                snapshots.iter().for_each(|snapshot| snapshot.preserve_page(&self.database, page_index));
            }
            self.encode_page(&mut encoder, page_index, page, checksum)?;
            encoder.check_size(cache.config.max_commit_bytes)
        })?;
        encoder.builder.shrink_to_fit();
        Ok(encoder)
    }
}

impl VirtualFile for Transaction {
    fn get_size_bytes(&self) -> u64 {
        convert_to_bytes(self.file_page_count)
    }

    fn read(&mut self, offset: u64, output: &mut [u8]) -> Result<()> {
        for (file_page_index, page_range, output_range) in split_at_pages(offset, output.len()) {
            let page_index = self.layout.file_start + file_page_index;
            if self.may_be_encoded(page_index) {
                self.abandon_small_commit()?;
            }
            let mut copy =
                |page: &Page, _| output[output_range.clone()].copy_from_slice(&page[page_range.clone()]);
            if self.pending.read_page(page_index, &mut copy)?.is_some() {
                continue;
            }
            if file_page_index < self.layout.file_page_count {
                self.read_base_page(page_index, |page| copy(page, 0))?;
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
        let limit_bytes = self.size_limit_bytes;
        if offset + PAGE_BYTES as u64 > limit_bytes.max(self.get_size_bytes()) {
            return Err(StorageError::DatabaseTooLarge { limit_bytes });
        }
        let file_page_index = (offset / PAGE_BYTES as u64) as u32;
        if !self.try_copy_groupable_page(file_page_index, page)?
            && !self.try_encode_page(file_page_index, page)
        {
            self.abandon_small_commit()?;
            self.pending.write_page(
                self.database.get_cache(),
                self.layout.file_start + file_page_index,
                page,
            )?;
        }
        self.file_page_count = self.file_page_count.max(file_page_index + 1);
        Ok(())
    }

    fn truncate(&mut self, size_bytes: u64) -> Result<()> {
        // Only a rollback truncates, since neither VACUUM nor auto-vacuum is available.
        if size_bytes < convert_to_bytes(self.layout.file_page_count) {
            return Err(StorageError::InvalidState("SQLite truncated committed pages"));
        }
        self.abandon_small_commit()?;
        self.file_page_count = (size_bytes / PAGE_BYTES as u64) as u32;
        self.pending.truncate(self.layout.file_start + self.file_page_count);
        Ok(())
    }
}
