//! What a thread does with the processor that it holds.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use tokio::time::Instant;

use super::processors::ThreadHandle;
use super::run_queue::QueueIndex;
use super::{BUSY_SLICE_DURATION, Group, LONG_SLICE_DURATION, SLICE_DURATION, Scheduler, State, preemption};
use crate::io_backlog::take_io_backlog;

/// A backlog that gets another processor twice within this time is a lasting one.
const MAX_SHARING_GAP: Duration = LONG_SLICE_DURATION.saturating_mul(4);
/// The waiting work for each running processor at which another one joins. A worker that wakes for less spends more CPU
/// time on its wake-up and its cold caches than the tasks would have waited (journal/worker-wakeups.md).
pub(super) const MIN_SHARED_WORK: Duration = Duration::from_millis(3);
/// Each idle worker may wake for a smaller backlog once in this time. That costs little, and shortens the rare bursts of a
/// host with spare cores.
pub(super) const SMALL_BACKLOG_INTERVAL: Duration = Duration::from_millis(32);
/// A slice has the weight 1 / this in `State::mean_slice_duration`.
const SLICE_WEIGHT_DIVISOR: u32 = 16;
const SPARE_THREAD_TIMEOUT: Duration = Duration::from_secs(30);

thread_local! {
    /// The scheduler and the index of the event loop whose asynchronous tasks this thread is running.
    static CURRENT_LOOP: Cell<Option<(*const Scheduler, usize)>> = const { Cell::new(None) };
}

pub(super) fn get_current_loop(scheduler: &Scheduler) -> Option<usize> {
    CURRENT_LOOP.get().and_then(|(current, index)| std::ptr::eq(current, scheduler).then_some(index))
}

impl State {
    pub(super) fn record_slice_duration(&mut self, duration: Duration) {
        // A longer slice loses its processor, and so delays the waiting tasks no further.
        let duration = duration.min(LONG_SLICE_DURATION);
        self.mean_slice_duration =
            (self.mean_slice_duration * (SLICE_WEIGHT_DIVISOR - 1) + duration) / SLICE_WEIGHT_DIVISOR;
    }
}

impl Scheduler {
    pub(super) fn run_thread(self: Arc<Self>) {
        let thread = Arc::new(ThreadHandle::default());
        preemption::register_thread(self.clone(), thread.clone());
        let mut state = self.state.lock();
        state.starting_thread_count -= 1;
        while let Some(index) = self.wait_for_processor(&mut state, &thread) {
            if self.is_loop(index) {
                self.run_loop(&mut state, &thread, index);
            } else {
                self.run_worker(&mut state, &thread, index);
            }
        }
    }

    fn wait_for_processor(
        &self,
        state: &mut MutexGuard<'_, State>,
        thread: &Arc<ThreadHandle>,
    ) -> Option<usize> {
        if state.processors.find_processor(thread).is_none() {
            state.processors.add_thread(thread.clone());
        }
        if state.processors.find_processor(thread).is_none() {
            if !state.is_stopped {
                thread.wakeup.wait_for(state, SPARE_THREAD_TIMEOUT);
            }
            state.processors.remove_spare_thread(thread);
        }
        state.processors.find_processor(thread)
    }

    /// Alternates between slices and I/O until a slice loses the processor.
    fn run_loop(&self, state: &mut MutexGuard<'_, State>, thread: &Arc<ThreadHandle>, index: usize) {
        let (mut now, mut quantum) = (Instant::now(), SLICE_DURATION);
        let mut backlog_time = now;
        // The loop's previous thread has kept its sockets waiting, so I/O comes first.
        state.is_loop_awake[index] = true;
        loop {
            let has_backlog = state.is_loop_awake[index];
            MutexGuard::unlocked(state, || self.run_asynchronous_tasks(index, has_backlog));
            let has_io_backlog = take_io_backlog();
            let io_start_time = std::mem::replace(&mut now, Instant::now());
            if has_backlog {
                // Slices get two thirds of a saturated loop, so that it does not read requests faster than it runs them.
                quantum = (2 * (now - io_start_time)).clamp(SLICE_DURATION, 2 * LONG_SLICE_DURATION);
            } else {
                backlog_time = now;
            }
            let end_time = now + std::mem::replace(&mut quantum, SLICE_DURATION);
            while now < end_time {
                let Some(queue_index) = self.select_loop_queue(state, has_io_backlog) else { break };
                now = self.run_slice(state, thread, index, queue_index, now, &mut backlog_time);
                if state.processors.find_processor(thread) != Some(index) {
                    return;
                }
            }
            state.is_loop_awake[index] = state.queue.has_tasks() && self.can_start_slice(state);
            self.share_backlog(state, now, &mut backlog_time);
        }
    }

    /// A loop with `has_io_backlog` runs only the few short tasks that a dedicated worker would leave to it, unless all
    /// workers together fall behind.
    pub(super) fn select_loop_queue(&self, state: &mut State, has_io_backlog: bool) -> Option<QueueIndex> {
        let has_own_task = has_io_backlog
            && self.has_few_short_tasks(state)
            && state.queue.has_startable_tasks(Group::Short);
        if has_io_backlog && !has_own_task && state.queue.has_tasks() {
            let idle_index = state.processors.find_idle_worker();
            if let Some(index) = idle_index
                && state.processors.count_running_workers(self.config.loop_count) == 0
            {
                self.assign_other_thread(state, index);
            }
            if idle_index.is_some() || !self.is_backlog_large(state) {
                return None;
            }
        }
        let can_start_slice = self.can_start_slice(state);
        let excluded_group = (state.is_worker_waking || has_own_task).then_some(Group::Busy);
        state.queue.select_other_queue(excluded_group, can_start_slice, false)
    }

    /// Returns when a task has been submitted or, with `has_backlog`, once the ready sockets have been served. The
    /// runtime is not entered while slices run, which is what lets another thread take it over.
    fn run_asynchronous_tasks(&self, index: usize, has_backlog: bool) {
        CURRENT_LOOP.set(Some((self, index)));
        self.runtimes[index].block_on(async {
            if has_backlog {
                // The first yield ends with a poll of the sockets, and the second runs the tasks that the poll woke.
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
            } else {
                self.loop_wakeups[index].notified().await;
            }
        });
        CURRENT_LOOP.set(None);
    }

    /// Runs slices until there are none, or the processor goes to another thread.
    fn run_worker(&self, state: &mut MutexGuard<'_, State>, thread: &Arc<ThreadHandle>, index: usize) {
        let mut now = Instant::now();
        let mut backlog_time = now;
        state.is_worker_waking = false;
        while state.processors.find_processor(thread) == Some(index) {
            match self.select_worker_queue(state) {
                None => state.processors.set_idle(index),
                Some(level) if level.is_level() => {
                    let suspended_thread = state.queue.pop_suspended(level);
                    state.processors.assign_thread(index, suspended_thread);
                    if state.queue.has_tasks() {
                        self.wake_any_processor(state);
                    }
                }
                Some(group) => now = self.run_slice(state, thread, index, group, now, &mut backlog_time),
            }
        }
    }

    /// Adds a processor each time that tasks have waited for the caller for `LONG_SLICE_DURATION`, if they need one.
    fn share_backlog(&self, state: &mut State, now: Instant, backlog_time: &mut Instant) {
        if now - *backlog_time >= LONG_SLICE_DURATION && self.needs_processor(state, now) {
            *backlog_time = now;
            // A single burst ends sooner on its loop than on a worker that must wake first.
            let previous_time = state.last_sharing_time.replace(now);
            state.is_worker_waking |= previous_time.is_some_and(|time| now - time < MAX_SHARING_GAP)
                && self.can_dedicate_worker(state)
                && state.processors.can_wake_worker();
            self.add_processor(state);
        }
    }

    pub(super) fn needs_processor(&self, state: &State, now: Instant) -> bool {
        let is_wakeup_rare = || {
            let idle_count =
                self.config.worker_count - state.processors.count_running_workers(self.config.loop_count);
            state
                .last_sharing_time
                .is_none_or(|time| (now - time) * idle_count as u32 >= SMALL_BACKLOG_INTERVAL)
        };
        state.queue.has_startable_tasks(Group::Busy)
            || (state.queue.has_tasks() && (is_wakeup_rare() || self.is_backlog_large(state)))
    }

    /// Whether the waiting tasks are expected to take `MIN_SHARED_WORK` of each running processor.
    fn is_backlog_large(&self, state: &State) -> bool {
        let running_count = state.is_loop_awake.iter().filter(|is_awake| **is_awake).count()
            + state.processors.count_running_workers(self.config.loop_count);
        let task_count = u32::try_from(state.queue.count_all_tasks()).unwrap_or(u32::MAX);
        state.mean_slice_duration * task_count >= MIN_SHARED_WORK * running_count as u32
    }

    /// Runs one slice of the first task of `queue_index`, and returns its end time. Afterwards `thread` may hold
    /// another processor, or none.
    fn run_slice(
        &self,
        state: &mut MutexGuard<'_, State>,
        thread: &Arc<ThreadHandle>,
        processor_index: usize,
        queue_index: QueueIndex,
        start_time: Instant,
        backlog_time: &mut Instant,
    ) -> Instant {
        let task = state.queue.pop_task(queue_index);
        self.share_backlog(state, start_time, backlog_time);
        state.processors.set_progress_time(processor_index, Some(start_time));
        state.last_slice_id += 1;
        if std::mem::take(&mut state.is_watchdog_parked) {
            self.watchdog_wakeup.notify_one();
        }
        let is_busy_on_worker = queue_index == Group::Busy.into() && !self.is_loop(processor_index);
        let duration = if is_busy_on_worker { BUSY_SLICE_DURATION } else { SLICE_DURATION };
        preemption::begin_slice(state.last_slice_id, queue_index, start_time, duration);
        let (unfinished_task, end_time) = MutexGuard::unlocked(state, || {
            let run_task =
                AssertUnwindSafe(|| task.clone().run_slice(start_time).then(|| (task.get_flow(), task)));
            (catch_unwind(run_task).unwrap_or_else(|_| std::process::abort()), Instant::now())
        });
        state.record_slice_duration(end_time - start_time);
        let (charged_index, charged_time) = preemption::end_slice(state);
        if let Some((flow, task)) = unfinished_task {
            state.queue.push_task(Group::Busy, flow, task);
        }
        if let Some(index) = state.processors.find_processor(thread) {
            state.queue.charge_time(charged_index, end_time - charged_time);
            state.processors.set_progress_time(index, None);
        } else {
            state.waiting_slice_count -= 1;
            if state.queue.has_tasks() {
                self.wake_any_processor(state);
            }
        }
        end_time
    }

    pub(super) async fn run_simulated_loop(self: Arc<Self>) {
        let pop_task = || {
            let mut state = self.state.lock();
            state.is_loop_awake[0] = state.queue.has_tasks();
            let index = state.queue.select_queue(true, false)?;
            state.queue.charge_time(index, SLICE_DURATION);
            Some(state.queue.pop_task(index))
        };
        loop {
            self.loop_wakeups[0].notified().await;
            while let Some(task) = pop_task() {
                if task.clone().run_slice(Instant::now()) {
                    self.submit(Group::Busy, task);
                }
                tokio::task::yield_now().await;
            }
        }
    }
}
