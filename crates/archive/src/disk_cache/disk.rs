//! The file system operations of the disk cache, injected so that a simulation can corrupt, fill, stall and wipe it.

use std::io;
use std::time::Duration;

use bytes::Bytes;

/// One directory of files. Calls may block. Nothing is synced, so a file can hold any bytes after a power loss.
///
/// A change that fails with `TimedOut` may still take effect, but not after a later change.
pub trait CacheDisk: Send + Sync + 'static {
    /// Returns each file's name and size in bytes.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;

    /// Fails if the file ends before `buffer` is full.
    fn read_file(&self, name: &str, buffer: &mut [u8], offset: u64, access: DiskAccess) -> io::Result<()>;

    /// Opens a file for reading and writing, and creates it unless it exists.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn CacheFile>>;

    /// Creates a file that disappears with its handle. `timeout` replaces the disk's for its reads and writes.
    fn create_temporary_file(
        &self,
        name: &str,
        _timeout: Option<Duration>,
    ) -> io::Result<Box<dyn CacheFile>> {
        let file = self.create_file(name)?;
        self.remove_file(name).map(|()| file)
    }

    /// A handle that is open stays usable.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// The space that the file system has left.
    fn get_free_bytes(&self) -> io::Result<u64>;

    /// Whether an operation has timed out and is still running.
    fn is_stalled(&self) -> bool;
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

    /// Writes each `(offset, content)`.
    fn write_slices(&self, slices: Vec<(u64, Bytes)>) -> io::Result<()>;
}
