//! The points at which a running slice gives way to others.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pindb_storage::BlockingObserver;
use rustix::time::{ClockId, clock_gettime};

use super::{LONG_SLICE_DURATION, WorkerPool};

/// The CPU time after which a long slice offers its permit to the others.
const BACKGROUND_QUANTUM: Duration = Duration::from_millis(2);

const CHECK_INTERVAL: Duration = Duration::from_micros(200);

/// A long slice yields its core only while its CPU time is at least its duration divided by this. Otherwise other
/// processes could starve it.
const MAX_YIELD_SLOWDOWN: u32 = 8;

/// The state when a slice was found to be long.
#[derive(Clone, Copy)]
struct LongSliceStart {
    time: Instant,
    thread_cpu_time: Duration,
    submission_count: u64,
}

struct CurrentWorker {
    pool: Arc<WorkerPool>,
    id: u64,
    /// Until then, the slice runs on without a system call.
    next_check_time: Instant,
    long_slice_start: Option<LongSliceStart>,
    /// The slice's CPU time when it acquired the background permit that it holds.
    permit_cpu_time: Option<Duration>,
}

impl CurrentWorker {
    fn release_permit(&mut self) {
        if self.permit_cpu_time.take().is_some() {
            self.pool.background.release(self.id);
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
    let worker = CurrentWorker { pool, id, next_check_time, long_slice_start: None, permit_cpu_time: None };
    CURRENT_WORKER.set(Some(worker));
}

pub(super) fn track_slice<T>(start_time: Instant, run_slice: impl FnOnce() -> T) -> T {
    with_current_worker(|worker| {
        (worker.next_check_time, worker.long_slice_start) = (start_time + LONG_SLICE_DURATION, None)
    });
    let output = run_slice();
    with_current_worker(CurrentWorker::release_permit);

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

        let start = *worker.long_slice_start.get_or_insert_with(|| LongSliceStart {
            time: Instant::now(),
            thread_cpu_time,
            submission_count: worker.pool.submission_count.load(Ordering::Relaxed),
        });
        let cpu_time = thread_cpu_time - start.thread_cpu_time;
        // A slice that is long only because the kernel preempted it ends before it has used this much more.
        let due_cpu_time =
            worker.permit_cpu_time.map_or(LONG_SLICE_DURATION / 2, |time| time + BACKGROUND_QUANTUM);
        if cpu_time >= due_cpu_time {
            if worker.permit_cpu_time.is_none() {
                worker.pool.leave_foreground(worker.id);
            }
            worker.pool.background.acquire((cpu_time, worker.id));
            worker.permit_cpu_time = Some(cpu_time);
        }
        // The kernel lets a running thread finish its time slice, which would add milliseconds to each wake-up.
        let has_other_traffic =
            worker.pool.submission_count.load(Ordering::Relaxed) != start.submission_count;
        if has_other_traffic && cpu_time * MAX_YIELD_SLOWDOWN > start.time.elapsed() {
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
