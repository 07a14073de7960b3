//! How much the erasure of full-text terms can add to a transaction without exceeding a limit.

use pindb_protocol::PAGE_BYTES;

use super::Transaction;
use super::encoder::CommitEncoder;
use crate::error::Result;
use crate::sqlite::VirtualFile;

const MAX_PAGE_DELTA_BYTES: usize = PAGE_BYTES + PAGE_BYTES / 64;

/// The sum of the fields is an upper bound on the deltas of the pending pages.
#[derive(Default)]
pub(super) struct DeltaEstimate {
    measured_bytes: u64,
    /// Counts each page write since the measurement as a whole page.
    unmeasured_bytes: u64,
}

impl DeltaEstimate {
    pub fn record_page_write(&mut self) {
        self.unmeasured_bytes += MAX_PAGE_DELTA_BYTES as u64;
    }
}

impl Transaction {
    /// A lower bound on the deltas that the commit can still take. Most of a changed page can be equal or zero, so if
    /// the estimate is below `required_bytes`, the pending pages are measured, at most once per 1/32 of the limit.
    pub fn estimate_commit_headroom_bytes(&mut self, required_bytes: u64) -> u64 {
        let limit_bytes = self.database.get_cache().config.get_effective_commit_limit_bytes();
        let DeltaEstimate { measured_bytes, unmeasured_bytes } = self.delta_estimate;
        let headroom_bytes = limit_bytes.saturating_sub(measured_bytes + unmeasured_bytes);
        // The commit reads the same pages, and reports an error that persists.
        if headroom_bytes < required_bytes
            && unmeasured_bytes > limit_bytes / 32
            && let Ok(measured_bytes) = self.measure_pending_deltas()
        {
            self.delta_estimate = DeltaEstimate { measured_bytes, unmeasured_bytes: 0 };
            return limit_bytes.saturating_sub(measured_bytes);
        }
        headroom_bytes
    }

    /// The bytes by which the file can still grow within `max_database_bytes`.
    pub fn get_database_headroom_bytes(&self) -> u64 {
        self.database.get_cache().config.max_database_bytes.saturating_sub(self.get_size_bytes())
    }

    #[cold]
    fn measure_pending_deltas(&self) -> Result<u64> {
        let mut delta_bytes = 0;
        self.pending.visit_pages(|page_index, checksum, page| {
            let mut encoder = CommitEncoder::new(self.layout, 0, MAX_PAGE_DELTA_BYTES);
            self.encode_page(&mut encoder, page_index, page, checksum)?;
            delta_bytes += encoder.builder.get_encoded_bytes() as u64;
            Ok(())
        })?;
        Ok(delta_bytes)
    }
}
