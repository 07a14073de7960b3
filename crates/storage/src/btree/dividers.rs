//! Removes the rowids of deleted rows from a table's interior pages, where plain SQLite keeps them as dividers. A rowid
//! can be data, such as a card number in an `INTEGER PRIMARY KEY`.

use pindb_protocol::page_delta::Page;

use super::create_corruption_error;
use super::page::{BtreePage, LastEntry, write_dividers};
use crate::error::Result;

/// SQLite's `BTCURSOR_MAX_DEPTH`.
const MAX_BTREE_DEPTH: usize = 20;

/// Lowers each divider of a b-tree page to the highest rowid in its subtree. `read_last_entry` takes a page index.
pub(crate) fn lower_dividers(
    page_index: u32,
    page: &mut Page,
    mut read_last_entry: impl FnMut(u32) -> Result<Option<LastEntry>>,
) -> Result<()> {
    let create_error = || create_corruption_error(page_index + 1);
    let btree = BtreePage::parse(page_index, page);
    let old_dividers = btree.and_then(|btree| btree.list_dividers()).ok_or_else(create_error)?;
    let mut dividers = old_dividers.clone();
    for divider in &mut dividers {
        // A negative rowid takes nine bytes, which may not fit. Zero separates the same subtrees.
        let min_row_id = if divider.row_id >= 0 { 0 } else { i64::MIN };
        divider.row_id = find_max_row_id(divider.child_page, &mut read_last_entry)?.max(min_row_id);
    }
    if dividers != old_dividers {
        write_dividers(page_index, page, &dividers).ok_or_else(create_error)?;
    }
    Ok(())
}

fn find_max_row_id(
    mut page_number: u32,
    read_last_entry: &mut impl FnMut(u32) -> Result<Option<LastEntry>>,
) -> Result<i64> {
    for _ in 0..MAX_BTREE_DEPTH {
        match read_last_entry(page_number.wrapping_sub(1))? {
            Some(LastEntry::RowId(row_id)) => return Ok(row_id),
            Some(LastEntry::ChildPage(child_page)) => page_number = child_page,
            None => break,
        }
    }
    Err(create_corruption_error(page_number))
}
