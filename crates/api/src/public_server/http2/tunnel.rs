//! The stream of an accepted extended CONNECT (RFC 8441), as a socket.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use h2::SendStream;
use hyper::body::Body;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;

use super::compact_body::CompactBody;
use super::poll_capacity;

/// The extension of a CONNECT request, which corresponds to hyper's `OnUpgrade`.
#[derive(Clone)]
pub(crate) struct TunnelReceiver(Arc<Mutex<Option<oneshot::Receiver<Tunnel>>>>);

impl TunnelReceiver {
    pub(super) fn new(receiver: oneshot::Receiver<Tunnel>) -> Self {
        Self(Arc::new(Mutex::new(Some(receiver))))
    }

    /// Returns `None` if no successful response has been sent.
    pub async fn receive_tunnel(self) -> Option<Tunnel> {
        let receiver = self.0.lock().take()?;
        receiver.await.ok()
    }
}

pub(crate) struct Tunnel {
    input: CompactBody,
    unread_bytes: Bytes,
    output: SendStream<Bytes>,
}

impl Tunnel {
    pub(super) fn new(input: CompactBody, output: SendStream<Bytes>) -> Self {
        Self { input, unread_bytes: Bytes::new(), output }
    }

    /// Has no effect on a stream that has ended.
    fn end_output(&mut self) {
        _ = self.output.send_data(Bytes::new(), true);
    }
}

/// h2 would otherwise reset the stream, and discard its unsent frames.
impl Drop for Tunnel {
    fn drop(&mut self) {
        self.end_output();
    }
}

impl AsyncRead for Tunnel {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread_bytes.is_empty()
            && let Some(frame) = ready!(Pin::new(&mut self.input).poll_frame(context))
        {
            self.unread_bytes = frame.map_err(io::Error::other)?.into_data().unwrap_or_default();
        }
        let byte_count = self.unread_bytes.len().min(buffer.remaining());
        buffer.put_slice(&self.unread_bytes.split_to(byte_count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Tunnel {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        let byte_count =
            ready!(poll_capacity(&mut self.output, bytes.len(), context)).map_err(io::Error::other)?;
        self.output
            .send_data(Bytes::copy_from_slice(&bytes[..byte_count]), false)
            .map_err(io::Error::other)?;
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.end_output();
        Poll::Ready(Ok(()))
    }
}
