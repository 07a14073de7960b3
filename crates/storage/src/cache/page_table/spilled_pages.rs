//! The compact form of a page table that has no page in memory.

use std::sync::Arc;

use super::PageTable;
use crate::cache::Cache;
use crate::cache::slot::{Origin, Slot};
use crate::cache::spill::SpillAddress;

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct SpilledPage {
    checksum: u64,
    /// An all-zero page needs no address.
    address: Option<SpillAddress>,
}

/// Owns the spill space of its pages.
pub(crate) struct SpilledPages {
    cache: Arc<Cache>,
    pages: Box<[SpilledPage]>,
}

impl PageTable {
    /// Empties the table if it holds exactly the pages `0..page_count`, none of them in memory.
    pub fn take_spilled_pages(&self, page_count: u32) -> Option<SpilledPages> {
        let slots = &mut self.state.lock().slots;
        if slots.resident_count > 0 {
            return None;
        }
        let indexes = slots.iterate_slots().map(|(index, slot)| slot.has_content().then_some(index));
        if !indexes.eq((0..page_count).map(Some)) {
            return None;
        }
        let mut pages = Vec::with_capacity(page_count as usize);
        slots
            .take_slots(0, |_, Slot { checksum, address, .. }| pages.push(SpilledPage { checksum, address }));
        Some(SpilledPages { cache: self.cache.clone(), pages: pages.into() })
    }
}

impl SpilledPages {
    pub fn get_page_count(&self) -> u32 {
        self.pages.len() as u32
    }

    pub fn compute_checksum(&self) -> u64 {
        self.pages.iter().fold(0, |checksum, page| checksum ^ page.checksum)
    }

    pub fn into_table(mut self) -> Arc<PageTable> {
        let table = PageTable::new(&self.cache);
        let mut state = table.state.lock();
        // Descending order grows the slot array once.
        for (index, page) in std::mem::take(&mut self.pages).into_iter().enumerate().rev() {
            let SpilledPage { checksum, address } = page;
            state.store_slot(
                index as u32,
                Slot { checksum, address, origin: Some(Origin::Local), ..Slot::default() },
            );
        }
        drop(state);
        table
    }
}

impl Drop for SpilledPages {
    fn drop(&mut self) {
        self.cache.spill.free(&self.pages.iter().filter_map(|page| page.address).collect::<Vec<_>>());
    }
}
