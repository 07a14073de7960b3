//! A request body whose unread input takes about its size, however the client has framed it.
//!
//! The connection copies each frame out of h2 right after the read that brought it. The stream's window reopens only
//! when the copy is read.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use axum::http::{Method, Request, header};
use bytes::Bytes;
use h2::{Reason, RecvStream};
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use pindb_flow_control::{MemoryBudget, MemoryCharge};

use super::STREAM_WINDOW_BYTES;

/// Frames are joined up to this size, which is also that of the largest frame.
const MAX_CHUNK_BYTES: usize = 16 << 10;

struct Input {
    stream: RecvStream,
    chunks: VecDeque<Vec<u8>>,
    /// What follows `chunks`, once that is known.
    end: Option<Result<(), h2::Error>>,
    /// That of the body's reader, whichever task polls `stream`.
    waker: Waker,
    /// Only a WebSocket has it, since any other body is read at once or is charged its window from the start. It holds
    /// the window while several chunks are unread.
    backlog_charge: Option<MemoryCharge>,
    /// Whether a refused `backlog_charge` has failed the body.
    is_discarding: bool,
}

impl Input {
    /// Returns whether more frames may arrive.
    fn compact_frames(&mut self) -> bool {
        while self.end.is_none() || self.is_discarding {
            match self.stream.poll_data(&mut Context::from_waker(&self.waker)) {
                Poll::Pending => return true,
                Poll::Ready(Some(Ok(bytes))) if self.is_discarding => self.release_window(bytes.len()),
                Poll::Ready(Some(Ok(bytes))) => self.append_bytes(&bytes),
                Poll::Ready(item) => {
                    self.end.get_or_insert(item.transpose().map(drop));
                    self.is_discarding = false;
                }
            }
        }
        false
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        match self.chunks.back_mut().filter(|chunk| chunk.len() + bytes.len() <= MAX_CHUNK_BYTES) {
            Some(chunk) => chunk.extend_from_slice(bytes),
            None if bytes.is_empty() => {}
            None => self.chunks.push_back(bytes.to_vec()),
        }
        if let Some(charge) = &mut self.backlog_charge
            && self.chunks.len() > 2
            && charge.get_byte_count() == 0
            && !charge.try_add_public_bytes(STREAM_WINDOW_BYTES as usize)
        {
            (self.end, self.is_discarding) = (Some(Err(Reason::ENHANCE_YOUR_CALM.into())), true);
            self.discard_chunks();
        }
    }

    fn release_window(&mut self, byte_count: usize) {
        _ = self.stream.flow_control().release_capacity(byte_count);
    }

    fn discard_chunks(&mut self) {
        let byte_count = self.chunks.drain(..).map(|chunk| chunk.len()).sum();
        self.release_window(byte_count);
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        self.discard_chunks();
    }
}

/// The bodies of one connection that may get more frames.
#[derive(Default)]
pub(super) struct OpenBodies(Vec<Weak<Mutex<Input>>>);

impl OpenBodies {
    pub fn wrap_request(
        &mut self,
        request: Request<RecvStream>,
        memory: &Arc<MemoryBudget>,
    ) -> Request<CompactBody> {
        let backlog_charge = (request.method() == Method::CONNECT).then(|| memory.charge_bytes(0));
        let remaining_bytes =
            request.headers().get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
        request.map(|stream| {
            if stream.is_end_stream() {
                return CompactBody::default();
            }
            let (chunks, waker) = (VecDeque::new(), Waker::noop().clone());
            let input = Input { stream, chunks, end: None, waker, backlog_charge, is_discarding: false };
            let input = Arc::new(Mutex::new(input));
            self.0.push(Arc::downgrade(&input));
            CompactBody { input: Some(input), remaining_bytes }
        })
    }

    /// Must follow each read of the connection.
    pub fn compact_frames(&mut self) {
        self.0.retain(|input| input.upgrade().is_some_and(|input| input.lock().compact_frames()));
    }
}

#[derive(Default)]
pub(super) struct CompactBody {
    /// `None` for an empty body.
    input: Option<Arc<Mutex<Input>>>,
    /// According to the `Content-Length` header, which h2 enforces.
    remaining_bytes: Option<u64>,
}

impl Body for CompactBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Self { input: Some(input), remaining_bytes } = self.get_mut() else { return Poll::Ready(None) };
        let mut input = input.lock();
        input.waker.clone_from(context.waker());
        input.compact_frames();
        let Some(chunk) = input.chunks.pop_front() else {
            if let Some(charge) = &mut input.backlog_charge {
                *charge = charge.get_budget().charge_bytes(0);
            }
            let take_error = |end: &mut Result<(), _>| std::mem::replace(end, Ok(())).err().map(Err);
            return input.end.as_mut().map(take_error).map_or(Poll::Pending, Poll::Ready);
        };
        input.release_window(chunk.len());
        *remaining_bytes = remaining_bytes.map(|count| count.saturating_sub(chunk.len() as u64));
        Poll::Ready(Some(Ok(Frame::data(chunk.into()))))
    }

    fn is_end_stream(&self) -> bool {
        self.input.as_ref().is_none_or(|input| {
            let input = input.lock();
            input.chunks.is_empty() && matches!(input.end, Some(Ok(())))
        })
    }

    fn size_hint(&self) -> SizeHint {
        let byte_count = if self.input.is_some() { self.remaining_bytes } else { Some(0) };
        byte_count.map_or_else(SizeHint::new, SizeHint::with_exact)
    }
}
