//! The worker pool.
//!
//! A fixed number of *foreground* workers take tasks from shared queues and run each for one short slice. A
//! worker whose slice runs long or blocks leaves the foreground, and another thread takes its position, so no
//! task waits for a slow one. Long slices share a smaller number of cores through [`BackgroundPermits`].

mod background;
mod polling;
mod preemption;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use background::BackgroundPermits;
use parking_lot::{Condvar, Mutex, MutexGuard};
pub use polling::yield_core;
use polling::{PollingPolicy, Readiness, WakeSignal};
pub(crate) use preemption::{PageFaultObserver, yield_if_long};

use crate::panic_guard::abort_on_panic;

/// A task returns at its first opportunity after running for this long.
pub(crate) const SLICE_DURATION: Duration = Duration::from_micros(250);
/// A slice that has lasted this long leaves the foreground.
const LONG_SLICE_DURATION: Duration = Duration::from_millis(1);
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(30);
const WORKER_STACK_BYTES: usize = 8 << 20;
/// Tasks that were idle go first, but a continuing task runs after this many of them.
const MAX_CONSECUTIVE_NEW_TASKS: u32 = 8;
/// The third worker joins a backlog of new tasks after this time, the fourth twice as long after that, and so on.
/// A worker that wakes for only a few calls runs them at half speed (journal/call-cost.md).
const WORKER_RAMP_STEP: Duration = Duration::from_micros(750);
/// One worker activates this many entities in little over a second. More workers than needed for that would delay
/// resident entities (journal/site-loss.md).
const ACTIVATIONS_PER_WORKER: usize = 6_000;

pub(crate) trait Task: Send + Sync + 'static {
    /// Runs one slice and returns whether work remains.
    fn run_slice(self: Arc<Self>, start_time: Instant) -> bool;
}

struct ClosureTask<F>(Mutex<Option<F>>);

impl<F: FnOnce() + Send + 'static> Task for ClosureTask<F> {
    fn run_slice(self: Arc<Self>, _: Instant) -> bool {
        self.0.lock().take().expect("a closure runs once")();
        false
    }
}

/// Only compared, as a hint. A reused address costs at most a cold cache.
fn get_task_address(task: &Arc<dyn Task>) -> usize {
    Arc::as_ptr(task).addr()
}

struct IdleWorker {
    /// The task that the worker has run at least twice in a row.
    repeated_task_address: Option<usize>,
    id: u64,
    thread: Thread,
    signal: Arc<WakeSignal>,
}

struct ForegroundWorker {
    id: u64,
    slice_start_time: Option<Instant>,
    is_activating: bool,
    /// Whether the task was idle before this slice, and so is likely to end soon.
    has_new_task: bool,
}

#[derive(Default)]
struct PoolState {
    new_tasks: VecDeque<Arc<dyn Task>>,
    continuing_tasks: VecDeque<Arc<dyn Task>>,
    /// First calls after a failover or a move. Thousands arrive at once, so they use only some of the workers.
    activation_tasks: VecDeque<Arc<dyn Task>>,
    /// The entities of the partitions that were opened in the last seconds.
    inherited_entity_count: usize,
    max_activation_workers: usize,
    is_activation_next: bool,
    /// When `new_tasks` was last empty, or a worker last joined the foreground.
    backlog_time: Option<Instant>,
    consecutive_new_task_count: u32,
    foreground: Vec<ForegroundWorker>,
    idle: Vec<IdleWorker>,
    polling: PollingPolicy,
    /// The workers that the monitor took out of the foreground during their current slice.
    replaced_ids: Vec<u64>,
    thread_count: usize,
    next_worker_id: u64,
    is_monitor_armed: bool,
    is_stopped: bool,
}

impl PoolState {
    fn has_tasks(&self) -> bool {
        !self.new_tasks.is_empty() || !self.continuing_tasks.is_empty() || self.can_start_activation()
    }

    fn can_start_activation(&self) -> bool {
        let worker_limit =
            self.inherited_entity_count.div_ceil(ACTIVATIONS_PER_WORKER).min(self.max_activation_workers);
        !self.activation_tasks.is_empty()
            && self.foreground.iter().filter(|worker| worker.is_activating).count() < worker_limit.max(1)
    }

    fn needs_worker(&self) -> bool {
        self.has_tasks()
            && self.foreground.iter().all(|worker| worker.slice_start_time.is_some())
            && !self.can_await_running_workers()
    }

    fn can_await_running_workers(&self) -> bool {
        let running_count = self.foreground.iter().filter(|worker| worker.has_new_task).count() as u32;
        running_count > 1
            && self.continuing_tasks.is_empty()
            && !self.can_start_activation()
            && self.backlog_time.is_some_and(|time| time.elapsed() < WORKER_RAMP_STEP * (running_count - 1))
    }

    fn add_foreground_worker(&mut self, id: u64) {
        self.backlog_time = Some(Instant::now());
        self.foreground.push(ForegroundWorker {
            id,
            slice_start_time: None,
            is_activating: false,
            has_new_task: false,
        });
    }

    /// Moves an idle worker to the foreground, and returns the thread to unpark. Polling workers go first. A busy
    /// task gets the worker whose core has its data cached, and other tasks leave that worker alone.
    fn wake_idle_worker(&mut self) -> Option<Thread> {
        let address = self.new_tasks.front().or(self.continuing_tasks.front()).map(get_task_address);
        let readiness = self.idle.iter().map(|worker| worker.signal.get_readiness());
        let (best_readiness, first_index) = readiness.zip(0..).min()?;
        let find_worker = |address| {
            self.idle.iter().rposition(|worker| {
                worker.repeated_task_address == address && worker.signal.get_readiness() == best_readiness
            })
        };
        let index = find_worker(address).or_else(|| find_worker(None)).unwrap_or(first_index);
        let worker = self.idle.remove(index);
        self.add_foreground_worker(worker.id);
        worker.signal.is_woken.store(true, Ordering::Release);
        Some(worker.thread)
    }

    /// Returns a task, and whether it is an activation. Activations and continuing tasks alternate.
    fn pop_task(&mut self) -> Option<(Arc<dyn Task>, bool)> {
        if self.new_tasks.is_empty() || self.consecutive_new_task_count >= MAX_CONSECUTIVE_NEW_TASKS {
            self.consecutive_new_task_count = 0;
            self.is_activation_next = !self.is_activation_next || self.continuing_tasks.is_empty();
            if self.is_activation_next && self.can_start_activation() {
                return self.activation_tasks.pop_front().zip(Some(true));
            }
            return self.continuing_tasks.pop_front().or_else(|| self.new_tasks.pop_front()).zip(Some(false));
        }
        self.consecutive_new_task_count += 1;
        self.new_tasks.pop_front().zip(Some(false))
    }
}

pub(crate) struct WorkerPool {
    state: Mutex<PoolState>,
    monitor_wakeup: Condvar,
    foreground_limit: usize,
    thread_limit: usize,
    background: BackgroundPermits,
    submission_count: AtomicU64,
}

impl WorkerPool {
    pub fn start(
        foreground_limit: usize,
        thread_limit: usize,
        polling_limit: usize,
    ) -> io::Result<Arc<Self>> {
        let polling = PollingPolicy::new(polling_limit);
        let pool = Arc::new(Self {
            state: Mutex::new(PoolState {
                polling,
                max_activation_workers: foreground_limit.div_ceil(2),
                ..PoolState::default()
            }),
            monitor_wakeup: Condvar::new(),
            submission_count: AtomicU64::new(0),
            foreground_limit,
            thread_limit: thread_limit.max(foreground_limit),
            background: BackgroundPermits::new(foreground_limit.div_ceil(2)),
        });
        let monitored_pool = pool.clone();
        thread::Builder::new().name("pindb-monitor".into()).spawn(move || monitored_pool.run_monitor())?;
        Ok(pool)
    }

    pub fn submit(self: &Arc<Self>, task: Arc<dyn Task>) {
        let mut state = self.state.lock();
        self.submission_count.fetch_add(1, Ordering::Relaxed);
        let now = Instant::now();
        state.polling.record_arrival(now);
        if state.new_tasks.is_empty() {
            state.backlog_time = Some(now);
        }
        state.new_tasks.push_back(task);
        self.add_worker(state);
    }

    pub fn submit_activation(self: &Arc<Self>, task: Arc<dyn Task>) {
        let mut state = self.state.lock();
        self.submission_count.fetch_add(1, Ordering::Relaxed);
        state.activation_tasks.push_back(task);
        self.add_worker(state);
    }

    /// Lets `task` overtake the other activations, if it is waiting among them.
    pub fn promote_activation(self: &Arc<Self>, task: Arc<dyn Task>) {
        let mut state = self.state.lock();
        if let Some(index) = state.activation_tasks.iter().rposition(|queued| Arc::ptr_eq(queued, &task)) {
            state.activation_tasks.remove(index);
            drop(state);
            self.submit(task);
        }
    }

    pub fn add_inherited_entities(&self, count: isize) {
        let mut state = self.state.lock();
        state.inherited_entity_count = state.inherited_entity_count.saturating_add_signed(count);
    }

    pub fn count_waiting_activations(&self) -> usize {
        self.state.lock().activation_tasks.len()
    }

    pub fn submit_closure(self: &Arc<Self>, closure: impl FnOnce() + Send + 'static) {
        self.submit(Arc::new(ClosureTask(Mutex::new(Some(closure)))));
    }

    pub async fn run_closure<T: Send + 'static>(
        self: &Arc<Self>,
        closure: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.submit_closure(move || _ = sender.send(closure()));
        receiver.await.expect("the pool runs every task")
    }

    /// Counts the waiting tasks that go before a new one, and all but activations.
    pub fn count_waiting_tasks(&self) -> (usize, usize) {
        let state = self.state.lock();
        let new_count = state.new_tasks.len();
        (new_count, new_count + state.continuing_tasks.len())
    }

    /// Makes each thread exit as soon as it finds no task.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        std::iter::from_fn(|| state.wake_idle_worker()).for_each(|thread| thread.unpark());
        self.monitor_wakeup.notify_one();
    }

    /// Brings one more worker to the foreground if tasks wait. A worker that is still waking up will do so
    /// itself when it takes its task, so a burst of short tasks does not wake a thread for each.
    fn add_worker(self: &Arc<Self>, mut state: MutexGuard<'_, PoolState>) {
        let needs_worker = state.needs_worker();
        // The running workers may never yield, so the monitor must watch a task that waits for them.
        let is_deferred = !needs_worker && !state.new_tasks.is_empty() && state.can_await_running_workers();
        if !needs_worker && !is_deferred && state.activation_tasks.is_empty() {
            return;
        }
        if needs_worker && state.foreground.len() < self.foreground_limit {
            if let Some(thread) = state.wake_idle_worker() {
                drop(state);
                thread.unpark();
                return;
            }
            if state.thread_count < self.thread_limit {
                // A thread inherits its creator's priority, so only the monitor creates them.
                state.is_monitor_armed = false;
            }
        }
        if !std::mem::replace(&mut state.is_monitor_armed, true) {
            self.monitor_wakeup.notify_one();
        }
    }

    fn spawn_worker(self: &Arc<Self>, state: &mut PoolState) {
        let (pool, id) = (self.clone(), state.next_worker_id);
        let builder = thread::Builder::new().name("entity-worker".into()).stack_size(WORKER_STACK_BYTES);
        if let Err(error) = builder.spawn(move || abort_on_panic(|| pool.run_worker(id))) {
            tracing::warn!(%error, "cannot start a worker thread");
            return;
        }
        state.next_worker_id += 1;
        state.thread_count += 1;
        state.add_foreground_worker(id);
    }

    fn leave_foreground(self: &Arc<Self>, worker_id: u64) {
        let mut state = self.state.lock();
        state.foreground.retain(|worker| worker.id != worker_id);
        self.add_worker(state);
    }

    fn run_worker(self: Arc<Self>, id: u64) {
        preemption::register_worker(self.clone(), id);
        let (signal, mut next_poll_time) = (Arc::new(WakeSignal::default()), Instant::now());
        let (mut unfinished_task, mut last_task_address, mut repeated_task_address) = (None, None, None);
        loop {
            let mut state = self.state.lock();

            state.foreground.retain(|worker| worker.id != id);
            state.replaced_ids.retain(|replaced_id| *replaced_id != id);
            // A task stays on the core that has its data cached, unless other tasks need this position.
            let needed_count = state.foreground.len() + state.new_tasks.len() + state.continuing_tasks.len();
            let has_spare_worker = needed_count < self.foreground_limit
                && (!state.idle.is_empty() || state.thread_count < self.thread_limit);
            state.continuing_tasks.extend(unfinished_task.take_if(|_| !has_spare_worker));
            let new_task_count = state.new_tasks.len();
            if state.foreground.len() < self.foreground_limit
                && let Some((task, is_activating)) =
                    unfinished_task.take().zip(Some(false)).or_else(|| state.pop_task())
            {
                let address = get_task_address(&task);
                repeated_task_address =
                    last_task_address.replace(address).filter(|last_address| *last_address == address);
                let (start_time, has_new_task) = (Instant::now(), state.new_tasks.len() < new_task_count);
                state.foreground.push(ForegroundWorker {
                    id,
                    slice_start_time: Some(start_time),
                    is_activating,
                    has_new_task,
                });
                self.add_worker(state);
                let has_work = preemption::track_slice(start_time, || task.clone().run_slice(start_time));
                unfinished_task = has_work.then_some(task);
                continue;
            }
            let awake_count = state.foreground.len()
                + state
                    .idle
                    .iter()
                    .filter(|worker| worker.signal.get_readiness() != Readiness::Sleeping)
                    .count();
            let should_poll = !state.is_stopped
                && state.polling.should_poll(awake_count)
                && Instant::now() >= next_poll_time;
            signal.reset(should_poll);
            state.idle.push(IdleWorker {
                repeated_task_address,
                id,
                thread: thread::current(),
                signal: signal.clone(),
            });
            let is_stopped = state.is_stopped;
            self.add_worker(state);
            if should_poll {
                let backoff = signal.poll_until_woken();
                next_poll_time = Instant::now() + backoff;
            }
            if !is_stopped {
                signal.sleep_until_woken(IDLE_THREAD_TIMEOUT);
            }
            if !signal.is_woken.load(Ordering::Acquire) {
                let mut state = self.state.lock();
                if let Some(index) = state.idle.iter().position(|worker| worker.id == id) {
                    state.idle.remove(index);
                    state.thread_count -= 1;
                    return;
                }
            }
        }
    }

    /// Replaces foreground workers that run long without yielding. It sleeps unless tasks wait for a position.
    fn run_monitor(self: Arc<Self>) {
        loop {
            let mut state = self.state.lock();
            state.is_monitor_armed = state.has_tasks() || !state.activation_tasks.is_empty();
            while !state.is_monitor_armed {
                if state.is_stopped {
                    return;
                }
                self.monitor_wakeup.wait(&mut state);
            }
            // A worker may only be waiting for a core. Each replacement makes that more likely, so it lengthens the limit.
            let limit = LONG_SLICE_DURATION * 2 * (state.replaced_ids.len() as u32 + 1);
            let is_overdue = |worker: &ForegroundWorker| {
                worker.slice_start_time.is_some_and(|time| time.elapsed() >= limit)
            };
            if let Some(index) = state.foreground.iter().position(is_overdue) {
                let worker = state.foreground.swap_remove(index);
                state.replaced_ids.push(worker.id);
            }
            if state.needs_worker() && state.foreground.len() < self.foreground_limit {
                match state.wake_idle_worker() {
                    Some(thread) => thread.unpark(),
                    None if state.thread_count < self.thread_limit => self.spawn_worker(&mut state),
                    None => {}
                }
            }
            self.monitor_wakeup.wait_for(&mut state, LONG_SLICE_DURATION);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn a_task_runs_beside_two_workers_that_never_yield() {
        let pool = WorkerPool::start(4, 4, 0).unwrap();
        let mut state = pool.state.lock();
        // The monitor clears this flag just before it sleeps.
        state.is_monitor_armed = true;
        pool.monitor_wakeup.notify_one();
        while state.is_monitor_armed {
            MutexGuard::unlocked(&mut state, thread::yield_now);
        }
        for id in [u64::MAX - 1, u64::MAX] {
            let slice_start_time = Some(Instant::now());
            state.foreground.push(ForegroundWorker {
                id,
                slice_start_time,
                is_activating: false,
                has_new_task: true,
            });
        }
        drop(state);
        let (sender, receiver) = channel();
        pool.submit_closure(move || sender.send(()).unwrap());
        receiver.recv_timeout(Duration::from_secs(20)).unwrap();
        pool.stop();
    }

    #[test]
    fn a_promoted_activation_runs_first_and_once() {
        let pool = WorkerPool::start(1, 1, 0).unwrap();
        let ((release_sender, release_receiver), (sender, receiver)) = (channel(), channel());
        pool.submit_closure(move || release_receiver.recv().unwrap());
        let tasks = [0, 1, 2].map(|index| {
            let sender = sender.clone();
            Arc::new(ClosureTask(Mutex::new(Some(move || sender.send(index).unwrap())))) as Arc<dyn Task>
        });
        tasks.iter().for_each(|task| pool.submit_activation(task.clone()));
        (0..2).for_each(|_| pool.promote_activation(tasks[2].clone()));
        release_sender.send(()).unwrap();
        drop(sender);
        assert_eq!(receiver.iter().collect::<Vec<_>>(), [2, 0, 1]);
        pool.stop();
    }
}
