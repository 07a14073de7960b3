//! The pages that must be freed because a write was refused.
//!
//! The rollback of that write can bring the cache's usage below every threshold, although its retry would not fit either.

use std::sync::atomic::{AtomicI64, AtomicU32, Ordering::Relaxed};

/// The final size of a refused write is unknown, so each refusal asks for the cached pages divided by this.
const FREED_SHARE_DIVISOR: i64 = 4;
/// A shortage that nothing can reduce ends after this many maintenance intervals without a refusal.
const MAX_AGE_INTERVALS: u32 = 30;

#[derive(Default)]
pub(super) struct Shortage {
    /// Zero or negative without a shortage.
    page_count: AtomicI64,
    age_intervals: AtomicU32,
}

impl Shortage {
    pub fn get_page_count(&self) -> i64 {
        self.page_count.load(Relaxed)
    }

    pub fn record_refusal(&self, cached_page_count: i64) {
        self.age_intervals.store(0, Relaxed);
        self.page_count.store(cached_page_count / FREED_SHARE_DIVISOR, Relaxed);
    }

    pub fn record_freed_pages(&self, page_count: i64) {
        self.page_count.fetch_sub(page_count, Relaxed);
    }

    pub fn record_maintenance_interval(&self) {
        if self.age_intervals.fetch_add(1, Relaxed) == MAX_AGE_INTERVALS {
            self.page_count.store(0, Relaxed);
        }
    }
}
