//! The files that hold evicted pages. Their checksums stay in memory, in the page tables.

use std::fs::File;
use std::io;
use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::Mutex;
use pindb_executor::{CachedReader, DiskTimeout};
use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::Page;
use rustix::fs::{Advice, fadvise, fstatvfs};

use super::convert_to_bytes;
use super::extent_allocator::ExtentAllocator;
use super::frame::Frame;
use crate::StorageConfig;
use crate::error::{Result, StorageError};

/// The kernel serializes buffered writes to one file, and each file has its own allocator lock.
const FILE_COUNT: usize = 8;
const POSITION_BITS: u32 = 28;
/// How far a file may grow between two checks of the free disk space.
const GROWTH_STEP_BYTES: u64 = 4 << 20;
/// A timeout fails calls, so it is longer than the delays of a busy disk.
const DISK_TIMEOUT: Duration = Duration::from_secs(5);

/// A file index and a position in that file, counted in pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SpillAddress(NonZeroU32);

impl SpillAddress {
    fn new(file_index: usize, position: u32) -> Self {
        Self(
            NonZeroU32::new((file_index as u32 + 1) << POSITION_BITS | position)
                .expect("the high bits are set"),
        )
    }

    fn get_file_index(self) -> usize {
        (self.0.get() >> POSITION_BITS) as usize - 1
    }

    fn get_position(self) -> u32 {
        self.0.get() & ((1 << POSITION_BITS) - 1)
    }

    fn precedes(&self, next: &Self) -> bool {
        self.0.get() + 1 == next.0.get()
    }
}

pub(super) struct SpillFile {
    pub file: Arc<File>,
    allocator: Mutex<ExtentAllocator>,
    allowed_size_bytes: AtomicU64,
}

pub(super) struct SpillStore {
    pub files: Vec<SpillFile>,
    cached_reader: CachedReader,
    pub read_timeout: DiskTimeout,
    pub write_timeout: DiskTimeout,
    capacity_pages: i64,
    disk_reserve_bytes: u64,
    used_pages: AtomicI64,
    next_file_index: AtomicUsize,
    is_failing: AtomicBool,
    /// Whether a write has failed since the last call of `take_recent_failure`.
    has_recent_failure: AtomicBool,
    read_counter: Counter,
    write_counter: Counter,
}

impl SpillStore {
    pub fn create(config: &StorageConfig) -> io::Result<Self> {
        let directory = &config.directory;
        std::fs::create_dir_all(directory)?;
        let file_pages =
            (config.spill_bytes / (PAGE_BYTES * FILE_COUNT) as u64).min((1 << POSITION_BITS) - 1) as u32;
        let create_file = |_| {
            let allocator = Mutex::new(ExtentAllocator::new(file_pages));
            Ok(SpillFile {
                file: Arc::new(tempfile::tempfile_in(directory)?),
                allocator,
                allowed_size_bytes: AtomicU64::new(0),
            })
        };
        Ok(Self {
            files: (0..FILE_COUNT).map(create_file).collect::<io::Result<_>>()?,
            cached_reader: CachedReader::new(directory)?,
            read_timeout: DiskTimeout::new(DISK_TIMEOUT),
            write_timeout: DiskTimeout::new(DISK_TIMEOUT),
            capacity_pages: i64::from(file_pages) * FILE_COUNT as i64,
            disk_reserve_bytes: config.disk_reserve_bytes,
            used_pages: AtomicI64::new(0),
            next_file_index: AtomicUsize::new(0),
            is_failing: AtomicBool::new(false),
            has_recent_failure: AtomicBool::new(false),
            read_counter: counter!("pindb_cache_spill_read_pages_total"),
            write_counter: counter!("pindb_cache_spill_written_pages_total"),
        })
    }

    pub fn count_pages_above(&self, capacity_sixteenths: i64) -> i64 {
        self.used_pages.load(Relaxed) - self.capacity_pages * capacity_sixteenths / 16
    }

    /// Whether a write has failed since the last call of `clear_failure`.
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Relaxed)
    }

    pub fn take_recent_failure(&self) -> bool {
        self.has_recent_failure.swap(false, Relaxed)
    }

    pub fn clear_failure(&self) {
        self.is_failing.store(false, Relaxed);
    }

    /// Writes each page to its address, and allocates the addresses that are `None`.
    /// After a failure, every address has been freed and is `None`.
    pub fn write_pages(&self, pages: &[Page], addresses: &mut [Option<SpillAddress>]) -> Result<()> {
        let mut written_count = 0;
        while written_count < pages.len() {
            match self.write_extent(&pages[written_count..], &mut addresses[written_count..]) {
                Ok(page_count) => written_count += page_count,
                Err(error) => {
                    self.free(&addresses.iter_mut().filter_map(Option::take).collect::<Vec<_>>());
                    counter!("pindb_cache_spill_write_failures_total").increment(1);
                    self.has_recent_failure.store(true, Relaxed);
                    if !self.is_failing.swap(true, Relaxed) {
                        tracing::warn!(%error, "cannot write pages to the spill files");
                    }
                    return Err(StorageError::CacheFull);
                }
            }
        }
        self.write_counter.increment(pages.len() as u64);
        Ok(())
    }

    /// Writes a prefix of `pages` to one extent, and returns its length.
    fn write_extent(&self, pages: &[Page], addresses: &mut [Option<SpillAddress>]) -> io::Result<usize> {
        let is_contiguous = |left: &Option<SpillAddress>, right: &Option<SpillAddress>| match (left, right) {
            (Some(left), Some(right)) => left.precedes(right),
            _ => left == right,
        };
        let page_count = addresses.chunk_by(is_contiguous).next().map_or(0, <[_]>::len);
        if let Some(address) = addresses[0] {
            return self.write_at(address, &pages[..page_count]).map(|()| page_count);
        }
        let mut last_error = io::ErrorKind::QuotaExceeded.into();
        let first_file_index = self.next_file_index.fetch_add(1, Relaxed);
        for file_index in (0..FILE_COUNT).map(|attempt| (first_file_index + attempt) % FILE_COUNT) {
            let allocator = &self.files[file_index].allocator;
            let Some(extent) = allocator.lock().allocate(page_count as u32) else { continue };
            if let Err(error) =
                self.write_at(SpillAddress::new(file_index, extent.start), &pages[..extent.len()])
            {
                allocator.lock().free(extent);
                last_error = error;
                continue;
            }
            for (address, position) in addresses.iter_mut().zip(extent.clone()) {
                *address = Some(SpillAddress::new(file_index, position));
            }
            self.used_pages.fetch_add(extent.len() as i64, Relaxed);
            return Ok(extent.len());
        }
        Err(last_error)
    }

    fn write_at(&self, address: SpillAddress, pages: &[Page]) -> io::Result<()> {
        // Pages that could not be read back stay in memory.
        self.read_timeout.check_stall()?;
        let (file, offset) = self.locate(address);
        let allowed_size_bytes = &self.files[address.get_file_index()].allowed_size_bytes;
        let end = offset + size_of_val(pages) as u64;
        if end > allowed_size_bytes.load(Relaxed) {
            let file = file.clone();
            let disk = self.write_timeout.run_operation(move || Ok(fstatvfs(file)?))?;
            // A file system without a fixed size reports 0 for all block counts.
            if disk.f_blocks > 0 && disk.f_bavail * disk.f_frsize < self.disk_reserve_bytes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            allowed_size_bytes.fetch_max(end + GROWTH_STEP_BYTES, Relaxed);
        }
        let (file, pages) = (file.clone(), pages.to_vec());
        self.write_timeout.run_operation(move || file.write_all_at(pages.as_flattened(), offset))
    }

    /// Reads a page if the kernel has it in memory.
    pub fn read_without_blocking(&self, address: SpillAddress, page: &mut Page) -> bool {
        self.read_counter.increment(1);
        let (file, offset) = self.locate(address);
        !self.read_timeout.is_stalled() && self.cached_reader.read_bytes(file, page, offset).is_ok()
    }

    /// Reads a page into `frame`, and asks the kernel to read the pages at `distances` from it too.
    pub fn read_page(
        &self,
        address: SpillAddress,
        distances: Range<i64>,
        mut frame: Frame,
    ) -> io::Result<Frame> {
        let first_offset = convert_to_bytes(i64::from(address.get_position()) + distances.start);
        let length = NonZeroU64::new(convert_to_bytes(distances.end - distances.start));
        let (file, offset) = self.locate(address);
        let file = file.clone();
        self.read_timeout.run_operation(move || {
            // The call is only a hint, and the read that follows reports any error.
            let _ = fadvise(&file, first_offset, length, Advice::WillNeed);
            file.read_exact_at(&mut *frame, offset).map(|()| frame)
        })
    }

    pub fn free(&self, addresses: &[SpillAddress]) {
        for extent in addresses.chunk_by(SpillAddress::precedes) {
            let start = extent[0].get_position();
            self.files[extent[0].get_file_index()].allocator.lock().free(start..start + extent.len() as u32);
            self.used_pages.fetch_sub(extent.len() as i64, Relaxed);
        }
    }

    fn locate(&self, address: SpillAddress) -> (&Arc<File>, u64) {
        (&self.files[address.get_file_index()].file, convert_to_bytes(address.get_position()))
    }
}
