//! Replaces the operating system's entropy in the simulation's executables, so that a seed's result is repeatable.
//!
//! Hash maps and tokio seed themselves through `getrandom`, and tokio wakes the receivers of a `watch` channel in a random
//! order. The standard library looks the symbol up so that a program can replace it. Tokio's seed also depends on the
//! number of runtimes that the process has built, so a test is repeatable if it has a process of its own, as under nextest.

/// # Safety
///
/// `buffer` must be valid for writes of `byte_count` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, byte_count: usize, _flags: u32) -> isize {
    if byte_count > 0 {
        // SAFETY: The caller guarantees it.
        unsafe { buffer.write_bytes(0x5a, byte_count) };
    }
    byte_count as isize
}
