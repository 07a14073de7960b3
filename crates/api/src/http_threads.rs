//! Gives each client connection to one thread.
//!
//! The requests of an HTTP/2 connection share a lock and a socket. On a work-stealing runtime they contend for
//! both, and each response gets its own system call.

use std::io;
use std::sync::Arc;

use pindb_executor::TaskScope;
use tokio::runtime::Handle;

pub(crate) struct HttpThreads {
    /// Each connection holds a reference to its thread's handle.
    runtimes: Vec<Arc<Handle>>,
    max_thread_count: usize,
    start_thread: fn(&TaskScope) -> io::Result<Handle>,
    tasks: TaskScope,
}

impl HttpThreads {
    /// Allows as many threads as the current runtime has.
    pub fn new(start_thread: fn(&TaskScope) -> io::Result<Handle>) -> Self {
        Self {
            start_thread,
            runtimes: Vec::new(),
            max_thread_count: Handle::current().metrics().num_workers(),
            tasks: TaskScope::new(),
        }
    }

    /// Returns the thread with the fewest connections. A thread starts only when all others have one.
    pub fn select_runtime(&mut self) -> io::Result<Arc<Handle>> {
        if self.runtimes.len() < self.max_thread_count
            && self.runtimes.iter().all(|runtime| Arc::strong_count(runtime) > 1)
        {
            self.runtimes.push(Arc::new((self.start_thread)(&self.tasks)?));
        }
        Ok(self
            .runtimes
            .iter()
            .min_by_key(|runtime| Arc::strong_count(runtime))
            .expect("a thread has started")
            .clone())
    }
}
