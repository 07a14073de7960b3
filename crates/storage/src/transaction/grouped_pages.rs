//! A transaction's part in a [`PageGroup`](crate::page_group::PageGroup): it reads the group's pages, and can join it.

use pindb_protocol::Mutation;
use pindb_protocol::page_delta::Page;

use super::Transaction;
use crate::cache::copy_to_frame;
use crate::database::DatabaseVersion;
use crate::error::Result;
use crate::layout::{Layout, PAGE_COUNT_OFFSET, SCHEMA_COOKIE_OFFSET, read_header_field};
use crate::page_group::WrittenPage;
use crate::pending_pages::MAX_SMALL_PAGES;
use crate::{Database, GroupableCommit};

const INITIAL_PAGE_CAPACITY: usize = 16;

impl Transaction {
    /// A transaction on the state after the open group, which has `layout`.
    pub fn after_group(database: Database, layout: Layout) -> Self {
        Self { follows_group: true, ..Self::new(database, layout, 0) }
    }

    /// Precedes the encoding of deltas, whose bases are the published pages.
    pub(super) fn leave_group(&mut self) -> Result<()> {
        if self.follows_group {
            (self.committed_checksum, self.follows_group) = (self.database.get_published_checksum()?, false);
        }
        Ok(())
    }

    /// Passes a page as it was before the transaction to `reader`, which must not use the database.
    pub(super) fn read_base_page<T>(&self, page_index: u32, mut reader: impl FnMut(&Page) -> T) -> Result<T> {
        if self.follows_group
            && !Mutation::ReadPastGroup.is_active()
            && let Some(page) =
                self.database.lock_state().group.as_ref().and_then(|group| group.get_page(page_index))
        {
            return Ok(reader(page));
        }
        self.database.read_page(page_index, |page, _| reader(page))
    }

    pub(super) fn begin_groupable_commit(&mut self) {
        if self.layout.file_page_count > 0
            && !self.layout.has_staged_pages()
            && self.get_cache().has_memory_for_commit()
        {
            self.groupable_pages = Some(Vec::with_capacity(INITIAL_PAGE_CAPACITY));
        }
    }

    /// Whether `page_index` may be one of the groupable pages.
    pub(super) fn may_be_groupable(&self, page_index: u32) -> bool {
        self.groupable_pages
            .as_ref()
            .and_then(|pages| pages.last())
            .is_some_and(|last| page_index <= last.page_index)
    }

    /// Returns whether the page has become one of the groupable pages.
    pub(super) fn try_copy_groupable_page(&mut self, file_page_index: u32, page: &Page) -> Result<bool> {
        let page_index = self.layout.file_start + file_page_index;
        let read_cookie = |page: &Page| read_header_field(page, SCHEMA_COOKIE_OFFSET);
        if self.groupable_pages.as_ref().is_none_or(|pages| pages.len() == MAX_SMALL_PAGES)
            || self.may_be_groupable(page_index)
            || file_page_index > self.file_page_count
            || (file_page_index == 0 && self.read_base_page(page_index, read_cookie)? != read_cookie(page))
        {
            return Ok(false);
        }
        let pages = self.groupable_pages.as_mut().expect("it was checked above");
        pages.push(WrittenPage { page_index, frame: copy_to_frame(page), base_checksum: None });
        Ok(true)
    }

    /// Converts the groupable pages, if there are any, to pending pages.
    pub(super) fn abandon_groupable_commit(&mut self) -> Result<()> {
        for WrittenPage { page_index, frame, .. } in self.groupable_pages.take().unwrap_or_default() {
            self.pending.write_page(self.database.get_cache(), page_index, &frame)?;
        }
        Ok(())
    }

    /// Follows SQLite's commit. Returns `None` if the transaction cannot join a group.
    pub fn describe_for_group(&self) -> Option<GroupableCommit> {
        let pages = self.groupable_pages.as_ref()?;
        let header = pages.first().filter(|page| page.page_index == self.layout.file_start);
        let header_page_count = header
            .map_or(self.layout.file_page_count, |page| read_header_field(&page.frame, PAGE_COUNT_OFFSET));
        (header_page_count == self.file_page_count).then(|| GroupableCommit {
            written_page_count: pages.len(),
            page_count: self.layout.file_start + self.file_page_count,
            flags: self.get_flags(),
        })
    }

    /// See [`Database::read_base_checksums`].
    pub fn read_base_checksums(&mut self) -> bool {
        self.groupable_pages.as_mut().is_some_and(|pages| self.database.read_base_checksums(pages))
    }

    /// See [`Database::add_to_group`].
    pub fn add_to_group(self) -> (DatabaseVersion, u64) {
        let (layout, flags) =
            (Layout { file_page_count: self.file_page_count, ..self.layout }, self.get_flags());
        self.database.add_to_group(self.groupable_pages.expect("the commit is groupable"), layout, flags)
    }
}
