//! A file in the page cache, for sorts, statement journals and imports.

use std::sync::Arc;

use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::ZERO_PAGE;

use super::{VirtualFile, split_at_pages};
use crate::Database;
use crate::cache::{Cache, Origin, PageTable};
use crate::error::{Result, StorageError};

pub(crate) struct TemporaryFile {
    pages: Arc<PageTable>,
    size_bytes: u64,
}

impl TemporaryFile {
    pub fn new(cache: &Arc<Cache>) -> Self {
        Self { pages: PageTable::new(cache), size_bytes: 0 }
    }

    pub fn into_database(self) -> Result<Database> {
        let page_count = (self.size_bytes / PAGE_BYTES as u64) as u32;
        for page_index in (0..page_count).filter(|&page_index| !self.pages.contains_page(page_index)) {
            self.pages.write_pages(page_index, &[ZERO_PAGE], Origin::Local)?;
        }
        let checksum = self.pages.list_pages().iter().fold(0, |sum, (_, checksum)| sum ^ checksum);
        Ok(Database::new(self.pages, None, page_count, checksum))
    }
}

impl VirtualFile for TemporaryFile {
    fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn read(&mut self, offset: u64, output: &mut [u8]) -> Result<()> {
        for (page_index, page_range, output_range) in split_at_pages(offset, output.len()) {
            let output = &mut output[output_range];
            if self
                .pages
                .read_page(page_index, |page, _| output.copy_from_slice(&page[page_range]))?
                .is_none()
            {
                output.fill(0);
            }
        }
        Ok(())
    }

    fn write(&mut self, offset: u64, input: &[u8]) -> Result<()> {
        let (end, limit_bytes) = (offset + input.len() as u64, self.pages.cache.config.max_database_bytes);
        if end > limit_bytes {
            return Err(StorageError::DatabaseTooLarge { limit_bytes });
        }
        for (page_index, page_range, input_range) in split_at_pages(offset, input.len()) {
            let mut page = ZERO_PAGE;
            if page_range.len() < PAGE_BYTES {
                self.pages.read_page(page_index, |old_page, _| page = *old_page)?;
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
            self.pages.truncate((page_end / PAGE_BYTES as u64) as u32);
            self.size_bytes = size_bytes;
        }
        Ok(())
    }
}
