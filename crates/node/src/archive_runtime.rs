//! The threads on which the archive talks to the object store.

use std::io;

use pindb_transport::{TaskScope, lengthen_time_slice};

const THREAD_COUNT: usize = 2;

/// Starts a runtime that ends with `parent`. Signing or receiving an object occupies a thread for
/// milliseconds, which would delay calls and heartbeats on the node's I/O threads.
pub(crate) fn start_archive_runtime(parent: TaskScope) -> io::Result<TaskScope> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(THREAD_COUNT)
        .thread_name("archive")
        .on_thread_start(lengthen_time_slice)
        .enable_all()
        .build()?;
    let tasks = parent.to_runtime_scope(runtime.handle().clone());
    std::thread::Builder::new().spawn(move || runtime.block_on(parent.wait_until_cancelled()))?;
    Ok(tasks)
}
