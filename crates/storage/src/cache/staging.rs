//! Bounds the memory of large commits' deltas between their encoding and the log's admission.
//!
//! Long turns share the cores evenly, so the transactions of a bulk load would all encode at the same time.

use parking_lot::{Condvar, Mutex};

use super::Cache;

/// Commits above this size have their own limit, so that they delay no smaller one.
const MAX_MEDIUM_PAGES: u32 = 2048;
/// The concurrent encodings of medium commits, and of larger ones.
const MAX_COUNTS: [usize; 2] = [4, 1];

#[derive(Default)]
pub(super) struct StagingLimit {
    count: Mutex<usize>,
    released: Condvar,
}

pub(crate) struct StagingPermit<'a>(&'a StagingLimit);

impl Cache {
    pub fn acquire_staging_permit(&self, page_count: u32) -> StagingPermit<'_> {
        let class = usize::from(page_count > MAX_MEDIUM_PAGES);
        let limit = &self.staging_limits[class];
        let mut count = limit.count.lock();
        if *count == MAX_COUNTS[class] {
            self.run_blocking(|| limit.released.wait_while(&mut count, |count| *count == MAX_COUNTS[class]));
        }
        *count += 1;
        StagingPermit(limit)
    }
}

impl Drop for StagingPermit<'_> {
    fn drop(&mut self) {
        *self.0.count.lock() -= 1;
        self.0.released.notify_one();
    }
}
