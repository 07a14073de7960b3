//! Threads for blocking work, whose number follows the recent concurrency. See journal/blocking-threads.md.
//!
//! Tokio's pool wakes its idle threads in rotation, so steady work keeps all threads of the largest burst, each with its
//! allocator cache. This pool wakes the thread that became idle last, so the surplus ones time out.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::runtime_thread::THREAD_STACK_BYTES;

const MAX_THREAD_COUNT: usize = 512;

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct BlockingPool {
    pub runtime: Handle,
    name: String,
    prepare_thread: fn(),
    idle_timeout: Duration,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    jobs: VecDeque<Job>,
    /// The thread that became idle last is at the end.
    idle_threads: Vec<Arc<Condvar>>,
    thread_count: usize,
}

impl BlockingPool {
    pub fn new(runtime: Handle, name: &str, prepare_thread: fn(), idle_timeout: Duration) -> Arc<Self> {
        Arc::new(Self { runtime, name: name.into(), prepare_thread, idle_timeout, state: Mutex::default() })
    }

    /// Runs `work` in the context of the runtime, also if the receiver is dropped.
    pub fn submit_work<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<std::thread::Result<T>> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        state.jobs.push_back(Box::new(move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))))));
        if let Some(idle_thread) = state.idle_threads.pop() {
            drop(state);
            idle_thread.notify_one();
        } else if state.thread_count < MAX_THREAD_COUNT {
            let pool = self.clone();
            let builder = std::thread::Builder::new().name(self.name.clone()).stack_size(THREAD_STACK_BYTES);
            match builder.spawn(move || pool.run_jobs()) {
                Ok(_) => state.thread_count += 1,
                // One of the running threads takes the job.
                Err(error) => assert!(state.thread_count > 0, "cannot start a {} thread: {error}", self.name),
            }
        }
        receiver
    }

    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        let state = self.state.lock();
        state.idle_threads.len() == state.thread_count
    }

    fn run_jobs(&self) {
        (self.prepare_thread)();
        let (_context, wakeup) = (self.runtime.enter(), Arc::new(Condvar::new()));
        let mut state = self.state.lock();
        loop {
            while let Some(job) = state.jobs.pop_front() {
                MutexGuard::unlocked(&mut state, job);
            }
            state.idle_threads.push(wakeup.clone());
            let is_timed_out = wakeup.wait_for(&mut state, self.idle_timeout).timed_out();
            if let Some(index) = state.idle_threads.iter().rposition(|thread| Arc::ptr_eq(thread, &wakeup)) {
                state.idle_threads.remove(index);
                if is_timed_out {
                    state.thread_count -= 1;
                    return;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn threads_of_a_burst_exit_while_steady_work_continues() {
        let pool = BlockingPool::new(Handle::current(), "test", || (), Duration::from_millis(500));
        let barrier = Arc::new(Barrier::new(32));
        let submit_waiter = |barrier: Arc<Barrier>| pool.submit_work(move || barrier.wait());
        for receiver in Vec::from_iter(std::iter::repeat_n(barrier, 32).map(submit_waiter)) {
            receiver.await.unwrap().unwrap();
        }
        let run_steady_work = async {
            while pool.state.lock().thread_count > 4 {
                assert_eq!(pool.submit_work(|| 7).await.unwrap().unwrap(), 7);
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), run_steady_work).await.unwrap();
    }

    #[tokio::test]
    async fn no_job_is_lost_to_a_thread_that_times_out_or_panics() {
        let pool = BlockingPool::new(Handle::current(), "test", || (), Duration::from_micros(20));
        assert!(pool.submit_work(|| panic!("expected")).await.unwrap().is_err());
        for index in 0..2_000 {
            assert_eq!(pool.submit_work(move || index).await.unwrap().unwrap(), index);
        }
    }
}
