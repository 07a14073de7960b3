//! What a client connection has transferred, and the output that it has not sent.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use pindb_flow_control::MemoryBudget;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::admission::Account;
use super::handoff_delay::HandoffDelay;
use super::limits::ConnectionPermit;

/// While memory is low, a client that reads nothing for this long is disconnected.
const SHORT_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Writes of less than this, such as answers to pings, do not show that a client reads its responses.
const MIN_PROGRESS_BYTES: usize = 16 << 10;
/// What h2 keeps for an unsent response beside its body: the stream, the frames and the headers.
const RESPONSE_OVERHEAD_BYTES: usize = 1 << 10;

pub(crate) struct Connection {
    pub client_id: u64,
    pub request_count: AtomicUsize,
    pub(super) first_request: SetOnce<()>,
    pub(super) handoff_delay: HandoffDelay,
    /// Whether the node is behind with reading the connection or with encoding its responses.
    pub(super) is_delayed: AtomicBool,
    /// Whether an HTTP/2 request has had a valid token.
    pub(super) is_authenticated: AtomicBool,
    read_bytes: AtomicUsize,
    written_bytes: AtomicUsize,
    is_write_blocked: AtomicBool,
    /// The unsent responses in the request share.
    pub(super) output: Arc<Account>,
    /// The repeatable requests in progress, in the request share. Few of their routes charge them.
    pub(super) reads: Arc<Account>,
    /// The requests without a valid token and the refusals, with their responses.
    pub(super) anonymous: Arc<Account>,
}

impl Connection {
    pub fn new(
        client_id: u64,
        memory: Arc<MemoryBudget>,
        anonymous_memory: Arc<MemoryBudget>,
        handoff_delay: HandoffDelay,
    ) -> Arc<Self> {
        Arc::new(Self {
            client_id,
            request_count: AtomicUsize::new(0),
            first_request: SetOnce::new(),
            handoff_delay,
            is_delayed: AtomicBool::new(false),
            is_authenticated: AtomicBool::new(false),
            read_bytes: AtomicUsize::new(0),
            written_bytes: AtomicUsize::new(0),
            is_write_blocked: AtomicBool::new(false),
            output: Account::new(memory.clone(), RESPONSE_OVERHEAD_BYTES),
            reads: Account::new(memory, 0),
            anonymous: Account::new(anonymous_memory, MemoryBudget::REQUEST_OVERHEAD_BYTES),
        })
    }

    pub fn count_transferred_bytes(&self) -> usize {
        self.read_bytes.load(Relaxed) + self.written_bytes.load(Relaxed)
    }

    /// Returns the same bytes, which are unsent output until they have been written. Only one of them is charged.
    pub fn track_output(&self, bytes: Bytes) -> Bytes {
        self.output.attach_charge(bytes, 1)
    }

    /// Whether the socket did not accept the latest write.
    pub(super) fn is_write_blocked(&self) -> bool {
        self.is_write_blocked.load(Relaxed)
    }

    pub fn has_unsent_output(&self) -> bool {
        self.output.get_held_bytes() + self.anonymous.get_held_bytes() > 0 || self.is_write_blocked()
    }

    /// Runs `exchange` until it ends or the client has stopped reading. No timer runs while all output is sent.
    pub async fn run_until_stalled(&self, timeout: Duration, exchange: impl Future<Output = ()>) {
        let (mut exchange, mut stall) = (std::pin::pin!(exchange), None);
        std::future::poll_fn(|context| {
            if exchange.as_mut().poll(context).is_ready() {
                return Poll::Ready(());
            }
            if !self.has_unsent_output() {
                stall = None;
                return Poll::Pending;
            }
            let create_stall = || Box::pin(self.wait_until_stalled(&self.written_bytes, timeout));
            stall.get_or_insert_with(create_stall).as_mut().poll(context)
        })
        .await
    }

    /// Returns once the client has sent almost nothing for `timeout`.
    pub async fn wait_until_input_stalls(&self, timeout: Duration) {
        self.wait_until_stalled(&self.read_bytes, timeout).await
    }

    /// Returns once `byte_counter` has hardly grown for `timeout`, or sooner if memory is low.
    async fn wait_until_stalled(&self, byte_counter: &AtomicUsize, timeout: Duration) {
        let (mut previous_bytes, mut deadline) = (byte_counter.load(Relaxed), Instant::now() + timeout);
        loop {
            tokio::time::sleep(SHORT_STALL_TIMEOUT).await;
            let is_memory_low = self.output.is_budget_low()
                || (self.anonymous.get_held_bytes() > 0 && self.anonymous.is_budget_low());
            if byte_counter.load(Relaxed) - previous_bytes >= MIN_PROGRESS_BYTES {
                (previous_bytes, deadline) = (byte_counter.load(Relaxed), Instant::now() + timeout);
            } else if (is_memory_low || Instant::now() >= deadline) && !self.is_waiting_for_node() {
                return metrics::counter!("pindb_http_stalled_connections_total").increment(1);
            }
        }
    }

    /// Unless the socket is full, a delayed connection's output waits for the node: either no write has been tried, or
    /// the client's window update is unread.
    fn is_waiting_for_node(&self) -> bool {
        self.is_delayed.load(Relaxed) && !self.is_write_blocked()
    }

    fn record_write<T>(&self, result: Poll<T>) -> Poll<T> {
        self.is_write_blocked.store(result.is_pending(), Relaxed);
        result
    }
}

/// A connection's stream, above TLS.
pub(crate) struct MeteredStream<S> {
    pub inner: S,
    /// What was read from `inner` to detect the protocol.
    pub prefix: Bytes,
    pub max_read_bytes: usize,
    pub connection: Arc<Connection>,
    /// The stream holds it, because an upgraded stream outlives the task of its connection.
    pub _permit: Option<ConnectionPermit>,
}

impl<S> MeteredStream<S> {
    pub fn for_web_socket(inner: S, memory: Arc<MemoryBudget>) -> Self {
        Self::new(inner, memory, None)
    }

    pub fn new(inner: S, memory: Arc<MemoryBudget>, permit: Option<ConnectionPermit>) -> Self {
        Self {
            inner,
            prefix: Bytes::new(),
            max_read_bytes: usize::MAX,
            connection: Connection::new(0, memory.clone(), memory, HandoffDelay::default()),
            _permit: permit,
        }
    }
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
        let initial_bytes = buffer.filled().len();
        if buffer.remaining() > self.max_read_bytes {
            let mut part = ReadBuf::new(buffer.initialize_unfilled_to(self.max_read_bytes));
            ready!(Pin::new(&mut self.inner).poll_read(context, &mut part))?;
            let byte_count = part.filled().len();
            buffer.advance(byte_count);
        } else {
            ready!(Pin::new(&mut self.inner).poll_read(context, buffer))?;
        }
        let byte_count = buffer.filled().len() - initial_bytes;
        self.connection.read_bytes.fetch_add(byte_count, Relaxed);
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
        let result = Pin::new(&mut self.inner).poll_write_vectored(context, slices);
        let byte_count = ready!(self.connection.record_write(result))?;
        self.connection.written_bytes.fetch_add(byte_count, Relaxed);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.inner).poll_flush(context);
        self.connection.record_write(result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.inner).poll_shutdown(context);
        self.connection.record_write(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_first_connections_of_a_node_fill_a_large_read_buffer() {
        let limits = super::super::ConnectionLimits::new(64);
        let (mut streams, mut large_read_count) = (Vec::new(), 0);
        while let Some(permit) = limits.admit_client() {
            let mut stream = MeteredStream::new(tokio::io::repeat(1), MemoryBudget::new(0), Some(permit));
            stream.max_read_bytes = limits.get_max_read_bytes();
            let byte_count = tokio::io::AsyncReadExt::read(&mut stream, &mut [0; 16 << 10]).await.unwrap();
            large_read_count += usize::from(byte_count == 16 << 10);
            streams.push(stream);
        }
        assert_eq!((streams.len(), large_read_count), (64, 4));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_waits_for_the_node_is_stalled_only_if_its_socket_is_full() {
        for (is_delayed, is_write_blocked, is_stall_expected) in
            [(true, false, false), (true, true, true), (false, false, true)]
        {
            let memory = MemoryBudget::new(1 << 20);
            let _other_charge = memory.charge_bytes(1 << 20);
            let connection = Connection::new(0, memory.clone(), memory, HandoffDelay::default());
            let _response = connection.output.charge_output(Bytes::from_static(b"429"));
            connection.is_delayed.store(is_delayed, Relaxed);
            connection.is_write_blocked.store(is_write_blocked, Relaxed);
            let stall = connection.run_until_stalled(Duration::from_secs(10), std::future::pending());
            assert_eq!(tokio::time::timeout(Duration::from_secs(60), stall).await.is_ok(), is_stall_expected);
        }
    }
}
