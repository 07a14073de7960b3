//! A sparse array of pages, each in memory or in a spill file.
//!
//! Databases, large transactions, snapshots and temporary files all keep their pages in such tables, so one
//! budget bounds them all. Each table has its own lock, which is released during disk I/O.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use pindb_protocol::page_delta::{Page, ZERO_PAGE, compute_page_checksum};

use super::Cache;
use super::evictor::Queue;
use super::frame::{Frame, copy_to_frame};
use super::resident_page::ResidentPage;
use super::slot::{Origin, RUN_PAGES, Slot, SlotArray};
use super::spill::SpillAddress;
use crate::error::{Result, StorageError};

mod peek;
mod pin;
mod release;

pub(crate) use self::pin::PinnedTable;

pub(crate) struct PageTable {
    pub cache: Arc<Cache>,
    state: Mutex<TableState>,
    /// Whether a `PinnedTable` exists.
    is_pinned: AtomicBool,
}

#[derive(Default)]
struct TableState {
    slots: SlotArray,
    /// The page index at which eviction continues.
    clock_hand: u32,
    /// The table's part of `Cache::small_table_bytes`.
    counted_small_bytes: u32,
    /// Indexed by `Queue`.
    is_queued: [bool; 2],
    /// Whether the table is in `Cache::fetched_tables`.
    is_in_fetched_tables: bool,
}

impl TableState {
    /// Returns the address that is no longer in use, if any.
    fn store_slot(&mut self, page_index: u32, mut new: Slot) -> Option<SpillAddress> {
        self.slots.update_slot(page_index, |old| {
            // A fetch can complete after a commit has changed the page.
            let is_needed = old.origin.is_none() || (!old.has_content() && old.checksum == new.checksum);
            if new.origin == Some(Origin::Fetched) && !is_needed {
                return new.address;
            }
            if new.is_dirty && new.address.is_none() {
                new.address = old.address.take();
            }
            new.is_being_spilled = false;
            std::mem::replace(old, new).address
        })
    }
}

pub(super) enum EvictionStep {
    /// The table has more runs to visit in this pass.
    Continue,
    /// The pass has ended.
    Requeue,
    /// The table no longer belongs in the queue.
    Dequeue,
}

impl PageTable {
    pub fn new(cache: &Arc<Cache>) -> Arc<Self> {
        Arc::new(Self { cache: cache.clone(), state: Mutex::default(), is_pinned: AtomicBool::new(false) })
    }

    pub fn count_cached_pages(&self) -> u32 {
        let slots = &self.state.lock().slots;
        slots.resident_count + slots.spilled_count
    }

    /// Counts the pages for which [`Self::contains_page`] is true.
    pub fn count_contained_pages(&self) -> u32 {
        self.state.lock().slots.content_count
    }

    pub fn get_cached_bytes(&self) -> u64 {
        self.state.lock().slots.get_cached_bytes()
    }

    pub fn get_small_table_bytes(&self) -> u64 {
        self.state.lock().counted_small_bytes.into()
    }

    pub fn contains_page(&self, page_index: u32) -> bool {
        self.state.lock().slots.get_mut(page_index).is_some_and(|slot| slot.has_content())
    }

    /// Returns `None` unless the page is in memory.
    pub fn get_resident_checksum(&self, page_index: u32) -> Option<u64> {
        self.state
            .lock()
            .slots
            .get_mut(page_index)
            .filter(|slot| slot.frame.is_some())
            .map(|slot| slot.checksum)
    }

    /// Returns a page and its checksum, if that needs no I/O.
    pub fn copy_resident_page(&self, page_index: u32) -> Option<(Frame, u64)> {
        let mut state = self.state.lock();
        let slot = state.slots.get_mut(page_index).filter(|slot| slot.has_content())?;
        match &slot.frame {
            Some(frame) => Some((frame.read_content(copy_to_frame), slot.checksum)),
            None => (slot.checksum == 0).then(|| (copy_to_frame(&ZERO_PAGE), 0)),
        }
    }

    /// The index and checksum of each page, in ascending order.
    pub fn list_pages(&self) -> Vec<(u32, u64)> {
        self.state
            .lock()
            .slots
            .iterate_slots()
            .map(|(page_index, slot)| (page_index, slot.checksum))
            .collect()
    }

    /// Passes a page and its checksum to `reader`, which must not use this table.
    /// Returns `None` if the table does not hold the page.
    pub fn read_page<T>(
        self: &Arc<Self>,
        page_index: u32,
        reader: impl FnOnce(&Page, u64) -> T,
    ) -> Result<Option<T>> {
        let mut state = self.state.lock();
        let Some(slot) = state.slots.get_mut(page_index) else { return Ok(None) };
        if let Some(frame) = &slot.frame {
            slot.is_referenced = true;
            return Ok(Some(frame.read_content(|page| reader(page, slot.checksum))));
        }
        drop(state);
        let Some((frame, checksum)) = self.load_page(page_index)? else { return Ok(None) };
        let result = reader(&frame, checksum);
        self.retain_frame(page_index, frame, checksum);
        Ok(Some(result))
    }

    /// Returns a verified copy of a page that was not in memory.
    fn load_page(self: &Arc<Self>, page_index: u32) -> Result<Option<(Frame, u64)>> {
        // The first attempt releases the lock, so a concurrent commit and eviction can overwrite the address.
        // The second keeps it, so that a mismatch proves damage.
        let mut is_last_attempt = false;
        loop {
            let mut state = self.state.lock();
            let Some(slot) = state.slots.get_mut(page_index).filter(|slot| slot.has_content()) else {
                return Ok(None);
            };
            let checksum = slot.checksum;
            let (None, Some(address)) = (&slot.frame, slot.address) else {
                let copy = slot.frame.as_ref().map(|frame| frame.read_content(copy_to_frame));
                return Ok(Some((copy.unwrap_or_else(|| copy_to_frame(&ZERO_PAGE)), checksum)));
            };
            let is_fetched = slot.origin == Some(Origin::Fetched);
            let locked_state = is_last_attempt.then_some(state);
            match (self.read_spilled_page(page_index, address, checksum), locked_state) {
                (Ok(frame), _) => return Ok(Some((frame, checksum))),
                (Err(_), None) => is_last_attempt = true,
                (Err(error), Some(mut state)) => {
                    metrics::counter!("pindb_cache_spill_read_failures_total").increment(1);
                    tracing::error!(%error, page_index, "cannot read a page from the spill files");
                    if !is_fetched {
                        return Err(StorageError::CacheDamaged(format!("page {page_index}: {error}")));
                    }
                    state.slots.update_slot(page_index, |slot| slot.address = None);
                    self.cache.spill.free(&[address]);
                    return Ok(None);
                }
            }
        }
    }

    fn read_spilled_page(
        &self,
        page_index: u32,
        address: SpillAddress,
        checksum: u64,
    ) -> std::io::Result<Frame> {
        let (spill, mut frame) = (&self.cache.spill, Frame::allocate());
        if !spill.read_without_blocking(address, &mut frame) {
            let run_start = -i64::from(page_index % RUN_PAGES as u32);
            let distances = run_start..run_start + RUN_PAGES as i64;
            frame = self.cache.run_blocking(|| spill.read_page(address, distances, frame))?;
        }
        if compute_page_checksum(page_index, &*frame) != checksum {
            return Err(std::io::Error::other("the checksum does not match"));
        }
        Ok(frame)
    }

    fn retain_frame(self: &Arc<Self>, page_index: u32, frame: Frame, checksum: u64) {
        if !self.cache.has_memory_for_bulk_data() {
            return;
        }
        self.update_state(|state, _| {
            state.slots.update_slot(page_index, |slot| {
                if slot.frame.is_none() && slot.address.is_some() && slot.checksum == checksum {
                    slot.frame = Some(ResidentPage::from_frame(page_index, frame));
                }
            });
        });
    }

    /// Stores consecutive pages, directly in the spill files if memory is short.
    /// Returns the XOR of their checksums.
    pub fn write_pages(self: &Arc<Self>, first_index: u32, pages: &[Page], origin: Origin) -> Result<u64> {
        let mut combined_checksum = 0;
        for (run_start, run) in (first_index..).step_by(RUN_PAGES).zip(pages.chunks(RUN_PAGES)) {
            self.cache.yield_during_bulk_work();
            let addresses = &mut [None; RUN_PAGES][..run.len()];
            if !self.cache.has_memory_for_bulk_data() && run.iter().any(|page| *page != ZERO_PAGE) {
                if origin == Origin::Fetched && !self.cache.can_spill_fetched_pages() {
                    return Err(StorageError::CacheFull);
                }
                self.cache.spill.write_pages(run, addresses).or_else(|_| self.cache.reclaim_memory())?;
            }
            self.update_state(|state, unused| {
                // Descending order grows the slot array once.
                for (offset, (page, &address)) in run.iter().zip(&*addresses).enumerate().rev() {
                    let page_index = run_start + offset as u32;
                    let checksum = compute_page_checksum(page_index, page);
                    combined_checksum ^= checksum;
                    let frame = (address.is_none() && checksum != 0)
                        .then(|| ResidentPage::copy_page(page_index, page));
                    let (is_dirty, origin) = (frame.is_some(), Some(origin));
                    let slot = Slot { frame, checksum, address, origin, is_dirty, ..Slot::default() };
                    unused.extend(state.store_slot(page_index, slot));
                }
                if origin == Origin::Fetched && addresses[0].is_some() {
                    self.register_fetched_pages(state);
                }
            });
        }
        Ok(combined_checksum)
    }

    /// Stores `(page_index, checksum, frame)` in memory, whatever the budget.
    pub fn store_frames(self: &Arc<Self>, frames: impl Iterator<Item = (u32, u64, Frame)>) {
        self.update_state(|state, unused| {
            for (page_index, checksum, frame) in frames {
                let (frame, origin) =
                    (Some(ResidentPage::from_frame(page_index, frame)), Some(Origin::Local));
                let slot =
                    Slot { frame, checksum, origin, is_dirty: true, is_referenced: true, ..Slot::default() };
                unused.extend(state.store_slot(page_index, slot));
            }
        });
    }

    /// Moves every page of `source` into this table without copying it.
    pub fn move_pages_from(self: &Arc<Self>, source: &Arc<Self>) {
        self.update_state(|state, unused| {
            source.update_state(|source_state, _| {
                source_state.slots.take_slots(0..u32::MAX, |page_index, slot| {
                    unused.extend(state.store_slot(page_index, slot))
                });
            });
        });
    }

    pub fn truncate(self: &Arc<Self>, page_count: u32) {
        self.discard_pages(page_count..u32::MAX);
    }

    pub fn discard_pages(self: &Arc<Self>, range: Range<u32>) {
        self.update_state(|state, unused| {
            state.slots.take_slots(range, |_, slot| unused.extend(slot.address))
        });
    }

    /// Runs `update` under the lock, then frees the addresses that it listed and updates the budget and queues.
    fn update_state(self: &Arc<Self>, update: impl FnOnce(&mut TableState, &mut Vec<SpillAddress>)) {
        let mut unused_addresses = Vec::new();
        let mut state = self.state.lock();
        let resident_bytes = state.slots.resident_bytes;
        update(&mut state, &mut unused_addresses);
        let resident_difference = state.slots.resident_bytes as i64 - resident_bytes as i64;
        let small_bytes = state.slots.get_small_table_bytes() as u32;
        let small_table_difference = i64::from(small_bytes)
            - i64::from(std::mem::replace(&mut state.counted_small_bytes, small_bytes));
        for queue in Queue::ALL {
            if !state.is_queued[queue as usize] && queue.admits(&self.cache, state.slots.resident_count) {
                state.is_queued[queue as usize] = true;
                self.cache.evictor.enqueue(queue, Arc::downgrade(self));
            }
        }
        drop(state);
        if resident_difference != 0 {
            self.cache.add_resident_bytes(resident_difference);
        }
        if small_table_difference != 0 {
            self.cache.small_table_bytes.fetch_add(small_table_difference, Relaxed);
        }
        self.cache.spill.free(&unused_addresses);
    }

    /// Advances the clock hand over one run. Only the eviction thread calls this, with its buffer `pages`.
    pub(super) fn evict_next_run(self: &Arc<Self>, queue: Queue, pages: &mut Vec<Page>) -> EvictionStep {
        let mut state = self.state.lock();
        if !queue.admits(&self.cache, state.slots.resident_count) {
            state.is_queued[queue as usize] = false;
            return EvictionStep::Dequeue;
        }
        let clock_hand = std::mem::take(&mut state.clock_hand);
        let Some((run_start, run)) = state.slots.find_resident_run(clock_hand) else {
            return EvictionStep::Requeue;
        };
        let run_indexes = run_start..run_start + run.len() as u32;
        let can_spill_fetched = self.cache.can_spill_fetched_pages();
        let needs_write =
            |slot: &Slot| slot.is_dirty && (can_spill_fetched || slot.origin != Some(Origin::Fetched));

        pages.clear();
        let (mut written_indexes, mut addresses) = (Vec::new(), Vec::new());
        if run.iter().any(|slot| needs_write(slot) && !slot.is_referenced) {
            for (page_index, slot) in run_indexes.clone().zip(run) {
                // Referenced pages join their run's first write, which gives the run one extent.
                if needs_write(slot) && (!slot.is_referenced || slot.address.is_none()) {
                    slot.frame
                        .as_ref()
                        .expect("a dirty page is in memory")
                        .read_content(|page| pages.push(*page));
                    written_indexes.push(page_index);
                    slot.is_being_spilled = true;
                }
            }
            // This thread owns the addresses during the write, so nothing can free and reuse them.
            addresses.extend(
                written_indexes
                    .iter()
                    .map(|&index| state.slots.update_slot(index, |slot| slot.address.take())),
            );
        }
        state.clock_hand = run_start + RUN_PAGES as u32;
        drop(state);

        let is_written = self.cache.spill.write_pages(pages, &mut addresses).is_ok();
        self.update_state(|state, unused| {
            for (page_index, address) in written_indexes.into_iter().zip(addresses) {
                let origin = state.slots.update_slot(page_index, |slot| {
                    if std::mem::take(&mut slot.is_being_spilled) && is_written {
                        (slot.address, slot.is_dirty) = (address, false);
                    } else {
                        unused.extend(address);
                    }
                    slot.origin
                });
                if origin == Some(Origin::Fetched) {
                    self.register_fetched_pages(state);
                }
            }
            let is_pinned = self.is_pinned.load(Relaxed);
            for page_index in run_indexes {
                state.slots.update_slot(page_index, |slot| {
                    if !std::mem::take(&mut slot.is_referenced) && !needs_write(slot) && !is_pinned {
                        // The address of a dirty page holds an earlier version of it.
                        unused.extend(slot.address.take_if(|_| slot.is_dirty));
                        (slot.frame, slot.is_dirty) = (None, false);
                    }
                });
            }
        });
        EvictionStep::Continue
    }
}

impl Drop for PageTable {
    fn drop(&mut self) {
        let state = self.state.get_mut();
        self.cache.add_resident_bytes(-(state.slots.resident_bytes as i64));
        self.cache.small_table_bytes.fetch_sub(state.counted_small_bytes.into(), Relaxed);
        self.cache
            .evictor
            .count_dropped_entries(state.is_queued.iter().filter(|&&is_queued| is_queued).count());
        let addresses: Vec<_> = state.slots.iterate_slots().filter_map(|(_, slot)| slot.address).collect();
        self.cache.spill.free(&addresses);
    }
}
