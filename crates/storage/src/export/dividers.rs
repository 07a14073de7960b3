//! Removes the rowids of deleted rows from a table's interior pages, where SQLite keeps them as dividers. A rowid can
//! be data, such as a card number in an `INTEGER PRIMARY KEY`.

use pindb_protocol::page_delta::Page;

use super::btree_page::{BtreePage, LastEntry, write_dividers};
use super::page_eraser::create_corruption_error;
use crate::Snapshot;
use crate::error::Result;

/// SQLite's `BTCURSOR_MAX_DEPTH`.
const MAX_BTREE_DEPTH: usize = 20;

#[derive(Default)]
pub(super) struct DividerEraser {
    /// One element for each scanned page, since the snapshot may have returned a child before its parent.
    last_entries: Vec<Option<LastEntry>>,
}

impl DividerEraser {
    /// Must be called for each page in ascending order, before the snapshot returns it.
    pub fn add_scanned_page(&mut self, last_entry: Option<LastEntry>) {
        self.last_entries.push(last_entry);
    }

    /// Lowers each divider of a b-tree page to the highest rowid in its subtree.
    pub fn erase_dividers(&self, snapshot: &Snapshot, page_index: u32, page: &mut Page) -> Result<()> {
        let create_error = || create_corruption_error(page_index + 1);
        let btree = BtreePage::parse(page_index, page);
        let old_dividers = btree.and_then(|btree| btree.list_dividers()).ok_or_else(create_error)?;
        let mut dividers = old_dividers.clone();
        for divider in &mut dividers {
            // A negative rowid takes nine bytes, which may not fit. Zero separates the same subtrees.
            let min_row_id = if divider.row_id >= 0 { 0 } else { i64::MIN };
            divider.row_id = self.find_max_row_id(snapshot, divider.child_page)?.max(min_row_id);
        }
        if dividers != old_dividers {
            write_dividers(page_index, page, &dividers).ok_or_else(create_error)?;
        }
        Ok(())
    }

    fn find_max_row_id(&self, snapshot: &Snapshot, mut page_number: u32) -> Result<i64> {
        for _ in 0..MAX_BTREE_DEPTH {
            let page_index = page_number.wrapping_sub(1);
            let last_entry = match self.last_entries.get(page_index as usize) {
                Some(&last_entry) => last_entry,
                None => BtreePage::parse(page_index, &snapshot.peek_page(page_index)?)
                    .and_then(|btree| btree.read_last_entry()),
            };
            match last_entry {
                Some(LastEntry::RowId(row_id)) => return Ok(row_id),
                Some(LastEntry::ChildPage(child_page)) => page_number = child_page,
                None => break,
            }
        }
        Err(create_corruption_error(page_number))
    }
}
