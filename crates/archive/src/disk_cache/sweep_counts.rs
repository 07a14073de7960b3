//! Persists the `unused_sweep_count` of each part, so that a restart does not renew the retention of unused parts.
//!
//! The file has no checksum, since a wrong count only changes when an unused part is deleted.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BufMut};

use super::{DiskAccess, DiskCache};

pub(super) const FILE_NAME: &str = "sweep_counts";
/// An entry is a part's identifier and its count.
const ENTRY_BYTES: usize = size_of::<u128>() + size_of::<u32>();
const MAX_LOADED_BYTES: u64 = 64 << 20;

impl DiskCache {
    /// The file exists only while a part is unused.
    pub(super) fn save_sweep_counts(&self) -> io::Result<()> {
        let mut content = Vec::new();
        for part in self.parts.lock().values() {
            let sweep_count = part.unused_sweep_count.load(Relaxed);
            if sweep_count > 0 {
                content.put_u128_le(part.id);
                content.put_u32_le(sweep_count);
            }
        }
        match self.disk.remove_file(FILE_NAME) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ if content.is_empty() => Ok(()),
            _ => self.disk.create_file(FILE_NAME)?.write_slices(vec![(0, content.into())]),
        }
    }

    /// Applies the file, which has `size_bytes` bytes, to the parts that the cache has.
    pub(super) fn load_sweep_counts(&self, size_bytes: u64) -> io::Result<()> {
        let mut content = vec![0; size_bytes.min(MAX_LOADED_BYTES) as usize];
        self.disk.read_file(FILE_NAME, &mut content, 0, DiskAccess::Blocking)?;
        let parts = self.parts.lock();
        for mut entry in content.chunks_exact(ENTRY_BYTES) {
            if let Some(part) = parts.get(&entry.get_u128_le()) {
                part.unused_sweep_count.store(entry.get_u32_le(), Relaxed);
            }
        }
        Ok(())
    }
}
