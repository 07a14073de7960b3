//! Groups of tasks that stop together.

use std::iter::Cycle;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::background_runtime::{has_low_priority, start_background_runtime};
use crate::blocking_pool::BlockingPool;
use crate::runtime_thread::{EVENT_LOOP_POOL_NAME, start_runtime_thread};

/// Called before each poll of a task. While it returns `Pending`, the task does not run.
pub type TaskGate = Arc<dyn Fn(&mut Context<'_>) -> Poll<()> + Send + Sync>;

/// Spawns tasks that are dropped when the scope, or a scope above it, is cancelled.
#[derive(Clone)]
pub struct TaskScope {
    runtime: Handle,
    lease_runtime: Handle,
    relay_runtime: Handle,
    call_loops: Arc<Mutex<Cycle<std::vec::IntoIter<Handle>>>>,
    background_runtime: Handle,
    /// One for each runtime of a node. Any other runtime uses tokio's pool, which a test's paused clock waits for.
    pub(crate) blocking_pools: Arc<Mutex<Vec<Arc<BlockingPool>>>>,
    cancellation: CancellationToken,
    is_single_threaded: bool,
    gate: Option<TaskGate>,
}

impl TaskScope {
    /// Creates a scope on the current tokio runtime.
    #[expect(clippy::new_without_default, reason = "it panics outside of a runtime")]
    pub fn new() -> Self {
        Self {
            runtime: Handle::current(),
            lease_runtime: Handle::current(),
            relay_runtime: Handle::current(),
            call_loops: Arc::new(Mutex::new(vec![Handle::current()].into_iter().cycle())),
            background_runtime: Handle::current(),
            blocking_pools: Arc::default(),
            cancellation: CancellationToken::new(),
            is_single_threaded: false,
            gate: None,
        }
    }

    /// Creates a scope whose `run_blocking` uses the calling thread, which keeps a simulation deterministic.
    pub fn new_single_threaded() -> Self {
        Self { is_single_threaded: true, ..Self::new() }
    }

    /// Gives leases a thread of their own, so that heartbeats never wait for calls.
    pub fn with_lease_thread(self) -> std::io::Result<Self> {
        Ok(Self { lease_runtime: start_runtime_thread("lease", &self)?, ..self })
    }

    /// The same scope, spawning on the lease thread if there is one. Its tasks must be brief.
    #[must_use]
    pub fn to_lease_scope(&self) -> Self {
        self.to_runtime_scope(self.lease_runtime.clone())
    }

    /// Gives the relay a thread that receives, syncs and acknowledges appends, so that they never change threads.
    pub fn with_relay_thread(self) -> std::io::Result<Self> {
        Ok(Self { relay_runtime: start_runtime_thread("relay", &self)?, ..self })
    }

    /// The same scope, spawning on the relay thread if there is one. Its tasks wait while the relay's disk is busy.
    #[must_use]
    pub fn to_relay_scope(&self) -> Self {
        self.to_runtime_scope(self.relay_runtime.clone())
    }

    /// Sets the event loops that serve connections with calls. `event_loops` must not be empty. Each of them, and this
    /// scope's runtime, gets a blocking pool.
    #[must_use]
    pub fn with_call_loops(self, event_loops: Vec<Handle>) -> Self {
        let other_loops = event_loops.iter().filter(|runtime| runtime.id() != self.runtime.id());
        for runtime in other_loops.chain([&self.runtime]) {
            self.add_blocking_pool(runtime, EVENT_LOOP_POOL_NAME, || ());
        }
        Self { call_loops: Arc::new(Mutex::new(event_loops.into_iter().cycle())), ..self }
    }

    /// The same scope, spawning on the next of the event loops for calls.
    #[must_use]
    pub fn select_call_scope(&self) -> Self {
        self.to_runtime_scope(self.call_loops.lock().next().expect("there is an event loop for calls"))
    }

    /// Gives bulk work threads of its own, with a low CPU priority.
    pub fn with_background_threads(self) -> std::io::Result<Self> {
        Ok(Self { background_runtime: start_background_runtime(&self)?, ..self })
    }

    /// The same scope, spawning on the background threads if there are any. Other threads can preempt these for
    /// many milliseconds, so their tasks must hold shared locks only briefly.
    #[must_use]
    pub fn to_background_scope(&self) -> Self {
        self.to_runtime_scope(self.background_runtime.clone())
    }

    /// The same scope, spawning on `runtime`.
    #[must_use]
    pub fn to_runtime_scope(&self, runtime: Handle) -> Self {
        Self { runtime, ..self.clone() }
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    /// Lets a simulation pause the tasks of this scope and of its children.
    #[must_use]
    pub fn with_gate(self, gate: TaskGate) -> Self {
        Self { gate: Some(gate), ..self }
    }

    #[must_use]
    pub fn child(&self) -> Self {
        Self { cancellation: self.cancellation.child_token(), ..self.clone() }
    }

    /// Spawns `future` from any thread. The handle yields `None` if the scope was cancelled first.
    pub fn spawn<F>(&self, future: F) -> JoinHandle<Option<F::Output>>
    where
        F: Future + Send + 'static,
        F::Output: Send + 'static,
    {
        let (cancellation, gate) = (self.cancellation.clone(), self.gate.clone());
        self.runtime.spawn(async move {
            let mut future = std::pin::pin!(future);
            let future = std::future::poll_fn(|context| {
                if let Some(gate) = &gate {
                    ready!(gate(context));
                }
                future.as_mut().poll(context)
            });
            tokio::select! {
                biased;
                () = cancellation.cancelled() => None,
                output = future => Some(output),
            }
        })
    }

    fn find_blocking_pool(&self) -> Option<Arc<BlockingPool>> {
        self.blocking_pools.lock().iter().find(|pool| pool.runtime.id() == self.runtime.id()).cloned()
    }

    /// Runs CPU-bound or blocking work off the async threads.
    pub async fn run_blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.is_single_threaded {
            return work();
        }
        let (pool, runtime) = (self.find_blocking_pool(), self.runtime.clone());
        let run_work = async move {
            match pool {
                Some(pool) => pool.submit_work(work).await.ok(),
                None => match runtime.spawn_blocking(work).await {
                    Ok(output) => Some(Ok(output)),
                    Err(error) => error.try_into_panic().ok().map(Err),
                },
            }
        };
        // A new thread inherits the priority of the thread that submits the work, for good.
        let result = if has_low_priority() {
            self.runtime.spawn(run_work).await.ok().flatten()
        } else {
            run_work.await
        };
        match result {
            Some(Ok(output)) => output,
            Some(Err(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down and is about to drop the calling task.
            None => std::future::pending().await,
        }
    }

    pub fn cancel(&self) {
        self.cancellation.cancel();
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_cancelled()
    }

    pub async fn wait_until_cancelled(&self) {
        self.cancellation.cancelled().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn blocking_work_has_the_priority_of_its_scope_and_not_of_its_caller() {
        let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let tasks = TaskScope::new().with_background_threads().unwrap();
        let background = tasks.to_background_scope();
        let task =
            background.spawn(async move { (get_nice_value(), tasks.run_blocking(get_nice_value).await) });
        assert_eq!(task.await.unwrap(), Some((get_nice_value().max(10), get_nice_value())));
        background.cancel();
    }

    /// Tokio's pool would wake the threads of a burst in rotation, so that none of them ever times out.
    #[tokio::test]
    async fn every_runtime_of_a_node_reuses_the_blocking_thread_that_became_idle_last() {
        const BURST_SIZE: usize = 4;
        let call_loop = start_runtime_thread("calls", &TaskScope::new()).unwrap();
        let tasks = TaskScope::new().with_call_loops(vec![call_loop]).with_lease_thread().unwrap();
        let tasks = tasks.with_relay_thread().unwrap().with_background_threads().unwrap();
        for (name, scope) in [
            ("replication", tasks.clone()),
            ("call", tasks.select_call_scope()),
            ("lease", tasks.to_lease_scope()),
            ("relay", tasks.to_relay_scope()),
            ("background", tasks.to_background_scope()),
        ] {
            let barrier = Arc::new(std::sync::Barrier::new(BURST_SIZE));
            let mut burst = tokio::task::JoinSet::new();
            for (scope, barrier) in std::iter::repeat_n((scope.clone(), barrier), BURST_SIZE) {
                burst.spawn(async move { scope.run_blocking(move || barrier.wait()).await });
            }
            burst.join_all().await;
            let pool = scope.find_blocking_pool().unwrap_or_else(|| panic!("the {name} runtime has no pool"));
            let mut thread_ids = std::collections::HashSet::new();
            for _ in 0..2 * BURST_SIZE {
                while !pool.is_idle() {
                    tokio::task::yield_now().await;
                }
                thread_ids.insert(scope.run_blocking(|| std::thread::current().id()).await);
            }
            assert_eq!(thread_ids.len(), 1, "the {name} runtime");
        }
        tasks.cancel();
    }
}
