//! Chooses which of a partition's blocks the disk cache should hold, and downloads them.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::{EntityKey, Sequence};

use crate::Archive;
use crate::disk_cache::plan_downloads;
use crate::error::Result;
use crate::format::block::CHUNK_PAGES;
use crate::restore::entities::MAX_COMPLETE_PAGES;
use crate::restore::reader::ReaderState;
use crate::restore::run::{BlockAddress, compute_fingerprint};

/// The downloads of one partition that run at once while a move or a takeover waits for them.
const CONCURRENT_URGENT_DOWNLOADS: usize = 16;

/// The ranges of a partition's layers that the disk cache lacks.
pub(crate) struct LayerDownloads {
    /// What first calls read: whole small databases, and the start of the others.
    pub initial: Vec<BlockAddress>,
    /// The rest of the databases that are paged in on demand.
    pub remaining: Vec<BlockAddress>,
}

impl ReaderState {
    /// Leaves out the entities for which `is_prepared` holds. A busy entity fills most of each new layer, and the
    /// standby already has those commits from the segments.
    pub(crate) fn plan_layer_downloads(&self, is_prepared: impl Fn(&EntityKey) -> bool) -> LayerDownloads {
        let (mut initial, mut remaining) = (Vec::new(), Vec::new());
        // After a split, layers also hold the entities of other partitions.
        let fingerprints = std::cell::LazyCell::new(|| {
            BTreeSet::from_iter(self.entities.keys().filter(|key| !is_prepared(key)).map(compute_fingerprint))
        });
        for layer in self.view.layers.iter().rev() {
            if layer.iterate_blocks().all(|block| block.is_on_disk()) {
                continue;
            }
            let mut first_chunks = vec![u32::MAX; layer.iterate_blocks().len()];
            for (_, span) in layer.summary.spans.iter().filter(|entry| fingerprints.contains(&entry.0)) {
                let first_chunk = &mut first_chunks[span.block_index as usize];
                *first_chunk = span.first_chunk.min(*first_chunk);
            }
            for (block, first_chunk) in layer.iterate_blocks().zip(first_chunks) {
                match first_chunk {
                    u32::MAX => {}
                    _ if first_chunk < MAX_COMPLETE_PAGES / CHUNK_PAGES => initial.push(block),
                    _ => remaining.push(block),
                }
            }
        }
        // Until their next checkpoint, these entities start from a dormant snapshot.
        let awakened = self.entities.iter().filter(|(_, entity)| entity.layer_sequence == Sequence(0));
        let snapshots = awakened.filter_map(|(key, _)| self.view.dormant.find_blocks(key)).flatten();
        let mut initial = plan_downloads(initial.into_iter());
        initial.extend(BTreeSet::from_iter(snapshots.filter(|block| !block.is_on_disk())));
        LayerDownloads { initial, remaining: plan_downloads(remaining.into_iter()) }
    }
}

impl Archive {
    /// Downloads `ranges` into the disk cache. Returns `false` if it stopped early because `should_stop` held, which
    /// it checks before each range but the first.
    pub(crate) async fn download_ranges(
        &self,
        ranges: Vec<BlockAddress>,
        should_stop: &(dyn Fn() -> bool + Sync),
    ) -> Result<bool> {
        let concurrency = if self.is_background { 1 } else { CONCURRENT_URGENT_DOWNLOADS };
        let mut remaining_count = ranges.len();
        let mut downloads =
            stream::iter(ranges).map(|range| self.download_to_disk(range)).buffer_unordered(concurrency);
        while downloads.try_next().await?.is_some() {
            remaining_count -= 1;
            if should_stop() {
                break;
            }
        }
        Ok(remaining_count == 0)
    }
}
