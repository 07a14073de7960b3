//! The bounded queue of frames in front of one connection.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;

use crate::MAX_MESSAGE_BYTES;
use crate::frame::{Frame, FrameKind, HEADER_BYTES};
use crate::handshake::Writer;

const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// A reply cannot be sent again, and its requester bounds how many there are, so it may exceed `MAX_QUEUED_BYTES`.
const MAX_QUEUED_BYTES_WITH_REPLIES: usize = 2 * MAX_QUEUED_BYTES;
/// A sender writes a frame of up to this size to an idle socket itself, which saves a thread hand-off.
const MAX_INLINE_WRITE_BYTES: usize = 128 << 10;
const MAX_CHUNKS_PER_WRITE: usize = 64;

pub(crate) struct SendQueue {
    state: Mutex<QueueState>,
    /// Whether frames are left to the connection's task, so that those of one event loop iteration share a packet.
    is_batching: bool,
}

#[derive(Default)]
struct QueueState {
    chunks: VecDeque<Bytes>,
    /// Includes the chunks that a thread has taken and not yet written.
    queued_bytes: usize,
    headers: BytesMut,
    /// Absent before the connection opens, and while a thread writes to it with the lock released.
    writer: Option<Writer>,
    /// Wakes the task in `write_until_failure`.
    waker: Option<Waker>,
    is_closed: bool,
}

impl SendQueue {
    pub fn new(is_batching: bool) -> Self {
        Self { state: Mutex::default(), is_batching }
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Returns false, having queued nothing, if the queue is full or closed. A reply that does not fit closes it, so that
    /// the requester does not wait for its timeout.
    pub fn push_frame(&self, frame: Frame) -> bool {
        let frame_bytes = HEADER_BYTES + frame.payload.len();
        let is_reply = matches!(frame.kind, FrameKind::Reply { .. });
        let max_bytes = if is_reply { MAX_QUEUED_BYTES_WITH_REPLIES } else { MAX_QUEUED_BYTES };
        let mut state = self.state.lock();
        if state.is_closed
            || frame.payload.len() > MAX_MESSAGE_BYTES
            || state.queued_bytes + frame_bytes > max_bytes
        {
            drop(state);
            if is_reply {
                self.close();
            }
            return false;
        }
        let was_idle = state.queued_bytes == 0 && state.writer.is_some();
        frame.write_header(&mut state.headers);
        let header = state.headers.split().freeze();
        state.chunks.extend([header, frame.payload]);
        state.queued_bytes += frame_bytes;
        if was_idle && let Some(waker) = state.waker.clone() {
            drop(state);
            if frame_bytes <= MAX_INLINE_WRITE_BYTES && !self.is_batching {
                self.write_queued_chunks(&waker);
            } else {
                waker.wake();
            }
        }
        true
    }

    /// Writes what senders leave behind. Returns when a write fails or the queue is closed.
    pub async fn write_until_failure(&self, writer: Writer) {
        self.state.lock().writer = Some(writer);
        poll_fn(|context| {
            let mut state = self.state.lock();
            if state.is_closed {
                return Poll::Ready(());
            }
            state.waker = Some(context.waker().clone());
            drop(state);
            self.write_queued_chunks(context.waker());
            Poll::Pending
        })
        .await;
    }

    /// Discards the queued frames and releases the connection.
    pub fn close(&self) {
        let previous =
            std::mem::replace(&mut *self.state.lock(), QueueState { is_closed: true, ..Default::default() });
        if let Some(waker) = previous.waker {
            waker.wake();
        }
    }

    /// Writes with the lock released, so that frames which arrive meanwhile share the next system call.
    fn write_queued_chunks(&self, waker: &Waker) {
        let mut state = self.state.lock();
        let Some(mut writer) = state.writer.take() else {
            // The socket's readiness may be what woke the task, so the writing thread must wake it again.
            state.waker = None;
            return;
        };
        let mut chunks = std::mem::take(&mut state.chunks);
        drop(state);
        let mut written_bytes = 0;
        let result =
            poll_write_chunks(&mut writer, &mut chunks, &mut written_bytes, &mut Context::from_waker(waker));
        let mut state = self.state.lock();
        if state.is_closed || matches!(result, Poll::Ready(Err(_))) {
            state.is_closed = true;
            return waker.wake_by_ref();
        }
        let needs_wake = state.waker.is_none() || (result.is_ready() && !state.chunks.is_empty());
        chunks.append(&mut state.chunks);
        state.chunks = chunks;
        state.queued_bytes -= written_bytes;
        state.writer = Some(writer);
        drop(state);
        if needs_wake {
            waker.wake_by_ref();
        }
    }
}

fn poll_write_chunks(
    writer: &mut Writer,
    chunks: &mut VecDeque<Bytes>,
    written_bytes: &mut usize,
    context: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    while !chunks.is_empty() {
        let mut slices = [IoSlice::new(&[]); MAX_CHUNKS_PER_WRITE];
        for (slice, chunk) in slices.iter_mut().zip(chunks.iter()) {
            *slice = IoSlice::new(chunk);
        }
        let slices = &slices[..chunks.len().min(MAX_CHUNKS_PER_WRITE)];
        let mut byte_count = ready!(writer.as_mut().poll_write_vectored(context, slices))?;
        if byte_count == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        *written_bytes += byte_count;
        while let Some(chunk) = chunks.pop_front_if(|chunk| chunk.len() <= byte_count) {
            byte_count -= chunk.len();
        }
        if let Some(chunk) = chunks.front_mut() {
            chunk.advance(byte_count);
        }
    }
    writer.as_mut().poll_flush(context)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn a_reply_is_queued_or_closes_the_connection() {
        let (queue, payload) = (SendQueue::new(true), Bytes::from(vec![0; MAX_MESSAGE_BYTES]));
        let push_reply =
            || queue.push_frame(Frame { kind: FrameKind::Reply { request_id: 1 }, payload: payload.clone() });
        assert!((0..3).all(|_| push_reply()) && !queue.is_closed());
        assert!(!push_reply() && queue.is_closed());
    }

    #[tokio::test]
    async fn frames_of_one_event_loop_iteration_share_a_write() {
        let queue = Arc::new(SendQueue::new(true));
        let ((writer, mut reader), task_queue) = (tokio::io::duplex(4096), queue.clone());
        tokio::spawn(async move { task_queue.write_until_failure(Box::pin(writer)).await });
        let push_frame =
            || queue.push_frame(Frame { kind: FrameKind::Reply { request_id: 1 }, payload: "x".into() });
        tokio::task::yield_now().await;
        (0..3).for_each(|_| assert!(push_frame()));
        assert_eq!(queue.state.lock().queued_bytes, 3 * (HEADER_BYTES + 1));
        assert_eq!(reader.read(&mut [0; 4096]).await.unwrap(), 3 * (HEADER_BYTES + 1));
    }
}
