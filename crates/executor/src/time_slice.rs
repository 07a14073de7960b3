//! Lets latency-sensitive threads preempt those that move bulk data.
//!
//! In a virtual machine the kernel often wakes a thread on a busy core although others are idle. Since Linux 6.12,
//! it then runs at once if the running thread has a longer time slice.

use std::io;

/// The default is at most 3 ms. A thread that yields to a bulk thread waits for up to this long.
const BULK_TIME_SLICE_NS: u64 = 3_500_000;

/// Applies to the calling thread and to those that it creates. Their priority stays the same.
pub fn lengthen_time_slice() {
    set_bulk_scheduling(libc::SCHED_OTHER, rustix::process::getpriority_process(None).unwrap_or(0));
}

/// It fails, and changes nothing, if `nice_value` is below the thread's current one.
pub(crate) fn set_bulk_scheduling(policy: libc::c_int, nice_value: i32) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: nice_value,
        sched_priority: 0,
        sched_runtime: BULK_TIME_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The kernel only reads `attributes`, whose `size` field is correct. Thread 0 is the calling thread.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        tracing::debug!(error = %io::Error::last_os_error(), "cannot set a bulk thread's scheduling attributes");
    }
}
