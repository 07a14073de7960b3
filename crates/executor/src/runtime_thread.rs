//! Tokio runtimes with threads of their own, which end with a scope.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::TaskScope;

/// Starts a single-threaded tokio runtime that runs until `tasks` is cancelled. Its tasks wake each other
/// without a system call, and never wait for those of another runtime.
pub fn start_runtime_thread(name: &str, tasks: &TaskScope) -> io::Result<Handle> {
    start_runtime_thread_with(name, tasks, |builder| builder)
}

/// Like [`start_runtime_thread`], with further settings from `configure`.
pub fn start_runtime_thread_with(
    name: &str,
    tasks: &TaskScope,
    configure: impl FnOnce(&mut Builder) -> &mut Builder,
) -> io::Result<Handle> {
    // Tasks that another thread wakes together, such as the calls of one batch, all run before the connection
    // that they wake in turn. It then sends their output with one system call.
    let runtime = configure(&mut Builder::new_current_thread())
        .global_queue_interval(1)
        .thread_name("blocking")
        .enable_all()
        .build()?;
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
        run_until_cancelled(runtime, name, self)
    }
}

fn run_until_cancelled(runtime: Runtime, name: &str, tasks: &TaskScope) -> io::Result<Handle> {
    let (handle, tasks) = (runtime.handle().clone(), tasks.clone());
    std::thread::Builder::new().name(name.into()).spawn(move || {
        runtime.block_on(tasks.wait_until_cancelled());
    })?;
    Ok(handle)
}
