//! Copies of layers and segments on the local disk, still compressed. Every read of blocks looks here first.
//!
//! A *part* is the blocks of one object of a layer or of one section of a segment, or an object's indexes. It is named
//! by its content, so a section stays cached when a merge copies it into another segment. A file holds consecutive
//! frames of one part, and its name says which, so the cache needs no catalog to survive a restart. Each read checks
//! the frame's own checksum, and a file that fails is deleted (S1).
//!
//! A part stays cached for as long as any view has its run, whether that is a standby's view or an owner's.

mod blocks;
mod disk;
mod indexes;
mod local_disk;
mod pacing;
mod sweep_counts;
mod write_through;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub(crate) use self::blocks::{convert_disk_error, plan_downloads};
pub use self::disk::{CacheDisk, CacheFile, DiskAccess};
pub use self::local_disk::LocalCacheDisk;
pub(crate) use self::pacing::DownloadPacer;
pub(crate) use self::write_through::PartContent;
use crate::Archive;
use crate::duty_cycle::DutyCycle;

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
const SWEEPS_PER_LISTING: u64 = 12;
/// A part that no view has is kept for this many sweeps, since its partition often returns after a restart or a move.
const MAX_UNUSED_SWEEPS: u32 = 120;
/// The cache stops growing at this much free disk space, before the spill files and the relay's log do.
const MIN_FREE_BYTES_TO_GROW: u64 = 3 << 30;
/// Below this much free disk space, the cache also deletes parts that are in use.
const MIN_FREE_BYTES: u64 = 2 << 30;

#[derive(Debug, Default)]
pub(crate) struct CachedPart {
    id: u128,
    /// The range of the part that each file holds.
    files: Mutex<Vec<Range<u64>>>,
    /// Set when a checkpoint or a compaction has replaced the part's run.
    pub is_obsolete: AtomicBool,
    unused_sweep_count: AtomicU32,
}

impl CachedPart {
    fn find_file(&self, range: &Range<u64>) -> Option<Range<u64>> {
        self.files.lock().iter().find(|file| file.start <= range.start && range.end <= file.end).cloned()
    }

    /// Returns a test of whether one file has a range, for ranges in ascending order. Unlike `find_file`, it takes
    /// constant time for each.
    pub fn create_range_filter(&self) -> impl FnMut(Range<u64>) -> bool + use<> {
        let (mut files, mut max_end) = (self.files.lock().clone(), None);
        files.sort_unstable_by_key(|file| std::cmp::Reverse(file.start));
        move |range| {
            while let Some(file) = files.pop_if(|file| file.start <= range.start) {
                max_end = max_end.max(Some(file.end));
            }
            Some(range.end) <= max_end
        }
    }

    fn format_file_name(&self, file: &Range<u64>) -> String {
        format!("{:032x}-{:x}-{:x}", self.id, file.start, file.end)
    }
}

fn parse_file_name(name: &str) -> Option<(u128, Range<u64>)> {
    let (id, range) = name.split_once('-')?;
    let (start, end) = range.split_once('-')?;
    let range = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
    Some((u128::from_str_radix(id, 16).ok()?, range))
}

pub(crate) struct DiskCache {
    disk: Arc<dyn CacheDisk>,
    capacity_bytes: u64,
    used_bytes: AtomicU64,
    parts: Mutex<BTreeMap<u128, Arc<CachedPart>>>,
    temporary_file_count: AtomicU64,
    /// The files whose deletion has timed out. Each sweep tries again.
    undeleted_files: Mutex<BTreeSet<String>>,
    /// One permit for each byte that `copy_to_disk` has not written yet.
    pending_byte_permits: Arc<Semaphore>,
}

/// Space in the cache, which is freed when this is dropped.
pub(crate) struct Reservation {
    cache: Arc<DiskCache>,
    size_bytes: u64,
}

impl Reservation {
    pub fn new(cache: &Arc<DiskCache>) -> Self {
        Self { cache: cache.clone(), size_bytes: 0 }
    }

    /// Raises the reservation to at least `size_bytes`, and deletes unused parts if necessary. This can block.
    pub fn grow_to(&mut self, size_bytes: u64) -> io::Result<()> {
        let (cache, added_bytes) = (&self.cache, size_bytes.saturating_sub(self.size_bytes));
        if cache.is_stalled() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let try_reserve = || {
            let add = |used: u64| Some(used + added_bytes).filter(|&total| total <= cache.capacity_bytes);
            cache.get_free_disk_bytes() >= MIN_FREE_BYTES_TO_GROW + added_bytes
                && cache.used_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
        };
        if added_bytes > 0 && !try_reserve() {
            cache.remove_unused_parts(|_| true);
            if !try_reserve() {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        self.size_bytes += added_bytes;
        Ok(())
    }

    /// Stores `slices`, which together have the reserved size and start at `offset` in `part`. This can block.
    fn write_file(
        mut self,
        part: &CachedPart,
        offset: u64,
        slices: &[Bytes],
        duty_cycle: &mut DutyCycle,
    ) -> io::Result<()> {
        let (cache, range) = (&self.cache, offset..offset + self.size_bytes);
        let name = part.format_file_name(&range);
        cache.undeleted_files.lock().remove(&name);
        let write_slices = |file: Box<dyn CacheFile>| {
            slices.iter().try_fold(0, |position, slice| {
                duty_cycle.pause_if_due();
                file.write_slices(vec![(position, slice.clone())]).map(|()| position + slice.len() as u64)
            })
        };
        cache.disk.create_file(&name).and_then(write_slices).inspect_err(|_| cache.delete_file(name))?;
        let mut files = part.files.lock();
        if !files.contains(&range) {
            files.push(range);
            self.size_bytes = 0;
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.cache.used_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

impl DiskCache {
    fn get_part(&self, id: u128) -> Arc<CachedPart> {
        let create_part = || Arc::new(CachedPart { id, ..CachedPart::default() });
        self.parts.lock().entry(id).or_insert_with(create_part).clone()
    }

    fn get_free_disk_bytes(&self) -> u64 {
        self.disk.get_free_bytes().unwrap_or(u64::MAX)
    }

    pub fn is_stalled(&self) -> bool {
        self.disk.is_stalled()
    }

    /// See [`CacheDisk::create_temporary_file`]. This can block.
    pub fn create_temporary_file(&self, timeout: Option<Duration>) -> io::Result<Box<dyn CacheFile>> {
        let name = format!("temporary.{}", self.temporary_file_count.fetch_add(1, Relaxed));
        self.disk.create_temporary_file(&name, timeout)
    }

    /// Returns the bytes `range` of `part` if one file has them and `is_intact` holds for them.
    fn read_range(
        &self,
        part: &CachedPart,
        range: &Range<u64>,
        access: DiskAccess,
        is_intact: impl Fn(&[u8]) -> bool,
    ) -> Option<Bytes> {
        let file_range = part.find_file(range)?;
        let name = part.format_file_name(&file_range);
        let mut content = vec![0; range.end.checked_sub(range.start)? as usize];
        match self.disk.read_file(&name, &mut content, range.start - file_range.start, access) {
            Ok(()) if is_intact(&content) || pindb_protocol::Mutation::S1TrustDiskCache.is_active() => {
                return Some(content.into());
            }
            // A deletion can block, so it is left to the blocking read that follows.
            _ if access == DiskAccess::NonBlocking => {}
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                metrics::counter!("pindb_archive_disk_cache_failures_total").increment(1);
            }
            result => {
                let error = result.err().unwrap_or_else(|| io::Error::other("a checksum does not match"));
                tracing::warn!(file = name, %error, "deleting an unreadable file from the disk cache");
                metrics::counter!("pindb_archive_disk_cache_failures_total").increment(1);
                self.remove_files(part, |file| *file == file_range);
            }
        }
        None
    }

    /// After any other error than a timeout, the file is found again at the next start.
    fn delete_file(&self, name: String) {
        if self.disk.remove_file(&name).is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            self.undeleted_files.lock().insert(name);
        }
    }

    fn remove_files(&self, part: &CachedPart, is_selected: impl Fn(&Range<u64>) -> bool) {
        let files: Vec<_> = part.files.lock().extract_if(.., |file| is_selected(file)).collect();
        for file in files {
            self.delete_file(part.format_file_name(&file));
            self.used_bytes.fetch_sub(file.end - file.start, Relaxed);
        }
    }

    fn remove_unused_parts(&self, is_selected: impl Fn(&CachedPart) -> bool) {
        let is_removed = |_: &u128, part: &mut Arc<CachedPart>| {
            if Arc::strong_count(part) == 1 {
                return is_selected(part);
            }
            part.unused_sweep_count.store(0, Relaxed);
            false
        };
        let removed: Vec<_> = self.parts.lock().extract_if(.., is_removed).collect();
        removed.iter().for_each(|(_, part)| self.remove_files(part, |_| true));
    }

    /// Forgets the files that another program has deleted or truncated, so that they are downloaded again.
    fn forget_missing_files(&self) {
        // A file that is written after this copy may be missing from the listing.
        let parts =
            Vec::from_iter(self.parts.lock().values().map(|part| (part.clone(), part.files.lock().clone())));
        let sizes = match self.disk.list_files() {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return,
            result => BTreeMap::from_iter(result.unwrap_or_default()),
        };
        for (part, mut files) in parts {
            files.retain(|file| sizes.get(&part.format_file_name(file)) != Some(&(file.end - file.start)));
            self.remove_files(&part, |file| files.contains(file));
        }
    }

    fn sweep_parts(&self, sweep_number: u64) {
        let undeleted_files = std::mem::take(&mut *self.undeleted_files.lock());
        undeleted_files.into_iter().for_each(|name| self.delete_file(name));
        if sweep_number.is_multiple_of(SWEEPS_PER_LISTING) {
            self.forget_missing_files();
        }
        let is_disk_full = || self.get_free_disk_bytes() < MIN_FREE_BYTES;
        let was_disk_full = is_disk_full();
        self.remove_unused_parts(|part| {
            was_disk_full
                || part.is_obsolete.load(Relaxed)
                || part.files.lock().is_empty()
                || part.unused_sweep_count.fetch_add(1, Relaxed) >= MAX_UNUSED_SWEEPS
        });
        if let Err(error) = self.save_sweep_counts() {
            tracing::debug!(%error, "cannot save the sweep counts of the disk cache");
        }
        if was_disk_full {
            let parts: Vec<_> = self.parts.lock().values().cloned().collect();
            parts.iter().take_while(|_| is_disk_full()).for_each(|part| self.remove_files(part, |_| true));
        }
        metrics::gauge!("pindb_archive_disk_cache_bytes").set(self.used_bytes.load(Relaxed) as f64);
    }
}

impl Archive {
    /// Gives the archive a disk cache, with the files that earlier processes left on `disk`. Call it once, before
    /// any partition is opened. This can block.
    pub fn attach_disk_cache(&self, disk: Arc<dyn CacheDisk>) -> io::Result<()> {
        let mut cache = DiskCache {
            disk,
            capacity_bytes: match self.config().disk_cache_mib {
                0 => u64::MAX,
                capacity_mib => capacity_mib.saturating_mul(1 << 20),
            },
            used_bytes: AtomicU64::new(0),
            parts: Mutex::default(),
            temporary_file_count: AtomicU64::new(0),
            undeleted_files: Mutex::default(),
            pending_byte_permits: Arc::new(Semaphore::new(write_through::MAX_PENDING_BYTES)),
        };
        let mut sweep_counts_bytes = None;
        for (name, size_bytes) in cache.disk.list_files()? {
            let has_room = *cache.used_bytes.get_mut() + size_bytes <= cache.capacity_bytes;
            match parse_file_name(&name) {
                Some((id, range)) if has_room && range.end.checked_sub(range.start) == Some(size_bytes) => {
                    cache.get_part(id).files.lock().push(range);
                    *cache.used_bytes.get_mut() += size_bytes;
                }
                None if name == sweep_counts::FILE_NAME => sweep_counts_bytes = Some(size_bytes),
                _ => _ = cache.disk.remove_file(&name),
            }
        }
        if let Some(Err(error)) = sweep_counts_bytes.map(|size_bytes| cache.load_sweep_counts(size_bytes)) {
            tracing::debug!(%error, "cannot load the sweep counts of the disk cache");
        }
        let cache = self.shared.disk_cache.get_or_init(|| Arc::new(cache)).clone();
        let tasks = self.shared.tasks.to_background_scope();
        tasks.clone().spawn(async move {
            for sweep_number in 1.. {
                tokio::time::sleep(SWEEP_INTERVAL).await;
                let cache = cache.clone();
                tasks.run_blocking(move || cache.sweep_parts(sweep_number)).await;
            }
        });
        Ok(())
    }

    /// `content_name` must be equal only for parts with the same bytes.
    pub(crate) fn get_cached_part(&self, content_name: &str) -> Arc<CachedPart> {
        let id = xxhash_rust::xxh3::xxh3_128(content_name.as_bytes());
        self.shared.disk_cache.get().map_or_else(Arc::default, |cache| cache.get_part(id))
    }
}
