//! The threads on which the archive talks to the object store.

use std::io;

use pindb_executor::{TaskScope, lengthen_time_slice};

const THREAD_COUNT: usize = 2;

/// Starts a runtime that ends with `parent`. Signing or receiving an object occupies a thread for
/// milliseconds, which would delay calls and heartbeats on the node's I/O threads.
pub(crate) fn start_archive_runtime(parent: TaskScope) -> io::Result<TaskScope> {
    Ok(parent.to_runtime_scope(parent.start_thread_pool("archive", THREAD_COUNT, lengthen_time_slice)?))
}
