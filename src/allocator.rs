//! The process's allocator, and the policy by which a node returns its free memory to the kernel.
//!
//! By default mimalloc purges memory seconds after it was freed, on whichever thread allocates next. That stalls
//! calls and makes later allocations fault, yet a burst can still grow the process without bound. In a node, one
//! thread purges instead, when the resident size requires it (journal/memory-budget.md).

use std::ffi::c_long;
use std::time::{Duration, Instant};

use mimalloc::sys;
use pindb_node::{NodeConfig, read_cpu_seconds, read_resident_bytes};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The target's allowance for everything but cached pages and unarchived commits.
const OTHER_MEMORY_MIB: u64 = 320;
/// A purge needs this much growth since the last one, so that live memory above the target causes no busy loop.
const MIN_GROWTH_MIB: u64 = 32;
/// A node that uses less than this share of one core loses nothing by a purge.
const IDLE_CPU_FRACTION: f64 = 0.05;
const MIN_IDLE_PURGE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PURGE_INTERVAL: Duration = Duration::from_secs(600);

/// Keeps the resident size near the sum of the node's budgets, unless live memory exceeds that.
pub fn start_purge_thread(config: &NodeConfig) -> std::io::Result<()> {
    // SAFETY: Options can be set at any time, and both values are in range.
    unsafe {
        sys::mi_option_set(sys::mi_option_purge_delay, MAX_PURGE_INTERVAL.as_millis() as c_long);
        sys::mi_option_set(sys::mi_option_arena_purge_immediate_size, 1 << 30);
    }
    let target_mib = config.host.cache_mib + config.log.max_unarchived_mib + OTHER_MEMORY_MIB;
    std::thread::Builder::new().name("memory-purge".into()).spawn(move || run_purges(target_mib)).map(drop)
}

fn read_resident_mib() -> u64 {
    read_resident_bytes().unwrap_or_default() as u64 >> 20
}

fn run_purges(target_mib: u64) {
    let (mut threshold_mib, mut purge_time) = (target_mib, Instant::now());
    let (mut window_start, mut window_cpu_seconds) = (purge_time, read_cpu_seconds());
    loop {
        let mut is_idle = false;
        if window_start.elapsed() >= MIN_IDLE_PURGE_INTERVAL {
            let cpu_seconds = read_cpu_seconds();
            is_idle =
                cpu_seconds - window_cpu_seconds < IDLE_CPU_FRACTION * window_start.elapsed().as_secs_f64();
            (window_start, window_cpu_seconds) = (Instant::now(), cpu_seconds);
        }
        let headroom_mib = threshold_mib.saturating_sub(read_resident_mib());
        if headroom_mib == 0 || is_idle || purge_time.elapsed() >= MAX_PURGE_INTERVAL {
            // SAFETY: Any thread may call this function.
            unsafe { sys::mi_collect(true) };
            (threshold_mib, purge_time) =
                (target_mib.max(read_resident_mib() + MIN_GROWTH_MIB), Instant::now());
        }
        // Page faults add about one MiB per millisecond at most.
        std::thread::sleep(Duration::from_millis(headroom_mib.clamp(20, 500)));
    }
}
