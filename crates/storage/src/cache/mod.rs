//! The memory budget that all page tables share.
//!
//! Three thresholds keep bulk work from delaying small transactions. The eviction thread starts at 7/8 of the
//! budget. From 15/16, bulk writers write to the spill files themselves. The last 1/16 is for small commits.

#[cfg(test)]
mod disk_fault_tests;
mod evictor;
mod extent_allocator;
mod frame;
mod page_table;
mod resident_page;
mod shared_page;
mod shortage;
mod slot;
mod spill;
mod staging;

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use pindb_protocol::PAGE_BYTES;

pub(crate) use self::frame::{Frame, copy_to_frame};
pub(crate) use self::page_table::{PageTable, PinnedTable};
pub use self::shared_page::SharedPage;
pub(crate) use self::slot::Origin;
use self::{evictor::EvictorHandle, shortage::Shortage, spill::SpillStore, staging::StagingLimit};
use crate::error::{Result, StorageError};
use crate::{StorageConfig, StorageUsage};

const PREFAULT_STEP_PAGES: i64 = 128;
/// Each release is a system call, which interrupts the process's other cores.
const MAX_RELEASED_FRAMES_PER_INTERVAL: i64 = 8192;
/// A table of up to this many pages is *small*. The same first pages of any table may be sparse.
const SMALL_TABLE_PAGES: u32 = 32;

/// Called on a thread before and after it waits for the disk or the object store.
pub trait BlockingObserver: Send + Sync + 'static {
    fn begin_blocking(&self);
    fn end_blocking(&self);

    /// Called between the pages of bulk work, with no lock held. It may block to let other threads run.
    fn yield_during_bulk_work(&self) {}

    /// Called before a page is requested from the archive, with no lock held.
    fn begin_fetch(&self) {}
}

pub(crate) struct Cache {
    pub config: StorageConfig,
    budget_pages: i64,
    resident_bytes: AtomicI64,
    /// The memory and spill space of the small tables.
    small_table_bytes: AtomicI64,
    /// The part of `resident_bytes` that belongs to `SharedPage`s.
    shared_page_bytes: AtomicI64,
    /// The result of `count_resident_pages` above which the eviction thread prefaults more frames.
    prefault_threshold_pages: AtomicI64,
    spill: SpillStore,
    evictor: EvictorHandle,
    shortage: Shortage,
    /// The tables that may have fetched pages in the spill files, each at most once.
    fetched_tables: Mutex<VecDeque<Weak<PageTable>>>,
    staging_limits: [StagingLimit; 2],
    observer: Option<Arc<dyn BlockingObserver>>,
}

pub(crate) fn convert_to_bytes(page_count: impl Into<i64>) -> u64 {
    page_count.into().max(0) as u64 * PAGE_BYTES as u64
}

impl Cache {
    pub fn start(
        config: StorageConfig,
        observer: Option<Arc<dyn BlockingObserver>>,
    ) -> io::Result<Arc<Self>> {
        let (handle, evictor) = evictor::create_evictor();
        let cache = Arc::new(Self {
            budget_pages: (config.cache_bytes / PAGE_BYTES as u64) as i64,
            resident_bytes: AtomicI64::new(0),
            small_table_bytes: AtomicI64::new(0),
            shared_page_bytes: AtomicI64::new(0),
            prefault_threshold_pages: AtomicI64::new(PREFAULT_STEP_PAGES),
            spill: SpillStore::create(&config)?,
            evictor: handle,
            shortage: Shortage::default(),
            fetched_tables: Mutex::default(),
            staging_limits: Default::default(),
            observer,
            config,
        });
        let weak_cache = Arc::downgrade(&cache);
        std::thread::Builder::new().name("page-evictor".into()).spawn(move || evictor.run(&weak_cache))?;
        Ok(cache)
    }

    pub fn run_blocking<T>(&self, operation: impl FnOnce() -> T) -> T {
        let Some(observer) = &self.observer else { return operation() };
        observer.begin_blocking();
        let result = operation();
        observer.end_blocking();
        result
    }

    pub fn begin_fetch(&self) {
        self.observer.iter().for_each(|observer| observer.begin_fetch());
    }

    pub fn yield_during_bulk_work(&self) {
        if let Some(observer) = &self.observer {
            observer.yield_during_bulk_work();
        }
    }

    pub fn get_usage(&self) -> StorageUsage {
        StorageUsage {
            memory_bytes: self.resident_bytes.load(Relaxed).max(0) as u64,
            spill_bytes: convert_to_bytes(self.spill.count_pages_above(0)),
        }
    }

    pub fn get_small_table_bytes(&self) -> u64 {
        self.small_table_bytes.load(Relaxed).max(0) as u64
    }

    pub fn get_shared_page_bytes(&self) -> u64 {
        self.shared_page_bytes.load(Relaxed).max(0) as u64
    }

    /// The memory of the resident pages, in whole pages.
    fn count_resident_pages(&self) -> i64 {
        self.resident_bytes.load(Relaxed) / PAGE_BYTES as i64
    }

    /// Keeps the free frames within the unused part of the budget, which sparse pages reduce without taking a frame.
    fn release_excess_frames(&self) {
        let excess_count = frame::count_free_frames() as i64 + self.count_pages_above(16);
        // A scratch cache shares the pool, and must not empty it.
        let max_count = self.count_resident_pages().min(MAX_RELEASED_FRAMES_PER_INTERVAL);
        frame::release_frames(excess_count.min(max_count).max(0) as usize);
    }

    pub fn prefault_memory(&self, byte_count: u64) {
        let unused_bytes = convert_to_bytes(-self.count_pages_above(14));
        frame::prefault_frames(byte_count.min(unused_bytes) as usize / PAGE_BYTES);
    }

    fn needs_prefault(&self) -> bool {
        self.count_resident_pages() > self.prefault_threshold_pages.load(Relaxed)
    }

    /// Keeps free frames ahead of a growing cache, because a page fault can stall a virtual machine for milliseconds.
    fn prefault_next_step(&self) {
        self.prefault_threshold_pages.store(self.count_resident_pages() + PREFAULT_STEP_PAGES, Relaxed);
        self.prefault_memory(convert_to_bytes(4 * PREFAULT_STEP_PAGES));
    }

    pub fn get_excess_bytes(&self) -> u64 {
        let unspillable_pages = if self.spill.is_failing() { self.count_pages_above(12) } else { 0 };
        (convert_to_bytes(self.spill.count_pages_above(14)) + convert_to_bytes(unspillable_pages))
            .max(convert_to_bytes(self.shortage.get_page_count()))
    }

    pub fn has_shortage(&self) -> bool {
        self.shortage.get_page_count() > 0
    }

    pub fn record_freed_pages(&self, page_count: u32) {
        self.shortage.record_freed_pages(page_count.into());
    }

    pub fn has_memory_for_commit(&self) -> bool {
        self.count_pages_above(16) < 0
    }

    /// Pages that can be fetched again never take the last quarter of the spill files.
    pub fn can_spill_fetched_pages(&self) -> bool {
        self.spill.count_pages_above(12) < 0 && !self.spill.is_failing()
    }

    /// A release of archived pages goes on until the spill files are half empty, and any shortage has ended.
    fn needs_spill_space(&self) -> bool {
        self.spill.count_pages_above(8) > 0 || self.spill.is_failing() || self.has_shortage()
    }

    /// Frees up to an eighth of the used spill space by dropping pages that can be fetched again.
    fn free_fetched_pages(&self) {
        let mut remaining_count = self.spill.count_pages_above(0) / 8;
        while remaining_count > 0 {
            let Some(table) = self.fetched_tables.lock().pop_front() else { return };
            remaining_count -= table.upgrade().map_or(0, |table| table.free_fetched_pages(remaining_count));
        }
    }

    /// Fails unless the cache can keep the pages that bulk work is about to fetch.
    pub fn check_space_for_fetches(&self) -> Result<()> {
        if self.has_memory_for_bulk_data() || self.can_spill_fetched_pages() {
            Ok(())
        } else {
            self.reclaim_memory()
        }
    }

    /// When the spill files are full, eviction can still free the memory of pages that they already hold, and the
    /// spill space of fetched pages. Only the cache's user can free written pages, so a failure records a shortage.
    fn reclaim_memory(&self) -> Result<()> {
        self.run_blocking(|| self.evictor.wait_for_round());
        if self.has_memory_for_bulk_data() {
            return Ok(());
        }
        self.shortage.record_refusal(self.count_pages_above(0) + self.spill.count_pages_above(0));
        Err(StorageError::CacheFull)
    }

    fn has_memory_for_bulk_data(&self) -> bool {
        self.count_pages_above(15) < 0
    }

    fn needs_eviction(&self) -> bool {
        self.count_pages_above(14) > 0
    }

    /// Eviction continues to 1 MiB below its threshold, so that its thread is not woken for every page.
    fn is_eviction_complete(&self) -> bool {
        self.count_pages_above(14) <= -(self.budget_pages / 16).min(256)
    }

    fn count_pages_above(&self, budget_sixteenths: i64) -> i64 {
        self.count_resident_pages() - self.budget_pages * budget_sixteenths / 16
    }

    fn add_resident_bytes(&self, difference: i64) {
        self.resident_bytes.fetch_add(difference, Relaxed);
        if difference > 0 && (self.needs_eviction() || self.needs_prefault()) {
            self.evictor.wake();
        }
    }
}
