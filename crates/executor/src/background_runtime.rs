//! Threads for bulk work that no call waits for.

use std::cell::Cell;
use std::io;

use tokio::runtime::Handle;

use crate::TaskScope;
use crate::time_slice::set_bulk_scheduling;

const MAX_THREAD_COUNT: usize = 4;
/// Such a thread gets about a tenth of a core that an ordinary thread also needs, so overload cannot starve it.
const NICE_VALUE: i32 = 10;

thread_local! {
    static HAS_LOW_PRIORITY: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn has_low_priority() -> bool {
    HAS_LOW_PRIORITY.get()
}

/// Starts a runtime whose threads, its blocking threads included, have a low CPU priority.
pub(crate) fn start_background_runtime(tasks: &TaskScope) -> io::Result<Handle> {
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    tasks.start_thread_pool("background", thread_count, lower_thread_priority)
}

fn lower_thread_priority() {
    HAS_LOW_PRIORITY.set(true);
    set_bulk_scheduling(libc::SCHED_BATCH, NICE_VALUE);
}
