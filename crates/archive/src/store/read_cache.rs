//! Single-flight reads of ranges of immutable objects, kept for a few seconds.
//!
//! A full cache admits nothing and evicts nothing. Evicting would make a working set that exceeds the cache
//! read a whole extent for each block; without eviction such reads fetch only their own bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Archive;
use crate::error::Result;
use crate::format::paths::SEGMENT_DIRECTORY;

const EXTENT_BYTES: u64 = 2 << 20;
/// The multiple of the median latency of a GET for which a call waits for extents alone.
const EXTENT_WAIT_FACTOR: u64 = 3;
/// A duplicate of a smaller range, such as one block, needs none of the `large_duplicate_permits`.
const MIN_LARGE_DUPLICATE_BYTES: u64 = 256 << 10;
const ENTRY_LIFETIME: Duration = Duration::from_secs(6);
/// An entry also lasts for this multiple of its read's duration, since a warm-up precedes its claim by several requests.
const LIFETIME_PER_READ_DURATION: u32 = 4;

/// Consecutive parts of an object, each with its offset.
pub(crate) type Slices = Vec<(u64, Bytes)>;
type SharedRead = Shared<BoxFuture<'static, Result<Bytes>>>;

#[derive(Default)]
pub(crate) struct ReadCache(Mutex<CacheState>);

#[derive(Default)]
struct CacheState {
    reads: BTreeMap<Region, CacheEntry>,
    used_bytes: u64,
}

struct CacheEntry {
    read: SharedRead,
    /// Notified when a foreground request shares the read.
    foreground_demand: Arc<Notify>,
}

impl CacheEntry {
    fn share_read(&self, archive: &Archive) -> SharedRead {
        if !archive.is_subject_to_pacing() {
            self.foreground_demand.notify_one();
        }
        self.read.clone()
    }
}

/// A range of one object.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Region {
    pub path: Arc<str>,
    pub start: u64,
    pub end: u64,
}

impl Region {
    /// The extents of this region that overlap `range`, which must lie within it.
    pub fn find_extents(&self, range: Range<u64>) -> impl Iterator<Item = Self> + '_ {
        (range.start - (range.start - self.start) % EXTENT_BYTES..range.end)
            .step_by(EXTENT_BYTES as usize)
            .map(|start| Self {
                path: self.path.clone(),
                start,
                end: self.end.min(start.saturating_add(EXTENT_BYTES)),
            })
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    pub fn is_in_segment(&self) -> bool {
        self.path.starts_with(SEGMENT_DIRECTORY)
    }

    /// Whether the region is smaller than a full extent.
    pub fn is_short(&self) -> bool {
        self.get_size_bytes() < EXTENT_BYTES
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadMode {
    /// Reads exactly the range, unless its extents are cached.
    Direct,
    /// Reads and caches the extents around the range, since other reads are about to need them.
    Prefetch,
    /// Like `Prefetch`, but a call waits. If the extents are slow to arrive, it also reads exactly the range.
    Requested,
}

impl Archive {
    pub(crate) async fn read_index_range(&self, path: &Arc<str>, range: Range<u64>) -> Result<Bytes> {
        match self.start_shared_read(&Region { path: path.clone(), start: range.start, end: range.end }) {
            Some(read) => read.await,
            None => self.get_object_range(path, range).await,
        }
    }

    /// Returns slices that together contain `range`. `region` holds one partition's blocks, and `range` must lie
    /// within it.
    pub(crate) async fn read_data_range(
        &self,
        region: &Region,
        range: Range<u64>,
        mode: ReadMode,
    ) -> Result<Slices> {
        let find_read = |extent: Region| {
            let read = match mode {
                ReadMode::Direct => self.find_shared_read(&extent),
                ReadMode::Prefetch => self.to_background().start_shared_read(&extent),
                ReadMode::Requested => self.start_shared_read(&extent),
            };
            Some(read?.map(move |content| Ok((extent.start, content?))))
        };
        let reads: Option<Vec<_>> = region.find_extents(range.clone()).map(find_read).collect();
        let is_large = range.end - range.start >= MIN_LARGE_DUPLICATE_BYTES;
        let read_directly = async {
            let archive = if mode == ReadMode::Prefetch { &self.to_background() } else { self };
            Ok(vec![(range.start, archive.get_object_range(&region.path, range).await?)])
        };
        let Some(reads) = reads.map(try_join_all) else { return read_directly.await };
        if mode != ReadMode::Requested {
            return reads.await;
        }
        let delay = self.get_client().get_latency.get_hedge_delay(EXTENT_WAIT_FACTOR);
        let read_duplicate = async {
            // A queue for the permits would start one duplicate after another just as their extents arrive.
            let _permit = loop {
                tokio::time::sleep(delay).await;
                if let Ok(permit) = self.shared.large_duplicate_permits.try_acquire_many(is_large.into())
                    && self.try_pay_for_duplicate()
                {
                    break permit;
                }
            };
            read_directly.await
        };
        tokio::select! {
            biased;
            slices = reads => slices,
            Ok(slices) = read_duplicate => Ok(slices),
        }
    }

    /// Like `read_data_range`, if all extents of `range` have arrived in the cache.
    pub(crate) fn get_cached_range(&self, region: &Region, range: Range<u64>) -> Option<Slices> {
        let get_slice =
            |extent: Region| Some((extent.start, self.find_shared_read(&extent)?.peek()?.clone().ok()?));
        region.find_extents(range).map(get_slice).collect()
    }

    fn find_shared_read(&self, region: &Region) -> Option<SharedRead> {
        self.shared.read_cache.0.lock().reads.get(region).map(|entry| entry.share_read(self))
    }

    /// Frees a full extent before its lifetime ends. Shorter ones can be segments that other partitions share.
    pub(crate) fn release_extent(&self, extent: &Region) {
        if !extent.is_short() {
            self.remove_shared_read(extent);
        }
    }

    pub(super) fn evict_cached_object(&self, path: &str) {
        let cache = self.shared.read_cache.0.lock();
        let regions = Vec::from_iter(cache.reads.keys().filter(|region| *region.path == *path).cloned());
        drop(cache);
        regions.iter().for_each(|region| self.remove_shared_read(region));
    }

    fn remove_shared_read(&self, region: &Region) {
        let mut cache = self.shared.read_cache.0.lock();
        if let Some(read) = cache.reads.remove(region) {
            cache.used_bytes -= region.get_size_bytes();
            drop((cache, read));
        }
    }

    /// Returns `None` if the cache is full. Its last eighth is for indexes and other ranges that are smaller than
    /// an extent, which save the most requests per byte.
    pub(crate) fn start_shared_read(&self, region: &Region) -> Option<SharedRead> {
        let mut cache = self.shared.read_cache.0.lock();
        if let Some(entry) = cache.reads.get(region) {
            return Some(entry.share_read(self));
        }
        let (size_bytes, capacity_bytes) = (region.get_size_bytes(), self.config().read_cache_mib << 20);
        let limit_bytes = if region.is_short() { capacity_bytes } else { capacity_bytes / 8 * 7 };
        if size_bytes > limit_bytes.saturating_sub(cache.used_bytes) {
            return None;
        }
        cache.used_bytes += size_bytes;
        let foreground_demand = Arc::new(Notify::new());
        let (archive, key, demand) = (self.clone(), region.clone(), foreground_demand.clone());
        let read = self.spawn_operation(async move {
            let start_time = archive.get_monotonic_time();
            let result = archive.read_region(&key, &demand).await;
            let lifetime = ENTRY_LIFETIME
                + LIFETIME_PER_READ_DURATION * archive.get_monotonic_time().saturating_sub(start_time);
            let tasks = archive.get_client().tasks.clone();
            let remove_entry = move || archive.remove_shared_read(&key);
            if result.is_ok() {
                tasks.spawn(tokio::time::sleep(lifetime).map(move |()| remove_entry()));
            } else {
                remove_entry();
            }
            result
        });
        let entry = CacheEntry { read: read.shared(), foreground_demand };
        Some(cache.reads.entry(region.clone()).or_insert(entry).read.clone())
    }

    /// A background read is repeated in the foreground if a foreground request would wait for its pacing.
    async fn read_region(&self, region: &Region, foreground_demand: &Notify) -> Result<Bytes> {
        let read_in_foreground = async {
            foreground_demand.notified().await;
            self.shared.throttling.wait_until_reads_are_paced().await;
            let foreground = Self { is_background: false, ..self.clone() };
            Box::pin(foreground.get_object_range(&region.path, region.start..region.end)).await
        };
        tokio::select! {
            biased;
            result = self.get_object_range(&region.path, region.start..region.end) => result,
            result = read_in_foreground, if self.is_subject_to_pacing() => result,
        }
    }
}
