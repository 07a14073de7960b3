//! The indexes of layers and segments in the disk cache. With them, an owner follows its own log and a restarted host
//! opens its partitions without reading those objects. Offsets in such a part are offsets in the object.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::{CachedPart, DiskAccess, PartContent};
use crate::Archive;
use crate::format::frame::has_valid_checksum;
use crate::format::segment::{Section, decode_directory};

/// The size of the integer that ends a segment.
const LENGTH_BYTES: usize = 4;

impl Archive {
    pub(crate) fn get_index_part(&self, path: &str) -> Arc<CachedPart> {
        self.get_cached_part(&format!("{path} indexes"))
    }

    pub(crate) fn copy_index_to_disk(&self, part: &Arc<CachedPart>, offset: u64, slices: Vec<Bytes>) {
        self.copy_to_disk(vec![PartContent { part: part.clone(), offset, slices }]);
    }

    pub(crate) async fn read_index_from_disk(
        &self,
        part: &Arc<CachedPart>,
        range: Range<u64>,
        is_intact: impl Fn(&[u8]) -> bool + Send + 'static,
    ) -> Option<Bytes> {
        let cache = self.shared.disk_cache.get()?;
        if let Some(content) = cache.read_range(part, &range, DiskAccess::NonBlocking, &is_intact) {
            return Some(content);
        }
        part.find_file(&range)?;
        let (cache, part) = (cache.clone(), part.clone());
        let read_range = move || cache.read_range(&part, &range, DiskAccess::Blocking, is_intact);
        self.get_client().tasks.run_blocking(read_range).await
    }

    /// Returns the directory of the segment that has `object_bytes` bytes and its indexes in `part`.
    pub(crate) async fn read_directory_from_disk(
        &self,
        part: &Arc<CachedPart>,
        object_bytes: u64,
    ) -> Option<Vec<Section>> {
        let frame_end = object_bytes.checked_sub(LENGTH_BYTES as u64)?;
        // The length has no checksum, but a wrong one selects bytes that fail the frame's.
        let length = self.read_index_from_disk(part, frame_end..object_bytes, |_| true).await?;
        let frame_start = frame_end.checked_sub(u32::from_le_bytes(*length.first_chunk()?).into())?;
        let is_intact = |suffix: &[u8]| has_valid_checksum(&suffix[..suffix.len() - LENGTH_BYTES]);
        // The origin was checked before the directory entered the cache.
        decode_directory(&self.read_index_from_disk(part, frame_start..object_bytes, is_intact).await?, None)
            .ok()
    }

    /// Returns the bytes from the first index of `sections` to the last.
    pub(crate) async fn read_section_indexes_from_disk(
        &self,
        part: &Arc<CachedPart>,
        sections: &[Section],
    ) -> Option<Bytes> {
        let range = sections.first()?.index.start..sections.last()?.index.end;
        let sizes =
            Vec::from_iter(sections.iter().map(|Section { index, .. }| index.end.wrapping_sub(index.start)));
        let is_intact = move |mut frames: &[u8]| {
            sizes.iter().all(|&size| frames.split_off(..size as usize).is_some_and(has_valid_checksum))
        };
        self.read_index_from_disk(part, range, is_intact).await
    }
}
