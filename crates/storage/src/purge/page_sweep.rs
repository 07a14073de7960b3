//! Zeroes the bytes of a live database that belong to no row, a few pages at a time.
//!
//! pindb's SQLite leaves such bytes of a b-tree page zero, but it can move what another build has left from a page ahead of
//! the sweep to one behind it. So each step first visits again the pages behind the sweep that have changed since the
//! previous step. That work is proportional to the application's own, so writes cannot keep a sweep from ending.

use std::collections::{BTreeMap, BTreeSet};

use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::{Page, ZERO_PAGE};

use crate::btree::{
    BtreePage, FIRST_TRUNK_OFFSET, FreelistTrunk, LINK_BYTES, OVERFLOW_PAYLOAD_BYTES, Payload,
    create_corruption_error, lower_dividers,
};
use crate::cache::convert_to_bytes;
use crate::error::Result;
use crate::layout::read_header_field;
use crate::sqlite::VirtualFile;
use crate::transaction::Transaction;

const MAX_READS_PER_STEP: u32 = 1024;
const MAX_CHANGED_BYTES_PER_STEP: usize = 128 << 10;
/// At least what a commit needs for a page beside its changed bytes.
const DELTA_OVERHEAD_BYTES: usize = 64;

/// All page indexes count from the start of the SQLite file.
#[derive(Clone, Default)]
pub(super) struct PageSweep {
    next_index: u32,
    /// The pages before `next_index` that have changed since their visit.
    changed_indexes: BTreeSet<u32>,
}

impl PageSweep {
    pub fn add_changed_pages(&mut self, page_indexes: impl Iterator<Item = u32>) {
        self.changed_indexes.extend(page_indexes.filter(|&page_index| page_index < self.next_index));
    }

    /// Returns the state after the step, or `None` if no page is left.
    pub fn run_step(mut self, transaction: &mut Transaction) -> Result<Option<Self>> {
        let page_count = (transaction.get_size_bytes() / PAGE_BYTES as u64) as u32;
        let mut editor = PageEditor { transaction, page_count, read_count: 0, changed_bytes: 0 };
        self.changed_indexes.retain(|&page_index| page_index < page_count);
        let new_indexes = self.next_index..page_count.min(self.next_index + MAX_READS_PER_STEP);
        let free_pages = editor.find_free_pages(|page_index| {
            new_indexes.contains(&page_index) || self.changed_indexes.contains(&page_index)
        })?;
        while editor.changed_bytes < MAX_CHANGED_BYTES_PER_STEP
            && let Some(page_index) = self.changed_indexes.pop_first()
        {
            editor.erase_page(page_index, free_pages.get(&page_index).copied())?;
        }
        editor.read_count = 0;
        while self.next_index < new_indexes.end
            && editor.changed_bytes < MAX_CHANGED_BYTES_PER_STEP
            && editor.read_count < MAX_READS_PER_STEP
        {
            editor.erase_page(self.next_index, free_pages.get(&self.next_index).copied())?;
            self.next_index += 1;
        }
        Ok((self.next_index < page_count || !self.changed_indexes.is_empty()).then_some(self))
    }
}

struct PageEditor<'a> {
    transaction: &'a mut Transaction,
    page_count: u32,
    read_count: u32,
    changed_bytes: usize,
}

impl PageEditor<'_> {
    fn read_page(&mut self, page_index: u32) -> Result<Page> {
        if page_index >= self.page_count {
            return Err(create_corruption_error(page_index.wrapping_add(1)));
        }
        let mut page = ZERO_PAGE;
        self.read_count += 1;
        self.transaction.get_cache().yield_during_bulk_work();
        self.transaction.read(convert_to_bytes(page_index), &mut page)?;
        Ok(page)
    }

    fn write_if_changed(&mut self, page_index: u32, old_page: &Page, page: &Page) -> Result<()> {
        if page == old_page {
            return Ok(());
        }
        let is_changed = |offset: &usize| page[*offset] != old_page[*offset];
        let [first_offset, last_offset] =
            [(0..PAGE_BYTES).find(is_changed), (0..PAGE_BYTES).rfind(is_changed)]
                .map(|offset| offset.expect("the pages differ"));
        self.changed_bytes += last_offset - first_offset + DELTA_OVERHEAD_BYTES;
        self.transaction.write(convert_to_bytes(page_index), page)
    }

    /// Returns the used bytes of each page of the freelist that `is_needed`.
    fn find_free_pages(&mut self, is_needed: impl Fn(u32) -> bool) -> Result<BTreeMap<u32, usize>> {
        let mut free_pages = BTreeMap::new();
        let mut trunk_page = read_header_field(&self.read_page(0)?, FIRST_TRUNK_OFFSET);
        // The bound ends the walk if trunk pages form a cycle.
        for _ in 0..self.page_count {
            let Some(trunk_index) = trunk_page.checked_sub(1) else { return Ok(free_pages) };
            let trunk = FreelistTrunk::parse(&self.read_page(trunk_index)?, trunk_page)?;
            let leaf_indexes = trunk.leaf_pages.iter().filter_map(|leaf_page| leaf_page.checked_sub(1));
            free_pages.extend(leaf_indexes.filter(|&index| is_needed(index)).map(|index| (index, 0)));
            free_pages.insert(trunk_index, trunk.used_bytes);
            trunk_page = trunk.next_trunk_page;
        }
        Err(create_corruption_error(trunk_page))
    }

    fn erase_suffix(&mut self, page_index: u32, used_bytes: usize) -> Result<()> {
        let old_page = self.read_page(page_index)?;
        let mut page = old_page;
        page[used_bytes..].fill(0);
        self.write_if_changed(page_index, &old_page, &page)
    }

    /// `free_page_bytes` is the page's entry in the result of [`Self::find_free_pages`].
    fn erase_page(&mut self, page_index: u32, free_page_bytes: Option<usize>) -> Result<()> {
        if let Some(used_bytes) = free_page_bytes {
            return self.erase_suffix(page_index, used_bytes);
        }
        let old_page = self.read_page(page_index)?;
        // An overflow page is erased together with the page that has its cell.
        let Some(btree) = BtreePage::parse(page_index, &old_page) else { return Ok(()) };
        let create_error = || create_corruption_error(page_index + 1);
        for payload in btree.list_payloads().ok_or_else(create_error)? {
            self.erase_last_overflow_page(&payload)?;
        }
        let mut page = old_page;
        for range in btree.list_unused_ranges().ok_or_else(create_error)? {
            page.get_mut(range).ok_or_else(create_error)?.fill(0);
        }
        lower_dividers(page_index, &mut page, |child_index| {
            Ok(BtreePage::parse(child_index, &self.read_page(child_index)?)
                .and_then(|child| child.read_last_entry()))
        })?;
        self.write_if_changed(page_index, &old_page, &page)
    }

    fn erase_last_overflow_page(&mut self, payload: &Payload) -> Result<()> {
        let last_bytes = payload.overflow_bytes % OVERFLOW_PAYLOAD_BYTES;
        if last_bytes == 0 {
            return Ok(());
        }
        let mut page_number = payload.first_overflow_page;
        for _ in 0..payload.overflow_bytes / OVERFLOW_PAYLOAD_BYTES {
            page_number = read_header_field(&self.read_page(page_number.wrapping_sub(1))?, 0);
        }
        self.erase_suffix(page_number.wrapping_sub(1), LINK_BYTES + last_bytes)
    }
}
