//! Copies bytes that a host has uploaded or read into the disk cache. Nothing waits for the copy, and it may be skipped.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::{CachedPart, DiskCache, MIN_FREE_BYTES_TO_GROW, Reservation};
use crate::Archive;
use crate::duty_cycle::DutyCycle;

/// Bounds the memory that copies hold while the disk is slow.
pub(super) const MAX_PENDING_BYTES: usize = 128 << 20;
/// The free disk space, beyond `MIN_FREE_BYTES_TO_GROW`, that an owner's copies leave to those of standbys.
const STANDBY_RESERVE_BYTES: u64 = 1 << 30;

/// Consecutive frames of a part.
pub(crate) struct PartContent {
    pub part: Arc<CachedPart>,
    pub offset: u64,
    pub slices: Vec<Bytes>,
}

impl PartContent {
    fn get_size_bytes(&self) -> u64 {
        self.slices.iter().map(|slice| slice.len() as u64).sum()
    }

    fn is_missing(&self) -> bool {
        let range = self.offset..self.offset + self.get_size_bytes();
        !range.is_empty() && self.part.find_file(&range).is_none()
    }
}

impl DiskCache {
    /// An owner can keep its pages in the spill files instead, so it leaves the last quarter of the cache to standbys.
    pub fn has_space_for_owner(&self) -> bool {
        !self.is_stalled()
            && self.used_bytes.load(Relaxed) < self.capacity_bytes / 4 * 3
            && self.get_free_disk_bytes() >= MIN_FREE_BYTES_TO_GROW + STANDBY_RESERVE_BYTES
    }

    fn store_content(
        self: &Arc<Self>,
        content: &PartContent,
        duty_cycle: &mut DutyCycle,
    ) -> std::io::Result<()> {
        let mut reservation = Reservation::new(self);
        reservation.grow_to(content.get_size_bytes())?;
        reservation.write_file(&content.part, content.offset, &content.slices, duty_cycle)
    }
}

impl Archive {
    /// Starts to store `contents`, at the CPU priority of this handle.
    pub(crate) fn copy_to_disk(&self, contents: Vec<PartContent>) {
        let Some(cache) = self.shared.disk_cache.get().cloned() else { return };
        let size_bytes: u64 = contents.iter().map(PartContent::get_size_bytes).sum();
        let permit_count = size_bytes.min(MAX_PENDING_BYTES as u64) as u32;
        let Ok(permit) = cache.pending_byte_permits.clone().try_acquire_many_owned(permit_count) else {
            return;
        };
        let archive = self.clone();
        let store_contents = move || {
            let (_permit, mut duty_cycle) = (permit, archive.start_duty_cycle());
            let mut missing = contents.iter().filter(|content| content.is_missing());
            if cache.has_space_for_owner()
                && let Err(error) =
                    missing.try_for_each(|content| cache.store_content(content, &mut duty_cycle))
            {
                tracing::debug!(%error, "cannot copy an object into the disk cache");
            }
        };
        let tasks = self.get_client().tasks.clone();
        self.get_client().tasks.spawn(async move { tasks.run_blocking(store_contents).await });
    }
}
