//! The file system operations of the disk cache, injected so that a simulation can corrupt, fill and wipe it.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// One directory of files. Calls may block. Nothing is synced, so a file can hold any bytes after a power loss.
pub trait CacheDisk: Send + Sync + 'static {
    /// Returns each file's name and size in bytes.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;

    fn open_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>>;

    /// Opens a file for writing too, and creates it unless it exists.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>>;

    /// A handle that is open stays usable.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// The space that the file system has left.
    fn get_free_bytes(&self) -> io::Result<u64>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskAccess {
    Blocking,
    /// The read fails with `WouldBlock` unless the kernel has the bytes in memory.
    NonBlocking,
}

pub trait CacheFile: Send + Sync + 'static {
    /// Fails if the file ends before `buffer` is full.
    fn read_bytes(&self, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()>;

    fn write_bytes(&self, content: &[u8], offset: u64) -> io::Result<()>;
}

pub struct LocalCacheDisk(PathBuf);

impl LocalCacheDisk {
    pub fn open(directory: &Path) -> io::Result<Arc<Self>> {
        std::fs::create_dir_all(directory)?;
        Ok(Arc::new(Self(directory.into())))
    }
}

impl CacheDisk for LocalCacheDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in std::fs::read_dir(&self.0)? {
            let entry = entry?;
            // The file may have been deleted since it was listed.
            files.extend(
                entry.metadata().map(|metadata| (entry.file_name().to_string_lossy().into(), metadata.len())),
            );
        }
        Ok(files)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        Ok(Box::new(File::open(self.0.join(name))?))
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>> {
        // An operator may have deleted the directory to free space.
        std::fs::create_dir_all(&self.0)?;
        let path = self.0.join(name);
        Ok(Box::new(File::options().read(true).write(true).create(true).truncate(false).open(path)?))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        std::fs::remove_file(self.0.join(name))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let usage = rustix::fs::statvfs(&self.0)?;
        // A file system without a fixed size reports 0 for all block counts.
        Ok(if usage.f_blocks == 0 { u64::MAX } else { usage.f_bavail * usage.f_frsize })
    }
}

impl CacheFile for File {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()> {
        if access == DiskAccess::NonBlocking {
            match preadv2(self, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
                Ok(byte_count) if byte_count == buffer.len() => return Ok(()),
                // This file system, such as tmpfs, cannot tell whether a read would block.
                Err(Errno::OPNOTSUPP) => {}
                _ => return Err(io::ErrorKind::WouldBlock.into()),
            }
        }
        self.read_exact_at(buffer, offset)
    }

    fn write_bytes(&self, content: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(content, offset)
    }
}
