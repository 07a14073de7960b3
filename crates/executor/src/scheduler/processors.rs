//! Which thread holds which processor.

use std::sync::Arc;

use parking_lot::Condvar;
use tokio::time::Instant;

/// What other threads know of one of the scheduler's threads.
#[derive(Default)]
pub(super) struct ThreadHandle {
    /// Used with the scheduler's mutex. It is notified when the thread gets a processor or is evicted.
    pub wakeup: Condvar,
}

enum Holder {
    /// A worker that has nothing to do.
    None,
    /// The processor waits for a new thread.
    Requested,
    Thread(Arc<ThreadHandle>),
}

struct Processor {
    holder: Holder,
    /// When the running slice began or last reached a yield point. It is `None` between slices.
    progress_time: Option<Instant>,
}

pub(super) struct Processors {
    /// The event loops come first.
    processors: Vec<Processor>,
    /// The most recently used one is last.
    spare_threads: Vec<Arc<ThreadHandle>>,
}

impl Processors {
    pub fn new(loop_count: usize, worker_count: usize) -> Self {
        let create_processor = |index| Processor {
            holder: if index < loop_count { Holder::Requested } else { Holder::None },
            progress_time: None,
        };
        Self {
            processors: (0..loop_count + worker_count).map(create_processor).collect(),
            spare_threads: Vec::new(),
        }
    }

    pub fn find_processor(&self, thread: &Arc<ThreadHandle>) -> Option<usize> {
        let is_holder =
            |holder: &Holder| matches!(holder, Holder::Thread(other) if Arc::ptr_eq(other, thread));
        self.processors.iter().position(|processor| is_holder(&processor.holder))
    }

    pub fn find_idle_worker(&self) -> Option<usize> {
        self.processors.iter().position(|processor| matches!(processor.holder, Holder::None))
    }

    pub fn count_running_workers(&self, loop_count: usize) -> usize {
        self.processors[loop_count..].iter().filter(|worker| !matches!(worker.holder, Holder::None)).count()
    }

    /// Whether a worker is idle, and a thread for it exists.
    pub fn can_wake_worker(&self) -> bool {
        !self.spare_threads.is_empty() && self.find_idle_worker().is_some()
    }

    pub fn list_requested(&self) -> impl Iterator<Item = usize> {
        (0..self.processors.len()).filter(|index| matches!(self.processors[*index].holder, Holder::Requested))
    }

    /// Returns a processor whose slice has reached no yield point since `time`.
    pub fn find_stalled(&self, time: Instant) -> Option<usize> {
        self.processors
            .iter()
            .position(|processor| processor.progress_time.is_some_and(|progress_time| progress_time <= time))
    }

    pub fn has_running_slice(&self) -> bool {
        self.processors.iter().any(|processor| processor.progress_time.is_some())
    }

    pub fn set_progress_time(&mut self, index: usize, time: Option<Instant>) {
        self.processors[index].progress_time = time;
    }

    pub fn assign_thread(&mut self, index: usize, thread: Arc<ThreadHandle>) {
        thread.wakeup.notify_one();
        self.processors[index] = Processor { holder: Holder::Thread(thread), progress_time: None };
    }

    /// Returns false if there is no spare thread, so that one must be started.
    pub fn assign_spare_thread(&mut self, index: usize) -> bool {
        self.processors[index] = Processor { holder: Holder::Requested, progress_time: None };
        self.spare_threads.pop().map(|thread| self.assign_thread(index, thread)).is_some()
    }

    pub fn set_idle(&mut self, index: usize) {
        self.processors[index] = Processor { holder: Holder::None, progress_time: None };
    }

    /// Gives `thread` a processor that waits for one, or else keeps it as a spare.
    pub fn add_thread(&mut self, thread: Arc<ThreadHandle>) {
        let requested_index = self.list_requested().next();
        match requested_index {
            Some(index) => self.assign_thread(index, thread),
            None => self.spare_threads.push(thread),
        }
    }

    pub fn remove_spare_thread(&mut self, thread: &Arc<ThreadHandle>) {
        self.spare_threads.retain(|spare| !Arc::ptr_eq(spare, thread));
    }

    pub fn wake_spare_threads(&self) {
        self.spare_threads.iter().for_each(|thread| _ = thread.wakeup.notify_one());
    }
}
