//! The state of one cached page, and a sparse array of such states.

use std::ops::Range;

use super::resident_page::ResidentPage;
use super::spill::SpillAddress;
use super::{SMALL_TABLE_PAGES, convert_to_bytes};

/// Aligned runs of this many pages are evicted, written and read ahead together.
pub(super) const RUN_PAGES: usize = 16;
pub(super) const GROUP_PAGES: usize = 512;
/// The memory of a small database's slots and handle, and of its entity's state in the runtime.
const SMALL_TABLE_OVERHEAD_BYTES: u64 = 1536;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The page came from a `PageSource`, which can return it again.
    Fetched,
    /// The cache has the only copy on this host.
    Local,
    /// Like `Local`, and unchanged since `PageTable::mark_local_pages`.
    Marked,
}

#[derive(Default)]
pub(super) struct Slot {
    pub frame: Option<ResidentPage>,
    /// 0 for an all-zero page, which needs neither a frame nor an address.
    pub checksum: u64,
    /// A changed page keeps its address, so that a database stays contiguous on the disk.
    pub address: Option<SpillAddress>,
    /// `None` for a page that the table has never held.
    pub origin: Option<Origin>,
    /// Whether `frame` is missing from the spill files.
    pub is_dirty: bool,
    /// The reference bit of the CLOCK algorithm.
    pub is_referenced: bool,
    /// Set while the eviction thread writes a copy of `frame`. Any change to the page clears it.
    pub is_being_spilled: bool,
}

impl Slot {
    pub fn has_content(&self) -> bool {
        self.origin.is_some() && (self.checksum == 0 || self.frame.is_some() || self.address.is_some())
    }

    fn get_memory_bytes(&self) -> u64 {
        self.frame.as_ref().map_or(0, ResidentPage::get_memory_bytes)
    }
}

#[derive(Default)]
struct SlotGroup {
    slots: Vec<Slot>,
    /// Lets eviction skip the parts of a large database that have no page in memory.
    resident_count: u32,
}

/// Two levels keep a large database that is mostly in the object store small, and make growth incremental.
#[derive(Default)]
pub(super) struct SlotArray {
    groups: Vec<SlotGroup>,
    pub resident_count: u32,
    pub spilled_count: u32,
    /// The slots for which [`Slot::has_content`] is true.
    pub content_count: u32,
    pub resident_bytes: u64,
}

impl SlotArray {
    pub fn get_cached_bytes(&self) -> u64 {
        self.resident_bytes + convert_to_bytes(self.spilled_count)
    }

    /// What dropping the table would free, or 0 if it has over `SMALL_TABLE_PAGES` pages.
    pub fn get_small_table_bytes(&self) -> u64 {
        match &self.groups[..] {
            [group] if group.slots.len() <= SMALL_TABLE_PAGES as usize => {
                self.get_cached_bytes() + SMALL_TABLE_OVERHEAD_BYTES
            }
            _ => 0,
        }
    }

    pub fn get_mut(&mut self, page_index: u32) -> Option<&mut Slot> {
        self.groups
            .get_mut(page_index as usize / GROUP_PAGES)?
            .slots
            .get_mut(page_index as usize % GROUP_PAGES)
    }

    /// Every change to a slot's frame or address goes through here, which keeps the counts exact.
    pub fn update_slot<T>(&mut self, page_index: u32, update: impl FnOnce(&mut Slot) -> T) -> T {
        let group = grow_to_index(&mut self.groups, page_index as usize / GROUP_PAGES);
        let slot = grow_to_index(&mut group.slots, page_index as usize % GROUP_PAGES);
        let (was_resident, was_spilled) =
            (u32::from(slot.frame.is_some()), u32::from(slot.address.is_some()));
        let previous_bytes = slot.get_memory_bytes();
        let had_content = u32::from(slot.has_content());
        let result = update(slot);
        self.content_count = self.content_count + u32::from(slot.has_content()) - had_content;
        self.resident_bytes = self.resident_bytes + slot.get_memory_bytes() - previous_bytes;
        let is_resident = u32::from(slot.frame.is_some());
        group.resident_count = group.resident_count + is_resident - was_resident;
        self.resident_count = self.resident_count + is_resident - was_resident;
        self.spilled_count = self.spilled_count + u32::from(slot.address.is_some()) - was_spilled;
        result
    }

    pub fn update_slots(&mut self, range: Range<u32>, mut update: impl FnMut(u32, &mut Slot)) {
        let end_group_index = self.groups.len().min((range.end as usize).div_ceil(GROUP_PAGES));
        for group_index in range.start as usize / GROUP_PAGES..end_group_index {
            let start = (group_index * GROUP_PAGES) as u32;
            let end = start + self.groups[group_index].slots.len() as u32;
            for page_index in start.max(range.start)..end.min(range.end) {
                self.update_slot(page_index, |slot| update(page_index, slot));
            }
        }
    }

    pub fn take_slots(&mut self, range: Range<u32>, mut visitor: impl FnMut(u32, Slot)) {
        self.update_slots(range, |page_index, slot| {
            if slot.origin.is_some() {
                visitor(page_index, std::mem::take(slot));
            }
        });
    }

    /// No slot has this index or a higher one.
    pub fn get_end_index(&self) -> u32 {
        u32::try_from(self.groups.len() * GROUP_PAGES).unwrap_or(u32::MAX)
    }

    /// Returns the first run that starts at or after `page_index` and has a page in memory, with its first index.
    pub fn find_resident_run(&mut self, page_index: u32) -> Option<(u32, &mut [Slot])> {
        let groups = self.groups.iter_mut().enumerate().skip(page_index as usize / GROUP_PAGES);
        groups
            .filter(|(_, group)| group.resident_count > 0)
            .flat_map(|(group_index, group)| {
                ((group_index * GROUP_PAGES) as u32..)
                    .step_by(RUN_PAGES)
                    .zip(group.slots.chunks_mut(RUN_PAGES))
            })
            .find(|(start, run)| *start >= page_index && run.iter().any(|slot| slot.frame.is_some()))
    }

    pub fn iterate_slots(&self) -> impl Iterator<Item = (u32, &Slot)> {
        (self.groups.iter().enumerate())
            .flat_map(|(group_index, group)| ((group_index * GROUP_PAGES) as u32..).zip(&group.slots))
            .filter(|(_, slot)| slot.origin.is_some())
    }
}

fn grow_to_index<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if index >= items.capacity() {
        // Doubling would waste much of the memory of an idle entity.
        items.reserve_exact(index + 1 + index / 16 - items.len());
    }
    if index >= items.len() {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}
