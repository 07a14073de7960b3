//! The socket beneath an HTTP/2 connection. It records when the server was last heard.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};
use tokio::time::Instant;

/// Holds a whole frame with the headers before it, which h2 writes in two parts.
const WRITE_BUFFER_BYTES: usize = 32 << 10;

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> ByteStream for T {}

/// What a connection's requests, its socket and its monitor know of each other.
#[derive(Default)]
pub(crate) struct Activity {
    open_count: usize,
    /// Since when the client has expected bytes from the server and received none.
    pub quiet_since: Option<Instant>,
}

impl Activity {
    pub fn record_request_start(&mut self) {
        self.open_count += 1;
        self.quiet_since.get_or_insert_with(Instant::now);
    }

    /// The cancellation of an unanswered request does not end the server's silence.
    pub fn record_request_end(&mut self, is_answered: bool) {
        self.open_count -= 1;
        if is_answered && self.open_count == 0 {
            self.quiet_since = None;
        }
    }
}

pub(crate) struct Socket {
    stream: BufWriter<Box<dyn ByteStream>>,
    activity: Arc<Mutex<Activity>>,
}

impl Socket {
    pub fn new(stream: Box<dyn ByteStream>, activity: Arc<Mutex<Activity>>) -> Self {
        Self { stream: BufWriter::with_capacity(WRITE_BUFFER_BYTES, stream), activity }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        if buffer.filled().len() > initial_length {
            let mut activity = self.activity.lock();
            activity.quiet_since = (activity.open_count > 0).then(Instant::now);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
