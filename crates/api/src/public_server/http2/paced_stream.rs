//! Limits the frames that h2 receives at once, because its table of unread frames never shrinks.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const PREFACE_BYTES: usize = 24;
const LENGTH_FIELD_BYTES: usize = 3;
const FRAME_HEADER_BYTES: usize = 9;
/// A read ends at most this far behind the current frame, which is about 100 of the smallest frames.
const READ_AHEAD_BYTES: usize = 1 << 10;

/// Follows the frame boundaries of a client's input.
struct FrameCursor {
    /// The rest of the preface, or of a frame whose length field is complete.
    remaining_bytes: usize,
    /// The next frame's length field, and how many of its bytes have arrived.
    length_field: (usize, usize),
}

impl FrameCursor {
    fn new() -> Self {
        Self { remaining_bytes: PREFACE_BYTES, length_field: (0, 0) }
    }

    fn advance_over(&mut self, mut bytes: &[u8]) {
        while let Some((&byte, rest)) = bytes.get(self.remaining_bytes..).and_then(<[u8]>::split_first) {
            let (length, byte_count) =
                (self.length_field.0 << 8 | usize::from(byte), self.length_field.1 + 1);
            (self.remaining_bytes, self.length_field) = match byte_count {
                LENGTH_FIELD_BYTES => (FRAME_HEADER_BYTES - LENGTH_FIELD_BYTES + length, (0, 0)),
                _ => (0, (length, byte_count)),
            };
            bytes = rest;
        }
        self.remaining_bytes -= bytes.len();
    }
}

pub(super) struct PacedStream<'a, S> {
    inner: S,
    /// Each read clears it. The connection sets it at the start of each poll.
    can_read: &'a AtomicBool,
    cursor: FrameCursor,
}

impl<'a, S> PacedStream<'a, S> {
    pub fn new(inner: S, can_read: &'a AtomicBool) -> Self {
        Self { inner, can_read, cursor: FrameCursor::new() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for PacedStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.can_read.load(Relaxed) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let max_bytes = buffer.remaining().min(self.cursor.remaining_bytes + READ_AHEAD_BYTES);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(max_bytes));
        ready!(Pin::new(&mut self.inner).poll_read(context, &mut part))?;
        self.cursor.advance_over(part.filled());
        self.can_read.store(false, Relaxed);
        let byte_count = part.filled().len();
        buffer.advance(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for PacedStream<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write_vectored(context, slices)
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_cursor_knows_the_rest_of_the_current_frame_after_any_reads() {
        let mut random = StdRng::seed_from_u64(0);
        let (mut bytes, mut expected) = (vec![0xff; PREFACE_BYTES], Vec::from_iter((0..PREFACE_BYTES).rev()));
        for _ in 0..500 {
            let length: usize = [0, 1, 300, 16 << 10][random.random_range(0..4)];
            bytes.extend(&(length as u32).to_be_bytes()[1..]);
            bytes.resize(bytes.len() + 6 + length, 0xff);
            expected.extend([0, 0].into_iter().chain((0..=6 + length).rev()));
        }
        let (mut cursor, mut offset) = (FrameCursor::new(), 0);
        while offset < bytes.len() {
            let end_offset = bytes.len().min(offset + [1, 1, 2, 11, 5000][random.random_range(0..5)]);
            cursor.advance_over(&bytes[offset..end_offset]);
            offset = end_offset;
            assert_eq!(cursor.remaining_bytes, expected[offset - 1], "offset {offset}");
        }
    }
}
