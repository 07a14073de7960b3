//! The stream below an HTTP/2 session, which limits its reads and combines its writes.
//!
//! h2 writes after each request that it returns, and writes each DATA frame of 256 bytes or more by itself. Here its
//! output collects in a buffer, which the connection writes once at the end of its poll.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::wakeup_flag::WakeupFlag;
use crate::http_server::admission::AccountCharge;
use crate::http_server::connection::Connection;

/// A full buffer is written before the end of the poll.
const MAX_OUTPUT_BYTES: usize = 48 << 10;
/// rustls buffers this much while its socket is full.
const TLS_BUFFER_BYTES: usize = 64 << 10;

/// The session reads and writes through a shared reference.
pub(super) struct SessionStream<S>(Mutex<StreamState<S>>);

struct StreamState<S> {
    inner: S,
    has_tls: bool,
    /// The bytes that may still be read. At 0, a read registers no waker.
    read_quota: usize,
    /// Whether the session has tried to read since `read_quota` was set.
    is_read_requested: bool,
    /// Whether the latest read of `inner` returned `Pending`. If so, `input_flag` is set when input arrives.
    is_drained: bool,
    input_flag: WakeupFlag,
    /// Has no capacity while all output is written, so an idle connection has no buffer.
    output: Vec<u8>,
    /// The part of `output` that `inner` has accepted.
    written_bytes: usize,
    needs_flush: bool,
    /// Counts `output` while the socket is full.
    output_charge: Option<AccountCharge>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> SessionStream<S> {
    pub fn new(inner: S, has_tls: bool) -> Self {
        Self(Mutex::new(StreamState {
            inner,
            has_tls,
            read_quota: usize::MAX,
            is_read_requested: false,
            is_drained: false,
            input_flag: WakeupFlag::new(),
            output: Vec::new(),
            written_bytes: 0,
            needs_flush: false,
            output_charge: None,
        }))
    }

    /// Whether a read may return something. It makes no system call.
    pub fn has_input(&self) -> bool {
        let state = self.0.lock();
        !state.is_drained || state.input_flag.is_set()
    }

    /// Whether input has arrived since a read found the socket empty.
    pub fn has_new_input(&self) -> bool {
        let state = self.0.lock();
        state.is_drained && state.input_flag.is_set()
    }

    pub fn get_read_quota(&self) -> usize {
        self.0.lock().read_quota
    }

    pub fn set_read_quota(&self, byte_count: usize) {
        let mut state = self.0.lock();
        (state.read_quota, state.is_read_requested) = (byte_count, false);
    }

    /// Whether the session has tried to read since `set_read_quota`.
    pub fn is_read_requested(&self) -> bool {
        self.0.lock().is_read_requested
    }

    /// Writes the session's output. What the socket does not accept is charged to `connection`.
    pub fn poll_output(&self, context: &mut Context<'_>, connection: &Connection) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        let result = state.poll_flush(context);
        state.output_charge = None;
        if result.is_pending() {
            // Only a connection that holds a part of the request share is known to have a token.
            let has_token = connection.output.get_held_bytes() > 0;
            let account = if has_token { &connection.output } else { &connection.anonymous };
            let byte_count = state.output.capacity() + if state.has_tls { TLS_BUFFER_BYTES } else { 0 };
            state.output_charge = Some(account.charge_bytes(byte_count));
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> StreamState<S> {
    fn poll_write_buffer(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_bytes < self.output.len() {
            match ready!(Pin::new(&mut self.inner).poll_write(context, &self.output[self.written_bytes..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.written_bytes += byte_count,
            }
        }
        self.output.clear();
        self.written_bytes = 0;
        Poll::Ready(Ok(()))
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.needs_flush {
            ready!(self.poll_write_buffer(context))?;
            self.output = Vec::new();
            ready!(Pin::new(&mut self.inner).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for &SessionStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        state.is_read_requested = true;
        if state.read_quota == 0 || (state.is_drained && !state.input_flag.is_set()) {
            return Poll::Pending;
        }
        state.input_flag.clear();
        state.input_flag.register_task(context.waker());
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(state.read_quota.min(buffer.remaining())));
        let result = Pin::new(&mut state.inner).poll_read(&mut state.input_flag.get_context(), &mut part);
        state.is_drained = result.is_pending();
        ready!(result)?;
        let byte_count = part.filled().len();
        buffer.advance(byte_count);
        state.read_quota -= byte_count;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for &SessionStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        if state.output.len() == MAX_OUTPUT_BYTES {
            ready!(state.poll_write_buffer(context))?;
        }
        let initial_bytes = state.output.len();
        for slice in slices {
            let byte_count = slice.len().min(MAX_OUTPUT_BYTES - state.output.len());
            state.output.extend_from_slice(&slice[..byte_count]);
        }
        state.needs_flush = true;
        Poll::Ready(Ok(state.output.len() - initial_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// [`SessionStream::poll_output`] flushes instead.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        ready!(state.poll_flush(context))?;
        Pin::new(&mut state.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use pindb_flow_control::MemoryBudget;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::http_server::handoff_delay::HandoffDelay;

    #[test]
    fn output_waits_for_the_end_of_the_poll_and_is_charged_while_the_socket_is_full() {
        let (mut random, memory) = (StdRng::seed_from_u64(0), MemoryBudget::new(1 << 20));
        let connection = Connection::new(0, memory.clone(), memory.clone(), HandoffDelay::default());
        let (server, mut client) = tokio::io::duplex(20_000);
        let (stream, flag) = (SessionStream::new(server, false), WakeupFlag::new());
        let (mut expected, mut received, mut buffer) = (Vec::<u8>::new(), Vec::<u8>::new(), vec![0; 30_000]);
        (&stream).write_all(b"head").now_or_never().unwrap().unwrap();
        (&stream).flush().now_or_never().unwrap().unwrap();
        expected.extend(b"head");
        assert!(client.read(&mut buffer).now_or_never().is_none());
        for index in 0.. {
            for _ in 0..if index < 500 { random.random_range(0..8) } else { 0 } {
                let bytes = vec![random.random(); 1 << random.random_range(0..17)];
                let byte_count = (&stream).write(&bytes).now_or_never().map_or(0, Result::unwrap);
                expected.extend(&bytes[..byte_count]);
            }
            let is_blocked = stream.poll_output(&mut flag.get_context(), &connection).is_pending();
            assert_eq!(memory.get_used_bytes() > 0, is_blocked);
            assert!(memory.get_used_bytes() + 20_000 >= expected.len() - received.len());
            let part = &mut buffer[..random.random_range(1..30_000)];
            let byte_count = client.read(part).now_or_never().map_or(0, Result::unwrap);
            received.extend(&buffer[..byte_count]);
            if index >= 500 && byte_count == 0 {
                break;
            }
        }
        assert!(received == expected);
    }

    #[test]
    fn reads_end_at_the_quota_and_new_input_is_noticed_without_a_read() {
        let (server, mut client) = tokio::io::duplex(1000);
        let (stream, mut buffer) = (SessionStream::new(server, false), [0; 100]);
        let mut read_input = || (&stream).read(&mut buffer).now_or_never().map(Result::unwrap);
        assert_eq!((read_input(), stream.has_input()), (None, false));
        client.write_all(&[1; 50]).now_or_never().unwrap().unwrap();
        assert!(stream.has_new_input());
        stream.set_read_quota(30);
        assert_eq!((read_input(), read_input(), stream.has_input()), (Some(30), None, true));
        stream.set_read_quota(30);
        assert_eq!((read_input(), read_input(), stream.has_input()), (Some(20), None, false));
    }
}
