//! Threads for latency-sensitive work.

use std::io;

use tokio::runtime::{Builder, Handle};

use crate::TaskScope;

/// The shortest time slice that Linux accepts.
const TIME_SLICE_NS: u64 = 100_000;

/// Starts a single-threaded tokio runtime that runs until `tasks` is cancelled. Its tasks wake each other
/// without a system call, and never wait for those of another runtime.
pub fn start_runtime_thread(name: &str, tasks: &TaskScope) -> io::Result<Handle> {
    // Tasks that another thread wakes together, such as the calls of one batch, all run before the connection
    // that they wake in turn. It then sends their output with one system call.
    let runtime = Builder::new_current_thread()
        .global_queue_interval(1)
        .thread_name("blocking")
        .enable_all()
        .build()?;
    let (handle, tasks) = (runtime.handle().clone(), tasks.clone());
    std::thread::Builder::new().name(name.into()).spawn(move || {
        shorten_time_slice();
        runtime.block_on(tasks.wait_until_cancelled());
    })?;
    Ok(handle)
}

/// Lets the calling thread preempt busy threads when it wakes. Its share of the CPU stays the same, so this needs
/// no privilege. Kernels before Linux 6.12 ignore it.
pub fn shorten_time_slice() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: TIME_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, whose size it is told. A failure changes nothing.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
