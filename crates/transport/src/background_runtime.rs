//! Threads for bulk work that no call waits for.

use std::cell::Cell;
use std::io;

use tokio::runtime::{Builder, Handle};

use crate::TaskScope;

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
    let runtime = Builder::new_multi_thread()
        .worker_threads(std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT))
        .thread_name("background")
        .on_thread_start(lower_thread_priority)
        .enable_all()
        .build()?;
    let (handle, tasks) = (runtime.handle().clone(), tasks.clone());
    std::thread::Builder::new().spawn(move || runtime.block_on(tasks.wait_until_cancelled()))?;
    Ok(handle)
}

/// It fails, and changes nothing, if the process has a lower priority already.
fn lower_thread_priority() {
    HAS_LOW_PRIORITY.set(true);
    // Since Linux 6.12, a thread that wakes up can preempt one with a longer time slice.
    const TIME_SLICE_NS: u64 = 20_000_000;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: NICE_VALUE,
        sched_priority: 0,
        sched_runtime: TIME_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The kernel only reads `attributes`, whose `size` field is correct. Thread 0 is the calling thread.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        tracing::debug!(error = %io::Error::last_os_error(), "cannot lower a background thread's priority");
    }
}
