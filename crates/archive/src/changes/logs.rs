//! The reads of logs that the partitions of one page share: manifests, listings and the directories of segments.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_protocol::{BatchIndex, LogId, LogManifest, SegmentReference};
use tokio::sync::OnceCell;

use super::{ChangeFeed, Shard};
use crate::error::{ArchiveError, Result};
use crate::format::paths::{format_log_path, format_segment_path};
use crate::format::segment::{Section, SegmentOrigin, decode_directory, slice_range};

/// A directory rarely exceeds this size. The feed does not need the indexes before it.
const SUFFIX_BYTES: u64 = 32 << 10;
/// With few shards, a page needs many sections of each segment, and reads a small segment with one request.
const MAX_WHOLE_SEGMENT_BYTES: u64 = 512 << 10;
const MAX_WHOLE_SEGMENT_SHARD_COUNT: u32 = 4;
const MAX_CACHED_BYTES: usize = 64 << 20;

/// Loads each value once.
struct LoadedValues<K, V>(Mutex<BTreeMap<K, Arc<OnceCell<V>>>>);

impl<K: Ord, V: Clone> LoadedValues<K, V> {
    async fn get_or_load(&self, key: K, load: impl Future<Output = V>) -> V {
        let cell = self.0.lock().entry(key).or_default().clone();
        cell.get_or_init(|| load).await.clone()
    }
}

pub(super) struct OpenSegment {
    pub path: String,
    pub sections: Vec<Section>,
    suffix: Bytes,
    suffix_offset: u64,
}

/// Batches that no stored segment holds.
pub(super) struct Hole {
    /// The stored segments before the hole, in order of first batch.
    pub previous_segments: Vec<SegmentReference>,
    pub next_batch: BatchIndex,
}

pub(super) struct LogCache {
    feed: Arc<ChangeFeed>,
    shard: Shard,
    manifests: LoadedValues<LogId, Result<Arc<LogManifest>>>,
    listings: LoadedValues<LogId, Result<Arc<[SegmentReference]>>>,
    segments: LoadedValues<(LogId, u64), Result<Arc<OpenSegment>>>,
    cached_bytes: AtomicUsize,
}

impl LogCache {
    pub fn new(feed: Arc<ChangeFeed>, shard: Shard) -> Self {
        Self {
            feed,
            shard,
            manifests: LoadedValues(Mutex::default()),
            listings: LoadedValues(Mutex::default()),
            segments: LoadedValues(Mutex::default()),
            cached_bytes: AtomicUsize::new(0),
        }
    }

    pub fn is_full(&self) -> bool {
        self.cached_bytes.load(Ordering::Relaxed) > MAX_CACHED_BYTES
    }

    pub async fn get_manifest(&self, log_id: LogId) -> Result<Arc<LogManifest>> {
        let load = async {
            let (path, _permit) = (format_log_path(log_id), self.feed.manifest_permits.acquire().await);
            let manifest = self.feed.archive.read_checked_log_manifest(log_id).await?;
            manifest.map(|manifest| Arc::new(manifest.body)).ok_or(ArchiveError::NotFound(path))
        };
        self.manifests.get_or_load(log_id, load).await
    }

    /// Finds a segment that holds `batch`, which must be archived.
    ///
    /// Pruned segments are found by listing, among uploads that were never recorded. Up to the archived index those
    /// hold the same batches (R3), but one that starts before `batch` may make the feed repeat commits.
    pub async fn find_segment(
        &self,
        log: &LogManifest,
        batch: BatchIndex,
    ) -> Result<Result<SegmentReference, Hole>> {
        let has_batch =
            |segment: &&SegmentReference| (segment.first_batch..=segment.last_batch).contains(&batch);
        if let Some(segment) = log.segments.iter().find(has_batch) {
            return Ok(Ok(segment.clone()));
        }
        let log_id = log.log_id;
        let load = async {
            let _permit = self.feed.manifest_permits.acquire().await;
            Ok(self
                .feed
                .archive
                .list_segments(log_id, log_id)
                .await?
                .remove(&log_id)
                .unwrap_or_default()
                .into())
        };
        let listing = self.listings.get_or_load(log_id, load).await?;
        let candidates =
            listing.iter().filter(has_batch).filter(|segment| segment.last_batch <= log.archived_index);
        if let Some(segment) = candidates.max_by_key(|segment| (segment.first_batch, segment.last_batch)) {
            return Ok(Ok(segment.clone()));
        }
        if !log.is_closed() && listing.iter().any(|segment| has_batch(&segment)) {
            return Err(ArchiveError::Unavailable(format!(
                "the segments of log {log_id} changed during the read"
            )));
        }
        let (earlier, later) =
            listing.split_at(listing.partition_point(|segment| segment.first_batch <= batch));
        let first_recorded = log.get_pruned_index().next();
        Ok(Err(Hole {
            previous_segments: earlier.iter().filter(|segment| segment.last_batch < batch).cloned().collect(),
            next_batch: later
                .first()
                .map_or(first_recorded, |segment| segment.first_batch.min(first_recorded)),
        }))
    }

    pub async fn open_segment(&self, log_id: LogId, segment: &SegmentReference) -> Result<Arc<OpenSegment>> {
        self.segments.get_or_load((log_id, segment.id), self.load_segment(log_id, segment)).await
    }

    async fn load_segment(&self, log_id: LogId, segment: &SegmentReference) -> Result<Arc<OpenSegment>> {
        let (path, size) = (format_segment_path(log_id, segment), segment.object_bytes);
        let is_read_whole =
            size <= MAX_WHOLE_SEGMENT_BYTES && self.shard.count <= MAX_WHOLE_SEGMENT_SHARD_COUNT;
        let mut suffix_offset = if is_read_whole { 0 } else { size.saturating_sub(SUFFIX_BYTES) };
        loop {
            let suffix = self.fetch_range(&path, suffix_offset..size).await?;
            match decode_directory(&suffix, Some(SegmentOrigin::new(log_id, segment))) {
                Ok(sections) => {
                    self.cached_bytes.fetch_add(suffix.len() + size_of_val(&sections[..]), Ordering::Relaxed);
                    return Ok(Arc::new(OpenSegment { path, sections, suffix, suffix_offset }));
                }
                Err(_) if suffix_offset > segment.index_offset => suffix_offset = segment.index_offset,
                Err(error) => return Err(self.feed.archive.report_damage(&path, error)),
            }
        }
    }

    pub async fn read_range(&self, segment: &OpenSegment, range: Range<u64>) -> Result<Bytes> {
        if range.start < segment.suffix_offset {
            return self.fetch_range(&segment.path, range).await;
        }
        slice_range(&segment.suffix, segment.suffix_offset, &range)
            .map_err(|error| ArchiveError::from_damage(&segment.path, error))
    }

    /// Bypasses the read cache, whose space the restores after a failover need.
    async fn fetch_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let _permit = self.feed.range_permits.acquire().await;
        self.feed.archive.get_object_range(path, range).await
    }
}
