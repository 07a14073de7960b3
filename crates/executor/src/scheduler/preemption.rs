//! The points at which a running slice gives up its processor.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use super::processors::ThreadHandle;
use super::run_queue::QueueIndex;
use super::{LONG_SLICE_DURATION, SLICE_DURATION, Scheduler, State};

/// A long slice offers its core to other threads only while its CPU time is at least the time for which it has held a
/// processor, divided by this. Otherwise other processes could starve it.
const MAX_YIELD_SLOWDOWN: u32 = 8;

/// What a long slice learns at a yield point.
#[derive(Clone, Copy, Debug)]
pub struct SliceProgress {
    /// The CPU time that the slice has used since its first check.
    pub cpu_time: Duration,
    /// Whether the slice should end with an error, because more than `max_waiting_slices` slices wait.
    pub is_evicted: bool,
}

#[derive(Clone, Copy)]
struct Slice {
    id: u64,
    /// See [`get_slice_duration`].
    duration: Duration,
    handler_id: u64,
    /// The handler among whose long slices this one is counted.
    counted_handler_id: Option<u64>,
    /// The queue that pays for the slice's time since `charged_time`.
    queue_index: QueueIndex,
    charged_time: Instant,
    /// Until then, the slice runs on without a system call.
    next_check_time: Instant,
    /// The thread's CPU time at the first check.
    initial_thread_cpu_time: Option<Duration>,
    /// The slice's CPU time at which it next offers its processor.
    next_offer_cpu_time: Duration,
    /// The time that has been charged so far.
    held_duration: Duration,
}

thread_local! {
    static CURRENT_THREAD: OnceCell<(Arc<Scheduler>, Arc<ThreadHandle>)> = const { OnceCell::new() };
    static CURRENT_SLICE: Cell<Option<Slice>> = const { Cell::new(None) };
}

fn with_current_thread<T>(action: impl FnOnce(&Scheduler, &Arc<ThreadHandle>) -> T) -> Option<T> {
    CURRENT_THREAD.with(|current| current.get().map(|(scheduler, thread)| action(scheduler, thread)))
}

pub(super) fn register_thread(scheduler: Arc<Scheduler>, thread: Arc<ThreadHandle>) {
    CURRENT_THREAD.with(|current| _ = current.set((scheduler, thread)));
}

pub(super) fn begin_slice(id: u64, queue_index: QueueIndex, start_time: Instant, duration: Duration) {
    // The first half is measured on the wall clock, which needs no system call. The second half is CPU time, so that a
    // short slice does not count as long because the kernel preempted it.
    CURRENT_SLICE.set(Some(Slice {
        id,
        duration,
        handler_id: 0,
        counted_handler_id: None,
        queue_index,
        charged_time: start_time,
        next_check_time: start_time + LONG_SLICE_DURATION / 2,
        initial_thread_cpu_time: None,
        next_offer_cpu_time: LONG_SLICE_DURATION / 2,
        held_duration: Duration::ZERO,
    }));
}

/// Returns the queue to charge, and the time from which to charge it.
pub(super) fn end_slice(state: &mut State) -> (QueueIndex, Instant) {
    let slice = CURRENT_SLICE.take().expect("the thread runs a slice");
    if let Some(handler_id) = slice.counted_handler_id {
        state.queue.remove_long_slice(handler_id);
    }
    (slice.queue_index, slice.charged_time)
}

/// Names the handler whose limit the calling slice counts against if it becomes long.
pub fn set_slice_handler(handler_id: u64) {
    CURRENT_SLICE.set(CURRENT_SLICE.get().map(|slice| Slice { handler_id, ..slice }));
}

/// Returns the argument for [`Scheduler::wake_slice`], or 0 outside of a slice.
pub fn get_slice_id() -> u64 {
    CURRENT_SLICE.get().map_or(0, |slice| slice.id)
}

/// Returns the time after which the calling task should return at its first opportunity.
pub fn get_slice_duration() -> Duration {
    CURRENT_SLICE.get().map_or(SLICE_DURATION, |slice| slice.duration)
}

/// Whether the calling slice has used enough CPU time to be suspended.
pub fn is_slice_long() -> bool {
    CURRENT_SLICE.get().is_some_and(|slice| slice.queue_index.is_level())
}

/// Whether the calling thread is running a [`Task`](super::Task).
pub fn is_in_slice() -> bool {
    CURRENT_SLICE.get().is_some()
}

/// Passes the processor of a slice that is about to block to another thread. If the slice then runs long, it waits for
/// a worker in [`yield_if_long`].
pub fn release_processor() {
    let Some(slice) = CURRENT_SLICE.get() else { return };
    CURRENT_SLICE.set(Some(Slice { counted_handler_id: None, ..slice }));
    with_current_thread(|scheduler, thread| {
        let mut state = scheduler.state.lock();
        if let Some(handler_id) = slice.counted_handler_id {
            state.queue.remove_long_slice(handler_id);
            scheduler.wake_any_processor(&mut state);
        }
        if let Some(index) = state.processors.find_processor(thread) {
            state.waiting_slice_count += 1;
            scheduler.assign_other_thread(&mut state, index);
        }
    });
}

/// Suspends a long slice while other work has a claim to its processor. The caller must hold no lock that other tasks
/// need. Returns `None` if no check is due, or outside of a slice.
pub fn yield_if_long() -> Option<SliceProgress> {
    let mut slice = CURRENT_SLICE.get().filter(|slice| Instant::now() >= slice.next_check_time)?;
    let thread_cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()?;
    let cpu_time = thread_cpu_time - *slice.initial_thread_cpu_time.get_or_insert(thread_cpu_time);
    let mut is_evicted = false;
    if cpu_time >= slice.next_offer_cpu_time {
        is_evicted =
            with_current_thread(|scheduler, thread| scheduler.suspend_slice(thread, &mut slice, cpu_time))?;
        slice.next_offer_cpu_time = cpu_time + LONG_SLICE_DURATION;
    } else if slice.queue_index.is_level() && cpu_time * MAX_YIELD_SLOWDOWN > slice.held_duration {
        // The kernel lets a running thread finish its time slice, which would add milliseconds to each wake-up.
        std::thread::yield_now();
    }
    slice.next_check_time = Instant::now() + SLICE_DURATION;
    CURRENT_SLICE.set(Some(slice));
    Some(SliceProgress { cpu_time, is_evicted })
}

impl Scheduler {
    /// Queues the calling slice in its level. Returns, with whether it was evicted, once it may go on.
    fn suspend_slice(&self, thread: &Arc<ThreadHandle>, slice: &mut Slice, cpu_time: Duration) -> bool {
        let mut state = self.state.lock();
        let held_index = state.processors.find_processor(thread);
        let held_duration = slice.charged_time.elapsed();
        slice.held_duration += held_duration;
        if held_index.is_some() {
            state.queue.charge_time(slice.queue_index, held_duration);
            state.waiting_slice_count += 1;
        }
        if slice.counted_handler_id.is_none() {
            state.queue.add_long_slice(*slice.counted_handler_id.insert(slice.handler_id));
        }
        slice.queue_index = slice.queue_index.select_level(cpu_time);
        state.queue.push_suspended(slice.queue_index, slice.id, thread.clone());
        if let Some(index) = held_index.filter(|index| self.is_loop(*index)) {
            self.assign_other_thread(&mut state, index);
        }
        let held_worker_index = held_index.filter(|index| !self.is_loop(*index));
        if let Some(index) = held_worker_index.or_else(|| state.processors.find_idle_worker()) {
            self.reassign_worker(&mut state, index);
        }
        if state.queue.count_suspended() > self.config.max_waiting_slices
            && let Some(evicted_thread) = state.queue.evict_suspended()
        {
            evicted_thread.wakeup.notify_one();
            state.removed_threads.push((evicted_thread, true));
        }
        let is_evicted = wait_for_worker(&mut state, thread);
        slice.charged_time = Instant::now();
        if let Some(index) = state.processors.find_processor(thread) {
            state.waiting_slice_count -= 1;
            state.processors.set_progress_time(index, Some(slice.charged_time));
        }
        is_evicted
    }

    /// Gives a worker to the suspended slice that is next, or to a spare thread if a task is next.
    fn reassign_worker(&self, state: &mut State, index: usize) {
        let can_start_slice = self.can_start_slice(state);
        match state.queue.select_queue(can_start_slice, true) {
            Some(level) if level.is_level() => {
                let thread = state.queue.pop_suspended(level);
                state.processors.assign_thread(index, thread);
            }
            _ => self.assign_other_thread(state, index),
        }
    }
}

/// Also returns if the thread's slice was removed from the queue. The result is true for an eviction.
fn wait_for_worker(state: &mut MutexGuard<'_, State>, thread: &Arc<ThreadHandle>) -> bool {
    loop {
        if state.processors.find_processor(thread).is_some() {
            return false;
        }
        if let Some(index) = state.removed_threads.iter().position(|(other, _)| Arc::ptr_eq(other, thread)) {
            return state.removed_threads.swap_remove(index).1;
        }
        thread.wakeup.wait(state);
    }
}
