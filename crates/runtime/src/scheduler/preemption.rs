//! The points at which a running slice gives way to others.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_storage::BlockingObserver;
use rustix::time::{ClockId, clock_gettime};

use super::{LONG_SLICE_DURATION, WorkerPool};

/// The CPU time after which a long slice offers its permit to the others.
const BACKGROUND_QUANTUM: Duration = Duration::from_millis(2);

const CHECK_INTERVAL: Duration = Duration::from_micros(200);

/// Selects how a long slice gives way to other threads on its core, so that the options can be compared.
static POLICY: std::sync::LazyLock<String> =
    std::sync::LazyLock::new(|| std::env::var("PREEMPTION_EXPERIMENT").unwrap_or_default());

fn set_background_policy(is_background: bool) {
    if POLICY.contains("idle") {
        let policy = if is_background { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
        // SAFETY: The parameter is valid for the call, and 0 names the calling thread.
        unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }) };
    }
}

struct CurrentWorker {
    pool: Arc<WorkerPool>,
    id: u64,
    /// Until then, the slice runs on without a system call.
    next_check_time: Instant,
    /// The thread's CPU time when the slice was found to be long.
    initial_cpu_time: Option<Duration>,
    /// The slice's CPU time when it acquired the background permit that it holds.
    permit_cpu_time: Option<Duration>,
}

impl CurrentWorker {
    fn release_permit(&mut self) {
        if self.permit_cpu_time.take().is_some() {
            self.pool.background.release();
        }
    }
}

thread_local! {
    static CURRENT_WORKER: RefCell<Option<CurrentWorker>> = const { RefCell::new(None) };
}

fn with_current_worker<T>(action: impl FnOnce(&mut CurrentWorker) -> T) -> Option<T> {
    CURRENT_WORKER.with_borrow_mut(|worker| worker.as_mut().map(action))
}

pub(super) fn register_worker(pool: Arc<WorkerPool>, id: u64) {
    let next_check_time = Instant::now();
    let worker = CurrentWorker { pool, id, next_check_time, initial_cpu_time: None, permit_cpu_time: None };
    CURRENT_WORKER.set(Some(worker));
}

pub(super) fn track_slice<T>(start_time: Instant, run_slice: impl FnOnce() -> T) -> T {
    with_current_worker(|worker| {
        (worker.next_check_time, worker.initial_cpu_time) = (start_time + LONG_SLICE_DURATION, None)
    });
    let output = run_slice();
    with_current_worker(CurrentWorker::release_permit);
    if with_current_worker(|worker| worker.initial_cpu_time.is_some()) == Some(true) {
        set_background_policy(false);
    }
    if POLICY.contains("slice") && start_time.elapsed() > super::SLICE_DURATION {
        std::thread::yield_now();
    }
    output
}

/// Moves a long slice to the background, where it may block. Returns the CPU time used since then, or `None`
/// if no check is due.
pub(crate) fn yield_if_long() -> Option<Duration> {
    with_current_worker(|worker| {
        if Instant::now() < worker.next_check_time {
            return None;
        }
        let time = clock_gettime(ClockId::ThreadCPUTime);
        let thread_cpu_time = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);

        let cpu_time = thread_cpu_time - *worker.initial_cpu_time.get_or_insert(thread_cpu_time);
        // A slice that is long only because the kernel preempted it ends before it has used this much more.
        let due_cpu_time =
            worker.permit_cpu_time.map_or(LONG_SLICE_DURATION / 2, |time| time + BACKGROUND_QUANTUM);
        if cpu_time >= due_cpu_time {
            if worker.permit_cpu_time.is_none() {
                worker.pool.leave_foreground(worker.id);
                set_background_policy(true);
            }
            worker.pool.background.acquire((cpu_time, worker.id), worker.permit_cpu_time.is_some());
            worker.permit_cpu_time = Some(cpu_time);
        }
        if POLICY.contains("yield") {
            std::thread::yield_now();
        }
        worker.next_check_time = Instant::now() + CHECK_INTERVAL;
        Some(cpu_time)
    })
    .flatten()
}

/// Frees the position or permit of a worker that waits for a page.
pub(crate) struct PageFaultObserver;

impl BlockingObserver for PageFaultObserver {
    fn begin_blocking(&self) {
        with_current_worker(|worker| {
            worker.release_permit();
            worker.pool.leave_foreground(worker.id);
        });
    }

    fn end_blocking(&self) {}

    fn yield_during_bulk_work(&self) {
        yield_if_long();
    }
}
