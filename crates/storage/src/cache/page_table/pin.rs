//! Changes resident pages in place, so that a small commit copies only the bytes that differ.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pindb_protocol::page_delta::{Page, ZERO_PAGE, iterate_deltas};

use super::PageTable;
use crate::cache::Origin;
use crate::cache::resident_page::ResidentPage;
use crate::cache::slot::Slot;

/// Keeps eviction from dropping the table's frames. Only the holder of the table's session may create one.
pub(crate) struct PinnedTable(Arc<PageTable>);

impl PinnedTable {
    pub fn new(table: &Arc<PageTable>) -> Self {
        // The table's lock orders this store before any eviction that follows `read_resident_page`.
        table.is_pinned.store(true, Relaxed);
        Self(table.clone())
    }

    /// Passes a page and its checksum to `reader`, which must not use the table. Returns whether it was in memory.
    pub fn read_resident_page(&self, page_index: u32, reader: impl FnOnce(&Page, u64)) -> bool {
        let mut state = self.0.state.lock();
        let slot = state.slots.get_mut(page_index);
        let Some(Slot { frame: Some(frame), checksum, .. }) = slot else { return false };
        frame.read_content(|page| reader(page, *checksum));
        true
    }

    /// `read_resident_page` must have found the base of each delta that has one.
    pub fn apply_deltas(&self, deltas: &[u8]) {
        self.0.update_state(|state, _| {
            for delta in iterate_deltas(deltas) {
                let delta = delta.expect("the commit's own deltas are valid");
                state.slots.update_slot(delta.page_index, |slot| {
                    assert!(slot.frame.is_some() || delta.has_zero_base, "a pinned page was evicted");
                    let frame = slot
                        .frame
                        .get_or_insert_with(|| ResidentPage::copy_page(delta.page_index, &ZERO_PAGE));
                    frame.apply_delta(&delta).expect("the commit's own deltas are valid");
                    let checksum = delta.checksum.to_full().expect("the commit's own checksums are full");
                    (slot.checksum, slot.origin) = (checksum, Some(Origin::Local));
                    (slot.is_dirty, slot.is_referenced, slot.is_being_spilled) = (true, true, false);
                });
            }
        });
    }
}

impl Drop for PinnedTable {
    fn drop(&mut self) {
        self.0.is_pinned.store(false, Relaxed);
    }
}
