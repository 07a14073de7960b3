//! Zeroes the bytes of a SQLite file that belong to no row, and the `body` of each row of `_pindb_results`.
//!
//! The file is streamed, so the analysis reads ahead only as far as the next chunk needs, and never reads a page that
//! the snapshot has already returned. A page's number in the file format is its index plus 1.

use std::ops::Range;

use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::{Page, ZERO_PAGE};

use crate::Snapshot;
use crate::btree::{
    BtreePage, FIRST_TRUNK_OFFSET, FreelistTrunk, LINK_BYTES, LastEntry, OVERFLOW_PAYLOAD_BYTES, Payload,
    create_corruption_error, lower_dividers,
};
use crate::error::Result;
use crate::layout::read_header_field;

#[derive(Clone, Copy, PartialEq, Eq)]
enum PageUse {
    Unscanned,
    /// An overflow page whose cell has not been found yet.
    Overflow {
        next_page: u32,
    },
    /// An all-zero page, such as the lock-byte page.
    Empty,
    Btree,
    ResultsLeaf,
    /// A freelist or overflow page.
    Prefix {
        used_bytes: u16,
    },
}

pub(super) struct PageEraser {
    page_uses: Vec<PageUse>,
    scanned_count: u32,
    /// One element for each scanned page, since the snapshot may have returned a child before its parent.
    last_entries: Vec<Option<LastEntry>>,
}

impl PageEraser {
    pub fn new(snapshot: &Snapshot, results_root_page: Option<u32>) -> Result<Self> {
        let mut eraser = Self {
            page_uses: vec![PageUse::Unscanned; snapshot.page_count as usize],
            scanned_count: 0,
            last_entries: Vec::new(),
        };
        if snapshot.page_count > 0 {
            eraser.mark_freelist(snapshot)?;
        }
        if let Some(root_page) = results_root_page {
            eraser.mark_results_table(snapshot, root_page)?;
        }
        Ok(eraser)
    }

    /// Records the use of a page that no other pointer has led to, and returns what was known of it before.
    fn mark_page(&mut self, page_number: u32, page_use: PageUse) -> Result<PageUse> {
        match self.page_uses.get_mut((page_number as usize).wrapping_sub(1)) {
            Some(current @ (PageUse::Unscanned | PageUse::Overflow { .. } | PageUse::Empty)) => {
                Ok(std::mem::replace(current, page_use))
            }
            _ => Err(create_corruption_error(page_number)),
        }
    }

    fn mark_freelist(&mut self, snapshot: &Snapshot) -> Result<()> {
        let mut trunk_page = read_header_field(&snapshot.peek_page(0)?, FIRST_TRUNK_OFFSET);
        while trunk_page != 0 {
            let trunk = FreelistTrunk::parse(&snapshot.peek_page(trunk_page - 1)?, trunk_page)?;
            for leaf_page in trunk.leaf_pages {
                self.mark_page(leaf_page, PageUse::Prefix { used_bytes: 0 })?;
            }
            self.mark_page(trunk_page, PageUse::Prefix { used_bytes: trunk.used_bytes as u16 })?;
            trunk_page = trunk.next_trunk_page;
        }
        Ok(())
    }

    /// All leaves of a b-tree have the same depth, so this reads only one of them.
    fn mark_results_table(&mut self, snapshot: &Snapshot, root_page: u32) -> Result<()> {
        let mut level = vec![root_page];
        loop {
            let mut next_level = Vec::new();
            for &page_number in &level {
                let page_index = page_number.wrapping_sub(1);
                let page = snapshot.peek_page(page_index)?;
                let btree = BtreePage::parse(page_index, &page);
                if btree.as_ref().is_some_and(BtreePage::is_leaf) {
                    return level
                        .iter()
                        .try_for_each(|&leaf| self.mark_page(leaf, PageUse::ResultsLeaf).map(drop));
                }
                self.mark_page(page_number, PageUse::Btree)?;
                let children = btree.and_then(|btree| btree.list_children());
                next_level.extend(children.ok_or_else(|| create_corruption_error(page_number))?);
            }
            level = next_level;
        }
    }

    /// Scans until the use of each of `page_indexes` is known. An overflow page can precede its cell.
    pub fn analyze_pages(&mut self, snapshot: &Snapshot, page_indexes: Range<u32>) -> Result<()> {
        for page_index in page_indexes {
            while self.scanned_count <= page_index
                || (self.scanned_count < snapshot.page_count
                    && matches!(self.page_uses[page_index as usize], PageUse::Overflow { .. }))
            {
                let last_entry = self.scan_page(snapshot, self.scanned_count)?;
                self.last_entries.push(last_entry);
                self.scanned_count += 1;
            }
        }
        Ok(())
    }

    fn scan_page(&mut self, snapshot: &Snapshot, page_index: u32) -> Result<Option<LastEntry>> {
        let page_use = &mut self.page_uses[page_index as usize];
        if matches!(page_use, PageUse::Prefix { .. }) {
            return Ok(None);
        }
        let page = snapshot.peek_page(page_index)?;
        let Some(btree) = BtreePage::parse(page_index, &page) else {
            let next_page = read_header_field(&page, 0);
            *page_use = if page == ZERO_PAGE { PageUse::Empty } else { PageUse::Overflow { next_page } };
            return Ok(None);
        };
        let is_result = *page_use == PageUse::ResultsLeaf;
        if !is_result {
            *page_use = PageUse::Btree;
        }
        let payloads = btree.list_payloads().ok_or_else(|| create_corruption_error(page_index + 1))?;
        payloads.iter().try_for_each(|payload| self.mark_overflow_chain(snapshot, payload, is_result))?;
        Ok(btree.read_last_entry())
    }

    fn mark_overflow_chain(&mut self, snapshot: &Snapshot, payload: &Payload, is_result: bool) -> Result<()> {
        let mut page_number = payload.first_overflow_page;
        for offset in (0..payload.overflow_bytes).step_by(OVERFLOW_PAYLOAD_BYTES) {
            let payload_bytes = if is_result { 0 } else { payload.overflow_bytes - offset };
            let used_bytes = PAGE_BYTES.min(LINK_BYTES + payload_bytes) as u16;
            page_number = match self.mark_page(page_number, PageUse::Prefix { used_bytes })? {
                PageUse::Overflow { next_page } => next_page,
                PageUse::Empty => 0,
                _ => read_header_field(&snapshot.peek_page(page_number - 1)?, 0),
            };
        }
        Ok(())
    }

    /// `analyze_pages` must have covered `page_index`.
    pub fn erase_page(&self, snapshot: &Snapshot, page_index: u32, page: &mut Page) -> Result<()> {
        if self.page_uses[page_index as usize] == PageUse::Btree {
            lower_dividers(page_index, page, |child_index| {
                match self.last_entries.get(child_index as usize) {
                    Some(&last_entry) => Ok(last_entry),
                    None => Ok(BtreePage::parse(child_index, &snapshot.peek_page(child_index)?)
                        .and_then(|child| child.read_last_entry())),
                }
            })?;
        }
        let mut erase_ranges = || {
            for range in self.list_erased_ranges(page_index, page)? {
                page.get_mut(range)?.fill(0);
            }
            Some(())
        };
        erase_ranges().ok_or_else(|| create_corruption_error(page_index + 1))
    }

    fn list_erased_ranges(&self, page_index: u32, page: &Page) -> Option<Vec<Range<usize>>> {
        let mut ranges = Vec::new();
        match self.page_uses[page_index as usize] {
            PageUse::Prefix { used_bytes } => ranges.push(used_bytes.into()..PAGE_BYTES),
            PageUse::Btree => ranges = BtreePage::parse(page_index, page)?.list_unused_ranges()?,
            PageUse::ResultsLeaf => {
                let btree = BtreePage::parse(page_index, page)?;
                ranges = btree.list_unused_ranges()?;
                for payload in btree.list_payloads()? {
                    ranges.push(btree.locate_last_column(&payload)?);
                }
            }
            PageUse::Unscanned | PageUse::Overflow { .. } | PageUse::Empty => {}
        }
        Some(ranges)
    }
}
