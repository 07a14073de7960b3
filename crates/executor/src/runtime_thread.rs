//! Tokio runtimes with threads of their own, which end with a scope.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::TaskScope;
use crate::blocking_pool::BlockingPool;

/// Slices and blocking work run SQLite and QuickJS, which can recurse past the default of 2 MiB.
pub(crate) const THREAD_STACK_BYTES: usize = 8 << 20;
const BLOCKING_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const EVENT_LOOP_POOL_NAME: &str = "blocking";

/// Builds a single-threaded runtime, whose tasks wake each other without a system call.
pub(crate) fn build_event_loop() -> io::Result<Runtime> {
    // Tasks that are woken together from outside the runtime, such as the calls of one batch, all run before the
    // connection that they wake in turn. It then sends their output with one system call.
    Builder::new_current_thread()
        .global_queue_interval(1)
        .thread_name(EVENT_LOOP_POOL_NAME)
        .thread_stack_size(THREAD_STACK_BYTES)
        .enable_all()
        .build()
}

/// Starts an event loop on a thread of its own, which runs until `tasks` is cancelled.
pub(crate) fn start_runtime_thread(name: &str, tasks: &TaskScope) -> io::Result<Handle> {
    let runtime = build_event_loop()?;
    tasks.add_blocking_pool(runtime.handle(), EVENT_LOOP_POOL_NAME, || ());
    run_until_cancelled(runtime, name, tasks)
}

impl TaskScope {
    /// Starts a runtime of `thread_count` threads that runs until this scope is cancelled. Each of its threads, the
    /// blocking ones included, first calls `prepare_thread`.
    pub fn start_thread_pool(
        &self,
        name: &str,
        thread_count: usize,
        prepare_thread: fn(),
    ) -> io::Result<Handle> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name(name)
            .on_thread_start(prepare_thread)
            .enable_all()
            .build()?;
        self.add_blocking_pool(runtime.handle(), name, prepare_thread);
        run_until_cancelled(runtime, name, self)
    }

    /// Makes `run_blocking` use a [`BlockingPool`] instead of tokio's pool, in every scope that spawns on `runtime`.
    pub(crate) fn add_blocking_pool(&self, runtime: &Handle, name: &str, prepare_thread: fn()) {
        let pool = BlockingPool::new(runtime.clone(), name, prepare_thread, BLOCKING_IDLE_TIMEOUT);
        self.blocking_pools.lock().push(pool);
    }
}

fn run_until_cancelled(runtime: Runtime, name: &str, tasks: &TaskScope) -> io::Result<Handle> {
    let (handle, tasks) = (runtime.handle().clone(), tasks.clone());
    std::thread::Builder::new().name(name.into()).spawn(move || {
        runtime.block_on(tasks.wait_until_cancelled());
    })?;
    Ok(handle)
}
