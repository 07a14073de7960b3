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

use crate::Archive;
use crate::error::Result;

const EXTENT_BYTES: u64 = 2 << 20;
const ENTRY_LIFETIME: Duration = Duration::from_secs(6);

type SharedRead = Shared<BoxFuture<'static, Result<Bytes>>>;

#[derive(Default)]
pub(crate) struct ReadCache(Mutex<CacheState>);

#[derive(Default)]
struct CacheState {
    reads: BTreeMap<Region, SharedRead>,
    used_bytes: u64,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadMode {
    /// Reads exactly the range, unless its extents are cached.
    Direct,
    /// Reads and caches the extents around the range, since other reads are about to need them.
    Extents,
}

impl Archive {
    pub(crate) async fn read_index_range(&self, path: &Arc<str>, range: Range<u64>) -> Result<Bytes> {
        match self.start_shared_read(&Region { path: path.clone(), start: range.start, end: range.end }) {
            Some(read) => read.await,
            None => self.get_object_range(path, range).await,
        }
    }

    /// Returns consecutive slices, each with its offset in the object, that together contain `range`.
    /// `region` holds one partition's blocks, and `range` must lie within it.
    pub(crate) async fn read_data_range(
        &self,
        region: &Region,
        range: Range<u64>,
        mode: ReadMode,
    ) -> Result<Vec<(u64, Bytes)>> {
        let find_read = |extent: Region| {
            let read = match mode {
                ReadMode::Direct => self.shared.read_cache.0.lock().reads.get(&extent).cloned(),
                ReadMode::Extents => self.start_shared_read(&extent),
            };
            Some(read?.map(move |content| Ok((extent.start, content?))))
        };
        let reads: Option<Vec<_>> = region.find_extents(range.clone()).map(find_read).collect();
        match reads {
            Some(reads) => try_join_all(reads).await,
            None => Ok(vec![(range.start, self.get_object_range(&region.path, range).await?)]),
        }
    }

    /// Returns `None` if the cache is full. Its last eighth is for indexes and other ranges that are smaller than
    /// an extent, which save the most requests per byte.
    pub(crate) fn start_shared_read(&self, region: &Region) -> Option<SharedRead> {
        let mut cache = self.shared.read_cache.0.lock();
        if let Some(read) = cache.reads.get(region) {
            return Some(read.clone());
        }
        let (size_bytes, capacity_bytes) = (region.get_size_bytes(), self.config().read_cache_mib << 20);
        let limit_bytes = if size_bytes < EXTENT_BYTES { capacity_bytes } else { capacity_bytes / 8 * 7 };
        if size_bytes > limit_bytes.saturating_sub(cache.used_bytes) {
            return None;
        }
        cache.used_bytes += size_bytes;
        let (archive, key) = (self.clone(), region.clone());
        let read = self.spawn_operation(async move {
            let result = archive.get_object_range(&key.path, key.start..key.end).await;
            let tasks = archive.shared.tasks.clone();
            let remove_entry = move || {
                let mut cache = archive.shared.read_cache.0.lock();
                cache.reads.remove(&key);
                cache.used_bytes -= size_bytes;
            };
            if result.is_ok() {
                tasks.spawn(tokio::time::sleep(ENTRY_LIFETIME).map(move |()| remove_entry()));
            } else {
                remove_entry();
            }
            result
        });
        Some(cache.reads.entry(region.clone()).or_insert(read.shared()).clone())
    }
}
