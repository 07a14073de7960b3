//! The allocator of a node, and the policy by which it returns free memory to the kernel.
//!
//! No thread that serves calls ever purges memory, and memory that is likely to be used again stays resident unless
//! the node is at its target size. journal/memory-budget.md has the measurements.

use std::ffi::c_char;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

/// The allocator with which a node keeps to its memory budget. Make it the program's `#[global_allocator]`.
pub use tikv_jemallocator::Jemalloc as Allocator;

use crate::NodeConfig;
use pindb_api::{read_cpu_seconds, read_resident_bytes};

#[repr(transparent)]
struct OptionString(*const c_char);

// SAFETY: The pointer refers to a constant.
unsafe impl Sync for OptionString {}

/// Free memory is reused only within its arena, so all threads share a few. Without `oversize_threshold:0`, the
/// thread that frees a buffer of 8 MiB would purge it.
#[used]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: OptionString = OptionString(
    c"narenas:4,oversize_threshold:0,background_thread:true,max_background_threads:1,dirty_decay_ms:60000"
        .as_ptr(),
);

/// The target's allowance for everything but cached pages and unarchived commits.
const OTHER_MEMORY_MIB: u64 = 384;
/// A purge needs this much growth since the last one, so that live memory above the target causes no busy loop.
const MIN_GROWTH_MIB: u64 = 32;
/// Within `node.memory_mib`, a purge also needs growth by the live memory divided by this. A large node would otherwise
/// purge its working set of free memory several times a second, and each purge interrupts every core.
const GROWTH_DIVISOR: u64 = 8;
/// A node that uses less than this share of one core for `IDLE_WINDOW` loses nothing by a purge.
const IDLE_CPU_FRACTION: f64 = 0.05;
#[cfg(target_env = "gnu")]
const MAX_SYSTEM_ARENA_COUNT: libc::c_int = 4;
const IDLE_WINDOW: Duration = Duration::from_secs(2);

/// Applies to the whole process. In a virtual machine, the first touch of a transparent huge page can stall a thread
/// for 10 to 20 ms (journal/call-cost.md).
pub fn disable_huge_pages() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}

/// aws-lc and the C library use glibc's allocator. By default it gives new threads up to eight arenas for each core, each
/// of which keeps memory that was once freed in it (journal/growth-with-age.md).
pub(crate) fn limit_system_arenas() {
    #[cfg(target_env = "gnu")]
    // SAFETY: mallopt(3) has no preconditions.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, MAX_SYSTEM_ARENA_COUNT);
    }
}

/// Keeps the resident size near the sum of the node's budgets, unless live memory exceeds that.
pub(crate) fn start_purge_thread(config: &NodeConfig) -> std::io::Result<()> {
    let limit_mib = config.node.memory_mib;
    let target_mib = limit_mib.min(config.host.cache_mib + config.log.max_unarchived_mib + OTHER_MEMORY_MIB);
    let builder = std::thread::Builder::new().name("memory-purge".into());
    builder.spawn(move || run_purges(target_mib, limit_mib)).map(drop)
}

/// Returns the resident size at which the next purge is due, after one that has left `live_mib`.
fn compute_purge_threshold_mib(live_mib: u64, target_mib: u64, limit_mib: u64) -> u64 {
    (live_mib + live_mib / GROWTH_DIVISOR).min(limit_mib).max(live_mib + MIN_GROWTH_MIB).max(target_mib)
}

fn read_resident_mib() -> u64 {
    read_resident_bytes().unwrap_or_default() as u64 >> 20
}

fn purge_free_memory() {
    // SAFETY: The command takes no value and returns none. Index 4096 stands for all arenas.
    unsafe {
        tikv_jemalloc_sys::mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0)
    };
}

fn run_purges(target_mib: u64, limit_mib: u64) {
    let mut threshold_mib = target_mib;
    let (mut window_start, mut window_cpu_seconds) = (Instant::now(), read_cpu_seconds());
    loop {
        let mut is_idle = false;
        if window_start.elapsed() >= IDLE_WINDOW {
            let cpu_seconds = read_cpu_seconds();
            is_idle =
                cpu_seconds - window_cpu_seconds < IDLE_CPU_FRACTION * window_start.elapsed().as_secs_f64();
            (window_start, window_cpu_seconds) = (Instant::now(), cpu_seconds);
        }
        let headroom_mib = threshold_mib.saturating_sub(read_resident_mib());
        if headroom_mib == 0 || is_idle {
            purge_free_memory();
            threshold_mib = compute_purge_threshold_mib(read_resident_mib(), target_mib, limit_mib);
        }
        // Page faults add about two MiB per millisecond at most.
        std::thread::sleep(Duration::from_millis((headroom_mib / 2).clamp(20, 500)));
    }
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn free_memory_grows_with_live_memory_up_to_the_limit() {
        let thresholds =
            [1000, 4000, 7900, 9000].map(|live_mib| compute_purge_threshold_mib(live_mib, 3000, 8000));
        assert_eq!(thresholds, [3000, 4500, 8000, 9000 + MIN_GROWTH_MIB]);
    }

    /// The limit applies to the whole process, so the test runs in one of its own.
    #[test]
    fn concurrent_threads_share_a_few_system_arenas() {
        const THREAD_COUNT: usize = 24;
        /// Each arena but the first is a mapping with this alignment.
        const ARENA_BYTES: usize = 64 << 20;
        if std::env::var_os("PINDB_IS_TEST_CHILD").is_none() {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command.arg("concurrent_threads_share_a_few_system_arenas").env("PINDB_IS_TEST_CHILD", "1");
            let output = command.output().unwrap();
            return assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
        }
        limit_system_arenas();
        let barrier = Barrier::new(THREAD_COUNT);
        let find_arena = || {
            // SAFETY: malloc(3) has no preconditions, and the memory is never used.
            let address = std::hint::black_box(unsafe { libc::malloc(4096) }).addr();
            barrier.wait();
            address / ARENA_BYTES
        };
        let arenas: BTreeSet<_> = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..THREAD_COUNT).map(|_| scope.spawn(find_arena)));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        // The first arena can cross a boundary.
        assert!(arenas.len() <= MAX_SYSTEM_ARENA_COUNT as usize + 1, "{arenas:?}");
    }
}
