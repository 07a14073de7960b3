//! Counts the connections of a node's clients, and those that it opens on their behalf.

use std::sync::Arc;

use pindb_executor::DESCRIPTOR_BUDGET;
use pindb_runtime::CallError;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// WebSockets are never evicted, so one in this many connections is reserved for requests.
const REQUEST_RESERVE_DIVISOR: usize = 8;
/// One in this many client connections may have large read buffers.
const LARGE_BUFFER_DIVISOR: usize = 16;
/// hyper doubles an HTTP/1.1 connection's read buffer when a read fills it, and an idle connection keeps that size.
const SMALL_READ_BYTES: usize = (16 << 10) - 1;

pub(crate) struct ConnectionLimits {
    max_clients: usize,
    clients: Arc<Semaphore>,
    descriptors: Arc<Semaphore>,
    web_sockets: Arc<Semaphore>,
    pub(super) connections: TaskTracker,
    pub(super) connection_refused: Notify,
    pub shutdown: CancellationToken,
}

/// The server's shutdown waits until every permit is dropped.
pub(crate) struct ConnectionPermit {
    _permits: Vec<OwnedSemaphorePermit>,
    _token: TaskTrackerToken,
    _attachment: Option<Box<dyn Send + Sync>>,
}

impl ConnectionPermit {
    /// Keeps `attachment` for as long as the permit.
    pub fn with_attachment(self, attachment: impl Send + Sync + 'static) -> Self {
        Self { _attachment: Some(Box::new(attachment)), ..self }
    }
}

impl ConnectionLimits {
    pub fn new(max_connections: usize) -> Arc<Self> {
        let client_count = max_connections.min(DESCRIPTOR_BUDGET.descriptor_count);
        Arc::new(Self {
            max_clients: client_count,
            clients: Semaphore::new(client_count).into(),
            descriptors: DESCRIPTOR_BUDGET.descriptors.clone(),
            web_sockets: Semaphore::new(client_count - client_count / REQUEST_RESERVE_DIVISOR).into(),
            connections: TaskTracker::new(),
            connection_refused: Notify::new(),
            shutdown: CancellationToken::new(),
        })
    }

    pub fn get_max_clients(&self) -> usize {
        self.max_clients
    }

    /// Returns the largest read of a new HTTP/1.1 connection.
    pub fn get_max_read_bytes(&self) -> usize {
        let client_count = self.max_clients - self.clients.available_permits();
        if client_count <= self.max_clients / LARGE_BUFFER_DIVISOR { usize::MAX } else { SMALL_READ_BYTES }
    }

    /// Spawns a task for which the server's shutdown waits.
    pub fn spawn_tracked(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.connections.spawn(task);
    }

    pub fn admit_client(&self) -> Option<ConnectionPermit> {
        self.acquire_permits(&[&self.clients, &self.descriptors])
    }

    pub fn admit_web_socket(&self) -> Result<ConnectionPermit, CallError> {
        self.acquire_permits(&[&self.web_sockets]).ok_or_else(create_limit_error)
    }

    /// Admits a connection to an entity's owner. A forwarded WebSocket counts for both of its connections.
    pub fn admit_forwarding(&self, is_web_socket: bool) -> Result<ConnectionPermit, CallError> {
        let permit = match is_web_socket {
            true => self.acquire_permits(&[&self.descriptors, &self.web_sockets, &self.web_sockets]),
            false => self.acquire_permits(&[&self.descriptors]),
        };
        permit.ok_or_else(create_limit_error)
    }

    fn acquire_permits(&self, semaphores: &[&Arc<Semaphore>]) -> Option<ConnectionPermit> {
        let acquire = |semaphore: &&Arc<Semaphore>| Arc::clone(semaphore).try_acquire_owned().ok();
        let Some(permits) = semaphores.iter().map(acquire).collect() else {
            metrics::counter!("pindb_http_refused_connections_total").increment(1);
            self.connection_refused.notify_waiters();
            return None;
        };
        Some(ConnectionPermit { _permits: permits, _token: self.connections.token(), _attachment: None })
    }
}

fn create_limit_error() -> CallError {
    CallError::overloaded("the node has reached its limit of connections (http.max_connections)")
        .with_retry_after_ms(1000)
}
