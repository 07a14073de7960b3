//! Runs a node's event loops, and synchronous tasks between their I/O.
//!
//! A *processor* is the right to run: either an event loop, which also serves sockets and timers, or a worker, which
//! does not. A task runs in short slices, at first on the loop that submitted it, so a call is read, run and answered
//! by one thread. Workers join only while a backlog lasts and is large.
//!
//! A slice keeps its thread, because SQLite and QuickJS are on that thread's stack. If it blocks or runs long, its
//! processor moves to a spare thread instead. Long slices then take turns on the workers. The watchdog does the same
//! for a slice that reaches no yield point. journal/event-loop.md compares this with coroutines.

mod preemption;
mod processors;
mod run_queue;
mod threads;
mod watchdog;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use pindb_flow_control::Flow;
use pindb_protocol::Mutation;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::Notify;
use tokio::time::Instant;

pub use self::preemption::{
    SliceProgress, get_slice_duration, get_slice_id, is_in_slice, is_slice_long, release_processor,
    set_slice_handler, yield_if_long,
};
use self::processors::{Processors, ThreadHandle};
pub use self::run_queue::Group;
use self::run_queue::{QueueIndex, RunQueue};
use crate::TaskScope;
use crate::runtime_thread::build_event_loop;

/// A task returns at its first opportunity after running for this long.
pub const SLICE_DURATION: Duration = Duration::from_micros(250);
/// The same for a busy task on a worker, where it delays no socket. An entity's commits share more pages in a longer slice.
/// It ends before the first check of [`yield_if_long`], after which they share none.
const BUSY_SLICE_DURATION: Duration = Duration::from_micros(430);
/// A slice that has run for this long leaves its event loop, and a backlog that has lasted this long may get another
/// processor. Both cost a thread's wake-up and cold caches, which is a few percent of this time.
const LONG_SLICE_DURATION: Duration = Duration::from_millis(1);

pub trait Task: Send + Sync + 'static {
    /// Runs one slice and returns whether work remains. A panic that leaves it aborts the process.
    fn run_slice(self: Arc<Self>, start_time: Instant) -> bool;

    /// Returns the flow of the next slice. It is called each time that the task is queued.
    fn get_flow(&self) -> Flow {
        Flow::default()
    }
}

struct ClosureTask<F>(Mutex<Option<F>>, Flow);

impl<F: FnOnce() + Send + 'static> Task for ClosureTask<F> {
    fn run_slice(self: Arc<Self>, _: Instant) -> bool {
        self.0.lock().take().expect("a closure runs once")();
        false
    }

    fn get_flow(&self) -> Flow {
        self.1
    }
}

#[derive(Clone, Copy, Debug)]
pub struct SchedulerConfig {
    pub loop_count: usize,
    /// At least 1.
    pub worker_count: usize,
    /// The slices that may be suspended or blocked at once. Each occupies a thread.
    pub max_waiting_slices: usize,
}

struct State {
    queue: RunQueue<Arc<dyn Task>, Arc<ThreadHandle>>,
    processors: Processors,
    /// For each event loop, whether it will look at `queue` again without being notified.
    is_loop_awake: Vec<bool>,
    /// The slices that have no processor: they are suspended, blocked, evicted or stalled.
    waiting_slice_count: usize,
    /// Suspended slices that were removed from `queue`, until their threads have noticed. The flag is set for an
    /// eviction.
    removed_threads: Vec<(Arc<ThreadHandle>, bool)>,
    last_slice_id: u64,
    /// A moving average.
    mean_slice_duration: Duration,
    starting_thread_count: usize,
    /// When a backlog last got another processor.
    last_sharing_time: Option<Instant>,
    /// Whether a worker was woken for a lasting backlog, and has not looked at `queue` yet. Until then the loops leave it
    /// the busy tasks, which would otherwise pass from loop to loop, and wait whenever their last one serves its sockets.
    is_worker_waking: bool,
    is_watchdog_parked: bool,
    is_stopped: bool,
}

pub struct Scheduler {
    config: SchedulerConfig,
    state: Mutex<State>,
    /// Empty in a simulation, whose one event loop is a task.
    runtimes: Vec<Runtime>,
    loop_wakeups: Vec<Notify>,
    watchdog_wakeup: Condvar,
}

impl Scheduler {
    pub fn start(config: SchedulerConfig) -> io::Result<Arc<Self>> {
        let runtimes = (0..config.loop_count).map(|_| build_event_loop()).collect::<io::Result<_>>()?;
        let scheduler = Self::new(config, runtimes);
        let watched = scheduler.clone();
        std::thread::Builder::new().name("watchdog".into()).spawn(move || watched.run_watchdog())?;
        Ok(scheduler)
    }

    /// Starts a scheduler without threads, for a deterministic simulation. Each slice runs to its end in a task of
    /// `tasks`, so it must not block.
    pub fn start_simulated(tasks: &TaskScope) -> Arc<Self> {
        let scheduler =
            Self::new(SchedulerConfig { loop_count: 1, worker_count: 0, max_waiting_slices: 1 }, Vec::new());
        tasks.spawn(scheduler.clone().run_simulated_loop());
        scheduler
    }

    fn new(config: SchedulerConfig, runtimes: Vec<Runtime>) -> Arc<Self> {
        let state = State {
            queue: RunQueue::default(),
            processors: Processors::new(config.loop_count, config.worker_count),
            is_loop_awake: vec![false; config.loop_count],
            waiting_slice_count: 0,
            removed_threads: Vec::new(),
            last_slice_id: 0,
            mean_slice_duration: SLICE_DURATION,
            starting_thread_count: 0,
            last_sharing_time: None,
            is_worker_waking: false,
            is_watchdog_parked: false,
            is_stopped: false,
        };
        let loop_wakeups = (0..config.loop_count).map(|_| Notify::new()).collect();
        Arc::new(Self {
            config,
            state: Mutex::new(state),
            runtimes,
            loop_wakeups,
            watchdog_wakeup: Condvar::new(),
        })
    }

    pub fn list_event_loops(&self) -> Vec<Handle> {
        self.runtimes.iter().map(|runtime| runtime.handle().clone()).collect()
    }

    pub fn submit(&self, group: Group, task: Arc<dyn Task>) {
        let flow = task.get_flow();
        let mut state = self.state.lock();
        state.queue.push_task(group, flow, task);
        match threads::get_current_loop(self) {
            Some(index) => self.wake_loop(&mut state, index),
            None => self.wake_any_processor(&mut state),
        }
    }

    pub fn submit_closure(&self, group: Group, closure: impl FnOnce() + Send + 'static) {
        self.submit(group, Arc::new(ClosureTask(Mutex::new(Some(closure)), Flow::default())));
    }

    /// Runs one step of a long request. `closure` should call [`yield_if_long`].
    pub async fn run_closure<T: Send + 'static>(&self, closure: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_flow_closure(Group::Busy, Flow::default(), closure).await
    }

    /// Runs `closure` as one slice of `flow`.
    pub async fn run_flow_closure<T: Send + 'static>(
        &self,
        group: Group,
        flow: Flow,
        closure: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.submit(group, Arc::new(ClosureTask(Mutex::new(Some(move || _ = sender.send(closure()))), flow)));
        receiver.await.expect("the scheduler runs every task")
    }

    /// Returns once each event loop has run the asynchronous tasks that are ready now.
    pub async fn wait_for_event_loops(&self) {
        for marker in Vec::from_iter(self.runtimes.iter().map(|runtime| runtime.spawn(async {}))) {
            _ = marker.await;
        }
    }

    /// Lets a suspended slice run to its next suspension without waiting for a worker, so that it sees a request to stop.
    pub fn wake_slice(&self, slice_id: u64) {
        let mut state = self.state.lock();
        if let Some(thread) = state.queue.remove_suspended(slice_id) {
            thread.wakeup.notify_one();
            state.removed_threads.push((thread, false));
        }
    }

    /// Whether the handler of `flow` is below `flow.max_long_tasks`.
    pub fn can_start_task(&self, flow: Flow) -> bool {
        flow.can_start_task(self.state.lock().queue.count_long_slices(flow.handler_id))
    }

    pub fn get_worker_count(&self) -> usize {
        self.config.worker_count
    }

    pub fn count_waiting_tasks(&self, group: Group) -> usize {
        self.state.lock().queue.count_tasks(group)
    }

    /// Makes the watchdog and each worker's thread exit once they have nothing to do. Event loops go on.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        state.processors.wake_spare_threads();
        self.watchdog_wakeup.notify_one();
    }

    fn is_loop(&self, processor_index: usize) -> bool {
        processor_index < self.config.loop_count
    }

    /// Suspended slices can be evicted, so only the other waiting slices keep new ones from starting.
    fn can_start_slice(&self, state: &State) -> bool {
        state.waiting_slice_count < self.config.max_waiting_slices
            || state.waiting_slice_count - state.queue.count_suspended() < self.config.max_waiting_slices
    }

    fn wake_loop(&self, state: &mut State, index: usize) {
        if !std::mem::replace(&mut state.is_loop_awake[index], true) {
            self.loop_wakeups[index].notify_one();
        }
    }

    /// Ensures that some processor looks at the queue soon. The first loop is chosen last, since it serves replication.
    fn wake_any_processor(&self, state: &mut State) {
        match self.config.loop_count {
            0 => self.add_processor(state),
            _ if state.is_loop_awake.contains(&true) => {}
            loop_count => self.wake_loop(state, 1 % loop_count),
        }
    }

    /// Brings one more processor to the waiting tasks, if one is idle.
    fn add_processor(&self, state: &mut State) {
        if let Some(index) = state.processors.find_idle_worker() {
            self.assign_other_thread(state, index);
        } else if let Some(index) = (1..self.config.loop_count).find(|index| !state.is_loop_awake[*index]) {
            self.wake_loop(state, index);
        } else if self.config.loop_count == 1 {
            self.wake_loop(state, 0);
        }
    }

    /// A thread inherits the priority of its creator, so only the watchdog creates threads.
    fn assign_other_thread(&self, state: &mut State, processor_index: usize) {
        if !state.processors.assign_spare_thread(processor_index) {
            self.watchdog_wakeup.notify_one();
        }
    }

    /// Whether a busy task should stay on one worker, whose caches have its data, because the loops keep up with the
    /// short ones.
    fn can_dedicate_worker(&self, state: &State) -> bool {
        (state.queue.has_startable_tasks(Group::Busy) || Mutation::DedicateWorkerWithoutBusyTask.is_active())
            && (self.has_few_short_tasks(state) || Mutation::DedicateWorkerDuringBacklog.is_active())
            && !Mutation::NeverDedicateWorker.is_active()
    }

    fn has_few_short_tasks(&self, state: &State) -> bool {
        state.queue.count_tasks(Group::Short) <= self.config.loop_count
    }

    fn select_worker_queue(&self, state: &mut State) -> Option<QueueIndex> {
        let can_start_slice = self.can_start_slice(state);
        let excluded_group = self.can_dedicate_worker(state).then_some(Group::Short);
        state.queue.select_other_queue(excluded_group, can_start_slice, true)
    }
}

#[cfg(test)]
mod dedication_tests;
#[cfg(test)]
mod tests;
