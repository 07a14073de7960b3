//! Reads that say nothing about which pages will be read again.

use std::sync::Arc;

use pindb_protocol::page_delta::Page;

use super::PageTable;
use crate::error::Result;

impl PageTable {
    /// Like [`Self::read_page`], but a spilled page stays out of memory, and one in memory does not count as used.
    pub fn peek_page<T>(
        self: &Arc<Self>,
        page_index: u32,
        reader: impl FnOnce(&Page, u64) -> T,
    ) -> Result<Option<T>> {
        Ok(self.load_page(page_index)?.map(|(frame, checksum)| reader(&frame, checksum)))
    }
}
