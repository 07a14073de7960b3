//! The relay's disk log: the batches of all logs in shared, pre-written, recycled files.
//!
//! The flusher writes everything that is queued as one frame, and syncs it together with its mirror. The
//! allocator prepares and recycles data files, off the write path, and lists them in the catalog.

mod allocator;
mod batch_locations;
mod catalog;
mod disk;
mod disk_log;
mod exit_record;
mod flusher;
mod frame;
mod local_disk;
mod memory_disk;
mod mirror;
mod replay;
mod state;
mod watermarks;

pub use disk::{Disk, DiskFile, SECTOR_BYTES};
pub use disk_log::{DiskLog, DiskLogListener, DiskUsage, MAX_PAYLOAD_BYTES, StoredBatch};
pub use exit_record::ExitRecord;
pub use frame::{ScannedFile, scan_file};
pub use local_disk::LocalDisk;
pub use memory_disk::MemoryDisk;
pub use replay::DiskContents;
pub use state::DiskLimits;
pub use watermarks::RunProgress;
