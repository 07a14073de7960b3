//! The disk of the archive's cache, in memory.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use pindb_archive::{CacheDisk, CacheFile, DiskAccess};

#[derive(Default)]
pub struct MemoryCacheDisk {
    files: Mutex<BTreeMap<String, MemoryFile>>,
    is_full: AtomicBool,
}

#[derive(Clone, Default)]
struct MemoryFile(Arc<Mutex<Vec<u8>>>);

impl MemoryCacheDisk {
    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    /// The cache syncs nothing, so each file stays as it is, is truncated, or gets a wrong byte.
    pub fn lose_power(&self, random: &mut fastrand::Rng) {
        for file in self.files.lock().values() {
            let mut content = file.0.lock();
            let offset = random.usize(..content.len().max(1));
            match random.u8(..3) {
                0 => content.truncate(offset),
                1 if offset < content.len() => content[offset] ^= 1,
                _ => {}
            }
        }
    }
}

impl CacheDisk for MemoryCacheDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.files.lock().iter().map(|(name, file)| (name.clone(), file.0.lock().len() as u64)).collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(self.files.lock().get(name).ok_or(io::ErrorKind::NotFound)?.clone()))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(self.files.lock().entry(name.into()).or_default().clone()))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(self.files.lock().remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(if self.is_full.load(Relaxed) { 0 } else { u64::MAX })
    }
}

impl CacheFile for MemoryFile {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64, _: DiskAccess) -> io::Result<()> {
        let (content, start) = (self.0.lock(), offset as usize);
        buffer.copy_from_slice(content.get(start..start + buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut content, end) = (self.0.lock(), offset as usize + bytes.len());
        if content.len() < end {
            content.resize(end, 0);
        }
        content[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }
}
