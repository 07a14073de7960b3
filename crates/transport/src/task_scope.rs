//! Groups of tasks that stop together.

use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

/// Spawns tasks that are dropped when the scope, or a scope above it, is cancelled.
#[derive(Clone, Debug)]
pub struct TaskScope {
    runtime: Handle,
    cancellation: CancellationToken,
    is_single_threaded: bool,
}

impl TaskScope {
    /// Creates a scope on the current tokio runtime.
    #[expect(clippy::new_without_default, reason = "it panics outside of a runtime")]
    pub fn new() -> Self {
        Self { runtime: Handle::current(), cancellation: CancellationToken::new(), is_single_threaded: false }
    }

    /// Creates a scope whose `run_blocking` uses the calling thread, which keeps a simulation deterministic.
    pub fn new_single_threaded() -> Self {
        Self { is_single_threaded: true, ..Self::new() }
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
        let cancellation = self.cancellation.clone();
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = cancellation.cancelled() => None,
                output = future => Some(output),
            }
        })
    }

    /// Runs CPU-bound or blocking work off the async threads.
    pub async fn run_blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.is_single_threaded {
            return work();
        }
        match self.runtime.spawn_blocking(work).await {
            Ok(output) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down and is about to drop the calling task.
            Err(_) => std::future::pending().await,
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
