//! What a client connection may read, and the output that it has not sent.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use pindb_flow_control::{MemoryBudget, MemoryCharge};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

/// While memory is low, a client that reads nothing for this long is disconnected.
const SHORT_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Writes of less than this, such as answers to pings, do not show that a client reads its responses.
const MIN_PROGRESS_BYTES: usize = 16 << 10;

/// Returns after `timeout`, or sooner if memory is low.
async fn wait_for_stall_timeout(memory: &MemoryBudget, timeout: Duration) {
    let deadline = Instant::now() + timeout;
    loop {
        tokio::time::sleep(SHORT_STALL_TIMEOUT).await;
        if memory.is_low() || Instant::now() >= deadline {
            return;
        }
    }
}

pub(crate) struct Connection {
    pub client_id: u64,
    pub request_count: AtomicUsize,
    /// The bytes that may still be read. Whoever lowers it must raise it and poll again, since no waker is registered.
    pub read_quota: AtomicUsize,
    written_bytes: AtomicUsize,
    unsent_bytes: AtomicUsize,
    memory: Arc<MemoryBudget>,
}

struct UnsentBytes {
    bytes: Bytes,
    connection: Arc<Connection>,
    _charge: MemoryCharge,
}

impl AsRef<[u8]> for UnsentBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for UnsentBytes {
    fn drop(&mut self) {
        self.connection.unsent_bytes.fetch_sub(self.bytes.len(), Relaxed);
    }
}

impl Connection {
    pub fn new(client_id: u64, memory: Arc<MemoryBudget>) -> Arc<Self> {
        Arc::new(Self {
            client_id,
            request_count: AtomicUsize::new(0),
            read_quota: AtomicUsize::new(usize::MAX),
            written_bytes: AtomicUsize::new(0),
            unsent_bytes: AtomicUsize::new(0),
            memory,
        })
    }

    /// Returns the same bytes, which count against the memory budget until they have been written.
    pub fn charge_output(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        self.unsent_bytes.fetch_add(bytes.len(), Relaxed);
        Bytes::from_owner(UnsentBytes {
            _charge: self.memory.charge_bytes(bytes.len()),
            connection: self.clone(),
            bytes,
        })
    }

    /// Runs `exchange` until it ends or the client has stopped reading. No timer runs while all output is sent.
    pub async fn run_until_stalled(&self, timeout: Duration, exchange: impl Future<Output = ()>) {
        let (mut exchange, mut stall) = (std::pin::pin!(exchange), None);
        std::future::poll_fn(|context| {
            if exchange.as_mut().poll(context).is_ready() {
                return Poll::Ready(());
            }
            if self.unsent_bytes.load(Relaxed) == 0 {
                stall = None;
                return Poll::Pending;
            }
            stall.get_or_insert_with(|| Box::pin(self.wait_until_stalled(timeout))).as_mut().poll(context)
        })
        .await
    }

    /// Returns once the client has read almost nothing for `timeout`.
    pub async fn wait_until_stalled(&self, timeout: Duration) {
        loop {
            let written_bytes = self.written_bytes.load(Relaxed);
            wait_for_stall_timeout(&self.memory, timeout).await;
            if self.written_bytes.load(Relaxed) - written_bytes < MIN_PROGRESS_BYTES {
                return metrics::counter!("pindb_http_stalled_connections_total").increment(1);
            }
        }
    }
}

/// A connection's stream, above TLS.
pub(crate) struct MeteredStream<S> {
    pub inner: S,
    /// What was read from `inner` to detect the protocol.
    pub prefix: Bytes,
    pub connection: Arc<Connection>,
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.prefix.is_empty() {
            let byte_count = self.prefix.len().min(buffer.remaining());
            buffer.put_slice(&self.prefix.split_to(byte_count));
            return Poll::Ready(Ok(()));
        }
        let (read_quota, initial_bytes) = (self.connection.read_quota.load(Relaxed), buffer.filled().len());
        if read_quota == 0 {
            return Poll::Pending;
        }
        ready!(Pin::new(&mut self.inner).poll_read(context, buffer))?;
        self.connection
            .read_quota
            .store(read_quota.saturating_sub(buffer.filled().len() - initial_bytes), Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.inner).poll_write_vectored(context, slices))?;
        self.connection.written_bytes.fetch_add(byte_count, Relaxed);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
