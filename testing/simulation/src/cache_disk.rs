//! The disk of the archive's cache, in memory.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_archive::{CacheDisk, CacheFile, DiskAccess};

/// No block or page is shorter than this.
const CORRUPTION_INTERVAL_BYTES: usize = 16;

type FileContent = Mutex<Vec<u8>>;

#[derive(Default)]
pub struct MemoryCacheDisk {
    files: Mutex<BTreeMap<String, Arc<FileContent>>>,
    /// Every file that was created for an entity's prepared pages. Such a file is open, but has no name.
    page_files: Mutex<Vec<Weak<FileContent>>>,
    is_full: Arc<AtomicBool>,
    is_stalled: Arc<AtomicBool>,
}

struct MemoryFile {
    content: Arc<FileContent>,
    is_disk_full: Arc<AtomicBool>,
    is_disk_stalled: Arc<AtomicBool>,
}

fn check_stall(is_stalled: &AtomicBool) -> io::Result<()> {
    if is_stalled.load(Relaxed) { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
}

impl MemoryCacheDisk {
    /// On a full disk, a write fails after half of its bytes.
    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    /// On a stalled disk, every operation on a file times out.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.is_stalled.store(is_stalled, Relaxed);
    }

    fn open_file(&self, name: &str) -> io::Result<MemoryFile> {
        let content = self.files.lock().get(name).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(MemoryFile {
            content,
            is_disk_full: self.is_full.clone(),
            is_disk_stalled: self.is_stalled.clone(),
        })
    }

    /// The cache syncs nothing, so each file stays as it is, is truncated, or gets a wrong byte.
    pub fn lose_power(&self, random: &mut fastrand::Rng) {
        for file in self.files.lock().values() {
            let mut content = file.lock();
            let offset = random.usize(..content.len().max(1));
            match random.u8(..3) {
                0 => content.truncate(offset),
                1 if offset < content.len() => content[offset] ^= 1,
                _ => {}
            }
        }
    }

    /// Changes a byte of every block and every prepared page.
    pub fn corrupt_files(&self) {
        for file in self.files.lock().values().chain(&self.list_open_page_files()) {
            file.lock()
                .iter_mut()
                .step_by(CORRUPTION_INTERVAL_BYTES)
                .for_each(|byte| *byte = byte.wrapping_add(1));
        }
    }

    /// Deletes the cached blocks, and truncates the files of prepared pages.
    pub fn wipe_files(&self) {
        self.files.lock().clear();
        self.list_open_page_files().iter().for_each(|file| file.lock().clear());
    }

    /// The size of each file of prepared pages that was ever created, oldest first, or `None` if it was closed.
    pub fn list_page_file_sizes(&self) -> Vec<Option<usize>> {
        self.page_files.lock().iter().map(|file| Some(file.upgrade()?.lock().len())).collect()
    }

    fn list_open_page_files(&self) -> Vec<Arc<FileContent>> {
        self.page_files.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

impl CacheDisk for MemoryCacheDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files.lock().iter().map(|(name, file)| (name.clone(), file.lock().len() as u64)).collect())
    }

    fn read_file(&self, name: &str, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()> {
        self.open_file(name)?.read_bytes(buffer, offset, access)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        check_stall(&self.is_stalled)?;
        let content = Arc::downgrade(self.files.lock().entry(name.into()).or_default());
        self.page_files.lock().extend(name.starts_with("temporary.").then_some(content));
        Ok(Box::new(self.open_file(name)?))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        check_stall(&self.is_stalled)?;
        Ok(self.files.lock().remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(if self.is_full.load(Relaxed) { 0 } else { u64::MAX })
    }

    fn is_stalled(&self) -> bool {
        self.is_stalled.load(Relaxed)
    }
}

impl CacheFile for MemoryFile {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64, _: DiskAccess) -> io::Result<()> {
        check_stall(&self.is_disk_stalled)?;
        let (content, start) = (self.content.lock(), offset as usize);
        buffer.copy_from_slice(content.get(start..start + buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_slices(&self, slices: Vec<(u64, Bytes)>) -> io::Result<()> {
        check_stall(&self.is_disk_stalled)?;
        slices.iter().try_for_each(|(offset, bytes)| self.write_bytes(bytes, *offset))
    }
}

impl MemoryFile {
    fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let is_disk_full = self.is_disk_full.load(Relaxed);
        let bytes = if is_disk_full { &bytes[..bytes.len() / 2] } else { bytes };
        let (mut content, end) = (self.content.lock(), offset as usize + bytes.len());
        if content.len() < end {
            content.resize(end, 0);
        }
        content[offset as usize..end].copy_from_slice(bytes);
        if is_disk_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}
