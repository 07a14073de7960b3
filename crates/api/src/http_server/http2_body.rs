//! The body of an HTTP/2 request.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;

/// Tells the connection that a handler has read `byte_count` bytes of a body, or has dropped it.
pub(super) struct Release {
    pub stream_id: u32,
    pub byte_count: usize,
}

/// The stream's flow control window bounds `bytes`.
pub(super) struct BodyBuffer {
    stream_id: u32,
    releases: UnboundedSender<Release>,
    bytes: Vec<u8>,
    /// According to the `Content-Length` header, which the session enforces.
    unread_bytes: Option<u64>,
    is_complete: bool,
    /// Whether the sender or the reader was dropped.
    is_closed: bool,
    reader: Option<Waker>,
}

impl BodyBuffer {
    fn take_bytes(&mut self) -> Bytes {
        let byte_count = self.bytes.len();
        self.unread_bytes = self.unread_bytes.map(|count| count - byte_count as u64);
        _ = self.releases.send(Release { stream_id: self.stream_id, byte_count });
        std::mem::take(&mut self.bytes).into()
    }

    fn wake_reader(&mut self) {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }
}

pub(super) enum IncomingBody {
    /// A body that arrived with its headers, as that of a call does.
    Complete(Bytes),
    Streamed(Arc<Mutex<BodyBuffer>>),
}

pub(super) struct BodySender(Arc<Mutex<BodyBuffer>>);

impl BodySender {
    pub fn new(stream_id: u32, content_length: Option<u64>, releases: UnboundedSender<Release>) -> Self {
        Self(Arc::new(Mutex::new(BodyBuffer {
            stream_id,
            releases,
            bytes: Vec::new(),
            unread_bytes: content_length,
            is_complete: false,
            is_closed: false,
            reader: None,
        })))
    }

    pub fn create_body(&self) -> IncomingBody {
        IncomingBody::Streamed(self.0.clone())
    }

    /// Returns false if the reader was dropped, so that it will not release `bytes`.
    pub fn send_bytes(&self, bytes: &[u8], is_end: bool) -> bool {
        let mut buffer = self.0.lock();
        if !buffer.is_closed {
            buffer.bytes.extend_from_slice(bytes);
            buffer.is_complete = is_end;
            buffer.wake_reader();
        }
        !buffer.is_closed
    }

    pub fn is_finished(&self) -> bool {
        let buffer = self.0.lock();
        buffer.is_complete || buffer.is_closed
    }
}

impl Drop for BodySender {
    fn drop(&mut self) {
        let mut buffer = self.0.lock();
        buffer.is_closed = true;
        buffer.wake_reader();
    }
}

impl Drop for IncomingBody {
    fn drop(&mut self) {
        if let Self::Streamed(buffer) = self {
            let mut buffer = buffer.lock();
            buffer.is_closed = true;
            buffer.take_bytes();
        }
    }
}

impl Body for IncomingBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let mut buffer = match self.get_mut() {
            Self::Complete(bytes) if bytes.is_empty() => return Poll::Ready(None),
            Self::Complete(bytes) => return Poll::Ready(Some(Ok(Frame::data(std::mem::take(bytes))))),
            Self::Streamed(buffer) => buffer.lock(),
        };
        if !buffer.bytes.is_empty() {
            Poll::Ready(Some(Ok(Frame::data(buffer.take_bytes()))))
        } else if buffer.is_complete {
            Poll::Ready(None)
        } else if buffer.is_closed {
            Poll::Ready(Some(Err(io::Error::other("the stream was reset"))))
        } else {
            buffer.reader = Some(context.waker().clone());
            Poll::Pending
        }
    }

    fn is_end_stream(&self) -> bool {
        match self {
            Self::Complete(bytes) => bytes.is_empty(),
            Self::Streamed(buffer) => {
                let buffer = buffer.lock();
                buffer.is_complete && buffer.bytes.is_empty()
            }
        }
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Self::Complete(bytes) => SizeHint::with_exact(bytes.len() as u64),
            Self::Streamed(buffer) => {
                buffer.lock().unread_bytes.map_or_else(SizeHint::new, SizeHint::with_exact)
            }
        }
    }
}
