//! Makes the kernel close a node's sockets as soon as the node ends.
//!
//! Linux frees an exiting process's memory and its unlinked files before it closes the older sockets. With gigabytes of
//! cached pages that takes a second, during which neither relays nor clients can tell a crash from a pause. A child
//! process therefore shares that memory and those files, and is the last to release them (journal/short-leases.md).
//! As it outlives a crash, it also writes the relay's [`ExitRecord`].

use std::ffi::{c_int, c_void};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::null_mut;

use pindb_relay::ExitRecord;

const STACK_BYTES: usize = 256 << 10;
/// The spill files are opened before any connection is accepted for calls, so their descriptors are lower than this.
const INSPECTED_DESCRIPTOR_COUNT: c_int = 4096;

struct ChildArguments {
    pipe_descriptor: c_int,
    exit_record: Option<&'static ExitRecord>,
}

/// Starts the child, which keeps the unlinked files that are open now. It sleeps until this process has ended.
pub(crate) fn start_exit_process(exit_record: Option<&'static ExitRecord>) -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let stack = vec![0_u128; STACK_BYTES / size_of::<u128>()].leak();
    let (mut all_signals, mut previous_mask) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: The stack is aligned and never freed. The child inherits a full signal mask, so it runs none of the node's
    // handlers, and `wait_for_parent` touches no memory but that stack and its leaked arguments.
    unsafe {
        libc::sigfillset(all_signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all_signals.as_ptr(), previous_mask.as_mut_ptr());
        let (stack_top, flags) = (stack.as_mut_ptr_range().end.cast(), libc::CLONE_VM | libc::SIGCHLD);
        let argument =
            Box::into_raw(Box::new(ChildArguments { pipe_descriptor: reader.as_raw_fd(), exit_record }))
                .cast();
        let error =
            (libc::clone(wait_for_parent, stack_top, flags, argument) < 0).then(io::Error::last_os_error);
        libc::pthread_sigmask(libc::SIG_SETMASK, previous_mask.as_ptr(), null_mut());
        std::mem::forget(writer);
        error.map_or(Ok(()), Err)
    }
}

/// The child shares the thread-local storage of its creator, so it must not allocate, lock or panic.
extern "C" fn wait_for_parent(arguments: *mut c_void) -> c_int {
    // SAFETY: `start_exit_process` passes leaked `ChildArguments`, which nothing changes.
    let &ChildArguments { pipe_descriptor, exit_record } = unsafe { &*arguments.cast() };
    let kept_descriptors =
        [pipe_descriptor, exit_record.and_then(ExitRecord::get_descriptor).unwrap_or(pipe_descriptor)];
    let inspected_count = INSPECTED_DESCRIPTOR_COUNT.max(kept_descriptors[0].max(kept_descriptors[1]) + 1);
    // SAFETY: The child has its own copy of the descriptor table, which nothing else uses.
    unsafe {
        if libc::syscall(libc::SYS_close_range, inspected_count, c_int::MAX, 0) < 0 {
            return 1;
        }
        for descriptor in (0..inspected_count).filter(|descriptor| !kept_descriptors.contains(descriptor)) {
            if let Ok(status) = rustix::fs::fstat(BorrowedFd::borrow_raw(descriptor))
                && (status.st_nlink > 0 || status.st_mode & libc::S_IFMT != libc::S_IFREG)
            {
                rustix::io::close(descriptor);
            }
        }
        _ = rustix::thread::set_name(c"pindb-exit");
        let pipe = BorrowedFd::borrow_raw(pipe_descriptor);
        if rustix::io::retry_on_intr(|| rustix::io::read(pipe, &mut [0])) == Ok(0) {
            _ = exit_record.map(ExitRecord::write);
        }
    }
    0
}
