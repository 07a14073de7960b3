//! The bounded queue of frames in front of one connection.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::MAX_MESSAGE_BYTES;
use crate::frame::{Frame, HEADER_BYTES};
use crate::handshake::Writer;

const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// A sender writes a frame of up to this size to an idle socket itself, which saves a thread hand-off.
const MAX_INLINE_WRITE_BYTES: usize = 128 << 10;
const MAX_CHUNKS_PER_WRITE: usize = 64;
/// In a batching queue, a frame this soon after a write is part of a burst, such as the replies of one commit batch.
const BURST_INTERVAL: Duration = Duration::from_micros(100);

pub(crate) struct SendQueue {
    state: Mutex<QueueState>,
    /// Present if frames are batched: the least time between two writes.
    batch_interval_us: Option<Arc<AtomicU64>>,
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
    /// Only a batching queue records it.
    last_write_time: Option<Instant>,
}

impl SendQueue {
    pub fn new(batch_interval_us: Option<Arc<AtomicU64>>) -> Self {
        Self { state: Mutex::default(), batch_interval_us }
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Until when the queued frames wait for others, if they do. `min_interval` is a lower bound on the interval.
    fn get_batch_time(&self, state: &QueueState, min_interval: Duration) -> Option<Instant> {
        let interval = Duration::from_micros(self.batch_interval_us.as_ref()?.load(Ordering::Relaxed));
        let batch_time = state.last_write_time? + interval.max(min_interval);
        ((1..=MAX_INLINE_WRITE_BYTES).contains(&state.queued_bytes) && Instant::now() < batch_time)
            .then_some(batch_time)
    }

    /// Returns false, having queued nothing, if the queue is full or closed.
    pub fn push_frame(&self, frame: Frame) -> bool {
        let frame_bytes = HEADER_BYTES + frame.payload.len();
        let mut state = self.state.lock();
        if state.is_closed
            || frame.payload.len() > MAX_MESSAGE_BYTES
            || state.queued_bytes + frame_bytes > MAX_QUEUED_BYTES
        {
            return false;
        }
        let was_idle = state.queued_bytes == 0 && state.writer.is_some();
        frame.write_header(&mut state.headers);
        let header = state.headers.split().freeze();
        state.chunks.extend([header, frame.payload]);
        state.queued_bytes += frame_bytes;
        if was_idle && let Some(waker) = state.waker.clone() {
            let is_batched = self.get_batch_time(&state, BURST_INTERVAL).is_some();
            drop(state);
            if frame_bytes <= MAX_INLINE_WRITE_BYTES && !is_batched {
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
        let mut batch_timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        poll_fn(|context| {
            let mut state = self.state.lock();
            if state.is_closed {
                return Poll::Ready(());
            }
            state.waker = Some(context.waker().clone());
            let batch_time = self.get_batch_time(&state, Duration::ZERO);
            drop(state);
            if let Some(batch_time) = batch_time {
                batch_timer.as_mut().reset(batch_time);
                ready!(batch_timer.as_mut().poll(context));
            }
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
        if self.batch_interval_us.is_some() && !chunks.is_empty() {
            state.last_write_time = Some(Instant::now());
        }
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
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::frame::FrameKind;

    #[tokio::test(start_paused = true)]
    async fn frames_within_the_batch_interval_share_a_write() {
        let queue = Arc::new(SendQueue::new(Some(Arc::new(AtomicU64::new(10_000)))));
        let ((writer, mut reader), task_queue) = (tokio::io::duplex(4096), queue.clone());
        tokio::spawn(async move { task_queue.write_until_failure(Box::pin(writer)).await });
        let push_frame =
            || queue.push_frame(Frame { kind: FrameKind::Reply { request_id: 1 }, payload: "x".into() });
        let (start_time, mut buffer) = (Instant::now(), [0; 4096]);
        assert!(push_frame());
        assert_eq!(reader.read(&mut buffer).await.unwrap(), HEADER_BYTES + 1);
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        for _ in 0..3 {
            tokio::time::sleep(Duration::from_millis(2)).await;
            assert!(push_frame());
        }
        assert_eq!(reader.read(&mut buffer).await.unwrap(), 3 * (HEADER_BYTES + 1));
        assert_eq!(start_time.elapsed(), Duration::from_millis(10));
    }
}
