//! The buffers between a session and its socket. An idle connection has none, so busy ones reuse the same memory.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

/// More than the largest frame.
const INPUT_BUFFER_BYTES: usize = 32 << 10;

pub struct BufferedSocket<S> {
    pub stream: S,
    input: Vec<u8>,
    consumed_bytes: usize,
    output: Vec<u8>,
    written_bytes: usize,
}

impl<S: AsyncRead + AsyncWrite + Unpin> BufferedSocket<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, input: Vec::new(), consumed_bytes: 0, output: Vec::new(), written_bytes: 0 }
    }

    /// Lets `parse` remove bytes from the start of the input.
    #[inline]
    pub fn consume_input<T>(&mut self, parse: impl FnOnce(&mut &[u8]) -> T) -> T {
        let mut input = &self.input[self.consumed_bytes..];
        let result = parse(&mut input);
        self.consumed_bytes = self.input.len() - input.len();
        result
    }

    /// Extends the input, which must have no complete frame. The end of the stream is an error.
    pub fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.input.drain(..std::mem::take(&mut self.consumed_bytes));
        self.input.reserve_exact(INPUT_BUFFER_BYTES - self.input.len());
        let poll = pin!(self.stream.read_buf(&mut self.input)).poll(context)?;
        match poll {
            Poll::Ready(0) => Poll::Ready(Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "the peer closed the connection",
            ))),
            Poll::Ready(_) => Poll::Ready(Ok(())),
            Poll::Pending => {
                self.input.shrink_to_fit();
                Poll::Pending
            }
        }
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.input.capacity() + self.output.capacity()
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// The previous output must have been flushed.
    pub fn set_output(&mut self, output: Vec<u8>) {
        assert!(!self.has_output(), "the previous output has not been flushed");
        self.output = output;
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_bytes < self.output.len() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.output[self.written_bytes..]))?
            {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.written_bytes += byte_count,
            }
        }
        if self.has_output() {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        }
        (self.output, self.written_bytes) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }
}
