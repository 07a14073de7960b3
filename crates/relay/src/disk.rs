//! The file system operations of a relay, injected so that a simulation can tear and lose writes.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use pindb_executor::TaskScope;

/// A power loss during a write may damage the sectors that it covers, and no others.
pub const SECTOR_BYTES: usize = 512;
/// A write that ends inside a page which is not cached would first have to read that page.
pub(crate) const CACHE_PAGE_BYTES: usize = 4096;

/// One directory of files with fixed sizes. Calls and their futures may block the calling thread.
pub trait Disk: Send + Sync + 'static {
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Opens a file and syncs it, so that whatever is read from it survives a power loss.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Durably creates a file of `size_bytes` zeros with its space reserved, replacing any file of that name.
    fn create_file(&self, name: &str, size_bytes: u64) -> io::Result<Arc<dyn DiskFile>>;

    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// The space that the file system has left for new files.
    fn get_free_bytes(&self) -> io::Result<u64>;

    /// Runs `worker` where it may use this disk, until it ends or `tasks` is cancelled.
    /// `worker` must not use tokio's timers or sockets.
    fn spawn_worker(&self, name: &str, tasks: &TaskScope, worker: BoxFuture<'static, ()>) -> io::Result<()>;
}

pub trait DiskFile: Send + Sync + 'static {
    /// Fails if the file ends before `offset + byte_count`.
    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>>;

    /// `offset` and the length of `data` are multiples of [`SECTOR_BYTES`].
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// When the file system created this file, as Unix time, if it records that.
    fn get_creation_time_ns(&self) -> Option<u64> {
        None
    }

    fn get_descriptor(&self) -> Option<std::os::fd::RawFd> {
        None
    }

    /// Makes all earlier writes durable.
    fn sync_data(&self) -> BoxFuture<'_, io::Result<()>>;
}
