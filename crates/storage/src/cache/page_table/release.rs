//! Frees the pages that the archive has, in a table that stays in use.

use std::sync::Arc;

use super::{PageTable, TableState};
use crate::cache::Origin;
use crate::cache::slot::{GROUP_PAGES, Slot};
use crate::cache::spill::SpillAddress;

impl PageTable {
    /// Any later change to a page removes its mark.
    pub fn mark_local_pages(self: &Arc<Self>) {
        self.update_all_slots(|slot, _| {
            if slot.origin == Some(Origin::Local) {
                slot.origin = Some(Origin::Marked);
            }
        });
    }

    /// Treats the marked pages as fetched ones, and frees spill space of fetched pages while that is short. Frames are left
    /// to the eviction thread, because the table may be pinned.
    pub fn release_marked_pages(self: &Arc<Self>) {
        self.update_all_slots(|slot, unused_addresses| {
            if slot.origin == Some(Origin::Marked) {
                slot.origin = Some(Origin::Fetched);
                self.cache.record_freed_pages(slot.frame.is_some().into());
            }
            if self.cache.needs_spill_space() && free_fetched_address(slot, unused_addresses) {
                self.cache.record_freed_pages(1);
            }
        });
        self.register_fetched_pages(&mut self.state.lock());
    }

    /// Frees the spill space of up to `max_page_count` fetched pages, and returns their number. The caller has removed
    /// the table from `Cache::fetched_tables`.
    pub(in crate::cache) fn free_fetched_pages(self: &Arc<Self>, max_page_count: i64) -> i64 {
        self.state.lock().is_in_fetched_tables = false;
        let mut page_count = 0;
        self.update_all_slots(|slot, unused_addresses| {
            page_count +=
                i64::from(page_count < max_page_count && free_fetched_address(slot, unused_addresses));
        });
        if page_count == max_page_count {
            self.register_fetched_pages(&mut self.state.lock());
        }
        page_count
    }

    pub(super) fn register_fetched_pages(self: &Arc<Self>, state: &mut TableState) {
        if !std::mem::replace(&mut state.is_in_fetched_tables, true) {
            self.cache.fetched_tables.lock().push_back(Arc::downgrade(self));
        }
    }

    /// Releases the table's lock after each group of slots.
    fn update_all_slots(self: &Arc<Self>, mut update: impl FnMut(&mut Slot, &mut Vec<SpillAddress>)) {
        let end_index = self.state.lock().slots.get_end_index();
        for start in (0..end_index).step_by(GROUP_PAGES) {
            let range = start..start.saturating_add(GROUP_PAGES as u32);
            self.update_state(|state, unused| {
                state.slots.update_slots(range, |_, slot| update(slot, unused))
            });
        }
    }
}

/// Returns whether `slot` was a fetched page in the spill files.
fn free_fetched_address(slot: &mut Slot, unused_addresses: &mut Vec<SpillAddress>) -> bool {
    let Some(address) = slot.address.take_if(|_| slot.origin == Some(Origin::Fetched)) else { return false };
    unused_addresses.push(address);
    slot.is_dirty = slot.frame.is_some();
    true
}
