//! The memory and the CPU time that a node's scans share.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_executor::{Environment, TaskScope, count_cores};
use pindb_protocol::PartitionHost;
use pindb_storage::{Session, Storage, StorageConfig};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{CallError, ErrorCode, Runtime};

const CACHE_BYTES: u64 = 32 << 20;
const SPILL_BYTES: u64 = 8 << 30;
const MAX_THREAD_COUNT: usize = 4;
/// Requests wait for the object store while others run. Each holds the archived blocks of its entities.
const REQUESTS_PER_THREAD: usize = 4;
/// A low priority is not enough on a busy host, because a thread that wakes waits for the running one's time slice. So
/// while no core is idle, a thread pauses after each burst (journal/archive-interference.md).
const BURST_DURATION: Duration = Duration::from_millis(1);
const PAUSE_DURATION: Duration = Duration::from_millis(3);

pub struct ScanWorkspace {
    /// Holds the copies of databases and the table `results`, so that those displace no page or connection of an entity.
    pub(super) storage: Storage,
    tasks: TaskScope,
    runtime: Option<Arc<Runtime>>,
    request_permits: Semaphore,
    pub(super) thread_permits: Arc<Semaphore>,
}

impl ScanWorkspace {
    /// `directory` holds spilled pages. `runtime` is that of the node, if it is a host.
    pub fn new(
        directory: &Path,
        tasks: &TaskScope,
        environment: Arc<dyn Environment>,
        runtime: Option<Arc<Runtime>>,
    ) -> io::Result<Arc<Self>> {
        let config = StorageConfig {
            directory: directory.into(),
            cache_bytes: CACHE_BYTES,
            spill_bytes: SPILL_BYTES,
            max_database_bytes: u64::MAX,
            wall_clock: Arc::new(move || environment.get_application_time_ms()),
            is_scratch: true,
            ..StorageConfig::default()
        };
        let thread_count = (count_cores() / 2).clamp(1, MAX_THREAD_COUNT);
        Ok(Arc::new(Self {
            storage: Storage::new(config, None)?,
            tasks: tasks.to_background_scope(),
            runtime,
            request_permits: Semaphore::new(thread_count * REQUESTS_PER_THREAD),
            thread_permits: Arc::new(Semaphore::new(thread_count)),
        }))
    }

    pub(super) async fn acquire_request_permit(&self) -> SemaphorePermit<'_> {
        self.request_permits.acquire().await.expect("the semaphore is never closed")
    }

    /// Runs `work` on a thread with a low priority. Dropping the future makes its [`Pacer`] stop it.
    pub(super) async fn run_paced<T: Send + 'static>(
        self: &Arc<Self>,
        timeout: Duration,
        work: impl FnOnce(&Arc<Pacer>) -> T + Send + 'static,
    ) -> T {
        let (cancellation, now) = (CancellationToken::new(), Instant::now());
        let _cancellation_guard = cancellation.clone().drop_guard();
        let times = Mutex::new(PacerTimes { burst_start_time: now, deadline: now + timeout });
        let pacer = Arc::new(Pacer { workspace: self.clone(), cancellation, timeout, times });
        self.tasks.run_blocking(move || work(&pacer)).await
    }
}

struct PacerTimes {
    burst_start_time: Instant,
    deadline: Instant,
}

/// Pauses and stops the statements of one [`ScanWorkspace::run_paced`].
pub(super) struct Pacer {
    pub workspace: Arc<ScanWorkspace>,
    cancellation: CancellationToken,
    timeout: Duration,
    times: Mutex<PacerTimes>,
}

impl Pacer {
    pub fn restart_timeout(&self) {
        self.times.lock().deadline = Instant::now() + self.timeout;
    }

    /// It can block for a pause. Virtual time stands still during a burst, so a simulation never blocks.
    pub fn should_stop(&self) -> bool {
        let (mut times, now) = (self.times.lock(), Instant::now());
        if now - times.burst_start_time >= BURST_DURATION {
            if self.workspace.runtime.as_ref().is_some_and(|runtime| runtime.get_cpu_usage().idle_cores < 1.0)
            {
                #[expect(clippy::disallowed_methods, reason = "SQLite is on this thread's stack")]
                std::thread::sleep(PAUSE_DURATION);
            }
            times.burst_start_time = Instant::now();
        }
        self.cancellation.is_cancelled() || now >= times.deadline
    }

    /// Runs `statements` on `session`, and replaces their error by its cause if they were stopped or storage failed.
    pub fn run_statements<T>(
        self: &Arc<Self>,
        session: &Session,
        statements: impl FnOnce() -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        let pacer = self.clone();
        session.set_interrupt_check(Some(Box::new(move || pacer.should_stop())));
        statements().map_err(|error| {
            if self.should_stop() {
                let message = format!("the statement ran for longer than {} ms", self.timeout.as_millis());
                return CallError::not_applied(ErrorCode::DeadlineExceeded, message);
            }
            let failure = session.get_failure().map(CallError::from);
            failure.filter(|failure| failure.code != ErrorCode::SqlError).unwrap_or(error)
        })
    }
}
