//! The state of one cached page, and a sparse array of such states.

use std::cell::RefCell;

use pindb_protocol::page_delta::Page;

use super::spill::SpillAddress;

/// Aligned runs of this many pages are evicted, written and read ahead together.
pub(super) const RUN_PAGES: usize = 16;
const GROUP_PAGES: usize = 512;

pub(crate) type Frame = Box<Page>;

const MAX_RECYCLED_FRAMES: usize = 16;

thread_local! {
/// Frames that a commit has just compared and replaced. Unlike the allocator's, they are in this core's cache.
static RECYCLED_FRAMES: RefCell<Vec<Frame>> = const { RefCell::new(Vec::new()) };
}

pub(super) fn recycle_frame(frame: Option<Frame>) {
    RECYCLED_FRAMES
        .with_borrow_mut(|frames| frames.extend(frame.filter(|_| frames.len() < MAX_RECYCLED_FRAMES)));
}

pub(crate) fn copy_to_frame(page: &Page) -> Frame {
    if let Some(mut frame) = RECYCLED_FRAMES.with_borrow_mut(Vec::pop) {
        frame.copy_from_slice(page);
        return frame;
    }
    // `Box::new(*page)` would copy twice, through the stack.
    Box::<[u8]>::from(page.as_slice()).try_into().expect("the length is that of a page")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The page came from a `PageSource`, which can return it again.
    Fetched,
    /// The cache has the only copy on this host.
    Local,
}

#[derive(Default)]
pub(super) struct Slot {
    pub frame: Option<Frame>,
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
}

/// Two levels keep a large database that is mostly in the object store small, and make growth incremental.
#[derive(Default)]
pub(super) struct SlotArray {
    groups: Vec<Vec<Slot>>,
}

impl SlotArray {
    pub fn get_mut(&mut self, page_index: u32) -> Option<&mut Slot> {
        self.groups.get_mut(page_index as usize / GROUP_PAGES)?.get_mut(page_index as usize % GROUP_PAGES)
    }

    pub fn get_or_create(&mut self, page_index: u32) -> &mut Slot {
        let group = grow_to_index(&mut self.groups, page_index as usize / GROUP_PAGES);
        grow_to_index(group, page_index as usize % GROUP_PAGES)
    }

    /// Returns the first run that has slots and starts at or after `page_index`, with its first index.
    pub fn find_run(&mut self, page_index: u32) -> Option<(u32, &mut [Slot])> {
        let mut groups = self.groups.iter_mut().enumerate().skip(page_index as usize / GROUP_PAGES);
        groups.find_map(|(group_index, group)| {
            let start = (page_index as usize).saturating_sub(group_index * GROUP_PAGES);
            let run = group.get_mut(start..)?.chunks_mut(RUN_PAGES).next()?;
            Some(((group_index * GROUP_PAGES + start) as u32, run))
        })
    }

    pub fn iterate_from(&mut self, first_index: u32) -> impl Iterator<Item = (u32, &mut Slot)> {
        let groups = self.groups.iter_mut().enumerate().skip(first_index as usize / GROUP_PAGES);
        groups
            .flat_map(|(group_index, group)| ((group_index * GROUP_PAGES) as u32..).zip(group))
            .filter(move |(page_index, slot)| *page_index >= first_index && slot.origin.is_some())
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
