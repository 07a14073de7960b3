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
    reads: BTreeMap<(Arc<str>, u64, u64), SharedRead>,
    used_bytes: u64,
}

/// The bytes of one object that hold one partition's blocks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Region {
    pub path: Arc<str>,
    pub start: u64,
    pub end: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadMode {
    /// Reads exactly the range.
    Direct,
    /// Reads exactly the range, and shares it with reads of the same range.
    Cached,
    /// Reads and shares the region's extents around the range, since other entities are about to need them.
    Extents,
}

impl Archive {
    /// Reads an index. Indexes can use the part of the cache that data cannot.
    pub(crate) async fn read_index_range(&self, path: &Arc<str>, range: Range<u64>) -> Result<Bytes> {
        match self.start_shared_read(path, range.clone(), self.config().read_cache_mib << 20) {
            Some(read) => read.await,
            None => self.get_object_range(path, range).await,
        }
    }

    /// Reads `range`, which must lie within `region`.
    pub(crate) async fn read_data_range(
        &self,
        region: &Region,
        range: Range<u64>,
        mode: ReadMode,
    ) -> Result<Bytes> {
        let extents: Vec<Range<u64>> = match mode {
            ReadMode::Direct => return self.get_object_range(&region.path, range).await,
            ReadMode::Cached => vec![range.clone()],
            ReadMode::Extents => (range.start - (range.start - region.start) % EXTENT_BYTES..range.end)
                .step_by(EXTENT_BYTES as usize)
                .map(|start| start..region.end.min(start.saturating_add(EXTENT_BYTES)))
                .collect(),
        };
        let limit_bytes = (self.config().read_cache_mib << 20) / 8 * 7;
        let slices = try_join_all(extents.into_iter().map(|extent| {
            let (start, end) = (range.start.max(extent.start), range.end.min(extent.end));
            let read = self.start_shared_read(&region.path, extent.clone(), limit_bytes);
            async move {
                match read {
                    Some(read) => {
                        Ok(read.await?.slice((start - extent.start) as usize..(end - extent.start) as usize))
                    }
                    None => Box::pin(self.get_object_range(&region.path, start..end)).await,
                }
            }
        }))
        .await?;
        Ok(if let [slice] = &slices[..] { slice.clone() } else { slices.concat().into() })
    }

    pub(crate) fn get_free_cache_bytes(&self) -> u64 {
        (self.config().read_cache_mib << 20).saturating_sub(self.shared.read_cache.0.lock().used_bytes)
    }

    fn start_shared_read(&self, path: &Arc<str>, range: Range<u64>, limit_bytes: u64) -> Option<SharedRead> {
        let key = (path.clone(), range.start, range.end);
        let range_bytes = range.end.saturating_sub(range.start);
        let mut cache = self.shared.read_cache.0.lock();
        if let Some(read) = cache.reads.get(&key) {
            return Some(read.clone());
        }
        if range_bytes > limit_bytes.saturating_sub(cache.used_bytes) {
            return None;
        }
        cache.used_bytes += range_bytes;
        let (archive, task_key) = (self.clone(), key.clone());
        let read = self.spawn_operation(async move {
            let result = archive.get_object_range(&task_key.0, range).await;
            let tasks = archive.shared.tasks.clone();
            let remove_entry = move || {
                let mut cache = archive.shared.read_cache.0.lock();
                cache.reads.remove(&task_key);
                cache.used_bytes -= range_bytes;
            };
            if result.is_ok() {
                tasks.spawn(tokio::time::sleep(ENTRY_LIFETIME).map(move |()| remove_entry()));
            } else {
                remove_entry();
            }
            result
        });
        Some(cache.reads.entry(key).or_insert(read.shared()).clone())
    }
}
