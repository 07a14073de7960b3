//! Frees the written pages that the archive has received, in a table that stays in use.

use std::sync::Arc;

use super::PageTable;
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
            }
            if slot.origin == Some(Origin::Fetched) && self.cache.needs_spill_space() {
                unused_addresses.extend(slot.address.take());
                slot.is_dirty = slot.frame.is_some();
            }
        });
    }

    /// Releases the table's lock after each group of slots.
    fn update_all_slots(self: &Arc<Self>, update: impl Fn(&mut Slot, &mut Vec<SpillAddress>)) {
        let end_index = self.state.lock().slots.get_end_index();
        for start in (0..end_index).step_by(GROUP_PAGES) {
            let range = start..start.saturating_add(GROUP_PAGES as u32);
            self.update_state(|state, unused| {
                state.slots.update_slots(range, |_, slot| update(slot, unused))
            });
        }
    }
}
