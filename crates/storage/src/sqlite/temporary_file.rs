//! A file in the page cache, for sorts, statement journals, imports and exports.

use std::sync::Arc;

use pindb_protocol::page_delta::{Page, ZERO_PAGE, compute_page_checksum};
use pindb_protocol::{CommitFlags, PAGE_BYTES};

use super::{VirtualFile, split_at_pages};
use crate::cache::{Cache, Origin, PageTable};
use crate::error::{Result, StorageError};
use crate::{Database, Snapshot};

pub(crate) struct TemporaryFile {
    pages: Arc<PageTable>,
    size_bytes: u64,
    limit_bytes: u64,
    /// Has the unwritten pages below `base_page_count`.
    base: Option<Arc<Snapshot>>,
    base_page_count: u32,
}

impl TemporaryFile {
    pub fn new(cache: &Arc<Cache>) -> Self {
        let limit_bytes = cache.config.max_database_bytes;
        Self { pages: PageTable::new(cache), size_bytes: 0, limit_bytes, base: None, base_page_count: 0 }
    }

    /// Lets the file grow to the size of the largest export.
    pub fn with_export_limit(self) -> Self {
        Self { limit_bytes: self.pages.cache.config.get_export_limit_bytes(), ..self }
    }

    /// A copy of `base`, an unread snapshot, that holds only the pages which are written to it.
    pub fn copy_on_write(base: Arc<Snapshot>) -> Self {
        let (file, size_bytes) = (Self::new(base.get_cache()).with_export_limit(), base.get_size_bytes());
        Self { size_bytes, base_page_count: base.page_count, base: Some(base), ..file }
    }

    pub fn into_database(self) -> Result<Database> {
        let page_count = (self.size_bytes / PAGE_BYTES as u64) as u32;
        let is_unwritten = |page_index: &u32| !self.pages.contains_page(*page_index);
        for page_index in (self.base_page_count..page_count).filter(is_unwritten) {
            self.pages.write_pages(page_index, &[ZERO_PAGE], Origin::Local)?;
        }
        let mut checksum = self.pages.list_pages().iter().fold(0, |sum, (_, checksum)| sum ^ checksum);
        if let Some(base) = &self.base {
            base.visit_pages(|page_index, page| {
                if page_index < self.base_page_count && is_unwritten(&page_index) {
                    checksum ^= compute_page_checksum(page_index, page);
                }
            })?;
        }
        // An uploaded file may have been written without `secure_delete`.
        Ok(Database::new(
            self.pages,
            self.base.map(|base| base as _),
            page_count,
            checksum,
            CommitFlags::PURGE,
        ))
    }

    fn read_page(&self, page_index: u32, mut reader: impl FnMut(&Page)) -> Result<()> {
        match (self.pages.read_page(page_index, |page, _| reader(page))?, &self.base) {
            (Some(()), _) => {}
            (None, Some(base)) if page_index < self.base_page_count => reader(&base.peek_page(page_index)?),
            (None, _) => reader(&ZERO_PAGE),
        }
        Ok(())
    }
}

impl VirtualFile for TemporaryFile {
    fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn read(&mut self, offset: u64, output: &mut [u8]) -> Result<()> {
        for (page_index, page_range, output_range) in split_at_pages(offset, output.len()) {
            let output = &mut output[output_range];
            self.read_page(page_index, |page| output.copy_from_slice(&page[page_range.clone()]))?;
        }
        Ok(())
    }

    fn write(&mut self, offset: u64, input: &[u8]) -> Result<()> {
        let end = offset + input.len() as u64;
        if end > self.limit_bytes {
            return Err(StorageError::DatabaseTooLarge {
                limit_bytes: self.pages.cache.config.max_database_bytes,
            });
        }
        for (page_index, page_range, input_range) in split_at_pages(offset, input.len()) {
            let mut page = ZERO_PAGE;
            if page_range.len() < PAGE_BYTES {
                self.read_page(page_index, |old_page| page = *old_page)?;
            }
            page[page_range].copy_from_slice(&input[input_range]);
            self.pages.write_pages(page_index, std::slice::from_ref(&page), Origin::Local)?;
        }
        self.size_bytes = self.size_bytes.max(end);
        Ok(())
    }

    fn truncate(&mut self, size_bytes: u64) -> Result<()> {
        if size_bytes < self.size_bytes {
            let page_end = size_bytes.next_multiple_of(PAGE_BYTES as u64);
            self.write(size_bytes, &ZERO_PAGE[..(page_end.min(self.size_bytes) - size_bytes) as usize])?;
            let page_count = (page_end / PAGE_BYTES as u64) as u32;
            self.pages.truncate(page_count);
            self.base_page_count = self.base_page_count.min(page_count);
            self.size_bytes = size_bytes;
        }
        Ok(())
    }
}
