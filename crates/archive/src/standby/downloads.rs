//! Chooses which of a partition's blocks the disk cache should hold, and downloads them.

use std::collections::{BTreeSet, HashSet};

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
    /// Leaves out `prepared_keys`. A busy entity fills most of each new layer, and the standby already has those commits
    /// from the segments. This follows every segment, so it visits the entities only if a block is missing.
    pub(crate) fn plan_layer_downloads(&self, prepared_keys: &[EntityKey]) -> LayerDownloads {
        let (mut initial, mut remaining) = (Vec::new(), Vec::new());
        let prepared_fingerprints = Vec::from_iter(prepared_keys.iter().map(compute_fingerprint));
        // After a split, layers also hold the entities of other partitions.
        let fingerprints = std::cell::LazyCell::new(|| {
            HashSet::<u32>::from_iter(self.entities.keys().map(compute_fingerprint))
        });
        for layer in self.view.layers.iter().rev() {
            let missing_indexes = layer.find_missing_blocks();
            if missing_indexes.is_empty() {
                continue;
            }
            let mut first_chunks = vec![u32::MAX; missing_indexes.len()];
            for (fingerprint, span) in &layer.summary.spans {
                if let Ok(index) = missing_indexes.binary_search(&span.block_index)
                    && !prepared_fingerprints.contains(fingerprint)
                    && fingerprints.contains(fingerprint)
                {
                    first_chunks[index] = span.first_chunk.min(first_chunks[index]);
                }
            }
            for (block_index, first_chunk) in missing_indexes.into_iter().zip(first_chunks) {
                let locate_block = || layer.locate_block(block_index as usize);
                match first_chunk {
                    u32::MAX => {}
                    _ if first_chunk < MAX_COMPLETE_PAGES / CHUNK_PAGES => initial.push(locate_block()),
                    _ => remaining.push(locate_block()),
                }
            }
        }
        // Until their next checkpoint, these entities start from a dormant snapshot.
        let entities =
            self.view.dormant.iterate_layers().next().map(|_| &self.entities).into_iter().flatten();
        let awakened = entities.filter(|(_, entity)| entity.layer_sequence == Sequence(0));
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
