//! Reads blocks from the disk cache, and downloads them into it.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use super::{DiskAccess, Reservation};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::frame::has_valid_checksum;
use crate::restore::pieces::{MAX_GAP_BYTES, extract_frame};
use crate::restore::run::BlockAddress;
use crate::store::read_cache::ReadMode;

/// The size of one download and of its file, unless a single block is larger. A download arrives as one burst, which
/// delays the log's packets.
const MAX_FILE_BYTES: u64 = 1 << 20;

impl BlockAddress {
    fn get_range_in_part(&self) -> Range<u64> {
        self.offset_in_part..self.offset_in_part + (self.end - self.start)
    }

    pub fn is_on_disk(&self) -> bool {
        self.part.find_file(&self.get_range_in_part()).is_some()
    }
}

/// Joins those of `blocks` that are not on the disk into ranges, each of which is one download.
pub(crate) fn plan_downloads(blocks: impl Iterator<Item = BlockAddress>) -> Vec<BlockAddress> {
    let mut ranges: Vec<BlockAddress> = Vec::new();
    for block in blocks.filter(|block| !block.is_on_disk()) {
        match ranges.last_mut() {
            Some(range)
                if range.part.id == block.part.id
                    && block.start.checked_sub(range.end).is_some_and(|gap| gap <= MAX_GAP_BYTES)
                    && block.end - range.start <= MAX_FILE_BYTES =>
            {
                range.end = block.end;
            }
            _ => ranges.push(block),
        }
    }
    ranges
}

pub(crate) fn convert_disk_error(error: io::Error) -> ArchiveError {
    match error.kind() {
        io::ErrorKind::TimedOut => ArchiveError::Unavailable(format!("the disk cache is stalled: {error}")),
        _ => ArchiveError::Invalid(format!(
            "the disk cache, bounded by archive.disk_cache_mib, failed: {error}"
        )),
    }
}

impl Archive {
    /// Returns the block's frame if the disk cache has it intact.
    pub(crate) fn read_block_from_disk(&self, block: &BlockAddress, access: DiskAccess) -> Option<Bytes> {
        let cache = self.shared.disk_cache.get()?;
        cache.read_range(&block.part, &block.get_range_in_part(), access, has_valid_checksum)
    }

    /// Downloads a result of `plan_downloads`. On a background handle, downloads share a limit on their rate.
    pub(crate) async fn download_to_disk(&self, range: BlockAddress) -> Result<()> {
        let Some(cache) = self.shared.disk_cache.get() else { return Ok(()) };
        let (tasks, size_bytes) = (&self.get_client().tasks, range.end - range.start);
        let mut reservation = Reservation::new(cache);
        let reserve = move || reservation.grow_to(size_bytes).map(|()| reservation);
        let reservation = tasks.run_blocking(reserve).await.map_err(convert_disk_error)?;
        if self.get_cached_range(&range.region, range.start..range.end).is_none() {
            self.pace_download(size_bytes).await;
        }
        // A takeover's first calls need the same segments, and share these reads through the read cache.
        let is_shared = !self.is_background && range.region.is_in_segment();
        let mode = if is_shared { ReadMode::Requested } else { ReadMode::Direct };
        let slices = self.read_data_range(&range.region, range.start..range.end, mode).await?;
        let archive = self.clone();
        let write_file = move || {
            reservation.write_file(
                &range.part,
                range.offset_in_part,
                &extract_frame(&range, &slices),
                &mut archive.start_duty_cycle(),
            )
        };
        tasks.run_blocking(write_file).await.map_err(convert_disk_error)
    }
}
