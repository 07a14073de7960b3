//! Reads that the kernel can answer from its page cache.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// The same on all architectures, since Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

#[derive(Clone, Copy, Debug)]
pub struct CachedReader {
    /// `cachestat` finds no page on a file system that keeps its pages elsewhere, such as overlayfs.
    has_own_page_cache: bool,
}

impl CachedReader {
    /// For the files in `directory`.
    pub fn new(directory: &Path) -> io::Result<Self> {
        let file_system_types = [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC, libc::BTRFS_SUPER_MAGIC];
        Ok(Self { has_own_page_cache: file_system_types.contains(&rustix::fs::statfs(directory)?.f_type) })
    }

    /// Fails with `WouldBlock` unless the kernel has the bytes in memory, and with `Unsupported` if it cannot tell.
    pub fn read_bytes(self, file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        // On recent kernels, `NOWAIT` starts to read missing pages, and so blocks while the device's queue is full.
        if self.has_own_page_cache && has_missing_pages(file, offset, buffer.len() as u64) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        match preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
            Ok(byte_count) if byte_count == buffer.len() => Ok(()),
            Err(Errno::OPNOTSUPP) => Err(io::ErrorKind::Unsupported.into()),
            _ => Err(io::ErrorKind::WouldBlock.into()),
        }
    }
}

/// Returns `false` if the kernel lacks `cachestat`.
fn has_missing_pages(file: &File, offset: u64, byte_count: u64) -> bool {
    let (range, mut page_counts) = ([offset, byte_count], [0_u64; 5]);
    // SAFETY: The arrays have the layouts of `struct cachestat_range` and `struct cachestat`, and outlive the call.
    let result = unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), range.as_ptr(), page_counts.as_mut_ptr(), 0)
    };
    let page_bytes = rustix::param::page_size() as u64;
    result == 0 && page_counts[0] < (offset + byte_count).div_ceil(page_bytes) - offset / page_bytes
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_read_of_missing_pages_does_not_start_to_load_them() {
        let directory = tempfile::tempdir().unwrap();
        let (reader, file) =
            (CachedReader::new(directory.path()).unwrap(), tempfile::tempfile_in(&directory).unwrap());
        file.set_len(64 << 20).unwrap();
        file.write_all_at(&[7; 5000], 100).unwrap();
        let (mut buffer, hole_offset) = ([0; 5000], 32 << 20);
        if !(reader.has_own_page_cache && has_missing_pages(&file, hole_offset, 5000)) {
            return eprintln!("skipped, since the file system or the kernel does not support cachestat");
        }
        reader.read_bytes(&file, &mut buffer, 100).unwrap();
        assert_eq!(buffer, [7; 5000]);
        let error = reader.read_bytes(&file, &mut buffer, hole_offset).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
        assert!(has_missing_pages(&file, hole_offset, 1));
    }
}
